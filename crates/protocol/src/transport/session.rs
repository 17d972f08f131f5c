//! A session: the reliable stream between one router and one replica.
//!
//! It is the same [`Link`] that joins two members, with two differences. A router's silence must delay nobody, so an
//! end sends only while it has something to send or to wait for. And either end may give the session up at any time,
//! since a router can always send a request again.
//!
//! Rule 13 lets a replica take each attempt at most once, or a late duplicate could apply a request that was reported
//! as refused. Within a session the stream sees to that. Across sessions, the *replica* chooses each session's ID, never
//! repeats one, and takes requests only under the current one:
//!
//! ```text
//! router                                       replica
//!   dial 7, no session ----------------------->  opens session 42 for this router, in place of any other
//!   <------------------------ dial 7, session 42
//!   dial 7, session 42, requests ------------->  takes them
//!   dial 6, session 41, requests (late) ------>  takes nothing
//!   <------------------------ dial 6, no session   (ignored; for dial 7 it would mean "dial again")
//! ```

use serde::{Deserialize, Serialize};
use types::planted::Bug;
use types::{
    Epoch, FirstMap, IdRoom, Incarnation, Malformed, Moment, ReplicaSet, ShardId, TopSenders, UnixTime,
};

use super::datagram::{Clocks, HEARTBEAT_OVERHEAD, Header, PIECE_OVERHEAD};
use super::link::{Link, LinkState, Message};
use super::{MIN_DATAGRAM_BYTES, SessionPace};
use crate::Now;
use crate::clock::{PeerClock, Reading, WINDOW};

/// No batch of requests or answers comes near this size.
const MAX_MESSAGE_BYTES: usize = 1 << 20;

/// A single pause can span only one of a router's round trips, as it asks again only when it runs.
const ROUND_TRIPS_TO_TRUST: u32 = 8;

/// Why a session is given up whose heartbeats arrive while its messages do not. It is no fault of either end.
pub const LONG_DATAGRAMS_LOST: Malformed =
    Malformed("a session's long datagrams keep being lost; lower `mtu`");

/// Names one try of a router to open a session. The router chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DialId(pub u64);

/// Names a session. The replica chooses it, and no two lives of a replica choose the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SessionId(pub u64);

/// The start of a datagram between a router and a replica.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SessionHeader {
    /// The shard that the router wants. A process may serve several, and may have left this one.
    pub shard: ShardId,
    /// The try that led to the session.
    pub dial: DialId,
    /// Absent from a router that is still dialing, and from a replica that no longer has the session.
    pub session: Option<SessionId>,
    /// Counts the sender's datagrams in this session, from 1.
    pub number: u64,
    /// Where the piece belongs in the stream.
    pub offset: u64,
    /// Present in the last datagram of those that are sent together.
    pub heartbeat: Option<SessionHeartbeat>,
}

/// Rule 13's decisions, apart from any state so that the model can check them.
impl SessionHeader {
    /// Whether a replica opens a session for this datagram, in place of the one that it has from the try `current`.
    pub fn opens_session(&self, current: Option<DialId>) -> bool {
        current != Some(self.dial) && (self.session.is_none() || Bug::TakeAnySession.is_planted())
    }

    /// Whether its piece is padding.
    pub fn is_padded(&self) -> bool {
        self.heartbeat.as_ref().is_some_and(|heartbeat| heartbeat.padding == Padding::Present)
    }

    /// Whether a replica hands it to its session of that try and ID.
    pub fn belongs_to(&self, dial: DialId, id: Option<SessionId>) -> bool {
        self.dial == dial && (self.session.is_none() || self.session == id)
    }
}

/// The state of one end of a session. The next heartbeat replaces it, so it is never sent again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SessionHeartbeat {
    /// The sender's end of the stream.
    pub link: LinkState,
    /// Whether the sender needs to hear from the receiver.
    pub wait: Wait,
    /// The sender's clocks.
    pub clocks: Clocks,
    /// What a replica knows of its shard.
    pub view: Option<ShardView>,
    /// Who has sent most through a router, if it uses this replica and the memory for IDs is nearly full.
    pub top_senders: Option<TopSenders>,
    /// Its part in a test of the path.
    pub padding: Padding,
    /// About the ledger time of a replica that closes slots. It follows the header, since version 17.
    #[serde(skip)]
    pub ledger_time: Option<UnixTime>,
}

