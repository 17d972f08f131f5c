//! Whether a caller that has proven its identity may have a connection.

use std::fmt::Display;
use std::sync::Arc;

use types::gateway::Reason;
use types::{Digest, Kind};

use crate::holder::Holder;
use crate::send_window::Phase;
use crate::{Goodbye, Shared};

/// The kinds of request that a connection may send.
#[derive(Clone, Copy, Debug)]
pub struct Permissions([u64; 4]);

impl Permissions {
    /// The kinds for which `is_allowed` is true.
    pub fn new(is_allowed: impl Fn(Kind) -> bool) -> Self {
        let mut bits = [0; 4];
        for kind in (0..=u8::MAX).filter(|&kind| is_allowed(Kind(kind))) {
            bits[usize::from(kind / 64)] |= 1 << (kind % 64);
        }
        Self(bits)
    }

    #[inline]
    pub(crate) fn allow(&self, Kind(kind): Kind) -> bool {
        self.0[usize::from(kind / 64)] >> (kind % 64) & 1 == 1
    }
}

/// What the handshake has shown about a caller.
pub struct Caller<'a> {
    /// The holder of its certificate.
    pub holder: &'a dyn Display,
    /// The name in it, which the feed gives as the author of its requests.
    pub name: &'a str,
    /// What the certificate's role may request.
    pub permissions: Permissions,
    /// How many sessions the holder has open, this one included.
    pub sessions: usize,
    /// Whether its role is within the share of connections that one role may have.
    pub is_within_role_quota: bool,
}

/// A connection that counts against the limit. Pass it to [`Sessions::add`](crate::Sessions::add).
#[derive(Debug)]
#[must_use]
pub struct Admitted {
    /// The I/O thread that is to serve it.
    pub io_thread: usize,
    pub(crate) permissions: Permissions,
    pub(crate) holder: Arc<Holder>,
    pub(crate) phase: Phase,
}

impl Shared {
    /// Admits a connection, or says why not. Only one thread may call this.
    pub fn admit_connection(&self, caller: &Caller<'_>) -> Result<Admitted, Goodbye> {
        if let Some(goodbye) = self.objection_to(caller) {
            self.counters.turned_away.add(1);
            return Err(goodbye);
        }
        self.counters.connections.add(1);
        self.counters.connections_ever.add(1);
        let ordinal = self.counters.connections_ever.get();
        // Each round gives every thread one connection, but begins anywhere: gateways that start together dial their
        // homes and their standbys in a pattern, which would leave some threads with all the busy connections.
        let threads = self.config.threads as u64;
        let first = Digest(0).then(&(ordinal / threads).to_le_bytes()).0 % threads;
        Ok(Admitted {
            io_thread: ((first + ordinal) % threads) as usize,
            permissions: caller.permissions,
            holder: self.holders.enter(
                caller.holder.to_string(),
                caller.name,
                self.last_beat(),
                &self.config,
            ),
            phase: Phase::of_connection(ordinal),
        })
    }

    fn objection_to(&self, caller: &Caller<'_>) -> Option<Goodbye> {
        let (holder, limit) = (caller.holder, self.limits.connections);
        if !caller.permissions.allow(Kind::READ) {
            let text = format!("{holder} may not send requests; use a gateway's or an issuer's certificate");
            return Some(Goodbye { reason: Reason::WRONG_ROLE, text });
        }
        let text = if self.counters.connections.get() >= limit as u64 {
            format!("the node has {limit} connections, its limit; use fewer, or raise its `ulimit -n`")
        } else if caller.sessions > limit - limit / 4 {
            format!("{holder} has three quarters of the {limit} connections that the node takes")
        } else if !caller.is_within_role_quota {
            format!("the role of {holder} has its whole quota of the node's {limit} connections")
        } else {
            return None;
        };
        Some(Goodbye { reason: Reason::TOO_MANY_CONNECTIONS, text })
    }
}
