//! Telling a call that hangs from one that is slow.
//!
//! A call goes in *steps*, such as a piece of a file or a name of a listing. How a step is getting on cannot be seen, and no fixed time suits every
//! link. But the writes that begin after it, and end before it, show what the link does meanwhile. A step hangs if their pace would have carried its
//! bytes many times over.
//!
//! Small writes understate the pace, as most of their time is latency, and an upload to a bucket is one step however large it is. So a large step
//! that lasts is followed by *probes*: writes that grow for as long as that raises the pace.

use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// A step may be this many times slower than the writes that overtake it.
const LEEWAY: f64 = 8.0;
/// What must come before a reply shows progress, such as a record of TLS. No probe is smaller.
pub const SMALL_STEP: u64 = 16 << 10;
const PROBE_AFTER: Duration = Duration::from_millis(1_500);
/// A probe has what the pace so far would carry in this time. Another follows if that doubles the pace.
const LONGEST_PROBE: Duration = Duration::from_secs(1);
/// No probe has more than this part of its step's bytes.
const PROBES_IN_A_STEP: u64 = 8;

/// The calls that are under way.
#[derive(Debug, Default)]
pub struct Calls(Mutex<HashMap<u64, Call>>);

#[derive(Debug)]
struct Call {
    began: Instant,
    step: Step,
}

#[derive(Debug)]
struct Step {
    began: Instant,
    bytes: u64,
    /// The best of the writes that have overtaken it, in bytes a second.
    pace: f64,
    /// The size of its last probe.
    probed: u64,
}

impl Calls {
    /// Returns the ID with which to [`end`](Self::end) it. Its first step has so many `bytes`.
    pub fn begin(&self, bytes: u64, now: Instant) -> u64 {
        let id = rand::random();
        self.0.lock().unwrap().insert(id, Call { began: now, step: Step::new(bytes, now) });
        id
    }

    fn begin_step(&self, id: u64, bytes: u64, now: Instant) {
        self.0.lock().unwrap().entry(id).and_modify(|call| call.step = Step::new(bytes, now));
    }

    pub fn end(&self, id: u64, written: u64, now: Instant) {
        let mut calls = self.0.lock().unwrap();
        let Some(write) = calls.remove(&id) else { return };
        let pace = written as f64 / (now - write.began).as_secs_f64();
        for Call { step, .. } in calls.values_mut().filter(|call| call.step.began < write.began) {
            step.pace = step.pace.max(pace);
        }
    }

    pub fn longest_hang(&self, since: Instant, now: Instant) -> Duration {
        let calls = self.0.lock().unwrap();
        let hung = calls.values().filter(|call| call.began >= since && call.step.hangs(now));
        hung.map(|call| now - call.step.began).max().unwrap_or_default()
    }

    /// The size of the probe to write now, if one is due.
    pub fn next_probe(&self, now: Instant) -> Option<u64> {
        self.0.lock().unwrap().values_mut().find_map(|call| call.step.next_probe(now))
    }
}

impl Step {
    fn new(bytes: u64, now: Instant) -> Self {
        Self { began: now, bytes, pace: 0.0, probed: 0 }
    }

    fn hangs(&self, now: Instant) -> bool {
        (now - self.began).as_secs_f64() * self.pace > LEEWAY * self.bytes as f64
    }

    fn next_probe(&mut self, now: Instant) -> Option<u64> {
        let (age, most) = (now - self.began, self.bytes / PROBES_IN_A_STEP);
        let bytes = ((self.pace * LONGEST_PROBE.as_secs_f64()) as u64).max(SMALL_STEP).min(most);
        let is_due = age >= PROBE_AFTER && !self.hangs(now) && bytes >= SMALL_STEP.max(2 * self.probed);
        is_due.then(|| self.probed = bytes).map(|()| bytes)
    }
}

thread_local! {
    static CURRENT: RefCell<Option<Progress>> = const { RefCell::new(None) };
}

/// Where a call reports its steps. It goes with the thread, as the S3 library passes nothing from a call to its replies.
#[derive(Clone)]
pub struct Progress(pub Arc<Calls>, pub u64);

