//! Telling a call that hangs from one that is slow.
//!
//! How a call is getting on cannot be seen, and no fixed time suits every link. But the writes that begin after it, and end before it, show what
//! the link does meanwhile. A call hangs if their pace would have carried its bytes many times over. Small writes understate the pace, which errs
//! toward waiting.

use std::collections::HashMap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

/// A call may be this many times slower than the writes that overtake it.
const LEEWAY: f64 = 8.0;
/// What is assumed of a listing, or of a file whose length is not known yet.
pub const UNKNOWN_BYTES: u64 = 64 << 20;

/// The calls that are under way.
#[derive(Debug, Default)]
pub struct Calls(Mutex<HashMap<u64, Call>>);

#[derive(Debug)]
struct Call {
    began: Instant,
    bytes: u64,
    /// The bytes of the writes that have overtaken it, and the time that they took.
    overtaken_by: (u64, Duration),
}

impl Calls {
    /// Returns the ID with which to [`end`](Self::end) it.
    pub fn begin(&self, bytes: u64, now: Instant) -> u64 {
        let id = rand::random();
        self.0.lock().unwrap().insert(id, Call { began: now, bytes, overtaken_by: Default::default() });
        id
    }

    pub fn end(&self, id: u64, has_written: bool, now: Instant) {
        let mut calls = self.0.lock().unwrap();
        let Some(write) = calls.remove(&id).filter(|_| has_written) else { return };
        for call in calls.values_mut().filter(|call| call.began < write.began) {
            call.overtaken_by.0 += write.bytes;
            call.overtaken_by.1 += now - write.began;
        }
    }

    pub fn longest_hang(&self, since: Instant, now: Instant) -> Duration {
        let calls = self.0.lock().unwrap();
        let hung = calls.values().filter(|call| call.began >= since && call.hangs(now));
        hung.map(|call| now - call.began).max().unwrap_or_default()
    }
}

impl Call {
    fn hangs(&self, now: Instant) -> bool {
        let (bytes, time) = self.overtaken_by;
        (now - self.began).as_secs_f64() * bytes as f64 > LEEWAY * time.as_secs_f64() * self.bytes as f64
    }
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
        calls.end(earlier, true, at(2));
        calls.end(calls.begin(1 << 30, at(2)), false, at(3));
        assert_eq!(hang_at(1_000), 0, "nothing has shown the link's pace since it began");

        // At this pace the upload takes 10 s.
        calls.end(calls.begin(10_000, at(3)), true, at(4));
        assert_eq!([hang_at(81), hang_at(82)], [0, 81]);
        assert_eq!(calls.longest_hang(at(2), at(82)), Duration::ZERO);
        calls.end(upload, true, at(83));
        assert_eq!(hang_at(84), 0);
    }
}
