//! Beginning the feed of a shard that was split from another.
//!
//! Its first replicas have the parent's log up to the cut, and make its blocks whenever they replay that. Those changes stay in the
//! parent's feed. Here they are removed, and count as dropped, so no replica takes their absence for a gap.

use types::Slot;

use super::Feed;
use super::segment::{Segment, sound_runs};
use crate::folder::{FEED, Folder};
use crate::{Disk, StoreError};

impl<D: Disk> Feed<D> {
    /// Removes the entries up to the slot `cut`, and stores none of them again. It must be repeated after a restart.
    pub fn begin_after(&self, folder: &Folder<D>, cut: Slot) -> Result<(), StoreError> {
        let _mending = self.mending.lock().unwrap();
        self.segment_set().born_after = cut;
        let mut tip = self.tip.lock().unwrap();
        if let Some(old) = tip.take_if(|tip| tip.segment.after < cut) {
            let end = old.segment.through.max(cut);
            *tip = Some(self.roll(folder, Some(old), end, 0)?);
        }
        let inherited: Vec<Segment> = self.segment_set().all().filter(|it| it.after < cut).collect();
        for &segment in &inherited {
            if segment.through > cut {
                let (_, contents) = self.read_and_check(folder, |_| Some(segment))?.expect("it was chosen");
                for (own, blocks) in sound_runs(&contents, cut, segment.through) {
                    self.store(folder, own, &blocks)?;
                }
            }
            self.segment_set().remove(&segment);
            folder.remove(&segment.name())?;
        }
        if inherited.is_empty() { Ok(()) } else { folder.sync_directory(FEED) }
    }
}
