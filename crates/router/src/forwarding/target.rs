//! One replica as a router sees it: the session, the attempts that it has not answered, and its last word.
//!
//! A replica that is slow must not get more datagrams for that. So the router insists only each time that its wait has doubled.
//! Where sessions are paced, the same goes for every question.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use protocol::clock::Vote;
use protocol::transport::session::{Session, SessionHeader, ShardView, Side, Wait};
use protocol::transport::{MIN_DATAGRAM_BYTES, Message, SplitNews, Trial, session_window};
use protocol::{Now, Reply};
use types::planted::Bug;
use types::{Malformed, Moment, NodeId, ReplicaId, ShardId, TopSenders, tagged};

use super::Context;
use super::batch::Pending;

pub struct Target {
    pub id: ReplicaId,
    pub node: NodeId,
    shard: ShardId,
    /// The replica in the router's own process needs none.
    session: Option<Session>,
    pub view: ShardView,
    /// What the router tells it of who sends most.
    top_senders: Option<TopSenders>,
    /// In the order of their attempts' numbers.
    unanswered: VecDeque<Pending>,
    heard_at: Moment,
    /// When the router first and last asked for a sign of life, if none has come since.
    asked: Option<(Moment, Moment)>,
    /// When it last insisted.
    insisted_at: Moment,
    /// Since when it has waited for the next answer.
    waits_since: Moment,
    /// How it asks, as of the last tick.
    wait: Wait,
    /// About its ledger time, as it last said.
    pub ledger_time: Option<types::UnixTime>,
    /// When it could last be given requests.
    pub usable_at: Moment,
    /// Until then any other replica is preferred, because a session with this one failed.
    pub avoided_until: Moment,
    /// Until then the path to it is taken to lose long datagrams.
    pub broken_until: Moment,
    /// Whether long datagrams get there and back.
    pub trial: Trial,
    /// When its last attempt began.
    tried_at: Moment,
}

impl Target {
    pub fn new(cx: &mut Context, shard: ShardId, id: ReplicaId) -> Self {
        let node = cx.config.grid.node(id, shard);
        Self {
            id,
            node,
            shard,
            session: (node != cx.config.me).then(|| dial(cx, shard)),
            view: ShardView::default(),
            top_senders: None,
            unanswered: VecDeque::new(),
            heard_at: cx.awake,
            asked: Some((cx.awake, cx.awake)).filter(|_| node != cx.config.me),
            insisted_at: cx.awake,
            waits_since: cx.awake,
            wait: Wait::Asking,
            ledger_time: None,
            usable_at: cx.awake,
            avoided_until: cx.awake,
            broken_until: cx.awake,
            trial: Trial::default(),
            tried_at: cx.awake,
        }
    }

    pub fn is_local(&self) -> bool {
        self.session.is_none()
    }

    pub fn has_unanswered(&self) -> bool {
        !self.unanswered.is_empty()
    }

    /// Whether it has left a request for a sign of life unanswered for as long as marks a replica as crashed.
    pub fn is_silent(&self, cx: &Context) -> bool {
        self.asked.is_some_and(|(first, _)| cx.since(first) > cx.no_reply())
    }

    /// Whether about half of that time has passed.
    pub fn is_late(&self, cx: &Context) -> bool {
        self.asked.is_some_and(|(first, _)| cx.since(first) + cx.timing.slot * 2 > cx.no_reply() / 2)
    }

    /// Whether a silence has gone on for so long that no passing pause explains it.
    pub fn is_long_silent(&self, cx: &Context) -> bool {
        self.asked.is_some_and(|(first, _)| cx.since(first) > cx.timing.hung.max(cx.no_reply()))
    }

    /// Whether it says that it serves, and is still heard.
    pub fn is_serving(&self, cx: &Context) -> bool {
        self.view.is_serving && !self.is_silent(cx)
    }

    pub fn slot_clock(&self, cx: &Context) -> Option<Vote> {
        let reading = self.session.as_ref().filter(|_| !self.is_silent(cx))?.slot_clock()?;
        let is_member =
            if Bug::OnlyServingMembersVote.is_planted() { self.view.is_serving } else { self.view.is_member };
        Some(Vote { node: self.node, shard: self.shard, reading, is_member })
    }

    pub fn delay(&self) -> Option<Duration> {
        self.session.as_ref()?.delay()
    }

    /// The whole milliseconds that its answer takes without any queue: the way there and back, and up to two commits (Rule 4).
    pub fn least_latency(&self) -> Duration {
        let round_trip = (self.delay().unwrap_or_default() * 2).min(protocol::Timing::LONGEST_ROUND_TRIP);
        Duration::from_millis(round_trip.as_millis() as u64 + 2 * u64::from(self.view.commit_millis))
    }

