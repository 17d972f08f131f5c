//! A thread that serves some [`Group`]s of connections, or none while the [`Crew`] has no need of it.
//!
//! The core takes requests once in a slot, so reading one sooner gains nothing, and each wake-up costs as much as several
//! messages. A busy thread therefore does not watch its sockets. It reads them once in a slot, when its [`ReadTimer`] says,
//! and otherwise wakes only for answers. Sending those takes most of its time, so it breaks off when a read is due.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use types::Moment;

use super::Common;
use super::crew::{Crew, Timesheet};
use super::group::Group;
use super::read_timer::ReadTimer;

/// How often a thread looks whether another has let go of a group.
const HANDOVER_WAIT: Duration = Duration::from_micros(50);

pub struct IoThread {
    pub number: usize,
    pub common: Arc<Common>,
    pub groups: Arc<[Mutex<Group>]>,
    pub slot: Duration,
}

impl IoThread {
    pub fn run(&self) {
        let mut timer = ReadTimer::new(self.slot);
        while !self.common.is_closed() {
            let size = self.crew().size();
            let own = self.groups.iter().enumerate().filter(|(group, _)| group % size == self.number);
            // It must not block: the size may have changed again, and the group be another thread's for good.
            match own.map(|(_, group)| group.try_lock().ok()).collect::<Option<Vec<_>>>() {
                Some(groups) if groups.is_empty() => {
                    self.crew().wakeup(self.number).wait(None, Duration::MAX)
                }
                Some(mut groups) => self.serve(&mut groups, size, &mut timer),
                None => self.crew().wakeup(self.number).wait(None, HANDOVER_WAIT),
            }
        }
    }

    fn crew(&self) -> &Crew {
        &self.common.crew
    }

    /// Serves `groups` for as long as the crew has this `size`.
    fn serve(&self, groups: &mut [MutexGuard<'_, Group>], size: usize, timer: &mut ReadTimer) {
        let (mut timesheet, mut must_read) = (Timesheet::new(size, self.common.now()), true);
        let mut last_read = self.common.now();
        while !self.common.is_closed() && self.crew().size() == size {
            let start = self.common.now();
            if must_read || timer.is_due(start) {
                let had_input = groups.iter_mut().fold(false, |any, group| any | group.read(start));
                if had_input {
                    // A thread that watches its sockets reads at once.
                    self.common.stages.note_read(timer.due().map_or(Duration::ZERO, |_| start - last_read));
                }
                last_read = start;
                timer.note_read(start..self.common.now(), had_input, self.common.intake());
            }
            let cores = timer.due().and_then(|_| groups.iter().map(|it| it.cores_asked()).min());
            self.crew().await_verdicts(self.number, cores.unwrap_or(0));
            let timeout = self.answer(groups, timer);
            self.crew().note_work(&mut timesheet, start..self.common.now());
            must_read = timeout.is_zero() || self.wait(groups, timeout, timer.due());
        }
    }

    /// Returns how long it may then wait. If a read falls due first, the groups that are left come first next time.
    fn answer(&self, groups: &mut [MutexGuard<'_, Group>], timer: &ReadTimer) -> Duration {
        let (has_time, mut timeout) = (|| !timer.is_due(self.common.now()), Duration::MAX);
        for place in 0..groups.len() {
            timeout = timeout.min(groups[place].answer(self.common.now(), has_time));
            if !has_time() {
                groups.rotate_left(place + 1);
                return Duration::ZERO;
            }
            if let Some(answered_at) = groups[place].take_answered_at() {
                self.common.stages.reply.record(answered_at.elapsed(), 1);
            }
        }
        timeout
    }

    /// Returns whether there is something to read that no timer will see to.
    fn wait(&self, groups: &[MutexGuard<'_, Group>], timeout: Duration, next_read: Option<Moment>) -> bool {
        let wakeup = self.crew().wakeup(self.number);
        if let Some(due) = next_read {
            wakeup.wait(None, timeout.min(due - self.common.now()));
            return false;
        }
        wakeup.wait_for_any(groups.iter().flat_map(|group| group.descriptors()), timeout)
            || groups.iter().any(|group| group.has_backlog())
    }
}
