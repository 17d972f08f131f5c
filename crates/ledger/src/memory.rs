//! How the ledger gets memory without waiting for it.
//!
//! The first touch of a huge page can take 4 ms in a virtual machine, which is four slots. So a growing
//! region asks for its next pages well before it needs them, and other threads take the faults.

use std::sync::{Arc, Weak};

use crossbeam_channel::{Receiver, Sender};

use crate::region::Mapping;

/// How many huge pages may wait to be warmed: 128 GiB, so that a loader can ask for a whole shard at once.
const WAITING_PAGES: usize = 1 << 16;

/// The operating system would not reserve the address space for a budget.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "cannot reserve {bytes} bytes: lower id_memory or account_memory, or lift the limit on virtual memory"
)]
pub struct OutOfMemory {
    /// What was asked for.
    pub bytes: u64,
}

/// Where a ledger's memory comes from. The default is ordinary pages, touched when first used.
#[derive(Clone, Debug, Default)]
pub struct Memory {
    warmer: Option<Sender<ColdPage>>,
}

/// Touches memory before a ledger grows into it.
#[derive(Clone, Debug)]
pub struct Warmer(Receiver<ColdPage>);

struct ColdPage {
    mapping: Weak<Mapping>,
    offset: usize,
}

impl Memory {
    /// Huge pages, touched ahead of need by the threads that run the [`Warmer`].
    pub fn warmed() -> (Self, Warmer) {
        let (sender, receiver) = crossbeam_channel::bounded(WAITING_PAGES);
        (Self { warmer: Some(sender) }, Warmer(receiver))
    }

    pub(crate) fn is_warmed(&self) -> bool {
        self.warmer.is_some()
    }

    /// Asks for the huge page at `offset` to be touched. False if no warmer can take it just now.
    pub(crate) fn ask_to_warm(&self, mapping: &Arc<Mapping>, offset: usize) -> bool {
        let page = ColdPage { mapping: Arc::downgrade(mapping), offset };
        self.warmer.as_ref().is_some_and(|warmer| warmer.try_send(page).is_ok())
    }
}

impl Warmer {
    /// Works, or sleeps, until the [`Memory`] and every ledger that uses it are gone.
    ///
    /// One thread keeps ahead of payments. Several make loading a checkpoint faster.
    pub fn run(self) {
        for page in self.0 {
            if let Some(mapping) = page.mapping.upgrade() {
                mapping.touch(page.offset);
            }
        }
    }
}
