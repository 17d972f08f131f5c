//! What one commit says: how far each shard has got, which files make up the archive, and who writes it.
//!
//! No file changes when the cluster gives up changes, or when old ones expire. The manifest records that instead, and whoever reads a file
//! passes it through a [`Sieve`]. So lookups are right from that one commit on, and only the files that queries read need a repair.

mod earlier;
mod forebears;
mod missed_ids;
mod times;
mod tracks;

use std::collections::BTreeSet;

use bytes::Bytes;
use client::feed::{Change, Progress};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use types::feed::{ClockGaps, ShardGaps};
use types::{ClusterId, Origin, ShardId, Slot, Split, UnixTime};
use xxhash_rust::xxh3::xxh3_64;

pub use self::earlier::{expect_mark, mark, read_earlier};
use self::forebears::Forebear;
pub use self::missed_ids::IdRanges;
pub use self::tracks::{Birth, Track};
use crate::entry::{Entry, IMPOSSIBLE, Role, Span};
use crate::error::damaged;
use crate::{ArchiveError, Result};

const FORMAT: u32 = 5;
/// An archive has it from its first child on, so that a release which would overlook children refuses it.
const FORMAT_WITH_SPLITS: u32 = 6;
/// And this from the first block that has a wall time, which comes only once the cluster is finalized. Its new files have that column.
const FORMAT_WITH_WALL: u32 = 7;
/// The folder of the writers' own files. Spark and Hive skip names that begin with an underscore, and none of these ends in `.parquet`.
pub const PRIVATE: &str = "_lookup";
pub const MOST_BYTES: u64 = 8 << 20;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    format: u32,
    /// That of its commit, or 0 if it is of an earlier format.
    pub number: u64,
    /// Tells the commits apart that two writers try under one number.
    pub writer: u64,
    #[serde(with = "hexadecimal")]
    pub cluster: ClusterId,
    /// Rises whenever an archiver comes, goes or mends the track of another, and after a split or an expiry. Work that began in one term is not committed in another.
    pub term: u64,
    /// Newest first.
    pub archivers: Vec<Member>,
    /// Those of the cluster's first shards, by number, and then one for each of the `splits`.
    pub tracks: Vec<Track>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub splits: Vec<Split>,
    /// The backups through which the cluster descends from the archive's first, oldest first.
    pub origins: Vec<Origin>,
    /// What it had of the latest of those backups' clusters, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub forebears: Vec<Forebear>,
    /// It has been cut back to be filled from a backup. An archiver that is killed meanwhile leaves the filling to the next.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_rewound: bool,
    /// The slots in which some shard has had another history than the archive's.
    pub given_up: Vec<Span<Slot>>,
    /// Rises with each loss.
    pub generation: u32,
    /// That of the entries that name none.
    pub first_generation: u32,
    /// Each with the generation that it began.
    pub losses: Vec<(Loss, u32)>,
    /// The published files have nothing of the losses up to this generation.
    pub repaired: u32,
    /// The changes from before this time have expired.
    pub horizon: UnixTime,
    /// Which IDs from over a minute after that they had. Release 0.5 drops this, and any up to the newest may then be among them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    expired_early_ids: Option<IdRanges>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub clock_gaps: ClockGaps,
    #[serde(default, skip_serializing_if = "is_default")]
    pub shard_gaps: ShardGaps,
    /// Parquet files, sorted by account. Each shard's changes come in the order of the list.
    pub runs: Vec<Entry>,
    /// The index of the changes whose IDs were new. One file has the IDs of a few seconds, so few overlap.
    pub timely: Vec<Entry>,
    /// The index of all others. Each entry stands for files that do not overlap, and merging keeps the entries few.
    pub late: Vec<Entry>,
    /// The same for exceptions and their resolutions, which are in no other index.
    pub exceptions: Vec<Entry>,
    /// Only formats 2 to 4 added to this.
    pub stragglers: Vec<Entry>,
}

