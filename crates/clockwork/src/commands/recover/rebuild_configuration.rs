//! `clockwork recover rebuild-configuration`. [`protocol::recover::rebuild_configuration`] decides, and says why that
//! is safe.

use anyhow::{anyhow, bail};
use config::{Backend, Cluster};
use protocol::recover::{RebuildRefusal, Testimonies, rebuild_configuration};
use server::admin;
use tls::Role;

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
    if let Some(configuration) = arbiter.report()?.configuration {
        let remove = match cluster.arbiter.backend {
            Backend::BuiltIn(_) => "stop the arbiter, move its folder aside, start it".to_owned(),
            Backend::Etcd(_) => format!("delete etcd's key {}", arbiter::etcd::Key::of(cluster.id)),
        };
        bail!(
            "the arbiter has a configuration, of epoch {}; if the nodes have seen a later one, {remove} and run this again",
            configuration.epoch
        );
    }

    // Only now that the old configuration is known to be gone can no node come by a later one than it testifies to.
    let testimonies = ask_every_node(cluster);
    let newest = rebuild_configuration(cluster.grid.nodes(), excused, &testimonies)
        .map_err(|why| explain(cluster, why))?;
    arbiter.create(newest)?;
    say!("The arbiter has the configuration of epoch {} again.", newest.epoch);
    Ok(())
}

fn ask_every_node(cluster: &Cluster) -> Testimonies {
    let answers = survey(cluster.grid.nodes(), |node| admin::testify(cluster, node));
    for (node, answer) in &answers {
        let name = cluster.grid.name(*node);
        match answer.as_ref().map(|testimony| testimony.vouched_configuration()) {
            Ok(Ok(configuration)) => say!("{name} has seen epoch {}.", configuration.epoch),
            Ok(Err(why)) => say!("{name} cannot say what it has seen: {why}"),
            Err(error) => say!("{name} cannot say what it has seen: {error}"),
        }
    }
    answers.into_iter().filter_map(|(node, answer)| Some((node, answer.ok()?))).collect()
}

fn explain(cluster: &Cluster, refusal: RebuildRefusal) -> anyhow::Error {
    match refusal {
        RebuildRefusal::NoConfiguration => anyhow!(
            "no node has a configuration; start the nodes, or for a new cluster run `clockwork init --configuration`"
        ),
        RebuildRefusal::Forked(epoch) => anyhow!(
            "the nodes have different configurations of epoch {epoch}; compare their folders with `clockwork inspect`, \
             and stop the nodes whose history is to be given up"
        ),
        RebuildRefusal::Unheard { nodes, newest } if !(nodes - cluster.grid.nodes()).is_empty() => anyhow!(
            "nothing was changed, as epoch {newest} has members that this cluster file lacks; use the file that \
             the nodes have"
        ),
        RebuildRefusal::Unheard { nodes, newest } => anyhow!(
            "nothing was changed, as {silent} may have answered in a later epoch than {newest}; start them with \
             their data, or make sure that they stay stopped and add --risk-lost-answers-without {silent}",
            silent = names(cluster, nodes)
        ),
    }
}
