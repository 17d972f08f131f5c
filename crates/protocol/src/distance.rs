//! Timeouts between sites.
//!
//! [`Timing::new`] is for processes that are side by side. A *silence* means the same at any distance, since frames keep coming
//! at the same rate. A wait for a *reply* grows by the round trips that the reply takes. Each process measures the longest
//! round trip that it depends on, so there is nothing to set.

use std::time::Duration;

use crate::Timing;

impl Timing {
    /// The longest round trip between sites that is supported. Timeouts grow no further.
    pub const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(100);

    /// The whole slots of a `round_trip`. Less than one is allowed for already.
    pub(crate) fn slots_in(self, round_trip: Duration) -> u32 {
        (round_trip.min(Self::LONGEST_ROUND_TRIP).as_nanos() / self.slot.as_nanos()) as u32
    }

    /// This table, for a process whose farthest peer or quorum of voters takes `round_trip`.
    #[must_use]
    pub fn at(self, round_trip: Duration) -> Self {
        let trip = self.slot * self.slots_in(round_trip);
        // A connection with its handshakes, and a call on it.
        let first_call = trip * 4;
        // A read, a witness's first call and its last entries, two rival swaps, and the members' reads.
        let change_of_epoch = first_call + trip * 10;
        Self {
            // A member hears of its epoch, ends the read that it has begun, reads again, and reports.
            settle: self.settle + trip * 4,
            stall: self.stall + change_of_epoch,
            give_way: self.give_way + change_of_epoch,
            tie: self.tie + change_of_epoch / 2,
            give_up: self.give_up + change_of_epoch + trip * 2,
            grace: self.grace + trip,
            head_start: self.head_start + trip * 2,
            joiner: self.joiner + first_call,
            close_behind: self.close_behind + trip * 2,
            recruit_lag: self.recruit_lag + trip * 2,
            recruit_wait: self.recruit_wait + first_call,
            // The frame and its confirmation may each be asked for twice.
            late_amid_losses: self.late_amid_losses + trip * 4,
            // A new member is late until it has read its epoch, which must stay well under a quarter of this.
            slow_window: self.slow_window + trip * 16,
            prompt: self.prompt + trip * 2,
            handover: self.handover + trip,
            no_reply: self.no_reply + trip * 2,
            ..self
        }
    }
}
