//! Rule 21: an arbiter whose disk goes back, and processes that restart or go back with it.
//!
//! The decisions are the shipped code: [`Inquiry::judge`], [`View::eligibility`] and [`arbiter::decide`]. There are no logs. An epoch may have any
//! successor that Rules 6, 10 and 16 allow, and it has answered once all its members are open in it. Any word that a node has said
//! in a doubt may be the last that another has heard, and a reply of the arbiter may be on its way for any time.

mod history;

use std::collections::BTreeMap;
use std::fmt;

use dashmap::DashMap;
use protocol::Heard;
use protocol::datagram::{Report, Standing};
use protocol::eligibility::{Eligibility, Headcount};
use protocol::plan::View;
use protocol::vouching::{Inquiry, Vouch};
use stateright::{Model, Property};
use types::planted::Bug;
use types::{
    ArbiterRequest, ClusterId, Configuration, Doubt, Grid, HashKey, Incarnation, NodeId, Place, Point,
    ReplicaId, Settings,
};

use self::history::{Histories, History};
use crate::model::SHARD;
use crate::proposals::narrow;

pub const NO_ANSWER_IS_FORGOTTEN: &str =
    "an arbiter that is sure has every epoch that has answered in its history";

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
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
}

pub struct Doubts {
    pub bounds: Bounds,
    #[cfg_attr(not(test), expect(dead_code, reason = "only tests plant bugs"))]
    pub bug: Option<Bug>,
    histories: Histories,
    /// What has been worked out already, for the nodes that have one history and for the words of one doubt.
    successors: DashMap<Vec<Node>, &'static [History]>,
    verdicts: DashMap<(Vec<Node>, History), bool>,
}

type Members = BTreeMap<ReplicaId, Incarnation>;

