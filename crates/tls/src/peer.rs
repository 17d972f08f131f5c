//! The proven holder at the other end of a session, for as long as its certificate stays good.
//!
//! Checking a chain again takes a tenth of a millisecond, and a router has thousands. So the thread that watches
//! the files does it, once for each certificate, and the threads that serve only look at a flag.
//!
//! A peer chooses what else it sends with its certificate, so nothing here is counted or kept by the whole chain.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use rustls::pki_types::CertificateDer;

use crate::clock::unix_time;
use crate::policy::Policy;
use crate::{Certificate, Identity};

/// So many chains are checked before the files are read again.
const CHECKS_IN_A_REVIEW: usize = 64;

/// Whom a handshake has proven to be at the other end.
#[derive(Clone, Debug)]
pub struct Peer {
    standing: Arc<Standing>,
    /// Shared by all of one holder's sessions, whichever of its certificates they have.
    holder: Arc<()>,
}

#[derive(Debug)]
struct Standing {
    certificate: Certificate,
    /// The chain that it first came with.
    chain: Vec<CertificateDer<'static>>,
    /// The edition of the policy that last accepted the chain.
    accepted_by: AtomicU64,
    /// The last second before a certificate ends that the chain may rest on.
    accepted_through: AtomicU64,
    is_dismissed: Arc<AtomicBool>,
}

/// Says whether a peer is dismissed, for as long as one of its sessions lasts, without counting as another.
#[derive(Debug)]
pub struct Dismissal(Arc<AtomicBool>);

impl Dismissal {
    /// As [`Peer::is_dismissed`].
    #[inline]
    pub fn has_come(&self) -> bool {
        self.0.load(Relaxed)
    }
}

impl Peer {
    /// What its certificate says.
    #[inline]
    pub fn identity(&self) -> &Identity {
        &self.standing.certificate.identity
    }

    /// About how many sessions this process has with its holder, under any certificate.
    pub fn sessions(&self) -> usize {
        Arc::strong_count(&self.holder)
    }

    /// Whether a certificate of its chain has expired, been revoked or lost its authority since the handshake.
    #[inline]
    pub fn is_dismissed(&self) -> bool {
        self.standing.is_dismissed.load(Relaxed)
    }

    /// For whoever watches a session that it does not own.
    pub fn dismissal(&self) -> Dismissal {
        Dismissal(Arc::clone(&self.standing.is_dismissed))
    }
}

/// The peers that somebody in this process still talks to.
#[derive(Default)]
pub(crate) struct PeerRegistry(Mutex<Entries>);

#[derive(Default)]
struct Entries {
    /// By the bytes of the holder's own certificate.
    standings: BTreeMap<Vec<u8>, Weak<Standing>>,
    /// By identity.
    holders: BTreeMap<String, Weak<()>>,
}

impl PeerRegistry {
    /// Enters a chain that `policy` has accepted, no earlier than in the second `since`. It may no longer be the newest policy.
    pub(crate) fn enter(
        &self,
        certificate: Certificate,
        chain: &[CertificateDer<'static>],
        policy: &Policy,
        since: u64,
    ) -> Peer {
        let Entries { standings, holders } = &mut *self.entries();
        let entry = holders.entry(certificate.identity.dns_name()).or_default();
        let holder = entry.upgrade().unwrap_or_default();
        *entry = Arc::downgrade(&holder);

        let entry = standings.entry(chain[0].to_vec()).or_default();
        let known = entry.upgrade().filter(|standing| !standing.is_dismissed.load(Relaxed));
        let standing = known.unwrap_or_else(|| {
            let (accepted_by, is_dismissed) = (policy.edition.into(), Arc::default());
            let accepted_through = policy.verdict_lasts_through(chain, since).into();
            Arc::new(Standing {
                certificate,
                chain: chain.into(),
                accepted_by,
                accepted_through,
                is_dismissed,
            })
        });
        *entry = Arc::downgrade(&standing);
        Peer { standing, holder }
    }

    /// Dismisses those whom `policy` would not accept now, and returns whether it has looked at everybody.
    ///
    /// It begins with the certificates that seem revoked or expired, so no number of good ones delays their end.
    pub(crate) fn review(&self, policy: &Policy) -> bool {
        let (now, mut unchecked) = (policy.now(), Vec::new());
        for standing in self.present().into_iter().filter(|standing| !standing.is_dismissed.load(Relaxed)) {
            let has_lapsed = now > standing.accepted_through.load(Relaxed);
            if has_lapsed || standing.accepted_by.load(Relaxed) != policy.edition {
                let certificate = &standing.certificate;
                if policy.lists(certificate) || now > unix_time(certificate.expires).as_secs() {
                    standing.check(policy);
                } else {
                    unchecked.push(standing);
                }
            }
        }
        unchecked.iter().take(CHECKS_IN_A_REVIEW).for_each(|standing| standing.check(policy));
        unchecked.len() <= CHECKS_IN_A_REVIEW
    }

    /// Also forgets those who have left.
    fn present(&self) -> Vec<Arc<Standing>> {
        let (Entries { standings, holders }, mut present) = (&mut *self.entries(), Vec::new());
        holders.retain(|_, holder| holder.strong_count() > 0);
        standings.retain(|_, entry| entry.upgrade().map(|standing| present.push(standing)).is_some());
        present
    }

    fn entries(&self) -> MutexGuard<'_, Entries> {
        self.0.lock().expect("nothing panics while it holds the registry")
    }
}

impl Standing {
    fn check(&self, policy: &Policy) {
        self.accepted_by.store(policy.edition, Relaxed);
        self.accepted_through.store(policy.verdict_lasts_through(&self.chain, policy.now()), Relaxed);
        if !policy.accepts(&self.chain) {
            self.is_dismissed.store(true, Relaxed);
            let Certificate { identity, serial, .. } = &self.certificate;
            tracing::warn!("the sessions of {identity} end: its certificate {serial} is no longer trusted");
        }
    }
}
