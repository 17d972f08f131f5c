//! Rule 4: two entries, two replicas and a witness, where any ledger may decide any entry either way, each time that it applies it.
//!
//! What is matched, recorded and checked is decided by the shipped [`Agreement`]. The other models show that members have one
//! log, and that a cut keeps what is committed, so here the log is one list. Whenever an epoch ends, either replica may restart.

use std::collections::VecDeque;
use std::fmt;

use protocol::Agreement;
use stateright::{Model, Property};
use types::{
    ClusterId, Configuration, Decided, Digest, Ended, Epoch, HashKey, Incarnation, Point, ReplicaId,
    Settings, ShardId, Slot,
};

const ONE_RESULT: &str = "no two results of one entry ever leave";
const SOUND_GOES_ON: &str = "the log records only what every member replica has decided";

const COMMANDS: usize = 2;
/// The replicas that an epoch may have, and whether it has a witness.
const LINEUPS: [([bool; 2], bool); 4] =
    [([true, true], false), ([true, false], true), ([false, true], true), ([true, true], true)];

#[derive(Clone, Copy, Debug)]
pub struct Results {
    epochs: u8,
    /// Whether a result waits for its record, as Rule 4 demands, and not only for its match.
    awaits_records: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Replica {
    /// Its results, for each entry that it has applied, committed or not.
    applied: Vec<Option<Digest>>,
    /// Only while it is a member that has seen no disagreement.
    agreement: Option<Agreement>,
    /// What the other has told it.
    inbox: VecDeque<(Slot, Vec<Decided>)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// From slot 1 on. Each entry has commands, or else this record.
    log: Vec<Option<Vec<Decided>>>,
    committed: usize,
    epoch: u8,
    members: [bool; 2],
    replicas: [Replica; 2],
    left: Vec<Decided>,
    has_recorded_alone: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Append,
    Commit,
    Apply(usize, u64),
    Hear(usize),
    Record(usize),
    /// The cut, the lineup, and who has restarted.
    Begin(usize, usize, [bool; 2]),
}

impl Results {
    pub const SUITE: [Self; 1] = [Self { epochs: 2, awaits_records: true }];

    fn begin(&self, state: &mut State, cut: usize, lineup: usize, restarted: [bool; 2]) {
        let (members, has_witness) = LINEUPS[lineup];
        let ids = (0..2).filter(|&it| members[it]).map(id).chain(has_witness.then(|| id(2).as_witness()));
        let configuration = Configuration {
            members: ids.map(|it| (it, Incarnation(1))).collect(),
            ended: vec![Ended {
                epoch: Epoch(0),
                cut: Point { slot: Slot(cut as u64), ..Point::default() },
                loss: None,
            }],
            ..Configuration::genesis(ClusterId(1), ShardId(0), Settings::default(), HashKey::NONE)
        };
        state.log.truncate(cut);
        (state.committed, state.epoch, state.members) = (cut, state.epoch + 1, members);
        for (it, replica) in state.replicas.iter_mut().enumerate() {
            replica.applied.truncate(if restarted[it] { 0 } else { cut });
            replica.agreement = members[it].then(|| Agreement::new(&configuration, id(it)));
            replica.inbox.clear();
        }
    }
}

fn id(index: usize) -> ReplicaId {
    ReplicaId(index as u8)
}

impl Replica {
    fn decided(&self) -> impl Iterator<Item = Decided> {
        (1..).zip(&self.applied).filter_map(|(slot, it)| Some(Decided { slot: Slot(slot), digest: (*it)? }))
    }

    fn differs_from(&self, theirs: &Decided) -> bool {
        self.decided().any(|own| own.slot == theirs.slot && own != *theirs)
    }

