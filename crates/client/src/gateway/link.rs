//! A gateway's connection to one node, and its opinion of that node.
//!
//! Silence is counted in strikes, not read off the clock. A gateway that was itself paused wakes to find
//! that it has heard nothing for ages; that is one strike, and the node has the rest of them to answer a ping.
//!
//! The first strike follows the node's usual silences, and brings a ping. The next two follow the time that its pongs usually take,
//! which a slow shard does not lengthen. So on a quiet network a node is *suspected* after a fifth of the
//! gateway's patience, or a few milliseconds later with send windows. That counts only if another node can take over. After all of its patience the node is *silent*.
//!
//! Until then a *question* by datagram stands in for each ping, if the driver can send one, and anything that comes is its reply. A
//! ping on the stream costs a router several times as much. The pings of a thousand gateways would keep it silent for long enough to
//! bring the next thousand.
//!
//! A node that is left loses its new requests to the standby at once, but keeps its connection for a while. Most
//! silences are pauses, and thousands of gateways redialling is the last thing that a waking node needs.

use std::mem;
use std::time::Duration;

use datagram::FIRST_WAIT;
use rand::Rng;
use types::gateway::{Inbox, MAX_MESSAGE_BYTES, Outbox, Tag, ToGateway, ToNode, VERSION};
use types::{ClusterId, Malformed, Moment, NodeId, Patience, Request};

use super::ConnectionId;
use super::backoff::Backoff;
use super::lag::{Lag, Shunning};
use super::links::LinkId;
use super::requests::Requests;
use crate::Trouble;

/// This many strikes make up the gateway's timeout, `patience`.
const STRIKES: u32 = 4;
/// With this many a node is in doubt: it has let a ping go unanswered.
const STRIKES_OF_DOUBT: u32 = STRIKES / 2;
/// With this many it is suspected.
const STRIKES_OF_SUSPICION: u32 = STRIKES - 1;
/// That takes this many times the longest silence that is usual, so a ping half-way through is rare.
const JITTER_MARGIN: u32 = 2;
/// How often a connection with nothing to wait for is tested.
const IDLE_PING: Duration = Duration::from_secs(1);
/// How long a connection is kept for a node that has not greeted, or is out of strikes.
const HANG_UP_AFTER: Duration = Duration::from_secs(2);
/// Beyond this backlog requests stay queued, where they can still expire as refused or go elsewhere.
const MAX_UNSENT_BYTES: usize = 2 * MAX_MESSAGE_BYTES;

/// The shortest silence after which a gateway with this `patience` suspects a node.
pub fn least_patience(patience: Duration) -> Duration {
    patience / 5
}

#[derive(Debug)]
pub struct Link {
    /// The open connection's name, or the last one's.
    id: ConnectionId,
    patience: Duration,
    state: State,
    /// When a closed link may be dialled, or an open one is next checked for silence.
    due: Moment,
    inbox: Inbox,
    outbox: Outbox,
    backoff: Backoff,
    shunning: Shunning,
    closed_for: Option<Trouble>,
}

#[derive(Debug)]
enum State {
    Closed,
    Greeting,
    Ready(Session),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Probe {
    Question,
    Ping,
}

#[derive(Debug)]
struct Session {
    serving: bool,
    unanswered: usize,
    lag: Lag,
    strikes: u32,
    /// Since when a message has been due and none has come.
    quiet_since: Moment,
    silences: Patience,
    /// It has none until a pong has come, and steady traffic does not touch it.
    pongs: Option<Box<Patience>>,
    /// Whether a pong has come and no answer since. The node is then waiting for its shard, and more pings would only load it.
    is_stalled: bool,
    /// Whether requests were unanswered when the last ping left. The pong to any other ping says nothing of them.
    was_pinged_for_answers: bool,
    /// When the driver took the first of the questions that nothing has followed yet.
    asked_at: Option<Moment>,
    /// Since when a question has waited for the driver. It becomes a ping unless the driver takes it.
    question: Option<Moment>,
    period: Duration,
    first_send_window: Moment,
}

impl Session {
    fn new(patience: Duration) -> Self {
        let (lag, period, first_send_window) = (Lag::new(patience), Duration::ZERO, Moment::default());
        let (quiet_since, silences) = Default::default();
        Self {
            serving: false,
            unanswered: 0,
            lag,
            strikes: 0,
            quiet_since,
            silences,
            pongs: None,
            is_stalled: false,
            was_pinged_for_answers: false,
            asked_at: None,
            question: None,
            period,
            first_send_window,
        }
    }

