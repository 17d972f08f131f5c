//! The operator's two commands, around the real decisions in [`protocol::recover`].
//!
//! The operator may run them at any moment, and is assumed to do only what the runbook demands: to make sure that
//! a member which does not answer `accept-loss` is off, and that the old arbiter is.

use protocol::Stuck;
use protocol::datagram::{Report, Standing};
use protocol::recover::{Consent, Testimonies, Testimony, accept_loss, rebuild_configuration};
use types::planted::Bug;
use types::{Point, ReplicaId, ReplicaSet};

use crate::bounds::Recovery;
use crate::model::{Protocol, SHARD};
use crate::proposals::plan_from;
use crate::tree::Log;
use crate::world::{Arbiter, Role, Statement, World};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum OperatorStep {
    /// The consent that was given when these nodes answered.
    AcceptLoss(Consent, ReplicaSet),
    /// The disaster that calls for the next two.
    ArbiterLosesConfiguration,
    /// The nodes are asked one by one, and each goes on living afterward.
    Ask(ReplicaId),
    /// The operator tries to rebuild the configuration from the answers so far.
    RebuildConfiguration,
}

impl Protocol {
    pub fn operator_steps(&self, world: &World, offer: &mut impl FnMut(OperatorStep)) {
        match (self.bounds.recover, &world.arbiter) {
            (Some(Recovery::AcceptLoss), _) if world.consent.is_none() && self.can_end_epoch(world) => {
                self.consents(world, offer)
            }
            (Some(Recovery::RebuildConfiguration), Arbiter::Intact) => {
                offer(OperatorStep::ArbiterLosesConfiguration)
            }
            (_, Arbiter::Lost(told)) => {
                let unasked = self.bounds.replicas().filter(|node| told[node.index()].is_none());
                unasked.iter().for_each(|node| offer(OperatorStep::Ask(node)));
                offer(OperatorStep::RebuildConfiguration);
            }
            _ => {}
        }
    }

    pub fn operate(&self, world: &World, step: OperatorStep) -> World {
        let mut next = world.clone();
        match (step, &mut next.arbiter) {
            (OperatorStep::AcceptLoss(consent, answering), _) => self.give_up(&mut next, consent, answering),
            (OperatorStep::ArbiterLosesConfiguration, arbiter) => {
                *arbiter = Arbiter::Lost(vec![None; world.nodes.len()]);
                next.awaiting_old_arbiter = self.bounds.replicas();
            }
            // `Node::testify`.
            (OperatorStep::Ask(asked), Arbiter::Lost(told)) => {
                let node = world.nodes[asked.index()];
                let (configuration, is_empty) = (node.memory.configuration, node.role == Role::Empty);
                told[asked.index()] = Some(Statement {
                    configuration,
                    is_empty,
                    has_read_arbiter: is_empty && !node.is_blind(),
                });
                if !Bug::HeedOldArbiter.is_planted() {
                    next.awaiting_old_arbiter = next.awaiting_old_arbiter.without(asked);
                }
            }
            (OperatorStep::RebuildConfiguration, Arbiter::Lost(told)) => {
                let testimonies = (0..)
                    .map(ReplicaId)
                    .zip(told)
                    .filter_map(|(node, it)| Some((node, testimony_of((*it)?))));
                let testimonies = testimonies.collect();
                self.rebuild(&mut next, &testimonies);
            }
            _ => unreachable!("only a lost configuration is rebuilt"),
        }
        next
    }

    /// Every consent that the command could give, whichever of the nodes that are not members fail to answer it.
    /// Those that answer either all hear each other, or are all cut off.
    fn consents(&self, world: &World, offer: &mut impl FnMut(OperatorStep)) {
        let replicas = self.bounds.replicas();
        // A process that the configuration names is a member even before it has learned of that.
        let members = replicas.filter(|it| {
            let node = world.nodes[it.index()];
            matches!(node.role, Role::Open | Role::Sealed)
                || world.configuration().names(it, node.incarnation)
        });
        let subsets = (1..1 << replicas.len()).map(|bits: u32| replicas.filter(|it| bits >> it.0 & 1 == 1));
        for answering in subsets.filter(|&nodes| (members - nodes).is_empty()) {
            for is_cut_off in [false, true] {
                let hears = |node| if is_cut_off { ReplicaSet::only(node) } else { answering };
                let testimonies =
                    answering.iter().map(|it| (it, self.testify(world, it, hears(it)))).collect();
                if let Ok((consent, _)) = accept_loss(SHARD, replicas, &testimonies) {
                    offer(OperatorStep::AcceptLoss(consent, answering));
                }
            }
        }
    }

