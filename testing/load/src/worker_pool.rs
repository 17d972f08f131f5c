//! Shares one sweep among threads.
//!
//! Worker `h` of `n` takes every `n`-th account, and runs no further ahead of the slowest worker than its `n`-th of the
//! window. Together they therefore keep to one window, as a single thread would.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;

const ACCOUNTS_PER_HAND: usize = 100_000;
const MOST_HANDS: usize = 8;

pub(crate) struct WorkerPool {
    /// For each worker, how many accounts from the beginning of its share are all decided.
    decided: Vec<AtomicU64>,
    has_failed: AtomicBool,
}

/// One thread's place in the pool.
#[derive(Clone, Copy)]
pub(crate) struct Worker<'a> {
    worker_pool: &'a WorkerPool,
    index: usize,
}

impl WorkerPool {
    pub fn of(hands: usize) -> Self {
        Self { decided: (0..hands).map(|_| AtomicU64::new(0)).collect(), has_failed: AtomicBool::new(false) }
    }

    /// It takes a quarter of the cores at most, as the nodes often share the machine.
    pub fn for_accounts(accounts: usize) -> Self {
        let cores = net::host::usable_cores();
        Self::of((accounts / ACCOUNTS_PER_HAND).min(cores / 4).clamp(1, MOST_HANDS))
    }

    pub fn hand(&self, index: usize) -> Worker<'_> {
        Worker { worker_pool: self, index }
    }

    /// Runs `job` for each worker at once, and returns the first error.
    pub fn work(&self, job: impl Fn(Worker<'_>) -> anyhow::Result<()> + Sync) -> anyhow::Result<()> {
        let dismiss = || self.has_failed.store(true, Ordering::Relaxed);
        let job = |index| job(self.hand(index)).inspect_err(|_| dismiss());
        thread::scope(|scope| {
            let spawn = |index| {
                thread::Builder::new().name("load-sweep".into()).spawn_scoped(scope, move || job(index))
            };
            let threads: Result<Vec<_>, _> = (0..self.decided.len()).map(spawn).collect();
            let threads = threads.inspect_err(|_| dismiss())?;
            threads.into_iter().try_for_each(|thread| thread.join().expect("a sweep does not panic"))
        })
    }
}

impl Worker<'_> {
    pub fn worker_count(self) -> usize {
        self.worker_pool.decided.len()
    }

    pub fn share_of<I: ExactSizeIterator>(self, all: I) -> impl ExactSizeIterator<Item = I::Item> + use<I> {
        all.skip(self.index).step_by(self.worker_count())
    }

    pub fn note_decided(self, count: u64) {
        self.worker_pool.decided[self.index].store(count, Ordering::Relaxed);
    }

    /// The least that any worker has noted. Shares differ by one account at most, so a worker that has finished
    /// holds nobody back.
    pub fn slowest(self) -> u64 {
        self.worker_pool.decided.iter().map(|count| count.load(Ordering::Relaxed)).fold(u64::MAX, u64::min)
    }

    pub fn is_dismissed(self) -> bool {
        self.worker_pool.has_failed.load(Ordering::Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shares_hold_each_account_once() {
        let worker_pool = WorkerPool::of(3);
        let mut all: Vec<_> = (0..3).flat_map(|index| worker_pool.hand(index).share_of(0..100)).collect();
        all.sort_unstable();
        assert!(all.into_iter().eq(0..100));
    }

    #[test]
    fn one_failure_dismisses_the_other_hands() {
        let result = WorkerPool::of(3).work(|hand| {
            anyhow::ensure!(hand.index != 1, "the ledger is full");
            while !hand.is_dismissed() {
                thread::yield_now();
            }
            Ok(())
        });
        assert_eq!(result.unwrap_err().to_string(), "the ledger is full");
    }
}