    /// The time from the last strike to the next.
    fn next_strike(&self, patience: Duration) -> Duration {
        let even = patience / STRIKES;
        let suspicion = self.silences.limit(JITTER_MARGIN, least_patience(patience)..=patience - even);
        let first = even.min(suspicion / JITTER_MARGIN);
        let for_pong = || match &self.pongs {
            Some(pongs) => {
                pongs.limit(JITTER_MARGIN, least_patience(patience) / JITTER_MARGIN..=suspicion - first)
            }
            None => suspicion - first,
        };
        // By then a batch has asked for a sign of life, which costs the node much less than a ping.
        let after_batch = if self.period.is_zero() { Duration::ZERO } else { FIRST_WAIT + self.period };
        let to_ping = after_batch.clamp(first, even);
        match self.strikes {
            0 if self.is_stalled || !self.serving => even,
            0 => to_ping,
            1..STRIKES_OF_SUSPICION => for_pong() / (STRIKES_OF_SUSPICION - 1),
            STRIKES_OF_SUSPICION => patience - to_ping - for_pong() + self.lag.round_trip(),
            _ => HANG_UP_AFTER,
        }
    }

    fn expects_message(&self) -> bool {
        self.unanswered > 0 || self.lag.awaits_pong() || self.asked_at.or(self.question).is_some()
    }

    /// Only a ping measures the round trip, keeps an idle stream open, and gets through where datagrams do not.
    fn probe_for_silence(&self) -> Probe {
        let may_ask = (1..STRIKES).contains(&self.strikes) && self.lag.knows_round_trip() && !*{ static X: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("X_PINGS").is_ok()); &*X };
        if may_ask { Probe::Question } else { Probe::Ping }
    }

    fn send_ping(&mut self, now: Moment, outbox: &mut Outbox) {
        self.lag.handle_ping(now);
        net::trace::add(1, 1);
        ToNode::Ping.encode(outbox);
    }

    /// Takes the reply to a ping or a question that was `sent` then.
    fn handle_reply(&mut self, now: Moment, sent: Option<Moment>) {
        self.is_stalled = self.was_pinged_for_answers && self.unanswered > 0;
        if let Some(sent) = sent {
            self.pongs.get_or_insert_default().observe(now, now - sent);
        }
    }
}

impl Link {
    pub fn new(node: NodeId, serial: u64, patience: Duration) -> Self {
        Self {
            id: ConnectionId { node, serial },
            patience,
            state: State::Closed,
            due: Moment::default(),
            inbox: Inbox::default(),
            outbox: Outbox::default(),
            backoff: Backoff::default(),
            shunning: Shunning::default(),
            closed_for: None,
        }
    }

    /// Opens the link, unless it is still backing off.
    pub fn dial(&mut self, now: Moment, cluster: ClusterId) -> Option<ConnectionId> {
        if now < self.due {
            return None;
        }
        net::trace::add(8, 1);
        self.id.serial += 1;
        self.state = State::Greeting;
        self.due = now + HANG_UP_AFTER;
        ToNode::Hello { version: VERSION, cluster }.encode(&mut self.outbox);
        Some(self.id)
    }

    pub fn close(&mut self, now: Moment, trouble: Option<Trouble>, random: &mut impl Rng) -> ConnectionId {
        net::trace::add(6, 1);
        self.closed_for = trouble.or_else(|| self.trouble());
        self.state = State::Closed;
        self.due = now + self.backoff.next_wait(random);
        self.inbox = Inbox::default();
        self.outbox = Outbox::default();
        self.id
    }