    /// `Node::testify`, of a node that `hears` so many.
    fn testify(&self, world: &World, me: ReplicaId, hears: ReplicaSet) -> Testimony {
        let (node, word) = (world.nodes[me.index()], self.word_of(world, me));
        Testimony {
            configuration: Some(node.memory.configuration.0.clone()),
            has_read_arbiter: node.has_yet_to_see.is_none(),
            standing: word.map_or(Standing::Open, |word| word.standing),
            stuck: word.and_then(|_| self.why_stuck(world, me, hears)),
            is_behind_witness: false,
            asked_in_vain: ReplicaSet::EMPTY,
            host: None,
            log_from: None,
        }
    }

    /// `Node::plan_next`.
    fn why_stuck(&self, world: &World, me: ReplicaId, hears: ReplicaSet) -> Option<Stuck> {
        let (replicas, report) = (self.bounds.replicas(), Report { hears, ..Report::default() });
        let word_of = |node| self.word_of(world, node).filter(|_| hears.contains(node));
        let heard: Vec<_> = replicas.iter().map(|node| Some(word_of(node)?.heard(report))).collect();
        let configuration = world.nodes[me.index()].memory.configuration.0;
        plan_from(configuration, &heard, None).err()
    }

    /// Marks the entries that the operator was warned of. The promises hold for all others, and for every one if
    /// a member with a good disk answered, or the consent is for an epoch that has already ended.
    fn give_up(&self, world: &mut World, consent: Consent, answering: ReplicaSet) {
        world.consent = Some(consent);
        let configuration = world.configuration();
        let members = configuration.member_set() - world.damaged;
        let has_good_disk = (members & answering).iter().any(|member| {
            let node = world.nodes[member.index()];
            let reaches_cut = world.tree.begins_with(node.memory.log, Log::at(configuration.last_cut()));
            node.role != Role::Empty && node.born_in < configuration.epoch && reaches_cut
        });
        if consent.epoch == configuration.epoch && !has_good_disk {
            for (_, entry) in world.tree.iter_mut() {
                entry.is_given_up = entry.slot > consent.keep_through;
            }
        }
    }

    fn rebuild(&self, world: &mut World, testimonies: &Testimonies) {
        let nodes = self.bounds.replicas();
        let Ok(configuration) = rebuild_configuration(nodes, ReplicaSet::EMPTY, testimonies) else { return };
        let forgotten =
            world.records.split_off(world.records.partition_point(|it| it.epoch <= configuration.epoch));
        if !forgotten.is_empty() {
            world.words.clear();
            nodes.iter().for_each(|node| self.speak(world, node));
            // A forgotten cut may have committed an entry that was never answered, in a memory that is gone.
            let tree = world.tree.clone();
            for (log, entry) in world.tree.iter_mut() {
                let is_kept = tree.begins_with(Log::at(configuration.last_cut()), log);
                let is_applied = world.nodes.iter().any(|node| tree.begins_with(node.memory.committed, log));
                entry.was_applied &= entry.is_answered() || is_kept || is_applied;
            }
        }
        for node in &mut world.nodes {
            node.has_yet_to_see = node.has_yet_to_see.map(|epoch| epoch.min(configuration.epoch));
        }
        world.arbiter = Arbiter::Rebuilt(forgotten);
    }
}

/// Of a node's standing, `rebuild_configuration` looks only at whether it has a log.
fn testimony_of(Statement { configuration, is_empty, has_read_arbiter }: Statement) -> Testimony {
    let with_log = Standing::Joining { durable: Point::default(), ready: true, trusted: true };
    let standing = if is_empty { Standing::Empty } else { with_log };
    Testimony {
        configuration: Some(configuration.0.clone()),
        has_read_arbiter,
        standing,
        stuck: None,
        is_behind_witness: false,
        asked_in_vain: ReplicaSet::EMPTY,
        host: None,
        log_from: None,
    }
}
