//! The one file that is ever replaced. It says how far the archive is complete, and which runs make it up.
//!
//! It is read for every lookup and written every second, so it must stay small. Older entries therefore move into
//! *pages*, which are lists of entries in files of their own, and have one entry each in their turn. Every entry sums up
//! what is below it, so a lookup opens only the pages that can concern it.
//!
//! A lookup by ID goes by the time in the ID. One reversal that comes a day late would make its run a candidate for a whole day's IDs, and
//! at any real rate every run has one. So such *stragglers* do not count in a published run's summary. They are copied to small runs
//! in a second list, where merging keeps them few.

use std::collections::HashSet;

use bytes::Bytes;
use client::feed::{Change, Progress};
use place::{Place, Version};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use types::{ClusterId, Lineage, Origin, ShardId, Slot, UnixTime};
use xxhash_rust::xxh3::xxh3_64;

use crate::deadline::Deadline;
use crate::error::damaged;
use crate::{ArchiveError, Result, format_time};

const FORMAT: u32 = 4;
/// It lacks what says which history the archive has, and its runs lack the last three columns.
const FORMAT_WITHOUT_HISTORY: u32 = 2;
/// A change is a straggler if its ID is older than this. Most reversals come sooner, after a timeout.
const STRAGGLER_MILLIS: u64 = 60_000;
/// Spark and Hive skip names that begin with an underscore.
pub const NAME: &str = "_manifest.jsonl";
/// The folder of the writer's own files. None of their names ends in `.parquet`, so no wildcard finds a change twice.
pub const PRIVATE: &str = "_lookup";
/// The folder of the published runs.
pub const PUBLISHED: &str = "changes";

// Whoever can write the archive can forge these files. No writer comes near these bounds, and within them nothing overflows.
pub const MOST_BYTES: u64 = 8 << 20;
const MOST_PAGE_BYTES: u64 = 1 << 20;
const MOST_LEVELS: u8 = 16;
/// Not for slots, which each restore raises by up to 2^50.
const MOST_NUMBER: u64 = 1 << 56;
const IMPOSSIBLE: &str = "it has a number that no writer gives it";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    format: u32,
    #[serde(with = "hexadecimal")]
    pub cluster: ClusterId,
    /// Drawn by each writer as it starts. Writing it makes an earlier writer's next swap fail.
    pub writer: u32,
    /// Every shard's changes up to this slot are in the entries.
    pub complete_slot: Slot,
    /// That slot's ledger time. It is zero after a gap or a restore, until the feed has told it.
    pub complete_time: UnixTime,
    /// No change from this ledger time on is missing. `None` after a gap, until the time of its end is known.
    pub gapless_since: Option<UnixTime>,
    /// By shard, which history was read up to `complete_slot`. There are none after a gap or a restore, until the feed has told them.
    #[serde(default)]
    pub lineages: Vec<Lineage>,
    /// The backups through which the cluster descends from the archive's first, oldest first.
    #[serde(default)]
    pub origins: Vec<Origin>,
    /// The slots in which some shard has had another history than the archive's.
    #[serde(default)]
    pub given_up: Vec<Span<Slot>>,
    /// Nobody could tell whether the cluster still has the changes up to this slot, so no request is settled with them.
    #[serde(default)]
    pub unconfirmed_through: Slot,
    /// How often it has gone back to read the feed again, or has taken out a loss while a file was away.
    #[serde(default)]
    pub rewinds: u32,
    /// Each such loss, and the `rewinds` of the first files that were written after it.
    #[serde(default)]
    pub unrepaired: Vec<(Loss, u32)>,
    /// What the entries still have, although the cluster has lost it.
    pub loss: Option<Loss>,
    /// In the order of their slots.
    pub entries: Vec<Entry>,
    /// Copies of the published stragglers, in the same order.
    pub stragglers: Vec<Entry>,
}

