//! Rules V1 to V6 and V9: one chain of the arbiter, with the shipped [`Voter`] and [`Proposer`].
//!
//! Each proposer makes one call. The calls begin in any order and overlap freely. A request may reach any voter at any time, and
//! its reply may be lost. An accept may also come at any later time, again and again. A dead or paused voter is one that gets
//! nothing. Three things keep the states few, and leave out no run that could break a promise:
//!
//! - A reply comes at once or never. A late one is the same as a proposer that is slow to act on it.
//! - A promise whose reply is lost is left out, as it can only hold others up.
//! - A disk goes back to how it began. Old messages can then make it any image that it ever had.
//!
//! A voter is *behind* from a restart with an old or blank disk until it stores a record that names its new life.

pub mod seats;
mod suite;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use register::timing::RESEND;
use register::{
    Answer, Ask, Call, Chain, ChainState, Contacts, DiskId, Found, Life, Peer, Proposer, Record, Reply,
    Request, Seat, Tag, Upkeep, Voter, VoterId,
};
use stateright::{Model, Property};
pub use suite::SUITE;
use suite::{Bounds, Wish};
use types::{Incarnation, MachineTime, Moment, UnixTime};

const CHAIN: Chain = Chain::Cluster;
const NO_TAG: Tag = Tag { asker: Incarnation(0), step: 0 };

pub const ONE_RECORD: &str = "no version has two records";
pub const FRESH: &str = "a call finds no record whose successor was chosen before it began";

/// A part of the state with its hash, so that a step copies and hashes only what it changes.
#[derive(Clone, Debug)]
struct Shared<T>(u64, Arc<T>);

impl<T: Hash> Shared<T> {
    fn new(value: T) -> Self {
        let mut hasher = DefaultHasher::new();
        value.hash(&mut hasher);
        Self(hasher.finish(), Arc::new(value))
    }
}

impl<T> Hash for Shared<T> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.hash(hasher);
    }
}

impl<T> PartialEq for Shared<T> {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

#[derive(Clone, Debug, Hash, PartialEq)]
enum Caller {
    Waiting,
    Running {
        proposer: Shared<Proposer>,
        /// What it asks of every voter now.
        request: Shared<Request>,
        /// How many records had been chosen when it began.
        floor: usize,
        is_preparing: bool,
    },
    /// It has made the first of two calls.
    Prepared(Shared<Proposer>),
    Done,
}

#[derive(Clone, Debug, Hash, PartialEq)]
pub struct State {
    voters: Vec<Shared<Voter>>,
    behind: BTreeSet<usize>,
    /// The lives that have ended and whose receipts can still be redeemed, as they ended.
    receipts: BTreeMap<usize, Shared<Voter>>,
    callers: Vec<Caller>,
    /// Every accept that was ever sent, in the order of their hashes.
    accepts: Vec<Shared<Request>>,
    /// By version, each record that a proposer has found to be chosen.
    chosen: Vec<Shared<Record>>,
    restarts: u8,
    retries: u8,
    broken: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Disk {
    Sound,
    Blank,
    /// The voter's first disk, as it began.
    First,
    /// The disk that replaced that one, as it began.
    Emptied,
    /// A sound one, with the receipt of the life that has just ended.
    Proven,
    /// The folder and the receipt that an earlier life left behind. The lives since ran on another host, or a release that has no receipts.
    LeftBehind,
    /// The same, although that life has had an heir, as when a machine is resumed with its memory. The rules assume that away.
    Resumed,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Call { caller: usize },
    Ask { caller: usize, voter: usize },
    AskHasty { caller: usize, voter: usize, version: usize },
    Retry { caller: usize },
    StrayAccept { accept: usize, voter: usize },
    Show { version: usize, voter: usize },
    Restart { voter: usize, disk: Disk },
}

fn seat(voter: usize, restart: u8, disk: DiskId) -> Seat {
    let incarnation = Incarnation(voter as u64 * 256 + u64::from(restart));
    Seat { peer: peer(voter), life: Life { incarnation, disk } }
}

fn peer(voter: usize) -> Peer {
    Peer { id: VoterId(voter as u8), address: String::new() }
}

fn clock() -> MachineTime {
    MachineTime::fresh(0, UnixTime(0))
}

impl Bounds {
    fn first_record(&self) -> Option<Record> {
        let seats = (0..self.voters).map(|voter| seat(voter, 0, DiskId(0))).collect();
        (!self.wishes.contains(&Wish::Begin)).then(|| Record::first(CHAIN, vec![0].into(), self.f, seats))
    }

