//! Where each shard's log is now. Positions on two shards say nothing of each other while their clocks are apart.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use types::{AccountId, Position, ShardId};

use crate::bulk::Sender;

/// After so many accounts for each shard that has been found, another would almost surely have shown.
const TRIES_FOR_A_SHARD: usize = 32;

/// An account of each shard, which need not be open. A gateway does not know which shard has an account, so they are found by trying.
#[derive(Debug)]
pub(super) struct Probes {
    accounts: Mutex<BTreeMap<ShardId, AccountId>>,
    /// The shards that have been looked for because an answer named them. A restore may have done away with those.
    sought: Mutex<BTreeSet<ShardId>>,
}

/// A position on each shard, after all that had been answered when it was read.
pub(super) struct Present(BTreeMap<ShardId, Position>);

impl Probes {
    pub fn find(sender: &mut Sender) -> anyhow::Result<Self> {
        Ok(Self { accounts: Mutex::new(find_accounts(sender)?), sought: Mutex::default() })
    }

    pub fn read(&self, sender: &mut Sender) -> anyhow::Result<Present> {
        loop {
            let accounts = self.accounts.lock().unwrap().clone();
            let present = Present(
                positions(accounts.values(), sender)?.into_iter().map(|it| (it.shard(), it)).collect(),
            );
            if present.0.keys().eq(accounts.keys()) {
                return Ok(present);
            }
            self.find_again(sender)?;
        }
    }

    /// Looks for the shards of these `answers`, if any may be a new child.
    pub fn notice(&self, answers: impl Iterator<Item = Position>, sender: &mut Sender) -> anyhow::Result<()> {
        let mut shards = BTreeSet::from_iter(answers.map(Position::shard));
        shards.retain(|shard| !self.accounts.lock().unwrap().contains_key(shard));
        shards.retain(|&shard| self.sought.lock().unwrap().insert(shard));
        if shards.is_empty() { Ok(()) } else { self.find_again(sender) }
    }

    fn find_again(&self, sender: &mut Sender) -> anyhow::Result<()> {
        find_accounts(sender).map(|found| *self.accounts.lock().unwrap() = found)
    }
}

pub(crate) fn find_accounts(sender: &mut Sender) -> anyhow::Result<BTreeMap<ShardId, AccountId>> {
    let (mut found, mut tried) = (BTreeMap::new(), 0);
    while let enough = TRIES_FOR_A_SHARD * found.len().max(1)
        && tried < enough
    {
        let accounts = Vec::from_iter((tried..enough).map(|number| AccountId(number as u64)));
        found.extend(positions(&accounts, sender)?.into_iter().map(Position::shard).zip(accounts));
        tried = enough;
    }
    Ok(found)
}

fn positions<'a>(
    accounts: impl IntoIterator<Item = &'a AccountId>,
    sender: &mut Sender,
) -> anyhow::Result<Vec<Position>> {
    let reads = sender.settle(accounts, |_| 0, |client, _, &it| client.balance(it))?;
    Ok(reads.into_iter().map(|read| read.decision.position).collect())
}

impl Present {
    /// Whether an answer had been given by then. A shard that a restore has done away with gave all its answers earlier, and a
    /// child that has only just shown is taken to follow the others' clocks.
    pub fn is_after(&self, answer: Position) -> bool {
        self.0.get(&answer.shard()).or_else(|| self.0.values().min()).is_some_and(|&now| answer < now)
    }
}