    /// Makes an attempt. If this is the local replica, the caller hands it the batch that is returned.
    pub fn attempt(&mut self, cx: &mut Context, mut pending: Pending) -> &protocol::Batch {
        pending.batch.attempt = cx.next_attempt();
        if let Some(session) = &mut self.session {
            session.send(Message::Requests(
                pending.batch.attempt,
                pending.batch.refused,
                &pending.batch.commands,
            ));
            self.asked.get_or_insert((cx.awake, cx.awake));
        }
        if self.unanswered.is_empty() {
            self.waits_since = cx.awake;
        }
        self.unanswered.push_back(pending);
        &self.unanswered[self.unanswered.len() - 1].batch
    }

    /// The batch of this attempt, unless the attempt has been given up.
    pub fn take(&mut self, attempt: u64) -> Option<Pending> {
        if let Some(oldest) = self.unanswered.pop_front_if(|oldest| oldest.batch.attempt == attempt) {
            return Some(oldest);
        }
        let index = self.unanswered.binary_search_by_key(&attempt, |pending| pending.batch.attempt).ok()?;
        self.unanswered.remove(index)
    }

    /// Takes a datagram, and returns the replies in it. After an error the session must be given up.
    pub fn receive(
        &mut self,
        cx: &mut Context,
        now: Now,
        datagram @ (header, _): (&SessionHeader, &[u8]),
        replies: &mut Vec<(u64, Reply)>,
    ) -> Result<(), SessionEnd> {
        let Some(session) = self.session.as_mut().filter(|session| session.dial() == header.dial) else {
            return Ok(());
        };
        match (session.id(), header.session) {
            (None, None) => return Ok(()),
            (Some(ours), theirs) if theirs != Some(ours) => return Err(SessionEnd::Reset),
            _ => {}
        }
        let receipt = session.newest_receipt();
        let heartbeat = session.receive(now, datagram, |message| {
            match message {
                Message::Reply(attempt, reply) => {
                    self.waits_since = cx.awake;
                    replies.push((attempt, reply.with_results(Bytes::copy_from_slice)))
                }
                Message::Splits(news) => cx.note_splits(self.shard, tagged::decode::<SplitNews>(news)?),
                _ => return Err(Malformed("a replica sent a router what belongs between members")),
            }
            Ok(())
        });
        if let Some(heartbeat) = heartbeat.map_err(SessionEnd::Broken)? {
            (self.view, self.ledger_time) = (heartbeat.view.unwrap_or(self.view), heartbeat.ledger_time);
        }
        if header.is_padded() {
            self.trial.pass();
        }
        // A replica that no longer hears the router goes on sending, as its last replies were never acknowledged.
        if session.newest_receipt() > receipt || Bug::AnyDatagramIsAReply.is_planted() {
            (self.heard_at, self.asked) = (cx.awake, None);
        }
        Ok(())
    }

    /// Gives up the session and dials again. Returns the batches that it left unanswered.
    pub fn abandon(&mut self, cx: &mut Context) -> VecDeque<Pending> {
        if let Some(session) = &mut self.session {
            (*session, self.view.is_serving) = (dial(cx, self.shard), false);
            self.asked = Some((self.asked.map_or(cx.awake, |(first, _)| first), cx.awake));
            cx.counters.sessions_lost += 1;
        }
        std::mem::take(&mut self.unanswered)
    }

    /// Whether it has been heard since it was last asked, and ticks have nothing to do but ask again.
    pub fn is_quiet(&self) -> bool {
        self.asked.is_none() && self.session.as_ref().is_none_or(Session::is_quiet)
    }

    /// Starts the timeouts, when the first datagram is about to leave.
    pub fn open(&mut self, cx: &Context) {
        self.asked = self.asked.map(|_| (cx.awake, cx.awake));
    }

    /// Whether its clock has a vote, or may turn out to have one when it first replies. The shard's newest epoch
    /// must name it, since a node's router does not ask that node's peers, and so may have an old view of one.
    pub fn may_vote(&self, cx: &Context, is_named: bool) -> bool {
        let is_dialling = self.session.as_ref().is_some_and(|session| session.id().is_none());
        !self.is_silent(cx) && (is_dialling || (is_named && self.view.is_member))
    }

