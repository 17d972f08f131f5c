//! Finds the other times at which a message's name was used, however far apart they are.
//!
//! The table is laid out by time, so it can be searched only one second after another. This index has the IDs with a whole
//! second by name. It is in no checkpoint: it has the latest so many of the table's, in whichever order they came, and so
//! a loader builds the same. Those that it lets go become [forgotten names](super::forgotten_names).

use std::ops::RangeInclusive;

use crate::types::{AccountId, Kind, RequestId};

use super::StoredResponse;
use super::forgotten_names::ForgottenNames;
use std::collections::BTreeMap;

/// One ID takes up to 64 bytes in two trees, so they add at most a quarter to `id_memory`.
const BUDGET_BYTES_FOR_ONE: u64 = 256;
const LEAST_CAPACITY: u64 = 256;

/// The low bits of an ID. Whatever is found by them is then looked up in the table.
pub type Name = u32;
/// Unix time.
pub type Second = u32;

pub struct Namesakes {
    by_name: BTreeMap<(AccountId, Name, Second), ()>,
    by_time: BTreeMap<(Second, Name, AccountId), ()>,
    capacity: usize,
    pub forgotten: ForgottenNames,
}

impl Namesakes {
    pub fn new(id_memory: u64) -> Self {
        let capacity = (id_memory / BUDGET_BYTES_FOR_ONE).max(LEAST_CAPACITY) as usize;
        Self {
            by_name: BTreeMap::new(),
            by_time: BTreeMap::new(),
            capacity,
            forgotten: ForgottenNames::new(),
        }
    }

    /// Takes in one of the table's stored responses. If it `keeps_names`, it keeps that of whichever it lets go for this.
    pub fn note(&mut self, stored: &StoredResponse, horizon_millis: u64, keeps_names: bool) {
        let id = message_of(stored);
        if id.has_whole_second() && !stored.kind.is_late() && id.millis() >= horizon_millis {
            self.insert(stored.account, id, keeps_names);
        }
    }

    /// Takes in a decision that the table does not have under its own ID.
    pub fn note_forgotten(&mut self, stored: &StoredResponse) {
        let id = message_of(stored);
        if id.has_whole_second() && !stored.kind.is_late() {
            self.forgotten.insert(stored.account, id.0 as Name, second_of(id.millis()));
        }
    }

    fn insert(&mut self, account: AccountId, id: RequestId, keeps_names: bool) {
        let (name, second) = (id.0 as Name, second_of(id.millis()));
        self.by_name.insert((account, name, second), ());
        self.by_time.insert((second, name, account), ());
        if self.by_time.len() > self.capacity {
            self.forget_oldest(keeps_names);
        }
    }

    fn forget_oldest(&mut self, keeps_names: bool) {
        if let Some(&oldest @ (second, name, account)) = self.by_time.keys().next() {
            self.by_time.remove(&oldest);
            self.by_name.remove(&(account, name, second));
            if keeps_names {
                self.forgotten.insert(account, name, second);
            }
        }
    }

    pub fn forget_before(&mut self, horizon_millis: u64, keeps_names: bool) {
        while self.oldest_millis().is_some_and(|oldest| oldest < horizon_millis) {
            self.forget_oldest(keeps_names);
        }
    }

    /// Whether it has let go the name of `id` with a time from `millis` on. `None` if that is no longer known.
    pub fn has_forgotten(&self, account: AccountId, id: RequestId, millis: u64) -> Option<bool> {
        self.forgotten.has_since(account, id.0 as Name, second_of(millis))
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

/// A repeat's pointer counts under the repeat's time.
fn message_of(stored: &StoredResponse) -> RequestId {
    if stored.kind == Kind::FIND_ORIGINAL { RequestId::new(stored.terms, stored.id.0) } else { stored.id }
}

pub fn second_of(millis: u64) -> Second {
    Second::try_from(millis / 1_000).unwrap_or(Second::MAX)
}
