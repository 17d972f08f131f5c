//! A thread that waits for gateways' sockets, and runs a [`Sessions`] over them.
//!
//! When busy it starts only a few iterations in a slot and rests between them, so that neither a packet nor the core
//! has to wake it.

use std::net::UdpSocket;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use crossbeam_channel::Receiver;
use mio::{Events, Poll, Token};
use net::Wakeup;
use router::io::CoreQueues;
use router::{Admitted, Parcel, Sessions, Verdict};
use types::Moment;

use super::Common;
use super::handoff::{BundleReceiver, BundleSender};
use super::socket::Socket;
use super::stream::TlsStream;

const ITERATIONS_IN_A_SLOT: u32 = 4;
const LONGEST_REST: Duration = Duration::from_micros(500);

/// An I/O thread's ends of its queues to and from the core.
pub struct Queues {
    pub requests: BundleSender<Parcel>,
    pub answers: BundleReceiver<Verdict>,
    pub wake_core: Arc<dyn Fn() + Send + Sync>,
}

impl CoreQueues for Queues {
    fn push_parcel(&mut self, parcel: Parcel, commands: &[u8]) {
        self.requests.push(parcel, commands);
    }

    fn flush_parcels(&mut self) {
        if self.requests.flush() && self.requests.is_filling_up() {
            (self.wake_core)();
        }
    }

    #[inline]
    fn take_verdicts(&mut self, handle: impl FnMut(Verdict, &[u8])) {
        self.answers.take(handle);
    }
}

pub struct IoThread {
    common: Arc<Common>,
    sessions: Sessions<TlsStream>,
    arrivals: Receiver<(TlsStream, Admitted)>,
    queues: Queues,
    /// For the streams. The UDP socket is kept out of it, as its lock would be taken for each datagram in or out.
    poll: Poll,
    events: Events,
    socket: Socket,
    wakeup: Arc<Wakeup>,
}

impl IoThread {
    pub fn new(
        number: u8,
        common: Arc<Common>,
        arrivals: Receiver<(TlsStream, Admitted)>,
        queues: Queues,
        socket: Option<UdpSocket>,
    ) -> io::Result<Self> {
        Ok(Self {
            sessions: Sessions::new(number, Arc::clone(&common.shared)),
            common,
            arrivals,
            queues,
            poll: Poll::new()?,
            events: Events::with_capacity(4_096),
            socket: Socket::new(socket),
            wakeup: Arc::new(Wakeup::new()?),
        })
    }

    pub fn wakeup(&self) -> Arc<Wakeup> {
        Arc::clone(&self.wakeup)
    }

    pub fn run(mut self, slot: Duration) {
        let interval = (slot / ITERATIONS_IN_A_SLOT).min(LONGEST_REST);
        let mut timeout = Duration::ZERO;
        while !self.common.is_closed() {
            let idle_since = self.common.now();
            self.wait(timeout);
            let start = self.common.now();
            self.add_arrivals(start);
            timeout = self.sessions.advance(start, &mut self.queues, &mut self.socket);
            // The core's queue was full, and the core does not say when it has space again.
            if !self.queues.requests.is_empty() {
                timeout = timeout.min(Sessions::<TlsStream>::POLL_EVERY);
            }
            let is_busy = start - idle_since < interval;
            if is_busy && !timeout.is_zero() {
                thread::sleep(start + interval - self.common.now());
            }
        }
    }

    fn wait(&mut self, timeout: Duration) {
        let sources = [Some(self.poll.registry().as_fd()), self.socket.descriptor()];
        let [has_events, has_datagrams] = self.wakeup.wait_for_either(sources, timeout);
        self.socket.is_readable = has_datagrams;
        if has_events {
            self.poll.poll(&mut self.events, Some(Duration::ZERO)).expect("an open poll can be read");
            for event in &self.events {
                if let Some(stream) = self.sessions.mark_ready(event.token().0) {
                    stream.handle_event(event);
                }
            }
        }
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
