//! An operator's calls to single voters, which need no quorum.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;
use std::time::Duration;

use config::{Cluster, VoterConfig};
use net::{Link, NetError};
use register::{Call, Chain, Rank, Summary, VoterId};
use tls::{Credentials, Identity};
use types::{Admission, Incarnation, VersionState, Versions, WrongRelease};

use super::Arbiter;
use crate::message::{self, FromVoter, Roll, Status, TERMS, ToVoter};
use crate::timing::{CALL_TIMEOUT, POLL_EVERY, now};
use crate::{ArbiterError, Ending};

/// What one voter says of itself, and the others of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VoterStatus {
    /// The number in its name.
    pub number: u8,
    /// In one word.
    pub state: VoterState,
    /// Its process, unless it is down.
    pub pid: Option<u32>,
    /// Its life, unless it is down.
    pub incarnation: Option<Incarnation>,
    /// Why it counts as down.
    pub error: Option<String>,
    /// How many chains the voters have between them.
    pub chains: usize,
    /// In how many of them it has stored a record that names this life, as the newest does.
    pub named: usize,
    /// The voters that do not reach it.
    pub missed_by: Vec<u8>,
    /// The release that it runs, if it can be talked with.
    pub release: Option<String>,
    /// The versions that it speaks, unless it is down.
    pub speaks: Option<Versions>,
    /// What its latest record of the cluster says of versions.
    pub versions: Option<VersionState>,
    /// Whether it cannot use its `revoked.pem`.
    pub lacks_revocation_list: bool,
    /// Which voters it knows of.
    pub roll: Roll,
}

/// The voters that are not among `all` of the cluster file, but have a seat, or would get one if they started (Rule V8).
pub fn unlisted_voters(all: &[VoterStatus]) -> BTreeSet<u8> {
    let rolls = || all.iter().filter(|it| it.named > 0).map(|it| &it.roll);
    let is_invited =
        |voter: &&u8| 2 * rolls().filter(|it| it.in_file.contains(voter)).count() > rolls().count();
    let known = rolls().flat_map(|it| it.seated.iter().chain(it.in_file.iter().filter(is_invited)));
    known.copied().filter(|&voter| all.iter().all(|it| it.number != voter)).collect()
}

/// How far a voter counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VoterState {
    /// Every record names it.
    Serving,
    /// It is new, has restarted or has been dropped, and some record has yet to name it.
    Joining,
    /// Every record names it, but another voter does not reach it.
    CutOff,
    /// No voter that replies has a record.
    Empty,
    /// It does not reply.
    Down,
    /// It speaks another version.
    Incompatible,
}

impl VoterState {
    /// As `status` spells it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Serving => "serving",
            Self::Joining => "joining",
            Self::CutOff => "cut off",
            Self::Empty => "empty",
            Self::Down => "down",
            Self::Incompatible => "incompatible",
        }
    }
}

impl Arbiter {
    /// Asks every voter of the cluster file at once, and judges each by what all of them say. It takes twice [`CALL_TIMEOUT`] at most.
    pub fn survey(&mut self) -> Vec<VoterStatus> {
        let (cluster, credentials) = (self.proposers.cluster(), &self.credentials);
        let ask = |voter| status_of(&mut link_to(voter, cluster.voter_identity(), credentials), voter);
        let answers: Vec<_> = thread::scope(|scope| {
            let calls: Vec<_> = cluster.voters.iter().map(|voter| scope.spawn(move || ask(voter))).collect();
            calls.into_iter().map(|call| call.join().expect("a call does not panic")).collect()
        });
        let statuses: Vec<&Status> = answers.iter().flatten().collect();
        let newest = self.read_disputed_chains(&statuses);
        let (cluster, chains) = (self.proposers.cluster(), newest.len());
        let status = |(voter, answer): (&VoterConfig, &Result<Status, NetError>)| {
            let named = answer.as_ref().map_or(0, |it| self.count_named(it, &newest));
            let has_lost_it =
                |other: &&&Status| answer.as_ref().is_ok_and(|it| other.misses.has_lost(&it.seat));
            let missed_by: Vec<_> = statuses.iter().filter(has_lost_it).map(|it| it.seat.peer.id.0).collect();
            let state = match answer {
                Err(NetError::OtherVersion(_)) => VoterState::Incompatible,
                Err(_) => VoterState::Down,
                Ok(_) if chains == 0 => VoterState::Empty,
                Ok(_) if named < chains => VoterState::Joining,
                Ok(_) if !missed_by.is_empty() => VoterState::CutOff,
                Ok(_) => VoterState::Serving,
            };
            let (incarnation, pid) =
                answer.as_ref().ok().map(|it| (it.seat.life.incarnation, it.pid)).unzip();
            let (release, speaks, versions) = match answer {
                Ok(it) => (Some(it.release.clone()), Some(it.speaks), it.versions),
                Err(NetError::OtherVersion(mismatch)) => (None, Some(mismatch.theirs), None),
                Err(_) => (None, None, None),
            };
            let error = answer.as_ref().err().map(ToString::to_string);
            VoterStatus {
                number: voter.number,
                state,
                pid,
                incarnation,
                error,
                chains,
                named,
                missed_by,
                release,
                speaks,
                versions,
                lacks_revocation_list: answer.as_ref().is_ok_and(|it| it.lacks_revocation_list),
                roll: answer.as_ref().map(|it| it.roll.clone()).unwrap_or_default(),
            }
        };
        cluster.voters.iter().zip(&answers).map(status).collect()
    }

