//! What `status` says of the voters, and of the arbiter that they make together.

use std::thread;

use arbiter::{VoterState, VoterStatus};
use config::{Cluster, VoterConfig};
use serde_json::{Value, json};
use server::admin::{self, Shards};
use tls::Credentials;

use super::Overview;

/// What the voters have recorded, and what each says of itself.
///
/// On a busy machine, dialling them can use up the time of the first read. So if that fails although most voters serve, it is
/// made again. Voters that are down cost no more time.
pub(super) fn ask(cluster: &Cluster, operator: &Credentials) -> (Shards, Vec<VoterStatus>) {
    let mut arbiter = arbiter::connect(cluster, operator.clone());
    let (known, voters) = thread::scope(|scope| {
        let voters = scope.spawn(|| arbiter::connect(cluster, operator.clone()).survey());
        (Shards::learn_from(cluster, &mut arbiter), voters.join().expect("asking the voters does not panic"))
    });
    let serving = voters.iter().filter(|it| it.state == VoterState::Serving).count();
    let is_doubted = known.recorded.is_err() && 2 * serving > voters.len();
    (if is_doubted { Shards::learn_from(cluster, &mut arbiter) } else { known }, voters)
}

impl Overview<'_> {
    /// Whether a quorum has shown every shard's configuration, so that any shard could fail over.
    pub(super) fn has_quorum(&self) -> bool {
        self.known
            .recorded
            .as_ref()
            .is_ok_and(|reports| reports.iter().all(|report| report.configuration.is_some()))
    }

    pub(super) fn arbiter_state(&self) -> &'static str {
        let is_any = |state| self.voters.iter().any(|it| it.state == state);
        match &self.known.recorded {
            Ok(_) if self.has_quorum() => "serving",
            Ok(_) => "no configuration",
            Err(_) if is_any(VoterState::Incompatible) => "incompatible",
            Err(_) if self.voters.iter().all(|it| it.state == VoterState::Down) => "down",
            Err(_) => "no quorum",
        }
    }

    pub(super) fn each_voter(&self) -> impl Iterator<Item = (&VoterConfig, &VoterStatus)> {
        self.cluster.voters.iter().zip(&self.voters)
    }

    pub(super) fn voters_to_json(&self) -> Vec<Value> {
        let describe = |(config, status): (&VoterConfig, &VoterStatus)| {
            json!({
                "name": config.name,
                "pid": status.pid,
                "data_dir": config.data_dir.to_string_lossy(),
                "state": status.state.name(),
                "metrics_url": config.metrics_url(),
            })
        };
        self.each_voter().map(describe).collect()
    }

    pub(super) fn notes_on_voters(&self) -> Vec<String> {
        match &self.known.recorded {
            // It names each voter's trouble.
            Err(error) => return vec![
format!("no shard can fail over: {error}"),
"if too many voters have lost their disks or are gone for good, follow \"The quorum is lost\" in docs/operating/runbook.md".into()],
            Ok(_) if self.has_quorum() => {}
            Ok(_) => {
                return vec![
                    "the voters have no record of some shard; for a new cluster run `clockwork init --configuration`, for one that \
                     was just restored `clockwork restore --configuration`, and for one that has run before start the other \
                     voters, or else run `clockwork recover rebuild-configuration`"
                        .into(),
                ];
            }
        }
        let note = |(VoterConfig { name, address, .. }, status): (&VoterConfig, &VoterStatus)| match status {
            VoterStatus { error: Some(error), .. } => {
                Some(format!("cannot reach {name} at {address}: {error}"))
            }
            VoterStatus { missed_by, .. } if !missed_by.is_empty() => {
                let others: Vec<_> = missed_by.iter().copied().map(config::voter_name).collect();
                Some(format!(
                    "{name} is not reached by {}; mend that before you change any voter",
                    others.join(", ")
                ))
            }
            VoterStatus { named, chains, .. } => (named < chains)
                .then(|| format!("{name}: {named} of {chains} records name it; restart no other voter yet")),
        };
        let unlisted = arbiter::unlisted_voters(&self.voters).into_iter().map(config::voter_name).map(|name| {
            format!(
                "{name} is not in this cluster file, but has a seat among the voters, or gets one if it starts; give every host \
                 the same file"
            )
        });
        self.each_voter().filter_map(note).chain(unlisted).collect()
    }

    /// Every replica dials every voter for these, so they are not for a large cluster, nor for a program that polls.
    pub(super) fn notes_on_unreached_voters(&self) -> Vec<String> {
        let replicas = self.nodes.iter().filter(|(_, found)| found.is_ok()).map(|&(node, _)| node);
        let cuts = admin::unreached_voters(self.cluster, replicas.collect()).into_iter().filter_map(
            |(node, missed)| {
                let running =
                    self.voters.iter().filter(|it| it.error.is_none() && missed.contains(&it.number));
                let names: Vec<_> = running.map(|it| config::voter_name(it.number)).collect();
                let node = self.cluster.grid.name(node);
                (!names.is_empty()).then(|| {
                    format!(
                        "{node}: it cannot reach {}; check its cluster file and the network",
                        names.join(", ")
                    )
                })
            },
        );
        cuts.collect()
    }
}