/// A replica that misses a member has its routers show whether their longest datagrams reach it. If they do not, the fault
/// is at its own end. A router also [tries](super::Trial) the path unasked, so a replica returns a padded datagram for each that it gets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Padding {
    /// No test.
    #[default]
    None,
    /// The replica asks for a padded datagram.
    Wanted,
    /// This datagram's piece is padding.
    Present,
}

/// How much one end of a session needs to hear from the other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Wait {
    /// It waits for nothing.
    #[default]
    Idle,
    /// It asks for a heartbeat within a slot.
    Asking,
    /// It has long asked in vain. Its question and the reply each go K+1 times in a row, of which one must arrive.
    /// Otherwise losses within the bound, in both directions, could take K+1 replies to each of K+1 questions.
    Insistent,
}

/// What a replica tells routers, so that they need not ask the arbiter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardView {
    /// The newest epoch that it knows.
    pub epoch: Epoch,
    /// That epoch's members, without its witnesses.
    pub members: ReplicaSet,
    /// The home nodes whose places others have taken, and those others. A router need not ask the former any more.
    pub replacements: (ReplicaSet, ReplicaSet),
    /// Whether this very process is one of them, so that its slot clock has a vote.
    pub is_member: bool,
    /// Whether routers should send it new requests.
    pub is_serving: bool,
    /// A replica whose site the shard has left for being sick, if the routers of this one's site can take over.
    pub sick: Option<types::ReplicaId>,
    /// Which shard has each account, once it has seen a configuration.
    pub shard_map: Option<FirstMap>,
    /// How much space its ledger has for new IDs, unless that is plenty.
    pub id_room: Option<IdRoom>,
    /// Who has then sent most, through all routers.
    pub top_senders: Option<TopSenders>,
    /// About how long the farthest member makes a commit take. It follows the header with the ledger time, since version 17.
    #[serde(skip)]
    pub commit_millis: u8,
}

/// Which end of a session this is, and what that end tells the other.
#[derive(Clone, Copy, Debug)]
pub enum Side {
    /// It says whether it waits for answers or for a sign of life, who sends most, and how far the slot clock of a member in its process has come.
    Router(Wait, Option<TopSenders>, Option<UnixTime>),
    /// It gives its view of the shard and of the time, and may ask for padding.
    Replica(Wait, ShardView, Times, Padding),
}

/// What a replica tells routers of the time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Times {
    /// What its slot clock shows, if that is set.
    pub slots: Option<UnixTime>,
    /// About ledger time. Before version 17 the slot clock tells it.
    pub ledger: Option<UnixTime>,
}

/// One end of a session.
pub struct Session {
    shard: ShardId,
    dial: DialId,
    id: Option<SessionId>,
    link: Link,
    clock: PeerClock,
    clock_window_began: Moment,
    round_trips: u32,
    datagrams_sent: u64,
    newest_heartbeat: u64,
    /// The newest of its own heartbeats that is known to have arrived.
    newest_receipt: u64,
    loss_bound: u32,
    /// What the other end has asked for and not yet got.
    owed: Wait,
    /// What the last heartbeat asked for, if one has left since the last tick.
    asked: Option<Wait>,
    heartbeats_due: u32,
    owes_padding: bool,
    /// What the other end has space for.
    window: usize,
    /// How many more ticks pass before one can make an ordinary heartbeat due.
    rest: u32,
    /// The same for a heartbeat that would only say that a piece has arrived.
    receipt_due_in: Option<u32>,
    receipt_delay: u32,
    pace: SessionPace,
    ticks_since_heartbeat: u32,
}

impl Session {
    /// An end that lets the other have `window` bytes in flight. A router's end has no `id` until the replica replies.
    pub fn new(shard: ShardId, dial: DialId, id: Option<SessionId>, window: usize, loss_bound: u32) -> Self {
        Self {
            shard,
            dial,
            id,
            link: Link::new(window, loss_bound),
            clock: PeerClock::UNKNOWN,
            clock_window_began: Moment(0),
            round_trips: 0,
            datagrams_sent: 0,
            newest_heartbeat: 0,
            newest_receipt: 0,
            loss_bound,
            owed: Wait::Idle,
            asked: None,
            heartbeats_due: 1,
            owes_padding: false,
            window,
            rest: 0,
            pace: SessionPace::default(),
            receipt_due_in: None,
            receipt_delay: 0,
            ticks_since_heartbeat: 0,
        }
    }

