//! Agreeing on the keys for frames.
//!
//! Each pair of keys, one for each direction, comes from a handshake of its own on the transfer port:
//!
//! ```text
//! caller: handshake; core decrypts under the new key -- FrameKeys ---->
//!                                                     callee: core takes up both of the new keys
//! caller: core encrypts under the new key         <------ done -------
//! ```
//!
//! So nobody encrypts under a key that the other's core does not yet hold, and a change loses nothing. Until an
//! exchange succeeds, the old keys stay in use. Both ends also look up the other's address each time.
//!
//! Two processes that never send each other a datagram never have keys. The core thread's `watch` asks for an exchange when
//! it has something to send and no good key, or when the peer stays silent. Silence is the one sign of every way in which
//! keys can go wrong (a restart, half an exchange, a revocation), and an outsider cannot fake it with a datagram. The
//! `queue` adds the renewals that time and a new certificate call for, and decides which exchanges may run.

mod queue;
mod watch;

use std::error::Error;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender, bounded};
use net::host::Priority;
use net::{Connection, NetError, Terms};
use tls::{Credentials, FrameKeys, Serial, Session};
use types::NodeId;

use self::queue::ExchangeQueue;
pub(crate) use self::watch::{KeyWatch, Need};
use crate::addresses::Route;
use crate::calls::{PEER_TERMS, PeerCall, PeerReply};
use crate::directory::Directory;
use crate::inbox::{Inbox, Input};
use crate::machine::Machine;
use crate::{NodeError, threads};

/// A peer that takes longer is frozen or cut off, and a fresh try will find it sooner when it is back.
const TIMEOUT: Duration = Duration::from_secs(1);

/// What the thread with the queue is told.
enum Note {
    Needed(NodeId, Need),
    /// The peer has called, and an exchange has succeeded.
    Accepted(NodeId),
    /// This process's own call is over. It was made under a certificate with this serial number.
    Ended(NodeId, Result<Serial, Failure>),
}

enum Failure {
    /// It is not logged here, as the protocol reports it.
    PeerIsDown,
    Other(String),
}

/// Makes and accepts exchanges. Clones share one queue.
#[derive(Clone)]
pub(crate) struct Keys {
    directory: Directory,
    credentials: Credentials,
    inbox: Inbox,
    mtu: Option<usize>,
    notes: Sender<Note>,
}

impl Keys {
    /// Starts the one thread that stays. An exchange gets a thread while it lasts, so that a frozen peer holds up no other.
    pub(crate) fn start(
        me: NodeId,
        machine: Machine,
        directory: Directory,
        credentials: Credentials,
        inbox: Inbox,
    ) -> Result<Self, NodeError> {
        let (notes, noted) = bounded(2 * NodeId::LIMIT);
        let cluster = directory.cluster();
        let keys = Self { directory, credentials, inbox, mtu: cluster.mtu, notes };
        let (own, queue) =
            (keys.clone(), ExchangeQueue::new(me, cluster.grid, machine.crowd(), Instant::now()));
        threads::spawn("frame-keys", Priority::Normal, move || own.run(queue, &noted))?;
        Ok(keys)
    }

    /// Asks for an exchange. It never blocks, and the watch asks again if the request is lost.
    pub(crate) fn request(&self, peer: NodeId, need: Need) {
        _ = self.notes.try_send(Note::Needed(peer, need));
    }

    fn run(&self, mut queue: ExchangeQueue, notes: &Receiver<Note>) {
        loop {
            let first = notes.recv_deadline(queue.deadline()).ok();
            let (now, serial) = (Instant::now(), self.credentials.certificate().serial);
            for note in first.into_iter().chain(notes.try_iter()) {
                match note {
                    Note::Needed(peer, need) => queue.add(peer, need),
                    Note::Accepted(peer) => queue.handle_accepted(now, peer, &serial),
                    Note::Ended(peer, outcome) => queue.handle_end(now, peer, outcome),
                }
            }
            queue.add_renewals(now, &serial);
            while let Some(peer) = queue.start_next(now) {
                let keys = self.clone();
                if let Err(error) = threads::spawn("key-exchange", Priority::Normal, move || keys.call(peer))
                {
                    queue.handle_end(now, peer, Err(Failure::Other(error.to_string())));
                }
            }
        }
    }

    fn call(&self, peer: NodeId) {
        let serial = self.credentials.certificate().serial;
        let outcome = self.exchange(peer).map(|()| serial).map_err(|error| {
            let (name, address) = (self.directory.grid().name(peer), self.directory.transfer(peer));
            let complaint = format!("cannot agree on keys with {name} at {address}: {error}");
            if let Some(NetError::Io(_) | NetError::Closed | NetError::TimedOut) = error.downcast_ref() {
                tracing::debug!("{complaint}");
                return Failure::PeerIsDown;
            }
            Failure::Other(complaint)
        });
        _ = self.notes.send(Note::Ended(peer, outcome));
    }

    fn exchange(&self, peer: NodeId) -> Result<(), Box<dyn Error>> {
        const STUCK: &str = "this node's core thread does not answer";
        let cluster = self.directory.cluster();
        // Its replica set has been removed. It may be added again, so it is treated as one that is down.
        if !cluster.grid.processes().contains(peer) {
            return Err(NetError::Closed.into());
        }
        self.find_route(peer)?;
        let address = self.directory.transfer(peer).resolve().map_err(NetError::Io)?;
        let terms = Terms { timeout: TIMEOUT, ..PEER_TERMS };
        let mut connection = Connection::dial(address, &cluster.identity_of(peer), terms, &self.credentials)?;
        let FrameKeys { encryptor, decryptor } =
            connection.session().take_frame_keys().expect("the session is new");
        self.inbox.ask(TIMEOUT, |done| Input::Decryptor(peer, decryptor.into(), done)).ok_or(STUCK)?;
        connection.call::<PeerReply>(&PeerCall::FrameKeys)?;
        self.inbox.post(Input::Encryptor(peer, encryptor.into()));
        Ok(())
    }

    /// A name that stops resolving keeps its last route: the peer is most likely still there.
    fn find_route(&self, peer: NodeId) -> Result<(), String> {
        let name = self.directory.frames(peer);
        let route = Route::to(&name, self.mtu)
            .map_err(|error| format!("cannot reach {name} yet; still trying: {error}"))?;
        self.inbox.post(Input::Route(peer, route));
        Ok(())
    }

    /// The callee's half. `None` if the session has given keys before, or the core thread does not answer.
    pub(crate) fn accept(&self, caller: NodeId, session: &mut Session) -> Option<()> {
        let FrameKeys { encryptor, decryptor } = session.take_frame_keys()?;
        // With no route at all, the watch will ask for an exchange, and that will report the error.
        _ = self.find_route(caller);
        self.inbox.ask(TIMEOUT, |done| Input::Decryptor(caller, decryptor.into(), done))?;
        self.inbox.post(Input::Encryptor(caller, encryptor.into()));
        self.notes.send(Note::Accepted(caller)).ok()
    }
}