/// Each shard has a ledger time of its own, so the earliest need not be that of the earliest slot.
fn progress_of(tracks: &[Track]) -> Progress {
    let (slots, times) = (tracks.iter().map(|it| it.slot), tracks.iter().map(|it| it.time));
    Progress { slot: slots.min().unwrap_or_default(), time: times.min().unwrap_or_default() }
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// One of the manifest's lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum List {
    Runs,
    Timely,
    Late,
    Exceptions,
    Stragglers,
}

impl List {
    pub const ALL: [Self; 5] = [Self::Runs, Self::Timely, Self::Late, Self::Exceptions, Self::Stragglers];
}

/// An archiver that runs, as far as is known.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Member {
    pub id: u64,
    pub host: String,
    pub pid: u32,
    #[serde(default)]
    pub release: String,
    /// Two archivers that have the same see each other's processes.
    pub pid_space: Option<String>,
    /// The number of its last commit.
    pub last_commit: u64,
    /// The time of that by its own clock, which decides nothing.
    pub seen: UnixTime,
    /// The shards that it cannot reach.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub unreached: BTreeSet<ShardId>,
    /// Some of the files that it has found missing or damaged, and has not written again.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub broken: BTreeSet<String>,
}

/// The changes that a cluster gave up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// `None` for every shard.
    pub shard: Option<ShardId>,
    /// The last slot that survived.
    pub kept: Slot,
}

/// Tells the changes of one file that still count.
#[derive(Clone, Debug, Default)]
pub struct Sieve {
    pub losses: Vec<Loss>,
    pub horizon: UnixTime,
}

impl Sieve {
    pub fn keeps_all(&self) -> bool {
        self.losses.is_empty() && self.horizon == UnixTime(0)
    }

    pub fn keeps(&self, change: &Change) -> bool {
        self.keeps_at(change.position.slot, change.position.shard(), change.time)
    }

    #[inline]
    pub fn keeps_at(&self, slot: Slot, shard: ShardId, time: UnixTime) -> bool {
        let is_lost = |loss: &Loss| slot > loss.kept && loss.shard.is_none_or(|it| it == shard);
        time >= self.horizon && !self.losses.iter().any(is_lost)
    }
}

impl Manifest {
    pub fn new(cluster: ClusterId) -> Self {
        Self { format: FORMAT, cluster, ..Self::default() }
    }

    pub fn decode(name: &str, bytes: &[u8]) -> Result<Self> {
        match format_of(name, bytes)? {
            FORMAT..=FORMAT_WITH_WALL => parse::<Self>(name, bytes)?.checked(name),
            other => Err(ArchiveError::OtherFormat(other)),
        }
    }

    fn checked(self, name: &str) -> Result<Self> {
        let is_possible = self.has_possible_tracks()
            && self.has_possible_forebears()
            && self.losses.iter().all(|(loss, _)| loss.kept < Slot::NEVER)
            && self.generation < u32::MAX / 2
            && self.number.max(self.term) < u64::MAX / 2
            && self.entries().all(Entry::is_possible);
        if is_possible { Ok(self) } else { Err(damaged(name)(IMPOSSIBLE)) }
    }

    pub fn has_wall(&self) -> bool {
        self.format >= FORMAT_WITH_WALL
    }

    /// Returns whether that is news.
    pub fn take_up_wall(&mut self) -> bool {
        std::mem::replace(&mut self.format, FORMAT_WITH_WALL) < FORMAT_WITH_WALL
    }

    pub fn list(&self, list: List) -> &[Entry] {
        [&self.runs, &self.timely, &self.late, &self.exceptions, &self.stragglers][list as usize]
    }

    pub fn list_mut(&mut self, list: List) -> &mut Vec<Entry> {
        let lists =
            [&mut self.runs, &mut self.timely, &mut self.late, &mut self.exceptions, &mut self.stragglers];
        lists.into_iter().nth(list as usize).expect("each list has a field")
    }

