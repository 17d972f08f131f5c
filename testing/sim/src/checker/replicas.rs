//! What the replicas of one shard have applied and stored, whichever of them did it and whenever.

use std::collections::BTreeMap;

use storage::Checkpoint;
use types::{Digest, Epoch, MemberId, Point, Slot};

use crate::failure::{Step, demand};

/// A file takes a whole number of these.
const PAGE: u64 = 4096;
/// The identity, and two manifests while one replaces the other.
const SMALL_FILES: u64 = 16 * PAGE;
/// The published checkpoint, the one being written, and one for each of two joiners.
const CHECKPOINTS_KEPT: u64 = 4;

/// What a folder holds besides its log and its spare files, which have limits of their own.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskUse {
    pub parts: u64,
    pub bytes: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Replicas {
    applied: BTreeMap<Slot, Digest>,
    states: BTreeMap<Slot, Digest>,
    cuts: BTreeMap<Epoch, Slot>,
    largest_checkpoint: DiskUse,
}

impl Replicas {
    /// A replica's last applied entry is `point`, of `epoch`.
    pub fn note_applied(&mut self, who: MemberId, epoch: Epoch, point: Point) -> Step {
        let first = *self.applied.entry(point.slot).or_insert(point.digest);
        demand!(
            first == point.digest,
            Replicas,
            "{who:?} applied {point:?}, where another replica had {first}"
        );
        let cut = self.cuts.get(&epoch).copied().unwrap_or(point.slot);
        demand!(
            point.slot <= cut,
            Replicas,
            "{who:?} applied {point:?}, past epoch {epoch}'s cut at slot {cut}"
        );
        Ok(())
    }

    /// The arbiter has recorded where `epoch` ends.
    pub fn note_cut(&mut self, epoch: Epoch, cut: Point) -> Step {
        self.cuts.insert(epoch, cut.slot);
        let last = self.applied.last_key_value().map_or(Slot(0), |(&slot, _)| slot);
        demand!(last <= cut.slot, Replicas, "epoch {epoch} is cut at {cut:?}, but slot {last} was applied");
        let digest = *self.applied.entry(cut.slot).or_insert(cut.digest);
        demand!(digest == cut.digest, Replicas, "epoch {epoch} is cut at {cut:?}, but {digest} was applied");
        Ok(())
    }

    /// A replica has a checkpoint of the whole state at `slot`.
    pub fn note_state(&mut self, who: MemberId, slot: Slot, digest: Digest) -> Step {
        let first = *self.states.entry(slot).or_insert(digest);
        demand!(
            first == digest,
            Replicas,
            "{who:?} has state {digest} at slot {slot}, where another had {first}"
        );
        Ok(())
    }

    /// A replica publishes `checkpoint`, which is when its folder is fullest.
    pub fn note_disk_use(&mut self, who: MemberId, checkpoint: &Checkpoint, used: DiskUse) -> Step {
        let bytes = checkpoint.parts.iter().map(|part| part.bytes().next_multiple_of(PAGE)).sum();
        let largest = &mut self.largest_checkpoint;
        (largest.parts, largest.bytes) =
            (largest.parts.max(checkpoint.parts.len() as u64), largest.bytes.max(bytes));
        let is_bounded = used.parts <= CHECKPOINTS_KEPT * largest.parts
            && used.bytes <= SMALL_FILES + CHECKPOINTS_KEPT * largest.bytes;
        demand!(is_bounded, DiskUse, "{who:?} has {used:?}, though the largest checkpoint has {largest:?}");
        Ok(())
    }
}
