//! Changes to honest bytes.

use arbitrary::Arbitrary;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A number near a power of two or near zero, where the limits of most code are.
#[derive(Arbitrary, Clone, Copy, Debug)]
pub struct Edge {
    power: u8,
    offset: i8,
}

impl Edge {
    pub fn value(self) -> u64 {
        1u64.unbounded_shl(u32::from(self.power % 72)).wrapping_add_signed(self.offset.into())
    }
}

#[derive(Arbitrary, Clone, Debug)]
pub struct Edit {
    /// Wraps around, so that every edit has an effect.
    at: u16,
    change: Change,
}

#[derive(Arbitrary, Clone, Debug)]
enum Change {
    Add(i8),
    /// Overwrites a little-endian `u32`.
    Short(Edge),
    /// Overwrites a little-endian `u64`.
    Long(Edge),
    /// Replaces one of postcard's integers, whatever their two lengths.
    Varint(Edge),
    Insert(Vec<u8>),
    Remove(u8),
    Repeat(u8),
    Truncate,
}

impl Edit {
    pub fn further_on(&self) -> Self {
        Self { at: self.at.wrapping_add(1), change: self.change.clone() }
    }

    fn apply(&self, bytes: &mut Vec<u8>) {
        let at = usize::from(self.at) % bytes.len().max(1);
        let rest = &bytes[at..];
        let (removed, inserted) = match &self.change {
            Change::Add(step) => {
                (1, rest.iter().take(1).map(|byte| byte.wrapping_add_signed(*step)).collect())
            }
            Change::Short(edge) => (4, edge.value().to_le_bytes()[..4].to_vec()),
            Change::Long(edge) => (8, edge.value().to_le_bytes().to_vec()),
            Change::Varint(edge) => {
                (rest.iter().take_while(|&&byte| byte >= 0x80).count() + 1, encode(&edge.value()))
            }
            Change::Insert(new) => (0, new.clone()),
            Change::Remove(count) => (usize::from(*count), Vec::new()),
            Change::Repeat(count) => (0, rest.iter().copied().take(usize::from(*count)).collect()),
            Change::Truncate => (rest.len(), Vec::new()),
        };
        bytes.splice(at..bytes.len().min(at + removed), inserted);
    }
}

pub fn edited(bytes: &[u8], edits: &[Edit]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    edits.iter().for_each(|edit| edit.apply(&mut bytes));
    bytes
}

/// What arrives when `message` is edited on its way, if that can still be decoded.
pub fn edited_message<M: Serialize + DeserializeOwned>(message: &M, edits: &[Edit]) -> Option<M> {
    postcard::from_bytes(&edited(&encode(message), edits)).ok()
}

fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("an honest message can be encoded")
}