/// The changes that a cluster gave up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// `None` for every shard.
    pub shard: Option<ShardId>,
    /// The last slot that survived.
    pub kept: Slot,
    /// Whether the cluster still has them, and they only make way for the same changes with others among them.
    #[serde(default)]
    pub is_read_again: bool,
}

impl Loss {
    pub fn covers(&self, change: &Change) -> bool {
        change.position.slot > self.kept && self.shard.is_none_or(|shard| change.position.shard() == shard)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub name: String,
    pub role: Role,
    /// The private name that a published run has until the writer has renamed it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub staged_as: Option<String>,
    pub extent: Extent,
    /// What could not be taken out of a published run, because its file had been taken away.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub losses: Vec<Loss>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// A private run of changes that have yet to be published. These come last.
    Recent,
    Published,
    /// A private run with the changes of several small published ones.
    Merged,
    /// A private run with the stragglers of one published run or more.
    Stragglers,
    /// A list of entries, this many levels above the runs.
    Page(u8),
}

impl Role {
    /// Whether a lookup by ID relies on a run with this role to lead it to `change`. None looks for an expiry.
    pub fn answers_for(self, change: &Change) -> bool {
        let is_straggler = change.id.millis() + STRAGGLER_MILLIS < change.time.millis();
        !change.is_expiry() && (self == Self::Recent || is_straggler == (self == Self::Stragglers))
    }
}

/// The least and the most of a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span<T>(pub T, pub T);

impl<T: Copy + Ord> Span<T> {
    fn join(self, other: Self) -> Self {
        Self(self.0.min(other.0), self.1.max(other.1))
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
    /// The times in the IDs that it [answers for](Role::answers_for), if there are any.
    pub id_millis: Option<Span<u64>>,
}

impl Extent {
    /// `None` if there are no changes.
    pub fn of<'a>(role: Role, changes: impl IntoIterator<Item = &'a Change>) -> Option<Self> {
        let of_one = |change: &Change| {
            let (slot, time, millis) = (change.position.slot, change.time, change.id.millis());
            Self {
                records: 1,
                slots: Span(slot, slot),
                times: Span(time, time),
                id_millis: role.answers_for(change).then_some(Span(millis, millis)),
            }
        };
        changes.into_iter().map(of_one).reduce(Self::join)
    }

    pub fn join(self, other: Self) -> Self {
        Self {
            records: self.records.saturating_add(other.records),
            slots: self.slots.join(other.slots),
            times: self.times.join(other.times),
            id_millis: self.id_millis.into_iter().chain(other.id_millis).reduce(Span::join),
        }
    }

    /// The name under which a run of these changes is published. Names sort in the feed's order.
    ///
    /// No name is used again after a rewind, as a replaced writer's call to remove the earlier file may still be on its way.
    pub fn published_name(&self, rewinds: u32) -> String {
        let suffix = if rewinds > 0 { format!("-{rewinds}") } else { String::new() };
        format!(
            "{PUBLISHED}/date={:.10}/from-{:020}{suffix}.parquet",
            format_time(self.times.0),
            self.slots.0.0
        )
    }
}

/// The first slot of the published run that has this name.
pub fn first_slot_of(name: &str) -> Option<Slot> {
    name.rsplit_once("/from-")?.1.strip_suffix(".parquet")?.split('-').next()?.parse().ok().map(Slot)
}

/// The manifest's `rewinds` when the published run of this name was written.
pub fn rewinds_of(name: &str) -> u32 {
    let suffix = || name.rsplit_once("/from-")?.1.strip_suffix(".parquet")?.split_once('-')?.1.parse().ok();
    suffix().unwrap_or(0)
}

/// A name that no file has had, so that whatever is known of a file stays true.
pub fn private_name(ending: &str) -> String {
    format!("{PRIVATE}/{:032x}.{ending}", rand::random::<u128>())
}

impl Manifest {
    pub fn new(cluster: ClusterId) -> Self {
        Self { format: FORMAT, cluster, ..Self::default() }
    }

