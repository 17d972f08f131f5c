//! The proven holder at the other end of a session, for as long as its certificate stays good.
//!
//! Checking a chain again takes a tenth of a millisecond, and a router has thousands. So the thread that watches
//! the files does it, once for each certificate, and the threads that serve only look at a flag.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::SystemTime;

use rustls::pki_types::CertificateDer;

use crate::policy::Policy;
use crate::{Certificate, Identity};

/// Whom a handshake has proven to be at the other end.
#[derive(Clone, Debug)]
pub struct Peer(Arc<Standing>);

#[derive(Debug)]
struct Standing {
    certificate: Certificate,
    chain: Vec<CertificateDer<'static>>,
    /// The edition of the policy that last accepted the chain.
    accepted_by: AtomicU64,
    is_dismissed: Arc<AtomicBool>,
}

/// Says whether a peer is dismissed, for as long as one of its sessions lasts, without counting as another.
pub(crate) struct Dismissal(Arc<AtomicBool>);

impl Dismissal {
    #[inline]
    pub(crate) fn has_come(&self) -> bool {
        self.0.load(Relaxed)
    }
}

impl Peer {
    /// What its certificate says.
    #[inline]
    pub fn identity(&self) -> &Identity {
        &self.0.certificate.identity
    }

    /// About how many sessions this process has with its certificate.
    pub fn sessions(&self) -> usize {
        Arc::strong_count(&self.0)
    }

    /// Whether its certificate has expired, been revoked or lost its authority since the handshake.
    #[inline]
    pub fn is_dismissed(&self) -> bool {
        self.0.is_dismissed.load(Relaxed)
    }

    pub(crate) fn dismissal(&self) -> Dismissal {
        Dismissal(Arc::clone(&self.0.is_dismissed))
    }
}

/// The peers that somebody in this process still talks to, by their chains.
#[derive(Default)]
pub(crate) struct PeerRegistry(Mutex<BTreeMap<Vec<u8>, Weak<Standing>>>);

impl PeerRegistry {
    /// Enters a chain that the policy of this `edition` has accepted, which may no longer be the newest.
    pub(crate) fn enter(
        &self,
        certificate: Certificate,
        chain: &[CertificateDer<'static>],
        edition: u64,
    ) -> Peer {
        let mut entries = self.entries();
        let entry = entries.entry(chain.iter().flat_map(|link| link.iter().copied()).collect()).or_default();
        entry.upgrade().map(Peer).filter(|peer| !peer.is_dismissed()).unwrap_or_else(|| {
            let (accepted_by, is_dismissed) = (edition.into(), Arc::default());
            let standing = Arc::new(Standing { certificate, chain: chain.into(), accepted_by, is_dismissed });
            *entry = Arc::downgrade(&standing);
            Peer(standing)
        })
    }

    /// Dismisses those whom `policy` would not accept now.
    pub(crate) fn review(&self, policy: &Policy) {
        let mut present = Vec::new();
        self.entries().retain(|_, entry| entry.upgrade().map(|standing| present.push(standing)).is_some());
        let now = SystemTime::now();
        for standing in present.iter().filter(|standing| !standing.is_dismissed.load(Relaxed)) {
            let is_due = standing.accepted_by.swap(policy.edition, Relaxed) != policy.edition
                || now > standing.certificate.expires;
            if is_due && !policy.accepts(&standing.chain) {
                standing.is_dismissed.store(true, Relaxed);
                let Certificate { identity, serial, .. } = &standing.certificate;
                tracing::warn!(
                    "the sessions of {identity} end: its certificate {serial} is no longer trusted"
                );
            }
        }
    }

    fn entries(&self) -> MutexGuard<'_, BTreeMap<Vec<u8>, Weak<Standing>>> {
        self.0.lock().expect("nothing panics while it holds the registry")
    }
}
