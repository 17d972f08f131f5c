//! How a snapshot walks an array of rows, which accounts and profiles share.
//!
//! A cursor moves over the rows that there were when the snapshot began, and writes each into a part. A row ahead of
//! the cursor that is about to change is written early, and gets the snapshot's stamp so that the cursor skips it.

use std::collections::VecDeque;
use std::ops::Range;

use crate::{Part, PartKey};

/// A part that is asked to be larger than this grows as it fills.
const MOST_RESERVED_BYTES: usize = 64 << 20;

/// One array's side of the running snapshot, or of the last one.
#[derive(Default)]
pub struct Scan {
    /// Counts the snapshots that have begun.
    pub stamp: u32,
    /// The rows ahead of the cursor.
    pub unvisited: Range<usize>,
    part_bytes: usize,
    filling: Vec<u8>,
    /// Polling empties this first. Without polling it is bounded by the size of the rows.
    ready: VecDeque<Part>,
}

impl Scan {
    /// Begins the next snapshot, which visits these rows.
    pub fn begin(&mut self, unvisited: Range<usize>, part_bytes: usize) {
        *self = Self { stamp: self.stamp + 1, unvisited, part_bytes, ..Self::default() };
    }

    /// The part that is being filled. A new one has so much space that filling it never moves it.
    #[inline]
    pub fn filling(&mut self) -> &mut Vec<u8> {
        if self.filling.is_empty() {
            self.filling = Vec::with_capacity(self.part_bytes.min(MOST_RESERVED_BYTES));
        }
        &mut self.filling
    }

    pub fn filled_bytes(&self) -> usize {
        self.filling.len()
    }

    #[inline]
    pub fn has_space_for(&self, bytes: usize) -> bool {
        self.filling.len() + bytes <= self.part_bytes
    }

    /// Makes the part ready to be taken. False if there was nothing in it.
    pub fn finish_part(&mut self, key: PartKey) -> bool {
        let bytes = std::mem::take(&mut self.filling);
        let has_rows = !bytes.is_empty();
        self.ready.extend(has_rows.then_some(Part { key, bytes }));
        has_rows
    }

    pub fn has_part_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn take_part(&mut self) -> Option<Part> {
        self.ready.pop_front()
    }
}
