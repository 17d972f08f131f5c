//! A proposer: it turns one call into rounds, until one of them has a quorum.
//!
//! Every round starts from the latest chosen record that the proposer knows, which is its *base*. A reply with a later record
//! replaces the base, and the call is weighed again. So a swap that loses to a mere change of voters goes on by itself, and a
//! fresh proposer finds the current voters from any voter that it can reach.
//!
//! A promise does not depend on what will be proposed. So [`Call::Prepare`] stops a round half-way, and the next change of the same
//! base goes on with it. To the voters that is only a slow round.
//!
//! A chain's first record is chosen in the same way. Its base is no record, and its quorum is every voter of the cluster file.

mod call;
mod pace;
mod round;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
pub use call::{Call, Follows, Found, Outcome, Upkeep};
use pace::Pace;
use round::Round;
use types::planted::Bug;
use types::{Digest, Incarnation, MachineTime, Moment, SlotMark};

use crate::quorum::{Vote, most_tolerance};
use crate::record::everybody;
use crate::timing::{LEAST_BACKOFF, MOST_BACKOFF, PROMISES_KEPT, RESEND};
use crate::{Answer, Ask, Ballot, Chain, Peer, Rank, Record, Reply, Request, Seat, Tag, VoterId};

/// Makes the calls of one process on one chain, one at a time.
#[derive(Clone, Debug, Hash)]
pub struct Proposer {
    chain: Chain,
    own: Incarnation,
    /// The voters of the cluster file.
    directory: Vec<Peer>,
    timeout: Duration,
    base: Option<Record>,
    /// The life in which each voter was last heard.
    heard: BTreeMap<VoterId, Seat>,
    /// The highest counter of a ballot that it has used or met.
    counter: u64,
    steps: u64,
    pace: Pace,
    /// What its requests tell the voters.
    mark: Option<SlotMark>,
    running: Option<Running>,
    /// A round on the base that has a quorum's promises, and has proposed nothing.
    prepared: Option<Round>,
    requests: VecDeque<(Peer, Request)>,
    outcome: Option<Outcome>,
}

#[derive(Clone, Debug, Hash)]
struct Running {
    call: Call,
    first_step: u64,
    gives_up_at: Moment,
    clocks: BTreeMap<u32, MachineTime>,
    /// The furthest that a voter has shown.
    mark: Option<SlotMark>,
    /// How often it has given way to a rival.
    setbacks: u32,
    /// Whether a voter has accepted a successor to the base, so that a mere read may never end.
    has_met_pending: bool,
    /// Whether a call that begins a chain has heard from every voter, so that the base is all that they have.
    has_surveyed: bool,
    round: Round,
}

impl Proposer {
    /// `own` must be random, and no other proposer of the chain may ever have it.
    pub fn new(chain: Chain, own: Incarnation, directory: Vec<Peer>, timeout: Duration) -> Self {
        Self {
            chain,
            own,
            directory,
            timeout,
            base: None,
            heard: BTreeMap::new(),
            counter: 0,
            steps: 0,
            pace: Pace::default(),
            mark: None,
            running: None,
            prepared: None,
            requests: VecDeque::new(),
            outcome: None,
        }
    }

    /// Takes the voters of a cluster file that has changed.
    pub fn set_directory(&mut self, directory: Vec<Peer>) {
        self.directory = directory;
    }

    /// Gives the later calls so much time.
    pub fn set_timeout(&mut self, timeout: Duration) {
        self.timeout = timeout;
    }

    /// Has the later calls tell the voters how far the slots have come.
    pub fn set_mark(&mut self, mark: Option<SlotMark>) {
        self.mark = mark;
    }

    /// The latest record that it knows to be chosen.
    pub fn latest(&self) -> Option<&Record> {
        self.base.as_ref()
    }

    /// Whether a call is under way.
    pub fn is_busy(&self) -> bool {
        self.running.is_some()
    }

