//! The manifest's lists of files.
//!
//! The manifest is read for every lookup and written every second, so it must stay small. Older entries therefore move into *pages*,
//! which are lists of entries in files of their own, and have one entry each in their turn. Every entry sums up what is below it, so
//! a lookup opens only the pages that can concern it.

use std::collections::{BTreeMap, HashSet};

use client::feed::{Change, FeedPosition};
use place::Place;
use serde::{Deserialize, Serialize};
use types::{ShardId, Slot, UnixTime};

use crate::error::damaged;
use crate::manifest::{Loss, parse};
use crate::{ArchiveError, Result};

/// The entries of a page.
pub const PAGE_ENTRIES: usize = 64;

// Whoever can write the archive can forge these files. No writer comes near these bounds, and within them nothing overflows.
const MOST_PAGE_BYTES: u64 = 1 << 20;
const MOST_LEVELS: u8 = 64;
/// Not for slots, which each restore raises by up to 2^50.
const MOST_NUMBER: u64 = 1 << 56;
pub const IMPOSSIBLE: &str = "it has a number that no writer gives it";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub name: String,
    pub role: Role,
    /// The private file that has the same bytes, until a published one has been written and read back.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub staged_as: Option<String>,
    pub extent: Extent,
    /// It has nothing of the manifest's losses up to this one. Entries of formats 2 to 4 do not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub generation: Option<u32>,
    /// Those formats name here the losses that a file still has.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub losses: Vec<Loss>,
    /// Only a run that has yet to be published says this, and not if release 0.3 has committed since it was written.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shard_slots: Option<ShardSlots>,
}

/// A run has every change of these slots of each shard, and no others.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardSlots(BTreeMap<u16, Span<Slot>>);

impl ShardSlots {
    pub fn of<'a>(changes: impl Iterator<Item = &'a Change>) -> Self {
        let mut slots = Self::default();
        changes.for_each(|change| slots.add(change.position));
        slots
    }

    pub fn add(&mut self, position: FeedPosition) {
        let own = Span(position.slot, position.slot);
        self.0.entry(position.shard().0).and_modify(|it| *it = it.join(own)).or_insert(own);
    }

    pub fn contains(&self, Change { position, .. }: &Change) -> bool {
        self.has(position.shard(), position.slot)
    }

    pub fn has(&self, shard: ShardId, slot: Slot) -> bool {
        self.0.get(&shard.0).is_some_and(|slots| slots.contains(slot))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// A private run of changes that have yet to be published. These come last.
    Recent,
    Published,
    /// A private run with the changes of several small published ones.
    Merged,
    /// A private run in which formats 2 to 4 kept copies of changes with old IDs.
    Stragglers,
    /// A file of the index.
    Index,
    /// A list of entries, this many levels above the files.
    Page(u8),
}

/// The least and the most of a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span<T>(pub T, pub T);

impl<T: Copy + Ord> Span<T> {
    pub fn join(self, other: Self) -> Self {
        Self(self.0.min(other.0), self.1.max(other.1))
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.0 <= other.1 && other.0 <= self.1
    }

    pub fn contains(self, value: T) -> bool {
        (self.0..=self.1).contains(&value)
    }
}

/// What is known of some changes without reading them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub records: u64,
    pub slots: Span<Slot>,
    pub times: Span<UnixTime>,
    /// The times in the IDs for which a lookup must read it. A run has some only if it has changes from before there was an index.
    pub id_millis: Option<Span<u64>>,
}

impl Extent {
    pub fn at(slot: Slot, time: UnixTime) -> Self {
        Self { records: 1, slots: Span(slot, slot), times: Span(time, time), id_millis: None }
    }

    /// `None` if there are no changes.
    pub fn of<'a>(changes: impl IntoIterator<Item = &'a Change>) -> Option<Self> {
        changes.into_iter().map(|change| Self::at(change.position.slot, change.time)).reduce(Self::join)
    }

    pub fn join(self, other: Self) -> Self {
        Self {
            records: self.records.saturating_add(other.records),
            slots: self.slots.join(other.slots),
            times: self.times.join(other.times),
            id_millis: self.id_millis.into_iter().chain(other.id_millis).reduce(Span::join),
        }
    }
}

impl Entry {
    pub fn new(name: String, role: Role, extent: Extent, generation: u32) -> Self {
        let generation = Some(generation);
        Self { name, role, staged_as: None, extent, generation, losses: Vec::new(), shard_slots: None }
    }

    pub fn level(&self) -> u8 {
        if let Role::Page(level) = self.role { level } else { 0 }
    }

    /// Whether a merge or a page may take it.
    pub fn is_settled(&self) -> bool {
        self.role != Role::Recent && self.staged_as.is_none()
    }

    pub fn is_called(&self, name: &str) -> bool {
        self.name == name || self.staged_as.as_deref() == Some(name)
    }

    /// The file that goes when it is no longer listed.
    pub fn private_file(&self) -> Option<&String> {
        if self.role == Role::Published { self.staged_as.as_ref() } else { Some(&self.name) }
    }

    pub fn is_possible(&self) -> bool {
        let Extent { records, slots, id_millis, .. } = self.extent;
        let Span(first, last) = id_millis.unwrap_or(Span(0, 0));
        self.level() < MOST_LEVELS
            && slots.0.max(slots.1) < Slot::NEVER
            && [records, first, last].iter().all(|&it| it < MOST_NUMBER)
    }

    /// What this page lists, which lies below it.
    pub fn read_page(&self, place: &Place) -> Result<Vec<Self>> {
        let name = &self.name;
        let file = place.read_tail(name, Some(MOST_PAGE_BYTES))?;
        let listed: Vec<Self> = parse(name, &file.ok_or_else(|| ArchiveError::Missing(name.clone()))?.bytes)?;
        if listed.iter().any(|entry| entry.level() >= self.level()) {
            return Err(damaged(name)("it lists a page that is not below it"));
        }
        if listed.iter().all(Self::is_possible) { Ok(listed) } else { Err(damaged(name)(IMPOSSIBLE)) }
    }
}

/// The pages that one walk through some lists has met. None is listed twice, so a few forged ones cannot make a walk endless.
#[derive(Default)]
pub struct Visited(HashSet<String>);

impl Visited {
    pub fn enter(&mut self, page: &Entry) -> Result<()> {
        if self.0.insert(page.name.clone()) { Ok(()) } else { Err(damaged(&page.name)("it is listed twice")) }
    }
}

/// Each of `entries` in order, and after each page all that it lists.
pub fn walk<'a>(place: &'a Place, entries: &[Entry]) -> impl Iterator<Item = Result<Entry>> + use<'a> {
    let (mut stack, mut visited) = (Vec::from_iter(entries.iter().rev().cloned()), Visited::default());
    std::iter::from_fn(move || {
        let entry = stack.pop()?;
        if entry.level() > 0 {
            match visited.enter(&entry).and_then(|()| entry.read_page(place)) {
                Ok(listed) => stack.extend(listed.into_iter().rev()),
                Err(error) => return Some(Err(error)),
            }
        }
        Some(Ok(entry))
    })
}