impl Progress {
    pub fn of_this_thread() -> Option<Self> {
        CURRENT.with_borrow(Clone::clone)
    }

    /// Has the steps that `work` reports count for that call.
    pub fn during<T>(progress: Option<Self>, work: impl FnOnce() -> T) -> T {
        CURRENT.set(progress);
        let done = work();
        CURRENT.set(None);
        done
    }
}

/// This thread's call has got further, and its next step has so many `bytes`.
pub fn begin_step(bytes: u64) {
    CURRENT.with_borrow(|current| {
        current.iter().for_each(|Progress(calls, id)| calls.begin_step(*id, bytes, Instant::now()));
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_hangs_only_once_later_writes_show_that_it_has_had_ample_time() {
        let (calls, start) = (Calls::default(), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        let hang_at = |seconds| calls.longest_hang(start, at(seconds)).as_secs();
        let (earlier, upload) = (calls.begin(1 << 30, at(0)), calls.begin(100_000, at(1)));
        calls.end(earlier, 1 << 30, at(2));
        calls.end(calls.begin(1 << 30, at(2)), 0, at(3));
        assert_eq!(hang_at(1_000), 0, "nothing has shown the link's pace since it began");

        // At this pace the upload takes 10 s.
        calls.end(calls.begin(10_000, at(3)), 10_000, at(4));
        assert_eq!([hang_at(81), hang_at(82)], [0, 81]);
        assert_eq!(calls.longest_hang(at(2), at(82)), Duration::ZERO);
        calls.end(upload, 100_000, at(83));
        assert_eq!(hang_at(84), 0);
    }

    #[test]
    fn a_long_call_hangs_only_if_one_of_its_steps_does() {
        let (calls, start) = (Calls::default(), Instant::now());
        let at = |millis| start + Duration::from_millis(millis);
        let listing = calls.begin(SMALL_STEP, at(0));
        for second in 1..100 {
            calls.begin_step(listing, SMALL_STEP, at(second * 1_000));
            calls.end(calls.begin(2_000, at(second * 1_000 + 1)), 2_000, at(second * 1_000 + 11));
            assert!(calls.longest_hang(start, at(second * 1_000 + 999)) < Duration::from_secs(1));
        }
        assert_eq!(calls.longest_hang(start, at(102_000)), Duration::from_secs(3));
    }

    /// An upload never ends, beside heartbeats of 2 kB. Returns the second in which it is found to hang, and the bytes of its probes.
    fn watch_upload(bytes: u64, latency_millis: u64, bytes_per_s: u64) -> (u64, u64) {
        let (calls, start) = (Calls::default(), Instant::now());
        let (mut now, mut probed) = (start, 0);
        calls.begin(bytes, start);
        while calls.longest_hang(start, now).is_zero() {
            let probe = calls.next_probe(now).inspect(|bytes| probed += bytes);
            now += Duration::from_millis(if probe.is_some() { 20 } else { 1_000 });
            let written = probe.unwrap_or(2_000);
            let write = calls.begin(written, now);
            now += Duration::from_millis(latency_millis + written * 1_000 / bytes_per_s);
            calls.end(write, written, now);
        }
        ((now - start).as_secs(), probed)
    }

    #[test]
    fn probes_show_within_seconds_that_a_large_upload_hangs() {
        let (seconds, probed) = watch_upload(16 << 20, 50, 100 << 20);
        assert!(seconds <= 6 && probed < 4 << 20, "{seconds} s, {probed} bytes");
        let (seconds, _) = watch_upload(16 << 20, 300, 100 << 20);
        assert!(seconds <= 25, "{seconds} s for a far bucket");
    }

    #[test]
    fn probes_take_little_of_a_slow_link_and_leave_an_upload_its_time() {
        let (seconds, probed) = watch_upload(16 << 20, 50, 100 << 10);
        assert!(seconds >= 8 * 163 && probed < 200 << 10, "{seconds} s, {probed} bytes");
    }
}
