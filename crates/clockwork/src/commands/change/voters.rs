//! `clockwork voter`, and the voters' part in `restart` and `wait`.
//!
//! A voter that runs has itself named in every record. So adding or replacing one changes only the cluster file, and what needs
//! care is never to stop a voter that the quorum depends on.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use arbiter::{Arbiter, Ending, VoterState};
use config::{Cluster, Draft, VoterConfig};
use protocol::change::Change;
use serde_json::json;
use tls::Role;

use super::harm::expect_harmless;
use super::layout::{NewHost, load_alone, write};
use super::output_mode::OutputMode;
use super::wait::Timeout;
use crate::cluster_file::ClusterFile;
use crate::hosts::{addresses_on, first_free_port, for_voter};

const MISSED_WITHIN: Duration = Duration::from_secs(4);

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Put one more voter in the cluster file
    Add(PlaceArgs),
    /// Stop a voter if it runs, and give it another host in the cluster file. It starts there on an empty folder
    Replace {
        /// Such as arbiter1. It may be running, or gone for good
        name: String,
        #[command(flatten)]
        place: PlaceArgs,
    },
    /// Stop a voter if it runs, and take it out of the records and the cluster file
    Remove {
        /// Such as arbiter1. It may be running, or gone for good
        name: String,
        #[command(flatten)]
        cluster: ClusterFile,
        #[command(flatten)]
        output_mode: OutputMode,
    },
}

#[derive(Debug, clap::Args)]
pub struct PlaceArgs {
    #[command(flatten)]
    cluster: ClusterFile,
    #[command(flatten)]
    host: NewHost,
    /// Its port there. Its metrics are four above [default: the first of 7400, 7410, ... that the file leaves free]
    #[arg(long)]
    port: Option<u16>,
    #[command(flatten)]
    output_mode: OutputMode,
}

pub fn run(command: &Command) -> anyhow::Result<()> {
    match command {
        Command::Add(place) => add(place),
        Command::Replace { name, place } => replace(name, place),
        Command::Remove { name, cluster, output_mode } => remove(name, cluster, *output_mode),
    }
}

fn add(place: &PlaceArgs) -> anyhow::Result<()> {
    let (_lock, before) = load_alone(&place.cluster)?;
    let last = before.voters.last().expect("a cluster has a voter");
    let number = last.number.checked_add(1).context("no voter's number is left above arbiter255")?;
    let mut draft = place.draft(&before, number)?;
    // A lone voter's folder has no number for another's to follow.
    if before.voters.len() > 1 {
        draft = draft.with_folder_like(&config::voter_name(number), &last.name);
    }
    place.finish(&draft, number)
}

fn replace(name: &str, place: &PlaceArgs) -> anyhow::Result<()> {
    let (_lock, before) = load_alone(&place.cluster)?;
    let voter = before.find_voter(Some(name))?;
    let draft = place.draft(&before, voter.number)?;
    draft.check(&place.cluster.path)?;
    expect_spared(&before, Change::ReplaceVoter(voter.number))?;
    stop(&mut connect(&before)?, voter, place.output_mode)?;
    place.finish(&draft, voter.number)
}

fn remove(name: &str, file: &ClusterFile, output_mode: OutputMode) -> anyhow::Result<()> {
    let (_lock, before) = load_alone(file)?;
    let voter = before.find_voter(Some(name))?;
    let fewest = config::fewest_voters(before.grid.replicas.max(2));
    ensure!(
        before.voters.len() > fewest.into(),
        "nothing was changed, as this cluster needs {fewest} voters; add another first, or use `clockwork voter replace`"
    );
    Draft::read(&file.path)?.without_node(name).check(&file.path)?;
    expect_spared(&before, Change::RemoveVoter(voter.number))?;
    let mut arbiter = connect(&before)?;
    stop(&mut arbiter, voter, output_mode)?;
    arbiter.remove_voter(voter.number).with_context(|| format!("{name} is stopped, but was not removed"))?;
    write(&Draft::read(&file.path)?.without_node(name), file, output_mode)?;
    output_mode.report(&json!({ "removed": name }));
    output_mode.say(
        "Copy the cluster file to every host, and run `clockwork wait`. Until then the voter has a seat again if it starts. Nothing \
         needs a restart, and its folder can be erased.",
    );
    Ok(())
}

