//! Keeping an account's profile from those who read the feed.
//!
//! The feed has a digest of each request's [terms](Request::terms), by which a late retry is told from another request. A plain digest of a
//! profile would let any reader test guesses at it. So that one is made with a key, which the ledger gives only to issuers.

use crate::types::{AccountId, HashKey, HashUse, Kind, Request};

/// One account's key. It ends the answer to a [read of the lineage](crate::types::Lineage::request), with which every late request begins.
#[derive(Clone, Copy)]
pub struct ProfileKey([u8; Self::BYTES]);

impl ProfileKey {
    /// The length of its encoding.
    pub const BYTES: usize = 16;

    /// That of `account`, in the cluster that has this `key`.
    pub fn of(key: &HashKey, account: AccountId) -> Self {
        let [low, high] = [0, 1].map(|half| u128::from(key.hash_words(HashUse::Profile, [account.0, half])));
        Self((high << 64 | low).to_le_bytes())
    }

    /// Appends it to `out`.
    pub fn encode(self, out: &mut Vec<u8>) {
        out.extend(self.0);
    }

    /// Whether the terms of such a request are made with a key.
    pub fn hides(kind: Kind) -> bool {
        matches!(kind, Kind::OPEN | Kind::WRITE_PROFILE)
    }

    /// What the feed has in place of the terms of such a request, without its annotations.
    pub fn terms_of(self, request: &Request) -> u64 {
        let bytes = [&request.id.0.to_le_bytes(), request.payload].concat();
        // Any JSON parser keeps 53 bits exact.
        (HashKey::new(self.0).hash(HashUse::Profile, &bytes) >> 11).max(1)
    }
}