    /// Begins a call, and gives up any that is under way.
    pub fn start(&mut self, now: Moment, call: Call) {
        self.outcome = None;
        self.requests.clear();
        let kept_for = PROMISES_KEPT + self.pace.time_for_round();
        self.prepared.take_if(|round| now - round.began >= kept_for);
        let running = Running {
            call,
            first_step: self.steps + 1,
            gives_up_at: now + self.timeout + self.pace.time_for_call(now),
            clocks: BTreeMap::new(),
            mark: None,
            setbacks: 0,
            has_met_pending: false,
            has_surveyed: false,
            round: Round::new(now, BTreeSet::new()),
        };
        self.begin_round(now, running);
    }

    /// When [`tick`](Self::tick) next has something to do.
    pub fn deadline(&self) -> Option<Moment> {
        let Running { gives_up_at, round, .. } = self.running.as_ref()?;
        Some(round.resend_at.min(round.retry_at.unwrap_or(*gives_up_at)).min(*gives_up_at))
    }

    /// The next request to send. There may be some after a call has ended.
    pub fn poll_request(&mut self) -> Option<(Peer, Request)> {
        self.requests.pop_front()
    }

    /// How the call ended, once.
    pub fn poll_outcome(&mut self) -> Option<Outcome> {
        self.outcome.take()
    }

    /// Lets time pass.
    pub fn tick(&mut self, now: Moment) {
        let Some(mut running) = self.running.take() else { return };
        if now >= running.gives_up_at {
            self.pace.note_timeout(self.steps);
            let is_missing = self.base.is_none()
                && !self.is_founding(&running)
                && 2 * running.round.votes().count() > self.directory.len();
            return self.end(running, if is_missing { Found::Missing } else { Found::NoQuorum });
        }
        if running.round.retry_at.is_some_and(|at| now >= at) {
            return self.begin_round(now, running);
        }
        if now >= running.round.resend_at {
            self.send(now, &mut running.round);
        }
        self.running = Some(running);
    }

    /// Takes a voter's reply.
    pub fn handle(&mut self, now: Moment, reply: Reply) {
        let Reply { tag, chain, from, forebears, clock, answer, mark, .. } = reply;
        if tag.asker != self.own || chain != self.chain {
            return;
        }
        self.pace.note_reply(now, tag.step);
        self.heard.insert(from.peer.id, from.clone());
        let has_learned = matches!(&answer, Answer::Later(record) if self.learn(record));
        let Some(mut running) = self.running.take() else { return };
        if tag.step >= running.first_step {
            running.clocks.insert(clock.machine, clock);
            running.mark = running.mark.max(mark);
        }
        if has_learned {
            running.rebase();
            return self.begin_round(now, running);
        }
        if tag.step == running.round.step
            && self.count(now, &mut running, Vote { seat: from, forebears }, answer)
        {
            return self.conclude(now, running);
        }
        self.running = Some(running);
    }

    /// Takes a record that is known to be chosen, and returns whether it is later than the base. A driver does so between calls.
    pub fn learn(&mut self, record: &Record) -> bool {
        let is_later = record.chain == self.chain && record.is_plausible() && Some(record.rank) > self.rank();
        if is_later {
            (self.base, self.prepared) = (Some(record.clone()), None);
        }
        is_later
    }

    fn rank(&self) -> Option<Rank> {
        self.base.as_ref().map(|base| base.rank)
    }

    fn is_founding(&self, running: &Running) -> bool {
        match running.call {
            Call::Begin { .. } => self.base.is_none(),
            Call::Rebuild { .. } => true,
            _ => false,
        }
    }

    fn begin_round(&mut self, now: Moment, mut running: Running) {
        if let Some(next) = self.prepared.as_ref().and_then(|round| self.propose(&running.call, round))
            && !self.is_founding(&running)
            && let Some(round @ Round { ask: Ask::Prepare(ballot), .. }) = self.prepared.take()
        {
            running.round = round;
            (running.round.began, running.round.is_own) = (now, true);
            return self.begin_step(now, running, Ask::Accept(ballot, next));
        }
        let listed = self.base.iter().flat_map(|base| &base.seats);
        running.round =
            Round::new(now, listed.chain(self.heard.values()).map(|it| it.life.incarnation).collect());
        let writes = match (&running.call, &self.base) {
            (Call::Rebuild { .. }, _) | (Call::Begin { .. }, None) => running.has_surveyed,
            (Call::Prepare, Some(_)) if self.prepared.is_none() => true,
            (call, Some(base)) => running.has_met_pending || call.change(base).is_some(),
            (_, None) => false,
        };
        self.counter = self.counter.saturating_add(writes.into());
        let ask = if writes {
            self.prepared = None;
            Ask::Prepare(Ballot { counter: self.counter, proposer: self.own })
        } else {
            Ask::Read
        };
        self.begin_step(now, running, ask);
    }

