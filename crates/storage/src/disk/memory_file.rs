//! The contents of one simulated file, as its process sees them and as a power cut would leave them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use super::SECTOR;
use crate::buffer::PAGE;

/// `None` is a page of zeros. Pages are shared, so a new log and a snapshot both cost little.
type Page = Option<Arc<[u8; PAGE]>>;

#[derive(Clone, Debug)]
pub(super) struct Contents {
    bytes: usize,
    pages: Vec<Page>,
    /// For each page written since the last sync, what was synced there.
    overwritten: BTreeMap<usize, Page>,
}

/// Cuts a range of a file at its pages: each page's number, the range in it, and the range in the whole.
fn pieces(offset: usize, length: usize) -> impl Iterator<Item = (usize, Range<usize>, Range<usize>)> {
    (offset / PAGE..(offset + length).div_ceil(PAGE)).map(move |page| {
        let base = page * PAGE;
        let (start, end) = (base.max(offset), (base + PAGE).min(offset + length));
        (page, start - base..end - base, start - offset..end - offset)
    })
}

fn writable(page: &mut Page) -> &mut [u8; PAGE] {
    Arc::make_mut(page.get_or_insert_with(|| Arc::new([0; PAGE])))
}

impl Contents {
    pub fn zeros(bytes: usize) -> Self {
        Self { bytes, pages: vec![None; bytes.div_ceil(PAGE)], overwritten: BTreeMap::new() }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn read(&self, offset: usize, buffer: &mut [u8]) {
        for (page, within, whole) in pieces(offset, buffer.len()) {
            match &self.pages[page] {
                Some(page) => buffer[whole].copy_from_slice(&page[within]),
                None => buffer[whole].fill(0),
            }
        }
    }

    pub fn write(&mut self, offset: usize, bytes: &[u8]) {
        assert!(offset + bytes.len() <= self.bytes, "files do not grow");
        for (page, within, whole) in pieces(offset, bytes.len()) {
            self.overwritten.entry(page).or_insert_with(|| self.pages[page].clone());
            writable(&mut self.pages[page])[within].copy_from_slice(&bytes[whole]);
        }
    }

    pub fn sync(&mut self) {
        self.overwritten.clear();
    }

    /// Asks `keeps` about each unsynced sector in turn, and takes back the others.
    pub fn crash(&mut self, mut keeps: impl FnMut() -> bool) {
        for (page, mut synced) in std::mem::take(&mut self.overwritten) {
            let now = writable(&mut self.pages[page]).chunks_mut(SECTOR);
            for (now, synced) in now.zip(writable(&mut synced).chunks(SECTOR)) {
                if !keeps() {
                    now.copy_from_slice(synced);
                }
            }
        }
    }

    /// Changes bytes behind the file system's back.
    pub fn corrupt(&mut self, range: Range<usize>, change: impl Fn(u8) -> u8) {
        for (page, within, _) in pieces(range.start, range.len()) {
            writable(&mut self.pages[page])[within].iter_mut().for_each(|byte| *byte = change(*byte));
        }
    }

    pub fn truncate(&mut self, bytes: usize) {
        self.bytes = self.bytes.min(bytes);
    }
}
