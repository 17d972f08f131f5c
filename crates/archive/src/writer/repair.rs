//! Taking out the changes that a cluster has given up, in a restore or by `recover accept-loss`.
//!
//! Cardholders were told of them, so they are kept in `lost/`. The manifest names the loss before anything is touched,
//! which stops lookups, and every step can be repeated. So a writer that is killed here leaves the rest to the next.

use std::collections::BTreeMap;

use client::feed::Change;
use place::Version;
use types::Slot;

use super::{Writer, read_run, write_run};
use crate::manifest::{self, Entry, Extent, Loss, PUBLISHED, Role, Walk};
use crate::table::Table;
use crate::{ArchiveError, Result, table};

/// A published file's changes that are lost, and the others.
struct Divided {
    lost: Vec<Change>,
    kept: Vec<Change>,
    version: Version,
}

impl Writer {
    /// Takes `loss` out. Whatever else has been changed in the manifest is committed together with the first step.
    pub(super) fn give_up(&mut self, loss: Loss) -> Result<()> {
        // Its result would bring the lost changes back.
        self.finish_compaction();
        self.manifest.loss = Some(loss);
        self.commit()?;
        self.repair()?;
        self.remove_unlisted()
    }

    pub(super) fn repair(&mut self) -> Result<()> {
        let Some(loss) = self.manifest.loss else { return Ok(()) };
        let published = self.published_after(loss.kept)?;
        if self.misses_file(&published, loss)? {
            self.manifest.rewinds += 1;
            self.manifest.unrepaired.push((loss, self.manifest.rewinds));
        }
        self.manifest.entries = self.repair_list(self.manifest.entries.clone(), loss)?;
        self.manifest.stragglers = self.repair_list(self.manifest.stragglers.clone(), loss)?;
        // It fails if a later writer has taken over, and may have published some of those files. It also comes before any is
        // removed, so a file that is listed and missing is always one that somebody else has taken away.
        self.commit()?;
        published.iter().try_for_each(|name| self.repair_published(name, loss))?;
        self.manifest.loss = None;
        self.commit()
    }

    /// Takes each loss out of the files that were away at the time, and have been put back.
    pub(super) fn repair_returned_files(&self) -> Result<()> {
        for &(loss, rewinds) in &self.manifest.unrepaired {
            let published = self.published_after(loss.kept)?;
            for name in published.iter().filter(|name| manifest::rewinds_of(name) < rewinds) {
                let divided = self.divide(name, loss)?.filter(|it| !it.lost.is_empty());
                let Some(Divided { lost, kept, version }) = divided else { continue };
                self.set_aside(&lost, loss)?;
                // It stays even if it is empty, as the manifest may still list it.
                self.place.swap(name, Some(&version), &table::encode(&kept))?;
            }
        }
        Ok(())
    }

