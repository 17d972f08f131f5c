//! A voter: Paxos's acceptor, for the successor of each chain's latest record.
//!
//! It does not judge its own memory. Each reply says in which life and on which disk it was made, and the proposer counts it
//! accordingly.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use types::planted::Bug;
use types::{Incarnation, MachineTime, SlotMark, VersionState};

use crate::attendance::FEWEST_MISSES;
use crate::timing::MARK_EVERY;
use crate::{Answer, Ask, Ballot, Chain, Contacts, Misses, Record, Reply, Request, Seat, Summary, VoterId};

/// One for each number that a voter can have.
const MOST_SURVEYORS: usize = 256;

/// Bounds the line of a voter that crashes again and again.
const RECENT_FOREBEARS: usize = 32;

/// All that a voter keeps of one chain.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChainState {
    /// The chain.
    pub chain: Chain,
    /// The latest record that it knows to be chosen.
    pub record: Option<Record>,
    /// It accepts no successor under a lower ballot.
    pub promised: Ballot,
    /// The last successor that it accepted.
    pub accepted: Option<(Ballot, Record)>,
    /// Only in the cluster's chain: about the furthest mark that it has been told. That only rises, and so needs no vote.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mark: Option<SlotMark>,
}

impl ChainState {
    /// The state of a voter that has just learned of `record`.
    pub fn holding(record: Record) -> Self {
        let empty = Self::empty(record.chain);
        Self { record: Some(record), ..empty }
    }

    fn empty(chain: Chain) -> Self {
        Self { chain, record: None, promised: Ballot::default(), accepted: None, mark: None }
    }
}

/// Of a `line` of lives, each the heir of the one before, those that the next heir still needs: any that a record in its `stored`
/// states names, and the last few, which a record that is on its way may name.
pub fn forebears<'a>(line: &[Incarnation], stored: impl Iterator<Item = &'a ChainState>) -> Vec<Incarnation> {
    let records = stored.flat_map(|it| it.record.iter().chain(it.accepted.iter().map(|(_, next)| next)));
    let named: BTreeSet<_> = records.flat_map(|it| &it.seats).map(|it| it.life.incarnation).collect();
    let (early, recent) = line.split_at(line.len().saturating_sub(RECENT_FOREBEARS));
    early.iter().filter(|it| named.contains(it)).chain(recent).copied().collect()
}

/// One life of a voter.
#[derive(Clone, Debug, Hash)]
pub struct Voter {
    seat: Seat,
    forebears: Vec<Incarnation>,
    chains: BTreeMap<Chain, ChainState>,
    changed: BTreeSet<Chain>,
    versions: Option<VersionState>,
    /// Whom its steward missed at its last survey, and how often each other life has surveyed it since.
    misses: Misses,
    surveys: BTreeMap<Incarnation, u32>,
    /// The voters of its cluster file, as of that survey.
    directory: Option<BTreeSet<VoterId>>,
}

impl Voter {
    /// A voter that has read `stored` from its disk, oldest first.
    pub fn new(seat: Seat, stored: impl IntoIterator<Item = ChainState>) -> Self {
        let chains: BTreeMap<_, _> = stored.into_iter().map(|state| (state.chain, state)).collect();
        let versions = chains.get(&Chain::Cluster).and_then(|it| it.record.as_ref()?.versions());
        Self {
            seat,
            forebears: Vec::new(),
            chains,
            changed: BTreeSet::new(),
            versions,
            misses: Misses::default(),
            surveys: BTreeMap::new(),
            directory: None,
        }
    }

    /// Rule V9: the same voter, if what it has read is all that these lives had when they last replied, and they have no other heir.
    pub fn heir_of(self, forebears: &[Incarnation]) -> Self {
        Self { forebears: forebears.into(), ..self }
    }

    /// The [`forebears`] that its own heir would have.
    pub fn line(&self) -> Vec<Incarnation> {
        forebears(&[&self.forebears[..], &[self.seat.life.incarnation]].concat(), self.states())
    }

    /// What its latest record of the cluster says of versions.
    pub fn versions(&self) -> Option<VersionState> {
        self.versions
    }

    /// Who it is.
    pub fn seat(&self) -> &Seat {
        &self.seat
    }

    /// The latest record of `chain` that it knows to be chosen.
    pub fn record(&self, chain: Chain) -> Option<&Record> {
        self.chains.get(&chain)?.record.as_ref()
    }

    /// All that it keeps.
    pub fn states(&self) -> impl Iterator<Item = &ChainState> {
        self.chains.values()
    }

    /// The chains of which it has a record.
    pub fn summaries(&self) -> Vec<Summary> {
        let summary = |state: &ChainState| {
            let record = state.record.as_ref()?;
            let (is_named, is_pending) = (record.names(&self.seat), state.accepted.is_some());
            Some(Summary { chain: state.chain, rank: record.rank, is_named, is_pending })
        };
        self.states().filter_map(summary).collect()
    }

    /// Whom its steward misses. One that has stopped surveying it, while others go on, is taken to reach nobody.
    pub fn misses(&self) -> Misses {
        let is_stale = self.surveys.values().any(|&surveys| surveys >= FEWEST_MISSES);
        if is_stale {
            Misses(self.seats().map(|it| (it.life.incarnation, 0)).collect())
        } else {
            self.misses.clone()
        }
    }