impl PlaceArgs {
    fn draft(&self, cluster: &Cluster, number: u8) -> anyhow::Result<Draft> {
        let host = &*self.host.host;
        let addresses =
            addresses_on([host], self.port.unwrap_or_else(|| first_free_port(cluster, host, None)))?;
        let draft = Draft::read(&self.cluster.path)?.with_voter(number, &for_voter(&addresses[0]));
        self.host.place(cluster, &config::voter_name(number), draft)
    }

    fn finish(&self, draft: &Draft, number: u8) -> anyhow::Result<()> {
        write(draft, &self.cluster, self.output_mode)?;
        let (name, host, file) = (config::voter_name(number), &self.host.host, self.cluster.path.display());
        self.output_mode.report(&json!({ "start": [{ "name": name, "host": host }] }));
        self.output_mode.say(format!(
            "Copy the cluster file to every host. Give {host} authorities.pem, revoked.pem and holders/arbiter.pem as well, and \
             run there:\n\n  clockwork arbiter --name {name} --cluster {file}\n\n`clockwork wait` ends when it serves. Change no \
             other voter until then."
        ));
        Ok(())
    }
}

/// It takes the voters a few surveys to say that they miss one.
fn expect_spared(cluster: &Cluster, change: Change) -> anyhow::Result<()> {
    Timeout::of(MISSED_WITHIN).until(|| expect_harmless(cluster, change).map(drop))
}

fn connect(cluster: &Cluster) -> anyhow::Result<Arbiter> {
    Ok(arbiter::connect(cluster, cluster.credentials_for(Role::Operator)?))
}

/// Ends `voter`, unless it is down already.
fn stop(arbiter: &mut Arbiter, voter: &VoterConfig, output_mode: OutputMode) -> anyhow::Result<()> {
    let (name, all) = (&voter.name, arbiter.survey());
    if all.iter().any(|it| it.number == voter.number && it.state == VoterState::Down) {
        output_mode.say(format!("{name} does not answer. See that its old process stays off."));
        return Ok(());
    }
    arbiter.stop_voter(voter.number, Ending::Exit)?;
    output_mode.say(format!("Stopped {name}."));
    Ok(())
}

/// Whether every record names every voter of the cluster file, and no other.
pub fn expect_all_serve(cluster: &Cluster) -> anyhow::Result<()> {
    let all = connect(cluster)?.survey();
    if let Some(name) = arbiter::unlisted_voters(&all).pop_first().map(config::voter_name) {
        anyhow::bail!(
            "the voters still count on {name}, which this cluster file lacks; see `clockwork status`"
        );
    }
    for voter in all {
        let (name, state) = (config::voter_name(voter.number), voter.state.name());
        ensure!(voter.state == VoterState::Serving, "{name} is {state}; see `clockwork status`");
    }
    Ok(())
}

/// A voter that has restarted may be behind until every record names it, so none restarts unless all are named.
pub fn restart(
    cluster: &Cluster,
    voter: &VoterConfig,
    timeout: Timeout,
    output_mode: OutputMode,
) -> anyhow::Result<()> {
    if let Err(obstacle) = expect_all_serve(cluster) {
        output_mode.say(format!("Waiting until every voter serves: {obstacle}"));
        timeout.until(|| expect_all_serve(cluster))?;
    }
    let (mut arbiter, started) = (connect(cluster)?, Instant::now());
    arbiter.stop_voter(voter.number, Ending::Restart)?;
    arbiter.wait_until_named(&[voter.number], timeout.duration())?;
    let seconds = started.elapsed().as_secs_f64();
    let version = arbiter.survey().into_iter().find(|it| it.number == voter.number).and_then(|it| it.release);
    let version = version.context("it has stopped again")?;
    output_mode.say(format!("{} serves again after {seconds:.1} s, with version {version}.", voter.name));
    output_mode.report(&json!({ "restarted": voter.name, "seconds": seconds, "version": version }));
    Ok(())
}
