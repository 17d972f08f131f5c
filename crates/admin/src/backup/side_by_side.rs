//! Working on several shards at once. One ledger is rebuilt by one thread, so only this makes a restore quicker on a larger machine.

use std::num::NonZero;
use std::sync::Mutex;
use std::thread;

use ledger::PartKey;
use types::ShardId;

use crate::backup::{Backup, BackupError, ShardFiles};

/// A checkpoint packs an account into about a tenth of its memory.
const ACCOUNTS_PACKED_BY: u64 = 10;

/// About what a shard's ledger will take. Each request of its log leaves an ID for a while, and may open an account.
pub(super) fn likely_memory(ShardFiles { checkpoint, segments, .. }: &ShardFiles, id_memory: u64) -> u64 {
    let log = segments.iter().map(|it| it.bytes()).fold(0, u64::saturating_add);
    let (mut ids, mut rest) = (log, log);
    for (key, part) in checkpoint.image.parts.iter().zip(&checkpoint.parts) {
        match key {
            PartKey::IdempotencyTable(_) => ids = ids.saturating_add(part.bytes()),
            PartKey::Accounts(_) => {
                rest = rest.saturating_add(part.bytes().saturating_mul(ACCOUNTS_PACKED_BY))
            }
            _ => rest = rest.saturating_add(part.bytes()),
        }
    }
    rest.saturating_add(ids.min(id_memory))
}

impl Backup {
    /// How many tasks may run at once, if each has this many of its `ledgers` in memory. It leaves room for whatever else runs.
    pub(super) fn room_for(&self, ledgers: u64) -> usize {
        let spare = self.most_memory.min(net::host::free_memory()) / 4 * 3;
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        ((spare / self.largest_ledger().saturating_mul(ledgers).max(1)) as usize).clamp(1, cores)
    }
}

/// As [`map`]. The memory was only estimated, so a shard whose replay runs out of it beside others gets another try alone.
pub(super) fn for_shards<T: Send>(
    most: usize,
    shards: impl IntoIterator<Item = ShardId>,
    work: impl Fn(ShardId) -> Result<T, BackupError> + Sync,
) -> Result<Vec<T>, BackupError> {
    let first_tries = map(most, shards, |shard| match work(shard) {
        Err(BackupError::TooLittleMemory(..)) if most > 1 => Ok(Err(shard)),
        done => done.map(Ok),
    })?;
    first_tries.into_iter().map(|tried| tried.or_else(&work)).collect()
}

/// What `work` gives for each of `items`, in their order, with at `most` so many at once. None is begun once one has failed.
pub(super) fn map<I: Send, T: Send>(
    most: usize,
    items: impl IntoIterator<Item = I>,
    work: impl Fn(I) -> Result<T, BackupError> + Sync,
) -> Result<Vec<T>, BackupError> {
    let items = Vec::from_iter(items);
    let (threads, waiting) = (most.min(items.len()), Mutex::new(items.into_iter().enumerate()));
    let (next, done) = (|| waiting.lock().unwrap().next(), Mutex::new(Vec::new()));
    let keep_working = || {
        while let Some((index, item)) = next() {
            let result = work(item).inspect_err(|_| while next().is_some() {});
            done.lock().unwrap().push((index, result));
        }
    };
    // A pool's thread that waits would take up a further item meanwhile, and so its memory.
    thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(keep_working)));
    let mut done = done.into_inner().unwrap();
    done.sort_by_key(|&(index, _)| index);
    done.into_iter().map(|(_, result)| result).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use super::*;

    #[test]
    fn just_so_many_run_at_once_and_their_results_keep_their_order() {
        let (running, together) = (AtomicUsize::new(0), Barrier::new(3));
        let work = |item| {
            let at_once = running.fetch_add(1, SeqCst) + 1;
            together.wait();
            running.fetch_sub(1, SeqCst);
            Ok((item, at_once))
        };
        let (items, at_once): (Vec<_>, Vec<_>) = map(3, 0..12, work).unwrap().into_iter().unzip();
        assert_eq!((items, at_once.into_iter().max()), (Vec::from_iter(0..12), Some(3)));
    }

    #[test]
    fn a_shard_that_lacks_memory_beside_others_is_tried_again_after_them() {
        let tried = Mutex::new(Vec::new());
        let work = |shard| {
            let mut tried = tried.lock().unwrap();
            let lacks_memory = shard == ShardId(0) && !tried.contains(&shard);
            tried.push(shard);
            if lacks_memory { Err(BackupError::TooLittleMemory(shard, config::Size(1))) } else { Ok(shard.0) }
        };
        assert_eq!(for_shards(2, (0..3).map(ShardId), work).unwrap(), [0, 1, 2]);
        assert_eq!(tried.into_inner().unwrap()[3..], [ShardId(0)]);
    }

    #[test]
    fn nothing_is_begun_after_a_failure() {
        let begun = AtomicUsize::new(0);
        let work = |item| {
            begun.fetch_add(1, SeqCst);
            if item == 2 { Err(BackupError::Damaged("it".into())) } else { Ok(()) }
        };
        assert!(matches!(map(1, 0..9, work), Err(BackupError::Damaged(_))) && begun.into_inner() == 3);
    }
}
