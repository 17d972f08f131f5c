//! How far a batch has come, by the word of every shard.
//!
//! `recover accept-loss` takes the end of one shard's log away and leaves the others alone. A batch's marker could then be
//! done although rows are lost, or be lost although rows are posted. So each shard has a copy of it, which is claimed before that
//! shard's rows and finished after them.
//!
//! The copies' names include the cluster, since a restore may deal them out to other shards. After one, the marker itself is
//! enough, as the `barrier` keeps it together with the rows.

use std::collections::BTreeMap;

use anyhow::ensure;
use types::ClusterId;

use super::barrier::MOST_TRIED_FOR_A_SHARD;
use super::marker::{Marked, Marker, Markers, locate};
use crate::bulk::Sender;

pub struct Standing {
    batch: Marker,
    /// One on each shard, unless there is only one shard.
    copies: Vec<Marker>,
    /// The batch's value if any of its markers has one. It is done if all are.
    pub marked: Option<Marked>,
    /// Whether any copy has been claimed, which comes last when a batch is begun.
    pub has_copies: bool,
}

impl Standing {
    pub fn read(batch: Marker, cluster: ClusterId, shards: u16, sender: &mut Sender) -> anyhow::Result<Self> {
        let own = sender.read(batch)?;
        let (copies, found): (Vec<_>, Vec<_>) =
            find_copies(batch, cluster, shards, sender)?.into_iter().unzip();
        let copy = found.iter().flatten().next().copied();
        let is_done = |marked: &Option<Marked>| marked.is_some_and(|marked| marked.is_done);
        let is_done = is_done(&own) && (copy.is_none() || found.iter().all(is_done));
        let marked = own.or(copy).map(|marked| Marked { is_done, ..marked });
        Ok(Self { batch, copies, marked, has_copies: copy.is_some() })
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
    cluster: ClusterId,
    shards: u16,
    sender: &mut Sender,
) -> anyhow::Result<Vec<(Marker, Option<Marked>)>> {
    let (series, shards, mut copies) = (format!("copy in {cluster}"), usize::from(shards), BTreeMap::new());
    let mut names = (0..MOST_TRIED_FOR_A_SHARD as usize * shards).map(|index| batch.word(&series, index));
    while shards > 1 && copies.len() < shards {
        let tried: Vec<_> = names.by_ref().take(2 * shards).collect();
        ensure!(!tried.is_empty(), "the cluster has fewer shards than its file says");
        for ((shard, marked), name) in locate(&tried, sender)?.into_iter().zip(tried) {
            copies.entry(shard).or_insert((name, marked));
        }
    }
    Ok(copies.into_values().collect())
}