    fn first_disk(&self, voter: usize) -> Option<ChainState> {
        self.first_record().filter(|_| voter < self.voters).map(ChainState::holding)
    }

    fn call(&self, state: &State, caller: usize) -> Call {
        let value = vec![caller as u8 + 1].into();
        match self.wishes[caller] {
            Wish::Read => Call::Read,
            Wish::PreparedSwap if state.callers[caller] == Caller::Waiting => Call::Prepare,
            Wish::Swap | Wish::PreparedSwap => Call::Swap { value, follows: |next, current| next > current },
            Wish::Begin => Call::Begin { value, f: self.f },
            Wish::Name(voter) => Call::Tend(Upkeep {
                seat: state.voters[voter].1.seat().clone(),
                surveyors: state.voters.iter().map(|it| it.1.seat().life.disk).collect(),
                f: self.f,
            }),
            Wish::Reseat { staying } => Call::Reseat {
                from: state.chosen.last().map(|it| it.1.seats.clone()).unwrap_or_default(),
                to: state.voters[..staying].iter().map(|it| it.1.seat().clone()).collect(),
            },
            Wish::Remove(voter) => Call::Remove { voter: VoterId(voter as u8), f: 1 },
        }
    }

    fn restart(&self, state: &mut State, voter: usize, disk: Disk) -> Option<()> {
        state.restarts += 1;
        let old = &state.voters[voter].1;
        let own = old.seat().life.disk;
        let forebear = match disk {
            Disk::Proven => Some(state.voters[voter].clone()),
            Disk::LeftBehind | Disk::Resumed => Some(state.receipts.remove(&voter)?),
            _ => None,
        };
        if self.disks.contains(if disk == Disk::Proven { &Disk::Resumed } else { &Disk::LeftBehind }) {
            state.receipts.insert(voter, state.voters[voter].clone());
        }
        let (id, stored) = match disk {
            Disk::Sound | Disk::Proven | Disk::LeftBehind | Disk::Resumed => {
                let last = forebear.as_ref().map_or(old, |it| &it.1);
                (last.seat().life.disk, last.states().next().cloned())
            }
            Disk::Blank => (DiskId(state.restarts.into()), None),
            Disk::First => (DiskId(0), self.first_disk(voter)),
            Disk::Emptied => (Some(own).filter(|&it| it != DiskId(0))?, None),
        };
        let line = forebear.map(|it| it.1.line()).unwrap_or_default();
        state.voters[voter] = Shared::new(Voter::new(seat(voter, state.restarts, id), stored).heir_of(&line));
        // A steward dies with its voter.
        for (caller, &wish) in state.callers.iter_mut().zip(self.wishes) {
            if wish == Wish::Name(voter) && *caller != Caller::Waiting {
                *caller = Caller::Done;
            }
        }
        state.behind.extend((!matches!(disk, Disk::Sound | Disk::Proven)).then_some(voter));
        (state.behind.len() <= self.behind).then_some(())
    }
}

impl State {
    fn deliver(&mut self, voter: usize, request: &Request) -> Reply {
        let mut next = (*self.voters[voter].1).clone();
        let reply = next.handle(request, clock());
        if !next.take_changes().is_empty() {
            if next.record(CHAIN).is_some_and(|record| record.names(next.seat())) {
                self.behind.remove(&voter);
            }
            self.voters[voter] = Shared::new(next);
        }
        reply
    }

    /// A proposer may have heard of any life that runs before it begins a round, and to know less only makes it count fewer.
    fn introduce_voters(&self, proposer: &mut Proposer, own: Incarnation) {
        for voter in &self.voters {
            let (tag, from) = (Tag { asker: own, step: 0 }, voter.1.seat().clone());
            proposer.handle(
                Moment(0),
                Reply {
                    mark: None,
                    tag,
                    chain: CHAIN,
                    from,
                    forebears: Vec::new(),
                    clock: clock(),
                    versions: None,
                    contacts: Contacts::default(),
                    answer: Answer::Lacks,
                },
            );
        }
    }

