//! Finding out which slots of each shard an unpublished run had, where its entry does not say, as those of release 0.3 do not.
//!
//! Damage seldom takes a whole file. Two sets of columns each tell its changes from all others, and share no byte. They are read unchecked, and
//! only to pick changes from the feed. A set is believed if the feed has every one of its rows, and those make up whole slots in a row in each shard.

use std::collections::HashMap;

use client::feed::Change;

use super::mending::Reread;
use super::work::Work;
use crate::Result;
use crate::entry::{Entry, ShardSlots};
use crate::table::{KEYS, Key, Table};

impl Work<'_> {
    /// `None` if too little of the file is left, or the feed no longer has all of it.
    pub(super) fn salvage_slots(&self, run: &Entry, feed: &impl Reread) -> Result<Option<ShardSlots>> {
        let Some(name) = run.private_file() else { return Ok(None) };
        if run.extent.records > self.writer.limits.most_to_read() as u64 {
            return Ok(None);
        }
        for key in &KEYS {
            let rows = Table::open(&self.writer.place, name).and_then(|table| {
                table.filter(|it| it.records() == run.extent.records).map(|it| it.salvage(key)).transpose()
            });
            match rows {
                Ok(Some(rows)) if let Some(slots) = self.find_in_feed(run, key, &rows, feed)? => {
                    return Ok(Some(slots));
                }
                Err(error) if !error.is_lasting() => return Err(error),
                _ => {}
            }
        }
        Ok(None)
    }

    fn find_in_feed(
        &self,
        run: &Entry,
        key: &Key,
        rows: &[[u64; 3]],
        feed: &impl Reread,
    ) -> Result<Option<ShardSlots>> {
        let mut is_found: HashMap<_, _> = rows.iter().map(|&row| (row, false)).collect();
        let (mut slots, mut matched, mut others) = (ShardSlots::default(), 0, Vec::new());
        for (shard, span) in self.archived_within(run.extent.slots) {
            feed.reread(&self.manifest, shard, span, &mut |changes: Vec<Change>| {
                for change in &changes {
                    if let Some(is_found) = is_found.get_mut(&(key.of)(change)) {
                        (*is_found, matched) = (true, matched + 1);
                        slots.add(change.position);
                    } else if others.last() != Some(&(shard, change.position.slot)) {
                        others.push((shard, change.position.slot));
                    }
                }
                Ok(())
            })?;
        }
        let is_exact = matched == rows.len()
            && is_found.values().all(|&it| it)
            && !others.iter().any(|&(shard, slot)| slots.has(shard, slot));
        Ok(is_exact.then_some(slots))
    }
}
