//! The accounts' profiles. A part of a checkpoint is a run of records: `account u64 | profile`.

use std::num::Wrapping;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::ledger::image::Sum;
use crate::types::{AccountId, Malformed, Request};

/// What a profile is charged of `account_memory`, besides its own bytes.
pub const LABEL_BYTES: u64 = 16;

/// A profile's place in the array.
#[derive(Clone, Copy, Debug)]
pub struct ProfileRow(pub u32);

#[derive(Default)]
pub struct Profiles {
    /// Zero until the first profile is written.
    size: usize,
    count: u32,
    bytes: Vec<u8>,
    sum: Sum,
}

fn digest(account: AccountId, profile: &[u8]) -> Sum {
    Wrapping(xxh3_64_with_seed(&xxh3_64(profile).to_le_bytes(), account.0))
}

impl Profiles {
    pub fn count(&self) -> u64 {
        self.count.into()
    }

    pub fn size(&self) -> usize {
        self.size
    }

    pub fn charged_bytes(&self) -> u64 {
        self.count() * (LABEL_BYTES + self.size as u64)
    }

    /// Whether `profile` has the right size, or is the first.
    pub fn accepts(&self, profile: &[u8]) -> bool {
        self.size == 0 || self.size == profile.len()
    }

    /// An account that has no profile reads zeros.
    pub fn read(&self, row: Option<ProfileRow>) -> &[u8] {
        static ZEROS: [u8; Request::MAX_PROFILE_BYTES] = [0; _];
        row.map_or(&ZEROS[..self.size], |row| &self.bytes[row.0 as usize * self.size..][..self.size])
    }

    /// Replaces the profile in `row`, or adds one, and returns where it is.
    pub fn write(&mut self, row: Option<ProfileRow>, account: AccountId, profile: &[u8]) -> ProfileRow {
        self.size = profile.len();
        self.sum += digest(account, profile);
        let Some(row) = row else {
            self.bytes.extend_from_slice(profile);
            self.count += 1;
            return ProfileRow(self.count - 1);
        };
        let old = &mut self.bytes[row.0 as usize * self.size..][..self.size];
        self.sum -= digest(account, old);
        old.copy_from_slice(profile);
        row
    }

    /// The running digest.
    pub fn sum(&self) -> Sum {
        self.sum
    }

    /// Prepares to load this many profiles of this size.
    pub fn expect(&mut self, profiles: u64, size: u64) -> Result<(), Malformed> {
        if size > Request::MAX_PROFILE_BYTES as u64 || (size == 0) != (profiles == 0) {
            return Err(Malformed("the checkpoint's profiles have an impossible size"));
        }
        self.size = size as usize;
        Ok(())
    }
}
