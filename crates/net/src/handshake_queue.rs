//! Where every caller waits until its handshake has shown who it is.
//!
//! One thread serves a port's whole handshake queue, so unauthenticated callers can use one core at most, and never the
//! threads or connections of those who are authenticated. A caller that says nothing costs only a descriptor.
//!
//! When the handshake queue is full, a newcomer pushes out whoever has waited longest. Refusing the newcomer would let
//! idle sockets lock everybody out. This way a flood must outrun a whole handshake to stop it.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token};
use rustix::process::{Resource, getrlimit};
use socket2::SockRef;
use tls::{Credentials, Session, SessionError};

use crate::Wakeup;

const LISTENER: Token = Token(0);

/// Every gateway of a dead node may call at once.
const BACKLOG: i32 = 4_096;
/// Handshakes are continued after this many arrivals, or after a quarter of a smaller handshake queue.
const ARRIVALS_PER_ROUND: usize = 64;
/// How long to wait when accepting fails, which it does at once for as long as descriptors are short.
const RETRY_AFTER: Duration = Duration::from_millis(50);
/// Whoever can reach the port decides how many are turned away, and must not decide how long the log is.
const LOG_EVERY: Duration = Duration::from_secs(10);

/// What unauthenticated callers may cost.
#[derive(Clone, Copy, Debug)]
pub struct HandshakeQueueLimits {
    /// The most handshakes at one time.
    pub places: usize,
    /// How long one may take.
    pub timeout: Duration,
}

/// How many files and sockets this process may have open.
pub fn descriptor_limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// A port, and the callers there who have not yet proven who they are.
#[derive(Debug)]
pub struct HandshakeQueue {
    listener: TcpListener,
    credentials: Credentials,
    limits: HandshakeQueueLimits,
    poll: Poll,
    wakeup: Arc<Wakeup>,
    events: Events,
    /// In order of arrival.
    pending: BTreeMap<Token, PendingConnection>,
    newest: Token,
    /// When to accept again without being told that somebody is waiting.
    accept_at: Option<Instant>,
    turned_away: u64,
    quiet_until: Instant,
}

#[derive(Debug)]
struct PendingConnection {
    socket: TcpStream,
    /// Made when the first bytes come.
    session: Option<Box<Session>>,
    deadline: Instant,
}

impl HandshakeQueue {
    /// Takes over a port.
    pub fn new(
        listener: std::net::TcpListener,
        credentials: Credentials,
        limits: HandshakeQueueLimits,
    ) -> io::Result<Self> {
        SockRef::from(&listener).listen(BACKLOG)?;
        listener.set_nonblocking(true)?;
        let mut listener = TcpListener::from_std(listener);
        let poll = Poll::new()?;
        poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
        Ok(Self {
            listener,
            credentials,
            limits,
            poll,
            wakeup: Arc::new(Wakeup::new()?),
            events: Events::with_capacity(4 * ARRIVALS_PER_ROUND),
            pending: BTreeMap::new(),
            newest: LISTENER,
            accept_at: None,
            turned_away: 0,
            quiet_until: Instant::now(),
        })
    }

    /// What ends the wait of a [`round`](Self::round) from another thread.
    pub fn wakeup(&self) -> Arc<Wakeup> {
        Arc::clone(&self.wakeup)
    }

    /// How many callers have failed their handshake, run out of time or been pushed out.
    pub fn turned_away(&self) -> u64 {
        self.turned_away
    }

