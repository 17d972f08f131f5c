//! `clockwork recover rebuild-record`.
//!
//! An epoch has one record. If the arbiter were given one that is older than some node has acted on, a second
//! record could be stored for that node's epoch, and two sets of members could each answer. So every node is
//! asked, and one that cannot say what it has seen stops the command. A record that the old arbiter stored but
//! no node learned of had no effect, and is safely forgotten. One may still be on its way to a node, though,
//! so the nodes are asked again once every call to the old arbiter must have ended.

use std::thread;

use anyhow::{Context, bail, ensure};
use config::{Backend, Cluster};
use node::admin;
use protocol::Stage;
use trust::Role;
use wire::{NodeId, NodeSet, Record};

use crate::cluster_file::{ClusterFile, names, select};
use crate::output::say;
use crate::survey::survey;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Go on without the word of these nodes. If one has seen a later epoch, its answers may be lost
    #[arg(long, value_name = "NODES", value_delimiter = ',')]
    risk_lost_answers_without: Vec<String>,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let cluster = &args.cluster.load()?;
    let excused = select(cluster, args.risk_lost_answers_without.iter().map(String::as_str))?;
    let mut arbiter = arbiter::connect(cluster, cluster.credentials_for(Role::Operator)?);
    if let Some(record) = arbiter.report()?.record {
        let remove = match cluster.arbiter.backend {
            Backend::BuiltIn(_) => "stop the arbiter, move its folder aside, start it".to_owned(),
            Backend::Etcd(_) => format!("delete etcd's key {}", arbiter::etcd::Key::of(cluster.id)),
        };
        bail!(
            "the arbiter has a record, of epoch {}; if the nodes have seen a later one, {remove} and run this again",
            record.epoch
        );
    }

    let ask_all = || survey(cluster.grid.nodes(), |node| newest_record(cluster, node));
    let first = ask_all();
    thread::sleep(2 * arbiter::CALL_TIMEOUT);
    let second = ask_all();
    for (node, answer) in &second {
        match answer {
            Ok(record) => say!("{} has seen epoch {}.", cluster.grid.name(*node), record.epoch),
            Err(error) => say!("{} cannot say what it has seen: {error}", cluster.grid.name(*node)),
        }
    }

    let silent: NodeSet =
        second.iter().filter(|(_, answer)| answer.is_err()).map(|&(node, _)| node).collect();
    let records: Vec<_> = first.into_iter().chain(second).filter_map(|(_, answer)| answer.ok()).collect();
    let newest = choose(&records)?;
    ensure!(
        (silent - excused).is_empty(),
        "nothing was changed, as {silent} may have answered in a later epoch than {}; start them with their \
         data, or make sure that they stay stopped and add --risk-lost-answers-without {silent}",
        newest.epoch,
        silent = names(cluster, silent)
    );
    arbiter.create(newest)?;
    say!("The arbiter has the record of epoch {} again.", newest.epoch);
    Ok(())
}

/// A node with an empty folder has no word to give, since it may have had a later record before it lost its disk.
fn newest_record(cluster: &Cluster, node: NodeId) -> anyhow::Result<Record> {
    let progress = admin::status(cluster, node)?.status.progress;
    let record = admin::record(cluster, node)?;
    let is_reading = progress.is_some_and(|progress| progress.stage == Stage::Recovering);
    ensure!(!is_reading, "it is still reading its disk");
    record.context("its folder is empty or damaged")
}

fn choose(records: &[Record]) -> anyhow::Result<&Record> {
    let newest = records.iter().max_by_key(|record| record.epoch);
    let newest = newest.context(
        "no node has a record; start the nodes, or for a new cluster run `clockwork init --record`",
    )?;
    ensure!(
        records.iter().all(|record| record.epoch < newest.epoch || record == newest),
        "the nodes have different records of epoch {}; compare their folders with `clockwork inspect`, and \
         stop the nodes whose history is to be given up",
        newest.epoch
    );
    Ok(newest)
}