/// The witness of a node of the other shard, which no cluster file names as a spare.
const STRANGER: ReplicaId = ReplicaId(136);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Node {
    id: ReplicaId,
    incarnation: Incarnation,
    history: History,
    is_open: bool,
    remembers: bool,
    /// The start of the arbiter that it knows to be in doubt.
    doubt: Option<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    nodes: Vec<Node>,
    stored: Option<History>,
    is_sure: bool,
    starts: u8,
    restarts: u8,
    old_disks: u8,
    /// A configuration that an arbiter which was sure has sent to one node.
    on_its_way: Option<(ReplicaId, History)>,
    /// What has been said in the present doubt, in order.
    words: Vec<Node>,
    answered: Vec<History>,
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

impl Bounds {
    pub const ONE_SPARE: Self =
        Self { replicas: 2, spares: 1, has_stranger: false, changes: 2, starts: 1, restarts: 1 };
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
}

impl Doubts {
    pub fn new(bounds: Bounds) -> Self {
        let (histories, successors, verdicts) = Default::default();
        Self { bounds, bug: None, histories, successors, verdicts }
    }

    fn extend(&self, history: Option<History>, members: Members, lists: Eligibility) -> History {
        let settings = Settings { min_copies: self.bounds.replicas, shards: 2, ..Settings::default() };
        let genesis = Configuration::genesis(ClusterId(1), SHARD, settings, HashKey::new([1; 16]));
        let last = history.as_deref().unwrap_or(&genesis);
        let retired = self.bounds.grid().replica_ids() - members.keys().copied().collect();
        let next = Configuration {
            epoch: last.epoch.next(),
            members,
            retired: retired.iter().map(|it| (it, Point::default())).collect(),
            announced: lists.announced,
            eligible: lists.eligible,
            lineage: last.next_lineage(),
            ..last.clone()
        };
        self.histories.extend(history, next)
    }

    /// Every successor that the nodes which have `history` could propose.
    fn successors(&self, state: &State, history: History) -> &'static [History] {
        let present: Vec<_> = state.nodes.iter().copied().filter(|it| it.history == history).collect();
        let has_ended = present.iter().any(|it| history.members.contains_key(&it.id) && !it.is_open);
        if !has_ended || history.epochs() > self.bounds.changes {
            return &[];
        }
        if let Some(known) = self.successors.get(&present) {
            return *known;
        }
        let chosen =
            (0..1u32 << present.len()).filter(|it| it.count_ones() == u32::from(self.bounds.replicas));
        let members_of = |bits: u32| -> Vec<_> {
            present.iter().enumerate().filter(|(at, _)| bits >> at & 1 == 1).map(|(_, it)| *it).collect()
        };
        let with_replica = chosen.map(members_of).filter(|it| it.iter().any(|node| !node.id.is_witness()));
        // A proposer may have heard only those that it names, or all of them.
        let next = |members: &[Node], heard: &[Node]| {
            let lists = View::calm(&history, self.bounds.replicas, &self.view_of(heard)).eligibility();
            let is_allowed = members.iter().all(|it| lists.eligible.contains(it.id.as_replica()));
            let members = members.iter().map(|it| (it.id, it.incarnation)).collect();
            is_allowed.then(|| self.extend(Some(history), members, lists))
        };
        let mut found: Vec<_> =
            with_replica.flat_map(|it| [next(&it, &it), next(&it, &present)]).flatten().collect();
        found.dedup();
        *self.successors.entry(present).or_insert(found.leak())
    }

    /// Whether some choice among the `words` lets their doubt end with `newest`.
    fn may_catch_up(&self, words: Vec<Node>, newest: History) -> bool {
        let key = (words, newest);
        if let Some(known) = self.verdicts.get(&key) {
            return *known;
        }
        let words = &key.0;
        let without = |at| [&words[..at], &words[at + 1..]].concat();
        let verdict = match narrow(words, |it| it.id) {
            Some(choices) => choices.into_iter().any(|it| self.may_catch_up(it, newest)),
            None => {
                self.judge(words, newest) || (0..words.len()).any(|at| self.may_catch_up(without(at), newest))
            }
        };
        *self.verdicts.entry(key).or_insert(verdict)
    }

    fn judge(&self, words: &[Node], newest: History) -> bool {
        let doubt = Doubt([words.first().and_then(|it| it.doubt).unwrap_or_default(); 8]);
        let (grid, heard) = (self.bounds.grid(), &self.view_of(words));
        Inquiry { newest: &newest, doubt, grid, heard, arbiters: &[], is_arbiter_empty: false }
            .judge()
            .is_ok()
    }

    fn view_of(&self, nodes: &[Node]) -> BTreeMap<ReplicaId, Heard> {
        nodes.iter().map(|it| (it.id, self.heard(it))).collect()
    }

    fn heard(&self, node: &Node) -> Heard {
        let report = Report {
            standing: match (node.is_open, node.history.names(node.id, node.incarnation)) {
                (true, _) => Standing::Open,
                (false, true) => Standing::Sealed { durable: Point::default() },
                (false, false) => Standing::Sealing,
            },
            headcount: Headcount::of(self.bounds.grid()),
            configuration: Some(node.history.fingerprint()),
            vouch: node.doubt.map(|start| Vouch {
                doubt: Doubt([start; 8]),
                remembers: node.remembers,
                misses_standby: false,
                has_slept: false,
            }),
            place: Place {
                is_with_arbiter: self.bounds.witnesses().next() == Some(node.id),
                ..Place::of_its_own(NodeId(node.id.0.into()))
            },
            ..Report::default()
        };
        Heard { incarnation: node.incarnation, epoch: node.history.epoch, report }
    }

    fn restart(&self, state: &mut State, id: ReplicaId, lost: usize) -> Option<()> {
        let goes_back_with_arbiter = self.bounds.witnesses().next() == Some(id);
        state.old_disks += u8::from(lost > 0 && !goes_back_with_arbiter);
        state.restarts += 1;
        state.on_its_way.take_if(|(to, _)| *to == id);
        let node = state.node_mut(id);
        node.history = node.history.without(lost)?;
        (node.incarnation.0, node.is_open, node.remembers, node.doubt) =
            (node.incarnation.0 + 1, false, false, None);
        (state.old_disks + 2 <= self.bounds.replicas).then_some(())
    }
}

impl State {
    fn node_mut(&mut self, id: ReplicaId) -> &mut Node {
        self.nodes.iter_mut().find(|it| it.id == id).expect("steps name only nodes that exist")
    }

    fn store(&mut self, request: &ArbiterRequest, history: History) -> Option<()> {
        arbiter::decide(self.stored.as_deref(), (!self.is_sure).then_some(Doubt([self.starts; 8])), request)?;
        (self.stored, self.is_sure, self.words) = (Some(history), true, Vec::new());
        Some(())
    }

    /// Adds what each node says now, and each epoch in which all members are open.
    fn note_words_and_answers(&mut self) {
        for node in &self.nodes {
            if !self.is_sure && node.doubt == Some(self.starts) {
                insert(&mut self.words, *node);
            }
            let open = self.nodes.iter().filter(|it| it.is_open && it.history == node.history);
            if open.count() == node.history.members.len() {
                insert(&mut self.answered, node.history);
            }
        }
    }
}

fn insert<T: Ord>(set: &mut Vec<T>, item: T) {
    if let Err(at) = set.binary_search(&item) {
        set.insert(at, item);
    }
}

impl Node {
    /// A node of another history stops, which is the same as never reading again.
    fn adopt(&mut self, history: History) -> Option<()> {
        history.starts_with(self.history).then_some(())?;
        if history != self.history {
            self.is_open = history.names(self.id, self.incarnation);
        }
        (self.history, self.remembers, self.doubt) = (history, true, None);
        Some(())
    }
}

