//! Values that Java refers to by number. A pointer would save a look-up, and a call that raced with `close` would use freed memory.

use std::collections::BTreeMap;
use std::sync::RwLock;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

const UNPOISONED: &str = "nothing panics while it holds the handles";

pub struct Handles<T>(RwLock<BTreeMap<i64, T>>);

/// One that nothing has had before.
pub fn new_number() -> i64 {
    static NEXT: AtomicI64 = AtomicI64::new(1);
    NEXT.fetch_add(1, Relaxed)
}

impl<T: Clone> Handles<T> {
    pub const fn new() -> Self {
        Self(RwLock::new(BTreeMap::new()))
    }

    pub fn insert(&self, number: i64, value: T) {
        self.0.write().expect(UNPOISONED).insert(number, value);
    }

    pub fn get(&self, number: i64) -> Option<T> {
        self.0.read().expect(UNPOISONED).get(&number).cloned()
    }

    pub fn remove(&self, number: i64) {
        self.0.write().expect(UNPOISONED).remove(&number);
    }
}
