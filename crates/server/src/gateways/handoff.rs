//! Passing parcels and verdicts between an I/O thread and the core: in bundles, without blocking, in
//! memory that is reused.

use std::mem;
use std::time::Instant;

use crossbeam_channel::{Receiver, Sender};
use router::Bundle;

/// These two are for each sender.
const QUEUED_BUNDLES: usize = 64;
const SPARE_BUNDLES: usize = 8;
/// A bundle that has grown this large is not reused.
const LARGE_BYTES: usize = 16 << 20;

/// For so many `senders`, which are made by [`another`](BundleSender::another).
pub fn channel<L>(senders: usize) -> (BundleSender<L>, BundleReceiver<L>) {
    let (give, take) = crossbeam_channel::bounded(QUEUED_BUNDLES * senders);
    let (give_back, spares) = crossbeam_channel::bounded(SPARE_BUNDLES * senders);
    (
        BundleSender { bundle: Bundle::default(), queue: give, spares },
        BundleReceiver { queue: take, spares: give_back },
    )
}

/// The sending end. The in-flight limits bound how much it can hold.
#[derive(Debug)]
pub struct BundleSender<L> {
    bundle: Bundle<L>,
    queue: Sender<(Bundle<L>, Instant)>,
    spares: Receiver<Bundle<L>>,
}

impl<L: Copy> BundleSender<L> {
    /// One more end of the same queue, with a bundle of its own.
    pub fn another(&self) -> Self {
        Self { bundle: Bundle::default(), queue: self.queue.clone(), spares: self.spares.clone() }
    }

    pub fn push(&mut self, label: L, bytes: &[u8]) {
        self.bundle.push(label, bytes);
    }

    /// Hands over the bundle, and returns whether there was any. If the queue is full, the bundle goes on growing.
    pub fn flush(&mut self) -> bool {
        if self.is_empty() {
            return false;
        }
        self.bundle = match self.queue.try_send((mem::take(&mut self.bundle), Instant::now())) {
            Ok(()) => self.spares.try_recv().unwrap_or_default(),
            Err(unsent) => unsent.into_inner().0,
        };
        true
    }

    pub fn is_empty(&self) -> bool {
        self.bundle.is_empty()
    }

    pub fn is_filling_up(&self) -> bool {
        self.queue.capacity().is_some_and(|capacity| self.queue.len() > capacity / 2)
    }
}

/// The receiving end.
#[derive(Debug)]
pub struct BundleReceiver<L> {
    queue: Receiver<(Bundle<L>, Instant)>,
    spares: Sender<Bundle<L>>,
}

impl<L: Copy> BundleReceiver<L> {
    /// Shows `read` all that is waiting now, and returns since when. What arrives meanwhile is left for the next call.
    #[inline]
    pub fn take(&self, mut read: impl FnMut(L, &[u8])) -> Option<Instant> {
        let mut oldest = None;
        for (mut bundle, sent) in self.queue.try_iter().take(self.queue.len()) {
            oldest.get_or_insert(sent);
            bundle.drain(&mut read);
            if bundle.capacity() < LARGE_BYTES {
                let _ = self.spares.try_send(bundle);
            }
        }
        oldest
    }
}
