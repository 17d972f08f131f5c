//! When the core thread asks for new keys with one peer.
//!
//! It looks only when it sends, so a peer that gets no datagrams costs nothing. And it counts looks, not time, so that a
//! pause of this process is not taken for the peer's silence.

use std::time::{Duration, Instant};

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// So many looks make a silence, and lie between two requests. That is longer than the longest slot, within which a peer
/// replies.
const LOOKS: u32 = 5;
/// If new keys do not end a silence, they were not its cause. The peer may be overloaded, which more handshakes would make
/// worse. So the silence that calls for the next ones doubles, at most this many times.
const MAX_DOUBLINGS: u32 = 3;

/// Why an exchange is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Need {
    /// There is no key or no address, or the key has had its share of bytes.
    NoGoodKey,
    /// The peer does not reply.
    Silence,
    /// The peer may still have the keys of this process's former self.
    Restart,
}

#[derive(Default)]
pub(crate) struct KeyWatch {
    next_look: Option<Instant>,
    /// Since the peer was last heard, or keys were last asked for or changed.
    unanswered_looks: u32,
    keys_since_heard: u32,
}

impl KeyWatch {
    #[inline]
    pub(crate) fn note_heard(&mut self) {
        (self.unanswered_looks, self.keys_since_heard) = (0, 0);
    }

    pub(crate) fn note_new_key(&mut self, now: Instant) {
        (self.next_look, self.unanswered_looks) = (Some(now + LOOK_EVERY), 0);
        self.keys_since_heard = self.keys_since_heard.saturating_add(1);
    }

    /// Call it whenever there is something to send.
    pub(crate) fn look(&mut self, now: Instant, has_good_key: bool) -> Option<Need> {
        if self.next_look.is_some_and(|due| now < due) {
            return None;
        }
        if !has_good_key {
            self.next_look = Some(now + LOOK_EVERY * LOOKS);
            return Some(Need::NoGoodKey);
        }
        self.next_look = Some(now + LOOK_EVERY);
        let is_silent = self.unanswered_looks >= LOOKS << self.keys_since_heard.min(MAX_DOUBLINGS);
        self.unanswered_looks = if is_silent { 1 } else { self.unanswered_looks + 1 };
        is_silent.then_some(Need::Silence)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds at which keys are asked for, if a datagram is sent in each and `after` sees each request.
    fn requests(has_good_key: bool, mut after: impl FnMut(&mut KeyWatch, Instant)) -> Vec<u64> {
        let (mut watch, start) = (KeyWatch::default(), Instant::now());
        let asks = |&millis: &u64| {
            let now = start + Duration::from_millis(millis);
            watch.look(now, has_good_key).inspect(|_| after(&mut watch, now)).is_some()
        };
        (0..6_000).filter(asks).take(5).collect()
    }

    #[test]
    fn a_missing_key_is_asked_for_at_once_and_then_four_times_a_second() {
        assert_eq!(requests(false, |_, _| {}), [0, 250, 500, 750, 1_000]);
    }

    #[test]
    fn a_silence_that_new_keys_do_not_end_gets_them_less_and_less_often() {
        assert_eq!(requests(true, |_, _| {}), [250, 500, 750, 1_000, 1_250]);
        assert_eq!(requests(true, KeyWatch::note_new_key), [250, 800, 1_850, 3_900, 5_950]);
    }

    #[test]
    fn a_pause_of_this_process_is_no_silence() {
        let (mut watch, start) = (KeyWatch::default(), Instant::now());
        assert_eq!([0, 60].map(|seconds| watch.look(start + Duration::from_secs(seconds), true)), [None; 2]);
    }
}
