//! Rule 23: a split is one change of the parent's epoch, which admits joiners into a new shard.
//!
//! ```text
//!   parent   ... epoch 7, with recruits ──┬──> epoch 8, with the lower half of the buckets
//!   child                                 └──> epoch 8, with the upper half
//! ```
//!
//! The parent's configuration first lists a spare for each of the child's places. Those *recruits* copy the parent and follow its
//! log like any joiner, but are no copies of it, so dropping them undoes everything. The swap that decides stores both
//! successors at once: the child's first configuration is a part of the parent's next.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use types::planted::Bug;
use types::{Configuration, Ended, Grid, NodeSet, ReplicaId, ReplicaSet, ShardId, Split, Splitting};

use crate::membership::plan::{Plan, View};
use crate::transport::datagram::Standing;

/// What an operator has asked of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum SplitOrder {
    /// To list recruits for a child.
    #[error("an operator began to split off shard {}", .child.0)]
    Begin {
        /// The child.
        child: ShardId,
        /// The spares to recruit.
        recruits: ReplicaSet,
    },
    /// To drop them.
    #[error("an operator cancelled the split")]
    Cancel,
}

impl SplitOrder {
    /// Whether a shard with this `configuration` has yet to carry it out, and can.
    pub(crate) fn is_open_in(self, configuration: &Configuration) -> bool {
        match self {
            Self::Begin { child, .. } => {
                configuration.splitting.is_none() && configuration.child(child).is_none()
            }
            // Another member may have an order to begin, which ends only with the epoch.
            Self::Cancel => true,
        }
    }
}

/// Why a shard does not begin to split.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum SplitRefusal {
    #[error("this process does not serve the shard just now")]
    NotServing,
    #[error("a replica of the shard is away or is being replaced; wait until the shard is whole")]
    NotWhole,
    #[error("the shard has too few buckets to be split again")]
    TooSmall,
    #[error("the shard is already splitting off shard {}", .0.0)]
    Busy(ShardId),
    #[error("{} is no number for a new shard", .0.0)]
    BadNumber(ShardId),
    #[error(
        "the new shard needs {needed} free spares with room for a replica, on different machines and not all in one site, but has \
         {found}; add spares"
    )]
    TooFewSpares { needed: u8, found: u8 },
    #[error(
        "the new shard would have no spare to stand in for a failed replica; it needs spares on {needed} machines, and they are on \
         {found}"
    )]
    NoWitness { needed: u8, found: u8 },
    #[error(
        "the new shard would stop with the loss of a site; it needs spares in {needed} sites, and they are in {found}"
    )]
    TooFewSites { needed: u8, found: u8 },
}

/// Whether the shard rests on its member replicas alone, so that a child with as many needs nothing else either.
fn is_settled(configuration: &Configuration) -> bool {
    configuration.is_whole()
        && configuration.outside_replicas.is_empty()
        && configuration.listed().witnesses().is_empty()
}

/// `next`, with the split that it prepares decided at its last cut. `first` completes the child's first configuration.
fn decided(mut next: Configuration, first: impl FnOnce(Configuration) -> Configuration) -> Configuration {
    let (feed_holders, parent) = (next.split_recruits(), next.shard);
    let Splitting { child, recruits } = next.splitting.take().expect("a split is being prepared");
    let first_bucket = next.buckets().middle().expect("a shard that is too small lists no recruits");
    next.splits.push(Split { parent, child, first_bucket, cut: next.last_cut().slot });
    let inherited = Configuration {
        shard: child,
        retired_from: BTreeMap::new(),
        fetched: BTreeMap::new(),
        replacements: recruits,
        feed_holders,
        children: Vec::new(),
        reason: format!("it was split from shard {}", parent.0),
        ..next.clone()
    };
    next.children.push(first(inherited));
    next
}