    /// Waits for events, and hands each holder of a good certificate to `admit`. Its socket does not block.
    pub fn round(&mut self, mut admit: impl FnMut(TcpStream, Session)) {
        let first_deadline = self.pending.first_key_value().map(|(_, caller)| caller.deadline);
        let until = first_deadline.into_iter().chain(self.accept_at).min();
        let timeout = until.map_or(Duration::MAX, |until| until.saturating_duration_since(Instant::now()));
        self.wakeup.wait(Some(self.poll.registry().as_fd()), timeout);
        if let Err(error) = self.poll.poll(&mut self.events, Some(Duration::ZERO)) {
            assert_eq!(error.kind(), ErrorKind::Interrupted, "an open poll can be read");
        }
        let ready: Vec<_> = self.events.iter().map(|event| (event.token(), event.is_read_closed())).collect();
        for &(token, has_left) in &ready {
            match self.attend(token, has_left) {
                Ok(Some((socket, session))) => admit(socket, session),
                Ok(None) => {}
                Err(error) => self.turn_away(token, &error),
            }
        }
        let now = Instant::now();
        while let Some((&token, _)) = self.pending.first_key_value().filter(|(_, it)| it.deadline <= now) {
            self.turn_away(token, &"its handshake took too long");
        }
        if ready.iter().any(|&(token, _)| token == LISTENER) || self.accept_at.is_some_and(|due| due <= now) {
            self.accept_at = self.take_arrivals(now);
        }
    }

    /// Goes on with a handshake, and returns the caller if that is over.
    fn attend(&mut self, token: Token, has_left: bool) -> Result<Option<(TcpStream, Session)>, SessionError> {
        let Some(PendingConnection { socket, session, .. }) = self.pending.get_mut(&token) else {
            return Ok(None);
        };
        let session = match session {
            Some(session) => session,
            // Callers that give up and dial again would otherwise keep a crowded handshake queue busy with the dead.
            None if has_left => return Err(io::Error::other("it left before its handshake began").into()),
            None => {
                self.poll.registry().reregister(socket, token, Interest::READABLE | Interest::WRITABLE)?;
                session.insert(Box::new(Session::accept(&self.credentials)?))
            }
        };
        if !session.shake_hands(socket)? {
            return Ok(None);
        }
        self.poll.registry().deregister(socket)?;
        Ok(self.pending.remove(&token).and_then(|caller| Some((caller.socket, *caller.session?))))
    }

    /// Returns when to come back for more.
    fn take_arrivals(&mut self, now: Instant) -> Option<Instant> {
        for _ in 0..(self.limits.places / 4).clamp(1, ARRIVALS_PER_ROUND) {
            match self.listener.accept().and_then(|(socket, _)| self.let_in(socket, now)) {
                Ok(()) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => return None,
                // Its owner has shut the listener down.
                Err(error) if error.kind() == ErrorKind::InvalidInput => return None,
                Err(error) => {
                    self.log_now_and_then(format_args!(
                        "cannot accept: {error}; if this lasts, raise `ulimit -n`"
                    ));
                    return Some(now + RETRY_AFTER);
                }
            }
        }
        Some(now)
    }

    fn let_in(&mut self, mut socket: TcpStream, now: Instant) -> io::Result<()> {
        if self.pending.len() >= self.limits.places
            && let Some((&oldest, _)) = self.pending.first_key_value()
        {
            self.turn_away(oldest, &"too many others are waiting");
        }
        self.newest.0 += 1;
        socket.set_nodelay(true)?;
        self.poll.registry().register(&mut socket, self.newest, Interest::READABLE)?;
        self.pending.insert(
            self.newest,
            PendingConnection { socket, session: None, deadline: now + self.limits.timeout },
        );
        Ok(())
    }

    fn turn_away(&mut self, token: Token, why: &dyn std::fmt::Display) {
        let caller = self.pending.remove(&token).expect("a caller leaves once");
        self.turned_away += 1;
        if let Ok(address) = caller.socket.peer_addr() {
            let count = self.turned_away;
            self.log_now_and_then(format_args!("turned away {address} ({count} callers so far): {why}"));
        }
    }

    fn log_now_and_then(&mut self, what: std::fmt::Arguments<'_>) {
        let now = Instant::now();
        if now >= self.quiet_until {
            self.quiet_until = now + LOG_EVERY;
            tracing::warn!("port {} {what}", self.listener.local_addr().map_or(0, |address| address.port()));
        }
    }
}
