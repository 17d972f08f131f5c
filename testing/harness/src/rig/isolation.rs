//! Showing that one shard's trouble stays its own.

use anyhow::{Result, ensure};
use check::{Class, HistoryFile, Record};
use types::{AccountId, Epoch, ShardId};

use super::Harness;

/// How the other shards stood before one was put in trouble.
pub struct Bystanders {
    troubled: ShardId,
    /// Each of their nodes' epoch, and how many epochs it had sealed.
    epochs: Vec<(String, Epoch, u64)>,
}

impl Harness {
    /// The shard that has this account.
    pub fn shard_for(&self, account: u64) -> u16 {
        self.shard_map().shard_for(AccountId(account)).0
    }

    /// Notes how every shard but `troubled` stands, for [`Harness::expect_bystanders_undisturbed`].
    pub fn bystanders_of(&mut self, troubled: u16) -> Result<Bystanders> {
        let (grid, troubled) = (self.cluster().grid, ShardId(troubled));
        let epochs = (grid.nodes() - grid.home_nodes(troubled)).iter().map(|node| {
            let status = self.status(&grid.name(node))?;
            Ok((grid.name(node), status.epoch, status.counters.seals))
        });
        Ok(Bystanders { troubled, epochs: epochs.collect::<Result<_>>()? })
    }

    /// Waits until each of them has decided a read, and the load has had a second's worth of requests decided.
    pub fn expect_bystanders_to_serve(&mut self, bystanders: &Bystanders) -> Result<()> {
        let mut accounts = self.sentinels();
        accounts.retain(|&account| self.shard_map().shard_for(account) != bystanders.troubled);
        self.decide_all("the other shards decide", &accounts, |client, &account| client.balance(account))?;
        let enough = self.counts().decided + u64::from(self.workload.rate);
        self.wait("the other shards serve the load", |harness| Ok(harness.counts().decided >= enough))?;
        self.note("the other shards serve");
        Ok(())
    }

    /// Heals everything, and demands that none of them has sealed an epoch, or refused or left unknown any request of the
    /// load.
    pub fn expect_bystanders_undisturbed(&mut self, before: &Bystanders) -> Result<()> {
        self.heal()?;
        self.wait_until_all_serve()?;
        self.expect_service()?;
        let now = self.bystanders_of(before.troubled.0)?.epochs;
        ensure!(now == before.epochs, "other shards changed epoch: {:?} became {now:?}", before.epochs);

        self.stop_load()?;
        let (files, shard_map) = (self.history_files()?, self.shard_map());
        let records = files.iter().flat_map(HistoryFile::records);
        let missed = records.filter(|it| it.phase == Record::LOAD && it.class() != Class::Decided);
        let (own, others): (Vec<&Record>, Vec<_>) =
            missed.partition(|record| shard_map.shard_for(AccountId(record.account)) == before.troubled);
        ensure!(
            others.is_empty(),
            "{} requests of other shards were not decided, such as {}",
            others.len(),
            others[0]
        );
        self.note(format_args!(
            "{} requests were not decided, all of shard {}",
            own.len(),
            before.troubled.0
        ));
        self.start_load()
    }
}
