//! The first bytes inside a session: `magic | version u16 | service u8 | welcome u8`.
//!
//! Both ends send them without waiting for the other, so that when they do not match, each can say what was
//! wrong. `welcome` is 0 from a server whose service is not for the caller's role.

use std::fmt;

use tls::Role;

use crate::NetError;

pub(crate) const BYTES: usize = 8;
const MAGIC: [u8; 4] = *b"CWNT";

/// Covers all that nodes, the arbiter and tools say to each other. Frames need keys from a call, so it covers them
/// too. Releases with the same version can run in one cluster.
pub const VERSION: u16 = 14;

/// What a port is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    /// A voter of the arbiter.
    Arbiter = 1,
    /// Nodes that agree on keys for their frames, and copy checkpoints and slots from each other. Routers
    /// only agree on keys, and backups only copy.
    Transfer = 2,
    /// A node's status, faults and recovery.
    Admin = 3,
    /// The parts of one load, which agree on a start and check their histories together.
    Load = 4,
    /// The feed of changes, on the port for administration.
    Feed = 5,
}

impl Service {
    /// Who may call it at all.
    pub(crate) fn is_for(self, role: Role) -> bool {
        match self {
            Self::Arbiter => role.has_disk() || matches!(role, Role::Operator | Role::Arbiter),
            Self::Transfer => role.has_disk() || matches!(role, Role::Router | Role::Backup),
            Self::Admin => role == Role::Operator,
            Self::Load => role == Role::Issuer,
            Self::Feed => role == Role::Settlement,
        }
    }

    /// Whose certificate a person who calls it should use.
    pub(crate) fn usual_holder(self) -> &'static str {
        match self {
            Self::Arbiter | Self::Admin => "an operator's",
            Self::Transfer => "a backup's",
            Self::Load => "an issuer's",
            Self::Feed => "settlement's",
        }
    }
}

impl fmt::Display for Service {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Arbiter => "arbiter",
            Self::Transfer => "transfer",
            Self::Admin => "admin",
            Self::Load => "load",
            Self::Feed => "feed",
        })
    }
}

/// The greeting of one end.
pub fn encode(service: Service, is_welcome: bool) -> Vec<u8> {
    [&MAGIC[..], &VERSION.to_le_bytes(), &[service as u8, is_welcome.into()]].concat()
}

/// Whether the other end has the same service in mind, and will talk.
pub fn check(ours: Service, greeting: [u8; BYTES]) -> Result<(), NetError> {
    let [magic @ .., low, high, service, welcome] = greeting;
    let version = u16::from_le_bytes([low, high]);
    if magic != MAGIC {
        Err(NetError::Stranger)
    } else if version != VERSION {
        Err(NetError::OtherVersion(version))
    } else if service != ours as u8 {
        let known = [Service::Arbiter, Service::Transfer, Service::Admin, Service::Load, Service::Feed];
        let meant = known.into_iter().find(|&known| known as u8 == service);
        Err(meant.map_or(NetError::Stranger, NetError::OtherService))
    } else if welcome != 1 {
        Err(NetError::WrongRole(ours))
    } else {
        Ok(())
    }
}
