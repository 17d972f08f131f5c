//! A bounded queue of batches between threads, on which emptied batches ride back to be filled again. Fresh
//! memory is slow to touch, and hundreds of megabytes a second pass this way.

use crossbeam_channel::{Receiver, RecvError, SendError, Sender, TryRecvError, bounded};

pub(crate) fn batch_queue<T>(batches: usize) -> (Loader<T>, Unloader<T>) {
    let ((load, unload), (give_back, spare)) = (bounded(batches), bounded(batches));
    (Loader { load, spare }, Unloader { unload, give_back })
}

#[derive(Clone)]
pub(crate) struct Loader<T> {
    load: Sender<Vec<T>>,
    spare: Receiver<Vec<T>>,
}

impl<T> Loader<T> {
    /// Sends `batch`, unless it is empty, and leaves an empty one in its place. Waits for space.
    pub fn send(&self, batch: &mut Vec<T>) -> Result<(), SendError<Vec<T>>> {
        if batch.is_empty() {
            return Ok(());
        }
        let empty = self.spare.try_recv().unwrap_or_else(|_| Vec::with_capacity(batch.len()));
        self.load.send(std::mem::replace(batch, empty))
    }
}

pub(crate) struct Unloader<T> {
    unload: Receiver<Vec<T>>,
    give_back: Sender<Vec<T>>,
}

impl<T> Unloader<T> {
    /// Waits for the next batch, and puts it in the place of `batch`.
    pub fn receive(&self, batch: &mut Vec<T>) -> Result<(), RecvError> {
        self.unload.recv().map(|next| self.swap(batch, next))
    }

    /// The same, without waiting.
    pub fn try_receive(&self, batch: &mut Vec<T>) -> Result<(), TryRecvError> {
        self.unload.try_recv().map(|next| self.swap(batch, next))
    }

    fn swap(&self, batch: &mut Vec<T>, next: Vec<T>) {
        let mut used = std::mem::replace(batch, next);
        used.clear();
        // If there are spares enough, this one is freed.
        let _ = self.give_back.try_send(used);
    }
}