    /// Takes what a proposer has to say after a step of its own.
    fn settle(&mut self, caller: usize, mut proposer: Proposer, floor: usize, is_preparing: bool) {
        if let Some(record) = proposer.latest() {
            match self.chosen.get(record.rank.version as usize) {
                Some(earlier) if *earlier.1 != *record => self.broken = Some(ONE_RECORD),
                Some(_) => {}
                None => self.chosen.push(Shared::new(record.clone())),
            }
        }
        // Any chosen record may be shown to any voter at any time, so no request needs to.
        let sent = std::iter::from_fn(|| proposer.poll_request()).filter(|(_, it)| it.shown.is_none()).last();
        if let Some(outcome) = proposer.poll_outcome() {
            if matches!(outcome.found, Found::Current(it) if it.rank.version as usize + 1 < floor) {
                self.broken = Some(FRESH);
            }
            self.callers[caller] =
                if is_preparing { Caller::Prepared(Shared::new(proposer)) } else { Caller::Done };
            return;
        }
        let request = match (sent, &self.callers[caller]) {
            (Some((_, request)), _) => Shared::new(request),
            (None, Caller::Running { request, .. }) => request.clone(),
            (None, _) => unreachable!("a call begins with a request"),
        };
        if let Ask::Accept(..) = request.1.ask {
            let stray = Shared::new(Request { tag: NO_TAG, ..(*request.1).clone() });
            if let Err(index) = self.accepts.binary_search_by_key(&stray.0, |it| it.0) {
                self.accepts.insert(index, stray);
            }
        }
        self.callers[caller] =
            Caller::Running { proposer: Shared::new(proposer), request, floor, is_preparing };
    }
}

/// Only a proposer that has met a rival or a restart has a deadline that early.
fn retry_at(proposer: &Proposer) -> Option<Moment> {
    proposer.deadline().filter(|&at| at < Moment(0) + RESEND)
}

fn own(caller: usize) -> Incarnation {
    Incarnation(u64::MAX - caller as u64)
}

impl Model for Bounds {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let voter = |voter| Shared::new(Voter::new(seat(voter, 0, DiskId(0)), self.first_disk(voter)));
        vec![State {
            voters: (0..self.voters + self.newcomers).map(voter).collect(),
            behind: BTreeSet::new(),
            receipts: BTreeMap::new(),
            callers: vec![Caller::Waiting; self.wishes.len()],
            accepts: Vec::new(),
            chosen: self.first_record().into_iter().map(Shared::new).collect(),
            restarts: 0,
            retries: 0,
            broken: None,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let voters = 0..state.voters.len();
        let alone = state.callers[..self.alone].iter().position(|it| *it != Caller::Done);
        for (caller, it) in
            state.callers.iter().enumerate().filter(|it| alone.is_none_or(|only| it.0 == only))
        {
            match it {
                Caller::Waiting | Caller::Prepared(_) => steps.push(Step::Call { caller }),
                Caller::Running { .. } => {
                    steps.extend(voters.clone().map(|voter| Step::Ask { caller, voter }));
                    for version in (1..state.chosen.len()).filter(|_| self.hasty_reads) {
                        steps.extend(voters.clone().map(|voter| Step::AskHasty { caller, voter, version }));
                    }
                    steps.extend((state.retries < self.retries).then_some(Step::Retry { caller }));
                }
                Caller::Done => {}
            }
        }
        if steps.is_empty() || alone.is_some() {
            return;
        }
        // Voters that no wish tells apart may as well restart in the order of their numbers.
        let are_alike = !self.wishes.iter().any(|it| matches!(it, Wish::Name(_) | Wish::Remove(_)));
        let has_restarted = |voter: usize| *state.voters[voter].1.seat() != seat(voter, 0, DiskId(0));
        for voter in voters {
            steps.extend((0..state.accepts.len()).map(|accept| Step::StrayAccept { accept, voter }));
            steps.extend((0..state.chosen.len()).map(|version| Step::Show { version, voter }));
            if state.restarts < self.restarts && (!are_alike || (0..voter).all(has_restarted)) {
                steps.extend(self.disks.iter().map(|&disk| Step::Restart { voter, disk }));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        #[cfg(test)]
        types::planted::plant(self.bug);
        let mut next = state.clone();
        match step {
            Step::Call { caller } if let Caller::Prepared(proposer) = &state.callers[caller] => {
                let mut proposer = (*proposer.1).clone();
                state.introduce_voters(&mut proposer, own(caller));
                proposer.start(Moment(0), self.call(state, caller));
                next.settle(caller, proposer, state.chosen.len(), false);
            }
            Step::AskHasty { caller, voter, version } => {
                let is_read = |it: &Caller| matches!(it, Caller::Running { request, .. } if Voter::needs_no_sync(&request.1));
                is_read(&state.callers[caller]).then_some(())?;
                let shown = self.next_state(state, Step::Show { version, voter })?;
                let asked = self.next_state(&shown, Step::Ask { caller, voter })?;
                next = State { voters: next.voters, behind: next.behind, ..asked };
            }
            Step::Call { caller } => {
                let listed = if self.first_record().is_some() { state.voters.len() } else { self.voters };
                let mut proposer =
                    Proposer::new(CHAIN, own(caller), (0..listed).map(peer).collect(), Duration::MAX);
                // It begins from the first record, however stale that is.
                if let Some(first) = self.first_record() {
                    let (tag, from) = (Tag { asker: own(caller), step: 0 }, first.seats[0].clone());
                    proposer.handle(
                        Moment(0),
                        Reply {
                            mark: None,
                            tag,
                            chain: CHAIN,
                            from,
                            forebears: Vec::new(),
                            clock: clock(),
                            versions: None,
                            contacts: Contacts::default(),
                            answer: Answer::Later(first),
                        },
                    );
                }
                state.introduce_voters(&mut proposer, own(caller));
                proposer.start(Moment(0), self.call(state, caller));
                next.settle(caller, proposer, state.chosen.len(), self.wishes[caller] == Wish::PreparedSwap);
            }
            Step::Ask { caller, voter } => {
                let Caller::Running { proposer: before, request, floor, is_preparing } =
                    &state.callers[caller]
                else {
                    return None;
                };
                let (reply, mut proposer) = (next.deliver(voter, &request.1), (*before.1).clone());
                proposer.handle(Moment(0), reply.clone());
                // A setback that no retry can follow is as good as a lost reply.
                let was_set_back = retry_at(&proposer).is_some() && retry_at(&before.1).is_none();
                if reply.answer == Answer::Lacks || (was_set_back && state.retries == self.retries) {
                    return None;
                }
                next.settle(caller, proposer, *floor, *is_preparing);
            }
            Step::Retry { caller } => {
                let Caller::Running { proposer, floor, is_preparing, .. } = &state.callers[caller] else {
                    return None;
                };
                let mut proposer = (*proposer.1).clone();
                state.introduce_voters(&mut proposer, own(caller));
                proposer.tick(retry_at(&proposer)?);
                next.retries += 1;
                next.settle(caller, proposer, *floor, *is_preparing);
            }
            Step::StrayAccept { accept, voter } => _ = next.deliver(voter, &state.accepts[accept].1),
            Step::Show { version, voter } => {
                let record = (*state.chosen[version].1).clone();
                let base = Some(record.rank);
                next.deliver(voter, &Request::new(NO_TAG, CHAIN, base, Some(record), Ask::Read));
            }
            Step::Restart { voter, disk } => self.restart(&mut next, voter, disk)?,
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_RECORD, |_, state: &State| state.broken != Some(ONE_RECORD)),
            Property::always(FRESH, |_, state: &State| state.broken != Some(FRESH)),
            Property::sometimes("two records chosen", |bounds: &Bounds, state: &State| {
                state.chosen.len() >= 2 + usize::from(bounds.first_record().is_some())
            }),
            Property::sometimes("all calls end with a voter behind", |_, state: &State| {
                !state.behind.is_empty() && state.callers.iter().all(|it| *it == Caller::Done)
            }),
        ]
    }
}
