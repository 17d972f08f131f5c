//! The thread that takes new connections through their handshakes, and passes them to the I/O threads.

use std::sync::Arc;

use crossbeam_channel::Sender;
use net::{HandshakeQueue, RoleQuotas};
use router::io::Stream;
use router::{Admitted, Caller, Permissions};
use rustix::process::{getpriority_process, setpriority_process};
use types::gateway::Outbox;

use super::Common;
use super::stream::TlsStream;

pub struct Acceptor {
    pub common: Arc<Common>,
    /// By group.
    pub arrivals: Vec<Sender<(TlsStream, Admitted)>>,
    pub quotas: RoleQuotas,
}

impl Acceptor {
    pub fn run(self, mut handshake_queue: HandshakeQueue) {
        // The router's threads may have been started with a raised priority, which unauthenticated callers must not get.
        if getpriority_process(None).is_ok_and(|niceness| niceness < 0) {
            _ = setpriority_process(None, 0);
        }
        while !self.common.is_closed() {
            // A socket that cannot be set up has already been closed by its gateway.
            handshake_queue
                .round(|socket, session| _ = TlsStream::new(socket, session).map(|it| self.pass_on(it)));
            self.common.shared.set_failed_handshakes(handshake_queue.turned_away());
        }
    }

    fn pass_on(&self, mut stream: TlsStream) {
        let holder = stream.peer().identity();
        let permit = self.quotas.admit(holder.role());
        let caller = Caller {
            holder,
            name: holder.name(),
            permissions: Permissions::new(|kind| holder.role().may_request(kind)),
            sessions: stream.peer().sessions(),
            is_within_role_quota: permit.is_some(),
        };
        match self.common.shared.admit_connection(&caller) {
            Ok(admitted) => {
                stream.keep_until_closed(permit);
                let group = admitted.io_thread;
                // This fails only when the router has closed.
                _ = self.arrivals[group].send((stream, admitted));
                self.common.crew.ring(group);
            }
            Err(goodbye) => {
                let mut outbox = Outbox::default();
                goodbye.encode(&mut outbox);
                _ = stream.write(outbox.unsent());
            }
        }
    }
}
