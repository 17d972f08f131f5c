//! Sockets and a clock for any number of gateways on one thread.
//!
//! A round costs only as much as the gateways that have something to do: those with new requests, with input
//! from a socket, or at the top of one heap of timers.

mod endpoints;
mod path;
mod prefetch;
mod stream;

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::fmt::Write;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};
use std::{io, mem};

use datagram::Way;
use mio::{Events, Poll, Registry, Token};
use net::Wakeup;
use tls::SessionError;
use types::{Moment, NodeId, Request, RequestId, UnixTime};

pub use self::endpoints::Endpoints;
use self::path::Buffers;
use self::stream::{End, Stream};
use crate::{Action, Completion, ConnectionId, Error, Gateway, Options};

/// A gateway judges silences when it sends, so it sends before its sockets are read only if they were read within this time.
const JUST_READ: Duration = Duration::from_millis(2);

/// One of a driver's gateways. They count from 0, in the order in which they were added.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct GatewayIndex(pub usize);

/// Ends a driver's wait from another thread.
#[derive(Clone, Debug)]
pub struct Waker(Arc<Wakeup>);

impl Waker {
    /// Makes the current or the next [`Driver::poll`] return without waiting. It is cheap while the driver is awake.
    pub fn wake(&self) {
        self.0.ring();
    }
}

/// Runs gateways, each with connections of its own. `T` is the token that comes back with a request's end.
#[derive(Debug)]
pub struct Driver<T> {
    endpoints: Endpoints,
    /// How many changes of the layout the gateways have been told of.
    changes: u32,
    poll: Poll,
    events: Events,
    waker: Waker,
    origin: Instant,
    /// When it last looked at its sockets.
    read_at: Moment,
    entries: Vec<GatewayEntry<T>>,
    /// The gateways to advance in this round.
    stirred: Vec<GatewayIndex>,
    timers: BinaryHeap<Reverse<(Moment, GatewayIndex)>>,
    buffers: Buffers,
}

/// A gateway and its sockets.
#[derive(Debug)]
struct GatewayEntry<T> {
    gateway: Gateway<T>,
    /// Those that are open, which are few.
    connections: Vec<Connection>,
    is_stirred: bool,
    /// The one entry among the timers that counts for this gateway.
    timer: Option<Moment>,
}

#[derive(Debug)]
struct Connection {
    id: ConnectionId,
    stream: Box<Stream>,
    /// Whether its sockets have had input or output since they were last flushed.
    is_busy: bool,
}

impl<T> Driver<T> {
    /// A driver with no gateways yet.
    pub fn new(endpoints: Endpoints) -> Result<Self, Error> {
        let poll = Poll::new()?;
        Ok(Self {
            changes: endpoints.changes(),
            endpoints,
            waker: Waker(Arc::new(Wakeup::new()?)),
            poll,
            events: Events::with_capacity(4096),
            origin: Instant::now(),
            read_at: Moment(0),
            entries: Vec::new(),
            stirred: Vec::new(),
            timers: BinaryHeap::new(),
            buffers: Buffers::default(),
        })
    }

    /// Adds a gateway, which starts to connect in the next `poll`.
    pub fn add_gateway(&mut self, options: Options) -> GatewayIndex {
        let (grid, near) = self.endpoints.layout();
        let mut gateway = Gateway::new(self.endpoints.cluster(), grid, options, rand::random());
        gateway.set_layout(grid, near);
        if self.endpoints.knows_nodes() {
            gateway.allow_nodes_before_routers();
        }
        let index = GatewayIndex(self.entries.len());
        self.entries.push(GatewayEntry { gateway, connections: Vec::new(), is_stirred: false, timer: None });
        self.stir(index);
        index
    }

    /// A gateway, to ask how it is doing.
    pub fn gateway(&self, index: GatewayIndex) -> &Gateway<T> {
        &self.entries[index.0].gateway
    }

    /// Lets other threads end a wait.
    pub fn waker(&self) -> Waker {
        self.waker.clone()
    }