    /// `None` if the place has none.
    pub fn read(place: &Place) -> Result<Option<(Self, Version)>> {
        #[derive(Deserialize)]
        struct AnyFormat {
            format: u32,
            /// Each takes far more memory than text, so they are counted first.
            #[serde(default)]
            lineages: Vec<IgnoredAny>,
        }
        // What is left of a longer one has the wrong checksum.
        let Some(file) = place.read_tail(NAME, Some(MOST_BYTES))? else { return Ok(None) };
        let AnyFormat { format, lineages } = parse(NAME, &file.bytes)?;
        if !(FORMAT_WITHOUT_HISTORY..=FORMAT).contains(&format) {
            return Err(ArchiveError::OtherFormat(format));
        }
        let manifest = (lineages.len() < u16::MAX.into()).then(|| parse(NAME, &file.bytes)).transpose()?;
        let manifest = manifest.filter(Self::is_possible).ok_or_else(|| damaged(NAME)(IMPOSSIBLE))?;
        Ok(Some((Self { format: FORMAT, ..manifest }, file.version)))
    }

    fn is_possible(&self) -> bool {
        self.complete_slot < Slot::NEVER
            && self.rewinds < u32::MAX / 2
            && self.entries.iter().chain(&self.stragglers).all(Entry::is_possible)
    }

    /// Replaces the manifest that is `expected` to be there.
    pub fn swap(&self, place: &Place, expected: Option<&Version>) -> Result<Version> {
        Ok(place.swap(NAME, expected, &to_json(self))?)
    }

    /// The list that has the runs of this role.
    pub fn list_for(&mut self, role: Role) -> &mut Vec<Entry> {
        if role == Role::Stragglers { &mut self.stragglers } else { &mut self.entries }
    }

    /// Whether it has yet to get anything from any cluster.
    pub fn is_blank(&self) -> bool {
        self.complete_time == UnixTime(0)
            && self.entries.is_empty()
            && self.lineages.is_empty()
            && self.origins.is_empty()
    }

    /// The slot up to which the archive follows the history of `cluster`, if that is its own or one that this descends from.
    pub fn reach_in(&self, cluster: ClusterId) -> Option<Slot> {
        let left_at = self.origins.iter().find(|origin| origin.cluster == cluster).map(|origin| origin.slot);
        left_at.or((cluster == self.cluster).then_some(self.complete_slot))
    }

    /// The first of these published files that was written after this manifest, if it is not the latest.
    pub fn first_unknown<'a>(&self, published: &'a [String]) -> Option<&'a String> {
        let end =
            self.entries.iter().rfind(|entry| entry.role != Role::Recent).map(|entry| entry.extent.slots.1);
        // A repair strikes files from the manifest before it removes them.
        let was_away = |name| self.unrepaired.iter().any(|&(_, rewinds)| rewinds_of(name) < rewinds);
        published.iter().find(|name| first_slot_of(name) > end && self.loss.is_none() && !was_away(name))
    }

    pub fn progress(&self) -> Progress {
        Progress { slot: self.complete_slot, time: self.complete_time }
    }
}

impl Entry {
    /// Writes a page that lists `entries`, and returns the entry that stands for them.
    pub fn of_page(place: &Place, level: u8, entries: &[Self]) -> Result<Self> {
        let name = private_name("page");
        place.write(&name, &to_json(&entries))?;
        let extent = entries.iter().map(|entry| entry.extent).reduce(Extent::join).expect("no page is empty");
        Ok(Self { name, role: Role::Page(level), staged_as: None, extent, losses: Vec::new() })
    }

    /// Fails unless a file with so many changes can be this run. An earlier copy of a repaired one has more.
    pub fn expect_records(&self, records: u64) -> Result<()> {
        let fits = records == self.extent.records || !self.losses.is_empty();
        if fits { Ok(()) } else { Err(ArchiveError::Replaced(self.name.clone())) }
    }

