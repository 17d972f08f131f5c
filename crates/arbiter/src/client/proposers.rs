//! Drives one caller's proposers, one for each chain, until their calls end.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use config::{Cluster, Follower};
use register::{Call, Chain, Found, Outcome, Proposer, Record, Reply, Seat, VoterId};
use types::{Incarnation, Moment, SlotMark, VersionState, Versions};

use crate::ArbiterError;
use crate::links::Transport;
use crate::message::directory_of;
use crate::timing::{FOLLOW_EVERY, now};

pub(super) struct Proposers {
    cluster: Cluster,
    follower: Follower,
    followed_at: Moment,
    transport: Box<dyn Transport>,
    proposers: BTreeMap<Chain, Proposer>,
    versions: Option<VersionState>,
}

impl Proposers {
    pub fn new(cluster: &Cluster, transport: Box<dyn Transport>) -> Self {
        let (follower, proposers) = (cluster.follow(), BTreeMap::new());
        Self { cluster: cluster.clone(), follower, followed_at: now(), transport, proposers, versions: None }
    }

    /// The latest that any voter has said of versions.
    pub fn versions(&self) -> Option<VersionState> {
        self.versions
    }

    /// The cluster, with the voters that its file had lately.
    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// The latest record of `chain` that any voter has shown, confirmed or not.
    pub fn latest(&self, chain: Chain) -> Option<&Record> {
        self.proposers.get(&chain)?.latest()
    }

    /// Takes a record that is known to be chosen. The next call on its chain shows it to the voters that lack it.
    pub fn learn(&mut self, record: &Record) {
        self.of(record.chain).learn(record);
    }

    /// Has the later calls on `chain` tell the voters this.
    pub fn set_mark(&mut self, chain: Chain, mark: Option<SlotMark>) {
        self.of(chain).set_mark(mark);
    }

    /// Each call gives it the voters and the timeout.
    fn of(&mut self, chain: Chain) -> &mut Proposer {
        let fresh = || Proposer::new(chain, Incarnation(rand::random()), Vec::new(), Duration::ZERO);
        self.proposers.entry(chain).or_insert_with(fresh)
    }

    pub fn keep_warm(&mut self) -> io::Result<()> {
        self.follow();
        self.transport.keep_warm(&directory_of(&self.cluster))
    }

    pub fn call(&mut self, chain: Chain, call: Call, timeout: Duration) -> Result<Outcome, ArbiterError> {
        self.call_all(vec![(chain, call)], timeout).pop().expect("each call has an outcome")
    }

    /// Makes calls on different chains at once. No outcome is [`Found::NoQuorum`], which is an error here.
    pub fn call_all(
        &mut self,
        calls: Vec<(Chain, Call)>,
        timeout: Duration,
    ) -> Vec<Result<Outcome, ArbiterError>> {
        if now() - self.followed_at >= FOLLOW_EVERY {
            self.follow();
        }
        // What came since the last call may say who has restarted, and what has been chosen.
        for reply in self.transport.receive(now()) {
            self.handle(reply);
        }
        let (chains, directory): (Vec<_>, _) =
            (calls.iter().map(|it| it.0).collect(), directory_of(&self.cluster));
        for (chain, call) in calls {
            let proposer = self.of(chain);
            proposer.set_directory(directory.clone());
            proposer.set_timeout(timeout);
            proposer.start(now(), call);
        }
        let began = now();
        let heard = self.run();
        let earlier = self.transport.clocks(began);
        let with_every_clock = |mut outcome: Outcome| {
            for clock in &earlier {
                if outcome.clocks.iter().all(|it| it.machine != clock.machine) {
                    outcome.clocks.push(*clock);
                }
            }
            outcome
        };
        chains.into_iter().map(|chain| self.outcome(chain, &heard).map(with_every_clock)).collect()
    }

    fn handle(&mut self, reply: Reply) {
        self.versions = self.versions.max(reply.versions);
        self.proposers.entry(reply.chain).and_modify(|proposer| proposer.handle(now(), reply));
    }

    fn follow(&mut self) {
        self.followed_at = now();
        self.cluster.voters = self.follower.look().voters.clone();
    }

    /// Returns the voters that replied.
    fn run(&mut self) -> BTreeMap<VoterId, Seat> {
        let mut heard = BTreeMap::new();
        loop {
            for proposer in self.proposers.values_mut() {
                proposer.tick(now());
                while let Some((peer, request)) = proposer.poll_request() {
                    self.transport.send(peer, request);
                }
            }
            let Some(deadline) = self.proposers.values().filter_map(Proposer::deadline).min() else {
                return heard;
            };
            for reply in self.transport.receive(deadline) {
                heard.insert(reply.from.peer.id, reply.from.clone());
                self.handle(reply);
            }
        }
    }

    fn outcome(&mut self, chain: Chain, heard: &BTreeMap<VoterId, Seat>) -> Result<Outcome, ArbiterError> {
        let outcome = self.proposers.get_mut(&chain).and_then(Proposer::poll_outcome);
        let outcome = outcome.expect("a chain has one call at a time, and every call ends");
        // The record may have fields that this program would overlook.
        let own = Versions::CURRENT;
        self.versions.map_or(Ok(()), |it| own.expect(it.version_in_use.max(own.oldest)))?;
        if outcome.found != Found::NoQuorum {
            return Ok(outcome);
        }
        self.transport.wrong_release().map_or(Ok(()), Err)?;
        let record = self.latest(chain);
        let mut peers = directory_of(&self.cluster);
        let in_file: BTreeSet<_> = peers.iter().map(|peer| peer.id).collect();
        let listed = record.iter().flat_map(|it| &it.seats).map(|seat| seat.peer.clone());
        peers.extend(listed.filter(|peer| !in_file.contains(&peer.id)));
        let describe = |peer: &register::Peer| {
            let state =
                self.transport.trouble(peer).unwrap_or_else(|| standing(record, heard.get(&peer.id)).into());
            format!("{} at {}: {state}", peer.id, peer.address)
        };
        Err(ArbiterError::NoQuorum(peers.iter().map(describe).collect::<Vec<_>>().join("; ")))
    }
}

fn standing(record: Option<&Record>, heard: Option<&Seat>) -> &'static str {
    let Some(heard) = heard else { return "no reply came in time" };
    match record.map(|it| it.seat(heard.peer.id).map(|seat| seat.life)) {
        None => "it has no record",
        Some(None) => "the record does not list it",
        Some(Some(life)) if life == heard.life => "it replies",
        Some(Some(life)) if life.disk == heard.life.disk => "it has restarted",
        Some(Some(_)) => "it has lost its disk",
    }
}