    fn hear(&mut self, from: usize, slot: Slot, digests: Vec<Decided>) {
        self.agreement.take_if(|it| it.hear(id(from), slot, digests).is_err());
    }
}

impl State {
    /// `Node::check_results`. Whatever is checked leaves at once.
    fn check(&mut self, me: usize, awaits_records: bool) -> Option<()> {
        let replica = &mut self.replicas[me];
        let (applied, settled) = (replica.applied.len(), replica.applied.len().min(self.committed));
        let records = || self.log[..settled].iter().flatten().flatten();
        if records().any(|it| replica.differs_from(it)) {
            replica.agreement = None;
        }
        let recorded = records().map(|it| it.slot).max().unwrap_or_default();
        let known = replica.agreement.as_ref()?.applied_by(id(me)).unwrap_or_default();
        let awaited = replica.decided().find(|it| it.slot > recorded).filter(|_| awaits_records);
        if applied as u64 > known.0 {
            let news: Vec<_> = replica.decided().filter(|it| it.slot > known.max(recorded)).collect();
            replica.hear(me, Slot(applied as u64), news.clone());
            if self.members[1 - me] {
                self.replicas[1 - me].inbox.push_back((Slot(applied as u64), news));
            }
        }
        let (replica, settled) = (&self.replicas[me], Slot(settled as u64));
        let checked =
            replica.agreement.as_ref()?.checked(awaited.map_or(settled, |it| Slot(it.slot.0 - 1)), settled);
        self.left.extend(replica.decided().filter(|it| it.slot <= checked.min(settled)));
        self.left.sort_by_key(|it| (it.slot, it.digest));
        self.left.dedup();
        Some(())
    }
}

impl Model for Results {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let replicas =
            [(); 2].map(|()| Replica { applied: Vec::new(), agreement: None, inbox: VecDeque::new() });
        let (log, left, members) = Default::default();
        vec![State { log, committed: 0, epoch: 0, members, replicas, left, has_recorded_alone: false }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let commands = state.log.iter().filter(|it| it.is_none()).count();
        steps.extend((state.epoch > 0 && commands < COMMANDS).then_some(Step::Append));
        steps.extend((state.committed < state.log.len()).then_some(Step::Commit));
        for it in (0..2).filter(|&it| state.replicas[it].agreement.is_some()) {
            steps.extend([Step::Apply(it, 0), Step::Apply(it, 1), Step::Hear(it), Step::Record(it)]);
        }
        for cut in (state.committed..=state.log.len()).filter(|_| state.epoch < self.epochs) {
            for restarted in [[false, false], [false, true], [true, false], [true, true]] {
                steps.extend((0..LINEUPS.len()).map(|lineup| Step::Begin(cut, lineup, restarted)));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Append => next.log.push(None),
            Step::Commit => next.committed += 1,
            Step::Apply(it, result) => {
                let applied = &mut next.replicas[it].applied;
                applied.push(state.log.get(applied.len())?.is_none().then_some(Digest(result)));
            }
            Step::Hear(it) => {
                let (slot, digests) = next.replicas[it].inbox.pop_front()?;
                next.replicas[it].hear(1 - it, slot, digests);
            }
            Step::Record(it) => {
                let record: Vec<_> =
                    Decided::decode(&next.replicas[it].agreement.as_mut()?.take_record()?).collect();
                let has =
                    |member: usize, it: &Decided| state.replicas[member].decided().any(|own| own == *it);
                let is_first =
                    |it: &&Decided| state.log.iter().flatten().flatten().all(|old| old.slot < it.slot);
                let members = || (0..2).filter(|&it| state.members[it]);
                next.has_recorded_alone |=
                    !record.iter().filter(is_first).all(|it| members().all(|member| has(member, it)));
                next.log.push(Some(record));
            }
            Step::Begin(cut, lineup, restarted) => self.begin(&mut next, cut, lineup, restarted),
        }
        (0..2).for_each(|it| _ = next.check(it, self.awaits_records));
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_RESULT, |_, state: &State| {
                state.left.windows(2).all(|it| it[0].slot != it[1].slot || it[0] == it[1])
            }),
            Property::always(SOUND_GOES_ON, |_, state: &State| !state.has_recorded_alone),
            Property::sometimes("every result leaves", |_, state: &State| state.left.len() == COMMANDS),
        ]
    }
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Rule 4, epochs={}", self.epochs)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::search::search;

    #[test]
    fn no_replay_contradicts_a_result_that_has_left() {
        let found = search(Results::SUITE[0], 2);
        assert_eq!((found.broken, found.witnessed.len()), (None, 1));
    }

    #[test]
    fn without_records_a_replay_does() {
        let found = search(Results { awaits_records: false, ..Results::SUITE[0] }, 2);
        assert_eq!(found.broken.map(|it| it.0), Some(ONE_RESULT));
    }
}
