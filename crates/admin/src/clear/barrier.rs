//! Putting requests to different shards in order, whatever the shards' clocks say.
//!
//! A backup ends at one slot on every shard, and a shard whose clock is behind gives a later request an earlier slot. So
//! a backup could have a row without the marker that was claimed before it, or a finished marker without its rows. But
//! within a shard the slots only rise. Once each shard has answered a read in or after the latest slot of the requests so
//! far, no backup can have a later request and lack one of those.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use types::{AccountId, Position, ShardId, Slot};

use crate::bulk::Sender;

const BETWEEN_READS: Duration = Duration::from_millis(2);
const TIMEOUT: Duration = Duration::from_secs(60);
/// So many accounts for each shard all but surely include one of every shard.
pub const MOST_TRIED_FOR_A_SHARD: u64 = 64;

#[derive(Debug)]
pub struct Barrier {
    shards: u16,
    /// An account of each shard. It need not exist, since `unknown_account` has a position too.
    probes: BTreeMap<ShardId, AccountId>,
}

impl Barrier {
    pub fn new(shards: u16) -> Self {
        Self { shards, probes: BTreeMap::new() }
    }

    /// Waits until every shard has come as far as the requests of `sender`. Returns how long that took beyond one read.
    pub fn pass(&mut self, sender: &mut Sender) -> anyhow::Result<Duration> {
        if self.shards == 1 {
            return Ok(Duration::ZERO);
        }
        let slot = sender.latest_slot();
        let mut behind = those_before(slot, self.probes(sender)?, sender)?;
        let began = Instant::now();
        while !behind.is_empty() {
            ensure!(
                began.elapsed() < TIMEOUT,
                "the shards' clocks are over {TIMEOUT:?} apart; see `clockwork status`, and run this again"
            );
            thread::sleep(BETWEEN_READS.max(began.elapsed() / 16));
            behind = those_before(slot, behind, sender)?;
        }
        Ok(began.elapsed())
    }

    /// A slot that every shard has reached, and that no earlier answer is after.
    pub fn present_slot(&mut self, sender: &mut Sender) -> anyhow::Result<Slot> {
        read(&self.probes(sender)?, sender)?;
        let slot = sender.latest_slot();
        self.pass(sender).map(|_| slot)
    }

    /// How far each shard has come, with an account of it.
    pub fn positions(&mut self, sender: &mut Sender) -> anyhow::Result<Vec<(AccountId, Position)>> {
        let probes = self.probes(sender)?;
        Ok(probes.iter().copied().zip(read(&probes, sender)?).collect())
    }

    /// An account of each shard.
    pub fn probes(&mut self, sender: &mut Sender) -> anyhow::Result<Vec<AccountId>> {
        self.find_probes(sender).map(|()| self.probes.values().copied().collect())
    }

    /// Only the nodes know which shard has an account, but each answer's position says so.
    fn find_probes(&mut self, sender: &mut Sender) -> anyhow::Result<()> {
        let (shards, mut numbers) =
            (usize::from(self.shards), 0..MOST_TRIED_FOR_A_SHARD * u64::from(self.shards));
        while self.probes.len() < shards {
            let accounts: Vec<_> = numbers.by_ref().take(shards).map(AccountId).collect();
            ensure!(!accounts.is_empty(), "the cluster has fewer shards than its file says");
            for (position, account) in read(&accounts, sender)?.into_iter().zip(accounts) {
                self.probes.insert(position.shard(), account);
            }
        }
        Ok(())
    }
}

fn those_before(slot: Slot, probes: Vec<AccountId>, sender: &mut Sender) -> anyhow::Result<Vec<AccountId>> {
    let positions = read(&probes, sender)?.into_iter().zip(probes);
    Ok(positions.filter(|(position, _)| position.slot < slot).map(|(_, probe)| probe).collect())
}

fn read(accounts: &[AccountId], sender: &mut Sender) -> anyhow::Result<Vec<Position>> {
    let reads = sender.settle(accounts, |_| 0, |client, _, &account| client.balance(account))?;
    Ok(reads.into_iter().map(|read| read.decision.position).collect())
}
