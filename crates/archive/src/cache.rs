//! What lookups remember of the files that they have opened.

use std::collections::HashMap;
use std::mem;
use std::sync::{Arc, Mutex};

use crate::Result;
use crate::entry::{Entry, Extent};

/// What each item counts as, besides its own size.
const OVERHEAD_BYTES: usize = 512;

/// It has two halves. When the newer is full the older is dropped, so what is in use stays.
#[derive(Debug)]
pub struct Cache<T> {
    most_bytes: usize,
    halves: Mutex<Halves<T>>,
}

#[derive(Debug)]
struct Halves<T> {
    newer: HashMap<String, Item<T>>,
    newer_bytes: usize,
    older: HashMap<String, Item<T>>,
}

/// A published name recurs if the archive is written anew, so each is kept with what its file had then.
type Item<T> = (Extent, Arc<T>, usize);

impl<T> Cache<T> {
    pub fn new(most_bytes: usize) -> Self {
        let halves = Halves { newer: HashMap::new(), newer_bytes: 0, older: HashMap::new() };
        Self { most_bytes, halves: Mutex::new(halves) }
    }

    /// What is remembered of `entry`, or else what `open` gives after its size.
    pub fn get(&self, entry: &Entry, open: impl FnOnce() -> Result<(usize, T)>) -> Result<Arc<T>> {
        let older = {
            let mut halves = self.halves.lock().unwrap();
            if let Some((_, found, _)) = halves.newer.get(&entry.name).filter(|it| it.0 == entry.extent) {
                return Ok(found.clone());
            }
            halves.older.remove(&entry.name).filter(|it| it.0 == entry.extent)
        };
        let item = older.map_or_else(|| open().map(|(bytes, it)| (entry.extent, Arc::new(it), bytes)), Ok)?;
        let mut halves = self.halves.lock().unwrap();
        if halves.newer_bytes > self.most_bytes / 2 {
            (halves.older, halves.newer_bytes) = (mem::take(&mut halves.newer), 0);
        }
        halves.newer_bytes += item.2 + OVERHEAD_BYTES;
        halves.newer.insert(entry.name.clone(), item.clone());
        Ok(item.1)
    }

    pub fn forget(&self, name: &str) {
        let mut halves = self.halves.lock().unwrap();
        halves.newer.remove(name);
        halves.older.remove(name);
    }
}
