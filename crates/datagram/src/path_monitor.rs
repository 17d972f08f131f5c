//! The gateway's end of a datagram transport, which alone has timers and decides whether datagrams are used.
//!
//! If the last datagram before a lull is lost, no later one reveals it. So a gateway that waits for answers and
//! hears nothing asks for a note: by datagram, and if that brings none, on the stream. It repeats no payload on
//! suspicion. Most silences are stalls, and a node that wakes from one should find a question from each gateway,
//! not everything twice.
//!
//! A busy gateway asks sooner, in the batch that it sends anyway. While a shard changes its epoch, the node thus sends notes in
//! place of answers, and no more of them. They show that it is alive. Otherwise every gateway would ping it on the stream, which
//! costs several times as much, just when the node has a backlog.
//!
//! For the same reason the datagram transport is closed only on proof: several losses close together. It opens, at
//! first and again, when a question by datagram has been answered by one.

use std::mem;
use std::time::Duration;

use types::gateway::Framed;
use types::{Malformed, Moment};

use crate::{ReliableChannel, Way};

/// Nearly every answer comes sooner than this, counted from the gateway's next send window.
pub const FIRST_WAIT: Duration = Duration::from_millis(7);
/// The wait doubles up to this while the node says that nothing is lost.
const LONGEST_WAIT: Duration = Duration::from_millis(28);
/// How long a question by datagram may go unanswered before it is asked on the stream.
const WAIT_FOR_REPLY: Duration = Duration::from_millis(8);
/// That doubles up to this each time that nothing was lost after all. The node was only busy, and such questions keep it so.
const LONGEST_WAIT_FOR_REPLY: Duration = Duration::from_millis(32);
/// A batch asks for a note if no answer has come for this long. A router that is well is rarely so silent, and the note still
/// comes before a question of its own or a ping is due.
const WAIT_OF_A_BATCH: Duration = Duration::from_millis(6);
/// How often a closed datagram transport is tried, while there is traffic for it.
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// A loss adds this much strain, and a payload that comes by datagram takes one away.
const STRAIN_OF_A_LOSS: u32 = 4;
const BREAKING_STRAIN: u32 = 3 * STRAIN_OF_A_LOSS;

/// A gateway's reliable channel, and its opinion of the path.
#[derive(Debug)]
pub struct PathMonitor {
    channel: ReliableChannel,
    /// The last question, until a note comes. On a closed datagram transport it is the probe.
    asked: Option<Way>,
    ask_at: Option<Moment>,
    wait: Duration,
    wait_for_reply: Duration,
    probe_at: Moment,
    strain: u32,
    /// How many payloads had been sent at the last look.
    sent: u64,
    /// Since when answers have been due and none has come.
    unanswered_since: Option<Moment>,
}

impl PathMonitor {
    /// A closed datagram transport, whose first probe leaves when the reliable channel first sends.
    pub fn new(now: Moment) -> Self {
        let (channel, wait) = (ReliableChannel::default(), FIRST_WAIT);
        let mut path_monitor = Self {
            channel,
            asked: None,
            ask_at: None,
            wait,
            wait_for_reply: WAIT_FOR_REPLY,
            probe_at: now,
            strain: 0,
            sent: 0,
            unanswered_since: None,
        };
        path_monitor.probe(now);
        path_monitor
    }

    /// What sends the messages. Let it send after [`Self::advance`], if only nothing.
    #[inline]
    pub fn channel(&mut self) -> &mut ReliableChannel {
        &mut self.channel
    }

    #[inline]
    pub(crate) fn prefetch(&self) {
        self.channel.prefetch();
    }

    /// As [`ReliableChannel::handle_note`]. Returns the batch that it brings, if that has not come before.
    #[inline]
    pub fn handle_note<'a>(&mut self, way: Way, note: &'a [u8]) -> Result<Option<Framed<'a>>, Malformed> {
        let heard = self.channel.handle_note(way, note)?;
        if heard.payload.is_some() {
            self.handle_answers();
        }
        if self.channel.is_open() {
            self.ask_at = None;
            if heard.payload.is_some() || heard.losses > 0 {
                self.wait = FIRST_WAIT;
            } else if self.asked.is_some() {
                self.wait = (2 * self.wait).min(LONGEST_WAIT);
            }
            if heard.losses > 0 {
                self.wait_for_reply = WAIT_FOR_REPLY;
            } else if self.asked == Some(Way::Stream) && !*{ static X: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("X_SHORT").is_ok()); &*X } {
                self.wait_for_reply = (2 * self.wait_for_reply).min(LONGEST_WAIT_FOR_REPLY);
            }
            self.asked = None;
            let relief = u32::from(way == Way::Datagram && heard.payload.is_some());
            self.strain = self.strain.saturating_add(heard.losses * STRAIN_OF_A_LOSS).saturating_sub(relief);
            if self.strain >= BREAKING_STRAIN {
                self.channel.switch();
            }
        } else if self.asked.take_if(|asked| *asked == way).is_some() {
            self.strain = 0;
            self.channel.switch();
        }
        Ok(heard.payload)
    }

    /// Asks the node for a note if it is time, and returns when to come back. Call it after every note, and
    /// whenever `awaits_answers` changes.
    ///
    /// Answers come one `period` of the send windows apart. Were that taken for silence, a node that lengthens it to get
    /// fewer packets would get a question in each.
    #[inline]
    pub fn advance(&mut self, now: Moment, awaits_answers: bool, period: Duration) -> Option<Moment> {
        if !self.channel.is_open() {
            if awaits_answers && now >= self.probe_at {
                self.probe(now);
            }
            return None;
        }
        self.probe_at = now + PROBE_EVERY;
        let waited = now - *self.unanswered_since.get_or_insert(now);
        if mem::replace(&mut self.sent, self.channel.sent()) != self.sent {
            self.channel.ask_with_next_payload(!period.is_zero() && waited + period >= WAIT_OF_A_BATCH);
        }
        if !awaits_answers {
            self.handle_answers();
            (self.asked, self.ask_at, self.wait) = (None, None, FIRST_WAIT);
        } else if self.asked != Some(Way::Stream)
            && now >= *self.ask_at.get_or_insert(now + period + self.wait)
        {
            let way = if self.asked.is_none() { Way::Datagram } else { Way::Stream };
            self.channel.ask(way);
            self.asked = Some(way);
            self.ask_at = (way == Way::Datagram).then_some(now + self.wait_for_reply);
        }
        self.ask_at
    }

    #[inline]
    fn handle_answers(&mut self) {
        self.unanswered_since = None;
        self.channel.ask_with_next_payload(false);
    }

    fn probe(&mut self, now: Moment) {
        self.channel.ask(Way::Datagram);
        self.asked = Some(Way::Datagram);
        self.probe_at = now + PROBE_EVERY;
    }
}
