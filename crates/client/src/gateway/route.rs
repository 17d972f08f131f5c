//! Which nodes a gateway wants to be connected to.
//!
//! Each gateway ranks some nodes in an order of its own. The best usable one is active, and the best usable
//! one that would not fail with it is the standby. While it lacks either it scouts the others, but one at a time:
//! thousands of gateways must not each dial a whole grid.
//!
//! It always keeps trying the first few in its order (`kept_connections`), so that it need not search when all others fail
//! or drain at once, and so that homes and standbys even out again after a failure. A replica set comes back a node at a time.
//! If gateways kept the first standby that they found, most would have the same few, and swamp those at the next failure.
//!
//! A gateway that is served moves to a better node only after a random wait. That node has just woken or been admitted, and its
//! shard has the backlog of that to work off. It may not even know yet that it has been evicted.
//!
//! A spare takes gateways only once it has replaced a node. Until then it may be the witness that every answer waits for, and
//! it becomes that just when thousands of gateways lose their standby. So a gateway that is served tries a spare only now and then.

use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use types::cache::Address;
use types::{Grid, Moment, NodeId};

use super::backoff::Backoff;
use super::links::{LinkId, LinkSet, Links};
use super::ranking::kept_connections;
use super::{NEVER, Options};

/// How long the scout waits for a greeting before it tries the next node as well.
const GREETING_WAIT: Duration = Duration::from_millis(250);
/// About how long a gateway that lacks only a standby waits before it tries a spare, and between two tries.
const BETWEEN_SPARES: Duration = Duration::from_secs(10);
/// How long a better node must have been usable before a gateway that is served moves to it.
const RETURN_AFTER: Range<Duration> = Duration::from_millis(50)..Duration::from_millis(250);

#[derive(Debug)]
pub struct Route {
    order: Vec<LinkId>,
    /// The first few in the order, which it always tries to be connected to.
    preferred: LinkSet,
    /// The links to each replica set, whose nodes cannot stand by for each other. Any router can for any other.
    replica_sets: Vec<LinkSet>,
    /// They are the last in the order.
    spares: LinkSet,
    /// While it searches: when a spare is next due, and how many it has tried.
    next_spare: Option<(Moment, usize)>,
    active: Option<LinkId>,
    standby: Option<LinkId>,
    /// When it moves, while a better node than the active one is usable.
    returns_at: Option<Moment>,
    is_used: bool,
    scout: Option<Scout>,
    backoff: Backoff,
}

#[derive(Clone, Copy, Debug)]
struct Scout {
    rank: usize,
    since: Moment,
    until: Moment,
}

impl Route {
    pub fn new(grid: Grid, ranking: &[NodeId], options: Options, links: &mut Links, open: LinkSet) -> Self {
        let order = links.assign(ranking, open, options.patience);
        let has_replica_sets = grid.routers == 0 && grid.replicas > 1;
        let links_to = |replica| {
            let is_in_set = |node| grid.home_member(node).is_some_and(|home| home.replica == replica);
            order.iter().copied().filter(|&link| is_in_set(links[link].node())).collect()
        };
        let replica_sets: Vec<_> =
            grid.replica_ids().iter().filter(|_| has_replica_sets).map(links_to).collect();
        let preferred = order.iter().copied().take(kept_connections(grid)).collect();
        Self {
            spares: order.iter().copied().filter(|&link| links[link].node().is_spare()).collect(),
            next_spare: None,
            order,
            preferred,
            replica_sets,
            active: None,
            standby: None,
            returns_at: None,
            is_used: false,
            scout: None,
            backoff: Backoff::default(),
        }
    }

    /// Takes over from the route of an earlier grid. Its active node stays in use until one of this grid is usable, as
    /// routers that have just been added may not run yet.
    pub fn following(self, earlier: &Self) -> Self {
        Self { active: earlier.active, ..self }
    }

    pub fn candidates(&self) -> impl Iterator<Item = LinkId> {
        self.order.iter().copied()
    }

    pub fn active(&self) -> Option<LinkId> {
        self.active
    }

    pub fn standby(&self) -> Option<LinkId> {
        self.standby
    }

