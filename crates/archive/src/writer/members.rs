//! Which archivers run. Their order in the manifest divides the shards among them, and the first is also the keeper.
//!
//! Each that reaches the cluster commits at least every second or two, and takes off the list any other whose last commit stays the same for [`SILENCE`] by its own clock.
//! Being wrong about that is harmless: the other's next commit fails, as the term has changed, and it joins again.

use std::collections::{BTreeSet, HashMap};
use std::os::unix::fs::MetadataExt;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering};
use std::time::{Duration, Instant};
use std::{fs, iter, process, thread};

use client::feed::Sources;
use types::{ClusterId, ShardId, UnixTime, Versions};

use super::Writer;
use super::work::Work;
use crate::manifest::{Manifest, Member};
use crate::timing::{
    BEATS_BETWEEN_TERMS, BETWEEN_FLUSHES, BETWEEN_HEARTBEATS, BETWEEN_LOOKS, BETWEEN_REFRESHES, CUT_OFF,
    SILENCE,
};
use crate::{ArchiveError, Result};

impl Writer {
    pub(super) fn rank_in(&self, manifest: &Manifest) -> Option<usize> {
        manifest.archivers.iter().position(|member| member.id == self.id)
    }

    /// Puts this archiver first on the list, unless it is on it.
    pub(super) fn join(&self, cluster: ClusterId) -> Result<()> {
        let host = fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default().trim().to_owned();
        let (id, pid) = (self.id, process::id());
        let member = Member {
            id,
            host,
            pid,
            release: Versions::release().into(),
            pid_space: pid_space(),
            last_commit: 0,
            seen: UnixTime(0),
            unreached: BTreeSet::new(),
            broken: BTreeSet::new(),
        };
        let join = |manifest: &mut Manifest| {
            if manifest.cluster != cluster {
                return Err(ArchiveError::OtherCluster(manifest.cluster));
            }
            let is_new = self.rank_in(manifest).is_none();
            manifest.archivers.retain(|other| !has_ended(other));
            manifest.archivers.insert(0, member.clone());
            manifest.term += 1;
            Ok(is_new)
        };
        self.insist(|work| work.commit(join)).map(drop)
    }

    /// Shows that this archiver runs, until it `has_ended`. This belongs to no term, as the work of one may take seconds to wind down.
    pub(super) fn keep_beating(&self, contact: &Contact, has_ended: &AtomicBool) {
        while !has_ended.load(Ordering::Relaxed) {
            let is_due = self.rounds.idle_time() >= BETWEEN_HEARTBEATS
                && !contact.is_cut_off()
                && contact.beats_left.load(Ordering::Relaxed) > 0;
            let beat = is_due.then(|| self.commit(self.head().term, |it| Ok(self.rank_in(it).is_some())));
            contact.beats_left.fetch_sub(matches!(beat, Some(Ok(true))).into(), Ordering::Relaxed);
            // The term's own work meets the same trouble with the place, and tells of it.
            let has_failed = matches!(beat, Some(Err(ArchiveError::Place(_))));
            thread::sleep(if has_failed { BETWEEN_REFRESHES } else { BETWEEN_LOOKS });
        }
    }

    /// Lets the others take its shards at once.
    pub(super) fn leave(&self) -> Result<()> {
        self.insist(|work| work.remove_member(|member| member.id == self.id))
    }
}

/// For each archiver, its last commit and when that was first seen. It outlasts terms.
#[derive(Default)]
pub(super) struct Watch(HashMap<u64, (u64, Instant)>);

impl Watch {
    /// The last commit of each archiver that has been silent for too long.
    fn silent(&mut self, archivers: &[Member], now: Instant) -> Vec<u64> {
        self.0.retain(|&id, &mut (commit, _)| {
            archivers.iter().any(|it| (it.id, it.last_commit) == (id, commit))
        });
        let is_silent =
            |it: &&Member| now - self.0.entry(it.id).or_insert((it.last_commit, now)).1 >= SILENCE;
        archivers.iter().filter(is_silent).map(|member| member.last_commit).collect()
    }
}