    /// Whether a file that may have a part of `loss` is not among those that are `published`.
    fn misses_file(&self, published: &[String], loss: Loss) -> Result<bool> {
        for run in manifest::runs(&self.place, &self.manifest.entries, |it| it.slots.1 > loss.kept) {
            let is_missed = match run? {
                Entry { role: Role::Published, name, .. } => !published.contains(&name),
                // The manifest no longer names the files of a merged run.
                run @ Entry { role: Role::Merged, .. } => {
                    let is_part = |it: &&String| {
                        manifest::first_slot_of(it).is_some_and(|it| run.extent.slots.contains(it))
                    };
                    let count_lost =
                        |name: &String| Ok(self.divide(name, loss)?.map_or(0, |it| it.lost.len()));
                    let found = published.iter().filter(is_part).map(count_lost).sum::<Result<usize>>()?;
                    let merged = read_run(&self.place, &run, self.limits.most_to_read())?;
                    found < merged.iter().filter(|it| loss.covers(it)).count()
                }
                _ => false,
            };
            if is_missed {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn repair_list(&self, mut entries: Vec<Entry>, loss: Loss) -> Result<Vec<Entry>> {
        let (mut repaired, mut walk) = (Vec::new(), Walk::default());
        while let Some(entry) = entries.pop_if(|entry| entry.extent.slots.1 > loss.kept) {
            if entry.level() > 0 {
                entries.extend(walk.read_page(&self.place, &entry)?);
            } else if entry.role == Role::Published {
                repaired.extend(self.repair_published_entry(entry, loss)?);
            } else {
                repaired.extend(self.repair_private(&entry, loss)?);
            }
        }
        entries.extend(repaired.into_iter().rev());
        Ok(entries)
    }

    /// The published files that may have changes after `slot`.
    fn published_after(&self, slot: Slot) -> Result<Vec<String>> {
        let names = self.place.list(PUBLISHED)?.into_iter();
        let mut files: Vec<(Slot, String)> =
            names.filter_map(|it| Some((manifest::first_slot_of(&it)?, it))).collect();
        files.sort();
        let later = files.split_off(files.partition_point(|(first, _)| *first <= slot));
        // A file that was put back may begin within one that was written after a rewind, so each rewind's last one counts.
        let last: BTreeMap<_, _> = files.into_iter().map(|(_, it)| (manifest::rewinds_of(&it), it)).collect();
        Ok(last.into_values().chain(later.into_iter().map(|(_, name)| name)).collect())
    }

    /// Replaces the file under its own name, so that no query finds a change twice.
    fn repair_published(&self, name: &str, loss: Loss) -> Result<()> {
        let Some(Divided { lost, kept, version }) = self.divide(name, loss)? else { return Ok(()) };
        self.set_aside(&lost, loss)?;
        if lost.is_empty() {
            return Ok(());
        }
        if kept.is_empty() {
            self.place.remove(name)?;
        } else {
            // A replaced writer must not bring back what its successor has since taken out.
            self.place.swap(name, Some(&version), &table::encode(&kept))?;
        }
        Ok(())
    }

    /// What takes the place of a published run's entry, unless nothing is left of it.
    fn repair_published_entry(&self, entry: Entry, loss: Loss) -> Result<Option<Entry>> {
        let Some(Divided { lost, kept, .. }) =
            self.divide(&entry.name, loss)?.filter(|_| entry.losses.is_empty())
        else {
            return Ok(with_loss(entry, loss));
        };
        // An interrupted repair may have seen to the entry already.
        if ![kept.len() + lost.len(), kept.len()].contains(&(entry.extent.records as usize)) {
            return Err(ArchiveError::Replaced(entry.name));
        }
        Ok(Extent::of(entry.role, &kept).map(|extent| Entry { extent, ..entry }))
    }

    /// The same for a private one.
    fn repair_private(&self, entry: &Entry, loss: Loss) -> Result<Option<Entry>> {
        let (lost, kept): (Vec<_>, Vec<_>) = read_run(&self.place, entry, self.limits.most_to_read())?
            .into_iter()
            .partition(|it| loss.covers(it));
        if entry.role == Role::Recent {
            self.set_aside(&lost, loss)?;
        }
        write_run(&self.place, entry.role, kept.iter())
    }

    /// `None` if the file has been taken away.
    fn divide(&self, name: &str, loss: Loss) -> Result<Option<Divided>> {
        let Some(table) = Table::open(&self.place, name)? else { return Ok(None) };
        let (lost, kept) =
            table.read_all(self.limits.most_to_read())?.into_iter().partition(|change| loss.covers(change));
        Ok(Some(Divided { lost, kept, version: table.version().clone() }))
    }

    fn set_aside(&self, lost: &[Change], loss: Loss) -> Result<()> {
        let Some(first) = lost.iter().map(|change| change.position).min() else { return Ok(()) };
        let (folder, why) = match loss.is_read_again {
            true => ("reread", "the archive will read again"),
            false => ("lost", "the cluster has lost"),
        };
        let name = format!("{folder}/from-{:020}-s{}.{folder}", first.slot.0, first.shard().0);
        self.place.write(&name, &table::encode(lost))?;
        tracing::warn!("{why} {} changes, which are moved to {name}", lost.len());
        Ok(())
    }
}

/// The entry of a file that has been taken away. It stays as long as anything in it may have survived, so that lookups that
/// need it are refused. Should the file be put back, they leave the loss out.
fn with_loss(mut entry: Entry, loss: Loss) -> Option<Entry> {
    if loss.shard.is_none() {
        entry.extent.slots.1 = loss.kept;
    }
    if !entry.losses.contains(&loss) {
        tracing::warn!(
            "{} was taken away, and may have changes after slot {} that do not count",
            entry.name,
            loss.kept
        );
        entry.losses.push(loss);
    }
    (entry.extent.slots.0 <= entry.extent.slots.1).then_some(entry)
}
