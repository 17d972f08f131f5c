//! Rule 21: an arbiter whose disk goes back, and processes that restart or go back with it.
//!
//! The decisions are the shipped code: [`Inquiry::judge`], [`View::eligibility`] and [`arbiter::decide`]. There are no logs. An epoch may have any
//! successor that Rules 6, 10 and 16 allow, and it has answered once all its members are open in it. Any word that a node has said
//! in a doubt may be the last that another has heard, and a reply of the arbiter may be on its way for any time.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use protocol::Heard;
use protocol::datagram::{Report, Standing};
use protocol::eligibility::{Eligibility, Headcount};
use protocol::plan::View;
use protocol::vouching::{Inquiry, Vouch};
use stateright::{Model, Property};
use types::planted::Bug;
use types::{
    ArbiterRequest, ClusterId, Configuration, Doubt, Epoch, Grid, HashKey, Incarnation, NodeId, Place, Point,
    ReplicaId, ReplicaSet, Settings,
};

use crate::model::SHARD;

pub const NO_ANSWER_IS_FORGOTTEN: &str =
    "an arbiter that is sure has every epoch that has answered in its history";

#[derive(Clone, Copy, Debug)]
pub struct Doubts {
    /// Also `min_copies`.
    pub replicas: u8,
    pub spares: u8,
    /// Whether a node of another shard stands by too.
    pub has_stranger: bool,
    /// How many changes of epoch a history may have.
    pub changes: usize,
    /// How often the arbiter starts again, with any earlier disk.
    pub starts: u8,
    /// How often a process restarts. The first spare shares the arbiter's disk, and f-1 others may go back besides.
    pub restarts: u8,
    #[cfg_attr(not(test), expect(dead_code, reason = "only tests plant bugs"))]
    pub bug: Option<Bug>,
}

/// What matters here of one epoch's configuration.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Lists {
    members: BTreeMap<ReplicaId, Incarnation>,
    announced: ReplicaSet,
    eligible: ReplicaSet,
}

type History = Vec<Lists>;

/// The witness of a node of the other shard, which no cluster file names as a spare.
const STRANGER: ReplicaId = ReplicaId(136);

#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Node {
    incarnation: Incarnation,
    history: History,
    is_open: bool,
    remembers: bool,
    /// The start of the arbiter that it knows to be in doubt.
    doubt: Option<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    nodes: BTreeMap<ReplicaId, Node>,
    stored: Option<History>,
    is_sure: bool,
    starts: u8,
    restarts: u8,
    old_disks: u8,
    /// A configuration that an arbiter which was sure has sent to one node.
    on_its_way: Option<(ReplicaId, History)>,
    /// What has been said in the present doubt.
    words: BTreeSet<(ReplicaId, Node)>,
    answered: BTreeSet<History>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Seal(ReplicaId),
    Swap(History),
    Ask(ReplicaId),
    Hear,
    Read(ReplicaId),
    /// The process restarts, and its disk has lost so many epochs.
    Restart(ReplicaId, usize),
    /// The same for the arbiter, whose disk may also be empty.
    RestartArbiter(usize),
    CatchUp(History),
}

impl Doubts {
    pub const ONE_SPARE: Self =
        Self { replicas: 2, spares: 1, has_stranger: false, changes: 2, starts: 1, restarts: 1, bug: None };
    pub const TWO_SPARES: Self = Self { spares: 2, changes: 1, ..Self::ONE_SPARE };
    pub const STRANGER: Self = Self { has_stranger: true, restarts: 0, ..Self::ONE_SPARE };
    pub const SUITE: [Self; 4] = [
        Self::ONE_SPARE,
        Self::TWO_SPARES,
        Self::STRANGER,
        Self { replicas: 3, restarts: 0, ..Self::TWO_SPARES },
    ];

    fn grid(&self) -> Grid {
        Grid { spares: self.spares.into(), ..Grid::new(self.replicas, 2) }
    }

    fn witnesses(&self) -> impl Iterator<Item = ReplicaId> {
        let grid = self.grid();
        let spares = grid
            .spare_ids()
            .iter()
            .filter_map(move |spare| Some(grid.replica_id(spare, SHARD)?.as_witness()));
        spares.chain(self.has_stranger.then_some(STRANGER))
    }

    fn configuration(&self, history: &History) -> Configuration {
        let settings = Settings { min_copies: self.replicas, shards: 2, ..Settings::default() };
        let first = Configuration::genesis(ClusterId(1), SHARD, settings, HashKey::new([1; 16]));
        history.iter().fold(first, |last, lists| Configuration {
            epoch: last.epoch.next(),
            members: lists.members.clone(),
            retired: (self.grid().replica_ids().iter())
                .filter(|it| !lists.members.contains_key(it))
                .map(|it| (it, Point::default()))
                .collect(),
            announced: lists.announced,
            eligible: lists.eligible,
            lineage: last.next_lineage(),
            ..last
        })
    }

