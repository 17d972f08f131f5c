//! How a spare keeps up with many shards at once, as after the loss of a site.
//!
//! A witness costs its spare about five datagrams and a sync for each entry, however small the entry is, and one thread handles all
//! the datagrams. So a spare gives its witnesses a *pace* of p slots. Heartbeats to and from them then go every p slots. While one is
//! a member, sequencers fill only every p-th slot, the *beat*, unless a whole frame is waiting. So the pace costs no throughput.
//!
//! No answer depends on the pace, as a sequencer may leave any slot empty (Rule 1). The measurements are in
//! journal/decisions/witness-pace.md.

use std::time::Duration;

use types::{Settings, Tuning};

use crate::Timing;

/// What a witness may take of its spare's thread on each beat: five datagrams of 50 µs, and as much again for slack.
const TIME_FOR_A_BEAT: Duration = Duration::from_micros(500);

/// Paces are powers of two, so that sequencers which go by different ones still meet. Several beats must fit in `crash_after`.
fn slowest_pace(tuning: &Tuning) -> u8 {
    1 << Timing::most_slots_in_a_round(tuning).ilog2()
}

fn witnesses_at(pace: u8, settings: &Settings) -> usize {
    ((settings.slot() * pace.into()).as_nanos() / TIME_FOR_A_BEAT.as_nanos()).max(1) as usize
}

/// For how many shards one spare can be a witness at once.
pub fn most_witnesses(settings: &Settings, tuning: &Tuning) -> usize {
    witnesses_at(slowest_pace(tuning), settings)
}

/// The quickest pace at which a spare keeps up with so many `witnesses`, or else the slowest.
pub(crate) fn pace_for(witnesses: usize, settings: &Settings, tuning: &Tuning) -> u8 {
    let slowest = slowest_pace(tuning);
    let mut quicker = (0..slowest.ilog2()).map(|doublings| 1 << doublings);
    quicker.find(|&pace| witnesses <= witnesses_at(pace, settings)).unwrap_or(slowest)
}

impl Timing {
    /// How much longer than in every slot a frame or a heartbeat may wait at this `pace`.
    pub(crate) fn wait_at(&self, pace: u8) -> Duration {
        self.slot * pace.saturating_sub(1).into()
    }

    /// This table, for a shard that goes at `pace`.
    pub(crate) fn paced(self, pace: u8) -> Self {
        let (beat, wait) = (u32::from(pace), self.wait_at(pace));
        Self {
            pace,
            // These allow for so many lost heartbeats, or so many entries.
            suspect: self.crash.min(self.suspect * beat),
            late_amid_losses: self.late_amid_losses * beat,
            close_behind: self.close_behind + wait * 4,
            missed: self.missed + wait,
            grace: self.grace + wait,
            late: self.late + wait,
            end_mark: self.end_mark + wait,
            // A request waits for a beat, and so does the record of its results.
            prompt: self.prompt + wait * 2,
            ..self
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pace_doubles_with_the_witnesses_while_heartbeats_still_fit_the_crash_limit() {
        let (settings, usual) = (Settings::default(), Tuning::default());
        let paces = |tuning| [1, 2, 3, 4, 5, 8, 9, 16, 99].map(|it| pace_for(it, &settings, tuning));
        assert_eq!((paces(&usual), most_witnesses(&settings, &usual)), ([1, 1, 2, 2, 4, 4, 8, 8, 8], 16));
        let hasty = Tuning { crash_after: 20, ..usual };
        assert_eq!((paces(&hasty), most_witnesses(&settings, &hasty)), ([1, 1, 2, 2, 2, 2, 2, 2, 2], 4));
    }
}
