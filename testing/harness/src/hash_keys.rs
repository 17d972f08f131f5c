//! The secret key of a new cluster, which decides the shard of each account.

use types::HashKey;

/// A test sets this to any text, so that its cluster places the accounts alike in every run. Whoever knows the text can choose accounts
/// that collide, so only a build with the rigs reads it. See journal/decisions/tests-without-luck.md.
#[cfg(feature = "rigs")]
pub const HASH_KEY_VARIABLE: &str = "CLOCKWORK_TEST_HASH_KEY";

/// The key for a cluster that is being made.
pub fn new_hash_key() -> HashKey {
    #[cfg(feature = "rigs")]
    if let Ok(text) = std::env::var(HASH_KEY_VARIABLE) {
        return HashKey::derived_from(text.as_bytes());
    }
    HashKey::new(rand::random())
}

/// A number that no other cluster of this process has, so that a test's clusters differ from each other, but not from run to run.
#[cfg(feature = "rigs")]
pub fn next_cluster_number() -> u64 {
    use std::sync::atomic::{AtomicU64, Ordering};

    static MADE: AtomicU64 = AtomicU64::new(0);
    MADE.fetch_add(1, Ordering::Relaxed)
}
