//! Where each shard's log is now. Positions on two shards say nothing of each other while their clocks are apart.

use std::collections::BTreeMap;

use types::{AccountId, Position, ShardId};

use crate::bulk::Sender;

/// After so many accounts for each shard that has been found, another would almost surely have shown.
const TRIES_FOR_A_SHARD: usize = 32;

/// An account of each shard, which need not be open. A gateway does not know which shard has an account, so they are found by trying.
#[derive(Debug)]
pub(super) struct Probes(Vec<AccountId>);

/// A position on each shard, after all that had been answered when it was read.
pub(super) struct Present(BTreeMap<ShardId, Position>);

impl Probes {
    pub fn find(sender: &mut Sender) -> anyhow::Result<Self> {
        let (mut found, mut tried) = (BTreeMap::new(), 0);
        while let enough = TRIES_FOR_A_SHARD * found.len().max(1)
            && tried < enough
        {
            let accounts = Self((tried..enough).map(|number| AccountId(number as u64)).collect());
            found.extend(accounts.positions(sender)?.map(Position::shard).zip(accounts.0));
            tried = enough;
        }
        Ok(Self(found.into_values().collect()))
    }

    pub fn read(&self, sender: &mut Sender) -> anyhow::Result<Present> {
        Ok(Present(self.positions(sender)?.map(|it| (it.shard(), it)).collect()))
    }

    fn positions(&self, sender: &mut Sender) -> anyhow::Result<impl Iterator<Item = Position> + use<>> {
        let reads = sender.settle(&self.0, |_| 0, |client, _, &it| client.balance(it))?;
        Ok(reads.into_iter().map(|read| read.decision.position))
    }
}

impl Present {
    /// Whether an answer had been given by then. A shard that a restore has done away with gave all its answers earlier.
    pub fn is_after(&self, answer: Position) -> bool {
        self.0.get(&answer.shard()).or_else(|| self.0.values().min()).is_some_and(|&now| answer < now)
    }
}