    /// Every successor that the nodes which have `history` could propose.
    fn successors(&self, state: &State, history: &History) -> Vec<History> {
        let present: Vec<_> = state.nodes.iter().filter(|(_, it)| it.history == *history).collect();
        let members = &history.last().expect("a history has an epoch").members;
        let has_ended = present.iter().any(|(id, it)| members.contains_key(id) && !it.is_open);
        let chosen =
            (0..1u32 << present.len()).filter(|it| has_ended && it.count_ones() == u32::from(self.replicas));
        let members_of = |bits: u32| -> BTreeMap<_, _> {
            let named = present.iter().enumerate().filter(|(at, _)| bits >> at & 1 == 1);
            named.map(|(_, (id, node))| (**id, node.incarnation)).collect()
        };
        let with_replica = chosen.map(members_of).filter(|it| it.keys().any(|id| !id.is_witness()));
        // A proposer may have heard only those that it names, or all of them.
        let (configuration, everybody) = (self.configuration(history), members_of(u32::MAX));
        let lists = |members: &BTreeMap<_, _>, heard: &BTreeMap<ReplicaId, _>| {
            let heard = heard.keys().map(|id| (*id, self.heard(*id, &state.nodes[id]))).collect();
            let Eligibility { announced, eligible } =
                View::calm(&configuration, self.replicas, &heard).eligibility();
            let is_allowed = members.keys().all(|id: &ReplicaId| eligible.contains(id.as_replica()));
            is_allowed.then(|| Lists { members: members.clone(), announced, eligible })
        };
        let next: BTreeSet<_> =
            with_replica.flat_map(|it| [lists(&it, &it), lists(&it, &everybody)]).flatten().collect();
        next.into_iter().map(|lists| [&history[..], &[lists]].concat()).collect()
    }

    /// Whether some choice among the words lets the doubt end with `newest`.
    fn may_catch_up(&self, state: &State, newest: &History) -> bool {
        let views = state.nodes.keys().fold(vec![BTreeMap::new()], |views: Vec<BTreeMap<_, _>>, id| {
            let words = state.words.iter().filter(|(from, _)| from == id);
            let with = |(_, word): &(_, Node)| {
                let heard = self.heard(*id, word);
                views.iter().map(move |view| view.clone().into_iter().chain([(*id, heard)]).collect())
            };
            words.flat_map(with).chain(views.iter().cloned()).collect()
        });
        let (newest, doubt, grid) = (&self.configuration(newest), Doubt([state.starts; 8]), self.grid());
        views.iter().any(|heard| {
            Inquiry { newest, doubt, grid, heard, arbiters: &[], is_arbiter_empty: false }.judge().is_ok()
        })
    }

    fn heard(&self, id: ReplicaId, node: &Node) -> Heard {
        let is_named = node.history.last().is_some_and(|it| it.members.get(&id) == Some(&node.incarnation));
        let report = Report {
            standing: match (node.is_open, is_named) {
                (true, _) => Standing::Open,
                (false, true) => Standing::Sealed { durable: Point::default() },
                (false, false) => Standing::Sealing,
            },
            headcount: Headcount::of(self.grid()),
            configuration: Some(self.configuration(&node.history).fingerprint()),
            vouch: node.doubt.map(|start| Vouch {
                doubt: Doubt([start; 8]),
                remembers: node.remembers,
                misses_standby: false,
                has_slept: false,
            }),
            place: Place {
                is_with_arbiter: self.witnesses().next() == Some(id),
                ..Place::of_its_own(NodeId(id.0.into()))
            },
            ..Report::default()
        };
        Heard { incarnation: node.incarnation, epoch: Epoch(node.history.len() as u64), report }
    }

    fn store(&self, state: &mut State, request: &ArbiterRequest, history: History) -> Option<()> {
        let stored = state.stored.as_ref().map(|it| self.configuration(it));
        arbiter::decide(stored.as_ref(), (!state.is_sure).then_some(Doubt([state.starts; 8])), request)?;
        (state.stored, state.is_sure, state.words) = (Some(history), true, BTreeSet::new());
        Some(())
    }

    fn restart(&self, state: &mut State, id: ReplicaId, lost: usize) -> Option<()> {
        let goes_back_with_arbiter = self.witnesses().next() == Some(id);
        state.old_disks += u8::from(lost > 0 && !goes_back_with_arbiter);
        state.restarts += 1;
        state.on_its_way.take_if(|(to, _)| *to == id);
        let node = state.nodes.get_mut(&id)?;
        node.history.truncate(node.history.len() - lost);
        (node.incarnation.0, node.is_open, node.remembers, node.doubt) =
            (node.incarnation.0 + 1, false, false, None);
        (state.old_disks + 2 <= self.replicas).then_some(())
    }
}

impl Node {
    /// A node of another history stops, which is the same as never reading again.
    fn adopt(&mut self, id: ReplicaId, history: &History) -> Option<()> {
        history.starts_with(&self.history).then_some(())?;
        if history.len() > self.history.len() {
            self.is_open = history.last()?.members.get(&id) == Some(&self.incarnation);
        }
        (self.history, self.remembers, self.doubt) = (history.clone(), true, None);
        Some(())
    }
}

