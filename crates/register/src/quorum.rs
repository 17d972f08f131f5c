//! Which voters are enough.
//!
//! Any two quorums share a voter that has not restarted since the record was made, or else more than f voters. At most f have
//! forgotten anything, so one of those that they share remembers.
//!
//! An heir counts like the life that the record names. If both quorums are mere majorities, a voter that they share is then of one
//! line of lives in both, and the later has all that the earlier had. Every other life still needs the larger quorum.

use types::Incarnation;
use types::planted::Bug;

use crate::{Record, Seat};

/// The f of a cluster with so many `voters`: one fewer than its `replicas`, as far as there are voters for that. A lone
/// voter's disk is trusted.
pub fn tolerance(voters: usize, replicas: u8) -> u8 {
    replicas.saturating_sub(1).max(1).min(most_tolerance(voters))
}

/// The largest f for which so many `voters` are 2f+1.
pub(crate) fn most_tolerance(voters: usize) -> u8 {
    u8::try_from(voters.saturating_sub(1) / 2).unwrap_or(u8::MAX)
}

/// Who has voted.
#[derive(Clone, Debug, Hash)]
pub(crate) struct Vote {
    pub seat: Seat,
    /// The lives whose heir it is.
    pub forebears: Vec<Incarnation>,
}

/// Rules V1, V3 and V9. `votes` has at most one life of each voter.
pub(crate) fn is_quorum<'a>(record: &Record, votes: impl Iterator<Item = &'a Vote>) -> bool {
    let (mut named, mut restarted, mut blank) = (0, 0, 0);
    for Vote { seat: vote, forebears } in votes {
        match record.seat(vote.peer.id).map(|seat| seat.life) {
            None => {}
            Some(life) if life == vote.life || forebears.contains(&life.incarnation) => named += 1,
            Some(life) if life.disk == vote.life.disk => restarted += 1,
            Some(_) => blank += 1,
        }
    }
    let (size, f) = (record.seats.len(), usize::from(record.f));
    let majority = size / 2 + 1;
    let of_any_life =
        if Bug::TrustRestartedVoters.is_planted() { majority } else { majority.max(size.div_ceil(2) + f) };
    let blank = if Bug::CountEveryBlankVoter.is_planted() { blank } else { f.min(blank) };
    named >= majority || named + restarted + blank >= of_any_life
}
