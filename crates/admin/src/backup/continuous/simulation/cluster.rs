//! A cluster that is only its logs, its checkpoints and its clocks.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use ledger::{Calendar, Image, PartKey};
use storage::{Checkpoint, PartId};
use types::{
    BucketId, Buckets, Clocks, Decided, Digest, Entry, Epoch, Point, ReplicaId, Scope, ShardId, Slot, Split,
    UnixTime,
};
use volumes::entries::has_record_to_come;

pub const FIRST_SHARDS: u16 = 2;
pub const SLOT: Duration = Duration::from_millis(1);
/// A log reaches back so many entries.
pub const RING: usize = 25;
const BETWEEN_CHECKPOINTS: usize = 8;
const BEGINNING: Duration = Duration::from_secs(1_800_000_000);

#[derive(Clone)]
pub struct Shard {
    pub log: Vec<Entry>,
    epoch: Epoch,
    pub splits: Vec<Split>,
}

pub struct Cluster {
    pub shards: BTreeMap<ShardId, Shard>,
    /// The true time since it began.
    pub now: Duration,
    pub slot: Slot,
    /// How far every wall clock is from the true time.
    pub wall_ahead_nanos: i64,
    /// Every entry that was ever committed, with the one before it.
    pub committed: BTreeMap<Point, Option<Point>>,
    /// The true time of each slot that has an entry. Ledger time keeps to that.
    pub times: BTreeMap<Slot, Duration>,
}

impl Cluster {
    pub fn new() -> Self {
        let blank = Shard { log: vec![], epoch: Epoch(1), splits: vec![] };
        let shards = (0..FIRST_SHARDS).map(|it| (ShardId(it), blank.clone())).collect();
        let (committed, times) = Default::default();
        let mut cluster =
            Self { shards, now: Duration::ZERO, slot: Slot(1), wall_ahead_nanos: 0, committed, times };
        (0..FIRST_SHARDS).for_each(|shard| cluster.commit(ShardId(shard), false, true));
        cluster
    }

    pub fn wall(&self) -> UnixTime {
        UnixTime((UnixTime(0) + BEGINNING + self.now).0.saturating_add_signed(self.wall_ahead_nanos))
    }

    pub fn commit(&mut self, id: ShardId, has_commands: bool, records: bool) {
        let step = 1 + u32::from(has_commands != records);
        (self.now, self.slot) = (self.now + SLOT * step, Slot(self.slot.0 + u64::from(step)));
        let (wall, shard, mut body) = (self.wall(), self.shards.get_mut(&id).unwrap(), Vec::new());
        Entry::push_frame(&mut body, ReplicaId(0), if has_commands { b"commands" } else { b"" });
        Entry::push_scope(&mut body, &Scope::new(id, Buckets::ALL, shard.splits.clone()));
        if records {
            let recorded = shard.log.iter().rev().find_map(|it| it.recorded().map(|it| it.slot).max());
            let due = shard.log.iter().filter(|it| Some(it.point.slot) > recorded && has_record_to_come(it));
            let due = due.map(|it| Decided { slot: it.point.slot, digest: Digest(1) });
            Entry::push_record(&mut body, &Decided::encode(due));
        }
        let previous = shard.log.last().map(|it| it.point);
        let digest = previous.map_or(Digest(id.0.into()), |it| it.digest);
        shard.log.push(Entry::new(digest, shard.epoch, self.slot, wall, body.into()));
        self.committed.insert(shard.log.last().unwrap().point, previous);
        self.times.insert(self.slot, self.now);
    }

    pub fn split(&mut self, parent: ShardId) {
        let child = ShardId(self.shards.len() as u16);
        let shard = self.shards.get_mut(&parent).unwrap();
        let cut = shard.log.last().unwrap().point.slot;
        shard.splits.push(Split { parent, child, first_bucket: BucketId(child.0), cut });
        shard.epoch = shard.epoch.next();
        let copy = shard.clone();
        self.shards.insert(child, copy);
        [parent, child].into_iter().for_each(|shard| self.commit(shard, false, true));
    }

    /// No loss goes back past a split.
    pub fn lose(&mut self, id: ShardId, lost: usize) {
        let shard = self.shards.get_mut(&id).unwrap();
        let cut = shard.splits.last().map_or(Slot(0), |it| it.cut);
        let least = shard.log.iter().position(|it| it.point.slot > cut).unwrap() + 1;
        shard.log.truncate(shard.log.len().saturating_sub(lost).max(least));
        shard.epoch = shard.epoch.next();
        self.commit(id, false, true);
    }

    /// `None` if the shard's log does not go on from there.
    pub fn entries_after(&self, id: ShardId, end: Point) -> Option<Vec<Entry>> {
        let log = &self.shards[&id].log;
        let at = log.iter().rposition(|it| it.point == end).filter(|at| at + RING >= log.len())?;
        Some(log[at + 1..].to_vec())
    }

    /// With its parts, of which one never changes, one seldom, and one always.
    pub fn checkpoint(&self, id: ShardId) -> (Checkpoint, BTreeMap<PartId, Bytes>) {
        let log = &self.shards[&id].log;
        let number = (log.len() - 1) / BETWEEN_CHECKPOINTS;
        let applied = log[number * BETWEEN_CHECKPOINTS].point;
        let seldom = log[number / 6 * 6 * BETWEEN_CHECKPOINTS].point;
        let parts = [Point::default(), seldom, applied].into_iter().enumerate();
        let parts = Vec::from_iter(parts.map(|it| Bytes::from(format!("{:500}", format!("{it:?}")))));
        // Only a ledger can make an image with a calendar, so that goes in as it would be stored.
        let (time, mut body) = (UnixTime(0) + BEGINNING + self.times[&applied.slot], Vec::new());
        Entry::push_clocks(&mut body, &Clocks::accepted(time));
        let entry = Entry::new(Digest(0), Epoch(1), applied.slot, time, body.into());
        let mut stored = serde_json::to_value(Image::empty()).unwrap();
        stored["totals"]["calendar"] = serde_json::to_value(Calendar::after(None, &entry).unwrap()).unwrap();
        let mut image: Image = serde_json::from_value(stored).unwrap();
        (image.applied, image.parts) = (applied, (0..3).map(PartKey::Accounts).collect());
        let ids = Vec::from_iter(parts.iter().map(|it| PartId::of(it)));
        (Checkpoint { image, parts: ids.clone() }, ids.into_iter().zip(parts).collect())
    }
}
