//! Finds the other times at which a message's name was used, however far apart they are.
//!
//! The table is laid out by time, so it can be searched only one second after another. This index has the IDs with a whole
//! second by name. It is in no checkpoint: it has the latest so many of the table's, in whichever order they came, and so
//! a loader builds the same.

use std::ops::RangeInclusive;

use types::{AccountId, Kind, RequestId};

use super::StoredResponse;
use crate::undo::{Map, UndoStep};

/// One ID takes up to 64 bytes in two trees, so they add at most a quarter to `id_memory`.
const BUDGET_BYTES_FOR_ONE: u64 = 256;
const LEAST_CAPACITY: u64 = 256;

/// The low bits of an ID. Whatever is found by them is then looked up in the table.
type Name = u32;
/// Unix time.
type Second = u32;

pub struct Namesakes {
    by_name: Map<(AccountId, Name, Second), ()>,
    by_time: Map<(Second, Name, AccountId), ()>,
    capacity: usize,
}

impl Namesakes {
    pub fn new(id_memory: u64) -> Self {
        let capacity = (id_memory / BUDGET_BYTES_FOR_ONE).max(LEAST_CAPACITY) as usize;
        Self { by_name: Map::new(), by_time: Map::new(), capacity }
    }

    pub fn undo_step(&mut self, undo_step: UndoStep) {
        let Self { by_name, by_time, capacity: _ } = self;
        by_name.undo_step(undo_step);
        by_time.undo_step(undo_step);
    }

    /// Takes in one of the table's stored responses. A repeat's pointer counts under the repeat's time.
    #[inline]
    pub fn note(&mut self, stored: &StoredResponse, horizon_millis: u64) {
        let is_pointer = stored.kind == Kind::FIND_ORIGINAL;
        let id = if is_pointer { RequestId::new(stored.terms, stored.id.0) } else { stored.id };
        if id.has_whole_second() && !stored.kind.is_late() && id.millis() >= horizon_millis {
            self.insert(stored.account, id);
        }
    }

    #[cold]
    fn insert(&mut self, account: AccountId, id: RequestId) {
        let (name, second) = (id.0 as Name, second_of(id.millis()));
        self.by_name.insert((account, name, second), ());
        self.by_time.insert((second, name, account), ());
        if self.by_time.len() > self.capacity {
            self.forget_oldest();
        }
    }

    fn forget_oldest(&mut self) {
        if let Some(&oldest @ (second, name, account)) = self.by_time.keys().next() {
            self.by_time.remove(oldest);
            self.by_name.remove((account, name, second));
        }
    }

    pub fn forget_before(&mut self, horizon_millis: u64) {
        while self.oldest_millis().is_some_and(|oldest| oldest < horizon_millis) {
            self.forget_oldest();
        }
    }

    fn oldest_millis(&self) -> Option<u64> {
        self.by_time.keys().next().map(|&(second, ..)| u64::from(second) * 1_000)
    }

    /// It has every ID from this millisecond on.
    pub fn complete_since(&self, horizon_millis: u64) -> u64 {
        let oldest = self.oldest_millis().filter(|_| self.by_time.len() == self.capacity);
        oldest.map_or(horizon_millis, |oldest| oldest + 1)
    }

    /// The times within `millis` that may have been used with the name of `id`, in order.
    pub fn times(
        &self,
        account: AccountId,
        id: RequestId,
        millis: RangeInclusive<u64>,
    ) -> impl DoubleEndedIterator<Item = u64> {
        let [first, last] = [millis.start(), millis.end()].map(|&it| (account, id.0 as Name, second_of(it)));
        self.by_name.range(first..=last).map(|(&(.., second), ())| u64::from(second) * 1_000)
    }
}

fn second_of(millis: u64) -> Second {
    Second::try_from(millis / 1_000).unwrap_or(Second::MAX)
}
