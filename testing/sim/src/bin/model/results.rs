//! Rule 4: two replicas and a witness, where any ledger may decide any entry either way, each time that it applies it.
//!
//! What is matched, recorded, pledged and answered is decided by the shipped [`Agreement`] and [`Pledges`]. The other models show
//! that members have one log, and that a cut keeps what is committed, so here the log is one list, of which each disk has a
//! beginning. Whoever is no member may fetch at any time. Whenever an epoch ends, every node restarts, which tears the batch
//! that it has not synced, and one disk may be destroyed. A node that runs on is no different from one that syncs, and replays alike.

use std::fmt;

use protocol::{Agreement, Finding, Pledges};
use stateright::{Model, Property};
use types::{
    ClusterId, Configuration, Decided, Digest, Ended, Epoch, HashKey, Incarnation, Point, ReplicaId,
    Settings, ShardId, Slot,
};

const ONE_RESULT: &str = "no two results of one entry ever leave";
const SOUND_GOES_ON: &str = "the log records only what every member replica has decided";
const NO_FALSE_STOP: &str = "no replica stops unless some entry was decided in two ways";

const NODES: usize = 3;
const WITNESS: usize = 2;
/// The members that an epoch may have.
const LINEUPS: [[bool; NODES]; 4] =
    [[true, true, false], [true, false, true], [false, true, true], [true, true, true]];

/// A way to break the rule, which the search must find.
#[derive(Clone, Copy, Debug, PartialEq)]
#[cfg_attr(not(test), expect(dead_code, reason = "only tests break the rule"))]
enum Mutant {
    AnswerOnMatch,
    TellBeforeSync,
    FetchWithoutPledges,
    FetchWithoutWaiver,
    CutNeedsNoRecord,
    ReplayIgnoresPledges,
    TrimKeepsPledges,
}

