//! The hash that stands for what a retry must repeat.

use types::{HashKey, HashUse, Request};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Stands for the request's amount and payload. Those that were restored from a backup of format 1 were hashed without a key.
pub fn of_terms(hash_key: &HashKey, request: &Request) -> u64 {
    if *hash_key == HashKey::NONE {
        return xxh3_64_with_seed(request.payload, request.amount);
    }
    let words = [hash_key.hash(HashUse::Terms, request.payload), request.amount];
    hash_key.hash_words(HashUse::Terms, words)
}
