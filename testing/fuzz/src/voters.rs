//! What a voter and a proposer say to each other, and a voter's log.

use std::time::Duration;

use arbiter::log::{self, Contents, Snapshot};
use arbiter::message::{FromVoter, ToVoter};
use arbitrary::Arbitrary;
use register::{
    Call, Chain, ChainState, DiskId, Life, Peer, Proposer, Record, Reply, Seat, Steward, Voter, VoterId,
    value_of,
};
use serde::Serialize;
use serde::de::DeserializeOwned;
use types::{Configuration, Incarnation, MachineTime, Moment, ShardId, UnixTime, tagged};

use crate::cluster::{HASH_KEY, ID, settings};
use crate::edit::{Edit, edited, edited_message};

const CHAIN: Chain = Chain::Shard(ShardId(0));
const TICK: Duration = Duration::from_millis(60);
const MOST_MESSAGES: usize = 200;

#[derive(Arbitrary, Debug)]
pub enum Input {
    /// A swap, beside a steward. The messages with these numbers are changed.
    Messages(Vec<(u8, Change)>),
    /// The snapshot is changed before it gets its checksum, and the files afterwards.
    Log(Change, [Vec<Edit>; 2]),
}

#[derive(Arbitrary, Debug)]
pub enum Change {
    /// Reaches the decoder.
    Bytes(Vec<Edit>),
    /// Reaches the code that believes it.
    Values(Vec<Edit>),
}

impl Change {
    fn apply<M: Serialize + DeserializeOwned>(&self, message: &M) -> Option<M> {
        match self {
            Self::Bytes(edits) => tagged::decode(&edited(&tagged::encode(message), edits)).ok(),
            Self::Values(edits) => edited_message(message, edits),
        }
    }
}

fn seat(voter: u8, life: u64) -> Seat {
    let peer = Peer { id: VoterId(voter), address: "host:1".into() };
    Seat { peer, life: Life { incarnation: Incarnation(life), disk: DiskId(0) } }
}

fn genesis() -> Configuration {
    Configuration::genesis(ID, ShardId(0), settings(1), HASH_KEY)
}

fn first_disk() -> Vec<ChainState> {
    vec![ChainState::holding(Record::first(
        CHAIN,
        value_of(&genesis()),
        1,
        (0..3).map(|it| seat(it, 0)).collect(),
    ))]
}

pub fn run(input: Input) {
    match input {
        Input::Messages(changes) => exchange(first_disk(), &changes),
        Input::Log(change, edits) => {
            let honest = Snapshot {
                format: log::FORMAT,
                cluster: ID,
                voter: VoterId(0),
                disk: DiskId(0),
                states: first_disk(),
            };
            let Some(snapshot) = change.apply(&honest) else { return };
            let file = |turn| [log::encode(turn, &snapshot), log::encode(turn, &snapshot.states)].concat();
            let files = [edited(&file(1), &edits[0]), edited(&file(2), &edits[1])];
            if let Contents::Intact { snapshot: read, .. } = log::decode([&files[0], &files[1]]) {
                assert!(read.states.iter().all(|it| snapshot.states.contains(it)), "damage went unseen");
                exchange(read.states, &[]);
            }
        }
    }
}

fn exchange(disk: Vec<ChainState>, changes: &[(u8, Change)]) {
    let mut voters = [0, 1, 2].map(|voter| Voter::new(seat(voter, (voter == 0).into()), disk.clone()));
    let directory: Vec<_> = voters.iter().map(|it| it.seat().peer.clone()).collect();
    let mut steward = Steward::new(seat(0, 1), directory.clone(), 1, Duration::ZERO);
    let (mut proposer, mut now) =
        (Proposer::new(CHAIN, Incarnation(9), directory, arbiter::CALL_TIMEOUT), Moment(0));
    proposer.start(now, Call::swap(&Configuration { epoch: genesis().epoch.next(), ..genesis() }));
    for number in (0..MOST_MESSAGES).step_by(2) {
        let Some((peer, request)) = proposer.poll_request().or_else(|| steward.poll_request()) else {
            now = now + TICK;
            proposer.tick(now);
            steward.tick(now);
            continue;
        };
        let Some(ToVoter::Requests(requests)) = pass(ToVoter::Requests(vec![request]), number, changes)
        else {
            continue;
        };
        let Some(voter) = voters.get_mut(usize::from(peer.id.0)) else { continue };
        let replies: Vec<Reply> =
            requests.iter().map(|it| voter.handle(it, MachineTime::fresh(0, UnixTime(0)))).collect();
        voter.take_changes();
        let Some(FromVoter::Replies(replies)) = pass(FromVoter::Replies(replies), number + 1, changes) else {
            continue;
        };
        for reply in replies {
            proposer.handle(now, reply.clone());
            steward.handle(now, reply);
        }
    }
}

fn pass<M: Serialize + DeserializeOwned>(message: M, number: usize, changes: &[(u8, Change)]) -> Option<M> {
    match changes.iter().find(|(at, _)| usize::from(*at) == number) {
        Some((_, change)) => change.apply(&message),
        None => Some(message),
    }
}
