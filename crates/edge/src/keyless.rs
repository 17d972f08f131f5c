//! An edge without a card key, which takes a card's number for its account's. Only a test cluster allows that.
//!
//! A test cluster may still have real cards, as one that was restored from a backup does. So the ledger has the last word: once it
//! has the fingerprint of a key, such an edge takes no card.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use client::{CardKey, Client, Outcome};

/// What the ledger has said of card keys.
#[derive(Debug, Default)]
pub(crate) struct Keyless {
    had_none: AtomicBool,
    has_one: AtomicBool,
}

impl Keyless {
    /// Fails unless a card's number may go into the ledger.
    pub(crate) async fn check(&self, client: &Client) -> Result<(), Outcome> {
        let is_in_use = self.has_one.load(Relaxed) || CardKey::is_in_use(client).await?;
        if !is_in_use {
            self.had_none.store(true, Relaxed);
            return Ok(());
        } else if !self.has_one.swap(true, Relaxed) {
            tracing::warn!(
                "refusing cards as `wrong_card_key`: the cluster has a card key, and this edge has none; name it as \
                 `card_key` in the cluster file, and restart the edge"
            );
        }
        Err(Outcome::WRONG_CARD_KEY)
    }

    /// Whether the ledger has a key, if it has answered.
    pub(crate) fn lacks_key(&self) -> Option<bool> {
        self.has_one.load(Relaxed).then_some(true).or(self.had_none.load(Relaxed).then_some(false))
    }
}