    /// Notes that a request has been sent. Until then it goes to the best node at once, whichever has greeted first.
    pub fn note_use(&mut self) {
        self.is_used = true;
    }

    /// Starts to fetch what [`choose`](Self::choose) reads.
    #[inline]
    pub fn prefetch(&self) {
        [Address::of(&self.order[..]), Address::of(&self.replica_sets[..])]
            .into_iter()
            .for_each(Address::prefetch);
    }

    pub fn wanted(&self) -> LinkSet {
        let scouted = self.scout.map(|scout| self.order[scout.rank]);
        [self.active, self.standby, scouted].into_iter().flatten().fold(self.preferred, LinkSet::with)
    }

    pub fn next_deadline(&self) -> Moment {
        let search = self.scout.map_or(self.next_spare.map_or(NEVER, |(due, _)| due), |scout| scout.until);
        search.min(self.returns_at.unwrap_or(NEVER))
    }

    pub fn choose(&mut self, now: Moment, usable: LinkSet, greeting: LinkSet, random: &mut impl Rng) {
        let last_standby = self.standby;
        let mut ranked = self.order.iter().copied().filter(|&node| usable.contains(node));
        let present = self.active.filter(|&node| usable.contains(node));
        let best = ranked.clone().next().or(present);
        self.returns_at = (self.is_used && present.is_some() && present != best)
            .then(|| self.returns_at.unwrap_or_else(|| now + random.random_range(RETURN_AFTER)))
            .filter(|&at| now < at);
        self.active = if self.returns_at.is_some() { present } else { best };
        self.standby = ranked.find(|&node| self.would_help(node));
        if self.standby.is_some() {
            (self.scout, self.next_spare) = (None, None);
            self.backoff = Backoff::default();
        } else {
            self.scout = self.next_scout(now, last_standby, greeting, random);
        }
    }

    fn next_scout(
        &mut self,
        now: Moment,
        last_standby: Option<LinkId>,
        greeting: LinkSet,
        random: &mut impl Rng,
    ) -> Option<Scout> {
        if let Some(scout) = self.scout.filter(|scout| self.would_help(self.order[scout.rank])) {
            if now < scout.until {
                return Some(scout);
            }
            let until = scout.since + GREETING_WAIT;
            if now < until && greeting.contains(self.order[scout.rank]) {
                return Some(Scout { until, ..scout });
            }
        }
        if let Some(rank) = self.spare_that_is_due(now, random) {
            return Some(Scout { rank, since: now, until: now + GREETING_WAIT });
        }
        // A standby that has just failed is the worst guess, so a new search starts behind it.
        let lost = self.order.iter().position(|&node| Some(node) == last_standby);
        let last = self.scout.map(|scout| scout.rank).or(lost).unwrap_or(0);
        let is_worth_a_try =
            |link| self.would_help(link) && (self.active.is_none() || !self.spares.contains(link));
        let rank =
            (last + 1..self.order.len()).chain(1..=last).find(|&rank| is_worth_a_try(self.order[rank]))?;
        Some(Scout { rank, since: now, until: now + self.backoff.next_wait(random) })
    }

    /// The rank of the spare whose turn it is, if the time for a try has come.
    fn spare_that_is_due(&mut self, now: Moment, random: &mut impl Rng) -> Option<usize> {
        if self.spares.is_empty() || self.next_spare.is_some_and(|(due, _)| now < due) {
            return None;
        }
        let tried = self.next_spare.map(|(_, tried)| tried);
        let wait = random.random_range(BETWEEN_SPARES / 2..=BETWEEN_SPARES * 3 / 2);
        self.next_spare = Some((now + wait, tried.map_or(0, |tried| tried + 1)));
        let count = self.spares.len();
        Some(self.order.len() - count + tried? % count).filter(|&rank| self.would_help(self.order[rank]))
    }

    /// Whether `node` could take over from the active node, or be the first.
    fn would_help(&self, node: LinkId) -> bool {
        self.active.is_none_or(|active| {
            node != active && !self.replica_sets.iter().any(|set| set.contains(node) && set.contains(active))
        })
    }
}
