//! `clockwork upgrade`.
//!
//! The command keeps nothing of its own. Each step reads the cluster's record, surveys the processes, and swaps in what
//! [`VersionState::next`] makes of the two. So it may be killed at any moment, repeated, or run twice at once.

use std::time::Duration;

use admin::exceptions::{complete_binding, complete_binding_without_archive};
use anyhow::{Context, bail, ensure};
use arbiter::{Arbiter, ClusterRecord, VoterStatus};
use archive::{Archive, ArchiveError, Place};
use config::Cluster;
use net::versions::CALLER_REMEMBERED_FOR;
use serde_json::json;
use tls::{Authority, Role, TrustError};
use types::{Version, VersionState, Versions};

use super::output_mode::OutputMode;
use super::wait::Timeout;
use crate::cluster_file::ClusterFile;
use crate::commands::exceptions::{Books, RATE};
use crate::output::table;
use crate::releases::{Kind, Program, Releases};

/// By then every voter has stored a new record, and the nodes have forgotten a reader that has ended.
const SETTLED_AFTER: Duration = CALLER_REMEMBERED_FOR.saturating_add(Duration::from_secs(2));

#[derive(Debug, clap::Args)]
#[command(
    after_help = "Run it with the new release, once `clockwork restart` has put that on every process. Until --finalize \
    has succeeded, any process can go back to the previous release. See docs/operating/upgrading.md."
)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    #[command(flatten)]
    action: Action,
    /// With --finalize, the folder or s3://BUCKET/PREFIX that `clockwork archive` writes [default: the cluster file's]
    #[arg(long, value_name = "DIR", conflicts_with_all = ["check", "cancel"])]
    archive: Option<String>,
    #[command(flatten)]
    timeout: Timeout,
    #[command(flatten)]
    output_mode: OutputMode,
}

#[derive(Debug, clap::Args)]
#[group(required = true, multiple = false)]
struct Action {
    /// Say who runs which release, and fail unless every process runs this one
    #[arg(long)]
    check: bool,
    /// Raise the version in use to this release's. That cannot be taken back
    #[arg(long)]
    finalize: bool,
    /// Let the previous release start again, after a --finalize that was interrupted before it raised the version
    #[arg(long)]
    cancel: bool,
}

struct Upgrade<'a> {
    args: &'a Args,
    cluster: Cluster,
    arbiter: Arbiter,
    target: Version,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let cluster = args.cluster.load()?;
    let arbiter = arbiter::connect(&cluster, cluster.credentials_for(Role::Operator)?);
    let mut upgrade = Upgrade { args, cluster, arbiter, target: Versions::CURRENT.newest };
    match args.action {
        Action { check: true, .. } => upgrade.check(),
        Action { finalize: true, .. } => upgrade.finalize(),
        Action { cancel: true, .. } => upgrade.cancel(),
        _ => unreachable!("the group is required"),
    }
}

