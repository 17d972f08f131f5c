//! Telling a node that is slow to reach from a cluster that is slow to decide.
//!
//! Late answers alone say nothing: every request waits for its shard's replicas and their disks, and moving would
//! only add to the work. A pong waits for none of that. So a late answer makes the gateway send a ping, and only
//! the ping's delay counts against the node. While answers are prompt, this costs no packet.
//!
//! One late pong is a pause, which is over by the time that it is seen. A node *lags* if it is heard while its ping
//! is overdue, and a whole timeout later a ping is still, or again, overdue. Even then it is *shunned* only if
//! another node has meanwhile answered a later ping promptly. If all are slow, or the gateway itself is, it stays.
//!
//! A link may be slow only while it is used. So a node is shunned for longer each time, and for a time that is partly
//! random, so that its gateways come back one by one.

use std::time::Duration;

use rand::Rng;
use types::Moment;
use types::gateway::Tag;

/// A cluster that is slow for long gets no more than one ping from each gateway in this time.
const PING_GAP: Duration = Duration::from_millis(250);
/// A prompt pong takes at most this fraction of the time that makes one overdue.
const PROMPT_DIVISOR: u32 = 4;
const FIRST_SHUNNING: Duration = Duration::from_secs(1);
const LONGEST_SHUNNING: Duration = Duration::from_secs(16);
/// A node that has been in use again for this long starts afresh.
const FORGIVEN_AFTER: Duration = Duration::from_secs(30);

/// The delays of one connection.
#[derive(Debug)]
pub struct Lag {
    timeout: Duration,
    /// The one request that is being timed, and when it was sent.
    sample: Option<(Tag, Moment)>,
    ping: Ping,
    /// When the node was first heard while a ping was overdue, unless a pong has come in time since.
    since: Option<Moment>,
    /// The least time that a pong has taken.
    round_trip: Option<Duration>,
}

/// The last ping. A pong does not say which ping it is for, so there is one at a time.
#[derive(Clone, Copy, Debug)]
enum Ping {
    Never,
    Awaited { sent: Moment },
    Answered { sent: Moment, was_prompt: bool },
}

impl Lag {
    pub fn new(timeout: Duration) -> Self {
        Self { timeout, sample: None, ping: Ping::Never, since: None, round_trip: None }
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trip.unwrap_or_default()
    }

    pub fn knows_round_trip(&self) -> bool {
        self.round_trip.is_some()
    }

    pub fn awaits_pong(&self) -> bool {
        matches!(self.ping, Ping::Awaited { .. })
    }

    /// When the ping was sent that waits for its pong.
    pub fn awaited_ping(&self) -> Option<Moment> {
        if let Ping::Awaited { sent } = self.ping { Some(sent) } else { None }
    }

    pub fn handle_request(&mut self, now: Moment, tag: Tag) {
        self.sample.get_or_insert((tag, now));
    }

    pub fn handle_answer(&mut self, now: Moment, tag: Tag) {
        self.sample.take_if(|(timed, sent)| *timed == tag && now - *sent < self.timeout);
    }

    pub fn handle_ping(&mut self, now: Moment) {
        self.ping = Ping::Awaited { sent: now };
    }

    /// Returns whether it was prompt.
    pub fn handle_pong(&mut self, now: Moment) -> bool {
        let Ping::Awaited { sent } = self.ping else { return false };
        self.round_trip = Some(self.round_trip.unwrap_or(Duration::MAX).min(now - sent));
        let was_prompt = now - sent <= self.timeout / PROMPT_DIVISOR;
        self.since = self.overdue_ping(now).map(|_| self.since.unwrap_or(now));
        self.ping = Ping::Answered { sent, was_prompt };
        was_prompt
    }

    /// Notes that the node has been heard, and returns whether to ping it.
    pub fn handle_message(&mut self, now: Moment) -> bool {
        let is_late = self.sample.take_if(|(_, sent)| now - *sent >= self.timeout).is_some();
        if self.overdue_ping(now).is_some() {
            self.since.get_or_insert(now);
        }
        match self.ping {
            Ping::Never => is_late,
            Ping::Awaited { .. } => false,
            Ping::Answered { sent, .. } => self.since.is_some() || (is_late && now - sent >= PING_GAP),
        }
    }

    /// If the node lags, when its overdue ping was sent.
    pub fn lagging_ping(&self, now: Moment) -> Option<Moment> {
        self.since.filter(|&since| now - since >= self.timeout).and_then(|_| self.overdue_ping(now))
    }

    /// Whether a ping sent after `moment` got a prompt pong. `None` if none has been answered.
    pub fn was_prompt_after(&self, moment: Moment) -> Option<bool> {
        match self.ping {
            Ping::Answered { sent, was_prompt } if sent > moment => Some(was_prompt),
            _ => None,
        }
    }

    fn overdue_ping(&self, now: Moment) -> Option<Moment> {
        match self.ping {
            Ping::Awaited { sent } if now - sent >= self.timeout => Some(sent),
            _ => None,
        }
    }
}

/// Whether a node is passed over for lagging. It outlasts a connection.
#[derive(Debug, Default)]
pub struct Shunning {
    is_on: bool,
    until: Moment,
    span: Duration,
}

impl Shunning {
    pub fn is_on(&self) -> bool {
        self.is_on
    }

    pub fn begin(&mut self, now: Moment, random: &mut impl Rng) {
        let last = if now - self.until < FORGIVEN_AFTER { self.span } else { Duration::ZERO };
        self.span = (last * 2).clamp(FIRST_SHUNNING, LONGEST_SHUNNING);
        (self.is_on, self.until) = (true, now + random.random_range(self.span..self.span * 2));
    }

    /// Only a prompt pong ends it, so that no request is spent on finding out.
    pub fn handle_prompt_pong(&mut self, now: Moment) {
        if self.is_on && now >= self.until {
            (self.is_on, self.until) = (false, now);
        }
    }
}
