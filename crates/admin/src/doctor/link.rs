//! What two doctors say to each other, and what each makes of it. Times count from the doctor's own start.
//!
//! Nothing is sent in reply to a probe, so forged ones can mislead the advice but cannot be aimed at anybody.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::doctor::findings::{Samples, Traffic};

const MAGIC: [u8; 8] = *b"CLKWDOC1";
/// A probe this far behind the newest may still be on its way.
const REORDERING: u64 = 64;
/// Any size can be reached by halving the gap to it this many times.
const HALVINGS: u32 = 17;

#[derive(Serialize, Deserialize)]
struct Probe {
    magic: [u8; 8],
    /// Counts the probes that keep the beat. A padded one has none, since it is meant to be lost.
    number: Option<u64>,
    sent: Duration,
    /// When the newest probe from the other side was sent, moved on by how long ago it arrived.
    echo: Option<Duration>,
    /// The longest datagram that has arrived from the other side.
    longest_seen: u16,
}

/// One end of a link. It does no I/O.
#[derive(Debug)]
pub struct Link {
    sent: u64,
    padded: u32,
    longest_passed: u16,
    longest_seen: u16,
    newest: Option<Arrival>,
    /// Which of the probes up to the newest have arrived, the newest lowest.
    window: u64,
    received: u64,
    lost: u64,
    lost_in_a_row: u64,
    longest_loss: u64,
    longest_silence: Duration,
    round_trips: Samples,
}

#[derive(Clone, Copy, Debug)]
struct Arrival {
    number: u64,
    sent: Duration,
    arrived: Duration,
}

impl Default for Link {
    fn default() -> Self {
        Self {
            sent: 0,
            padded: 0,
            longest_passed: 0,
            longest_seen: 0,
            newest: None,
            // What was sent before the first probe that arrived found nobody listening, and is no loss.
            window: u64::MAX,
            received: 0,
            lost: 0,
            lost_in_a_row: 0,
            longest_loss: 0,
            longest_silence: Duration::ZERO,
            round_trips: Samples::new(),
        }
    }
}

impl Link {
    /// The next probe that keeps the beat.
    pub fn probe(&mut self, now: Duration) -> Vec<u8> {
        self.sent += 1;
        self.encode(Some(self.sent), now)
    }

    /// A probe that is longer than any that has passed, unless one of `most` bytes has.
    pub fn padded_probe(&mut self, now: Duration, most: usize) -> Option<Vec<u8>> {
        let passed = usize::from(self.longest_passed);
        let gap = most.checked_sub(passed).filter(|&gap| gap > 0)?;
        let mut probe = self.encode(None, now);
        probe.resize(probe.len().max(passed + gap.div_ceil(1 << (self.padded % HALVINGS))), 0);
        self.padded += 1;
        Some(probe)
    }

    fn encode(&self, number: Option<u64>, now: Duration) -> Vec<u8> {
        let echo = self.newest.map(|newest| newest.sent.saturating_add(now - newest.arrived));
        let probe = Probe { magic: MAGIC, number, sent: now, echo, longest_seen: self.longest_seen };
        postcard::to_stdvec(&probe).expect("a probe can be encoded")
    }

    /// Takes a datagram from the other end. It ignores what is no probe.
    pub fn receive(&mut self, now: Duration, datagram: &[u8]) {
        let Ok(probe @ Probe { magic: MAGIC, .. }) = postcard::from_bytes(datagram) else { return };
        self.longest_seen = self.longest_seen.max(datagram.len() as u16);
        self.longest_passed = self.longest_passed.max(probe.longest_seen);
        let Some(number) = probe.number else { return };
        if let Some(round_trip) = probe.echo.and_then(|echo| now.checked_sub(echo)) {
            self.round_trips.add(round_trip);
        }
        self.received += 1;
        match self.newest {
            Some(newest) if number <= newest.number => {
                self.window |= 1u64.unbounded_shl((newest.number - number).min(REORDERING) as u32);
                return;
            }
            Some(newest) => {
                self.longest_silence = self.longest_silence.max(now - newest.arrived);
                self.slide(number - newest.number);
            }
            None => {}
        }
        self.newest = Some(Arrival { number, sent: probe.sent, arrived: now });
    }

