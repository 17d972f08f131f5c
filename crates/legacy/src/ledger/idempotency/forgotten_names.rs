//! The names that the index of [namesakes](super::namesakes) has let go.
//!
//! A repeat with a new time may be that of a payment which the table has forgotten. The horizon says only that something is
//! forgotten, and most of that is no card network's. These names say whether it can be the repeat's original. Nothing else
//! has them, so they are a part of every checkpoint, and so there are few.
//!
//! A shard has a second such set, for the clearing rows whose cleared holds it has forgotten.

use crate::types::{AccountId, Malformed, Reader};

use super::namesakes::{Name, Second};
use crate::ledger::Part;
use std::collections::BTreeMap;

/// They take 16 bytes each in a checkpoint, which is then a quarter of the least `id_memory`.
const CAPACITY: usize = 16_384;

pub struct ForgottenNames {
    /// The latest time of each.
    by_name: BTreeMap<(AccountId, Name), Second>,
    by_time: BTreeMap<(Second, Name, AccountId), ()>,
    /// It has every name that was let go with this time or a later one.
    complete_since: Second,
}

impl ForgottenNames {
    pub fn new() -> Self {
        Self { by_name: BTreeMap::new(), by_time: BTreeMap::new(), complete_since: 0 }
    }

    pub fn insert(&mut self, account: AccountId, name: Name, second: Second) {
        match self.by_name.get(&(account, name)) {
            Some(&latest) if latest >= second => return,
            Some(&latest) => _ = self.by_time.remove(&(latest, name, account)),
            None => {}
        }
        self.by_name.insert((account, name), second);
        self.by_time.insert((second, name, account), ());
        if self.by_time.len() > CAPACITY
            && let Some(&oldest @ (second, name, account)) = self.by_time.keys().next()
        {
            self.by_time.remove(&oldest);
            self.by_name.remove(&(account, name));
            self.note_gap_before(second.saturating_add(1));
        }
    }

    /// Notes that it may lack names with earlier times.
    pub fn note_gap_before(&mut self, second: Second) {
        self.complete_since = second.max(self.complete_since);
    }

    /// Whether it has this name with a time from `second` on. `None` if it has not, but may have had.
    pub fn has_since(&self, account: AccountId, name: Name, second: Second) -> Option<bool> {
        let has_it = self.by_name.get(&(account, name)).is_some_and(|&latest| latest >= second);
        (has_it || self.complete_since <= second).then_some(has_it)
    }

    /// `complete since u32`, and `second u32 | name u32 | account u64` for each. A shard that has let none go has no such part.
    pub fn part(&self) -> Option<Part> {
        if self.by_time.is_empty() && self.complete_since == 0 {
            return None;
        }
        let mut bytes = Vec::from(self.complete_since.to_le_bytes());
        for &(second, name, account) in self.by_time.keys() {
            bytes.extend([second, name].map(u32::to_le_bytes).as_flattened());
            bytes.extend(account.0.to_le_bytes());
        }
        Some(Part { bytes })
    }

    pub fn load(&mut self, bytes: &[u8]) -> Result<(), Malformed> {
        let mut reader = Reader::new(bytes);
        self.note_gap_before(reader.u32()?);
        while !reader.is_empty() {
            let (second, name) = (reader.u32()?, reader.u32()?);
            self.insert(AccountId(reader.u64()?), name, second);
        }
        Ok(())
    }
}
