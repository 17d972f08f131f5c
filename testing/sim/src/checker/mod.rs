//! Watches a run from outside the nodes, with the true time and a memory that no crash erases.

mod history;
mod profiles;
mod replicas;
mod time;

use std::time::Duration;

use protocol::Event;
use storage::Checkpoint;
use types::{Class, Configuration, Epoch, Grid, NodeId, NodeSet, Outcome, Point};

pub use self::history::{Attempt, History};
pub use self::replicas::DiskUse;
use self::replicas::Replicas;
pub use self::time::HeardClocks;
use self::time::LedgerTime;
use crate::failure::{Step, demand};
use crate::parameters::Parameters;

/// What a scenario has done to the cluster, and so what may or must not follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expect {
    /// Delays, refusals and changes of epoch, but no alarm.
    Trouble,
    /// Nothing at all.
    Calm,
    /// Replicas whose states differ, and the alarm.
    Divergence,
    /// The operator has given up answers, so the past proves nothing any more.
    LostAnswers,
}

/// All that is checked while a run goes on.
pub struct Checker {
    pub expect: Expect,
    /// Requests as the client library took and ended them.
    pub at_gateways: History,
    /// Each attempt as a node took and answered it. Its times are tighter, and it has the answers that were lost.
    pub at_nodes: History,
    pub time: LedgerTime,
    grid: Grid,
    slot: Duration,
    terms: check::Terms,
    replicas: Vec<Replicas>,
    /// For each epoch, when its configuration was stored and whom it names.
    epochs: Vec<(Duration, NodeSet)>,
}

impl Checker {
    pub fn new(parameters: &Parameters) -> Self {
        let traffic = parameters.traffic;
        Self {
            expect: Expect::Trouble,
            at_gateways: History::default(),
            at_nodes: History::default(),
            time: LedgerTime::default(),
            grid: parameters.grid,
            slot: parameters.settings.slot(),
            terms: check::Terms {
                retry_window: parameters.settings.retry_window(),
                ..check::Terms::new(traffic.accounts, traffic.opening_balance, traffic.limit)
            },
            replicas: vec![Replicas::default(); parameters.grid.shards.into()],
            epochs: vec![(Duration::ZERO, NodeSet::EMPTY)],
        }
    }

    /// What the replicas of `node`'s shard have done, unless they are excused from agreeing.
    fn replicas(&mut self, node: NodeId) -> Option<&mut Replicas> {
        (self.expect != Expect::LostAnswers).then(|| &mut self.replicas[self.grid.shard_of(node).index()])
    }

    /// The last entry that `node` has applied is `point`, of `epoch`.
    pub fn note_applied(&mut self, node: NodeId, epoch: Epoch, point: Point) -> Step {
        self.replicas(node).map_or(Ok(()), |replicas| replicas.note_applied(node, epoch, point))
    }

    /// `node` publishes `checkpoint`.
    pub fn note_disk_use(&mut self, node: NodeId, checkpoint: &Checkpoint, used: DiskUse) -> Step {
        self.replicas(node).map_or(Ok(()), |replicas| replicas.note_disk_use(node, checkpoint, used))
    }

    /// The arbiter has put `new` in place of `old`.
    pub fn note_configuration(&mut self, now: Duration, old: &Configuration, new: &Configuration) -> Step {
        self.epochs.push((now, new.member_set()));
        self.time.note_configuration(old, new)?;
        for shard in self.grid.shard_ids() {
            if let Some(replicas) = self.replicas(self.grid.node(0, shard)) {
                replicas.note_cut(old.epoch, new.last_cut(shard))?;
            }
        }
        Ok(())
    }

    /// A process that `started` then has told of `event`.
    pub fn note_event(&mut self, node: NodeId, started: Duration, event: &Event) -> Step {
        let (name, expect) = (self.grid.name(node), self.expect);
        demand!(!event.is_alarm() || expect == Expect::Divergence, Alarms, "{name}: {event}");
        match *event {
            Event::Sealed { .. } | Event::Evicted { .. } => {
                demand!(expect != Expect::Calm, Calm, "{name}: {event}")
            }
            Event::Began { epoch, .. } => {
                demand!(self.may_name(epoch, node, started), Membership, "{name} is not named, but: {event}");
            }
            Event::Checkpointed { slot, digest, .. } if expect != Expect::Divergence => {
                self.replicas(node).map_or(Ok(()), |replicas| replicas.note_state(node, slot, digest))?;
            }
            _ => {}
        }
        Ok(())
    }

    /// A configuration cannot name a process that started after it was stored (Rule 8).
    fn may_name(&self, epoch: Epoch, node: NodeId, started: Duration) -> bool {
        let configuration = self.epochs.get(epoch.0 as usize);
        configuration.is_some_and(|&(stored, members)| members.contains(node) && stored >= started)
    }

    /// A node or a gateway has ended an attempt.
    pub fn note_outcome(expect: Expect, attempt: &Attempt) -> Step {
        let is_miss = matches!(attempt.outcome, Outcome::UNAVAILABLE | Outcome::OVERLOADED)
            || attempt.outcome.class() == Class::Unknown;
        demand!(!is_miss || expect != Expect::Calm, Calm, "{attempt}");
        Ok(())
    }

    /// Holds both histories to every promise.
    pub fn check_histories(&self) -> Step {
        if self.expect == Expect::LostAnswers {
            return Ok(());
        }
        let terms = check::Terms {
            ledger_time_error: self.time.error(),
            ledger_time_lag: LedgerTime::lag(self.slot),
            ..self.terms
        };
        self.at_nodes.check("at the nodes", &terms)?;
        self.at_gateways.check("at the gateways", &terms)
    }
}
