//! Keeping a connection's answers together.
//!
//! The requests of one message go to many shards, whose answers come back at slightly different times. Sent as
//! they came, they would take a packet for each shard. So answers wait until some message is wholly answered,
//! but only briefly, or one slow shard would hold up the others.

use std::time::Duration;

use types::gateway::{Outbox, Tag};
use types::{Answer, Moment, Outcome};

/// The requests that a connection brought in one iteration. Their origins carry its number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RequestGroup(pub u8);

impl RequestGroup {
    pub const BITS: u32 = 4;
    const COUNT: u8 = 1 << Self::BITS;
}

#[derive(Debug, Default)]
pub struct ResponseBatch {
    answers: Outbox,
    /// When they leave, if there are any.
    due: Option<Moment>,
    newest: RequestGroup,
    newest_came: Moment,
    groups: [Waiting; RequestGroup::COUNT as usize],
}

/// A group's requests, until the last of them is answered.
#[derive(Clone, Copy, Debug, Default)]
struct Waiting {
    came: Moment,
    requests: u32,
    unanswered: u32,
}

/// What an answer means for those that are batched.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// It is the first, and they will leave at this time if not sooner.
    Begun(Moment),
    Waiting,
    /// It is the last of a group that came at this time, with this many requests.
    Complete {
        came: Moment,
        requests: u32,
    },
}

impl ResponseBatch {
    #[inline]
    pub fn bytes(&self) -> usize {
        self.answers.unsent().len()
    }

    pub fn capacity(&self) -> usize {
        self.answers.capacity()
    }

    pub fn shrink(&mut self) {
        self.answers.shrink();
    }

    #[inline]
    pub fn prefetch(&self) {
        self.answers.prefetch();
    }

    /// The group for requests that come now. If all numbers are in use, the newest group grows.
    #[inline]
    pub fn group(&mut self, now: Moment) -> RequestGroup {
        let next = RequestGroup((self.newest.0 + 1) % RequestGroup::COUNT);
        if now != self.newest_came && self.groups[usize::from(next.0)].unanswered == 0 {
            (self.newest, self.newest_came) = (next, now);
        }
        let waiting = &mut self.groups[usize::from(self.newest.0)];
        if waiting.unanswered == 0 {
            *waiting = Waiting { came: now, ..Waiting::default() };
        }
        self.newest
    }

    #[inline]
    pub fn expect(&mut self, group: RequestGroup, count: u32) {
        let waiting = &mut self.groups[usize::from(group.0)];
        waiting.requests = waiting.requests.saturating_add(count);
        waiting.unanswered += count;
    }

    /// Adds the router's own answer, which waits for no other.
    #[inline]
    pub fn refuse(&mut self, now: Moment, tag: Tag, outcome: Outcome) {
        self.answers.push(tag, &Answer::undecided(outcome));
        self.due = Some(now);
    }

    /// Has `write` add so many answers to requests of one group.
    #[inline]
    pub fn add(
        &mut self,
        now: Moment,
        timeout: Duration,
        group: RequestGroup,
        count: u32,
        write: impl FnOnce(&mut Outbox),
    ) -> Progress {
        let Waiting { came, requests, ref mut unanswered } = self.groups[usize::from(group.0)];
        write(&mut self.answers);
        *unanswered = unanswered.checked_sub(count).expect("a ticket is answered once");
        if *unanswered == 0 {
            self.due = Some(now);
            Progress::Complete { came, requests }
        } else if self.due.is_none() {
            Progress::Begun(*self.due.insert(now + timeout))
        } else {
            Progress::Waiting
        }
    }

    #[inline]
    pub fn is_due(&self, now: Moment) -> bool {
        self.due.is_some_and(|due| due <= now)
    }

    /// Shows `send` the answers that are to leave now, which may be none, and forgets them.
    #[inline]
    pub fn release(&mut self, now: Moment, send: impl FnOnce(&[u8])) {
        let count = if self.due.take_if(|due| *due <= now).is_some() { self.bytes() } else { 0 };
        send(&self.answers.unsent()[..count]);
        if count > 0 {
            self.answers.mark_sent(count);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_nanos(100);

    fn come(response_batch: &mut ResponseBatch, now: u64, count: u32) -> RequestGroup {
        let group = response_batch.group(Moment(now));
        response_batch.expect(group, count);
        group
    }

    fn answer(response_batch: &mut ResponseBatch, now: u64, group: RequestGroup) -> Progress {
        response_batch
            .add(Moment(now), TIMEOUT, group, 1, |out| out.push(Tag(0), &Answer::undecided(Outcome::UNKNOWN)))
    }

    #[test]
    fn answers_wait_for_the_rest_of_their_message_but_not_for_a_later_one() {
        let mut response_batch = ResponseBatch::default();
        let (first, second) = (come(&mut response_batch, 1, 2), come(&mut response_batch, 2, 2));
        assert_eq!(answer(&mut response_batch, 10, first), Progress::Begun(Moment(110)));
        assert_eq!(answer(&mut response_batch, 11, second), Progress::Waiting);
        assert!(!response_batch.is_due(Moment(11)));
        assert_eq!(
            answer(&mut response_batch, 12, first),
            Progress::Complete { came: Moment(1), requests: 2 }
        );
        response_batch.release(Moment(12), |answers| assert!(!answers.is_empty()));
        assert_eq!(response_batch.bytes(), 0);
    }

    #[test]
    fn a_slow_shard_holds_up_the_others_only_briefly() {
        let mut response_batch = ResponseBatch::default();
        let group = come(&mut response_batch, 1, 2);
        answer(&mut response_batch, 10, group);
        response_batch.release(Moment(109), |answers| assert!(answers.is_empty()));
        response_batch.release(Moment(110), |answers| assert!(!answers.is_empty()));
    }

    #[test]
    fn the_oldest_message_completes_however_many_have_come_since() {
        let mut response_batch = ResponseBatch::default();
        let groups: Vec<_> = (1..100).map(|now| come(&mut response_batch, now, 1)).collect();
        assert_eq!(
            answer(&mut response_batch, 100, groups[0]),
            Progress::Complete { came: Moment(1), requests: 1 }
        );
    }
}
