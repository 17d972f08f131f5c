//! How many of a router's I/O threads are at work.
//!
//! A survivor needs twice the threads that it needed before, and needs them within milliseconds. But each thread at work
//! costs about a fourteenth of a core, since it wakes in every slot to a cold cache. So the connections are divided into as many
//! groups as there are threads, and the first few threads share the groups. All are put to work when a surge is seen to come.
//!
//! Otherwise their number follows the steady work, which is mostly messages. Send windows bound those, so a burst of requests needs
//! no more threads if each has a third of its time to spare. Nor does the backlog of a pause, which is over before they could help.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use net::Wakeup;
use types::Moment;

/// The crew grows when a thread has been this busy for this long.
const GROW_AT_PERCENT: usize = 85;
const SPAN: Duration = Duration::from_millis(25);
/// It shrinks when, for this long, no thread of the smaller crew would have been this busy in any span.
const SHRINK_BELOW_PERCENT: usize = 70;
const SHRINK_AFTER: Duration = Duration::from_millis(100);
/// About so much of a thread's time does not depend on how many groups it has.
const OVERHEAD_PERCENT: usize = 10;

#[derive(Debug)]
pub struct Crew {
    /// By thread.
    wakeups: Vec<Wakeup>,
    /// Group `g` is served by thread `g % size`.
    size: AtomicUsize,
    /// When a thread last found that fewer would not do.
    needed_at: AtomicU64,
}

/// How busy one thread has been, since the crew got its present size.
pub struct Timesheet {
    size: usize,
    since: Moment,
    busy: Duration,
}

impl Timesheet {
    pub fn new(size: usize, now: Moment) -> Self {
        Self { size, since: now, busy: Duration::ZERO }
    }

    /// Once it has lasted for a span, returns what percentage of it was work, and begins anew.
    fn add(&mut self, work: &Range<Moment>) -> Option<usize> {
        self.busy += work.end - work.start;
        let elapsed = Some(work.end - self.since).filter(|&elapsed| elapsed >= SPAN)?;
        let percent = self.busy.as_nanos() * 100 / elapsed.as_nanos();
        *self = Self::new(self.size, work.end);
        Some(percent as usize)
    }
}

impl Crew {
    /// It starts with one of the `threads` at work.
    pub fn new(threads: usize) -> io::Result<Self> {
        let wakeups = (0..threads).map(|_| Wakeup::new()).collect::<Result<_, _>>()?;
        Ok(Self { wakeups, size: 1.into(), needed_at: 0.into() })
    }

    pub fn size(&self) -> usize {
        self.size.load(SeqCst)
    }

    pub fn wakeup(&self, thread: usize) -> &Wakeup {
        &self.wakeups[thread]
    }

    /// Wakes the thread that serves `group`. If that is just changing, the next looks at the group anyway.
    pub fn ring(&self, group: usize) {
        self.wakeups[group % self.size()].ring();
    }

    pub fn ring_all(&self) {
        self.wakeups.iter().for_each(Wakeup::ring);
    }

    /// Learns that a thread has been at `work`, and changes the size if that is called for.
    pub fn note_work(&self, timesheet: &mut Timesheet, work: Range<Moment>) {
        net::trace::add(10, (work.end - work.start).as_micros() as u64); net::trace::max(11, timesheet.size as u64); net::trace::max(17, (work.end - work.start).as_micros() as u64);
        let (size, groups) = (timesheet.size, self.wakeups.len());
        let Some(percent) = timesheet.add(&work) else { return };
        let half = size.div_ceil(2);
        let for_groups =
            percent.saturating_sub(OVERHEAD_PERCENT) * groups.div_ceil(half) / groups.div_ceil(size);
        if percent >= GROW_AT_PERCENT {
            self.resize(size, groups.min(2 * size), work.end);
        } else if OVERHEAD_PERCENT + for_groups >= SHRINK_BELOW_PERCENT {
            self.needed_at.store(work.end.0, Relaxed);
        } else if work.end - Moment(self.needed_at.load(Relaxed)) > SHRINK_AFTER {
            self.resize(size, half, work.end);
        }
    }

    /// Puts every thread to work, ahead of a surge.
    pub fn muster(&self, now: Moment) {
        self.resize(self.size(), self.wakeups.len(), now);
    }

    fn resize(&self, from: usize, to: usize, now: Moment) {
        self.needed_at.store(now.0, Relaxed);
        if from != to && self.size.compare_exchange(from, to, SeqCst, SeqCst).is_ok() {
            self.ring_all();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOT: Duration = Duration::from_millis(1);

    /// The sizes that `crew` goes through in a second, each with the millisecond in which it begins, while its groups
    /// have so many microseconds of work in each.
    fn sizes(crew: &Crew, second: u32, micros: [u64; 8]) -> Vec<(u32, usize)> {
        let (mut sizes, mut timesheets) = (Vec::new(), Vec::new());
        for millis in 0..1_000 {
            let (now, size) = (Moment(0) + SLOT * (1_000 * second + millis), crew.size());
            if timesheets.len() != size {
                sizes.push((millis, size));
                timesheets = (0..size).map(|_| Timesheet::new(size, now)).collect();
            }
            for (thread, timesheet) in timesheets.iter_mut().enumerate() {
                let work = Duration::from_micros(micros[thread..].iter().step_by(size).sum());
                crew.note_work(timesheet, now..now + work.min(SLOT));
            }
        }
        sizes
    }

    #[test]
    fn it_grows_and_shrinks_step_by_step_unless_it_is_mustered() {
        let crew = Crew::new(8).unwrap();
        assert_eq!(sizes(&crew, 0, [50; 8]), [(0, 1)]);
        assert_eq!(sizes(&crew, 1, [260; 8]), [(0, 1), (25, 2), (50, 4)]);
        assert_eq!(sizes(&crew, 2, [520; 8]), [(0, 4), (25, 8)]);
        let falling: Vec<_> = sizes(&crew, 3, [50; 8]).into_iter().map(|(_, size)| size).collect();
        assert_eq!(falling, [8, 4, 2, 1]);
        crew.muster(Moment(0) + SLOT * 4_000);
        assert_eq!(sizes(&crew, 4, [520; 8]), [(0, 8)]);
    }

    #[test]
    fn the_backlog_of_a_short_pause_puts_no_more_threads_to_work() {
        let (crew, mut timesheet) = (Crew::new(8).unwrap(), Timesheet::new(1, Moment(0)));
        for millis in 0..1_000 {
            let (now, micros) = (Moment(0) + SLOT * millis, if millis % 100 < 10 { 1_000 } else { 600 });
            crew.note_work(&mut timesheet, now..now + Duration::from_micros(micros));
            assert_eq!(crew.size(), 1);
        }
    }

    #[test]
    fn idle_threads_do_not_give_a_busy_one_more_groups() {
        let crew = Crew::new(8).unwrap();
        sizes(&crew, 0, [520; 8]);
        assert_eq!(sizes(&crew, 1, [10, 10, 10, 10, 10, 600, 10, 10]), [(0, 8)]);
    }
}
