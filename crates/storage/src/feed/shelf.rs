//! Which segments a copy has, and so where its feed has gaps. This file does no I/O.

use std::collections::{BTreeMap, VecDeque};

use wire::Slot;

use super::segment::{Mark, Segment};

/// Enough for every reader that a node seats.
const BOOKMARKS: usize = 256;

/// Segments may overlap, as copies end theirs at different slots and get some from each other.
#[derive(Default)]
pub(super) struct Shelf {
    /// By name, and so oldest first.
    segments: BTreeMap<String, Segment>,
    /// Where the latest reads ended, each in the segments that begin after some slot. They spare a search.
    bookmarks: VecDeque<(Slot, Mark)>,
}

impl Shelf {
    pub fn insert(&mut self, segment: Segment) {
        self.segments.insert(segment.name(), segment);
    }

    pub fn remove(&mut self, segment: &Segment) -> bool {
        self.segments.remove(&segment.name()).is_some()
    }

    pub fn bytes(&self) -> u64 {
        self.segments.values().map(|segment| segment.bytes).sum()
    }

    pub fn oldest(&self) -> Option<Segment> {
        self.segments.values().next().copied()
    }

    pub fn newest_open(&self) -> Option<Segment> {
        self.segments.values().rfind(|segment| segment.is_open).copied()
    }

    /// A segment with the entry that comes next after `slot`.
    pub fn following(&self, slot: Slot) -> Option<Segment> {
        self.segments.values().rfind(|segment| segment.follows(slot)).copied()
    }

    /// The slot after which each unbroken run of entries begins, oldest first.
    pub fn runs(&self) -> impl Iterator<Item = Slot> {
        let mut reached = None;
        self.segments.values().filter_map(move |segment| {
            let begins_run = reached < Some(segment.after);
            reached = reached.max(Some(segment.through));
            begins_run.then_some(segment.after)
        })
    }

    /// Where to start looking in `segment` for what follows `slot`.
    pub fn mark_before(&self, segment: &Segment, slot: Slot) -> Mark {
        let marks =
            self.bookmarks.iter().filter(|(after, mark)| *after == segment.after && mark.slot <= slot);
        let nearest = marks.map(|&(_, mark)| mark).max_by_key(|mark| mark.slot);
        nearest.unwrap_or(Mark { slot: segment.after, offset: 0 })
    }

    pub fn bookmark(&mut self, segment: &Segment, mark: Mark) {
        if self.bookmarks.len() == BOOKMARKS {
            self.bookmarks.pop_front();
        }
        self.bookmarks.push_back((segment.after, mark));
    }
}