    /// The clock by which deadlines are given.
    pub fn now(&self) -> Moment {
        self.moment_of(Instant::now())
    }

    /// `instant` on the clock by which deadlines are given.
    pub fn moment_of(&self, instant: Instant) -> Moment {
        Moment(0) + instant.saturating_duration_since(self.origin)
    }

    /// A fresh ID, made by this gateway from the host's wall clock.
    pub fn new_id(&mut self, index: GatewayIndex) -> RequestId {
        self.entries[index.0].gateway.new_id(wall_clock())
    }

    /// As [`Gateway::submit`]. Nothing is sent before the next `poll`, so that requests leave in batches.
    pub fn submit(
        &mut self,
        index: GatewayIndex,
        request: Request<'_>,
        deadline: Moment,
        token: T,
    ) -> Result<(), Completion<T>> {
        let entry = &self.entries[index.0];
        if !entry.gateway.awaits_send_window() || entry.timer.is_none_or(|timer| deadline < timer) {
            self.stir(index);
        }
        self.entries[index.0].gateway.submit(request, deadline, token)
    }

    /// Starts to fetch the memory that a `submit` to each of these gateways will use. That pays if a thread has hundreds.
    #[inline]
    pub fn prefetch(&self, gateways: impl Iterator<Item = GatewayIndex> + Clone) {
        prefetch::to_submit(&self.entries, gateways);
    }

    /// Polls until every gateway has a node that serves. Call it before the first request.
    ///
    /// It gives up after `limit`, or as soon as all nodes say that a gateway is set up wrongly.
    pub fn wait_until_serving(&mut self, limit: Duration) -> Result<(), Error> {
        let until = self.now() + limit;
        while let Some(GatewayEntry { gateway, .. }) =
            self.entries.iter().find(|entry| entry.gateway.active().is_none())
        {
            // Any number of nodes may be the ones that are set up wrongly, or have been shut out.
            let is_hopeless =
                gateway.candidates().all(|node| gateway.trouble(node).is_some_and(|it| it.is_lasting()));
            if self.now() >= until || is_hopeless {
                return Err(Error::NoNodeServes(self.describe_troubles(gateway)));
            }
            self.poll(until, |_, _| panic!("requests are submitted only after the wait"))?;
        }
        Ok(())
    }

    /// One round: waits until there is something to do, but not past `until`, and does it.
    ///
    /// A round of many gateways is long. So requests leave at its start, and each answer is handed over as soon as it is read.
    pub fn poll(
        &mut self,
        until: Moment,
        mut completed: impl FnMut(GatewayIndex, Completion<T>),
    ) -> io::Result<()> {
        self.poll_timed(until, |index, _, completion| completed(index, completion))
    }

    /// The same, with the time at which each request ended. It is read after the answer was.
    pub fn poll_timed(
        &mut self,
        until: Moment,
        mut completed: impl FnMut(GatewayIndex, Instant, Completion<T>),
    ) -> io::Result<()> {
        let began = self.now();
        self.stir_due(began);
        let has_work = !self.stirred.is_empty();
        let sends_first = has_work && began - self.read_at < JUST_READ;
        if sends_first {
            self.advance_stirred(began, true, &mut completed);
        }
        let next_timer = self.timers.peek().map_or(until, |&Reverse((due, _))| due.min(until));
        self.wait_for_events(if has_work { Duration::ZERO } else { next_timer - began })?;
        let now = self.now();
        self.read_sockets(now, &mut completed);
        // Otherwise a send window that has come since waits for the next round, and so takes the caller's newest requests.
        if !sends_first {
            self.stir_due(now);
        }
        self.advance_stirred(now, !sends_first, &mut completed);
        Ok(())
    }

