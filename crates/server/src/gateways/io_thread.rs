//! A thread that waits for gateways' sockets, and runs a [`Sessions`] over them.
//!
//! The core takes requests once in a slot, so reading one sooner gains nothing, and each wake-up costs as much as several
//! messages. A busy thread therefore does not watch its sockets. It reads them once in a slot, when its [`ReadTimer`] says,
//! and otherwise wakes only for answers. Sending those takes most of its time, so it breaks off when a read is due.

use std::net::UdpSocket;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

use crossbeam_channel::Receiver;
use mio::{Events, Poll, Token};
use net::Wakeup;
use router::io::CoreQueues;
use router::{Admitted, Parcel, Sessions, Verdict};
use types::Moment;

use super::Common;
use super::handoff::{BundleReceiver, BundleSender};
use super::read_timer::ReadTimer;
use super::socket::Socket;
use super::stream::TlsStream;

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
        let mut timer = ReadTimer::new(slot);
        let mut must_read = true;
        while !self.common.is_closed() {
            let start = self.common.now();
            let mut has_more = false;
            if must_read || timer.is_due(start) {
                self.add_arrivals(start);
                let has_events = self.poll_streams();
                has_more = self.sessions.read_requests(start, &mut self.queues, &mut self.socket);
                let had_input = mem::take(&mut self.socket.has_received) || has_events;
                timer.note_read(start..self.common.now(), had_input, self.common.intake());
            }
            let has_time = || !timer.is_due(self.common.now());
            let mut timeout =
                self.sessions.answer(self.common.now(), &mut self.queues, &mut self.socket, has_time);
            // The core's queue was full, and the core does not say when it has space again.
            let is_held_up = !self.queues.requests.is_empty();
            if is_held_up {
                timeout = timeout.min(Sessions::<TlsStream>::POLL_EVERY);
            }
            must_read = has_more || timeout.is_zero() || self.wait(timeout, timer.due()) || is_held_up;
        }
    }

    /// Returns whether there is something to read that no timer will see to.
    fn wait(&self, timeout: Duration, next_read: Option<Moment>) -> bool {
        if let Some(due) = next_read {
            self.wakeup.wait(None, timeout.min(due - self.common.now()));
            return false;
        }
        let sources = [Some(self.poll.registry().as_fd()), self.socket.descriptor()];
        self.wakeup.wait_for_either(sources, timeout).contains(&true) || !self.arrivals.is_empty()
    }

    /// Returns whether any stream has news.
    fn poll_streams(&mut self) -> bool {
        self.poll.poll(&mut self.events, Some(Duration::ZERO)).expect("an open poll can be read");
        for event in &self.events {
            if let Some(stream) = self.sessions.mark_ready(event.token().0) {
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
