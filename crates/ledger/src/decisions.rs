//! Rule 4 in a replay: the digests of a ledger's results, each kept until the log says what it was when it was answered.
//!
//! They are no part of the state. A replica publishes a checkpoint once the results before it have been checked.

use std::collections::VecDeque;

use types::{Decided, Entry, RulesVersion, Slot};

/// No log has a record under rules before 9, so a long replay under those keeps only the latest digests.
const MOST_KEPT: usize = 1 << 16;

/// What the records up to some entry have shown.
#[derive(Clone, Copy, Default)]
pub struct Verdict {
    /// The last entry whose results are recorded.
    recorded: Slot,
    /// The last whose record differs from this ledger's results.
    pub differs_at: Option<Slot>,
}

#[derive(Default)]
pub struct Decisions {
    /// Oldest first. Each has the slot of the entry before it, if its rules have records.
    kept: VecDeque<(Decided, Option<Slot>)>,
}

impl Decisions {
    /// Takes the `results` of the `entry` that follows the one of slot `previous`.
    pub fn note(&mut self, previous: Slot, entry: &Entry, results: &[u8]) {
        if self.kept.len() == MOST_KEPT {
            self.kept.pop_front();
        }
        if !results.is_empty() {
            let decided = Decided { slot: entry.point.slot, digest: entry.point.digest.then(results) };
            self.kept.push_back((decided, (entry.rules >= RulesVersion::CHECKED).then_some(previous)));
        }
    }

    /// Adds some `records` to the `verdict` of those before them. Only the first record of an entry's results counts.
    pub fn judge(&self, mut verdict: Verdict, records: impl IntoIterator<Item = Decided>) -> Verdict {
        for record in records {
            if record.slot > verdict.recorded {
                let own = self.kept.binary_search_by_key(&record.slot, |(it, _)| it.slot);
                let differs = own.is_ok_and(|index| self.kept[index].0 != record);
                let differs_at = differs.then_some(record.slot).or(verdict.differs_at);
                verdict = Verdict { recorded: record.slot, differs_at };
            }
        }
        verdict
    }

    /// Takes the verdict of an entry that is committed.
    pub fn settle(&mut self, verdict: Verdict) {
        self.forget_through(verdict.recorded);
    }

    pub fn forget_through(&mut self, slot: Slot) {
        while self.kept.pop_front_if(|(it, _)| it.slot <= slot).is_some() {}
    }

    pub fn undo_after(&mut self, slot: Slot) {
        while self.kept.pop_back_if(|(it, _)| it.slot > slot).is_some() {}
    }

    pub fn after(&self, slot: Slot) -> impl Iterator<Item = Decided> {
        self.kept.range(self.kept.partition_point(|(it, _)| it.slot <= slot)..).map(|&(it, _)| it)
    }

    /// The entry before the first one whose record is still to come.
    pub fn before_awaited(&self) -> Option<Slot> {
        self.kept.get(self.kept.partition_point(|(_, previous)| previous.is_none()))?.1
    }
}
