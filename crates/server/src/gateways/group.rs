//! A group of connections: one [`Sessions`], with its sockets and its queues. One I/O thread at a time serves it.

use std::net::UdpSocket;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, mem};

use crossbeam_channel::Receiver;
use mio::{Events, Poll, Token};
use router::io::CoreQueues;
use router::{Admitted, Parcel, Sessions, Shared, Takers, Verdict};
use types::Moment;

use super::Wake;
use super::handoff::{BundleReceiver, BundleSender};
use super::socket::Socket;
use super::stream::TlsStream;

/// A group's ends of its queues to and from the cores of its process.
pub struct Queues {
    pub takers: Takers,
    /// By the number of the core's node.
    pub requests: Vec<(BundleSender<Parcel>, Wake)>,
    pub answers: BundleReceiver<Verdict>,
    /// When the core sent the oldest of the answers that are on their way out.
    pub answered_at: Option<Instant>,
}

impl Queues {
    fn has_unsent_parcels(&self) -> bool {
        self.requests.iter().any(|(requests, _)| !requests.is_empty())
    }
}

impl CoreQueues for Queues {
    fn push_parcel(&mut self, parcel: Parcel, commands: &[u8]) {
        net::trace::add(7, parcel.count.into());
        let (node, parcel) = self.takers.address(parcel);
        self.requests[node].0.push(parcel, commands);
    }

    fn flush_parcels(&mut self) {
        for (requests, wake_core) in &mut self.requests {
            if requests.flush() && requests.is_filling_up() {
                wake_core();
            }
        }
    }

    #[inline]
    fn take_verdicts(&mut self, handle: impl FnMut(Verdict, &[u8])) {
        self.answered_at = self.answered_at.or(self.answers.take(handle));
    }
}

pub struct Group {
    sessions: Sessions<TlsStream>,
    arrivals: Receiver<(TlsStream, Admitted)>,
    queues: Queues,
    /// For the streams. The UDP socket is kept out of it, as its lock would be taken for each datagram in or out.
    poll: Poll,
    events: Events,
    socket: Socket,
    has_more_datagrams: bool,
}

impl Group {
    pub fn new(
        number: u8,
        shared: Arc<Shared>,
        arrivals: Receiver<(TlsStream, Admitted)>,
        queues: Queues,
        socket: Option<UdpSocket>,
    ) -> io::Result<Self> {
        Ok(Self {
            sessions: Sessions::new(number, shared),
            arrivals,
            queues,
            poll: Poll::new()?,
            events: Events::with_capacity(4_096),
            socket: Socket::new(socket),
            has_more_datagrams: false,
        })
    }

    /// One of these is readable whenever a gateway has sent something.
    pub fn descriptors(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.socket.descriptor().into_iter().chain([self.poll.registry().as_fd()])
    }

    /// Whether it needs a [`read`](Self::read) even if no gateway has sent anything.
    pub fn has_backlog(&self) -> bool {
        !self.arrivals.is_empty() || self.queues.has_unsent_parcels()
    }

    /// Takes new connections, and passes what the gateways have sent to the core. Returns whether they had sent anything.
    pub fn read(&mut self, now: Moment) -> bool {
        self.add_arrivals(now);
        let has_events = self.poll_streams();
        self.has_more_datagrams = self.sessions.read_requests(now, &mut self.queues, &mut self.socket);
        mem::take(&mut self.socket.has_received) || has_events
    }

    /// As [`Sessions::answer`]. Returns how long the group can then be left alone, which is zero if it must be read again.
    pub fn answer(&mut self, now: Moment, has_time: impl FnMut() -> bool) -> Duration {
        let wait = self.sessions.answer(now, &mut self.queues, &mut self.socket, has_time);
        if self.has_more_datagrams {
            Duration::ZERO
        } else if !self.queues.has_unsent_parcels() {
            wait
        } else {
            // The core's queue was full, and the core does not say when it has space again.
            wait.min(Sessions::<TlsStream>::POLL_EVERY)
        }
    }

    /// When the core sent the oldest of the answers that have left since the last call.
    pub fn take_answered_at(&mut self) -> Option<Instant> {
        self.queues.answered_at.take()
    }

    /// Returns whether any stream has news.
    fn poll_streams(&mut self) -> bool {
        self.poll.poll(&mut self.events, Some(Duration::ZERO)).expect("an open poll can be read");
        for event in &self.events {
            if let Some(stream) = self.sessions.mark_ready(event.token().0) {
                net::trace::add(14, 1);
                stream.handle_event(event);
            }
        }
        !self.events.is_empty()
    }

    fn add_arrivals(&mut self, now: Moment) {
        for (mut stream, admitted) in self.arrivals.try_iter().take(self.arrivals.len()) {
            self.sessions.add(now, admitted, |index, number| {
                stream.register(self.poll.registry(), Token(index)).ok()?;
                let path = self.socket.descriptor().and_then(|_| stream.path(number));
                Some((stream, path))
            });
        }
    }
}
