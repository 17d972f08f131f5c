//! A base that is being written.
//!
//! It takes over the parts of its shard's newest base where they lie, once they have been read. One that is damaged is written there again,
//! which also mends every earlier base that has it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::task::Poll;

use bytes::Bytes;
use storage::{Checkpoint, PartId};
use types::{Point, Settings, ShardId, Slot};
use volumes::names::{Base, Id, Name};
use volumes::tail::marker;

use super::{Keeper, unless_damaged};
use crate::backup::BackupError;
use crate::backup::continuous::records::{BaseRecord, part_file};
use crate::backup::files::read_checked;
use crate::backup::take::parts_in_order;

pub struct Draft<'a> {
    keeper: &'a Keeper,
    id: Id,
    /// The parts of the newest base, each with the base in whose folder it lies.
    shared: BTreeMap<PartId, Id>,
    /// Those that have been read back.
    sound: Mutex<BTreeSet<PartId>>,
}

impl<'a> Draft<'a> {
    pub fn begin(keeper: &'a Keeper, shard: ShardId) -> Result<Self, BackupError> {
        let newest = keeper.catalog().bases_of(shard).next_back();
        let record = newest.map(|it| unless_damaged(BaseRecord::read_from(&keeper.place, it))).transpose()?;
        let shared =
            record.into_iter().flatten().flat_map(|it| it.checkpoint.parts.into_iter().zip(it.owners));
        let draft =
            Self { keeper, id: keeper.new_id(shard), shared: shared.collect(), sound: Mutex::default() };
        keeper.add(Name::Attempt(draft.id), &marker()).map(|()| draft)
    }

    fn owner_of(&self, part: PartId) -> Id {
        self.shared.get(&part).copied().unwrap_or(self.id)
    }

    /// Some parts of `checkpoint` to [`put`](Self::put), last first, or none once it is whole. The new ones come before the shared ones are
    /// read, since the replica keeps them for the shortest time.
    pub fn lacking(&self, checkpoint: &Checkpoint) -> Result<Vec<PartId>, BackupError> {
        let mut sound = self.sound.lock().unwrap();
        let unproven = parts_in_order(checkpoint).into_iter().filter(|it| !sound.contains(it));
        let (shared, mut lacking): (Vec<_>, Vec<_>) = unproven.partition(|it| self.shared.contains_key(it));
        if lacking.is_empty() {
            let files = shared.iter().map(|&it| (part_file(self.owner_of(it), it), it)).collect();
            for (read, part) in read_checked(&self.keeper.place, files).zip(shared) {
                if let Err(damage) = unless_damaged(read)? {
                    tracing::warn!("copying a part from the cluster again: {}", damage.of_file());
                    lacking.push(part);
                } else {
                    sound.insert(part);
                }
            }
        }
        Ok(lacking)
    }

    pub fn put(&self, bytes: &Bytes) -> Result<(), BackupError> {
        let part = PartId::of(bytes);
        self.keeper.write(&part_file(self.owner_of(part), part), bytes)?;
        self.sound.lock().unwrap().insert(part);
        Ok(())
    }

    /// The base and its file, once the log has passed its `checkpoint`. `None` if the log has begun again meanwhile, or is of another history.
    pub fn seal(
        &self,
        checkpoint: &Checkpoint,
        settings: Settings,
        has_archive: bool,
    ) -> Result<Poll<Option<(Base, Bytes)>>, BackupError> {
        assert!(checkpoint.parts.iter().all(|it| self.sound.lock().unwrap().contains(it)), "a base is whole");
        let applied = checkpoint.image.applied;
        let (volume, next) = match self.entry_after(applied)? {
            Poll::Ready(Some(found)) => found,
            other => return Ok(other.map(|_| None)),
        };
        let base = Base { id: self.id, volume, slot: applied.slot, next, bytes: checkpoint.bytes() };
        let owners = checkpoint.parts.iter().map(|&part| self.owner_of(part)).collect();
        let record = BaseRecord { owners, checkpoint: checkpoint.clone(), settings, has_archive };
        Ok(Poll::Ready(Some((base, record.encode().into()))))
    }

    /// Makes it a base. A write that fails may yet take effect, so this must be repeated until it succeeds or the run ends.
    pub fn finish(&self, base: Base, file: &Bytes) -> Result<(), BackupError> {
        // A successor sweeps the parts of an attempt away, unless it has seen its base. If there is none afterward, it will see that.
        self.keeper.expect_no_successor()?;
        self.keeper.write(&Name::Base(base).to_string(), file)?;
        self.keeper.expect_no_successor()?;
        self.keeper.catalog().add(Name::Base(base));
        Ok(())
    }

    /// The volume and the slot of the entry that follows the one at `applied`.
    fn entry_after(&self, applied: Point) -> Result<Poll<Option<(Id, Slot)>>, BackupError> {
        self.keeper.read_log(|reader| {
            let legs = reader.survey().log_so_far(self.id.shard);
            if legs.first().is_none_or(|newest| newest.through <= applied.slot) {
                return Ok(Poll::Pending);
            }
            let Some(leg) = legs.into_iter().find(|leg| leg.after <= applied.slot) else {
                return Ok(Poll::Ready(None));
            };
            let next = reader.entry_after(leg.volume, applied.slot)?.filter(|it| it.follows(applied));
            Ok(Poll::Ready(next.map(|it| (leg.volume, it.point.slot))))
        })
    }
}