    /// The same end at this `pace`, of which it keeps its receipts back for `receipt_delay`.
    #[must_use]
    pub fn paced(self, pace: SessionPace, receipt_delay: u32) -> Self {
        Self { pace, receipt_delay, ..self }
    }

    /// The try that led to it.
    pub fn dial(&self) -> DialId {
        self.dial
    }

    /// Its ID, once it is open.
    pub fn id(&self) -> Option<SessionId> {
        self.id
    }

    /// The other end's slot clock, once a round trip has been timed.
    pub fn slot_clock(&self) -> Option<Reading> {
        self.clock.slot_clock()
    }

    /// The shortest time that a datagram takes one way, if that is known.
    pub fn delay(&self) -> Option<std::time::Duration> {
        self.clock.delay()
    }

    /// Rises whenever the other end says that a newer heartbeat has reached it.
    pub fn newest_receipt(&self) -> u64 {
        self.newest_receipt
    }

    /// Queues a message. The session must be open, so that nothing is ever sent under two IDs.
    pub fn send(&mut self, message: Message<'_>) {
        assert!(self.id.is_some(), "a message belongs to one session (Rule 13)");
        self.link.send(message);
    }

    /// Takes a datagram of this session, and hands over the messages that it completes. Returns its heartbeat if that is
    /// the newest so far. After an error the session must be given up.
    pub fn receive<'h>(
        &mut self,
        now: Now,
        (header, piece): (&'h SessionHeader, &[u8]),
        mut handle: impl FnMut(Message<'_>) -> Result<(), Malformed>,
    ) -> Result<Option<&'h SessionHeartbeat>, Malformed> {
        self.id = self.id.or(header.session);
        if header.session == self.id && !header.is_padded() {
            self.link.handle_piece(header.offset, piece)?;
        }
        let newest = header.heartbeat.as_ref().filter(|_| header.number > self.newest_heartbeat);
        if let Some(heartbeat) = newest {
            (self.newest_heartbeat, self.newest_receipt) = (header.number, heartbeat.link.as_of());

            let is_plain = (heartbeat.wait, heartbeat.padding) == (Wait::Asking, Padding::None);
            if is_plain && !piece.is_empty() && self.receipt_delay > 0 {
                self.receipt_due_in.get_or_insert(self.receipt_delay);
            } else {
                self.owed = self.owed.max(heartbeat.wait);
            }
            self.owes_padding |= heartbeat.padding == Padding::Wanted;
            self.handle_clocks(now, &heartbeat.clocks);
            self.link.handle_state(now.monotonic, header.number, &heartbeat.link)?;
        }
        let mut verdict = Ok(());
        self.link.deliver(|message| verdict = verdict.and_then(|()| handle(message)))?;
        if self.link.undelivered_bytes() > MAX_MESSAGE_BYTES {
            return Err(Malformed("a message of a session is too long"));
        }
        if self.link.take_doubt() {
            return Err(LONG_DATAGRAMS_LOST);
        }
        verdict.map(|()| newest)
    }

    fn handle_clocks(&mut self, now: Now, clocks: &Clocks) {
        if now.monotonic - self.clock_window_began >= WINDOW {
            self.clock_window_began = now.monotonic;
            self.clock.forget_old_delays();
        }
        let is_timed = self.clock.handle_reading(Incarnation(self.dial.0), now, clocks);
        self.round_trips = self.round_trips.saturating_add(is_timed.into());
        if self.round_trips >= ROUND_TRIPS_TO_TRUST {
            self.clock.trust_delay();
        }
    }

    /// Once a slot. A heartbeat falls due if this end waits and has not said so since the last call, or if it owes one
    /// and none has left since then.
    pub fn tick(&mut self, wait: Wait) {
        self.ticks_since_heartbeat = self.ticks_since_heartbeat.saturating_add(1);
        if self.receipt_due_in == Some(0) {
            self.owed = self.owed.max(Wait::Asking);
        }
        self.receipt_due_in = self.receipt_due_in.and_then(|ticks| ticks.checked_sub(1));
        let lacks_receipt = self.ticks_since_heartbeat > 2 * self.pace.receipt_of_reply && !self.is_settled();
        if self.rest > 0 && wait.max(self.owed) < Wait::Insistent {
            self.rest -= 1;
            return;
        }
        let (asked, owed) = (self.asked.take(), std::mem::take(&mut self.owed));
        if wait.max(owed) == Wait::Insistent {
            self.heartbeats_due = self.loss_bound + 1;
        } else if asked.map_or(wait.max(owed) > Wait::Idle || lacks_receipt, |asked| wait > asked) {
            self.hurry();
        } else {
            self.owed = owed;
        }
    }

