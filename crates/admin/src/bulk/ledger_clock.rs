//! Dating IDs back by the ledger's time, which may differ from this machine's by more than such an ID has left to live.

use std::time::Duration;

use types::{RequestId, Schedule, Slot};

/// A greater difference is no clock's. It shows that a restore with longer slots has numbered them anew.
const MOST_LEAD_MILLIS: u64 = RequestId::MOST_MILLIS_AHEAD;

#[derive(Clone, Copy, Debug)]
pub struct LedgerClock {
    schedule: Schedule,
    /// How far the ledger is ahead of this machine, or zero if that is not known.
    lead_millis: i64,
}

impl LedgerClock {
    pub fn new(slot: Duration) -> Self {
        Self { schedule: Schedule::new(slot, 0), lead_millis: 0 }
    }

    /// A read that was slow makes the lead too great, and IDs then only live longer.
    pub fn set(&mut self, sent_millis: u64, slot: Slot) {
        let lead = self.schedule.time_of(slot).millis().wrapping_sub(sent_millis).cast_signed();
        self.lead_millis = if lead.unsigned_abs() <= MOST_LEAD_MILLIS { lead } else { 0 };
    }

    /// Makes a new `id` look this old to the ledger.
    pub fn dated_back(self, id: RequestId, age: Duration) -> RequestId {
        let now_millis = id.millis().saturating_add_signed(self.lead_millis);
        RequestId::new(now_millis.saturating_sub(age.as_millis() as u64), id.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_is_dated_by_the_ledger_unless_its_slots_do_not_tell_the_time() {
        let mut clock = LedgerClock::new(Duration::from_micros(500));
        for (slot, expected_millis) in [(2_010_000, 905_000), (1_980_000, 890_000), (4_000_000, 900_000)] {
            clock.set(1_000_000, Slot(slot));
            let id = clock.dated_back(RequestId::new(1_000_000, 7), Duration::from_secs(100));
            assert_eq!(id, RequestId::new(expected_millis, 7));
        }
    }
}
