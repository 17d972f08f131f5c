//! `clockwork drain`.
//!
//! The checks here only make for an early and clear refusal. The nodes decide again as they change epoch.

use anyhow::{Context, ensure};
use config::Cluster;
use serde_json::json;
use server::admin::{self, AdminError, Afterward};
use tls::Role;
use types::{NodeSet, Record};

use super::voice::{Voice, name_list};
use super::wait::Patience;
use crate::cluster_file::{ClusterFile, names, select};
use crate::survey::survey;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Such as r1s0, or r1 for a whole replica
    #[arg(required = true, value_delimiter = ',')]
    nodes: Vec<String>,
    #[command(flatten)]
    patience: Patience,
    #[command(flatten)]
    voice: Voice,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let cluster = args.cluster.load()?;
    let nodes = select(&cluster, args.nodes.iter().map(String::as_str))?;
    drain(&cluster, nodes, args.patience, args.voice)?;
    args.voice.report(&json!({ "drained": name_list(&cluster, nodes) }));
    Ok(())
}

/// Returns once `nodes` are no members and no longer answer. One that was down and left out already will do.
pub fn drain(cluster: &Cluster, nodes: NodeSet, patience: Patience, voice: Voice) -> anyhow::Result<()> {
    let members = expect_spare(cluster, nodes)?.member_set();
    for (node, outcome) in survey(nodes, |node| admin::drain(cluster, node, Afterward::Exit)) {
        match outcome {
            Err(AdminError::Unreachable { .. }) if !members.contains(node) => {}
            Err(error @ AdminError::Unreachable { .. }) => {
                anyhow::bail!("{error}; if it has failed, run this again once the others have left it out")
            }
            outcome => outcome?,
        }
    }
    patience.until(|| {
        for (node, report) in survey(nodes, |node| admin::status(cluster, node)) {
            let Some(stage) = report.ok().and_then(|report| report.status.drain) else { continue };
            anyhow::bail!("{} is still draining: {stage}", cluster.grid.name(node));
        }
        let left = read_record(cluster)?.member_set() & nodes;
        ensure!(left.is_empty(), "the record still names {}", names(cluster, left));
        Ok(())
    })?;
    voice.say(format!("Drained {}.", names(cluster, nodes)));
    Ok(())
}

/// The record, if each shard of `nodes` has enough other members.
pub fn expect_spare(cluster: &Cluster, nodes: NodeSet) -> anyhow::Result<Record> {
    let record = read_record(cluster)?;
    for node in (nodes & record.member_set()).iter() {
        let (shard, least) = (cluster.grid.shard_of(node), record.settings.min_copies);
        let left = ((record.member_set() - nodes) & cluster.grid.copies_of(shard)).len();
        ensure!(
            left >= least.into(),
            "without {}, shard {} would have {left} copies and needs {least}; nothing was changed, so bring back \
             another copy first, or add a replica",
            names(cluster, nodes),
            shard.0
        );
    }
    Ok(record)
}

pub fn read_record(cluster: &Cluster) -> anyhow::Result<Record> {
    let report = arbiter::connect(cluster, cluster.credentials_for(Role::Operator)?).report();
    let report = report.context("no node can hand over without the arbiter")?;
    report.record.context("the arbiter has no record; see `clockwork status`")
}