    /// Whether it is paced, and has only just sent a heartbeat.
    pub fn is_resting(&self) -> bool {
        self.rest > 0
    }

    /// Makes a heartbeat due at once.
    pub fn hurry(&mut self) {
        self.heartbeats_due = self.heartbeats_due.max(1);
    }

    /// Has a padded datagram go before the next that is due.
    pub fn pad_next(&mut self) {
        self.owes_padding = true;
    }

    /// How much of what was sent is not known to have arrived.
    pub fn unreceived_bytes(&self) -> usize {
        self.link.unreceived_bytes()
    }

    /// Whether all that was sent has arrived, in both directions.
    pub fn is_settled(&self) -> bool {
        self.link.is_settled()
    }

    /// Whether [`tick`](Self::tick) has nothing to do until a datagram arrives, or this end has something to send or to ask.
    pub fn is_quiet(&self) -> bool {
        let owes_nothing = self.owed == Wait::Idle && self.receipt_due_in.is_none();
        self.asked.is_none() && owes_nothing && self.is_settled() && !self.has_output()
    }

    /// Whether [`write`](Self::write) has a datagram to give.
    pub fn has_output(&self) -> bool {
        self.heartbeats_due > 0 || self.link.has_urgent_messages()
    }

    /// Replaces `out` with the next datagram, of at most `size` bytes.
    pub fn write(&mut self, now: Now, side: Side, size: usize, out: &mut Vec<u8>) {
        self.datagrams_sent += 1;
        if std::mem::take(&mut self.owes_padding) {
            return self.write_padding(now, side, size, out);
        }
        let piece = self.link.next_piece(now.monotonic, self.datagrams_sent, size - PIECE_OVERHEAD);
        let has_space_for_heartbeat =
            piece.range.end - piece.range.start <= (size - HEARTBEAT_OVERHEAD) as u64;
        let is_last = has_space_for_heartbeat && !self.link.has_more_to_send();
        self.heartbeats_due = self.heartbeats_due.max(1) - u32::from(is_last);
        let heartbeat = is_last.then(|| self.heartbeat(now, side));
        self.header(side, piece.range.start, heartbeat).encode(self.link.bytes_of(&piece), out);
    }

    /// It goes before what is due, and not in its place, so that the session goes on if it is lost.
    fn write_padding(&mut self, now: Now, side: Side, size: usize, out: &mut Vec<u8>) {
        let heartbeat = SessionHeartbeat { padding: Padding::Present, ..self.heartbeat(now, side) };
        let size = size.min(self.window).max(MIN_DATAGRAM_BYTES);
        self.header(side, 0, Some(heartbeat)).encode_padded(size, out);
    }

    fn header(&self, side: Side, offset: u64, heartbeat: Option<SessionHeartbeat>) -> Header {
        let Self { shard, dial, id: session, datagrams_sent: number, .. } = *self;
        let header = SessionHeader { shard, dial, session, number, offset, heartbeat };
        match side {
            Side::Router(..) => Header::ToReplica(header),
            Side::Replica(..) => Header::ToRouter(header),
        }
    }

    fn heartbeat(&mut self, now: Now, side: Side) -> SessionHeartbeat {
        let (wait, view, time, padding, top_senders) = match side {
            Side::Router(wait, top_senders, slots) => {
                (wait, None, Times { slots, ledger: None }, Padding::None, top_senders)
            }
            Side::Replica(wait, view, time, padding) => (wait, Some(view), time, padding, None),
        };
        let wait = if self.is_settled() { wait } else { wait.max(Wait::Asking) };
        (self.asked, self.rest) = (Some(wait), self.pace.rest);
        (self.receipt_due_in, self.ticks_since_heartbeat) = (None, 0);
        if self.owed == Wait::Asking {
            self.owed = Wait::Idle;
        }
        let lag = self.clock.lag().map(|lag| (Incarnation(self.dial.0), lag));
        SessionHeartbeat {
            wait,
            link: self.link.state(),
            clocks: Clocks {
                steady_lag: None,
                monotonic: now.monotonic,
                wall: now.wall,
                steered: time.slots,
                reading: time.slots.unwrap_or_default(),
                lag,
            },
            view,
            top_senders,
            padding,
            ledger_time: time.ledger,
        }
    }
}