    /// Takes bytes from the node, and passes on the answers among them to `requests`, which know this link as `me`.
    pub fn receive<T>(
        &mut self,
        now: Moment,
        me: LinkId,
        bytes: &[u8],
        requests: &mut Requests<T>,
    ) -> Result<(), Trouble> {
        if let State::Ready(session) = &mut self.state
            && session.expects_message()
        {
            session.silences.observe(now, now - mem::replace(&mut session.quiet_since, now));
            session.question = None;
            if let asked_at @ Some(_) = session.asked_at.take() {
                session.handle_reply(now, asked_at);
            }
        }
        let mut inbox = mem::take(&mut self.inbox);
        inbox
            .receive(bytes, |message| self.handle_message(now, me, ToGateway::decode(message)?, requests))?;
        self.inbox = inbox;
        if let State::Ready(session) = &mut self.state {
            session.strikes = 0;
            self.due =
                now + if session.expects_message() { session.next_strike(self.patience) } else { IDLE_PING };
            if session.lag.handle_message(now) && !self.shunning.is_on() {
                self.probe(now, Probe::Ping);
            }
        }
        Ok(())
    }

    fn handle_message<T>(
        &mut self,
        now: Moment,
        me: LinkId,
        message: ToGateway<'_>,
        requests: &mut Requests<T>,
    ) -> Result<(), Trouble> {
        match (message, &mut self.state) {
            (ToGateway::Goodbye { reason, text }, _) => {
                return Err(Trouble::Goodbye { reason, text: text.to_owned() });
            }
            (ToGateway::Welcome(node), _) if node != self.id.node.0 as u8 => {
                return Err(Trouble::WrongNode(node));
            }
            (ToGateway::Welcome(_), State::Greeting) => {
                self.state = State::Ready(Session::new(self.patience))
            }
            (ToGateway::Answers(answers), State::Ready(session)) => {
                answers.clone().for_each(|(tag, _)| requests.prefetch(tag));
                for (tag, answer) in answers {
                    requests.handle_answer(now, (me, self.id.node), tag, answer)?;
                    session.unanswered -= 1;
                    session.lag.handle_answer(now, tag);
                }
                session.is_stalled = false;
                // Only use proves a link: a node that greets and then fails must not be redialled at speed.
                self.backoff = Backoff::default();
            }
            (ToGateway::Pong, State::Ready(session)) => {
                self.backoff = Backoff::default();
                session.handle_reply(now, session.lag.awaited_ping());
                if session.lag.handle_pong(now) {
                    self.shunning.handle_prompt_pong(now);
                }
            }
            (ToGateway::Serving(serving), State::Ready(session)) => session.serving = serving,
            (ToGateway::SendWindow { period, first_in }, State::Ready(session)) => {
                session.period = period;
                session.first_send_window = now + first_in;
            }
            _ => return Err(Malformed("a welcome must come first, and once").into()),
        }
        Ok(())
    }

    /// Pings an open link that has been quiet, and counts its silence. An error says to close it.
    pub fn watch(&mut self, now: Moment) -> Result<(), Trouble> {
        if now < self.due {
            return Ok(());
        }
        let session = match &mut self.state {
            State::Ready(session) if session.strikes < STRIKES => session,
            _ => return Err(Trouble::Silent),
        };
        session.strikes += u32::from(session.expects_message());
        let probe = session.probe_for_silence();
        self.probe(now, probe);
        Ok(())
    }

    /// Pings a node that may have failed together with one that is in doubt, and gives it only as long as that has left.
    pub fn share_doubt(&mut self, now: Moment) {
        if let State::Ready(session) = &mut self.state
            && session.strikes < STRIKES_OF_DOUBT
        {
            session.strikes = STRIKES_OF_DOUBT;
            let probe = session.probe_for_silence();
            self.probe(now, probe);
        }
    }

    /// If the node lags and is not shunned yet, when its overdue ping was sent.
    pub fn lagging_ping(&self, now: Moment) -> Option<Moment> {
        self.session()?.lag.lagging_ping(now).filter(|_| !self.is_shunned())
    }

    /// Whether this node has promptly answered a ping sent after `moment`. It is pinged if it has had none.
    pub fn overtakes(&mut self, now: Moment, moment: Moment) -> bool {
        let Some(Session { lag, .. }) = self.session() else { return false };
        let was_prompt = lag.was_prompt_after(moment);
        if was_prompt.is_none() && !lag.awaits_pong() {
            self.probe(now, Probe::Ping);
        }
        was_prompt == Some(true)
    }

    pub fn shun(&mut self, now: Moment, random: &mut impl Rng) {
        self.shunning.begin(now, random);
    }