    /// Unless it `is_sending`, the gateways are those whose sockets it has just read.
    fn advance_stirred(
        &mut self,
        now: Moment,
        is_sending: bool,
        completed: &mut impl FnMut(GatewayIndex, Instant, Completion<T>),
    ) {
        self.follow_grid();
        for (place, &index) in self.stirred.iter().enumerate() {
            if is_sending && place % prefetch::AT_ONCE == 0 {
                prefetch::to_send(&self.entries, self.stirred[place..].iter().copied());
            }
            let entry = &mut self.entries[index.0];
            entry.is_stirred = false;
            let due = entry.advance(now, index, &self.endpoints, self.poll.registry(), &mut self.buffers);
            // A timer that is too early only costs an idle look, which is cheaper than moving it each time.
            if entry.timer.is_none_or(|timer| due < timer) {
                entry.timer = Some(due);
                self.timers.push(Reverse((due, index)));
            }
            hand_over(&mut entry.gateway, index, completed);
        }
        self.stirred.clear();
    }

    /// The poll's own timeout counts whole milliseconds, too coarse for send windows, so this waits on the poll.
    fn wait_for_events(&mut self, wait: Duration) -> io::Result<()> {
        if !wait.is_zero() {
            self.waker.0.wait(Some(self.poll.registry().as_fd()), wait);
        }
        self.poll.poll(&mut self.events, Some(Duration::ZERO))
    }

    fn read_sockets(
        &mut self,
        now: Moment,
        completed: &mut impl FnMut(GatewayIndex, Instant, Completion<T>),
    ) {
        self.read_at = now;
        let mut ahead = self.events.iter().map(|event| owner_of(event.token()).0);
        for (place, event) in self.events.iter().enumerate() {
            if place % prefetch::AT_ONCE == 0 {
                prefetch::to_receive(&self.entries, ahead.clone());
                ahead.nth(prefetch::AT_ONCE - 1);
            }
            let (index, node, way) = owner_of(event.token());
            let GatewayEntry { gateway, connections, is_stirred, .. } = &mut self.entries[index.0];
            let Some(Connection { id: connection, stream, is_busy }) = leading_to(connections, node) else {
                continue;
            };
            let received = &mut |messages: &[u8]| gateway.handle_bytes(now, *connection, messages);
            let read = match way {
                Way::Datagram => stream.read_datagrams(&mut self.buffers, received),
                Way::Stream => {
                    stream.handle_event(now, event, self.poll.registry(), &mut self.buffers, received)
                }
            };
            if let Err(end) = read {
                report_end(gateway, now, *connection, &end);
            }
            hand_over(gateway, index, completed);
            *is_busy = true;
            if !mem::replace(is_stirred, true) {
                self.stirred.push(index);
            }
        }
    }

    fn follow_grid(&mut self) {
        let changes = self.endpoints.changes();
        if mem::replace(&mut self.changes, changes) == changes {
            return;
        }
        let (grid, near) = self.endpoints.layout();
        for index in (0..self.entries.len()).map(GatewayIndex) {
            self.entries[index.0].gateway.set_layout(grid, near);
            self.stir(index);
        }
    }

    fn stir_due(&mut self, now: Moment) {
        while let Some(&Reverse((due, index))) = self.timers.peek().filter(|timer| timer.0.0 <= now) {
            self.timers.pop();
            if self.entries[index.0].timer.take_if(|timer| *timer == due).is_some() {
                self.stir(index);
            }
        }
    }

    fn stir(&mut self, index: GatewayIndex) {
        if !mem::replace(&mut self.entries[index.0].is_stirred, true) {
            self.stirred.push(index);
        }
    }

    fn describe_troubles(&self, gateway: &Gateway<T>) -> String {
        let grid = self.endpoints.grid();
        let mut text = String::new();
        for node in gateway.candidates().collect::<BTreeSet<_>>() {
            let trouble = gateway.trouble(node).map_or("no reply yet".to_owned(), |it| it.to_string());
            let _ = write!(text, "\n  {} at {}: {trouble}", grid.name(node), self.endpoints.place(node));
        }
        text
    }
}