impl fmt::Display for Doubts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { replicas, spares, has_stranger, changes, starts, restarts, .. } = self;
        let stranger = if *has_stranger { " and another shard's node" } else { "" };
        write!(f, "Rule 21, {replicas} replicas, {spares} spares{stranger}, {changes} changes, ")?;
        write!(f, "{starts} starts of the arbiter, {restarts} restarts")
    }
}

impl Model for Doubts {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let (replicas, incarnation) = (self.grid().replica_ids(), Incarnation(0));
        let (members, known) =
            (replicas.iter().map(|id| (id, incarnation)).collect(), self.grid().home_nodes_and_spares(SHARD));
        let history = vec![Lists { members, announced: known, eligible: known }];
        let node = |id| {
            let (history, is_open) = (history.clone(), replicas.contains(id));
            (id, Node { incarnation, history, is_open, remembers: true, doubt: None })
        };
        vec![State {
            nodes: replicas.iter().chain(self.witnesses()).map(node).collect(),
            stored: Some(history),
            is_sure: true,
            starts: 0,
            restarts: 0,
            old_disks: 0,
            on_its_way: None,
            words: BTreeSet::new(),
            answered: BTreeSet::new(),
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        #[cfg(test)]
        types::planted::plant(self.bug);
        for (&id, node) in &state.nodes {
            steps.extend([Step::Seal(id), Step::Read(id), Step::Ask(id)]);
            let losses = (0..node.history.len()).filter(|_| state.restarts < self.restarts);
            steps.extend(losses.map(|lost| Step::Restart(id, lost)));
        }
        steps.push(Step::Hear);
        let losses = 0..=state.stored.as_ref().map_or(0, Vec::len);
        steps.extend(losses.filter(|_| state.starts < self.starts).map(Step::RestartArbiter));
        let histories: BTreeSet<_> =
            state.nodes.values().map(|it| &it.history).chain(&state.stored).collect();
        for history in histories {
            if !state.is_sure && self.may_catch_up(state, history) {
                steps.push(Step::CatchUp(history.clone()));
            } else if state.is_sure {
                let successors = self.successors(state, history).into_iter();
                let next = successors.filter(|_| history.len() <= self.changes);
                steps.extend(next.chain([history.clone()]).map(Step::Swap));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        let is_free = |id| state.on_its_way.as_ref().is_none_or(|(to, _)| *to != id);
        match step {
            Step::Seal(id) => next.nodes.get_mut(&id)?.is_open = false,
            Step::Swap(history) => {
                self.store(&mut next, &ArbiterRequest::Swap(self.configuration(&history)), history)?
            }
            Step::CatchUp(history) => {
                let request = ArbiterRequest::CatchUp(Doubt([state.starts; 8]), self.configuration(&history));
                self.store(&mut next, &request, history)?
            }
            // Only a reply that outlasts the arbiter's life differs from a later read.
            Step::Ask(id) => {
                let is_due = state.is_sure && state.on_its_way.is_none() && state.starts < self.starts;
                let news = state.stored.clone().filter(|it| is_due && *it != state.nodes[&id].history)?;
                next.on_its_way = Some((id, news));
            }
            Step::Hear => {
                let (id, history) = next.on_its_way.take()?;
                next.nodes.get_mut(&id)?.adopt(id, &history)?;
            }
            Step::Read(id) if !is_free(id) => return None,
            Step::Read(id) if state.is_sure => next.nodes.get_mut(&id)?.adopt(id, state.stored.as_ref()?)?,
            Step::Read(id) => next.nodes.get_mut(&id)?.doubt = Some(state.starts),
            Step::Restart(id, lost) => self.restart(&mut next, id, lost)?,
            Step::RestartArbiter(lost) => {
                next.stored.iter_mut().for_each(|stored| stored.truncate(stored.len() - lost));
                next.stored.take_if(|stored| stored.is_empty());
                (next.starts, next.is_sure, next.words) = (state.starts + 1, false, BTreeSet::new());
            }
        }
        for (&id, node) in &next.nodes {
            if !next.is_sure && node.doubt == Some(next.starts) {
                next.words.insert((id, node.clone()));
            }
            let is_with_it =
                |member| next.nodes[member].is_open && next.nodes[member].history == node.history;
            if node.history.last()?.members.keys().all(is_with_it) {
                next.answered.insert(node.history.clone());
            }
        }
        Some(next).filter(|next| next != state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_ANSWER_IS_FORGOTTEN, |_, state: &State| {
                let sure = state.stored.as_ref().filter(|_| state.is_sure);
                sure.is_none_or(|stored| state.answered.iter().all(|it| stored.starts_with(it)))
            }),
            Property::sometimes("a node of another shard answers", |_, state: &State| {
                state.answered.iter().flatten().any(|it| it.members.contains_key(&STRANGER))
            }),
            Property::sometimes("caught up without a replica", |_, state: &State| {
                let has_not_heard = |(id, it): (&ReplicaId, &Node)| {
                    !id.is_witness() && it.history.len() == 1 && it.doubt.is_none()
                };
                state.starts > 0
                    && state.is_sure
                    && state.answered.len() > 1
                    && state.nodes.iter().any(has_not_heard)
            }),
        ]
    }
}
