//! An operator's calls to single voters, which need no quorum.

use std::collections::BTreeSet;
use std::thread;
use std::time::Duration;

use config::{Cluster, VoterConfig};
use net::{Link, NetError};
use register::VoterId;
use tls::{Credentials, Identity};
use types::{Admission, Incarnation, VersionState, Versions, WrongRelease};

use super::Arbiter;
use crate::message::{self, FromVoter, Status, TERMS, ToVoter};
use crate::timing::{POLL_EVERY, now};
use crate::{ArbiterError, Ending};

/// What one voter says of itself.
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
    /// In how many of them it has stored a record that names this life.
    pub named: usize,
    /// The release that it runs, if it can be talked with.
    pub release: Option<String>,
    /// The versions that it speaks, unless it is down.
    pub speaks: Option<Versions>,
    /// What its latest record of the cluster says of versions.
    pub versions: Option<VersionState>,
}

/// How far a voter counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VoterState {
    /// Every record names it.
    Serving,
    /// It is new or has restarted, and some record has yet to name it.
    Joining,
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
            Self::Empty => "empty",
            Self::Down => "down",
            Self::Incompatible => "incompatible",
        }
    }
}

impl Arbiter {
    /// Asks every voter of the cluster file at once, within [`CALL_TIMEOUT`](crate::CALL_TIMEOUT).
    pub fn survey(&mut self) -> Vec<VoterStatus> {
        let (cluster, credentials) = (self.proposers.cluster(), &self.credentials);
        let ask = |voter| status_of(&mut link_to(voter, cluster.voter_identity(), credentials), voter);
        let answers: Vec<_> = thread::scope(|scope| {
            let calls: Vec<_> = cluster.voters.iter().map(|voter| scope.spawn(move || ask(voter))).collect();
            calls.into_iter().map(|call| call.join().expect("a call does not panic")).collect()
        });
        let chains = answers
            .iter()
            .flatten()
            .flat_map(|it| &it.chains)
            .map(|it| it.chain)
            .collect::<BTreeSet<_>>()
            .len();
        let status = |(voter, answer): (&VoterConfig, Result<Status, NetError>)| {
            let named = answer.iter().flat_map(|it| &it.chains).filter(|it| it.is_named).count();
            let state = match answer {
                Err(NetError::OtherVersion(_)) => VoterState::Incompatible,
                Err(_) => VoterState::Down,
                Ok(_) if chains == 0 => VoterState::Empty,
                Ok(_) if named < chains => VoterState::Joining,
                Ok(_) => VoterState::Serving,
            };
            let (incarnation, pid) =
                answer.as_ref().ok().map(|it| (it.seat.life.incarnation, it.pid)).unzip();
            let (release, speaks, versions) = match &answer {
                Ok(it) => (Some(it.release.clone()), Some(it.speaks), it.versions),
                Err(NetError::OtherVersion(mismatch)) => (None, Some(mismatch.theirs), None),
                Err(_) => (None, None, None),
            };
            let error = answer.err().map(|error| error.to_string());
            VoterStatus {
                number: voter.number,
                state,
                pid,
                incarnation,
                error,
                chains,
                named,
                release,
                speaks,
                versions,
            }
        };
        cluster.voters.iter().zip(answers).map(status).collect()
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
                let why = awaited
                    .error
                    .unwrap_or_else(|| format!("{} of {} name it", awaited.named, awaited.chains));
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
    match net::first_answer(calls, crate::CALL_TIMEOUT).unwrap_or(Ok(())) {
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
