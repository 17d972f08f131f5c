//! Which segments a replica has, and so where its feed has gaps. This file does no I/O.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};

use types::Slot;
use types::feed::Run;

use super::segment::{Mark, Segment};

/// Enough for every reader that a node admits.
const BOOKMARKS: usize = 256;
/// Readers that keep up find this many in the page cache. A cache that went on growing would keep touching new memory, which
/// delays every thread of a virtual machine.
const CACHED_SEGMENTS: usize = 4;

/// Segments may overlap, as replicas end theirs at different slots and get some from each other.
#[derive(Default)]
pub(super) struct SegmentSet {
    /// By name, and so oldest first.
    segments: BTreeMap<String, Segment>,
    /// Where the latest reads ended, each in the segments that begin after some slot. They spare a search.
    bookmarks: VecDeque<(Slot, Mark)>,
    /// The `after` of each segment that somebody is reading.
    readings: Vec<Weak<Slot>>,
    /// The damage that awaits repair, by the `after` of its segment. That outlasts the renaming of an open one.
    pub damage: BTreeMap<Slot, String>,
    /// The damage that has been repaired, and is yet to be reported.
    pub salvaged: Vec<String>,
    /// The last entry of any segment that was removed to make space.
    pub removed_through: Slot,
    /// The entries up to this slot are in the feed of the shard from which this one was split.
    pub born_after: Slot,
    /// The blocks up to this slot are known to be the ledger's. Later ones may be of a history that was given up.
    pub vouched: Slot,
    /// The archiver has confirmed the entries up to this slot.
    pub archived: Slot,
}

impl SegmentSet {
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

    /// The segments that are named as open, oldest first. A power cut can leave more than one.
    pub fn open(&self) -> impl Iterator<Item = Segment> {
        self.segments.values().filter(|segment| segment.is_open).copied()
    }

    /// A segment with the entry that comes next after `slot`.
    pub fn following(&self, slot: Slot) -> Option<Segment> {
        self.segments.values().rfind(|segment| segment.follows(slot)).copied()
    }

    /// Each unbroken run of entries, oldest first.
    pub fn runs(&self) -> Vec<Run> {
        let mut runs: Vec<Run> = Vec::new();
        for &Segment { after, through, .. } in self.segments.values() {
            match runs.last_mut().filter(|run| after <= run.through) {
                Some(run) => run.through = run.through.max(through),
                None => runs.push(Run { after, through }),
            }
        }
        runs
    }

    /// Every segment, oldest first.
    pub fn all(&self) -> impl DoubleEndedIterator<Item = Segment> {
        self.segments.values().copied()
    }

    /// The last entry that any segment has or follows.
    pub fn end(&self) -> Slot {
        self.all().map(|segment| segment.through).max().unwrap_or_default()
    }

    /// The slot after which every entry is there, in files that are not known to be damaged.
    pub fn whole_after(&self) -> Option<Slot> {
        let damaged = self.segments.values().filter(|segment| self.damage.contains_key(&segment.after));
        self.runs().last().map(|run| run.after).max(damaged.map(|segment| segment.through).max())
    }

    /// The size of the files that lie before that.
    pub fn stranded_bytes(&self) -> u64 {
        let whole_after = self.whole_after();
        let stranded = self.with_entries().filter(|segment| Some(segment.through) <= whole_after);
        stranded.map(|segment| segment.bytes).sum()
    }

    /// Whether entries are missing that `budget` has space for, with older ones before them.
    ///
    /// After a long absence a replica may have older files that nobody's feed reaches back to. That is no gap, as
    /// what follows them is then about as much as the budget allows.
    pub fn has_gap(&self, budget: u64) -> bool {
        let stranded = self.stranded_bytes();
        stranded > 0 && self.bytes() - stranded < budget / 4 * 3
    }

    /// The segments that are not empty.
    pub fn with_entries(&self) -> impl Iterator<Item = Segment> {
        self.segments.values().filter(|segment| !segment.is_empty()).copied()
    }

    /// The segment that has the newest of the entries up to `slot`.
    pub fn newest_through(&self, slot: Slot) -> Option<Segment> {
        let earlier = self.with_entries().filter(|segment| segment.after < slot);
        earlier.max_by_key(|segment| segment.through.min(slot))
    }

    /// While the result lives, nothing is written over the file of `segment`.
    #[must_use]
    pub fn begin_reading(&mut self, segment: &Segment) -> Arc<Slot> {
        let reading = Arc::new(segment.after);
        self.readings.retain(|it| it.strong_count() > 0);
        self.readings.push(Arc::downgrade(&reading));
        reading
    }

    pub fn is_being_read(&self, segment: &Segment) -> bool {
        self.readings.iter().filter_map(Weak::upgrade).any(|after| *after == segment.after)
    }

    /// The newest segment that is too old for the page cache.
    pub fn newest_uncached(&self) -> Option<Segment> {
        self.all().nth_back(CACHED_SEGMENTS)
    }

    /// Where to start looking in `segment` for what follows `slot`.
    pub fn mark_before(&self, segment: &Segment, slot: Slot) -> Mark {
        let marks =
            self.bookmarks.iter().filter(|(after, mark)| *after == segment.after && mark.slot <= slot);
        let nearest = marks.map(|&(_, mark)| mark).max_by_key(|mark| mark.slot);
        nearest.unwrap_or(Mark { slot: segment.after, offset: 0 })
    }

    /// Other blocks may come to lie where those were.
    pub fn forget_bookmarks(&mut self) {
        self.bookmarks.clear();
    }

    pub fn bookmark(&mut self, segment: &Segment, mark: Mark) {
        if self.bookmarks.len() == BOOKMARKS {
            self.bookmarks.pop_front();
        }
        self.bookmarks.push_back((segment.after, mark));
    }
}
