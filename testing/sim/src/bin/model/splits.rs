//! Rules 23 and 24: a parent of two replicas and two recruits, from the epoch that lists those until after the split.
//!
//! The decisions are the shipped [`plan`], [`trim`] and [`recover`]. Any node may restart at any step, with a sound, old or
//! empty disk. A swap may land at any later time or never, and the operator may cancel, accept a loss or rebuild the configurations.
//! An entry decides requests for the lower half of the accounts, the upper half or both, as its epoch's configuration says.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use protocol::datagram::{Report, Standing};
use protocol::plan::{View, plan};
use protocol::recover::{self, Consent, Testimonies, Testimony};
use protocol::trim::{Mark, trim};
use protocol::{Heard, SplitOrder, Stuck};
use stateright::{Model, Property};
use types::planted::Bug;
use types::{
    ClusterId, Configuration, Epoch, HashKey, Incarnation, NodeId, Place, Point, ReplicaId, ReplicaSet,
    Settings, ShardId, Slot, Splitting,
};

use crate::changes::process::Known;

const PARENT: ShardId = ShardId(0);
const CHILD: ShardId = ShardId(1);
/// The parent's replicas, and then the recruits.
const IDS: [ReplicaId; 4] = [ReplicaId(0), ReplicaId(1), ReplicaId(64), ReplicaId(65)];

/// What the operator may do.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Operator {
    Cancels,
    AcceptsLoss,
    Rebuilds,
    /// A shortcut, which must fail.
    #[cfg(test)]
    RebuildsWithoutRecruits,
}

#[derive(Clone, Copy, Debug)]
pub struct Splits {
    min_copies: u8,
    /// The length of any log.
    entries: usize,
    /// The number of any shard's last epoch. The first is 1.
    epochs: u64,
    restarts: u8,
    bad_disks: u8,
    operator: Operator,
    #[cfg_attr(not(test), expect(dead_code, reason = "only tests can plant one"))]
    bug: Option<Bug>,
}

impl Splits {
    const SMALL: Self = Self {
        min_copies: 2,
        entries: 1,
        epochs: 2,
        restarts: 1,
        bad_disks: 1,
        operator: Operator::Cancels,
        bug: None,
    };
    pub const SUITE: [Self; 6] = [
        Self { entries: 2, ..Self::SMALL },
        Self { restarts: 2, ..Self::SMALL },
        Self { epochs: 3, ..Self::SMALL },
        Self { epochs: 3, min_copies: 1, restarts: 0, ..Self::SMALL },
        Self { epochs: 3, operator: Operator::AcceptsLoss, ..Self::SMALL },
        Self { epochs: 3, bad_disks: 0, operator: Operator::Rebuilds, ..Self::SMALL },
    ];
}

impl fmt::Display for Splits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Rules 23 and 24, {self:?}")
    }
}

