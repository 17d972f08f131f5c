//! What is yet to happen, in order of time.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;
use std::time::Duration;

/// Items that are due at the same instant come out in the order in which they went in.
pub struct EventQueue<T> {
    items: BinaryHeap<Item<T>>,
    ever_added: u64,
}

struct Item<T> {
    key: Reverse<(Duration, u64)>,
    what: T,
}

impl<T> EventQueue<T> {
    pub fn new() -> Self {
        Self { items: BinaryHeap::new(), ever_added: 0 }
    }

    pub fn add(&mut self, at: Duration, what: T) {
        self.ever_added += 1;
        self.items.push(Item { key: Reverse((at, self.ever_added)), what });
    }

    /// When the first item is due.
    pub fn next_due(&self) -> Option<Duration> {
        self.items.peek().map(|item| item.key.0.0)
    }

    /// The first item and its time, unless that is after `limit`.
    pub fn take_due(&mut self, limit: Duration) -> Option<(Duration, T)> {
        let at = self.next_due().filter(|&at| at <= limit)?;
        self.items.pop().map(|item| (at, item.what))
    }
}

impl<T> Ord for Item<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        self.key.cmp(&other.key)
    }
}

impl<T> PartialOrd for Item<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Item<T> {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

impl<T> Eq for Item<T> {}
