//! How a ledger notices that its memory is faulty, before a checkpoint can pass the damage on.
//!
//! A checkpoint's digest is computed from memory as it is, so a flipped bit would get a valid one. A joiner, a child or a backup
//! could then copy it, and replace the sound replica. So whatever a snapshot writes has a check that was taken when it was right:
//!
//! - Rows, annexes and resolutions each have a running sum of their items' checks. A change takes out the check of the item as it
//!   finds it, and adds that of the item as it leaves it. A bit that flips between two changes leaves a difference for good.
//! - A snapshot writes only some profiles, so each has a check of its own.
//! - A page of the idempotency table only grows, and has a CRC that is extended after each entry.
//! - Anything small, such as a budget or the horizon, is [`Checked`] by itself. Counts of rows are compared with the rows.
//!
//! No check is stored or sent: a loader takes them anew. A value that is computed wrongly is summed as it is, and only the
//! comparison between members catches that.

use std::hash::{Hash, Hasher};
use std::num::Wrapping;
use std::ops::Deref;

use crc_fast::{CrcAlgorithm, Digest};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::image::Sum;

/// What a snapshot has found to differ from what the ledger put there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0} have changed in memory without any request")]
pub struct Damage(&'static str);

impl Damage {
    /// Fails unless `what` are sound.
    pub(crate) fn unless(are_sound: bool, what: &'static str) -> Result<(), Self> {
        if are_sound { Ok(()) } else { Err(Self(what)) }
    }
}

/// The check of an item with these fields. Every payment takes two, so it is one multiplication for each pair. It needs no key,
/// as a fault does not aim.
#[inline(always)]
pub fn check_of<const PAIRS: usize>(pairs: [[u64; 2]; PAIRS]) -> Sum {
    const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
    // The compiler does not always inline an array's `map` or an iterator's `sum`.
    let (mut sum, mut first) = (Wrapping(0), ODD);
    for &[left, right] in &pairs {
        let second = first.wrapping_add(ODD);
        let product = u128::from(left ^ first) * u128::from(right ^ second);
        sum += product as u64 ^ (product >> 64) as u64;
        first = second.wrapping_add(ODD);
    }
    sum
}

/// Something small, with a running sum of its own.
#[derive(Clone, Copy)]
pub struct Checked<T> {
    value: T,
    check: Sum,
}

impl<T: Hash> Checked<T> {
    pub fn new(value: T) -> Self {
        Self { check: Fields::check_of(&value), value }
    }

    /// The one way to change it. What was unsound stays so.
    pub fn change<R>(&mut self, change: impl FnOnce(&mut T) -> R) -> R {
        self.check -= Fields::check_of(&self.value);
        let result = change(&mut self.value);
        self.check += Fields::check_of(&self.value);
        result
    }

    pub fn set(&mut self, value: T) {
        self.change(|it| *it = value);
    }

    pub fn is_sound(&self) -> bool {
        self.check == Fields::check_of(&self.value)
    }
}

impl<T: Hash + Default> Default for Checked<T> {
    fn default() -> Self {
        Self::new(T::default())
    }
}

impl<T> Deref for Checked<T> {
    type Target = T;

    #[inline(always)]
    fn deref(&self) -> &T {
        &self.value
    }
}

/// Hashes one field after another, with no state to set up.
struct Fields(u64);

impl Fields {
    fn check_of(value: &impl Hash) -> Sum {
        let mut fields = Self(0);
        value.hash(&mut fields);
        Wrapping(fields.finish())
    }
}

impl Hasher for Fields {
    #[inline]
    fn write(&mut self, bytes: &[u8]) {
        self.0 = xxh3_64_with_seed(bytes, self.0);
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

/// The CRC of the bytes so far, however they were divided.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Crc {
    state: u32,
    length: usize,
}

impl Crc {
    /// Takes in what `bytes` have gained.
    pub fn extend_to(&mut self, bytes: &[u8]) {
        let mut digest = Digest::new_with_init_state(CrcAlgorithm::Crc32Iscsi, self.state.into());
        digest.update(&bytes[self.length..]);
        *self = Self { state: digest.get_state() as u32, length: bytes.len() };
    }

    /// How many bytes it covers.
    pub fn length(self) -> usize {
        self.length
    }
}
