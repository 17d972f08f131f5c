//! The connections of one I/O thread, by the index that their requests' origins carry.
//!
//! An index is not given to another connection until every ticket of the last one is back. So a late answer
//! finds its own connection or an empty entry, and never another gateway.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use types::gateway::Outbox;
use types::planted::Bug;
use types::{Moment, ShardId, cache};

use crate::admission::Intake;
use crate::connection::{Connection, too_slow};
use crate::holder::Holder;
use crate::io::{CoreQueues, DatagramSocket, End, Stream};
use crate::packer::{MAX_CONNECTIONS_PER_THREAD, Origin};
use crate::parcel::AnswerWriter;
use crate::path;
use crate::response_batch::Progress;
use crate::shared::Shared;

/// How long an answer may wait for the others of its message.
const BATCHING_SLOTS: u32 = 2;

/// A stream, and the state of the conversation on it.
type Open<S> = (S, Connection<<S as Stream>::Cipher>);

pub struct ConnectionTable<S: Stream> {
    io_thread: u8,
    shared: Arc<Shared>,
    all: Vec<ConnectionEntry<S>>,
    free: Vec<usize>,
    /// The connections that have something to read or write.
    ready: Vec<usize>,
    batching_timeout: Duration,
    /// The connections whose answers began to be batched within `batching_timeout`, and when that runs out for each.
    batching: VecDeque<(Moment, usize)>,
}

struct ConnectionEntry<S: Stream> {
    open: Option<Open<S>>,
    /// The cost of the requests that the core has yet to answer for a connection that has ended.
    orphans: usize,
    /// Whose those are.
    orphaned_by: Option<Arc<Holder>>,
    is_ready: bool,
}

impl<S: Stream> ConnectionTable<S> {
    pub fn new(io_thread: u8, shared: Arc<Shared>) -> Self {
        // A router with a machine of its own can afford more packets, so that a slow shard delays the others' answers less.
        let slot = shared.config.slot;
        let batching_timeout = if shared.config.me.is_router() { slot / 2 } else { BATCHING_SLOTS * slot };
        Self {
            io_thread,
            shared,
            all: Vec::new(),
            free: Vec::new(),
            ready: Vec::new(),
            batching_timeout,
            batching: VecDeque::new(),
        }
    }

    /// Adds a new connection, which `connect` makes from its index.
    pub fn add(&mut self, connect: impl FnOnce(usize) -> Option<Open<S>>) {
        let index = self.free.pop().unwrap_or_else(|| {
            self.all.push(ConnectionEntry { open: None, orphans: 0, orphaned_by: None, is_ready: false });
            self.all.len() - 1
        });
        self.all[index].open = if index < MAX_CONNECTIONS_PER_THREAD { connect(index) } else { None };
        if self.all[index].open.is_none() {
            self.shared.counters.connections.decrement();
            self.free.push(index);
        }
    }

    /// Marks a connection as having something to do, and returns its stream if it is open.
    #[inline]
    pub fn mark_ready(&mut self, index: usize) -> Option<&mut S> {
        let entry = &mut self.all[index];
        if !mem::replace(&mut entry.is_ready, true) {
            self.ready.push(index);
        }
        entry.open.as_mut().map(|(stream, _)| stream)
    }

    pub fn mark_all_ready(&mut self) {
        for index in 0..self.all.len() {
            self.mark_ready(index);
        }
    }

    pub fn any_is_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn any_is_batching(&self) -> bool {
        !self.batching.is_empty()
    }

    /// Marks the connections whose answers have waited long enough for the rest.
    pub fn mark_overdue_ready(&mut self, now: Moment) {
        while let Some((_, index)) = self.batching.pop_front_if(|(due, _)| *due <= now) {
            if self.all[index].open.as_ref().is_some_and(|(_, connection)| connection.has_output(now)) {
                self.mark_ready(index);
            }
        }
    }

