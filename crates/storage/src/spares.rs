//! Files of removed parts, kept to be written over.
//!
//! Freeing a file's blocks makes the file system discard them, and syncs of the log wait behind that. Nearly
//! all parts have one size, so most new parts can take an old one's file instead.

use std::collections::BTreeSet;

use crate::folder::SCRATCH;

/// A file in the scratch directory.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Scratch {
    pub bytes: u64,
    number: u64,
}

impl Scratch {
    pub fn name(self) -> String {
        format!("{SCRATCH}/{}", self.number)
    }
}

#[derive(Default)]
pub(crate) struct Spares {
    files: BTreeSet<Scratch>,
    bytes: u64,
    most_bytes: u64,
    last_number: u64,
}

impl Spares {
    pub fn new(most_bytes: u64) -> Self {
        Self { most_bytes, ..Self::default() }
    }

    /// A name that no file has had.
    pub fn fresh(&mut self, bytes: u64) -> Scratch {
        self.last_number += 1;
        Scratch { bytes, number: self.last_number }
    }

    pub fn has_space_for(&self, bytes: u64) -> bool {
        self.bytes + bytes <= self.most_bytes
    }

    pub fn add(&mut self, spare: Scratch) {
        self.bytes += spare.bytes;
        self.files.insert(spare);
    }

    /// Takes a spare of this very size. If there is none, takes spares to remove that make up for a new file,
    /// so that spares never make the folder larger than it has been.
    pub fn take(&mut self, bytes: u64) -> Result<Scratch, Vec<Scratch>> {
        let next = self.files.range(Scratch { bytes, number: 0 }..).next().copied();
        if let Some(spare) = next.filter(|spare| spare.bytes == bytes) {
            self.files.remove(&spare);
            self.bytes -= bytes;
            return Ok(spare);
        }
        let goal = self.bytes.saturating_sub(bytes);
        let mut surplus = Vec::new();
        while self.bytes > goal {
            let smallest = self.files.pop_first().expect("the bytes are those of the files");
            self.bytes -= smallest.bytes;
            surplus.push(smallest);
        }
        Err(surplus)
    }

    /// Forgets them all, as their files are being removed.
    pub fn clear(&mut self) {
        self.files.clear();
        self.bytes = 0;
    }
}
