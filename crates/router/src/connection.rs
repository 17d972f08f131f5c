//! The router's half of the conversation with one gateway.

use std::mem;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use datagram::{Streamed, Way};
use types::gateway::{Inbox, Outbox, Reason, STREAM_ONLY_VERSION, ToGateway, ToNode, VERSION};
use types::{ClusterId, Grid, Malformed, Moment, ShardId};

use crate::admission::{Admission, Intake};
use crate::connection_limits::Admitted;
use crate::holder::Holder;
use crate::io::{Cipher, CoreQueues, DatagramSocket};
use crate::packer::Origin;
use crate::parcel::AnswerWriter;
use crate::path::Path;
use crate::response_batch::{Progress, ResponseBatch};
use crate::send_window::Phase;
use crate::shared::Shared;

/// With this much unsent, the gateway's requests are left in its socket until it has read some answers.
const PAUSE_AT_BYTES: usize = 256 << 10;
/// Answers to requests that were already taken can grow the backlog further, up to this.
const MAX_UNSENT_BYTES: usize = 64 << 20;

/// Why the router ends a connection.
#[derive(Debug)]
pub struct Goodbye {
    /// For programs.
    pub reason: Reason,
    /// For people.
    pub text: String,
}

impl From<Malformed> for Goodbye {
    fn from(malformed: Malformed) -> Self {
        Self { reason: Reason::MALFORMED, text: malformed.to_string() }
    }
}

impl Goodbye {
    /// Appends the message that tells the gateway.
    pub fn encode(&self, out: &mut Outbox) {
        ToGateway::Goodbye { reason: self.reason, text: &self.text }.encode(out);
    }
}

#[derive(Debug)]
pub struct Connection<C> {
    admission: Admission,
    phase: Phase,
    opened: Moment,
    is_greeted: bool,
    response_batch: ResponseBatch,
    path: Option<Path<C>>,
    owes_pong: bool,
    told_serving: bool,
    told_period: Duration,
    /// Since when the socket has been too full to take what waits.
    blocked_since: Option<Moment>,
    inbox: Inbox,
    /// What waits for the stream.
    outbox: Outbox,
}

impl<C: Cipher> Connection<C> {
    pub fn new(
        io_thread: u8,
        connection_index: usize,
        Admitted { permissions, holder, phase, .. }: Admitted,
        grid: Grid,
        path: Option<Path<C>>,
        now: Moment,
    ) -> Self {
        Self {
            admission: Admission::new(io_thread, connection_index as u16, permissions, holder, grid),
            phase,
            opened: now,
            is_greeted: false,
            response_batch: ResponseBatch::default(),
            path,
            owes_pong: false,
            told_serving: false,
            told_period: Duration::ZERO,
            blocked_since: None,
            inbox: Inbox::default(),
            outbox: Outbox::default(),
        }
    }

    #[inline]
    pub fn holder(&self) -> &Arc<Holder> {
        self.admission.holder()
    }

    /// The memory that its buffers take, whether or not it is in use.
    pub fn buffer_bytes(&self) -> usize {
        let unconfirmed = self.path.as_ref().map_or(0, Path::capacity);
        self.inbox.capacity() + self.response_batch.capacity() + self.outbox.capacity() + unconfirmed
    }

    /// Gives back what is not in use.
    pub fn shrink_buffers(&mut self) {
        self.inbox.shrink();
        self.response_batch.shrink();
        self.outbox.shrink();
        self.path.iter_mut().for_each(Path::shrink);
    }

    pub fn in_flight(&self) -> usize {
        self.admission.in_flight()
    }

    #[inline]
    pub fn takes_input(&self) -> bool {
        self.unsent_bytes() < PAUSE_AT_BYTES
    }

    /// Takes the next bytes of the stream.
    pub fn handle_bytes(
        &mut self,
        bytes: &[u8],
        intake: &mut Intake<'_, impl CoreQueues>,
    ) -> Result<(), Goodbye> {
        let mut inbox = mem::take(&mut self.inbox);
        inbox.receive_framed(bytes, |message| match Streamed::sort(message)? {
            Streamed::Note(note) => self.handle_note(Way::Stream, note, intake),
            _ => self.handle_message(ToNode::decode(message.message())?, intake),
        })?;
        self.inbox = inbox;
        Ok(())
    }

    /// Starts to fetch the memory that [`handle_datagram`](Self::handle_datagram) will use.
    #[inline]
    pub fn prefetch_input(&self) {
        self.path.iter().for_each(Path::prefetch_input);
    }

    /// Takes a datagram that anybody may have sent. One that cannot be taken now is as good as lost.
    #[inline]
    pub fn handle_datagram(
        &mut self,
        from: SocketAddr,
        datagram: &mut [u8],
        intake: &mut Intake<'_, impl CoreQueues>,
    ) -> Result<(), Goodbye> {
        let takes_input = self.takes_input();
        let path = self.path.as_mut().filter(|_| takes_input);
        let Some(note) = path.and_then(|path| path.decrypt(from, datagram)) else { return Ok(()) };
        intake.tally.datagrams += 1;
        self.handle_note(Way::Datagram, note, intake)
    }

    /// Takes the answers to requests of one group, which went to one shard and cost so much together.
    #[inline]
    pub fn handle_answers(
        &mut self,
        now: Moment,
        batching_timeout: Duration,
        (origins, shard, cost): (&[Origin], ShardId, u32),
        answers: &mut AnswerWriter<'_>,
    ) -> Result<Progress, Goodbye> {
        self.admission.release(shard, cost);
        let (group, count) = (origins[0].group, origins.len() as u32);
        let progress =
            self.response_batch.add(now, batching_timeout, group, count, |out| answers.write(origins, out));
        if self.unsent_bytes() > MAX_UNSENT_BYTES {
            return Err(too_slow("too many answers wait to be read; keep fewer requests in flight"));
        }
        Ok(progress)
    }