impl Upgrade<'_> {
    fn check(&mut self) -> anyhow::Result<()> {
        let (state, release) = (self.read()?.versions, Versions::release());
        let found = self.survey(state)?;
        let row = |it: &Program| {
            let down = it.newest_version.map_or("down", |_| "unknown");
            let [newest, in_use] = [it.newest_version, it.version_in_use]
                .map(|it| it.map(|it| it.to_string()).unwrap_or_default());
            [it.name.clone(), it.release.clone().unwrap_or_else(|| down.into()), newest, in_use]
        };
        self.args
            .output_mode
            .say(table(["NAME", "RELEASE", "SPEAKS", "USES"], found.programs.iter().map(row)));
        let differs = |it: &Program| {
            let other = it.release.as_ref().filter(|&other| other != release);
            it.obstacle(self.target).or(other.map(|other| format!("{} runs release {other}", it.name)))
        };
        let others: Vec<_> = found.programs.iter().filter_map(differs).collect();
        self.report(state, &found, &others);
        self.args.output_mode.say(format!("\nThe cluster uses version {}.", state.version_in_use));
        ensure!(others.is_empty(), "not every process runs release {release}:\n  {}", others.join("\n  "));
        let who = if found.programs.iter().all(|it| it.newest_version.is_some()) {
            "process"
        } else {
            "process that is up"
        };
        let next = if let Some(to) = state.raising_to {
            format!(
                "The version is being raised to {to}, so no process can go back until `clockwork upgrade --cancel`."
            )
        } else if state.version_in_use < self.target {
            format!("`clockwork upgrade --finalize` raises the version to {}.", self.target)
        } else {
            "There is nothing to finalize.".into()
        };
        self.args.output_mode.say(format!("Every {who} runs release {release}. {next}"));
        Ok(())
    }

    fn finalize(&mut self) -> anyhow::Result<()> {
        let target = self.target;
        let mut record = self.read()?;
        if record.versions.version_in_use == target {
            self.args.output_mode.say(format!("The cluster already uses version {target}."));
        }
        while record.versions.version_in_use < target {
            let state = record.versions;
            let found = self.survey(state)?;
            let mut obstacles: Vec<_> = found.obstacles(target).into_iter().map(|(_, why)| why).collect();
            if obstacles.is_empty() && found.stored_by_all < Some(state) {
                obstacles.push("some voter lacks the cluster's latest record; see `clockwork status`".into());
            }
            record = self.step(record, obstacles.is_empty())?;
            if !obstacles.is_empty() && record.versions.version_in_use < target {
                self.report(record.versions, &found, &obstacles);
                bail!(
                    "the cluster stays at version {}, as not every process can follow to {target}:\n  {}",
                    state.version_in_use,
                    obstacles.join("\n  ")
                );
            }
            // Whoever has cancelled was told that any process can go back.
            let VersionState { version_in_use, raising_to, .. } = record.versions;
            ensure!(
                version_in_use == target || raising_to.is_some(),
                "the cluster stays at version {version_in_use}, as another command has cancelled the finalizing"
            );
        }
        self.wait_until_taken_up(record.versions).with_context(|| {
            format!("the cluster uses version {target}, and the rest of it will take that up by itself when it can")
        })?;
        self.args
            .output_mode
            .say(format!("Every shard uses version {target}. No process can go back to an earlier version."));
        self.guard_revocations();
        self.bind_resolutions().context(
            "the shards do not heed the exceptions' earlier resolutions yet; run this again where it has the archive and an issuer's certificate",
        )
    }

    fn guard_revocations(&self) {
        let folder = &self.cluster.certificates.folder;
        match Authority::open(folder, self.cluster.id).and_then(|mut it| it.guard_earlier_revocations()) {
            Ok(false) | Err(TrustError::NoAuthority(_)) => {}
            Ok(true) => self.args.output_mode.say(format!(
                "Copy {} to every host, so that no process starts with an emptied revocation list.",
                folder.authorities().display()
            )),
            Err(error) => {
                tracing::warn!("{error}; if any certificate is revoked, repeat one `certificate revoke`")
            }
        }
    }

    /// Gives each resolution that the archive has to the shard of its account, which then refuses its event from any sender.
    fn bind_resolutions(&self) -> anyhow::Result<()> {
        let place = self.args.archive.as_ref().or(self.cluster.archive.as_ref());
        let archive =
            place.map(|it| Place::at(it)).transpose()?.map(|it| Archive::at(it).of_cluster(self.cluster.id));
        let archive = archive.filter(|it| !matches!(it.progress(), Err(ArchiveError::Absent(_))));
        match (Books::sender(&self.cluster, RATE), archive) {
            (sender, Some(archive)) => complete_binding(&mut sender?, &archive),
            (Ok(mut sender), None) => complete_binding_without_archive(&mut sender),
            // A host without an issuer's certificate can still finalize a cluster that has no archive.
            (Err(error), None) => {
                tracing::warn!(
                    "{error:#}; a cluster from release 0.3 refuses the events of earlier purchases until this is run with an \
                     issuer's certificate"
                );
                Ok(())
            }
        }
    }

    fn cancel(&mut self) -> anyhow::Result<()> {
        let mut record = self.read()?;
        while record.versions.raising_to.is_some() && record.versions.version_in_use < self.target {
            record = self.step(record, false)?;
        }
        let VersionState { version_in_use, raising_to, .. } = record.versions;
        if let Some(to) = raising_to {
            bail!(
                "the cluster is being raised to version {to}, which this program does not speak; use the newer release"
            );
        }
        ensure!(
            version_in_use < self.target,
            "the cluster uses version {version_in_use} already, and that cannot be taken back"
        );
        // A voter that has yet to hear would keep an older program out.
        self.args.timeout.until(|| {
            let is_behind = |it: &VoterStatus| it.versions.is_some_and(|it| it < record.versions);
            let Some(behind) = self.arbiter.survey().into_iter().find(is_behind) else { return Ok(()) };
            bail!("{} has yet to learn that the finalizing is cancelled", config::voter_name(behind.number))
        })?;
        self.args
            .output_mode
            .say(format!("The cluster stays at version {version_in_use}. Any process can go back."));
        self.args.output_mode.report(&json!({ "ok": true, "version_in_use": version_in_use }));
        Ok(())
    }

    fn read(&mut self) -> anyhow::Result<ClusterRecord> {
        expect_begun(self.arbiter.cluster_record()?)
    }

    /// Returns the record as it is afterwards, whether or not another command has come first.
    fn step(&mut self, record: ClusterRecord, all_follow: bool) -> anyhow::Result<ClusterRecord> {
        let Some(versions) = record.versions.next(self.target, all_follow) else { return Ok(record) };
        let stored = self.arbiter.swap_cluster_record(&ClusterRecord { versions, ..record });
        expect_begun(stored.context("the step may or may not have been taken; run this command again")?)
    }

    /// A survey in which nothing stands in the way that a short wait would cure.
    fn survey(&mut self, state: VersionState) -> anyhow::Result<Releases> {
        let mut latest = None;
        let settling = self.args.timeout.at_most(SETTLED_AFTER).until(|| {
            let found = latest.insert(Releases::survey(&self.cluster, &mut self.arbiter)?);
            let obstacles = found.obstacles(self.target);
            let is_hopeless = obstacles.iter().any(|(kind, _)| *kind != Kind::Reader);
            ensure!(is_hopeless || (obstacles.is_empty() && found.stored_by_all >= Some(state)));
            Ok(())
        });
        latest.ok_or_else(|| settling.expect_err("no survey has succeeded"))
    }

    fn wait_until_taken_up(&mut self, state: VersionState) -> anyhow::Result<()> {
        self.args.timeout.until(|| {
            let found = Releases::survey(&self.cluster, &mut self.arbiter)?;
            if let Some(behind) = found.configurations.iter().find(|it| it.version < self.target) {
                bail!(
                    "shard {} still uses version {}; see `clockwork status`",
                    behind.shard.0,
                    behind.version
                );
            }
            // A process that has yet to learn any version is starting, and marks its folder before it joins.
            let is_behind = |it: &&Program| it.version_in_use.is_some_and(|it| it < self.target);
            if let Some(behind) = found.programs.iter().find(is_behind) {
                bail!("{} has yet to learn of it; see that it reaches the voters and the nodes", behind.name);
            }
            self.report(state, &found, &[]);
            Ok(())
        })
    }

    fn report(&self, state: VersionState, found: &Releases, obstacles: &[String]) {
        let shards =
            found.configurations.iter().map(|it| json!({ "shard": it.shard, "version": it.version }));
        self.args.output_mode.report(&json!({
            "ok": obstacles.is_empty(),
            "release": Versions::release(),
            "newest_version": self.target,
            "version_in_use": state.version_in_use,
            "raising_to": state.raising_to,
            "shards": shards.collect::<Vec<_>>(),
            "processes": found.programs,
            "obstacles": obstacles,
        }));
    }
}

fn expect_begun(record: Option<ClusterRecord>) -> anyhow::Result<ClusterRecord> {
    let record = record.context("the voters have no record of the cluster; see `clockwork status`")?;
    Versions::CURRENT.expect(record.versions.version_in_use)?;
    Ok(record)
}
