//! How far the archiver has confirmed the feed. Where the cluster has one, nothing newer is removed to make space.
//!
//! The slot is kept as the name of an empty file, so that a restart while the archiver is away does not take the whole feed
//! for unconfirmed.

use types::Slot;

use super::Feed;
use crate::folder::{FEED, Folder};
use crate::{Access, Disk, StoreError};

const PREFIX: &str = "archived-";

/// The latest slot that the `names` in the feed's directory show as confirmed.
pub(super) fn archived_in(names: &[String]) -> Slot {
    let slots = names.iter().filter_map(|name| name.strip_prefix(PREFIX)?.parse().ok());
    Slot(slots.max().unwrap_or(0))
}

fn file_name(slot: Slot) -> String {
    format!("{FEED}/{PREFIX}{slot}")
}

impl<D: Disk> Feed<D> {
    /// Takes note that the archiver has confirmed the entries up to `slot`. Returns the size of the files that have later ones.
    pub fn note_archived(&self, folder: &Folder<D>, slot: Slot) -> Result<u64, StoreError> {
        let before = self.segment_set().archived;
        if slot > before {
            if !folder.rename_if_present(&file_name(before), &file_name(slot))? {
                folder.create(&file_name(slot), 0, Access::Buffered)?;
            }
            folder.sync_directory(FEED)?;
            self.segment_set().archived = slot;
        }
        Ok(self.segment_set().all().filter(|it| it.through > slot.max(before)).map(|it| it.filled).sum())
    }

    /// The last entry that may be dropped for lack of space, if the archiver has confirmed those up to the slot `archived`.
    pub(super) fn last_to_drop(&self, archived: Slot) -> Slot {
        if self.awaits_archiver { archived } else { Slot::NEVER }
    }
}
