//! Who runs which release.

use std::collections::BTreeSet;
use std::thread;

use arbiter::Arbiter;
use config::{Cluster, EdgeConfig};
use serde::Serialize;
use server::admin::{self, AdminError};
use types::{Configuration, NodeSet, ShardId, Version, VersionState, Versions};

use crate::commands::status::edge_release;
use crate::survey::survey_patiently;
use crate::time_gaps::TimeGaps;

/// What kind of program something is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Voter,
    /// A node or a spare.
    Node,
    Router,
    Edge,
    /// An archiver, a backup, an edge or a reader of the feed that has called a node. Only those of an older release than the nodes are known.
    Reader,
}

/// One process, and what it runs.
#[derive(Clone, Debug, Serialize)]
pub struct Program {
    pub name: String,
    pub kind: Kind,
    pub release: Option<String>,
    /// The newest version that it speaks, unless it is down.
    pub newest_version: Option<Version>,
    /// The version that it knows to be in use.
    pub version_in_use: Option<Version>,
    /// Whether the cluster relies on its disk.
    pub disk_counts: bool,
}

impl Program {
    /// Why the cluster cannot be raised to `target` as far as this process goes, and what to do.
    ///
    /// One that is down and has nothing that is needed holds nothing up. If it returns with an old program, that refuses to start.
    pub fn obstacle(&self, target: Version) -> Option<String> {
        let (name, release) = (&self.name, Versions::release());
        match self.newest_version {
            Some(newest) if newest < target => Some(format!(
                "{name} speaks no later version than {newest}; restart it with release {release}"
            )),
            None if self.disk_counts => Some(format!(
                "{name} does not answer, and its disk still counts; start it with release {release}, or replace it"
            )),
            _ => None,
        }
    }
}

/// What every process runs.
pub struct Releases {
    pub programs: Vec<Program>,
    /// Each shard's.
    pub configurations: Vec<Configuration>,
    /// The earliest state of the cluster's record that a voter had, before any other process was asked.
    pub stored_by_all: Option<VersionState>,
    /// The shards whose clocks are in dispute. New rules must not begin at such a time, as they tell old purchases by it.
    time_gaps: BTreeSet<ShardId>,
}

impl Releases {
    /// The order matters (Rule U1). A process that starts after it was asked hears at least `stored_by_all` from any voter. And
    /// one that was silent but has become a member since is in the configurations.
    pub fn survey(cluster: &Cluster, arbiter: &mut Arbiter) -> anyhow::Result<Self> {
        let voters = arbiter.survey();
        let stored_by_all = voters.iter().map(|it| it.versions).min().flatten();
        let (processes, edges) = thread::scope(|scope| {
            let edges: Vec<_> = cluster.edges.iter().map(|edge| scope.spawn(|| of_edge(edge))).collect();
            let ask = |process, timeout| admin::release(cluster, process, timeout);
            let processes = survey_patiently(cluster.grid.processes(), ask);
            (
                processes,
                edges
                    .into_iter()
                    .map(|it| it.join().expect("asking an edge does not panic"))
                    .collect::<Vec<_>>(),
            )
        });
        let reports = arbiter.report_all()?;
        let configurations: Vec<_> = reports.into_iter().filter_map(|it| it.configuration).collect();
        let counted = counted_disks(cluster, &configurations);

        let mut programs = Vec::new();
        programs.extend(voters.into_iter().map(|it| Program {
            name: config::voter_name(it.number),
            kind: Kind::Voter,
            release: it.release,
            newest_version: it.speaks.map(|it| it.newest),
            version_in_use: it.versions.map(|it| it.version_in_use),
            disk_counts: true,
        }));
        let mut readers = BTreeSet::new();
        for (process, found) in processes {
            let (release, speaks, version_in_use) = match found {
                Ok(it) => {
                    readers.extend(it.older_readers);
                    (Some(it.name), Some(it.speaks), it.in_use)
                }
                Err(AdminError::OtherVersion { mismatch, .. }) => (None, Some(mismatch.theirs), None),
                Err(_) => (None, None, None),
            };
            programs.push(Program {
                name: cluster.grid.name(process),
                kind: if process.is_router() { Kind::Router } else { Kind::Node },
                release,
                newest_version: speaks.map(|it| it.newest),
                version_in_use,
                disk_counts: counted.contains(process),
            });
        }
        programs.extend(edges);
        programs.extend(readers.into_iter().map(|it| Program {
            name: format!("{} (reading from {})", it.name, it.host),
            kind: Kind::Reader,
            release: None,
            newest_version: Some(it.speaks.newest),
            version_in_use: None,
            disk_counts: false,
        }));
        let is_behind = stored_by_all.is_none_or(|it| it.version_in_use < Version::CURRENT);
        let time_gaps = if is_behind { TimeGaps::survey(cluster).shards() } else { BTreeSet::new() };
        Ok(Self { programs, configurations, stored_by_all, time_gaps })
    }

    /// Each process that cannot follow to `target`, and why.
    pub fn obstacles(&self, target: Version) -> Vec<(Kind, String)> {
        let gaps = self.time_gaps.iter().map(|ShardId(shard)| {
            (
                Kind::Node,
                format!(
                    "the ledger time of shard {shard} is not that of its wall clocks; see `clockwork status`"
                ),
            )
        });
        self.programs.iter().filter_map(|it| Some((it.kind, it.obstacle(target)?))).chain(gaps).collect()
    }
}

fn of_edge(edge: &EdgeConfig) -> Program {
    let (release, newest_version) = edge_release(edge).unzip();
    Program {
        name: edge.name.clone(),
        kind: Kind::Edge,
        release,
        newest_version,
        version_in_use: None,
        disk_counts: false,
    }
}

/// The disks that a shard relies on, and whoever has a place or is recruited for one.
fn counted_disks(cluster: &Cluster, configurations: &[Configuration]) -> NodeSet {
    let grid = cluster.grid;
    let of_shard =
        |it: &Configuration| grid.nodes_of(it.shard, it.relied_on() | it.roster(grid.replicas)).iter();
    configurations.iter().flat_map(of_shard).collect()
}
