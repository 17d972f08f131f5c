//! Connections to all the voters at once.
//!
//! Each has a thread, which sends whatever has queued up as one message. So a voter that is dead or frozen holds up only its own
//! thread, and many chains' requests share a round trip and a sync.
//!
//! A call ends with its quorum, but one right clock must be able to stop a leap of ledger time, however far away it is (Rule 5).
//! So a connection that is kept warm always has a recent reading of its voter's clock. In a large cluster that would take most of
//! the voters' time, so there a node calls twice before it leaps.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use std::{io, thread};

use config::Cluster;
use crossbeam_channel::{Receiver, RecvTimeoutError, Sender, bounded};
use net::{Link, NetError};
use register::timing::SLOW_ROUND;
use register::{Ask, Peer, Reply, Request};
use tls::{Credentials, Identity};
use types::{MachineTime, Moment, WrongRelease};

use crate::message::{self, FromVoter, MOST_REQUESTS, TERMS, ToVoter};
use crate::timing::{FIRST_CONTACT, FORGET_LINK_AFTER, WARM_EVERY, now};

/// Several for each chain of the largest cluster. What does not fit is lost, and its proposer sends it again.
const QUEUED_REQUESTS: usize = 2_048;
const QUEUED_MESSAGES: usize = 256;

/// How a proposer's requests reach the voters. Any of them may be lost.
pub(crate) trait Transport: Send {
    fn send(&mut self, to: Peer, request: Request);

    /// Some replies, or none if `deadline` comes first.
    fn receive(&mut self, deadline: Moment) -> Vec<Reply>;

    /// What went wrong with the last message to `voter`.
    fn trouble(&self, voter: &Peer) -> Option<String>;

    /// Why some voter's greeting has turned this program away as too old.
    fn wrong_release(&self) -> Option<WrongRelease> {
        None
    }

    /// The voters' latest clocks, with the ages that they had at `moment`.
    fn clocks(&self, moment: Moment) -> Vec<MachineTime>;

    /// From now on the connections to these voters are kept open. Returns when each has been tried once.
    fn keep_warm(&mut self, voters: &[Peer]) -> io::Result<()>;
}

pub(crate) struct Links {
    voter: Identity,
    credentials: Credentials,
    links: BTreeMap<Peer, Handle>,
    replies: (Sender<Vec<Reply>>, Receiver<Vec<Reply>>),
    is_warm: bool,
    warm_every: Duration,
    /// By voter, where sites are played on one machine.
    added_round_trips: BTreeMap<u8, Duration>,
}

struct Handle {
    requests: Sender<Request>,
    findings: Arc<Mutex<Findings>>,
    used_at: Moment,
}

/// What a connection's thread has last found.
#[derive(Default)]
struct Findings {
    trouble: Option<String>,
    wrong_release: Option<WrongRelease>,
    /// With the moment at which it was asked for.
    clock: Option<(MachineTime, Moment)>,
}

fn lock(findings: &Mutex<Findings>) -> MutexGuard<'_, Findings> {
    findings.lock().expect("nothing panics while it has this lock")
}

impl Links {
    pub fn new(cluster: &Cluster, credentials: Credentials) -> Self {
        let (voter, replies) = (cluster.voter_identity(), bounded(QUEUED_MESSAGES));
        let added_round_trips =
            cluster.voters.iter().map(|it| (it.number, cluster.added_round_trip_to(&it.zone))).collect();
        Self {
            voter,
            credentials,
            links: BTreeMap::new(),
            replies,
            is_warm: false,
            warm_every: WARM_EVERY * cluster.settings.idle_call_spacing(),
            added_round_trips,
        }
    }

    /// The channel that it returns closes when a warm connection has been tried.
    fn open(&mut self, peer: &Peer) -> io::Result<Receiver<()>> {
        let (untried, tried) = bounded(0);
        let (requests, queue) = bounded(QUEUED_REQUESTS);
        let caller = Caller {
            peer: peer.clone(),
            link: Link::new(peer.address.clone(), self.voter.clone(), TERMS, self.credentials.clone())
                .patient_when_fresh(SLOW_ROUND)
                .at_distance(self.added_round_trips.get(&peer.id.0).copied().unwrap_or_default()),
            queue,
            replies: self.replies.0.clone(),
            findings: Arc::default(),
            warm_every: self.warm_every,
        };
        let (findings, is_warm) = (Arc::clone(&caller.findings), self.is_warm);
        thread::Builder::new().name("voter-link".into()).spawn(move || caller.run(is_warm, untried))?;
        self.links.insert(peer.clone(), Handle { requests, findings, used_at: now() });
        Ok(tried)
    }
}

impl Transport for Links {
    fn send(&mut self, to: Peer, request: Request) {
        if !self.links.contains_key(&to) {
            // A voter has one address at a time, and those that have left the records are asked no more.
            self.links.retain(|peer, it| peer.id != to.id && now() - it.used_at < FORGET_LINK_AFTER);
            if let Err(error) = self.open(&to) {
                return tracing::warn!("cannot start a thread to call {}: {error}", to.id);
            }
        }
        let handle = self.links.get_mut(&to).expect("it has just been opened");
        handle.used_at = now();
        _ = handle.requests.try_send(request);
    }

    fn receive(&mut self, deadline: Moment) -> Vec<Reply> {
        let first = self.replies.1.recv_timeout(deadline - now());
        first.into_iter().chain(self.replies.1.try_iter().take(QUEUED_MESSAGES)).flatten().collect()
    }

    fn trouble(&self, voter: &Peer) -> Option<String> {
        lock(&self.links.get(voter)?.findings).trouble.clone()
    }

