//! The thread that takes new connections through their handshakes, and deals them out.

use std::sync::Arc;

use crossbeam_channel::Sender;
use net::{HandshakeQueue, RolePermit, RoleQuotas};
use rustix::process::{getpriority_process, setpriority_process};
use types::Kind;
use types::gateway::{Outbox, Reason};

use crate::connection::Goodbye;
use crate::io_thread::Wakeup;
use crate::send_window::Phase;
use crate::shared::Shared;
use crate::stream::Stream;

/// The way to one I/O thread.
pub struct IoThreadInbox {
    pub arrivals: Sender<(Stream, Phase)>,
    pub wakeup: Arc<Wakeup>,
}

pub struct Acceptor {
    shared: Arc<Shared>,
    entrances: Vec<IoThreadInbox>,
    accepted: u64,
    quotas: RoleQuotas,
}

impl Acceptor {
    pub fn new(shared: Arc<Shared>, entrances: Vec<IoThreadInbox>) -> Self {
        Self { quotas: RoleQuotas::new(shared.limits.connections), shared, entrances, accepted: 0 }
    }

    pub fn run(mut self, mut handshake_queue: HandshakeQueue) {
        // The router's threads may have been started with a raised priority, which strangers must not share.
        if getpriority_process(None).is_ok_and(|niceness| niceness < 0) {
            _ = setpriority_process(None, 0);
        }
        while !self.shared.is_closed() {
            // A socket that cannot be set up has already been closed by its gateway.
            handshake_queue
                .round(|socket, session| _ = Stream::new(socket, session).map(|stream| self.deal(stream)));
            self.shared.counters.strangers.set(handshake_queue.turned_away());
        }
    }

    fn deal(&mut self, mut stream: Stream) {
        let counters = &self.shared.counters;
        match self.check(&stream) {
            Ok(permit) => stream.keep_until_closed(permit),
            Err(goodbye) => {
                counters.turned_away.add(1);
                let mut outbox = Outbox::default();
                goodbye.encode(&mut outbox);
                let _ = stream.write(outbox.unsent());
                return;
            }
        }
        self.accepted += 1;
        counters.connections.add(1);
        let entrance = &self.entrances[self.accepted as usize % self.entrances.len()];
        // This fails only when the router has closed.
        let _ = entrance.arrivals.send((stream, Phase::of_connection(self.accepted)));
        entrance.wakeup.ring();
    }

    fn check(&self, stream: &Stream) -> Result<RolePermit, Goodbye> {
        let (holder, limit) = (stream.peer().identity(), self.shared.limits.connections);
        if !holder.role().may_request(Kind::READ) {
            let text = format!("{holder} may not send requests; use a gateway's or an issuer's certificate");
            Err(Goodbye { reason: Reason::WRONG_ROLE, text })
        } else if self.shared.counters.connections.get() >= limit as u64 {
            let text =
                format!("the node has {limit} connections, its limit; use fewer, or raise its `ulimit -n`");
            Err(Goodbye { reason: Reason::TOO_MANY_CONNECTIONS, text })
        } else if stream.peer().sessions() > limit - limit / 4 {
            let text = format!("{holder} has three quarters of the {limit} connections that the node takes");
            Err(Goodbye { reason: Reason::TOO_MANY_CONNECTIONS, text })
        } else {
            self.quotas.admit(holder.role()).ok_or_else(|| {
                let text =
                    format!("the role of {holder} has its whole quota of the node's {limit} connections");
                Goodbye { reason: Reason::TOO_MANY_CONNECTIONS, text }
            })
        }
    }
}