    pub fn is_shunned(&self) -> bool {
        self.shunning.is_on()
    }

    fn probe(&mut self, now: Moment, probe: Probe) {
        let State::Ready(session) = &mut self.state else { panic!("only a node that has greeted is pinged") };
        if !session.expects_message() {
            session.quiet_since = now;
        }
        if !session.lag.awaits_pong() {
            session.was_pinged_for_answers = session.unanswered > 0;
            session.question = (probe == Probe::Question).then_some(now);
            if session.question.is_none() {
                session.send_ping(now, &mut self.outbox);
            }
        }
        self.due = now + session.next_strike(self.patience);
    }

    pub fn send(&mut self, now: Moment, tag: Tag, request: &Request<'_>) {
        let State::Ready(session) = &mut self.state else { panic!("requests go only to a usable link") };
        if !session.expects_message() {
            (session.quiet_since, self.due) = (now, now + session.next_strike(self.patience));
        }
        session.unanswered += 1;
        session.lag.handle_request(now, tag);
        self.outbox.push(tag, request);
    }

    #[inline]
    pub fn prefetch_outbox(&self) {
        self.outbox.prefetch();
    }

    pub fn offer_question(&mut self, ask: &mut impl FnMut(ConnectionId) -> bool) {
        if let State::Ready(session) = &mut self.state
            && let Some(at) = session.question.take_if(|_| ask(self.id))
        {
            session.asked_at.get_or_insert(at);
        }
    }

    pub fn offer_output(&mut self, write: &mut impl FnMut(ConnectionId, &[u8]) -> usize) {
        if let State::Ready(session) = &mut self.state
            && let Some(at) = session.question.take()
        {
            session.send_ping(at, &mut self.outbox);
        }
        if !self.outbox.unsent().is_empty() {
            let written = write(self.id, self.outbox.unsent());
            self.outbox.mark_sent(written);
        }
    }

    /// The first moment from `now` on at which the node wants requests.
    pub fn next_send_window(&self, now: Moment) -> Moment {
        let Some(session) = self.session().filter(|session| !session.period.is_zero()) else { return now };
        let period = session.period.as_nanos() as u64;
        let since_first = now.0.saturating_sub(session.first_send_window.0);
        Moment(session.first_send_window.0 + since_first.next_multiple_of(period))
    }

    pub fn period(&self) -> Duration {
        self.session().map_or(Duration::ZERO, |session| session.period)
    }

    pub fn next_deadline(&self) -> Moment {
        self.due
    }

    pub fn node(&self) -> NodeId {
        self.id.node
    }

    pub fn serial(&self) -> u64 {
        self.id.serial
    }

    pub fn connection(&self) -> Option<ConnectionId> {
        (!matches!(self.state, State::Closed)).then_some(self.id)
    }

    pub fn is_greeting(&self) -> bool {
        matches!(self.state, State::Greeting)
    }

    pub fn is_usable(&self) -> bool {
        self.session().is_some_and(|session| session.serving && session.strikes < STRIKES)
    }

    pub fn is_silent(&self) -> bool {
        self.session().is_some_and(|session| session.strikes >= STRIKES)
    }

    pub fn is_suspected(&self) -> bool {
        self.session().is_some_and(|session| session.strikes >= STRIKES_OF_SUSPICION)
    }

    pub fn is_in_doubt(&self) -> bool {
        self.session().is_some_and(|session| session.strikes >= STRIKES_OF_DOUBT)
    }

    pub fn has_space(&self) -> bool {
        self.outbox.unsent().len() < MAX_UNSENT_BYTES
    }

    pub fn unanswered(&self) -> usize {
        self.session().map_or(0, |session| session.unanswered)
    }

    pub fn trouble(&self) -> Option<Trouble> {
        match self.session() {
            None => self.closed_for.clone(),
            Some(_) if self.is_suspected() => Some(Trouble::Silent),
            Some(session) if !session.serving => Some(Trouble::NotServing),
            Some(_) => self.is_shunned().then_some(Trouble::Slow),
        }
    }

    fn session(&self) -> Option<&Session> {
        match &self.state {
            State::Ready(session) => Some(session),
            State::Closed | State::Greeting => None,
        }
    }
}