    fn begin_step(&mut self, now: Moment, mut running: Running, ask: Ask) {
        self.steps += 1;
        running.round.advance(ask, self.steps);
        running.round.asked_at = now;
        self.send(now, &mut running.round);
        self.running = Some(running);
    }

    fn peers(&self) -> BTreeSet<Peer> {
        everybody(&self.directory, self.base.iter().flat_map(|base| &base.seats))
    }

    fn request(&self, step: u64, ask: Ask, shows: bool) -> Request {
        let shown = self.base.as_ref().filter(|_| shows).cloned();
        let tag = Tag { asker: self.own, step };
        Request { mark: self.mark, ..Request::new(tag, self.chain, self.rank(), shown, ask) }
    }

    fn send(&mut self, now: Moment, round: &mut Round) {
        round.resend_at = now + RESEND;
        for peer in self.peers().into_iter().filter(|peer| !round.has_voted(peer.id)) {
            self.requests.push_back((peer, self.request(round.step, round.ask.clone(), false)));
        }
    }

    /// Returns whether the step has its quorum.
    fn count(&mut self, now: Moment, running: &mut Running, vote: Vote, answer: Answer) -> bool {
        let is_founding = self.is_founding(running);
        // Such a read only finds out who is there, and confirms nothing.
        let is_survey = running.round.ask == Ask::Read && (is_founding || self.base.is_none());
        match (answer, &running.round.ask) {
            (Answer::Lacks, ask) => {
                let request = self.request(running.round.step, ask.clone(), true);
                let peers = self.peers().into_iter().filter(|peer| peer.id == vote.seat.peer.id);
                self.requests.extend(peers.map(|peer| (peer, request.clone())));
                return false;
            }
            (Answer::Current | Answer::Pending, _) if is_survey => {}
            (Answer::Outbid(ballot), _) => {
                self.counter = self.counter.max(ballot.counter);
                self.give_way(now, running);
                return false;
            }
            (Answer::Pending, _) => {
                running.has_met_pending = true;
                self.give_way(now, running);
                return false;
            }
            _ if !running.round.counts(&vote.seat) => {
                self.give_way(now, running);
                return false;
            }
            (Answer::Current, Ask::Read) | (Answer::Accepted, Ask::Accept(..)) => {}
            (Answer::Promised(accepted), Ask::Prepare(_)) => {
                // A rebuild gives up the old chain, with any successor that was proposed there.
                let given_up = self.rank().filter(|_| is_founding).map(|rank| rank.generation);
                let accepted =
                    accepted.filter(|(_, it)| it.is_plausible() && Some(it.rank.generation) != given_up);
                let ballot = |it: &Option<(Ballot, Record)>| it.as_ref().map(|(ballot, _)| *ballot);
                if ballot(&accepted) > ballot(&running.round.accepted) {
                    running.round.accepted = accepted;
                }
            }
            _ => return false,
        }
        running.round.add_vote(vote);
        match &self.base {
            Some(base) if !is_founding => running.round.has_quorum_of(base),
            _ if Bug::BeginWithMostVoters.is_planted() => {
                2 * running.round.votes().count() > self.directory.len()
            }
            _ => self.directory.iter().all(|peer| running.round.has_voted(peer.id)),
        }
    }

    /// The round goes on meanwhile, since the other voters may be enough. The wait differs from proposer to proposer, so that
    /// one of several rivals gets through.
    fn give_way(&self, now: Moment, running: &mut Running) {
        if running.round.retry_at.is_none() {
            let doubled = LEAST_BACKOFF.saturating_mul(2u32.saturating_pow(running.setbacks));
            let span = doubled.max(now - running.round.began).min(MOST_BACKOFF) + self.pace.time_for_round();
            let luck = self.random() as u8;
            running.round.retry_at = Some(now + span / 2 + span * u32::from(luck) / 256);
            running.setbacks += 1;
        }
    }