    /// Moves the window on to a probe that has arrived, and counts those that leave it without having done so.
    fn slide(&mut self, steps: u64) {
        for _ in 0..steps.min(REORDERING) {
            match self.window.leading_ones() {
                0 => self.lose(1),
                _ => self.lost_in_a_row = 0,
            }
            self.window <<= 1;
        }
        self.lose(steps.saturating_sub(REORDERING));
        self.window |= 1;
    }

    fn lose(&mut self, probes: u64) {
        self.lost = self.lost.saturating_add(probes);
        self.lost_in_a_row = self.lost_in_a_row.saturating_add(probes);
        self.longest_loss = self.longest_loss.max(self.lost_in_a_row);
    }

    /// Whether any probe has arrived.
    pub fn is_heard(&self) -> bool {
        self.newest.is_some()
    }

    /// `None` unless probes have passed both ways. A packet has `header_bytes` besides its datagram.
    pub fn traffic(&self, header_bytes: usize) -> Option<Traffic> {
        Some(Traffic {
            round_trip: self.round_trips.spread()?,
            loss_percent: 100.0 * (self.lost as f64 / (self.lost as f64 + self.received as f64)),
            longest_loss: self.longest_loss,
            longest_silence_micros: self.longest_silence.as_micros() as u64,
            mtu: usize::from(self.longest_passed) + header_bytes,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DELAY: Duration = Duration::from_micros(100);

    /// Two seconds of probes both ways, with clocks that differ. `passes` decides on those that go to the first end.
    fn exchange(longest: usize, passes: impl Fn(u64) -> bool) -> Traffic {
        let (mut near, mut far, offset) = (Link::default(), Link::default(), Duration::from_secs(7));
        for beat in 0..2_000 {
            let now = Duration::from_millis(beat);
            let datagrams = [Some(near.probe(now)), near.padded_probe(now, 8_972)];
            for datagram in datagrams.into_iter().flatten().filter(|it| it.len() <= longest) {
                far.receive(offset + now + DELAY, &datagram);
            }
            let probe = far.probe(offset + now + 4 * DELAY);
            if passes(beat) {
                near.receive(now + 5 * DELAY, &probe);
            }
        }
        near.traffic(28).unwrap()
    }

    #[test]
    fn the_round_trip_leaves_out_the_wait_at_the_other_end() {
        let traffic = exchange(8_972, |_| true);
        assert_eq!((traffic.round_trip.max_micros, traffic.loss_percent, traffic.mtu), (200, 0.0, 9_000));
    }

    #[test]
    fn a_path_that_drops_long_packets_shows_its_exact_mtu() {
        for mtu in [1_280, 1_450, 1_500, 8_999] {
            assert_eq!(exchange(mtu - 28, |_| true).mtu, mtu);
        }
    }

    #[test]
    fn a_burst_of_losses_is_counted_and_is_a_silence_but_a_late_start_is_neither() {
        for burst in [4, 100] {
            let traffic = exchange(8_972, |beat| beat >= 1_000 && !(1_500..1_500 + burst).contains(&beat));
            assert_eq!((traffic.longest_loss, traffic.longest_silence_micros), (burst, (burst + 1) * 1_000));
            assert_eq!(traffic.loss_percent, burst as f64 / 10.0);
        }
    }

    #[test]
    fn a_probe_that_is_overtaken_is_not_lost() {
        let (mut near, mut far) = (Link::default(), Link::default());
        let mut probes: Vec<_> = (0..200).map(|_| far.probe(Duration::ZERO)).collect();
        probes[50..60].reverse();
        probes.iter().for_each(|probe| near.receive(Duration::ZERO, probe));
        assert_eq!(near.lost, 0);
    }
}