    /// The seats of all its records.
    pub fn seats(&self) -> impl Iterator<Item = &Seat> {
        self.states().flat_map(|it| &it.record).flat_map(|it| &it.seats)
    }

    /// The voters of its cluster file, once its steward has told it.
    pub fn directory(&self) -> Option<&BTreeSet<VoterId>> {
        self.directory.as_ref()
    }

    /// Rule V4: whether the reply to `request` may leave at once. A read promises nothing. It shows a record that has been chosen,
    /// and whether the voter has accepted a successor, and both are true whether or not the disk has them yet.
    pub fn needs_no_sync(request: &Request) -> bool {
        request.ask == Ask::Read && request.shown.is_none()
    }

    /// Any other reply may leave only once every change up to now is durable, those of earlier requests too.
    pub fn handle(&mut self, request: &Request, clock: MachineTime) -> Reply {
        request.mark.into_iter().for_each(|mark| self.raise_mark(mark, &request.ask));
        let answer = self.answer(request);
        let is_named = self.record(request.chain).is_some_and(|it| it.names(&self.seat));
        Reply {
            tag: request.tag,
            chain: request.chain,
            from: self.seat.clone(),
            forebears: if is_named { Vec::new() } else { self.forebears.clone() },
            clock,
            versions: self.versions,
            answer,
            contacts: if request.ask == Ask::Survey {
                self.note_survey(request)
            } else {
                Contacts::default()
            },
            mark: self.mark(),
        }
    }

    /// What has changed since the last call, and must be written.
    pub fn take_changes(&mut self) -> Vec<ChainState> {
        std::mem::take(&mut self.changed).iter().map(|chain| self.chains[chain].clone()).collect()
    }

    fn mark(&self) -> Option<SlotMark> {
        self.chains.get(&Chain::Cluster)?.mark
    }

    /// A mark that comes with a read is durable by the next survey, as that waits for the disk. That of a swap may have a new lead over
    /// the wall clocks, however near it is.
    fn raise_mark(&mut self, mark: SlotMark, ask: &Ask) {
        let is_due = |kept: SlotMark| matches!(ask, Ask::Accept(..)) || mark.time - kept.time >= MARK_EVERY;
        if self.mark().is_none_or(|kept| mark > kept && is_due(kept)) {
            let state = self.chains.get(&Chain::Cluster).cloned();
            self.store(ChainState { mark: Some(mark), ..state.unwrap_or(ChainState::empty(Chain::Cluster)) });
        }
    }

    fn note_survey(&mut self, Request { tag, misses, directory, .. }: &Request) -> Contacts {
        let surveyors = self.surveys.keys().copied().collect();
        if tag.asker == self.seat.life.incarnation {
            (self.misses, self.surveys) = (misses.clone(), BTreeMap::new());
            self.directory.clone_from(directory);
        } else if self.surveys.len() < MOST_SURVEYORS {
            let surveys = self.surveys.entry(tag.asker).or_default();
            *surveys = surveys.saturating_add(1);
        }
        Contacts { misses: self.misses(), surveyors, directory: self.directory.clone() }
    }

    fn answer(&mut self, Request { chain, base, shown, ask, .. }: &Request) -> Answer {
        if let Some(shown) = shown.as_ref().filter(|it| it.chain == *chain && it.is_plausible()) {
            self.learn(shown);
        }
        let empty = ChainState::empty(*chain);
        let state = self.chains.get(chain).unwrap_or(&empty);
        match (ask, &state.record) {
            (Ask::Survey, _) => Answer::Survey(self.summaries()),
            (_, Some(own)) if Some(own.rank) > *base => Answer::Later(own.clone()),
            (_, own) if own.as_ref().map(|it| it.rank) < *base => Answer::Lacks,
            (Ask::Read, _) if state.accepted.is_none() || Bug::ReadOverlooksAccepted.is_planted() => {
                Answer::Current
            }
            (Ask::Read, _) => Answer::Pending,
            (Ask::Prepare(ballot) | Ask::Accept(ballot, _), _) if *ballot < state.promised => {
                Answer::Outbid(state.promised)
            }
            (Ask::Prepare(ballot), _) => {
                let accepted = state.accepted.clone();
                self.store(ChainState { promised: *ballot, ..state.clone() });
                Answer::Promised(accepted)
            }
            (Ask::Accept(ballot, next), _) => {
                let accepted = Some((*ballot, next.clone()));
                self.store(ChainState { promised: *ballot, accepted, ..state.clone() });
                Answer::Accepted
            }
        }
    }

    /// Rule V4. Its votes were for a successor that has been chosen since, so they can go.
    fn learn(&mut self, record: &Record) {
        let own = self.record(record.chain).map(|it| it.rank);
        if own < Some(record.rank) || (Bug::AnyRecordClearsVotes.is_planted() && own == Some(record.rank)) {
            let mark = self.chains.get(&record.chain).and_then(|it| it.mark);
            self.store(ChainState { mark, ..ChainState::holding(record.clone()) });
            if record.chain == Chain::Cluster {
                self.versions = record.versions();
            }
        }
    }

    fn store(&mut self, state: ChainState) {
        if self.chains.get(&state.chain) != Some(&state) {
            self.changed.insert(state.chain);
            self.chains.insert(state.chain, state);
        }
    }
}
