//! What a scenario needs to split shards, and to strike at each step of that.

use std::fs::{self, File};
use std::process::Child;

use anyhow::{Result, ensure};
use server::admin::Shards;
use types::ShardId;

use super::{Harness, Release};
use crate::spawner;

/// A run of `clockwork shard split`. Dropping it kills the command.
pub struct Splitting(Child);

impl Drop for Splitting {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

const LOG: &str = "split.log";

impl Harness {
    /// Starts `clockwork shard split` with this `option`, and does not wait for it.
    pub fn begin_split(&mut self, option: &str) -> Result<Splitting> {
        self.note(format_args!("the operator runs `clockwork shard split {option}`"));
        let (mut command, log) =
            (spawner::command(self.program(Release::New)), File::create(self.folder.join(LOG))?);
        command.args(["shard", "split", option, "--cluster"]).arg(self.local.file());
        command.stdout(log.try_clone()?).stderr(log);
        Ok(Splitting(spawner::spawn(command)?))
    }

    /// Whether the command has ended. It must not have failed.
    pub fn has_split(&mut self, command: &mut Splitting) -> Result<bool> {
        let Some(exit) = command.0.try_wait()? else { return Ok(false) };
        ensure!(exit.success(), "the split failed: {}", fs::read_to_string(self.folder.join(LOG))?);
        Ok(true)
    }

    /// Waits until the command has succeeded, and demands that there are then so many shards.
    pub fn expect_shards(&mut self, mut command: Splitting, count: usize) -> Result<()> {
        self.wait("the split has ended", |harness| harness.has_split(&mut command))?;
        let shards = Shards::learn(self.cluster())?.ids();
        ensure!(shards.len() == count, "the shards are {shards:?}, and should be {count}");
        self.note(format_args!("there are {count} shards"));
        Ok(())
    }

    /// Both in one.
    pub fn split(&mut self, option: &str, count: usize) -> Result<()> {
        let command = self.begin_split(option)?;
        self.expect_shards(command, count)
    }

    /// Waits until `shard` prepares a split. Returns the names of the spares that copy it.
    pub fn wait_until_splitting(&mut self, shard: u16) -> Result<Vec<String>> {
        let shard = ShardId(shard);
        let recruits = self.wait_for("a split is prepared", |harness| {
            Ok(harness.configuration_of(shard).map(|it| it.split_recruits()).filter(|it| !it.is_empty()))
        })?;
        Ok(recruits.iter().map(|it| it.process_name(shard)).collect())
    }

    /// Waits until the voters have a split of `shard`. Returns the names of the child's first members.
    pub fn wait_until_split_is_decided(&mut self, shard: u16) -> Result<Vec<String>> {
        let child = self.wait_for("a split is decided", |harness| {
            Ok(harness.configuration_of(ShardId(shard)).and_then(|mut it| it.children.pop()))
        })?;
        Ok(child.members.keys().map(|it| it.process_name(child.shard)).collect())
    }
}
