//! How far the search goes.

use std::fmt;
use std::str::FromStr;

use types::{Configuration, Grid, ReplicaSet};

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    /// Of the one shard. Shards share nothing that a change of epoch touches.
    pub replicas: u8,
    /// Over all epochs, those that are cut off included.
    pub entries: u8,
    /// The last epoch. The search begins in epoch 1, with every node a member.
    pub epochs: u8,
    /// New incarnations, for whatever reason.
    pub restarts: u8,
    /// How many of those may begin with a disk that is empty, rolled back or given up.
    pub bad_disks: u8,
    /// Stands in for [`Configuration::ENDED_KEPT`], which no search could reach.
    pub cuts_kept: u8,
    /// How many times a reader of the feed may ask how far the shard has got: 0 or 1.
    pub reads: u8,
    /// The step that an operator may take, once.
    pub recover: Option<Recovery>,
}

/// A command of `clockwork recover`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recovery {
    AcceptLoss,
    /// The arbiter may lose its configuration.
    RebuildConfiguration,
}

impl Bounds {
    pub fn replicas(self) -> ReplicaSet {
        Grid::new(self.replicas, 1).replica_ids()
    }
}

impl FromStr for Bounds {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let number = |text: &str| text.parse::<u8>().map_err(|_| format!("`{text}` is not a small number"));
        let cuts_kept = Configuration::ENDED_KEPT as u8;
        let mut bounds = Self {
            replicas: 2,
            reads: 0,
            entries: 2,
            epochs: 2,
            restarts: 0,
            bad_disks: 0,
            cuts_kept,
            recover: None,
        };
        for field in text.split(',') {
            match field.split_once('=') {
                Some(("replicas", value)) => bounds.replicas = number(value)?,
                Some(("reads", value)) => bounds.reads = number(value)?,
                Some(("entries", value)) => bounds.entries = number(value)?,
                Some(("epochs", value)) => bounds.epochs = number(value)?,
                Some(("restarts", value)) => bounds.restarts = number(value)?,
                Some(("bad_disks", value)) => bounds.bad_disks = number(value)?,
                Some(("cuts_kept", value)) => bounds.cuts_kept = number(value)?,
                Some(("recover", "accept-loss")) => bounds.recover = Some(Recovery::AcceptLoss),
                Some(("recover", "rebuild-configuration")) => {
                    bounds.recover = Some(Recovery::RebuildConfiguration)
                }
                _ => return Err(format!("`{field}` is no bound; --help lists them")),
            }
        }
        if !(1..=Grid::MAX_REPLICAS).contains(&bounds.replicas.into())
            || bounds.reads > 1
            || bounds.cuts_kept == 0
        {
            return Err("have 1 to 8 replicas and at most one read, and keep at least one cut".to_owned());
        }
        Ok(bounds)
    }
}

impl fmt::Display for Bounds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { replicas, reads, entries, epochs, restarts, bad_disks, cuts_kept, .. } = self;
        write!(f, "replicas={replicas},entries={entries},epochs={epochs},restarts={restarts},")?;
        write!(f, "bad_disks={bad_disks},cuts_kept={cuts_kept},reads={reads}")?;
        f.write_str(match self.recover {
            None => "",
            Some(Recovery::AcceptLoss) => ",recover=accept-loss",
            Some(Recovery::RebuildConfiguration) => ",recover=rebuild-configuration",
        })
    }
}
