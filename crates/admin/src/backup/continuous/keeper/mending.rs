//! Writing a damaged segment again from the log that the nodes still have.
//!
//! A segment's name has the checksum of its contents, so only the very same file is ever written.

use std::collections::BTreeSet;

use types::{Entry, ShardId, Slot};
use volumes::names::{Name, Segment};
use volumes::tail::segment;

use super::Keeper;
use crate::backup::BackupError;

/// So many segments are tried in one round, so that much damage holds up no other upkeep.
const MOST_AT_ONCE: usize = 16;

/// What a shard has answered when it was asked for its log.
pub enum Refetched {
    Entries(Vec<Entry>),
    /// The nodes have overwritten it.
    Gone,
    NoAnswer,
}

/// Knows the damaged segments that the nodes no longer have.
#[derive(Default)]
pub struct Mending {
    hopeless: BTreeSet<Segment>,
}

impl Mending {
    /// Tries the newest damaged segments. `fetch` gives a shard's entries after one slot, at least up to another.
    pub fn run(
        &mut self,
        keeper: &Keeper,
        mut fetch: impl FnMut(ShardId, Slot, Slot) -> Refetched,
    ) -> Result<(), BackupError> {
        let as_segment = |name: &Name| if let Name::Segment(it) = *name { Some(it) } else { None };
        let damaged = BTreeSet::from_iter(keeper.catalog().damaged.iter().filter_map(as_segment));
        self.hopeless.retain(|it| damaged.contains(it));
        let mut silent = BTreeSet::new();
        for lost in (&damaged - &self.hopeless).into_iter().rev().take(MOST_AT_ONCE) {
            let Segment { volume, span, .. } = lost;
            if silent.contains(&volume.shard) {
                continue;
            }
            let mut entries = match fetch(volume.shard, span.after, span.last) {
                Refetched::Entries(entries) => entries,
                Refetched::Gone => Vec::new(),
                Refetched::NoAnswer => {
                    silent.insert(volume.shard);
                    continue;
                }
            };
            entries.retain(|it| it.point.slot <= span.last);
            let (name, bytes) = segment(volume, span, &entries);
            if name == Name::Segment(lost) {
                keeper.add(name, &bytes)?;
                tracing::info!("{name} has been written again from the nodes' log");
            } else {
                self.hopeless.insert(lost);
            }
        }
        Ok(())
    }
}
