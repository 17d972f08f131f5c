//! How a proposer's waits follow the voters' distance and their disks.
//!
//! With fixed waits, rivals would each begin again before any round could end, and a call would never outlast two slow syncs.

use std::time::Duration;

use types::Moment;

use crate::Ask;
use crate::timing::{BACKOFF_ROUND_TRIPS, LEAST_BACKOFF, LONGEST_ROUND_TRIP, PATIENT_FOR, SLOW_ROUND};

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Pace {
    /// How long the last two steps took to get their quorums, and the last two that the voters had to sync.
    step_times: [Option<Duration>; 2],
    write_times: [Duration; 2],
    /// The last step of the last call that ran out of time.
    timed_out_step: Option<u64>,
    /// When a voter last replied to such a call.
    late_reply_at: Option<Moment>,
}

impl Pace {
    pub fn note_quorum(&mut self, ask: &Ask, took: Duration) {
        self.step_times = [Some(took), self.step_times[0]];
        if *ask != Ask::Read {
            self.write_times = [took, self.write_times[0]];
        }
    }

    pub fn note_timeout(&mut self, step: u64) {
        self.timed_out_step = Some(step);
    }

    pub fn note_reply(&mut self, now: Moment, step: u64) {
        if Some(step) <= self.timed_out_step {
            self.late_reply_at = Some(now);
        }
    }

    /// What a call gets beyond its timeout. Voters that reply late are worth waiting for, and those that never do are not.
    pub fn time_for_call(&self, now: Moment) -> Duration {
        let are_slow = self.late_reply_at.is_some_and(|at| now - at < PATIENT_FOR);
        if are_slow { SLOW_ROUND } else { self.time_for_distance() }
    }

    /// Ample time for a round, beyond what near and quick voters take. One slow step may be a pause, so it takes two in a row.
    pub fn time_for_round(&self) -> Duration {
        let sync = self.write_times[0].min(self.write_times[1]).saturating_sub(LONGEST_ROUND_TRIP);
        (self.time_for_distance() + sync * BACKOFF_ROUND_TRIPS).min(SLOW_ROUND)
    }

    fn time_for_distance(&self) -> Duration {
        let round_trip = self.step_times.into_iter().flatten().min().unwrap_or_default();
        round_trip.min(LONGEST_ROUND_TRIP).saturating_sub(LEAST_BACKOFF) * BACKOFF_ROUND_TRIPS
    }
}