impl<T> GatewayEntry<T> {
    /// Does what the gateway asks for, and returns when to come back.
    fn advance(
        &mut self,
        now: Moment,
        index: GatewayIndex,
        endpoints: &Endpoints,
        registry: &Registry,
        buffers: &mut Buffers,
    ) -> Moment {
        self.gateway.advance(now);
        while let Some(action) = self.gateway.poll_action() {
            match action {
                Action::Connect(connection @ ConnectionId { node, .. }) => {
                    let address = endpoints.address(node);
                    let tokens = [Way::Stream, Way::Datagram].map(|way| token_of(index, node, way));
                    match endpoints
                        .session(node)
                        .and_then(|it| Ok(Stream::connect(address?, it, registry, tokens)?))
                    {
                        Ok(stream) => self.connections.push(Connection {
                            id: connection,
                            stream: stream.into(),
                            is_busy: false,
                        }),
                        Err(error) => report_end(&mut self.gateway, now, connection, &error.into()),
                    }
                }
                Action::Close(ConnectionId { node, .. }) => {
                    self.connections.retain(|connection| connection.id.node != node);
                    if let Some(trouble) = self.gateway.trouble(node) {
                        tracing::debug!("gave up a connection to {}: {trouble}", endpoints.grid().name(node));
                    }
                }
            }
        }
        self.send(now, buffers)
    }

    /// Writes to the sockets that may have something due, and returns when to come back.
    fn send(&mut self, now: Moment, buffers: &mut Buffers) -> Moment {
        let Self { gateway, connections, .. } = self;
        gateway.poll_questions(|ConnectionId { node, .. }| {
            let connection = leading_to(connections, node).expect("its link is open");
            connection.is_busy = true;
            connection.stream.ask_by_datagram()
        });
        gateway.poll_output(|ConnectionId { node, .. }, messages| {
            let connection = leading_to(connections, node).expect("its link is open");
            connection.is_busy = true;
            connection.stream.send(messages, buffers)
        });
        let flush = |Connection { id, stream, is_busy }: &mut Connection| {
            let is_awaited = gateway.awaits(id.node);
            (mem::take(is_busy) || is_awaited)
                .then(|| stream.flush(now, is_awaited, gateway.period(id.node), buffers))?
        };
        connections.iter_mut().filter_map(flush).fold(gateway.next_deadline(), Moment::min)
    }
}

fn hand_over<T>(
    gateway: &mut Gateway<T>,
    index: GatewayIndex,
    completed: &mut impl FnMut(GatewayIndex, Instant, Completion<T>),
) {
    let mut now = None;
    while let Some(completion) = gateway.poll_completion() {
        completed(index, *now.get_or_insert_with(Instant::now), completion);
    }
}

fn leading_to(connections: &mut [Connection], node: NodeId) -> Option<&mut Connection> {
    connections.iter_mut().find(|connection| connection.id.node == node)
}

fn report_end<T>(gateway: &mut Gateway<T>, now: Moment, connection: ConnectionId, end: &End) {
    match end {
        // The node may have a new certificate by now, which the next handshake will show.
        End::Session(SessionError::Io(_) | SessionError::Dismissed) | End::Malformed(_) => {
            gateway.handle_closed(now, connection, &end.to_string())
        }
        End::Session(_) => gateway.handle_untrusted(now, connection, &end.to_string()),
    }
}

fn token_of(index: GatewayIndex, node: NodeId, way: Way) -> Token {
    Token((index.0 * NodeId::LIMIT + node.index()) * 2 + usize::from(way == Way::Stream))
}

fn owner_of(Token(token): Token) -> (GatewayIndex, NodeId, Way) {
    let (link, way) = (token / 2, if token % 2 == 1 { Way::Stream } else { Way::Datagram });
    (GatewayIndex(link / NodeId::LIMIT), NodeId((link % NodeId::LIMIT) as u16), way)
}

pub(crate) fn wall_clock() -> UnixTime {
    UnixTime(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
