//! The thread that takes new connections and deals them out.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use crossbeam_channel::Sender;
use mio::net::TcpListener;
use mio::{Events, Interest, Poll, Token, Waker};
use socket2::SockRef;
use wire::gateway::{Outbox, Reason};

use crate::connection::Goodbye;
use crate::keeper::Bell;
use crate::lane::Lane;
use crate::stream::Stream;
use crate::turns::Phase;

/// Every gateway of a dead node may call at once.
const BACKLOG: i32 = 4_096;
/// How long to wait when accepting fails, which it does at once for as long as descriptors are short.
const RETRY_AFTER: Duration = Duration::from_millis(50);

/// The way to one keeper.
pub struct Entrance {
    pub arrivals: Sender<(Stream, Phase)>,
    pub bell: Arc<Bell>,
}

pub struct Acceptor {
    lane: Arc<Lane>,
    listener: TcpListener,
    poll: Poll,
    entrances: Vec<Entrance>,
    accepted: u64,
    is_failing: bool,
}

impl Acceptor {
    /// The acceptor, and what makes it look whether the door has closed.
    pub fn new(
        lane: Arc<Lane>,
        listener: std::net::TcpListener,
        entrances: Vec<Entrance>,
    ) -> io::Result<(Self, Waker)> {
        SockRef::from(&listener).listen(BACKLOG)?;
        listener.set_nonblocking(true)?;
        let mut listener = TcpListener::from_std(listener);
        let poll = Poll::new()?;
        poll.registry().register(&mut listener, Token(0), Interest::READABLE)?;
        let waker = Waker::new(poll.registry(), Token(1))?;
        Ok((Self { lane, listener, poll, entrances, accepted: 0, is_failing: false }, waker))
    }

    pub fn run(mut self) {
        let mut events = Events::with_capacity(2);
        while !self.lane.is_closed() {
            match self.listener.accept() {
                Ok((socket, _)) => {
                    self.is_failing = false;
                    // A socket that cannot be set up has already been closed by its gateway.
                    if let Ok(stream) = Stream::new(socket) {
                        self.deal(stream);
                    }
                }
                // Whatever ends the wait, a signal included, the next step is to try again.
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    drop(self.poll.poll(&mut events, None))
                }
                Err(error) => {
                    if !std::mem::replace(&mut self.is_failing, true) {
                        tracing::warn!("cannot accept gateways: {error}; if this lasts, raise `ulimit -n`");
                    }
                    thread::sleep(RETRY_AFTER);
                }
            }
        }
    }

    fn deal(&mut self, mut stream: Stream) {
        let (counters, limit) = (&self.lane.counters, self.lane.limits.connections);
        if counters.connections.get() >= limit as u64 {
            counters.turned_away.add(1);
            let text =
                format!("the node has {limit} connections, its limit; use fewer, or raise its `ulimit -n`");
            let mut outbox = Outbox::default();
            Goodbye { reason: Reason::TOO_MANY_CONNECTIONS, text }.encode(&mut outbox);
            let _ = stream.write(outbox.unsent());
            return;
        }
        self.accepted += 1;
        counters.connections.add(1);
        let entrance = &self.entrances[self.accepted as usize % self.entrances.len()];
        // This fails only when the door has closed.
        let _ = entrance.arrivals.send((stream, Phase::of_connection(self.accepted)));
        entrance.bell.ring();
    }
}
