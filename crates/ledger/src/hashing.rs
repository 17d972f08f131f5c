//! Every hash that a ledger takes of what callers choose. Holds and strays are in trees, and need none.
//!
//! The hashes decide when a table splits, and so when memory is full and the horizon moves. All replicas must
//! therefore use one key.

use types::{HashKey, HashUse, Request};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Where a key goes in a hash table.
#[inline(always)]
pub fn for_table<const N: usize>(hash_key: &HashKey, key: [u64; N]) -> u64 {
    hash_key.hash_words(HashUse::Table, key)
}

/// Stands for the request's amount and payload. Those that were restored from a backup of format 1 were hashed without a key.
pub fn of_terms(hash_key: &HashKey, request: &Request) -> u64 {
    if *hash_key == HashKey::NONE {
        return xxh3_64_with_seed(request.payload, request.amount);
    }
    let words = [hash_key.hash(HashUse::Terms, request.payload), request.amount];
    hash_key.hash_words(HashUse::Terms, words)
}