    /// The voters of the cluster file that do not answer a fresh call within [`CALL_TIMEOUT`].
    pub fn unreached(&self) -> BTreeSet<u8> {
        let (cluster, credentials) = (self.proposers.cluster(), &self.credentials);
        let miss = |voter: &VoterConfig| {
            let mut link = link_to(voter, cluster.voter_identity(), credentials);
            message::call(&mut link, &ToVoter::Time).is_err().then_some(voter.number)
        };
        thread::scope(|scope| {
            let calls: Vec<_> = cluster.voters.iter().map(|voter| scope.spawn(move || miss(voter))).collect();
            calls.into_iter().filter_map(|call| call.join().expect("a call does not panic")).collect()
        })
    }

    /// Fetches the records on which the voters differ, and returns the newest rank of every chain.
    fn read_disputed_chains(&mut self, statuses: &[&Status]) -> BTreeMap<Chain, Rank> {
        let ranks: BTreeSet<_> =
            statuses.iter().flat_map(|it| &it.chains).map(|it| (it.chain, it.rank)).collect();
        let newest: BTreeMap<_, _> = ranks.iter().copied().collect();
        let disputed: BTreeSet<_> =
            ranks.iter().filter(|(chain, rank)| newest[chain] != *rank).map(|it| it.0).collect();
        // A read that finds no quorum has still been shown the record.
        self.proposers
            .call_all(disputed.into_iter().map(|chain| (chain, Call::Read)).collect(), CALL_TIMEOUT);
        newest
    }

    /// A voter that has been dropped may not know it, and its own records go on naming it.
    fn count_named(&self, status: &Status, newest: &BTreeMap<Chain, Rank>) -> usize {
        let is_still_named = |own: &Summary| {
            let latest = self.proposers.latest(own.chain).filter(|it| it.rank >= newest[&own.chain]);
            latest.map_or(own.rank == newest[&own.chain], |it| it.names(&status.seat))
        };
        status.chains.iter().filter(|it| it.is_named && is_still_named(it)).count()
    }

    /// Waits until these voters have stored, for every chain, a record that names their running lives. Until then they may be
    /// behind, and no other voter should be restarted.
    pub fn wait_until_named(&mut self, numbers: &[u8], timeout: Duration) -> Result<(), ArbiterError> {
        numbers.iter().try_for_each(|&number| self.voter(number).map(drop))?;
        let gives_up_at = now() + timeout;
        loop {
            let is_awaited =
                |it: &VoterStatus| numbers.contains(&it.number) && it.state != VoterState::Serving;
            let Some(awaited) = self.survey().into_iter().find(is_awaited) else { return Ok(()) };
            if now() >= gives_up_at {
                let why = awaited.error.unwrap_or_else(|| {
                    format!(
                        "it is {}, and {} of {} name it",
                        awaited.state.name(),
                        awaited.named,
                        awaited.chains
                    )
                });
                return Err(ArbiterError::NotNamed(VoterId(awaited.number), why));
            }
            thread::sleep(POLL_EVERY);
        }
    }

    /// Ends a voter's process. Once this returns, that life answers nothing more.
    pub fn stop_voter(&mut self, number: u8, ending: Ending) -> Result<(), ArbiterError> {
        let voter = self.voter(number)?;
        let mut link = link_to(voter, self.proposers.cluster().voter_identity(), &self.credentials);
        // The status shows that it is that voter who listens there.
        let stopped =
            status_of(&mut link, voter).and_then(|_| message::call(&mut link, &ToVoter::Stop(ending)));
        match stopped {
            Ok(FromVoter::Refused(why)) => Err(ArbiterError::Refused(VoterId(number), why)),
            Ok(_) => Ok(()),
            Err(error) => Err(ArbiterError::Unreachable(VoterId(number), voter.address.clone(), error)),
        }
    }

    fn voter(&self, number: u8) -> Result<&VoterConfig, ArbiterError> {
        self.proposers.cluster().voter(number).ok_or(ArbiterError::NoSuchVoter(VoterId(number)))
    }
}

/// Fails if the voters would keep this program out of the cluster. It passes if none replies.
pub fn check_release(cluster: &Cluster, credentials: &Credentials) -> Result<(), WrongRelease> {
    let check = |state| Admission::new(Versions::CURRENT).check(state);
    let calls = cluster.voters.iter().map(|voter| {
        let mut link = link_to(voter, cluster.voter_identity(), credentials);
        move || match message::call(&mut link, &ToVoter::Status) {
            Ok(FromVoter::Status(status)) => status.versions.map(check),
            other => other.err()?.wrong_release().map(Err),
        }
    });
    match net::first_answer(calls, CALL_TIMEOUT).unwrap_or(Ok(())) {
        // These reasons pass, and the first voter to reply may not have heard that they have.
        first @ Err(WrongRelease::BeingRaised { .. } | WrongRelease::TooNew { .. }) => {
            let voters = super::connect(cluster, credentials.clone()).survey();
            voters.iter().filter_map(|it| it.versions).max().map_or(first, check)
        }
        first => first,
    }
}

fn link_to(voter: &VoterConfig, identity: Identity, credentials: &Credentials) -> Link<String> {
    Link::new(voter.address.to_string(), identity, TERMS, credentials.clone())
}

fn status_of(link: &mut Link<String>, voter: &VoterConfig) -> Result<Status, NetError> {
    match message::call(link, &ToVoter::Status)? {
        FromVoter::Status(status) if status.seat.peer.id.0 == voter.number => Ok(status),
        FromVoter::Status(Status { seat, .. }) => {
            Err(std::io::Error::other(format!("{} replies at that address", seat.peer.id)).into())
        }
        _ => Err(NetError::Stranger),
    }
}