    pub fn level(&self) -> u8 {
        if let Role::Page(level) = self.role { level } else { 0 }
    }

    fn is_possible(&self) -> bool {
        let Extent { records, slots, id_millis, .. } = self.extent;
        let Span(first, last) = id_millis.unwrap_or(Span(0, 0));
        self.level() < MOST_LEVELS
            && slots.0.max(slots.1) < Slot::NEVER
            && [records, first, last].iter().all(|&it| it < MOST_NUMBER)
    }
}

/// The pages that one walk through a list has read.
#[derive(Default)]
pub struct Walk(HashSet<String>);

impl Walk {
    /// What a page lists. That lies below it, and no page is listed twice, so a few forged ones cannot make a walk endless.
    pub fn read_page(&mut self, place: &Place, page: &Entry) -> Result<Vec<Entry>> {
        let name = &page.name;
        if !self.0.insert(name.clone()) {
            return Err(damaged(name)("it is listed twice"));
        }
        let file = place.read_tail(name, Some(MOST_PAGE_BYTES))?;
        let listed: Vec<Entry> =
            parse(name, &file.ok_or_else(|| ArchiveError::Missing(name.clone()))?.bytes)?;
        if listed.iter().any(|entry| entry.level() >= page.level()) {
            return Err(damaged(name)("it lists a page that is not below it"));
        }
        if listed.iter().all(Entry::is_possible) { Ok(listed) } else { Err(damaged(name)(IMPOSSIBLE)) }
    }
}

/// The runs among and below `entries` that are `wanted`, newest first. Pages are read as they are reached.
pub fn runs<'a>(
    place: &'a Place,
    entries: &[Entry],
    wanted: impl Fn(&Extent) -> bool + 'a,
) -> impl Iterator<Item = Result<Entry>> + 'a {
    runs_until(Deadline::NEVER, place, entries, wanted)
}

/// The same, but it reads no page after the `deadline`. Forged ones may lead to any number of others, and to no run.
pub fn runs_until<'a>(
    deadline: Deadline,
    place: &'a Place,
    entries: &[Entry],
    wanted: impl Fn(&Extent) -> bool + 'a,
) -> impl Iterator<Item = Result<Entry>> + 'a {
    let mut stack: Vec<_> = entries.iter().filter(|entry| wanted(&entry.extent)).cloned().collect();
    let mut walk = Walk::default();
    std::iter::from_fn(move || {
        while let Some(page) = stack.pop_if(|entry| entry.level() > 0) {
            match deadline.check().and_then(|()| walk.read_page(place, &page)) {
                Ok(listed) => stack.extend(listed.into_iter().filter(|entry| wanted(&entry.extent))),
                Err(error) => return Some(Err(error)),
            }
        }
        stack.pop().map(Ok)
    })
}

pub fn parse<T: DeserializeOwned>(name: &str, bytes: &[u8]) -> Result<T> {
    let (line, rest) = bytes.split_at(bytes.iter().position(|&byte| byte == b'\n').unwrap_or(0));
    if rest != checksum_line(line).as_bytes() {
        return Err(damaged(name)("its checksum is wrong"));
    }
    serde_json::from_slice(line).map_err(damaged(name))
}

/// One line of JSON, and its checksum on another.
pub fn to_json(value: &impl Serialize) -> Bytes {
    let line = serde_json::to_string(value).expect("all its keys are text");
    format!("{line}{}", checksum_line(line.as_bytes())).into()
}

fn checksum_line(line: &[u8]) -> String {
    format!("\n{{\"xxh3\":\"{:016x}\"}}\n", xxh3_64(line))
}

/// A cluster's ID as the cluster file spells it.
mod hexadecimal {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};
    use types::ClusterId;

    pub fn serialize<S: Serializer>(cluster: &ClusterId, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(cluster)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<ClusterId, D::Error> {
        u64::from_str_radix(&String::deserialize(deserializer)?, 16).map(ClusterId).map_err(Error::custom)
    }
}