/// Rule 24: the successor of `parent` in which it has split, if `child` shows that it did. All its members had sealed by then.
pub(super) fn deduce_decision(parent: &Configuration, child: &Configuration) -> Option<Configuration> {
    let ended: &Ended = child.ended.iter().find(|ended| ended.epoch == parent.epoch)?;
    let next = Configuration {
        epoch: parent.epoch.next(),
        first_slot: parent.first_slot.max(ended.cut.slot.next()),
        ended: parent.ended.iter().chain([ended]).cloned().collect(),
        lineage: parent.next_lineage(),
        inherited_fingerprint: None,
        reason: format!("shard {} was split from it", child.shard.0),
        ..parent.clone()
    };
    Some(decided(next, |_| Configuration { children: Vec::new(), ..child.clone() }))
}

impl View<'_> {
    /// The order that would begin to split off `child`, onto spares `among` these or, if they are none, onto any.
    pub(crate) fn order_split(
        &self,
        grid: Grid,
        child: ShardId,
        among: NodeSet,
    ) -> Result<SplitOrder, SplitRefusal> {
        let old = self.configuration;
        let is_new = (grid.shards.into()..Grid::MAX_SHARDS).contains(&child.index())
            && old.shard_map().origin_of(child).is_none();
        let is_allowed = |it| among.is_empty() || among.contains(grid.node(it, old.shard));
        let seated = self.seat(BTreeMap::new(), self.free_spares().filter(is_allowed));
        let (needed, found) = (self.sets_in_files(), seated.len() as u8);
        let refusals = [
            old.splitting.as_ref().map(|it| SplitRefusal::Busy(it.child)),
            (!is_new).then_some(SplitRefusal::BadNumber(child)),
            old.buckets().middle().is_none().then_some(SplitRefusal::TooSmall),
            (!is_settled(old)).then_some(SplitRefusal::NotWhole),
            (found < needed).then_some(SplitRefusal::TooFewSpares { needed, found }),
            self.lack_of_witnesses(),
        ];
        let order = SplitOrder::Begin { child, recruits: seated.into_values().collect() };
        refusals.into_iter().flatten().next().map_or(Ok(order), Err)
    }

    /// A spare that becomes a replica still stands by for every other shard. So only the child can be left without witnesses.
    fn lack_of_witnesses(&self) -> Option<SplitRefusal> {
        const SITES_TO_LOSE_ONE: usize = 3;
        let standbys = self.such_that(|report| !report.is_draining).witnesses();
        let places = |nodes: ReplicaSet| nodes.iter().filter_map(|it| self.place_of(it));
        let sites = |nodes| {
            places(nodes).map(|it| it.zone).collect::<BTreeSet<_>>().len().min(SITES_TO_LOSE_ONE) as u8
        };
        let found = places(standbys).map(|it| it.machine).collect::<BTreeSet<_>>().len() as u8;
        let needed = 2 * self.configuration.settings.min_copies - 1;
        if found < needed {
            return Some(SplitRefusal::NoWitness { needed, found });
        }
        let (needed, found) = (sites(standbys | self.configuration.member_set()), sites(standbys));
        (self.spans_sites && found < needed).then_some(SplitRefusal::TooFewSites { needed, found })
    }

    /// The spares that could become replicas. Only a spare has the same number in the parent and in the child.
    fn free_spares(&self) -> ReplicaSet {
        let with_room = self.such_that(|report| report.can_replace && report.unhealthy.is_none());
        let replicas = with_room.witnesses().iter().map(ReplicaId::as_replica);
        replicas.filter(|&it| it.is_spare() && self.configuration.set_of(it).is_none()).collect()
    }

    /// Gives each of the child's empty places one of the `spares`: if possible in the zone of the parent's replica of that set,
    /// and on a machine without any of the parent's.
    fn seat(&self, mut seated: BTreeMap<u8, ReplicaId>, spares: ReplicaSet) -> BTreeMap<u8, ReplicaId> {
        let old = self.configuration;
        for set in 0..self.sets_in_files() {
            let taken: ReplicaSet = seated.values().copied().collect();
            let drawbacks = |&it: &ReplicaId| {
                let is_near = self.shares_zone(ReplicaSet::only(old.holder_of(set)), it);
                (self.shares_zone(taken, it), !is_near, !self.adds_a_copy(old.member_set(), it))
            };
            let fit = (spares - taken).filter(|it| !seated.contains_key(&set) && self.adds_a_copy(taken, it));
            seated.extend(self.in_turn(fit).min_by_key(drawbacks).map(|recruit| (set, recruit)));
        }
        seated
    }

    /// The split that an epoch with these `members` prepares, if the shard's own places have these `recruits`.
    ///
    /// A recruit that is gone is replaced. The split ends if there is no spare for that, or if the shard needs the spares itself.
    /// So it does if a recruit that is heard gets nowhere, as another would fare no better.
    pub(super) fn splitting(
        &self,
        members: ReplicaSet,
        recruits: &BTreeMap<u8, ReplicaId>,
    ) -> Option<Splitting> {
        let (old, away, sets) = (self.configuration, self.away() - members, self.sets_in_files());
        let standing_in = members.witnesses().iter().map(ReplicaId::as_replica).collect();
        let mut spares = self.free_spares() - away - standing_in - recruits.values().copied().collect();
        let Splitting { child, recruits: listed } = match self.split_order.filter(|it| it.is_open_in(old)) {
            Some(SplitOrder::Begin { child, recruits }) => {
                spares = spares & recruits;
                old.buckets().middle().map(|_| Splitting { child, recruits: BTreeMap::new() })?
            }
            Some(SplitOrder::Cancel) => return None,
            None => old.splitting.clone()?,
        };
        let mut kept = BTreeMap::new();
        for (&set, &recruit) in listed.range(..sets) {
            let is_taken =
                self.report(recruit.as_witness()).is_some_and(|it| !it.can_replace && !it.has_place);
            if !is_taken
                && !away.contains(recruit)
                && self.adds_a_copy(kept.values().copied().collect(), recruit)
            {
                kept.insert(set, recruit);
            }
        }
        let is_in_vain = (old.split_recruits() & away).iter().any(|it| self.heard.contains_key(&it));
        let needs_spare =
            (0..sets).any(|set| away.contains(old.holder_of(set)) && !recruits.contains_key(&set));
        let recruits = self.seat(kept, spares);
        (recruits.len() == usize::from(sets) && !is_in_vain && !needs_spare)
            .then_some(Splitting { child, recruits })
    }

    /// The recruits, if a seal would now decide the split, and otherwise nobody.
    pub(crate) fn recruits_for_decision(&self) -> ReplicaSet {
        let (old, recruits) = (self.configuration, self.configuration.split_recruits());
        let in_touch =
            self.such_that(|report| (recruits - report.hears).is_empty() && report.unhealthy.is_none());
        let following = self
            .such_that(|report| matches!(report.standing, Standing::Joining { .. }) && !report.is_draining);
        let is_due = is_settled(old)
            && ((old.member_set() - in_touch) | (recruits - (in_touch & following))).is_empty()
            && self.copies(recruits) >= self.min_copies();
        recruits.filter(|_| is_due)
    }

    /// Has `plan` decide the split, if it changes nothing else and every recruit's disk reaches its cut.
    pub(super) fn decide_split(&self, plan: Plan) -> Plan {
        let (old, next) = (self.configuration, &plan.configuration);
        let changes_nothing = !plan.cold
            && (&next.members, &next.splitting, next.version) == (&old.members, &old.splitting, old.version)
            && (next.settings, &next.replacements) == (old.settings, &old.replacements)
            && is_settled(next);
        let recruits = self.recruits_for_decision();
        if recruits.is_empty() || !changes_nothing {
            return plan;
        }
        let short =
            recruits.filter(|it| !self.has(it, next.last_cut()) && !Bug::SplitShortOfCut.is_planted());
        if !short.is_empty() {
            let ready =
                self.such_that(|report| matches!(report.standing, Standing::Joining { ready: true, .. }));
            return Plan { fetching: plan.fetching | short.filter(|_| (short - ready).is_empty()), ..plan };
        }
        let first = |inherited| Configuration {
            members: recruits.iter().map(|it| (it, self.heard[&it].incarnation)).collect(),
            places: recruits.iter().map(|it| (it, self.heard[&it].report.place)).collect(),
            ..inherited
        };
        Plan { configuration: decided(plan.configuration, first), ..plan }
    }
}
