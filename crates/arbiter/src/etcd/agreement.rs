//! What most members of etcd show under one key.
//!
//! Raft relies on each member to remember its vote. One that comes back with an old folder can help to elect a second leader in
//! a term. A third member then takes the entries of the first leader for the second's, never applies the swaps in their places,
//! and goes on as a healthy follower with a value of its own. Each member judges a compare-and-swap by its own value, so that
//! member would let a second swap win. No two values can each be on most members, so only such a value counts.

use types::UnixTime;

use super::run::Run;
use super::transaction::Found;

/// One member's reply.
pub(super) struct Shown {
    /// Its place in the cluster file's list.
    pub member: usize,
    pub found: Found,
    pub clock: UnixTime,
    pub run: Option<Run>,
}

/// The latest reply of each member in one call, the oldest first.
pub(super) struct Agreement {
    members: usize,
    replies: Vec<Shown>,
}

impl Agreement {
    pub fn among(members: usize) -> Self {
        Self { members, replies: Vec::new() }
    }

    pub fn add(&mut self, reply: Shown) {
        self.replies.retain(|it| it.member != reply.member);
        self.replies.push(reply);
    }

    fn showing(&self, found: &Found) -> Vec<&Shown> {
        self.replies.iter().filter(|it| is_same(&it.found, found)).collect()
    }

    /// The replies that agree, if they are of most members.
    pub fn majority(&self) -> Option<Vec<&Shown>> {
        self.replies.iter().map(|it| self.showing(&it.found)).find(|it| 2 * it.len() > self.members)
    }

    /// What most members show, in the latest term that any of them knows.
    pub fn found(&self) -> Option<Found> {
        let majority = self.majority()?;
        let latest = &majority.iter().max_by_key(|it| it.found.term)?.found;
        Some(latest.clone().shown_by(majority.iter().map(|it| it.run).collect(), self.members / 2 + 1))
    }

    /// The members whose replies could still change the outcome, in the `order` in which to ask them.
    pub fn awaited(&self, order: &[usize]) -> Vec<usize> {
        let unheard =
            order.iter().copied().filter(|&member| self.replies.iter().all(|it| it.member != member));
        match (self.found(), self.replies.last()) {
            (Some(found), _) => unheard.filter(|_| found.has_outlived_its_members()).collect(),
            // A swap may have come between two replies.
            (None, latest) => {
                let differs = |it: &&Shown| latest.is_some_and(|latest| !is_same(&it.found, &latest.found));
                unheard.chain(self.replies.iter().filter(differs).map(|it| it.member)).collect()
            }
        }
    }
}

fn is_same(one: &Found, other: &Found) -> bool {
    (&one.value, &one.stamp) == (&other.value, &other.stamp)
}

#[cfg(test)]
mod tests;
