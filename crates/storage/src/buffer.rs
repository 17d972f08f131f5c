//! Memory that direct I/O accepts.

use std::ops::{Deref, DerefMut};

/// Direct I/O needs addresses, offsets and lengths to be multiples of this.
pub(crate) const PAGE: usize = 4096;

/// Whole pages at an aligned address. Fresh memory costs a fault for each page, so buffers are reused.
#[derive(Default)]
pub(crate) struct Buffer {
    memory: Vec<u8>,
    start: usize,
    length: usize,
}

impl Buffer {
    pub fn zeros(bytes: usize) -> Self {
        let mut buffer = Self::default();
        buffer.resize(bytes);
        buffer
    }

    /// Makes it the fewest pages that fit `bytes`. What they contain is arbitrary.
    pub fn resize(&mut self, bytes: usize) {
        self.length = bytes.next_multiple_of(PAGE);
        if self.start + self.length > self.memory.len() {
            self.memory = vec![0; self.length.max(2 * self.memory.len()) + PAGE];
            self.start = self.memory.as_ptr().addr().wrapping_neg() % PAGE;
        }
    }

    /// Makes it contain `bytes`, and then zeros to the end of the page.
    pub fn fill_from(&mut self, bytes: &[u8]) {
        self.resize(bytes.len());
        let (contents, padding) = self.split_at_mut(bytes.len());
        contents.copy_from_slice(bytes);
        padding.fill(0);
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.memory[self.start..][..self.length]
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.memory[self.start..][..self.length]
    }
}