    /// Starts to fetch the memory that [`output`](Self::output) will use.
    #[inline]
    pub fn prefetch_output(&self) {
        self.response_batch.prefetch();
        self.path.iter().for_each(Path::prefetch);
    }

    /// Whether answers, or something of the datagram transport's, should be sent now.
    #[inline]
    pub fn has_output(&self, now: Moment) -> bool {
        self.response_batch.is_due(now) || self.path.as_ref().is_some_and(Path::has_output)
    }

    /// Ends a connection that has kept the router waiting for too long.
    pub fn check_time(&self, now: Moment, shared: &Shared) -> Result<(), Goodbye> {
        if !self.is_greeted && now - self.opened > shared.limits.hello {
            Err(too_slow("no hello came in time"))
        } else if self.blocked_since.is_some_and(|since| now - since > shared.limits.reading) {
            Err(too_slow("the gateway has stopped reading its answers"))
        } else {
            Ok(())
        }
    }

    /// Sends what can go by datagram, and returns what to write to the stream.
    #[inline]
    pub fn output(&mut self, now: Moment, shared: &Shared, socket: &mut impl DatagramSocket) -> &[u8] {
        let has_answers = self.response_batch.is_due(now);
        self.response_batch.release(now, |answers| match &mut self.path {
            Some(path) => path.send(answers, &mut self.outbox, socket),
            None => self.outbox.push_framed(answers),
        });
        let (serving, period) = (shared.is_serving(), shared.period());
        if self.is_greeted && mem::replace(&mut self.told_serving, serving) != serving {
            ToGateway::Serving(serving).encode(&mut self.outbox);
        }
        if mem::take(&mut self.owes_pong) {
            ToGateway::Pong.encode(&mut self.outbox);
        }
        // A new period is not worth waking an idle gateway for. Those that matter get answers all the time.
        let is_speaking = has_answers || !self.outbox.unsent().is_empty();
        if is_speaking && mem::replace(&mut self.told_period, period) != period {
            let first_in = self.phase.next_send_window_in(now, period);
            ToGateway::SendWindow { period, first_in }.encode(&mut self.outbox);
        }
        self.outbox.unsent()
    }

    pub fn handle_written(&mut self, now: Moment, count: usize) {
        self.outbox.mark_sent(count);
        self.blocked_since = (!self.outbox.unsent().is_empty()).then_some(now);
    }

    /// The last bytes to write.
    pub fn say_goodbye(&mut self, goodbye: &Goodbye) -> &[u8] {
        self.response_batch.release(Moment(u64::MAX), |answers| self.outbox.push_framed(answers));
        goodbye.encode(&mut self.outbox);
        self.outbox.unsent()
    }

    #[inline]
    fn unsent_bytes(&self) -> usize {
        self.response_batch.bytes() + self.outbox.unsent().len()
    }

    #[inline]
    fn handle_note(
        &mut self,
        way: Way,
        note: &[u8],
        intake: &mut Intake<'_, impl CoreQueues>,
    ) -> Result<(), Goodbye> {
        let path = self.path.as_mut().filter(|_| self.is_greeted);
        let heard = path.ok_or(Malformed("a note must follow an offer"))?.handle_note(way, note)?;
        intake.shared.counters.retransmissions.add(heard.losses as usize);
        intake.shared.counters.fallbacks.add(heard.closes.into());
        heard
            .payload
            .map_or(Ok(()), |payload| self.handle_message(ToNode::decode(payload.message())?, intake))
    }

    fn handle_message(
        &mut self,
        message: ToNode<'_>,
        intake: &mut Intake<'_, impl CoreQueues>,
    ) -> Result<(), Goodbye> {
        match (message, self.is_greeted) {
            (ToNode::Hello { version, cluster }, false) => {
                check_hello(version, cluster, intake.shared)?;
                self.is_greeted = true;
                ToGateway::Welcome(intake.shared.config.me.0 as u8).encode(&mut self.outbox);
                self.path.take_if(|_| version == STREAM_ONLY_VERSION);
                if let Some(path) = &self.path {
                    path.offer(&mut self.outbox);
                }
            }
            (ToNode::Requests(requests), true) => {
                self.admission.admit(requests, &mut self.response_batch, intake)
            }
            (ToNode::Ping, true) => {
                intake.shared.counters.pings.add(1);
                self.owes_pong = true;
            }
            _ => return Err(Malformed("a hello must come first, and once").into()),
        }
        Ok(())
    }
}

fn check_hello(version: u16, cluster: ClusterId, shared: &Shared) -> Result<(), Goodbye> {
    let (name, ours) = (shared.config.grid.name(shared.config.me), shared.config.cluster);
    if !(STREAM_ONLY_VERSION..=VERSION).contains(&version) {
        let text = format!(
            "{name} speaks versions {STREAM_ONLY_VERSION} to {VERSION} and the gateway {version}; upgrade the older one"
        );
        Err(Goodbye { reason: Reason::WRONG_VERSION, text })
    } else if cluster != ours {
        let text =
            format!("{name} is part of cluster {ours}, not {cluster}; check the gateway's cluster file");
        Err(Goodbye { reason: Reason::WRONG_CLUSTER, text })
    } else {
        Ok(())
    }
}

pub fn too_slow(text: &str) -> Goodbye {
    Goodbye { reason: Reason::TOO_SLOW, text: text.to_owned() }
}
