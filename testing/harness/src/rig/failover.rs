//! Faults that need the right members in place.
//!
//! With production timing a busy host can get a healthy node evicted at any moment. A fault that then hits the only
//! member left is one failure too many: the shard rightly stops, and if that member's disk is destroyed, answers are
//! lost. Looking at the members beforehand cannot rule this out, so these steps look afterwards, once the members can
//! no longer change for the worse. If the fault came at such a moment, they end it and inject it again. The load runs
//! throughout, and all its answers are checked.

use std::time::Instant;

use anyhow::{Result, ensure};
use types::NodeSet;

use super::Harness;

/// Time for the nodes to act on the last replies of an arbiter that has just been killed.
const LAST_REPLIES_MILLIS: u64 = 100;

impl Harness {
    /// Injects `fault` while the nodes in `names` are members, and waits until other replicas have taken over from
    /// them. The fault must leave those nodes unable to evict anybody. Their disks may then be destroyed.
    pub fn fail_over(
        &mut self,
        names: &[impl AsRef<str>],
        fault: impl Fn(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let victims = names.iter().fold(NodeSet::EMPTY, |nodes, name| nodes.with(self.node(name.as_ref())));
        let names = names.iter().map(AsRef::as_ref).collect::<Vec<_>>().join(", ");
        self.despite_false_evictions(|harness| {
            let running: Vec<_> = harness.local.processes().filter(|&it| harness.is_awake(it)).collect();
            let running_victims = victims.filter(|node| harness.is_awake(node));
            harness.wait(&format!("{names} and another replica are members"), |harness| {
                let is_ready =
                    |members| harness.can_spare(victims, members) && (running_victims - members).is_empty();
                Ok(harness.members().is_some_and(is_ready))
            })?;
            fault(harness)?;
            let has_failed_over =
                harness.wait_for(&format!("the configuration leaves out {names}"), |harness| {
                    let Some(members) = harness.members() else { return Ok(None) };
                    let is_done = (members & victims).is_empty();
                    Ok((is_done || !harness.can_spare(victims, members)).then_some(is_done))
                })?;
            if has_failed_over {
                harness.note(format_args!("the configuration leaves out {names}"));
            } else {
                harness.heal_only(running, victims)?;
            }
            Ok(has_failed_over)
        })
    }

    /// Sends SIGKILL to these members at once, and waits until other replicas have taken over.
    pub fn kill_and_fail_over(&mut self, names: &[impl AsRef<str>]) -> Result<()> {
        if names.is_empty() {
            return Ok(());
        }
        self.fail_over(names, |harness| {
            harness.kill_together(names.iter().map(AsRef::as_ref));
            Ok(())
        })
    }

    /// Sends SIGSTOP to a member, and waits until another replica has taken over.
    pub fn freeze_and_fail_over(&mut self, name: &str) -> Result<()> {
        self.fail_over(&[name], |harness| {
            harness.freeze(name);
            Ok(())
        })
    }

    /// Kills every voter while the configurations name every node. Nobody can be evicted until a quorum is back.
    ///
    /// A node seals its epoch before it proposes the next. So if all still serve afterwards, there is no later configuration.
    pub fn kill_arbiter_while_all_serve(&mut self) -> Result<()> {
        self.despite_false_evictions(|harness| {
            harness.wait_until_all_serve()?;
            harness.note_fault("kill the arbiter");
            harness.local.kill_together(harness.local.voters());
            harness.let_run(LAST_REPLIES_MILLIS)?;
            let do_all_serve = harness.statuses_if_all_serve().is_some();
            if !do_all_serve {
                harness.heal_only(harness.local.voters().collect(), NodeSet::EMPTY)?;
            }
            Ok(do_all_serve)
        })
    }

    /// Repeats `inject` until it says that no false eviction came before its fault. An error is never retried.
    pub(crate) fn despite_false_evictions(
        &mut self,
        inject: impl Fn(&mut Self) -> Result<bool>,
    ) -> Result<()> {
        let started = Instant::now();
        while !inject(self)? {
            self.note("a false eviction came just before that fault, so it is injected again");
            self.timeline.faults_repeated += 1;
            ensure!(
                started.elapsed() < self.timeout,
                "a false eviction came before every attempt at the fault"
            );
        }
        Ok(())
    }

    /// Whether each shard of `victims` has a running member that is not one of them.
    fn can_spare(&self, victims: NodeSet, members: NodeSet) -> bool {
        let (grid, others) = (self.cluster().grid, (members - victims).filter(|node| self.is_awake(node)));
        victims.iter().all(|victim| !(grid.home_nodes(grid.shard_of(victim)) & others).is_empty())
    }
}
