//! The node's half of the talk with one gateway. It does no I/O.

use std::mem;
use std::time::Duration;

use trust::Role;
use wire::gateway::{Batch, Inbox, Outbox, Reason, Tag, ToGateway, ToNode, VERSION};
use wire::{Answer, ClusterId, Malformed, Moment, Outcome, Request};

use crate::handoff::{Giver, Origin};
use crate::lane::Lane;
use crate::turns::Phase;

/// With this much unsent, the gateway's requests are left in its socket until it has read some answers.
const PAUSE_AT_BYTES: usize = 256 << 10;
/// Answers to requests that were already taken can grow the backlog further, up to this.
const MAX_UNSENT_BYTES: usize = 64 << 20;

/// Why the door ends a connection.
#[derive(Debug)]
pub struct Goodbye {
    pub reason: Reason,
    pub text: String,
}

impl From<Malformed> for Goodbye {
    fn from(malformed: Malformed) -> Self {
        Self { reason: Reason::MALFORMED, text: malformed.to_string() }
    }
}

impl Goodbye {
    pub fn encode(&self, out: &mut Outbox) {
        ToGateway::Goodbye { reason: self.reason, text: &self.text }.encode(out);
    }
}

#[derive(Debug)]
pub struct Connection {
    keeper: u8,
    seat: usize,
    role: Role,
    phase: Phase,
    opened: Moment,
    is_greeted: bool,
    /// Requests that the core has yet to answer.
    held: usize,
    owes_pong: bool,
    told_serving: bool,
    told_period: Duration,
    /// Since when the socket has had no room for what waits.
    blocked_since: Option<Moment>,
    inbox: Inbox,
    outbox: Outbox,
}

impl Connection {
    pub fn new(keeper: u8, seat: usize, role: Role, phase: Phase, now: Moment) -> Self {
        Self {
            keeper,
            seat,
            role,
            phase,
            opened: now,
            is_greeted: false,
            held: 0,
            owes_pong: false,
            told_serving: false,
            told_period: Duration::ZERO,
            blocked_since: None,
            inbox: Inbox::default(),
            outbox: Outbox::default(),
        }
    }

    pub fn held(&self) -> usize {
        self.held
    }

    pub fn takes_input(&self) -> bool {
        self.outbox.unsent().len() < PAUSE_AT_BYTES
    }

    pub fn handle_bytes(&mut self, bytes: &[u8], lane: &Lane, core: &mut Giver) -> Result<(), Goodbye> {
        let mut inbox = mem::take(&mut self.inbox);
        inbox.receive(bytes, |message| self.handle_message(ToNode::decode(message)?, lane, core))?;
        self.inbox = inbox;
        Ok(())
    }

    pub fn handle_answer(&mut self, tag: Tag, answer: &Answer<'_>) -> Result<(), Goodbye> {
        self.held = self.held.checked_sub(1).expect("a ticket is answered once");
        self.outbox.push(tag, answer);
        if self.outbox.unsent().len() > MAX_UNSENT_BYTES {
            return Err(too_slow("too many answers wait to be read; keep fewer requests in flight"));
        }
        Ok(())
    }

    /// Ends a connection that has kept the node waiting for too long.
    pub fn check_time(&self, now: Moment, lane: &Lane) -> Result<(), Goodbye> {
        if !self.is_greeted && now - self.opened > lane.limits.hello {
            Err(too_slow("no hello came in time"))
        } else if self.blocked_since.is_some_and(|since| now - since > lane.limits.reading) {
            Err(too_slow("the gateway has stopped reading its answers"))
        } else {
            Ok(())
        }
    }

    /// What to write now: the answers that have gathered, and whatever else the gateway should know.
    pub fn output(&mut self, now: Moment, lane: &Lane) -> &[u8] {
        let (serving, period) = (lane.is_serving(), lane.period());
        if self.is_greeted && mem::replace(&mut self.told_serving, serving) != serving {
            ToGateway::Serving(serving).encode(&mut self.outbox);
        }
        if mem::take(&mut self.owes_pong) {
            ToGateway::Pong.encode(&mut self.outbox);
        }
        // A new period is not worth a packet of its own. The gateways that matter get answers all the time.
        if !self.outbox.unsent().is_empty() && mem::replace(&mut self.told_period, period) != period {
            let first_in = self.phase.next_turn_in(now, period);
            ToGateway::Turn { period, first_in }.encode(&mut self.outbox);
        }
        self.outbox.unsent()
    }

    pub fn handle_written(&mut self, now: Moment, count: usize) {
        self.outbox.mark_sent(count);
        self.blocked_since = (!self.outbox.unsent().is_empty()).then_some(now);
    }

    /// The last bytes to write.
    pub fn say_goodbye(&mut self, goodbye: &Goodbye) -> &[u8] {
        goodbye.encode(&mut self.outbox);
        self.outbox.unsent()
    }

    fn handle_message(&mut self, message: ToNode<'_>, lane: &Lane, core: &mut Giver) -> Result<(), Goodbye> {
        match (message, self.is_greeted) {
            (ToNode::Hello { version, cluster }, false) => {
                check_hello(version, cluster, lane)?;
                self.is_greeted = true;
                ToGateway::Welcome(lane.config.me).encode(&mut self.outbox);
            }
            (ToNode::Requests(requests), true) => self.admit(requests, lane, core),
            (ToNode::Ping, true) => self.owes_pong = true,
            _ => return Err(Malformed("a hello must come first, and once").into()),
        }
        Ok(())
    }

    /// Passes on as many requests as are fair and allowed, and refuses the rest.
    fn admit<'a>(&mut self, mut requests: Batch<'a, Request<'a>>, lane: &Lane, core: &mut Giver) {
        let counters = &lane.counters;
        counters.messages.add(1);
        counters.requests.add(requests.len());

        let serving = lane.is_serving();
        let admitted = if serving && !core.is_full() { lane.room.take(self.held, requests.len()) } else { 0 };
        for (tag, request) in requests.by_ref().take(admitted) {
            if self.role.may_request(request.kind) {
                self.held += 1;
                core.push(Origin { keeper: self.keeper, seat: self.seat, tag }.into(), &request);
            } else {
                lane.room.give_back(1);
                counters.forbidden.add(1);
                self.outbox.push(tag, &Answer::undecided(Outcome::FORBIDDEN));
            }
        }

        let (refusal, counter) = match serving {
            true => (Outcome::OVERLOADED, &counters.overloaded),
            false => (Outcome::UNAVAILABLE, &counters.unavailable),
        };
        counter.add(requests.len());
        for (tag, _) in requests {
            self.outbox.push(tag, &Answer::undecided(refusal));
        }
    }
}

fn check_hello(version: u16, cluster: ClusterId, lane: &Lane) -> Result<(), Goodbye> {
    let (name, ours) = (lane.config.grid.name(lane.config.me), lane.config.cluster);
    if version != VERSION {
        let text =
            format!("{name} speaks version {VERSION} and the gateway {version}; upgrade the older one");
        Err(Goodbye { reason: Reason::WRONG_VERSION, text })
    } else if cluster != ours {
        let text =
            format!("{name} is part of cluster {ours}, not {cluster}; check the gateway's cluster file");
        Err(Goodbye { reason: Reason::WRONG_CLUSTER, text })
    } else {
        Ok(())
    }
}

fn too_slow(text: &str) -> Goodbye {
    Goodbye { reason: Reason::TOO_SLOW, text: text.to_owned() }
}