    /// Has every heartbeat say who sends most. If the first is lost, the next that is due will do.
    pub fn tell_senders(&mut self, senders: Option<TopSenders>) {
        if std::mem::replace(&mut self.top_senders, senders) != senders {
            self.session.iter_mut().for_each(Session::hurry);
        }
    }

    pub fn top_senders(&self) -> Option<TopSenders> {
        self.top_senders
    }

    /// Once a slot. An idle replica is asked for a sign of life when it has not been heard for `ping_every`.
    pub fn tick(&mut self, cx: &Context, ping_every: Duration) {
        let (is_paced, insists) = (cx.pace.rest > 0, self.is_time_to_insist(cx));
        let asks = insists || self.is_time_to_ask(cx, ping_every);
        let Some(session) = &mut self.session else { return };
        if asks {
            self.asked = Some((self.asked.map_or(cx.awake, |(first, _)| first), cx.awake));
        }
        if insists {
            self.insisted_at = cx.awake;
        }
        self.wait = if insists { Wait::Insistent } else { Wait::Asking };
        session.tick(if asks { self.wait } else { Wait::Idle });
        if asks && is_paced {
            session.hurry();
        }
    }

    fn is_time_to_ask(&self, cx: &Context, ping_every: Duration) -> bool {
        let rests = cx.pace.rest;
        // By then a replica has sent a receipt, if it has had no reply to send.
        let least = || {
            let receipt =
                cx.timing.slot * (cx.pace.receipt_of_batch + rests) + self.delay().unwrap_or_default() * 2;
            receipt.min(cx.no_reply() / 3)
        };
        match self.asked {
            _ if self.session.as_ref().is_some_and(Session::is_resting) => false,
            _ if rests == 0 && self.has_unanswered() => true,
            Some((_, last)) if self.is_silent(cx) => cx.since(last) >= cx.ping_again(),
            // Ordinary losses must not make a replica look silent.
            Some((first, last)) => rests == 0 || cx.since(last) >= least().max(last - first),
            None if self.has_unanswered() => {
                cx.since(self.heard_at) >= (self.heard_at - self.waits_since).min(cx.no_reply()).max(least())
            }
            None => cx.since(self.heard_at) >= ping_every,
        }
    }

    fn is_time_to_insist(&self, cx: &Context) -> bool {
        let Some((session, (first, _))) = self.session.as_ref().zip(self.asked) else { return false };
        // A replica that has never replied is more likely down than hidden by losses. A paced one is asked singly first.
        let (round_trip, latest) = (session.delay().unwrap_or_default() * 2, cx.no_reply() / 2);
        let is_prompt = session.id().is_some() && cx.pace.rest == 0;
        let patience = if is_prompt { latest.min(cx.timing.insist + round_trip) } else { latest };
        cx.since(first) > patience.max((self.insisted_at - first) * 2)
            && !self.is_silent(cx)
            && cx.may_insist()
            && !Bug::NeverInsist.is_planted()
    }

    /// After the router's own pause: gives the replica the whole timeout again.
    pub fn listen_afresh(&mut self, cx: &Context) {
        if !self.is_silent(cx) {
            self.asked.iter_mut().for_each(|(first, _)| *first = cx.awake);
        }
    }

    /// Replaces `out` with the next datagram for the replica, if there is one.
    pub fn poll_datagram(&mut self, cx: &Context, now: Now, out: &mut Vec<u8>) -> bool {
        let Some(session) = self.session.as_mut().filter(|session| session.has_output()) else {
            return false;
        };
        // An attempt is lost only if the replica has replied since, and has had the time to return it.
        if self.heard_at > self.tried_at + session.delay().unwrap_or_default() * 2 {
            let is_lost = self.trial.is_open();
            if self.trial.begin(cx.awake, &cx.timing) {
                self.trial.lose(is_lost.into());
                self.tried_at = cx.awake;
                session.pad_next();
            }
        }
        session.write(
            now,
            Side::Router(self.asked.map_or(Wait::Idle, |_| self.wait), self.top_senders, cx.time_for_pacers),
            cx.datagram_bytes.get(&self.node).copied().unwrap_or(MIN_DATAGRAM_BYTES),
            out,
        );
        true
    }
}

/// Why a session cannot go on.
pub enum SessionEnd {
    /// The replica no longer has it, as after a restart.
    Reset,
    Broken(Malformed),
}

fn dial(cx: &mut Context, shard: ShardId) -> Session {
    let window = session_window(cx.config.receive_buffer_bytes, cx.config.grid.shards.into());
    Session::new(shard, cx.next_dial(), None, window, cx.config.tuning.loss_bound)
        .paced(cx.pace, cx.pace.receipt_of_reply)
}
