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
//! exchange succeeds, the old keys stay in use.
//!
//! Either node may call. It does so when it starts, when a key is worn or old, when its certificate has been
//! renewed, and when the peer has been silent. Silence is the one sign of every way in which keys can go wrong
//! (a restart, half an exchange, a revocation), and an outsider cannot fake it with a datagram.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use config::Address;
use net::host::Priority;
use net::{Connection, NetError, Terms};
use tls::{Credentials, FrameKeys, Identity, Serial, Session};
use types::NodeId;

use crate::calls::{PEER_TERMS, PeerCall, PeerReply};
use crate::directory::Directory;
use crate::inbox::{Inbox, Input};
use crate::{NodeError, threads};

/// A peer that takes longer is frozen or cut off, and a fresh try will find it sooner when it is back.
const TIMEOUT: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// Longer than the longest slot, within which a peer replies.
const SILENCE: Duration = Duration::from_millis(250);
const KEY_LIFETIME: Duration = Duration::from_secs(60 * 60);

/// What the core thread notes about one peer's keys, for the thread that renews them.
#[derive(Debug, Default)]
pub(crate) struct KeySignals {
    /// A datagram has come since the last look.
    pub(crate) is_heard: AtomicBool,
    /// One has been sent since then. A router and a replica with nothing to say to each other may be silent for long.
    pub(crate) is_addressed: AtomicBool,
    /// The key that the core encrypts under has had its share of bytes.
    pub(crate) is_worn: AtomicBool,
}

/// Keeps the keys with one peer fresh, on a thread of its own, so that a frozen peer holds up no other.
pub(crate) struct Renewer {
    pub(crate) peer: NodeId,
    pub(crate) identity: Identity,
    pub(crate) directory: Directory,
    pub(crate) credentials: Credentials,
    pub(crate) signs: Arc<KeySignals>,
    pub(crate) inbox: Inbox,
}

impl Renewer {
    pub(crate) fn start(self) -> Result<(), NodeError> {
        threads::spawn("frame-keys", Priority::Normal, move || self.run())
    }

    fn run(self) {
        let mut last_complaint = None;
        loop {
            while !self.directory.grid().processes().contains(self.peer) {
                thread::sleep(SILENCE);
            }
            let (serial, address) =
                (self.credentials.certificate().serial, self.directory.transfer(self.peer));
            let Err(error) = self.exchange(&address) else {
                last_complaint = None;
                self.wait_for_need(&serial);
                continue;
            };
            // A peer that is down is not logged here: the protocol reports it.
            let is_down =
                matches!(error.downcast_ref(), Some(NetError::Io(_) | NetError::Closed | NetError::TimedOut));
            let complaint =
                format!("cannot agree on keys with {} at {address}: {error}", self.identity.name());
            if is_down || last_complaint.as_ref() == Some(&complaint) {
                tracing::debug!("{complaint}");
            } else {
                tracing::warn!("{}", last_complaint.insert(complaint));
            }
            thread::sleep(SILENCE);
        }
    }

    fn exchange(&self, address: &Address) -> Result<(), Box<dyn Error>> {
        const STUCK: &str = "this node's core thread does not answer";
        let address = address.resolve().map_err(NetError::Io)?;
        let terms = Terms { timeout: TIMEOUT, ..PEER_TERMS };
        let mut connection = Connection::dial(address, &self.identity, terms, &self.credentials)?;
        let FrameKeys { encryptor, decryptor } =
            connection.session().take_frame_keys().expect("the session is new");
        self.inbox.ask(TIMEOUT, |done| Input::Decryptor(self.peer, decryptor.into(), done)).ok_or(STUCK)?;
        connection.call::<PeerReply>(&PeerCall::FrameKeys)?;
        self.inbox.post(Input::Encryptor(self.peer, encryptor.into()));
        Ok(())
    }

    /// Counts looks, not time, so that a pause of this process is not taken for the peer's silence.
    fn wait_for_need(&self, exchanged_under: &Serial) {
        let (exchanged, mut silence) = (Instant::now(), Duration::ZERO);
        while silence < SILENCE && exchanged.elapsed() < KEY_LIFETIME {
            thread::sleep(LOOK_EVERY);
            let unanswered =
                if self.signs.is_addressed.swap(false, Relaxed) { LOOK_EVERY } else { Duration::ZERO };
            silence =
                if self.signs.is_heard.swap(false, Relaxed) { Duration::ZERO } else { silence + unanswered };
            if self.signs.is_worn.load(Relaxed) || self.credentials.certificate().serial != *exchanged_under {
                break;
            }
        }
    }
}

/// The callee's half. `None` if the session has given keys before, or the core thread does not answer.
pub(crate) fn accept(caller: NodeId, session: &mut Session, inbox: &Inbox) -> Option<()> {
    let FrameKeys { encryptor, decryptor } = session.take_frame_keys()?;
    inbox.ask(TIMEOUT, |done| Input::Decryptor(caller, decryptor.into(), done))?;
    inbox.post(Input::Encryptor(caller, encryptor.into()));
    Some(())
}
