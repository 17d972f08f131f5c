//! The thread that takes new connections through their handshakes, and deals them out.

use std::sync::Arc;

use crossbeam_channel::Sender;
use net::{Lobby, RolePermit, RoleQuotas};
use rustix::process::{getpriority_process, setpriority_process};
use types::Kind;
use types::gateway::{Outbox, Reason};

use crate::connection::Goodbye;
use crate::keeper::Bell;
use crate::lane::Lane;
use crate::stream::Stream;
use crate::turns::Phase;

/// The way to one keeper.
pub struct Entrance {
    pub arrivals: Sender<(Stream, Phase)>,
    pub bell: Arc<Bell>,
}

pub struct Acceptor {
    lane: Arc<Lane>,
    entrances: Vec<Entrance>,
    accepted: u64,
    quotas: RoleQuotas,
}

impl Acceptor {
    pub fn new(lane: Arc<Lane>, entrances: Vec<Entrance>) -> Self {
        Self { quotas: RoleQuotas::new(lane.limits.connections), lane, entrances, accepted: 0 }
    }

    pub fn run(mut self, mut lobby: Lobby) {
        // The door's threads may have been started with a raised priority, which strangers must not share.
        if getpriority_process(None).is_ok_and(|niceness| niceness < 0) {
            _ = setpriority_process(None, 0);
        }
        while !self.lane.is_closed() {
            // A socket that cannot be set up has already been closed by its gateway.
            lobby.round(|socket, session| _ = Stream::new(socket, session).map(|stream| self.deal(stream)));
            self.lane.counters.strangers.set(lobby.turned_away());
        }
    }

    fn deal(&mut self, mut stream: Stream) {
        let counters = &self.lane.counters;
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
        // This fails only when the door has closed.
        let _ = entrance.arrivals.send((stream, Phase::of_connection(self.accepted)));
        entrance.bell.ring();
    }

    fn check(&self, stream: &Stream) -> Result<RolePermit, Goodbye> {
        let (holder, limit) = (stream.peer().identity(), self.lane.limits.connections);
        if !holder.role().may_request(Kind::READ) {
            let text = format!("{holder} may not send requests; use a gateway's or an issuer's certificate");
            Err(Goodbye { reason: Reason::WRONG_ROLE, text })
        } else if self.lane.counters.connections.get() >= limit as u64 {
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
