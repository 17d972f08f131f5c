//! How the ledger gets memory without waiting for it.
//!
//! The first touch of a huge page can take 4 ms in a virtual machine, which is four slots. So a growing
//! region asks for its next pages well before it needs them, and other threads take the faults.
//!
//! Where the host too has yet to find the page, its work disturbs every thread of the machine. So the memory for
//! IDs, which any steady traffic fills in the end, can be touched at the start instead.

use std::sync::{Arc, Weak};

use crossbeam_channel::{Receiver, Sender, bounded, never, select_biased};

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
    /// For pages that a region is about to grow into.
    warmer: Option<Sender<ColdPage>>,
    /// For pages that are touched whenever none of those waits.
    spare_time: Option<Sender<ColdPage>>,
}

/// Touches memory before a ledger grows into it.
#[derive(Clone, Debug)]
pub struct Warmer {
    soon: Receiver<ColdPage>,
    spare_time: Receiver<ColdPage>,
}

struct ColdPage {
    mapping: Weak<Mapping>,
    offset: usize,
}

impl ColdPage {
    fn touch(self) {
        if let Some(mapping) = self.mapping.upgrade() {
            mapping.touch(self.offset);
        }
    }
}

impl Memory {
    /// Huge pages, touched ahead of need by the threads that run the [`Warmer`].
    pub fn warmed() -> (Self, Warmer) {
        let (warmer, soon) = bounded(WAITING_PAGES);
        (Self { warmer: Some(warmer), spare_time: None }, Warmer { soon, spare_time: never() })
    }

    /// The same, and in their spare time those threads touch all of a new ledger's `id_memory`.
    pub fn warmed_at_start() -> (Self, Warmer) {
        let ((memory, warmer), (sender, spare_time)) = (Self::warmed(), bounded(WAITING_PAGES));
        (Self { spare_time: Some(sender), ..memory }, Warmer { spare_time, ..warmer })
    }

    /// The same, for regions that may never fill their budget.
    pub(crate) fn only_as_needed(&self) -> Self {
        Self { spare_time: None, ..self.clone() }
    }

    /// Asks for the huge pages at `offsets` to be touched some time, if this memory is warmed at the start.
    pub(crate) fn offer_to_warm(&self, mapping: &Arc<Mapping>, offsets: impl Iterator<Item = usize>) {
        let Some(spare_time) = &self.spare_time else { return };
        let mut pages = offsets.map(|offset| ColdPage { mapping: Arc::downgrade(mapping), offset });
        // What the queue cannot take is warmed as it is needed.
        _ = pages.try_for_each(|page| spare_time.try_send(page));
    }

    #[cfg(test)]
    pub(crate) fn waiting_pages(&self) -> usize {
        self.warmer.as_ref().map_or(0, Sender::len)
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
        while let Ok(page) = select_biased! {
            recv(self.soon) -> page => page,
            recv(self.spare_time) -> page => page,
        } {
            page.touch();
        }
    }

    /// Helps with the memory that is [touched at the start](Memory::warmed_at_start), and returns when none is left.
    pub fn finish_start(&self) {
        self.spare_time.try_iter().for_each(ColdPage::touch);
    }
}
