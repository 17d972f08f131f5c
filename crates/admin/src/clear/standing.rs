//! How far a batch has come, by the word of every shard.
//!
//! `recover accept-loss` takes the end of one shard's log away and leaves the others alone. A batch's marker could then be
//! done although rows are lost, or be lost although rows are posted. So each shard has a copy of it, which is claimed before that
//! shard's rows and finished after them.
//!
//! The copies' names include the cluster, since a restore may deal them out to other shards. Until the new cluster has
//! its own, those of the latest earlier `layouts` count.

use std::collections::BTreeMap;

use anyhow::ensure;

use super::barrier::MOST_TRIED_FOR_A_SHARD;
use super::layouts::{Layout, Layouts};
use super::marker::{Marked, Marker, Markers, locate};
use crate::bulk::Sender;

pub struct Standing {
    batch: Marker,
    /// One on each shard, if the cluster needs any.
    copies: Vec<Marker>,
    /// The batch's value if any of its markers has one. It is done if all are.
    pub marked: Option<Marked>,
    /// Whether any copy has been claimed, which comes last when a batch is begun.
    pub has_copies: bool,
}

impl Standing {
    pub fn read(batch: Marker, layouts: &Layouts, sender: &mut Sender) -> anyhow::Result<Self> {
        let own = sender.read(batch)?;
        let located =
            if layouts.needs_copies() { find_copies(batch, layouts.own, sender)? } else { Vec::new() };
        let copies: Vec<_> = located.iter().map(|&(copy, _)| copy).collect();
        let mut found: Vec<_> = located.into_iter().filter_map(|(_, marked)| marked).collect();
        let (mut shards, mut earlier) = (copies.len(), layouts.earlier.iter());
        while found.is_empty()
            && let Some(&layout) = earlier.next_back()
        {
            (shards, found) = (layout.shards(), find_earlier_copies(batch, layout, sender)?);
        }
        let are_done = found.is_empty() || found.iter().filter(|copy| copy.is_done).count() == shards;
        let is_done = own.is_some_and(|own| own.is_done) && are_done;
        let marked = own.or(found.first().copied()).map(|marked| Marked { is_done, ..marked });
        Ok(Self { batch, copies, marked, has_copies: !found.is_empty() })
    }

    /// Writes `value` unless the batch has one, and returns whichever stands.
    pub fn claim(&self, value: u64, ledger: &mut impl Markers) -> anyhow::Result<u64> {
        Ok(ledger.claim(self.batch, self.marked.map_or(value, |marked| marked.value))?.value)
    }

    /// Gives every shard the `value` that stands, and returns all the markers that are to be finished.
    pub fn claim_copies(mut self, value: u64, ledger: &mut impl Markers) -> anyhow::Result<Vec<Marker>> {
        ledger.claim_all(&self.copies.iter().map(|&copy| (copy, value)).collect::<Vec<_>>())?;
        self.copies.push(self.batch);
        Ok(self.copies)
    }
}

/// Each shard's copy is the first of a series of names that falls to it.
fn find_copies(
    batch: Marker,
    layout: Layout,
    sender: &mut Sender,
) -> anyhow::Result<Vec<(Marker, Option<Marked>)>> {
    let (shards, mut copies) = (layout.shards(), BTreeMap::new());
    let mut names = layout.names(batch).take(MOST_TRIED_FOR_A_SHARD as usize * shards);
    while copies.len() < shards {
        let tried: Vec<_> = names.by_ref().take(2 * shards).collect();
        ensure!(!tried.is_empty(), "the cluster has fewer shards than its file says");
        for ((shard, marked), name) in locate(&tried, sender)?.into_iter().zip(tried) {
            copies.entry(shard).or_insert((name, marked));
        }
    }
    Ok(copies.into_values().collect())
}

/// What is left of an earlier cluster's copies. Nobody knows any more which names fell to which of its shards.
fn find_earlier_copies(batch: Marker, layout: Layout, sender: &mut Sender) -> anyhow::Result<Vec<Marked>> {
    let names: Vec<_> = layout.names(batch).take(MOST_TRIED_FOR_A_SHARD as usize * layout.shards()).collect();
    let mut found = Vec::new();
    for names in names.chunks(8 * layout.shards()) {
        if found.len() < layout.shards() {
            found.extend(sender.read_all(names)?.into_iter().flatten());
        }
    }
    Ok(found)
}