type Log = Vec<(Epoch, Point)>;

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Role {
    Joiner,
    Open,
    Sealed,
    /// A recruit that was dropped, and has erased its folder.
    Gone,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Node {
    known: Known,
    life: Incarnation,
    role: Role,
    log: Log,
    /// The epoch in which its disk was filled, unless that is empty.
    born_in: Option<Epoch>,
    /// Whether the arbiter has shown this life that its configuration is current.
    has_read: bool,
    was_harmed: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    /// The parent's and the child's.
    chains: [Known; 2],
    nodes: [Node; 4],
    swap: Option<Known>,
    confirmed: BTreeSet<(Point, ReplicaId)>,
    /// For each half of the accounts, the longest log from which it has been answered.
    answered: [Log; 2],
    has_forked: bool,
    restarts: u8,
    has_operator_acted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Disk {
    Sound,
    /// It lacks the last entry, and has the first configuration.
    Old,
    Empty,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Append(usize),
    Seal(usize),
    Read(usize),
    Fetch {
        by: usize,
        from: usize,
    },
    Restart(usize, Disk),
    /// It hears every node but one, or all if that is itself.
    Propose {
        by: usize,
        without: usize,
    },
    Land,
    /// Somebody who has read the parent's configuration gives the child's first to the voters.
    GiveChild,
    /// Through this node, if it takes one.
    Operate(usize),
}

fn first_configuration(min_copies: u8) -> Configuration {
    let settings = Settings { shards: 1, min_copies, ..Settings::default() };
    Configuration {
        epoch: Epoch(1),
        members: IDS[..2].iter().map(|&it| (it, Incarnation(0))).collect(),
        first_slot: Slot(1),
        splitting: Some(Splitting { child: CHILD, recruits: [(0, IDS[2]), (1, IDS[3])].into() }),
        ..Configuration::genesis(ClusterId(1), PARENT, settings, HashKey::new([1; 16]))
    }
}

/// The halves of the accounts that a shard has under `configuration`.
fn halves(configuration: &Configuration) -> impl Iterator<Item = usize> {
    (0..2).filter(|&half| configuration.splits.is_empty() || half == configuration.shard.index())
}

impl Node {
    fn end(&self) -> Point {
        self.log.last().map_or_else(Point::default, |&(_, point)| point)
    }

    fn standing(&self) -> Standing {
        match (self.role, self.born_in) {
            (Role::Open, _) => Standing::Open,
            (Role::Sealed, _) => Standing::Sealed { durable: self.end() },
            (Role::Joiner, Some(born_in)) => {
                Standing::Joining { durable: self.end(), ready: true, trusted: born_in < self.known.epoch }
            }
            _ => Standing::Damaged,
        }
    }

    fn is_in_epoch_of(&self, other: &Self) -> bool {
        self.role != Role::Gone && self.known == other.known
    }

    fn testimony(&self) -> Testimony {
        Testimony {
            configuration: Some((*self.known).clone()),
            has_read_arbiter: self.has_read,
            standing: self.standing(),
            stuck: Some(Stuck::NoGoodDisk { shard: self.known.shard }),
            is_behind_witness: false,
            asked_in_vain: ReplicaSet::EMPTY,
            host: None,
            log_from: None,
        }
    }
}

impl State {
    /// The newest configuration that has this half of the accounts.
    fn owner(&self, half: usize) -> &Configuration {
        let [parent, child] = &self.chains;
        match parent.child(CHILD).filter(|_| half == CHILD.index()) {
            Some(first) if child.is_reservation() => first,
            Some(_) => child,
            None => parent,
        }
    }

    fn members(&self, configuration: &Configuration) -> impl Iterator<Item = &Node> {
        let members = configuration.member_set();
        self.nodes.iter().zip(IDS).filter(move |(_, id)| members.contains(*id)).map(|(node, _)| node)
    }

    fn append(&mut self, it: usize) -> Option<()> {
        let node = &mut self.nodes[it];
        let (known, end) = (node.known.clone(), node.end());
        (node.role == Role::Open && known.members.len() >= known.settings.min_copies.into()).then_some(())?;
        let point = Point {
            slot: end.slot.next().max(known.first_slot),
            digest: end.digest.then(&known.fingerprint().0),
        };
        node.log.push((known.epoch, point));
        self.confirmed.insert((point, IDS[it]));
        if known.members.keys().all(|&member| self.confirmed.contains(&(point, member))) {
            for half in halves(&known) {
                if node.log.starts_with(&self.answered[half]) {
                    self.answered[half].clone_from(&node.log);
                }
                self.has_forked |= !self.answered[half].starts_with(&node.log);
            }
        }
        Some(())
    }

    fn read(&mut self, it: usize) -> Option<()> {
        let ([parent, child], node) = (&self.chains, &mut self.nodes[it]);
        let is_recruit = IDS[it].is_spare();
        let (shown, is_current) = match parent.child(CHILD).filter(|_| is_recruit) {
            _ if node.known.shard == CHILD && !child.is_reservation() => (child.clone(), true),
            Some(first) => (Known::new(first.clone()), false),
            None => (parent.clone(), true),
        };
        (node.role != Role::Gone && (shown.shard, shown.epoch) >= (node.known.shard, node.known.epoch))
            .then_some(())?;
        node.has_read = is_current;
        node.born_in = node.born_in.or(is_current.then_some(shown.epoch));
        if shown.epoch > node.known.epoch {
            let (start, marks) = (
                Mark { epoch: Epoch(0), point: Point::default() },
                node.log.iter().map(|&(epoch, point)| Mark { epoch, point }),
            );
            let keep = trim(&shown, IDS[it], start, Slot(0), marks).ok()?.keep;
            node.log.retain(|(_, point)| point.slot <= keep.slot);
            node.role = if shown.names(IDS[it], node.life) { Role::Open } else { Role::Joiner };
            if is_recruit && shown.shard == PARENT && shown.splitting.is_none() {
                (node.role, node.log) = (Role::Gone, Vec::new());
            }
            node.known = shown;
        }
        Some(())
    }

    fn fetch(&mut self, by: usize, from: usize) -> Option<()> {
        let (node, source) = (&self.nodes[by], &self.nodes[from]);
        let is_too_old = node.known.members.contains_key(&IDS[by])
            && node.born_in? < node.known.epoch
            && node.end().slot < node.known.last_cut().slot;
        let may_fetch =
            node.role == Role::Joiner && node.has_read && !is_too_old && source.is_in_epoch_of(node);
        let next = *source.log.strip_prefix(&node.log[..])?.first().filter(|_| may_fetch)?;
        self.nodes[by].log.push(next);
        Some(())
    }

    fn propose(
        &mut self,
        by: usize,
        unheard: ReplicaSet,
        order: Option<SplitOrder>,
        consent: Option<Consent>,
    ) -> Option<()> {
        let proposer = &self.nodes[by];
        let is_own_shard = IDS[by].is_spare() == (proposer.known.shard == CHILD);
        (is_own_shard && proposer.standing().durable().is_some() && self.swap.is_none()).then_some(())?;
        let word = |(node, id): (&Node, ReplicaId)| {
            let report = Report {
                standing: node.standing(),
                hears: IDS.into_iter().collect(),
                place: Place::of_its_own(NodeId(id.0.into())),
                ..Report::default()
            };
            let is_heard = node.is_in_epoch_of(proposer) && (id == IDS[by] || !unheard.contains(id));
            is_heard.then_some((id, Heard { incarnation: node.life, epoch: node.known.epoch, report }))
        };
        let heard: BTreeMap<_, _> = self.nodes.iter().zip(IDS).filter_map(word).collect();
        let view =
            View { split_order: order, loss_accepted: consent, ..View::calm(&proposer.known, 2, &heard) };
        self.swap = Some(Known::new(plan(view).ok()?.configuration));
        Some(())
    }

    fn store(&mut self, next: Known) {
        let chain = &mut self.chains[next.shard.index()];
        if next.succeeds(chain) {
            *chain = next;
        }
    }

    /// The shard of this node goes on from its log alone. The lease of Rule 20 has stopped the others, which stay away.
    fn accept_loss(&mut self, it: usize) -> Option<()> {
        let (old, all) = (self.nodes[it].known.clone(), IDS.into_iter().collect());
        let (consent, _) = recover::accept_loss(old.shard, all, &self.testimonies(it..it + 1)).ok()?;
        self.propose(it, all, None, Some(consent))?;
        let next = self.swap.take().filter(|next| next.succeeds(&self.chains[old.shard.index()]))?;
        halves(&old)
            .for_each(|half| self.answered[half].retain(|(_, point)| point.slot <= next.last_cut().slot));
        self.nodes[it ^ 1].role = Role::Gone;
        self.store(next);
        Some(())
    }

    fn rebuild(&mut self, asks_recruits: bool) -> Option<()> {
        let (of_parent, of_child, nobody) =
            (self.testimonies(0..2), self.testimonies(2..4), ReplicaSet::EMPTY);
        let mut parent =
            recover::rebuild_configuration(of_parent.keys().copied().collect(), nobody, &of_parent)
                .ok()?
                .clone();
        if asks_recruits {
            parent = recover::settle_split(&parent, nobody, &of_parent, &of_child).ok()?;
        }
        let known = self.nodes.iter().map(|node| &*node.known).filter(|it| it.shard == CHILD);
        let child = known.chain(parent.child(CHILD)).max_by_key(|it| it.epoch).cloned();
        let child = child.unwrap_or_else(|| parent.reservation(CHILD));
        (self.chains, self.swap) = ([parent, child].map(Known::new), None);
        Some(())
    }

    fn testimonies(&self, nodes: std::ops::Range<usize>) -> Testimonies {
        nodes.map(|it| (IDS[it], self.nodes[it].testimony())).collect()
    }

    /// Whether both halves come to be served, with the split decided or given up, if nothing more fails.
    fn ends_by_itself(mut self) -> bool {
        for _ in 0..4 {
            for (by, id) in IDS.into_iter().enumerate() {
                self.swap.take().into_iter().for_each(|next| self.store(next));
                self.give_child();
                (0..IDS.len()).for_each(|it| _ = self.read(it));
                if [0, 1].into_iter().all(|half| self.is_settled(self.owner(half))) {
                    return true;
                }
                for (it, from) in (0..IDS.len()).flat_map(|it| (0..IDS.len()).map(move |from| (it, from))) {
                    while self.fetch(it, from).is_some() {}
                }
                if !self.is_settled(&self.nodes[by].known)
                    && id.is_spare() == (self.nodes[by].known.shard == CHILD)
                {
                    [by, by ^ 1].into_iter().for_each(|it| _ = self.seal(it));
                    self.propose(by, ReplicaSet::EMPTY, None, None);
                }
            }
        }
        false
    }

    fn is_settled(&self, configuration: &Configuration) -> bool {
        let serving = self.members(configuration).filter(|node| node.role == Role::Open);
        serving.count() == 2 && configuration.splitting.is_none()
    }

    fn seal(&mut self, it: usize) -> Option<()> {
        (self.nodes[it].role == Role::Open).then(|| self.nodes[it].role = Role::Sealed)
    }

    fn give_child(&mut self) -> Option<()> {
        let first = self.chains[0].child(CHILD).filter(|_| self.chains[1].is_reservation())?;
        self.store(Known::new(first.clone()));
        Some(())
    }
}

impl Model for Splits {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let known = Known::new(first_configuration(self.min_copies));
        let node = |id: ReplicaId| Node {
            known: known.clone(),
            life: Incarnation(0),
            role: if id.is_spare() { Role::Joiner } else { Role::Open },
            log: Vec::new(),
            born_in: Some(Epoch(id.is_spare().into())),
            has_read: true,
            was_harmed: false,
        };
        let (chains, nodes) = ([known.clone(), Known::new(known.reservation(CHILD))], IDS.map(node));
        let (swap, confirmed, answered, has_forked, restarts, has_operator_acted) = Default::default();
        vec![State { chains, nodes, swap, confirmed, answered, has_forked, restarts, has_operator_acted }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let bad_disks = state.nodes.iter().filter(|node| node.was_harmed).count();
        let may_restart = |&disk: &Disk| {
            state.restarts < self.restarts && (disk == Disk::Sound || bad_disks < self.bad_disks.into())
        };
        steps.extend([Step::Land, Step::GiveChild]);
        for (by, node) in state.nodes.iter().enumerate().filter(|(_, node)| node.role != Role::Gone) {
            steps.extend([Step::Seal(by), Step::Read(by)]);
            steps.extend((node.log.len() < self.entries).then_some(Step::Append(by)));
            steps.extend((0..IDS.len()).map(|from| Step::Fetch { by, from }));
            steps.extend(
                [Disk::Sound, Disk::Old, Disk::Empty]
                    .into_iter()
                    .filter(may_restart)
                    .map(|disk| Step::Restart(by, disk)),
            );
            if node.known.epoch.0 < self.epochs {
                steps.extend((0..IDS.len()).map(|without| Step::Propose { by, without }));
                steps.extend((!state.has_operator_acted).then_some(Step::Operate(by)));
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        #[cfg(test)]
        types::planted::plant(self.bug);
        let mut state = before.clone();
        match step {
            Step::Append(it) => state.append(it)?,
            Step::Seal(it) => state.seal(it)?,
            Step::Read(it) => state.read(it)?,
            Step::Fetch { by, from } => state.fetch(by, from)?,
            Step::Propose { by, without } => state.propose(by, ReplicaSet::only(IDS[without]), None, None)?,
            Step::Land => state.swap.take().map(|next| state.store(next))?,
            Step::GiveChild => state.give_child()?,
            Step::Restart(it, disk) => {
                let node = &mut state.nodes[it];
                (node.life, node.role, node.has_read) = (Incarnation(node.life.0 + 1), Role::Joiner, false);
                state.restarts += 1;
                match disk {
                    Disk::Sound => return Some(state),
                    Disk::Old => _ = node.log.pop(),
                    Disk::Empty => (node.log, node.born_in) = (Vec::new(), None),
                }
                (node.known, node.was_harmed) = (Known::new(first_configuration(self.min_copies)), true);
            }
            Step::Operate(it) => {
                state.has_operator_acted = true;
                match self.operator {
                    Operator::Cancels => state
                        .propose(it, ReplicaSet::EMPTY, Some(SplitOrder::Cancel), None)
                        .filter(|()| before.nodes[it].known.splitting.is_some())?,
                    Operator::AcceptsLoss => state.accept_loss(it)?,
                    rebuilds => state.rebuild(rebuilds == Operator::Rebuilds)?,
                }
            }
        }
        // One that has lost can change nothing any more.
        state.swap.take_if(|next| !next.succeeds(&state.chains[next.shard.index()]));
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("each half of the accounts has one history", |_, it: &State| !it.has_forked),
            Property::always(
                "every sound member of a shard has all the answers for its accounts",
                |_, it: &State| {
                    [0, 1].into_iter().all(|half| {
                        it.members(it.owner(half))
                            .all(|node| node.was_harmed || node.log.starts_with(&it.answered[half]))
                    })
                },
            ),
            Property::always("neither log goes back behind the split", |_, it: &State| {
                it.chains
                    .iter()
                    .all(|chain| chain.splits.iter().all(|split| split.cut <= chain.last_cut().slot))
            }),
            // That takes a run from every state, so the larger searches leave it out.
            Property::always("the split ends with no operator", |model: &Self, it: &State| {
                model.operator != Operator::Cancels || model.entries > 1 || it.clone().ends_by_itself()
            }),
            Property::sometimes(
                "the halves answer apart",
                |_, State { answered: [lower, upper], .. }: &State| {
                    !lower.starts_with(upper) && !upper.starts_with(lower)
                },
            ),
            Property::sometimes("the child answers before the voters have it", |_, it: &State| {
                it.chains[1].is_reservation() && it.answered[1].len() > it.answered[0].len()
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::search::search;

    #[test]
    fn a_split_keeps_every_answer_and_ends() {
        let found = search(Splits::SMALL, 1);
        assert_eq!((found.broken, found.witnessed.len()), (None, 2));
    }

    #[test]
    fn each_mutant_breaks_a_promise() {
        for (bug, operator, expected) in [
            (Some(Bug::SplitShortOfCut), Operator::Cancels, "every sound member"),
            (Some(Bug::LossUndoesSplit), Operator::AcceptsLoss, "neither log"),
            (None, Operator::RebuildsWithoutRecruits, "every sound member"),
        ] {
            let (promise, trace) =
                search(Splits { epochs: 3, operator, bug, ..Splits::SMALL }, 1).broken.unwrap();
            println!("{bug:?} {operator:?} fails in {} steps:\n{trace}", trace.lines().count());
            assert!(promise.starts_with(expected), "{bug:?}: {promise}");
        }
    }
}