impl Work<'_> {
    /// Reads the others' commits, and replaces the archivers that are silent, until the term ends. Returns why that was.
    ///
    /// A call that hangs holds up a part of the term's work, so this archiver falls silent. One from before the term `began` holds up nothing.
    pub fn watch(&self, watch: &mut Watch, contact: &Contact, began: Instant) -> ArchiveError {
        let (writer, mut refreshed_at) = (self.writer, Instant::now());
        let mut step = || {
            thread::sleep(BETWEEN_LOOKS);
            contact.beats_left.store(BEATS_BETWEEN_TERMS, Ordering::Relaxed);
            let is_cut_off = contact.is_cut_off() || writer.place.longest_hang(began) >= CUT_OFF;
            writer.is_cut_off.store(is_cut_off, Ordering::Relaxed);
            if refreshed_at.elapsed() < BETWEEN_REFRESHES {
                return self.next().map(drop);
            }
            refreshed_at = Instant::now();
            let latest = writer.glance()?;
            // A commit may be as new as the end of the read, in the middle of which this archiver may have been frozen.
            let silent = watch.silent(&latest.archivers, Instant::now());
            if is_cut_off {
                return Ok(());
            }
            self.remove_member(|it| {
                it.id != writer.id && (silent.contains(&it.last_commit) || has_ended(it))
            })?;
            self.tell_unreached(contact).map(drop)
        };
        loop {
            if let Err(error) = step() {
                return error;
            }
        }
    }

    fn tell_unreached(&self, contact: &Contact) -> Result<bool> {
        let unreached = contact.unreached.lock().unwrap().clone();
        self.commit(|manifest| {
            let rank =
                self.writer.rank_in(manifest).filter(|&it| manifest.archivers[it].unreached != unreached);
            Ok(rank.map(|rank| manifest.set_unreached(rank, unreached.clone())).is_some())
        })
    }

    fn remove_member(&self, is_gone: impl Fn(&Member) -> bool) -> Result<()> {
        let mut gone = Vec::new();
        let is_done = self.commit(|manifest| {
            gone = manifest.archivers.extract_if(.., |member| is_gone(member)).collect();
            manifest.term += 1;
            Ok(!gone.is_empty())
        })?;
        for Member { host, pid, .. } in gone.iter().filter(|member| is_done && member.id != self.writer.id) {
            tracing::warn!("the archiver {host}:{pid} has stopped or is silent, and others take its shards");
        }
        Ok(())
    }
}

/// Names the processes that this one can see: those of one boot of one host, and one namespace.
fn pid_space() -> Option<String> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    Some(format!("{}/{}", boot.trim(), fs::metadata("/proc/self/ns/pid").ok()?.ino()))
}

/// Whether its process is seen to be gone. So an archiver that is restarted does not wait for its former self.
fn has_ended(member: &Member) -> bool {
    let pid = i32::try_from(member.pid).ok().and_then(rustix::process::Pid::from_raw);
    pid.is_some_and(|pid| rustix::process::test_kill_process(pid) == Err(rustix::io::Errno::SRCH))
        && member.pid_space.is_some()
        && member.pid_space == pid_space()
}

/// Which shards answer this archiver. It must not keep those that do not, as another archiver may reach them.
pub(super) struct Contact {
    /// When any shard last answered.
    answered_at: Mutex<Instant>,
    unreached: Mutex<BTreeSet<ShardId>>,
    /// A term that runs keeps this full. So an archiver that is stuck after one falls silent, as it reads no shard either.
    beats_left: AtomicU8,
}

impl Contact {
    pub fn new() -> Self {
        Self { answered_at: Mutex::new(Instant::now()), unreached: Mutex::default(), beats_left: 0.into() }
    }

    pub fn is_cut_off(&self) -> bool {
        self.answered_at.lock().unwrap().elapsed() >= CUT_OFF
    }

    /// Asks each shard whose archive stands still, and each that failed to answer last time, until the archiver `has_ended`.
    pub fn find_unreached(&self, writer: &Writer, sources: &Sources, has_ended: &AtomicBool) {
        let sources = sources.clone().with_patience(Duration::ZERO);
        while !has_ended.load(Ordering::Relaxed) {
            let before = writer.head();
            thread::sleep(CUT_OFF);
            let after = writer.head();
            for shard in after.shards().take_while(|_| !has_ended.load(Ordering::Relaxed)) {
                let stands_still = before.track(shard) == after.track(shard);
                if stands_still || self.unreached.lock().unwrap().contains(&shard) {
                    let answers = sources.lineage(shard).is_ok();
                    let mut unreached = self.unreached.lock().unwrap();
                    _ = if answers { unreached.remove(&shard) } else { unreached.insert(shard) };
                }
            }
        }
    }

    /// Asks one shard for as long as it answers, and then the next, until the archiver `has_ended`.
    pub fn keep(&self, writer: &Writer, sources: &Sources, has_ended: &AtomicBool) {
        let sources = sources.clone().with_patience(Duration::ZERO);
        let rounds = iter::repeat_with(|| Vec::from_iter(writer.head().shards()));
        for shard in rounds.flatten().take_while(|_| !has_ended.load(Ordering::Relaxed)) {
            while !has_ended.load(Ordering::Relaxed) && sources.lineage(shard).is_ok() {
                *self.answered_at.lock().unwrap() = Instant::now();
                thread::sleep(BETWEEN_FLUSHES);
            }
            thread::sleep(BETWEEN_REFRESHES);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_archiver_is_silent_only_while_its_last_commit_stays_the_same() {
        let member = |id, last_commit| Member {
            id,
            host: String::new(),
            pid: 1,
            release: String::new(),
            pid_space: None,
            last_commit,
            seen: UnixTime(0),
            broken: BTreeSet::new(),
            unreached: BTreeSet::new(),
        };
        let (mut watch, start) = (Watch::default(), Instant::now());
        assert_eq!(watch.silent(&[member(1, 10), member(2, 11)], start), [0; 0]);
        assert_eq!(watch.silent(&[member(1, 10), member(2, 12)], start + SILENCE / 2), [0; 0]);
        assert_eq!(watch.silent(&[member(1, 10), member(2, 12)], start + SILENCE), [10]);
        assert_eq!(watch.silent(&[member(1, 13), member(2, 12)], start + SILENCE * 2), [12]);
    }
}