    fn wrong_release(&self) -> Option<WrongRelease> {
        self.links.values().find_map(|it| lock(&it.findings).wrong_release)
    }

    fn clocks(&self, moment: Moment) -> Vec<MachineTime> {
        let clocks = self.links.values().filter_map(|it| lock(&it.findings).clock);
        let aged = clocks.map(|(clock, asked_at)| MachineTime { age: moment - asked_at, ..clock });
        aged.filter(|it| it.age <= MachineTime::MAX_AGE).collect()
    }

    fn keep_warm(&mut self, voters: &[Peer]) -> io::Result<()> {
        self.is_warm = true;
        let tries: Vec<_> = voters.iter().map(|voter| self.open(voter)).collect::<io::Result<_>>()?;
        let deadline = now() + FIRST_CONTACT;
        tries.iter().for_each(|tried| _ = tried.recv_timeout(deadline - now()));
        Ok(())
    }
}

/// A proposer heeds only the replies to its latest step, and asks again while it waits. If all that were sent, a slow voter
/// would fall ever further behind, answering steps that have been given up.
fn latest_of(queued: impl Iterator<Item = Request>) -> Vec<Request> {
    let mut latest = BTreeMap::<_, Request>::new();
    for mut request in queued {
        let key = (request.chain, request.ask == Ask::Survey);
        let earlier = latest.remove(&key).filter(|it| it.base == request.base);
        request.shown = request.shown.or(earlier.and_then(|it| it.shown));
        latest.insert(key, request);
    }
    latest.into_values().take(MOST_REQUESTS).collect()
}

/// One connection's thread. It ends when its handle is dropped.
struct Caller {
    peer: Peer,
    link: Link<String>,
    queue: Receiver<Request>,
    replies: Sender<Vec<Reply>>,
    findings: Arc<Mutex<Findings>>,
    warm_every: Duration,
}

impl Caller {
    fn run(mut self, is_warm: bool, untried: Sender<()>) {
        if is_warm {
            self.exchange(&ToVoter::Time);
        }
        drop(untried);
        loop {
            match self.queue.recv_timeout(self.warm_every) {
                Ok(first) => {
                    let queued = [first].into_iter().chain(self.queue.try_iter().take(QUEUED_REQUESTS));
                    self.exchange(&ToVoter::Requests(latest_of(queued)));
                }
                Err(RecvTimeoutError::Timeout) if is_warm => self.exchange(&ToVoter::Time),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    fn exchange(&mut self, message: &ToVoter) {
        let asked_at = now();
        let reply = message::call(&mut self.link, message);
        let wrong_release = reply
            .as_ref()
            .err()
            .and_then(NetError::wrong_release)
            .filter(|it| matches!(it, WrongRelease::TooOld { .. }));
        let (clock, trouble) = match (reply, message) {
            (Ok(FromVoter::Time(clock)), _) => (Some(clock), None),
            (Ok(FromVoter::Replies(replies)), ToVoter::Requests(requests)) => {
                let other = replies.iter().map(|it| it.from.peer.id).find(|&id| id != self.peer.id);
                let refusal = (replies.len() < requests.len())
                    .then(|| "it refuses this certificate that request".into());
                let clock = replies.last().map(|it| it.clock);
                _ = self.replies.try_send(replies);
                (clock, other.map(|id| format!("{id} replies there")).or(refusal))
            }
            (Ok(_), _) => (None, Some("its reply makes no sense".into())),
            (Err(error), _) => {
                // A voter that thaws should get the requests that matter then, not those that piled up meanwhile.
                self.queue.try_iter().take(QUEUED_REQUESTS).for_each(drop);
                (None, Some(error.to_string()))
            }
        };
        let mut findings = lock(&self.findings);
        *findings =
            Findings { trouble, wrong_release, clock: clock.map(|it| (it, asked_at)).or(findings.clock) };
    }
}

#[cfg(test)]
mod tests {
    use register::{Chain, Rank, Record, Tag};
    use types::{Grid, Incarnation, ShardId};

    use super::*;

    fn read(chain: Chain, step: u64) -> Request {
        let tag = Tag { asker: Incarnation(1), step };
        Request::new(tag, chain, Some(Rank::default()), None, Ask::Read)
    }

    #[test]
    fn one_message_has_the_latest_step_of_every_chain_and_the_survey() {
        let chains = || {
            [Chain::Cluster].into_iter().chain((0..Grid::MAX_SHARDS as u16).map(ShardId).map(Chain::Shard))
        };
        let survey = Request { ask: Ask::Survey, ..read(Chain::Cluster, 0) };
        let steps = [1, 1, 2, 2].into_iter().flat_map(|step| chains().map(move |chain| read(chain, step)));
        let mut sent = latest_of([survey.clone()].into_iter().chain(steps));
        assert_eq!(sent.remove(1), survey);
        assert!(sent.into_iter().eq(chains().map(|chain| read(chain, 2))));
    }

    #[test]
    fn a_record_that_the_voter_lacks_goes_with_any_later_request_that_rests_on_it() {
        let chain = Chain::Shard(ShardId(0));
        let shown = Some(Record::first(chain, Default::default(), 0, Vec::new()));
        let after_showing =
            |next| latest_of([Request { shown: shown.clone(), ..read(chain, 1) }, next].into_iter());
        assert_eq!(after_showing(read(chain, 2)), [Request { shown: shown.clone(), ..read(chain, 2) }]);
        let rebased = Request { base: Some(Rank { version: 1, ..Rank::default() }), ..read(chain, 2) };
        assert_eq!(after_showing(rebased.clone()), [rebased]);
    }
}
