//! Who has sent a shard the most request IDs of late.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Digest, Malformed, Reader};

/// The holder of a certificate, or a caller of edges, by a digest of its name.
///
/// A holder can make up its callers' names but not its own. The lowest bit keeps the two apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SenderKey(u64);

impl SenderKey {
    /// That of the holder with this identity.
    pub fn of_holder(identity: &str) -> Self {
        Self(Digest::default().then(identity.as_bytes()).0 & !1)
    }

    /// That of the caller with this name, whichever holder gives it.
    pub fn of_caller(name: &str) -> Self {
        Self(Digest::default().then(name.as_bytes()).0 | 1)
    }
}

/// The few senders with the most IDs, and how many each has. Routers tell replicas theirs, and hear the sum back.
///
/// Whoever is left out has less than each of these. So it cannot be the one who has filled the memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TopSenders([(SenderKey, u32); Self::COUNT]);

impl TopSenders {
    const COUNT: usize = 6;

    /// Takes in a sender that it does not have yet, if that has more `ids` than another.
    fn offer(&mut self, sender: SenderKey, ids: u64) {
        let ids = u32::try_from(ids).unwrap_or(u32::MAX);
        if ids > self.0[Self::COUNT - 1].1 {
            self.0[Self::COUNT - 1] = (sender, ids);
            self.0.sort_by_key(|&(_, ids)| Reverse(ids));
        }
    }

    /// Zero if it does not have the sender.
    pub fn ids_of(&self, sender: SenderKey) -> u64 {
        self.0.iter().find(|(key, _)| *key == sender).map_or(0, |&(_, ids)| ids.into())
    }

    /// `None` takes less space in a heartbeat.
    pub fn nonempty(self) -> Option<Self> {
        (self.0[0].1 > 0).then_some(self)
    }

    /// The sum of some lists.
    pub fn sum(lists: impl IntoIterator<Item = Self>) -> Self {
        let mut sums = BTreeMap::new();
        for (sender, ids) in lists.into_iter().flat_map(|list| list.0).filter(|&(_, ids)| ids > 0) {
            *sums.entry(sender).or_default() += u64::from(ids);
        }
        sums.into_iter().collect()
    }

    /// Those with at `least` so many, and only the first few bits of each number. Routers hear of every change of this.
    #[must_use]
    pub fn rounded(self, least: u64) -> Self {
        let round = |(sender, ids): (SenderKey, u32)| {
            let dropped_bits = (u32::BITS - 5).saturating_sub(ids.leading_zeros());
            (sender, u64::from(ids >> dropped_bits << dropped_bits))
        };
        let rounded: BTreeMap<_, _> =
            self.0.into_iter().map(round).filter(|&(_, ids)| ids >= least).collect();
        rounded.into_iter().collect()
    }

    /// `sender u64 | ids u32` for each.
    pub fn encode(&self) -> Vec<u8> {
        self.0
            .iter()
            .flat_map(|(key, ids)| key.0.to_le_bytes().into_iter().chain(ids.to_le_bytes()))
            .collect()
    }

    /// Takes what `encode` wrote.
    pub fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        let mut list = Self::default();
        for sender in &mut list.0 {
            *sender = (SenderKey(reader.u64()?), reader.u32()?);
        }
        Ok(list)
    }
}

impl FromIterator<(SenderKey, u64)> for TopSenders {
    fn from_iter<I: IntoIterator<Item = (SenderKey, u64)>>(senders: I) -> Self {
        let mut top = Self::default();
        senders.into_iter().for_each(|(sender, ids)| top.offer(sender, ids));
        top
    }
}
