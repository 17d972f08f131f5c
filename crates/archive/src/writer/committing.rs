//! How a writer's threads commit, and how writers take turns.
//!
//! All commits race for one sequence of numbers, and in a far bucket each takes most of a second. So the changes of all threads that are
//! waiting go into one commit. And since a writer that has lost must first read the winner's manifest, a busy winner would always win again.
//! It therefore waits after each commit, for about as long as each of the others needs for one.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Condvar, Mutex, OnceLock};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use types::UnixTime;

use super::Writer;
use crate::commits::{Attempt, KEPT};
use crate::manifest::Manifest;
use crate::timing::LONGEST_PAUSE;
use crate::{ArchiveError, Result};

/// The threads of one writer that want to commit. One of them leads a round, and the others add their changes to its draft.
#[derive(Debug, Default)]
pub(super) struct Rounds {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Debug, Default)]
struct State {
    is_led: bool,
    /// It is there while threads may add to it.
    draft: Option<Draft>,
    /// How many have yet to.
    waiting: usize,
    /// When the writer last committed, and how long it leaves to the others from then on.
    last: Option<(Instant, Duration)>,
}

#[derive(Debug)]
struct Draft {
    manifest: Manifest,
    is_edited: bool,
    outcome: Arc<OnceLock<Outcome>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Outcome {
    Made,
    NotMade,
    Unknown,
}

impl Rounds {
    /// How long ago the writer last committed.
    pub fn idle_time(&self) -> Duration {
        self.state.lock().unwrap().last.map_or(Duration::MAX, |(at, _)| at.elapsed())
    }

    #[cfg(test)]
    pub fn waiting(&self) -> usize {
        self.state.lock().unwrap().waiting
    }
}

impl Writer {
    /// Commits what `edit` makes of the latest manifest, unless that returns false. It may be called any number of times.
    ///
    /// A try that cannot be told to have failed may have been made, so `edit` must refuse a manifest that has its change. Such a refusal proves nothing.
    pub(super) fn commit(
        &self,
        term: u64,
        mut edit: impl FnMut(&mut Manifest) -> Result<bool>,
    ) -> Result<bool> {
        let mut edited = |mut manifest: Manifest| match manifest.term == term {
            true => Ok(edit(&mut manifest)?.then_some(manifest)),
            false => Err(ArchiveError::Overtaken),
        };
        let mut is_in_doubt = false;
        while edited(self.successor())?.is_some() {
            match self.join_round(|draft| edited(draft).ok().flatten())? {
                Outcome::Made => return Ok(true),
                outcome => is_in_doubt |= outcome == Outcome::Unknown,
            }
        }
        if is_in_doubt { Err(ArchiveError::Overtaken) } else { Ok(false) }
    }

    fn successor(&self) -> Manifest {
        let mut next = Manifest::clone(&self.head());
        (next.number, next.writer) = (next.number + 1, self.id);
        next
    }

    /// Takes part in one try, and says what became of the `edit`.
    fn join_round(&self, edit: impl FnOnce(Manifest) -> Option<Manifest>) -> Result<Outcome> {
        let Rounds { state: shared, changed } = &self.rounds;
        let mut state = shared.lock().unwrap();
        state.waiting += 1;
        state = changed.wait_while(state, |it| it.is_led && it.draft.is_none()).unwrap();
        let leads = !std::mem::replace(&mut state.is_led, true);
        if leads {
            let pause = state.last.map(|(at, pause)| pause.saturating_sub(at.elapsed()));
            drop(state);
            thread::sleep(pause.unwrap_or_default());
            state = shared.lock().unwrap();
            state.draft =
                Some(Draft { manifest: self.successor(), is_edited: false, outcome: Arc::default() });
        }
        let draft = state.draft.as_mut().expect("it stays until every waiting thread has seen it");
        let outcome = draft.outcome.clone();
        let is_part =
            edit(draft.manifest.clone()).map(|it| (draft.manifest, draft.is_edited) = (it, true)).is_some();
        state.waiting -= 1;
        changed.notify_all();
        if leads {
            let draft = changed.wait_while(state, |it| it.waiting > 0).unwrap().draft.take();
            let tried =
                draft.filter(|it| it.is_edited).map_or(Ok(Outcome::NotMade), |it| self.attempt(it.manifest));
            _ = outcome.set(*tried.as_ref().unwrap_or(&Outcome::Unknown));
            shared.lock().unwrap().is_led = false;
            changed.notify_all();
            tried?;
        } else {
            drop(state);
        }
        let outcome = *outcome.wait();
        Ok(if is_part { outcome } else { Outcome::NotMade })
    }

    fn attempt(&self, mut next: Manifest) -> Result<Outcome> {
        // An archiver that is cut off may still keep the others' files. That must not pass for following its shards.
        if let Some(rank) = self.rank_in(&next).filter(|_| !self.is_cut_off.load(Ordering::Relaxed)) {
            let (member, now) =
                (&mut next.archivers[rank], SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
            (member.last_commit, member.seen) = (next.number, UnixTime(0) + now);
            member.broken.clone_from(&self.broken.lock().unwrap());
        }
        let began = Instant::now();
        match self.commits.create(&next)? {
            Attempt::Made { outdated } => {
                let others = next.archivers.iter().filter(|member| member.id != self.id).count();
                let pause = LONGEST_PAUSE.min(began.elapsed() * others as u32);
                self.rounds.state.lock().unwrap().last = Some((Instant::now(), pause));
                self.adopt(Arc::new(next));
                self.commits.remove(&outdated).map(|()| Outcome::Made)
            }
            attempt => {
                let latest = self.glance()?;
                let is_sure = attempt == Attempt::Taken && latest.number < next.number + KEPT;
                Ok(if is_sure { Outcome::NotMade } else { Outcome::Unknown })
            }
        }
    }
}