#[derive(Clone, Copy, Debug)]
pub struct Results {
    commands: usize,
    epochs: u8,
    mutant: Option<Mutant>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Word {
    Decided(Slot, Vec<Decided>),
    Pledged(Slot, Slot),
    Pledges(Vec<Decided>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    /// How many entries its disk has. A member has the others in memory.
    durable: usize,
    pledges: Vec<Decided>,
    /// How many of those its disk has.
    synced_pledges: usize,
    /// Its results, for each entry that it has applied, committed or not.
    applied: Vec<Option<Digest>>,
    /// Only while it is a member that has neither stopped nor seen a disagreement.
    open: Option<(Agreement, Pledges)>,
    /// What each other member has told it.
    inboxes: [Vec<Word>; NODES],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// From slot 1 on. Each entry has commands, or else this record.
    log: Vec<Option<Vec<Decided>>>,
    committed: usize,
    epoch: u8,
    members: [bool; NODES],
    nodes: [Node; NODES],
    /// Every result that any ledger has come to, for the entries of the log.
    decided: Vec<Decided>,
    left: Vec<Decided>,
    has_recorded_alone: bool,
    has_stopped_in_vain: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Append,
    Sync(usize),
    Apply(usize, u64),
    Hear {
        node: usize,
        from: usize,
    },
    Record(usize),
    Fetch {
        node: usize,
        from: usize,
    },
    /// The log of `giver` supplies the cut, and what the new members lack.
    Begin {
        lineup: usize,
        giver: usize,
        destroyed: Option<usize>,
    },
}

fn id(index: usize) -> ReplicaId {
    if index == WITNESS { ReplicaId(index as u8).as_witness() } else { ReplicaId(index as u8) }
}

fn slot(entries: usize) -> Slot {
    Slot(entries as u64)
}

fn insert(set: &mut Vec<Decided>, more: impl IntoIterator<Item = Decided>) {
    set.extend(more);
    set.sort_by_key(|it| (it.slot, it.digest));
    set.dedup();
}

fn has_two_results(set: &[Decided]) -> bool {
    set.windows(2).any(|it| it[0].slot == it[1].slot)
}

impl Node {
    fn decided(&self) -> impl Iterator<Item = Decided> {
        (1..).zip(&self.applied).filter_map(|(slot, it)| Some(Decided { slot: Slot(slot), digest: (*it)? }))
    }

    fn differs_from(&self, theirs: &Decided) -> bool {
        self.decided().any(|own| own.slot == theirs.slot && own != *theirs)
    }

    fn last_of(pledges: &[Decided]) -> Slot {
        pledges.last().map_or(Slot(0), |it| it.slot)
    }

    fn pledge(&mut self, pledges: impl IntoIterator<Item = Decided>) {
        let last = Self::last_of(&self.pledges);
        self.pledges.extend(pledges.into_iter().filter(|it| it.slot > last));
    }

    /// One batch, with all that it has.
    fn sync(&mut self, entries: usize) {
        (self.durable, self.synced_pledges) = (entries, self.pledges.len());
    }

    fn hear(&mut self, from: usize, word: Word) {
        let Some((agreement, pledges)) = &mut self.open else { return };
        match word {
            Word::Decided(slot, digests) => {
                if agreement.hear(id(from), slot, digests).is_err() {
                    self.open = None;
                }
            }
            Word::Pledged(slot, waived) => _ = pledges.hear(id(from), slot, waived),
            Word::Pledges(shown) => pledges.see(id(from), shown),
        }
    }
}

impl State {
    fn records(&self, entries: usize) -> impl Iterator<Item = &Decided> {
        self.log[..entries].iter().flatten().flatten()
    }

    fn last_recorded(&self, entries: usize) -> Slot {
        self.records(entries).map(|it| it.slot).max().unwrap_or_default()
    }

    fn tell(&mut self, from: usize, word: &Word) {
        let is_heard = |to| to != from && (to != WITNESS || matches!(word, Word::Decided(..)));
        for (_, node) in
            self.nodes.iter_mut().enumerate().filter(|(to, it)| is_heard(*to) && it.open.is_some())
        {
            node.inboxes[from].push(word.clone());
        }
    }

    fn stop(&mut self, me: usize) {
        self.nodes[me].open = None;
        self.has_stopped_in_vain |= !has_two_results(&self.decided);
    }
}

impl Results {
    pub const SUITE: [Self; 2] =
        [Self { commands: 1, epochs: 3, mutant: None }, Self { commands: 2, epochs: 2, mutant: None }];

    fn is(&self, mutant: Mutant) -> bool {
        self.mutant == Some(mutant)
    }

    /// `Source::handle_call`, and `CatchUp::append_fetched` up to its sync. The source has forgotten what is recorded.
    fn fetch(&self, state: &mut State, node: usize, from: usize) {
        let after = slot(state.nodes[node].durable).max(state.last_recorded(state.committed));
        let source = &mut state.nodes[from];
        let (end, last_pledge) = (source.durable, Node::last_of(&source.pledges));
        if let Some((_, pledges)) = source.open.as_mut().filter(|_| slot(end) > last_pledge)
            && !self.is(Mutant::FetchWithoutWaiver)
        {
            pledges.waive(slot(end));
        }
        let mut pledges = source.pledges.clone();
        pledges.retain(|it| after < it.slot && it.slot <= slot(end) && !self.is(Mutant::FetchWithoutPledges));
        state.nodes[node].pledge(pledges);
        state.nodes[node].sync(end);
    }

    fn end_epoch(state: &mut State, destroyed: Option<usize>) {
        for node in &mut state.nodes {
            node.pledges.truncate(node.synced_pledges);
            (node.open, node.inboxes, node.applied) = Default::default();
        }
        destroyed.into_iter().for_each(|it| state.nodes[it] = Node::default());
    }

    fn begin_epoch(&self, state: &mut State, members: [bool; NODES], giver: usize) {
        let cut = state.nodes[giver].durable;
        for node in &mut state.nodes {
            node.pledges.retain(|it| it.slot <= slot(cut) || self.is(Mutant::TrimKeepsPledges));
            node.sync(node.durable.min(cut));
        }
        (0..NODES).filter(|&it| members[it] && it != giver).for_each(|it| self.fetch(state, it, giver));
        state.log.truncate(cut);
        state.decided.retain(|it| it.slot <= slot(cut));
        (state.committed, state.epoch, state.members) = (cut, state.epoch + 1, members);
        let configuration = Configuration {
            members: (0..NODES).filter(|&it| members[it]).map(|it| (id(it), Incarnation(1))).collect(),
            ended: vec![Ended {
                epoch: Epoch(0),
                cut: Point { slot: slot(cut), ..Point::default() },
                loss: None,
            }],
            ..Configuration::genesis(ClusterId(1), ShardId(0), Settings::default(), HashKey::NONE)
        };
        for (it, node) in state.nodes.iter_mut().enumerate().filter(|(it, _)| members[*it]) {
            node.open = Some((Agreement::new(&configuration, id(it)), Pledges::new(&configuration, id(it))));
        }
        for it in (0..WITNESS).filter(|&it| members[it]) {
            state.tell(it, &Word::Pledges(state.nodes[it].pledges.clone()));
        }
    }

    /// `OpenEpoch::confirm_pledges`.
    fn confirm(&self, state: &mut State, me: usize) -> Option<()> {
        let node = &mut state.nodes[me];
        let (agreement, pledges) = node.open.as_mut()?;
        let cut = pledges.made_after()?;
        if me == WITNESS {
            let matched: Vec<_> = agreement.take_matched(Slot::NEVER).filter(|it| it.slot > cut).collect();
            node.pledge(matched);
        }
        let told = if self.is(Mutant::TellBeforeSync) { node.pledges.len() } else { node.synced_pledges };
        let (through, pledges) = (Node::last_of(&node.pledges[..told]), &mut node.open.as_mut()?.1);
        let waived = pledges.waived();
        if pledges.hear(id(me), through, waived) {
            state.tell(me, &Word::Pledged(through, waived));
        }
        Some(())
    }

    /// `Node::check_results`. Returns how far the ledger has settled the log, and how far that has its records.
    fn check(&self, state: &mut State, me: usize) -> Option<(Slot, Slot)> {
        let node = &state.nodes[me];
        let (agreement, pledges) = node.open.as_ref()?;
        let (applied, settled) = (slot(node.applied.len()), node.applied.len().min(state.committed));
        let (last_recorded, told) =
            (state.last_recorded(settled), agreement.applied_by(id(me)).unwrap_or_default());
        let untold: Vec<_> = node.decided().filter(|it| it.slot > told.max(last_recorded)).collect();
        let mut own = node.pledges.clone();
        own.retain(|it| it.slot > last_recorded && !self.is(Mutant::ReplayIgnoresPledges));
        let finding = pledges.judge(untold.iter().copied(), &own, slot(settled));
        if matches!(finding, Finding::Differs(_)) || state.records(settled).any(|it| node.differs_from(it)) {
            state.stop(me);
            return None;
        }
        let awaited = node.decided().find(|it| it.slot > last_recorded);
        let recorded = awaited.map_or(Slot::NEVER, |it| Slot(it.slot.0 - 1)).min(slot(settled));
        let made_after = pledges.made_after().unwrap_or(Slot::NEVER);
        if finding == Finding::Sound && applied > told {
            state.nodes[me].pledge(untold.iter().copied().filter(|it| it.slot > made_after));
            let word = Word::Decided(applied, untold);
            state.tell(me, &word);
            state.nodes[me].hear(me, word);
        }
        Some((slot(settled), recorded))
    }

    /// Whatever may leave does so at once.
    fn answer(&self, state: &mut State, me: usize, (settled, recorded): (Slot, Slot)) -> Option<()> {
        let node = &state.nodes[me];
        let (agreement, pledges) = node.open.as_ref()?;
        let pledged = match self.mutant {
            Some(Mutant::AnswerOnMatch) => Slot::NEVER,
            Some(Mutant::CutNeedsNoRecord) if pledges.waived() == pledges.cut() => {
                pledges.answerable(Slot::NEVER)
            }
            _ => pledges.answerable(recorded),
        };
        let through = agreement.checked(recorded, settled).max(agreement.matched().min(pledged));
        insert(&mut state.left, node.decided().filter(|it| it.slot <= through.min(settled)));
        Some(())
    }

    fn record(state: &mut State, me: usize) -> Option<()> {
        let record: Vec<_> = Decided::decode(&state.nodes[me].open.as_mut()?.0.take_record()?).collect();
        let is_first = |it: &&Decided| it.slot > state.last_recorded(state.log.len());
        let replicas = || (0..WITNESS).filter(|&it| state.members[it]).map(|it| &state.nodes[it]);
        state.has_recorded_alone |= !record
            .iter()
            .filter(is_first)
            .all(|it| replicas().all(|node| node.decided().any(|own| own == *it)));
        state.log.push(Some(record));
        Some(())
    }
}

impl Model for Results {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let begin = |members| {
            let mut state = State::default();
            self.begin_epoch(&mut state, members, 0);
            state
        };
        LINEUPS.into_iter().filter(|it| it[0]).map(begin).collect()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let commands = state.log.iter().filter(|it| it.is_none()).count();
        steps.extend((commands < self.commands).then_some(Step::Append));
        for node in (0..NODES).filter(|&it| state.nodes[it].open.is_some()) {
            steps.push(Step::Sync(node));
            let senders = (0..NODES).filter(|&from| !state.nodes[node].inboxes[from].is_empty());
            steps.extend(senders.map(|from| Step::Hear { node, from }));
            if node != WITNESS {
                steps.extend([Step::Apply(node, 0), Step::Record(node)]);
                // Digests are only compared, so an entry's first may as well be 0.
                let next = slot(state.nodes[node].applied.len() + 1);
                steps.extend(state.decided.iter().any(|it| it.slot == next).then_some(Step::Apply(node, 1)));
            }
        }
        if state.epoch == self.epochs {
            return;
        }
        for node in (0..NODES).filter(|&it| !state.members[it]) {
            let sources = (0..NODES).filter(|&from| state.nodes[from].durable > state.nodes[node].durable);
            steps.extend(sources.map(|from| Step::Fetch { node, from }));
        }
        for (lineup, giver) in (0..LINEUPS.len()).flat_map(|it| (0..NODES).map(move |giver| (it, giver))) {
            let others = (0..NODES).filter(|&it| it != giver && state.nodes[it].durable > 0).map(Some);
            let losses = others.chain([None]).filter(|_| state.members[giver]);
            steps.extend(losses.map(|destroyed| Step::Begin { lineup, giver, destroyed }));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Append => next.log.push(None),
            Step::Sync(it) => {
                next.nodes[it].sync(state.log.len());
                let disks = (0..NODES).filter(|&it| state.members[it]).map(|it| next.nodes[it].durable);
                next.committed = disks.min()?;
            }
            Step::Apply(it, result) => {
                let applied = &mut next.nodes[it].applied;
                applied.push(state.log.get(applied.len())?.is_none().then_some(Digest(result)));
                insert(&mut next.decided, next.nodes[it].decided());
            }
            Step::Hear { node, from } => {
                let words = std::mem::take(&mut next.nodes[node].inboxes[from]);
                words.into_iter().for_each(|word| next.nodes[node].hear(from, word));
            }
            Step::Record(it) => Self::record(&mut next, it)?,
            Step::Fetch { node, from } => self.fetch(&mut next, node, from),
            Step::Begin { lineup, giver, destroyed } => {
                Self::end_epoch(&mut next, destroyed);
                self.begin_epoch(&mut next, LINEUPS[lineup], giver);
            }
        }
        for it in 0..NODES {
            let progress = (it != WITNESS).then(|| self.check(&mut next, it)).flatten();
            self.confirm(&mut next, it);
            progress.and_then(|progress| self.answer(&mut next, it, progress));
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_RESULT, |_, state: &State| !has_two_results(&state.left)),
            Property::always(SOUND_GOES_ON, |_, state: &State| !state.has_recorded_alone),
            Property::always(NO_FALSE_STOP, |_, state: &State| !state.has_stopped_in_vain),
            Property::sometimes("every result leaves before any record", |model: &Self, state: &State| {
                state.left.len() == model.commands && state.log.len() == model.commands
            }),
            Property::sometimes("a restart mends a wrong pledge", |_, state: &State| {
                let is_mended =
                    |node: &Node| node.open.is_some() && node.pledges.iter().any(|it| node.differs_from(it));
                !state.left.is_empty() && state.nodes.iter().any(is_mended)
            }),
        ]
    }
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Rule 4, commands={}, epochs={}", self.commands, self.epochs)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::search::search;

    const SMALL: Results = Results { commands: 1, epochs: 2, mutant: None };

    #[test]
    fn no_replay_contradicts_a_result_that_has_left() {
        let found = search(SMALL, 2);
        assert_eq!((found.broken, found.witnessed.len()), (None, 2));
    }

    #[test]
    fn each_part_of_the_rule_is_needed() {
        for (mutant, bounds, broken) in [
            (Mutant::AnswerOnMatch, SMALL, ONE_RESULT),
            (Mutant::TellBeforeSync, SMALL, ONE_RESULT),
            (Mutant::FetchWithoutPledges, SMALL, ONE_RESULT),
            (Mutant::FetchWithoutWaiver, SMALL, ONE_RESULT),
            (Mutant::CutNeedsNoRecord, Results { commands: 2, epochs: 3, ..SMALL }, ONE_RESULT),
            (Mutant::ReplayIgnoresPledges, SMALL, ONE_RESULT),
            (Mutant::TrimKeepsPledges, SMALL, NO_FALSE_STOP),
        ] {
            let found = search(Results { mutant: Some(mutant), ..bounds }, 2);
            assert_eq!(found.broken.map(|it| it.0), Some(broken), "{mutant:?}");
        }
    }
}
