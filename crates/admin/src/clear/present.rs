//! Where each shard's log is now. Positions on two shards say nothing of each other while their clocks are apart.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use types::{AccountId, BucketId, Buckets, Lineage, Position, ShardId};

use crate::bulk::Sender;

/// So many accounts are tried at first.
const FIRST_TRIES: u64 = 32;
/// By then the smallest shard that splits can leave has been missed with a chance of e^-32.
const MOST_TRIES: u64 = 32 * (BucketId::COUNT / Buckets::FEWEST) as u64;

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

/// Tries accounts until the shards that have answered have every bucket. Before rules 11 they do not tell theirs.
pub(crate) fn find_accounts(sender: &mut Sender) -> anyhow::Result<BTreeMap<ShardId, AccountId>> {
    let (mut found, mut buckets, mut tried) = (BTreeMap::new(), BTreeMap::new(), 0);
    while !has_every_bucket(&buckets) && tried < MOST_TRIES {
        let accounts = Vec::from_iter((tried..(2 * tried).max(FIRST_TRIES)).map(AccountId));
        let reads = sender.settle(
            &accounts,
            |_| 0,
            |client, _, &it| client.send(Lineage::request_with_buckets(it)),
        )?;
        for (read, &account) in reads.iter().zip(&accounts) {
            let shard = read.decision.position.shard();
            found.insert(shard, account);
            buckets.extend(Lineage::buckets_in(read.decision.balance).map(|it| (shard, it)));
        }
        tried += accounts.len() as u64;
    }
    Ok(found)
}

/// The ranges overlap if a shard has been split between two reads.
fn has_every_bucket(buckets: &BTreeMap<ShardId, Buckets>) -> bool {
    let ranges = BTreeSet::from_iter(buckets.values().map(|it| (it.first, it.end)));
    let reach =
        ranges.iter().try_fold(BucketId(0), |reach, &(first, end)| (first <= reach).then(|| reach.max(end)));
    reach == Some(Buckets::ALL.end)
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
