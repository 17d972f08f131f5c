//! An operator who upgrades from an earlier release during a storm, takes processes back, and tries to finalize all the while.
//!
//! Every process here runs the same code. One of the old release differs in what its driver lets through, and the checks demand
//! that it never gets anything of the new version. The cluster's record is one register, as the voters have checks of their own.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::datagram::Header;
use storage::Job;
use types::{Admission, Configuration, NodeId, NodeSet, ShardSet, Version, VersionState, Versions};

use super::host::Pid;
use super::nemesis::Move;
use super::{Death, World};
use crate::Trace;
use crate::failure::{Step, demand};
use crate::fault::Fault;
use crate::probe::Probe;

pub struct Upgrade {
    /// What the old release speaks.
    old_speaks: Versions,
    record: VersionState,
    /// The hosts whose next start is with the new release.
    installed: NodeSet,
    /// Those whose folders keep the old release out.
    marked: NodeSet,
    /// The processes whose latest life runs the old release.
    old: BTreeMap<NodeId, Admission>,
    /// The record that `upgrade --finalize` has read, whom it has yet to ask, and whether all so far can follow.
    survey: Option<(VersionState, NodeSet, bool)>,
    /// The shards that have left the old version.
    risen: ShardSet,
}

impl Upgrade {
    pub fn new(first: Version) -> Self {
        let (installed, marked, old, risen) = Default::default();
        let old_speaks = Versions { newest: first, ..Versions::PREVIOUS };
        Self { old_speaks, record: VersionState::first(first), installed, marked, old, survey: None, risen }
    }
}

impl World {
    /// The operator goes on until the world is healed.
    pub fn begin_upgrade(&mut self) {
        self.plan(Duration::ZERO, Move::Upgrade);
    }

    /// These hosts start with the new release from now on.
    pub fn install_release(&mut self, hosts: NodeSet) {
        self.upgrade.installed = self.upgrade.installed | hosts;
    }

    /// During an upgrade a node has only its replica's word, which lags the most. A router on its own hears first, before any shard.
    pub(super) fn version_told_to(&self, process: NodeId) -> Option<Version> {
        let has_heard = process.is_router() && self.upgrade.record.version_in_use == Version::CURRENT;
        (!self.is_upgraded || has_heard).then_some(Version::CURRENT)
    }

    /// Surveys every process for each step of the record, with no time between. Returns whether the new version is then in use.
    pub fn finalize(&mut self) -> bool {
        (0..4 * (self.grid().processes().len() + 1)).for_each(|_| self.survey_one());
        self.upgrade.record.version_in_use == Version::CURRENT
    }

    /// In a cluster that is whole: restarts what is still old, finalizes, and waits for every shard.
    pub fn finish_upgrade(&mut self) -> Step {
        self.upgrade.installed = self.grid().processes();
        while let Some(&node) = self.upgrade.old.keys().next() {
            self.stop(node, Death::Killed);
            self.start(node);
        }
        while let Some(next) = self.upgrade.record.next(Version::CURRENT, true) {
            self.upgrade.record = next;
        }
        self.demand("every shard uses the new version", |it| {
            it.upgrade.risen == it.grid().first_shards().collect()
        })
    }

    pub(super) fn take_step_of_upgrade(&mut self) -> Step {
        let everybody = self.grid().processes();
        // A storm has time to restart and to survey everybody several times.
        let gap = self.rng.about(self.parameters.fault_schedule.length / (12 * everybody.len() as u32));
        self.plan(gap, Move::Upgrade);
        if !self.rng.one_in(3) {
            self.survey_one();
            return Ok(());
        }
        let goes_back = self.rng.one_in(2 * everybody.len() as u32);
        let installed = self.upgrade.installed;
        let Some(node) = self.rng.node(if goes_back { installed } else { everybody - installed }) else {
            return Ok(());
        };
        self.say_of(
            Trace::Events,
            node,
            format_args!("GETS THE {} RELEASE", if goes_back { "OLD" } else { "NEW" }),
        );
        self.upgrade.installed = if goes_back { installed.without(node) } else { installed.with(node) };
        let fault = self.rng.pick(&[Fault::Drain, Fault::Kill, Fault::Kill]);
        self.inject(node, fault)
    }