impl fmt::Display for Bounds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { replicas, spares, has_stranger, changes, starts, restarts } = self;
        let stranger = if *has_stranger { " and another shard's node" } else { "" };
        write!(f, "Rule 21, {replicas} replicas, {spares} spares{stranger}, {changes} changes, ")?;
        write!(f, "{starts} starts of the arbiter, {restarts} restarts")
    }
}

impl Model for Doubts {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let (grid, incarnation) = (self.bounds.grid(), Incarnation(0));
        let (replicas, known) = (grid.replica_ids(), grid.home_nodes_and_spares(SHARD));
        let members = replicas.iter().map(|id| (id, incarnation)).collect();
        let history = self.extend(None, members, Eligibility { announced: known, eligible: known });
        let node = |id| Node {
            id,
            incarnation,
            history,
            is_open: replicas.contains(id),
            remembers: true,
            doubt: None,
        };
        vec![State {
            nodes: replicas.iter().chain(self.bounds.witnesses()).map(node).collect(),
            stored: Some(history),
            is_sure: true,
            starts: 0,
            restarts: 0,
            old_disks: 0,
            on_its_way: None,
            words: Vec::new(),
            answered: Vec::new(),
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        #[cfg(test)]
        types::planted::plant(self.bug);
        for &Node { id, history, .. } in &state.nodes {
            steps.extend([Step::Seal(id), Step::Read(id), Step::Ask(id)]);
            let losses = (0..history.epochs()).filter(|_| state.restarts < self.bounds.restarts);
            steps.extend(losses.map(|lost| Step::Restart(id, lost)));
        }
        steps.push(Step::Hear);
        let losses = 0..=state.stored.map_or(0, History::epochs);
        steps.extend(losses.filter(|_| state.starts < self.bounds.starts).map(Step::RestartArbiter));
        let mut histories = Vec::new();
        state.nodes.iter().map(|it| it.history).chain(state.stored).for_each(|it| insert(&mut histories, it));
        for history in histories {
            if state.is_sure {
                steps
                    .extend(self.successors(state, history).iter().copied().chain([history]).map(Step::Swap));
            } else if self.may_catch_up(state.words.clone(), history) {
                steps.push(Step::CatchUp(history));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        let is_free = |id| state.on_its_way.is_none_or(|(to, _)| to != id);
        match step {
            Step::Seal(id) => next.node_mut(id).is_open = false,
            Step::Swap(history) => next.store(&ArbiterRequest::Swap((*history).clone()), history)?,
            Step::CatchUp(history) => {
                next.store(&ArbiterRequest::CatchUp(Doubt([state.starts; 8]), (*history).clone()), history)?
            }
            // Only a reply that outlasts the arbiter's life differs from a later read.
            Step::Ask(id) => {
                let is_due = state.is_sure && state.on_its_way.is_none() && state.starts < self.bounds.starts;
                let news = state.stored.filter(|&it| is_due && it != next.node_mut(id).history)?;
                next.on_its_way = Some((id, news));
            }
            Step::Hear => {
                let (id, history) = next.on_its_way.take()?;
                next.node_mut(id).adopt(history)?;
            }
            Step::Read(id) if !is_free(id) => return None,
            Step::Read(id) if state.is_sure => next.node_mut(id).adopt(state.stored?)?,
            Step::Read(id) => next.node_mut(id).doubt = Some(state.starts),
            Step::Restart(id, lost) => self.restart(&mut next, id, lost)?,
            Step::RestartArbiter(lost) => {
                next.stored = state.stored.and_then(|it| it.without(lost));
                (next.starts, next.is_sure, next.words) = (state.starts + 1, false, Vec::new());
            }
        }
        next.note_words_and_answers();
        Some(next).filter(|next| next != state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_ANSWER_IS_FORGOTTEN, |_, state: &State| {
                let sure = state.stored.filter(|_| state.is_sure);
                sure.is_none_or(|stored| state.answered.iter().all(|&it| stored.starts_with(it)))
            }),
            Property::sometimes("a node of another shard answers", |_, state: &State| {
                state
                    .answered
                    .iter()
                    .flat_map(|it| it.beginnings())
                    .any(|it| it.members.contains_key(&STRANGER))
            }),
            Property::sometimes("caught up without a replica", |_, state: &State| {
                let has_not_heard =
                    |it: &Node| !it.id.is_witness() && it.history.epochs() == 1 && it.doubt.is_none();
                state.starts > 0
                    && state.is_sure
                    && state.answered.len() > 1
                    && state.nodes.iter().any(has_not_heard)
            }),
        ]
    }
}
