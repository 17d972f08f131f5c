//! Dating IDs back by the ledger's time, which may differ from this machine's by more than such an ID has left to live.

use std::time::Duration;

use types::{Lineage, RequestId, Schedule, Slot};

/// A slot that differs by more tells no time. It shows that a restore with longer slots has numbered them anew.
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

    /// Takes the answer to [`Lineage::request_with_time`]. Until the cluster is finalized, only its slot tells the time.
    ///
    /// A read that was slow makes the lead too great, and IDs then only live longer.
    pub fn set(&mut self, sent_millis: u64, slot: Slot, balance: i64) {
        let by_slot = Some(self.schedule.time_of(slot).millis());
        let by_slot = by_slot.filter(|it| it.abs_diff(sent_millis) <= MOST_LEAD_MILLIS);
        let millis = Lineage::millis_in(balance).or(by_slot).unwrap_or(sent_millis);
        self.lead_millis = millis.wrapping_sub(sent_millis).cast_signed();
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
            clock.set(1_000_000, Slot(slot), 978);
            let id = clock.dated_back(RequestId::new(1_000_000, 7), Duration::from_secs(100));
            assert_eq!(id, RequestId::new(expected_millis, 7));
        }
    }

    #[test]
    fn the_time_that_the_ledger_tells_counts_whatever_its_slot() {
        let mut clock = LedgerClock::new(Duration::from_millis(1));
        clock.set(9_000_000, Slot(9_030_000), 5_000_000);
        assert_eq!(
            clock.dated_back(RequestId::new(9_000_000, 7), Duration::from_secs(100)).millis(),
            4_900_000
        );
    }
}