    fn survey_one(&mut self) {
        let fresh = (self.upgrade.record, self.grid().processes(), true);
        let (read, unasked, all_follow) = self.upgrade.survey.take().unwrap_or(fresh);
        if let Some(node) = self.rng.node(unasked).filter(|_| all_follow) {
            let counts = self.in_any_shard(|it| it.holders | it.members() | it.retired).contains(node);
            let follows =
                if self.pid_of(node).is_some() { !self.upgrade.old.contains_key(&node) } else { !counts };
            self.upgrade.survey = Some((read, unasked.without(node), follows));
        } else if let Some(next) = read.next(Version::CURRENT, all_follow) {
            self.say(Trace::Events, format_args!("== the cluster's record becomes {next:?}"));
            self.upgrade.record = next;
            if next.version_in_use == Version::CURRENT {
                self.tally.reach(Probe::FinalizedInStorm);
            }
        }
    }

    /// The old release refuses a marked folder at once, and the operator then puts the new one back.
    pub(super) fn choose_release(&mut self, node: NodeId) {
        self.upgrade.old.remove(&node);
        if self.is_upgraded && !(self.upgrade.installed | self.upgrade.marked).contains(node) {
            self.upgrade.old.insert(node, Admission::new(self.upgrade.old_speaks));
        }
    }

    /// What the driver does with a quorum's reply. Returns the version in use, unless the process must stop.
    pub(super) fn admit(&mut self, Pid { node, .. }: Pid) -> Option<Version> {
        let record = self.upgrade.record;
        if let Some(Err(why)) = self.upgrade.old.get_mut(&node).map(|it| it.join(Some(record))) {
            self.say_of(Trace::Events, node, format_args!("{why}"));
            self.tally.reach(Probe::OldReleaseRefused);
            self.upgrade.installed = self.upgrade.installed.with(node);
            self.plan(Duration::ZERO, Move::Inject(Fault::Kill, node));
            return None;
        }
        if record.version_in_use == Version::CURRENT {
            self.upgrade.marked = self.upgrade.marked.with(node);
        }
        Some(record.version_in_use)
    }

    pub(super) fn can_read(&self, node: NodeId, datagram: &[u8]) -> bool {
        !self.upgrade.old.contains_key(&node)
            || self.upgrade.marked.is_empty()
            || Header::decode(datagram)
                .is_ok_and(|(header, _)| self.upgrade.old_speaks.contains(header.version()))
    }

    /// Rule U3.
    pub(super) fn check_version(&mut self, old: &Configuration) -> Step {
        let (new, unmarked) =
            (self.configuration(old.shard), self.roles(old.shard).members() - self.upgrade.marked);
        let (epoch, version) = (new.epoch, new.version);
        demand!(version >= old.version, Membership, "epoch {epoch} goes back to version {version}");
        if self.is_upgraded && version == Version::CURRENT {
            demand!(
                unmarked.is_empty(),
                Membership,
                "epoch {epoch} has version {version}, but {unmarked:?} could go back"
            );
            self.upgrade.risen = self.upgrade.risen.with(old.shard);
        }
        Ok(())
    }

    /// An old program writes no entry whose rules it lacks, and installs no state of a version that it does not speak.
    pub(super) fn check_job_of_old_release(&self, node: NodeId, job: &Job) -> Step {
        let newest = self.upgrade.old_speaks.newest;
        let is_known = match job {
            _ if !self.upgrade.old.contains_key(&node) => true,
            Job::Append(batch) => batch.entries().iter().all(|it| it.rules <= newest.rules()),
            Job::Install { configuration, .. } => configuration.version <= newest,
            _ => true,
        };
        demand!(is_known, Membership, "{node:?} writes what its release cannot decide");
        Ok(())
    }
}