    /// Starts to fetch the connections that a batch of datagrams names, and then what those point to.
    #[inline]
    pub fn prefetch_input(&self, socket: &mut impl DatagramSocket) {
        let named = |(_, datagram): (_, &mut [u8])| self.all.get(path::connection_index_of(datagram)?);
        socket.received().filter_map(named).for_each(types::cache::prefetch);
        let open = socket.received().filter_map(named).filter_map(|entry| entry.open.as_ref());
        open.for_each(|(_, connection)| connection.prefetch_input());
    }

    /// Hands a datagram to the connection that it names, if there is one.
    #[inline]
    pub fn receive(
        &mut self,
        from: SocketAddr,
        datagram: &mut [u8],
        intake: &mut Intake<'_, impl CoreQueues>,
    ) {
        let Some(index) = path::connection_index_of(datagram) else { return };
        let Some(ConnectionEntry { open: Some((_, connection)), .. }) = self.all.get_mut(index) else {
            return;
        };
        match connection.handle_datagram(from, datagram, intake) {
            Ok(()) if connection.has_output(intake.now) => _ = self.mark_ready(index),
            Ok(()) => {}
            Err(goodbye) => self.end(index, End::TurnedAway(goodbye)),
        }
    }

    /// Gives each of the `origins` the next of `shard`'s answers. Returns what their requests cost together.
    #[inline]
    pub fn deliver(
        &mut self,
        now: Moment,
        shard: ShardId,
        origins: &[Origin],
        answers: &mut AnswerWriter<'_>,
    ) -> usize {
        let by_message = || origins.chunk_by(|a, b| (a.connection, a.group) == (b.connection, b.group));
        let entries = || by_message().map(|run| &self.all[usize::from(run[0].connection)]);
        entries().for_each(cache::prefetch);
        entries().flat_map(|entry| &entry.open).for_each(|(_, connection)| connection.prefetch_output());
        let mut total = 0;
        for run in by_message() {
            let (index, cost) =
                (usize::from(run[0].connection), run.iter().map(|it| u32::from(it.cost)).sum());
            total += cost as usize;
            let Some((_, connection)) = &mut self.all[index].open else {
                answers.write(run, &mut Outbox::default());
                self.forget_orphans(index, shard, cost);
                if Bug::LeakCostOfClosedConnection.is_planted() {
                    total -= cost as usize;
                }
                continue;
            };
            match connection.handle_answers(now, self.batching_timeout, (run, shard, cost), answers) {
                Ok(Progress::Begun(due)) => self.batching.push_back((due, index)),
                Ok(Progress::Waiting) => {}
                Ok(Progress::Complete { came, requests }) => {
                    self.shared.latencies[usize::from(self.io_thread)]
                        .record_alone(now - came, requests.into());
                    self.mark_ready(index);
                }
                Err(goodbye) => self.end(index, End::TurnedAway(goodbye)),
            }
        }
        total
    }

    fn forget_orphans(&mut self, index: usize, shard: ShardId, cost: u32) {
        if let Some(holder) = &self.all[index].orphaned_by {
            holder.count_answer(self.io_thread, shard, cost);
        }
        let orphans = self.all[index].orphans.checked_sub(cost as usize);
        self.leave_orphans(index, orphans.expect("a ticket is answered once"));
    }

    /// Starts to fetch the memory that the ready connections' output will use.
    pub fn prefetch_output(&self) {
        let ready = self.ready.iter().filter_map(|&index| self.all[index].open.as_ref());
        ready.for_each(|(_, connection)| connection.prefetch_output());
    }

    /// Calls `visit` for each ready connection. It says whether the connection stays ready, or ends it.
    pub fn visit_ready(
        &mut self,
        mut visit: impl FnMut(&mut S, &mut Connection<S::Cipher>) -> Result<bool, End>,
    ) {
        let mut ready = mem::take(&mut self.ready);
        ready.retain(|&index| {
            let open = self.all[index].open.as_mut();
            let visited = open.map_or(Ok(false), |(stream, connection)| visit(stream, connection));
            self.all[index].is_ready = visited.unwrap_or_else(|end| {
                self.end(index, end);
                false
            });
            self.all[index].is_ready
        });
        self.ready = ready;
    }

