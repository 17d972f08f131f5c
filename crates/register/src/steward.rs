//! The proposer that runs beside each voter, and keeps the records' lists of voters up to date.
//!
//! Once a second it asks every voter what it has. It then tends each chain whose record does not name its own voter, lists a
//! silent one, is not the same on all, or has a successor that nobody finishes. A voter with an empty disk learns in this way
//! which chains there are. Its requests carry the furthest mark that it has heard, so such a voter has that before a record names it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use types::planted::Bug;
use types::{Moment, SlotMark};

use crate::attendance::{Attendance, Report};
use crate::record::everybody;
use crate::timing::{SURVEY_EVERY, UPKEEP_TIMEOUT};
use crate::{
    Answer, Ask, Call, Chain, Peer, Proposer, Rank, Reply, Request, Seat, Summary, Tag, Upkeep, VoterId,
};

/// One life of a voter's steward. It reaches all voters by messages, its own too.
#[derive(Clone, Debug)]
pub struct Steward {
    seat: Seat,
    f: u8,
    directory: Vec<Peer>,
    proposers: BTreeMap<Chain, Proposer>,
    /// How many surveys have begun, and when the next does.
    surveys: u64,
    survey_at: Moment,
    attendance: Attendance,
    /// The records for which each voter had accepted a successor when it last replied.
    pending: BTreeMap<VoterId, BTreeSet<(Chain, Rank)>>,
    mark: Option<SlotMark>,
    requests: VecDeque<(Peer, Request)>,
}

impl Steward {
    /// The steward of the voter in `seat`, whose cluster file has the voters in `directory`.
    pub fn new(seat: Seat, directory: Vec<Peer>, f: u8, replace_after: Duration) -> Self {
        Self {
            attendance: Attendance::new(seat.clone(), replace_after),
            seat,
            f,
            directory,
            proposers: BTreeMap::new(),
            surveys: 0,
            survey_at: Moment(0),
            pending: BTreeMap::new(),
            mark: None,
            requests: VecDeque::new(),
        }
    }

    /// Takes the voters of a cluster file that has changed.
    pub fn set_directory(&mut self, directory: Vec<Peer>) {
        self.proposers.values_mut().for_each(|proposer| proposer.set_directory(directory.clone()));
        self.directory = directory;
    }

    /// Takes the f of a cluster file that has changed.
    pub fn set_f(&mut self, f: u8) {
        self.f = f;
    }

    /// Whether its voter is out of touch with others, so that its own records prove nothing.
    pub fn is_cut_off(&self) -> bool {
        self.attendance.is_cut_off()
    }

    /// When [`tick`](Self::tick) next has something to do. There always is such a time.
    pub fn deadline(&self) -> Option<Moment> {
        self.proposers.values().filter_map(Proposer::deadline).chain([self.survey_at]).min()
    }

    /// The next request to send.
    pub fn poll_request(&mut self) -> Option<(Peer, Request)> {
        let mark = self.mark.filter(|_| !Bug::StewardPassesNoMark.is_planted());
        self.requests.pop_front().map(|(peer, request)| (peer, Request { mark, ..request }))
    }

    /// Lets time pass.
    pub fn tick(&mut self, now: Moment) {
        for proposer in self.proposers.values_mut() {
            proposer.tick(now);
            self.requests.extend(std::iter::from_fn(|| proposer.poll_request()));
        }
        if now >= self.survey_at {
            self.survey_at = now + SURVEY_EVERY;
            self.survey();
        }
    }

    /// Takes a voter's reply.
    pub fn handle(&mut self, now: Moment, reply: Reply) {
        if reply.tag.asker != self.seat.life.incarnation {
            return;
        }
        self.attendance.hear(&reply.from);
        self.mark = self.mark.max(reply.mark);
        if let Answer::Survey(summaries) = &reply.answer {
            let ranks: BTreeMap<Chain, Rank> = summaries.iter().map(|it| (it.chain, it.rank)).collect();
            let abandoned = self.abandoned(reply.from.peer.id, summaries);
            if reply.tag.step == self.surveys {
                self.attendance.take_report(Report {
                    seat: reply.from,
                    ranks: ranks.clone(),
                    contacts: reply.contacts,
                });
            }
            self.review(now, &ranks, &abandoned);
        } else if let Some(proposer) = self.proposers.get_mut(&reply.chain) {
            proposer.handle(now, reply);
            self.requests.extend(std::iter::from_fn(|| proposer.poll_request()));
        }
    }

    fn survey(&mut self) {
        let records = self.proposers.values().filter_map(Proposer::latest);
        let listed: Vec<&Seat> = records.flat_map(|it| &it.seats).collect();
        self.attendance.end_survey(&listed);
        self.surveys += 1;
        let tag = Tag { asker: self.seat.life.incarnation, step: self.surveys };
        let misses = self.attendance.misses().clone();
        let directory = Some(self.directory.iter().map(|it| it.id).collect());
        let request =
            Request { misses, directory, ..Request::new(tag, Chain::Cluster, None, None, Ask::Survey) };
        let peers = everybody(&self.directory, listed.into_iter());
        self.requests.extend(peers.into_iter().map(|peer| (peer, request.clone())));
    }

    /// The chains in which `voter` has had the same unfinished successor for two surveys.
    fn abandoned(&mut self, voter: VoterId, summaries: &[Summary]) -> BTreeSet<Chain> {
        let pending: BTreeSet<_> =
            summaries.iter().filter(|it| it.is_pending).map(|it| (it.chain, it.rank)).collect();
        let earlier = self.pending.insert(voter, pending.clone()).unwrap_or_default();
        pending.intersection(&earlier).map(|&(chain, _)| chain).collect()
    }

    /// Tends the chains that need it, by the `ranks` that one voter has.
    fn review(&mut self, now: Moment, ranks: &BTreeMap<Chain, Rank>, abandoned: &BTreeSet<Chain>) {
        for &chain in ranks.keys() {
            let (own, directory) = (self.seat.life.incarnation, &self.directory);
            self.proposers
                .entry(chain)
                .or_insert_with(|| Proposer::new(chain, own, directory.clone(), UPKEEP_TIMEOUT));
        }
        // A voter that does not reply, as when its disk hangs, must stay dropped.
        if self.attendance.misses_own_voter() {
            return;
        }
        let upkeep = Upkeep { seat: self.seat.clone(), surveyors: self.attendance.surveyors(), f: self.f };
        for (chain, proposer) in self.proposers.iter_mut().filter(|(_, it)| !it.is_busy()) {
            let is_settled = proposer
                .latest()
                .is_some_and(|record| ranks.get(chain) == Some(&record.rank) && upkeep.is_met_by(record));
            let reseat = proposer.latest().and_then(|record| {
                let to = self.attendance.seats_for(record);
                (to != record.seats).then(|| Call::Reseat { from: record.seats.clone(), to })
            });
            let tend = || (!is_settled || abandoned.contains(chain)).then(|| Call::Tend(upkeep.clone()));
            if let Some(call) = reseat.or_else(tend) {
                proposer.start(now, call);
                self.requests.extend(std::iter::from_fn(|| proposer.poll_request()));
            }
        }
    }
}