    /// Those of all lists, without what pages list.
    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        List::ALL.into_iter().flat_map(|list| self.list(list))
    }

    /// The runs that have yet to be published.
    pub fn recent(&self) -> &[Entry] {
        &self.runs[self.runs.iter().rposition(|run| run.role != Role::Recent).map_or(0, |last| last + 1)..]
    }

    /// Whether it has yet to get anything from any cluster.
    pub fn is_blank(&self) -> bool {
        self.tracks.iter().all(|track| track.time == UnixTime(0) && track.lineage.newest().is_none())
            && self.runs.is_empty()
            && self.origins.is_empty()
    }

    /// How far it has the changes of every shard.
    pub fn progress(&self) -> Progress {
        progress_of(&self.tracks)
    }

    /// The slot up to which the archive follows the history of `cluster`, if that is its own or one that this descends from.
    pub fn reach_in(&self, cluster: ClusterId) -> Option<Slot> {
        let left_at = self.origins.iter().find(|origin| origin.cluster == cluster).map(|origin| origin.slot);
        left_at.or((cluster == self.cluster).then(|| self.progress().slot))
    }

    pub fn give_up(&mut self, loss: Loss) {
        self.generation += 1;
        self.losses.push((loss, self.generation));
        self.shard_gaps.give_up(loss.shard, loss.kept);
    }

    /// The losses that came after `generation`, and may concern changes up to the slot `last`.
    pub fn losses_after(&self, generation: u32, last: Slot) -> impl Iterator<Item = Loss> {
        self.losses.iter().filter(move |(loss, began)| generation < *began && loss.kept < last).map(|it| it.0)
    }

    pub fn sieve(&self, entry: &Entry) -> Sieve {
        let later =
            self.losses_after(entry.generation.unwrap_or(self.first_generation), entry.extent.slots.1);
        Sieve {
            losses: later.chain(entry.losses.iter().copied()).collect(),
            horizon: if entry.extent.times.0 < self.horizon { self.horizon } else { UnixTime(0) },
        }
    }

    /// Whether it is sure that no loss or expiry has taken a change of `entry`. A page may list files that are older than itself.
    pub fn keeps_all_of(&self, entry: &Entry) -> bool {
        self.sieve(entry).keeps_all() && (entry.level() == 0 || self.losses.is_empty())
    }

    pub fn has_expired(&self, entry: &Entry) -> bool {
        entry.extent.times.1 < self.horizon
    }

    /// The shards of the archiver at this `rank` among the archivers. They are dealt out in turn, and one that its archiver
    /// cannot reach passes to the next that can.
    pub fn shards_of(&self, rank: usize) -> impl Iterator<Item = ShardId> {
        let count = self.archivers.len();
        self.shards().filter(move |shard| {
            let in_turn = (0..count).map(|step| (shard.index() + step) % count);
            in_turn.min_by_key(|&it| self.archivers[it].unreached.contains(shard)) == Some(rank)
        })
    }

    /// Notes the shards that the archiver at this `rank` cannot reach, and ends the term if that moves any.
    pub fn set_unreached(&mut self, rank: usize, unreached: BTreeSet<ShardId>) {
        let division = |it: &Self| {
            Vec::from_iter((0..it.archivers.len()).map(|rank| Vec::from_iter(it.shards_of(rank))))
        };
        let before = division(self);
        self.archivers[rank].unreached = unreached;
        self.term += u64::from(division(self) != before);
    }
}

fn format_of(name: &str, bytes: &[u8]) -> Result<u32> {
    #[derive(Deserialize)]
    struct AnyFormat {
        format: u32,
        /// Each takes far more memory than text, so they are counted first.
        #[serde(default, alias = "lineages")]
        tracks: Vec<IgnoredAny>,
    }
    let AnyFormat { format, tracks } = parse(name, bytes)?;
    if tracks.len() < u16::MAX.into() { Ok(format) } else { Err(damaged(name)(IMPOSSIBLE)) }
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