    /// Has the ready connection at this place in the last visit come first in the next.
    pub fn begin_next_visit_at(&mut self, place: usize) {
        self.ready.rotate_left(place);
    }

    /// Keeps the buffers of all I/O threads within their budget, as far as this one has more than its part.
    pub fn bound_memory(&mut self) {
        let io_thread = self.io_thread;
        let (budget, counted) = (self.shared.limits.buffer_bytes, &self.shared.buffer_bytes);
        let elsewhere = counted.iter().enumerate().filter(|&(other, _)| other != usize::from(io_thread));
        let elsewhere = elsewhere.map(|(_, bytes)| bytes.get() as usize).sum();
        let allowed = budget.saturating_sub(elsewhere).max(budget / counted.len());
        let mut bytes = self.buffer_bytes();
        if bytes > allowed {
            let open = self.all.iter_mut().filter_map(|entry| entry.open.as_mut());
            open.for_each(|(_, connection)| connection.shrink_buffers());
            bytes = self.end_largest(allowed);
        }
        self.shared.buffer_bytes[usize::from(io_thread)].set(bytes as u64);
    }

    fn buffer_bytes(&self) -> usize {
        self.open().map(|(_, connection)| connection.buffer_bytes()).sum()
    }

    /// Ends the largest connection of the holder who has most, again and again, and returns the bytes that are left.
    fn end_largest(&mut self, allowed: usize) -> usize {
        let mut by_holder = BTreeMap::<_, Vec<_>>::new();
        for (index, connection) in self.open() {
            by_holder.entry(&connection.holder().name).or_default().push((connection.buffer_bytes(), index));
        }
        // Each connection is ranked by what its holder will have left when its turn comes.
        let mut ranked = Vec::new();
        for mut connections in by_holder.into_values() {
            connections.sort_unstable();
            let mut of_holder = 0;
            for (bytes, index) in connections {
                of_holder += bytes;
                ranked.push((Reverse(of_holder), bytes, index));
            }
        }
        ranked.sort_unstable();
        let mut left = self.buffer_bytes();
        for (_, bytes, index) in ranked {
            if left > allowed {
                left -= bytes;
                let text =
                    "the node has too many answers that wait to be read; keep fewer requests in flight";
                self.end(index, End::TurnedAway(too_slow(text)));
            }
        }
        left
    }

    fn open(&self) -> impl Iterator<Item = (usize, &Connection<S::Cipher>)> {
        self.all.iter().enumerate().filter_map(|(index, entry)| Some((index, &entry.open.as_ref()?.1)))
    }

    /// Ends each connection that has passed a time limit, or whose certificate is no longer trusted.
    pub fn sweep(&mut self, now: Moment) {
        for index in 0..self.all.len() {
            let Some((stream, connection)) = &self.all[index].open else { continue };
            if stream.is_distrusted() {
                // It will learn why from its next handshake.
                self.end(index, End::Broken);
            } else if let Err(goodbye) = connection.check_time(now, &self.shared) {
                self.end(index, End::TurnedAway(goodbye));
            }
        }
    }

    fn end(&mut self, index: usize, end: End) {
        let (mut stream, mut connection) = self.all[index].open.take().expect("a connection ends once");
        self.shared.counters.connections.decrement();
        if let End::TurnedAway(goodbye) = end {
            self.shared.counters.turned_away.add(1);
            tracing::debug!("turned a gateway away: {}", goodbye.text);
            // A gateway that does not read gets no more than this one try.
            let _ = stream.write(connection.say_goodbye(&goodbye));
        }
        self.all[index].orphaned_by = Some(Arc::clone(connection.holder()));
        self.leave_orphans(index, connection.in_flight());
    }

    fn leave_orphans(&mut self, index: usize, orphans: usize) {
        self.all[index].orphans = orphans;
        if orphans == 0 || Bug::ReuseConnectionIndex.is_planted() {
            self.all[index].orphaned_by = None;
            self.free.push(index);
        }
    }
}