    /// Goes on from a step that has its quorum.
    fn conclude(&mut self, now: Moment, mut running: Running) {
        self.pace.note_quorum(&running.round.ask, now - running.round.asked_at);
        let next = match running.round.ask.clone() {
            Ask::Accept(_, record) => return self.announce(now, running, record),
            // Rule V5: whatever may have been chosen is finished first.
            Ask::Prepare(ballot) => match running.round.accepted.take() {
                Some((_, accepted)) => Some((ballot, accepted)),
                None => {
                    running.round.is_own = true;
                    self.prepared = matches!(running.call, Call::Prepare).then(|| running.round.clone());
                    self.propose(&running.call, &running.round).map(|record| (ballot, record))
                }
            },
            _ if self.is_founding(&running) => {
                if let (Call::Rebuild { value, follows, .. }, Some(base)) = (&running.call, &self.base)
                    && running.round.has_quorum_of(base)
                    && !follows(value, &base.value)
                {
                    running.call = Call::Read;
                }
                running.has_surveyed = true;
                return self.begin_round(now, running);
            }
            _ => None,
        };
        match next {
            Some((ballot, record)) => self.begin_step(now, running, Ask::Accept(ballot, record)),
            None => self.end(running, self.base.clone().map_or(Found::Missing, Found::Current)),
        }
    }

    fn propose(&self, call: &Call, round: &Round) -> Option<Record> {
        let (votes, name) = (round.votes(), self.random());
        let first = |value: &Bytes, f: u8, generation| {
            let is_in_file = |seat: &&Seat| self.directory.iter().any(|peer| peer.id == seat.peer.id);
            let seats: Vec<_> = round.votes().filter(is_in_file).cloned().collect();
            let (rank, f) = (Rank { generation, version: 0, name }, f.min(most_tolerance(seats.len())));
            Some(Record { chain: self.chain, rank, value: value.clone(), f, seats })
        };
        match (call, &self.base) {
            (Call::Begin { value, f }, None) => first(value, *f, 0),
            (Call::Rebuild { value, f, time, .. }, base) => {
                let after_base = base.as_ref().map_or(1, |it| it.rank.generation.saturating_add(1));
                first(value, *f, after_base.max(time.millis()))
            }
            (call, base) => {
                let mut next = call.change(base.as_ref()?)?;
                next.rank = Rank { version: next.rank.version + 1, name, ..next.rank };
                // Any record may as well name those that have restarted, which makes the next quorum smaller.
                for vote in votes {
                    if next.seat(vote.peer.id).is_some() {
                        next.put(vote.clone());
                    }
                }
                Some(next)
            }
        }
    }

    /// It differs from step to step, and from proposer to proposer.
    fn random(&self) -> u64 {
        Digest::default().then(&self.own.0.to_le_bytes()).then(&self.steps.to_le_bytes()).0
    }

    /// Tells the voters, old and new, of a record that has been chosen.
    fn announce(&mut self, now: Moment, mut running: Running, record: Record) {
        let mut peers = self.peers();
        self.learn(&record);
        peers.append(&mut self.peers());
        self.steps += 1;
        let request = self.request(self.steps, Ask::Read, true);
        self.requests.extend(peers.into_iter().map(|peer| (peer, request.clone())));
        // Another's record may have been chosen, and replaced, before this call began.
        if running.round.is_own {
            return self.end(running, Found::Current(record));
        }
        running.rebase();
        self.begin_round(now, running);
    }

    fn end(&mut self, running: Running, found: Found) {
        self.outcome =
            Some(Outcome { found, clocks: running.clocks.into_values().collect(), mark: running.mark });
    }
}

impl Running {
    /// A chain that moves under a rebuild has a quorum, or has been rebuilt by somebody else. Either way it is left alone.
    fn rebase(&mut self) {
        self.has_met_pending = false;
        if self.has_surveyed {
            self.call = Call::Read;
        }
    }
}
