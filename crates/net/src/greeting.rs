//! The first bytes inside a session: `magic | oldest u16 | service u8 | welcome u8 | newest u16 | in use u16`.
//!
//! Both ends send them without waiting for the other, so that when they do not match, each can say what was
//! wrong. `welcome` is 0 from a server whose service is not for the caller's role. The numbers are the versions that the
//! sender speaks, and the one that it knows its cluster to use, or 0. No release may change this layout.

use std::fmt;

use tls::Role;
use types::{Version, Versions};

use crate::{NetError, versions};

const MAGIC: [u8; 4] = *b"CWNT";
/// Before this version a greeting ended after `welcome`.
const FIRST_WITH_RANGE: Version = Version(14);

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

/// Why two programs cannot work together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub struct Mismatch {
    /// What the other end speaks.
    pub theirs: Versions,
    /// The version in use, if either end knows it.
    pub in_use: Option<Version>,
}

impl Mismatch {
    /// Fails unless both ends speak the version in use or, if that is unknown, some one version.
    pub(crate) fn check(theirs: Versions, in_use: Option<Version>) -> Result<(), NetError> {
        let own = Versions::CURRENT;
        let needed = in_use.unwrap_or(own.oldest.max(theirs.oldest));
        let is_fine = own.contains(needed) && theirs.contains(needed);
        if is_fine { Ok(()) } else { Err(NetError::OtherVersion(Self { theirs, in_use })) }
    }
}

impl fmt::Display for Mismatch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (own, theirs) = (Versions::CURRENT, self.theirs);
        match self.in_use.map(|it| (it, own.expect(it))) {
            Some((_, Err(own_fault))) => own_fault.fmt(f),
            Some((in_use, Ok(()))) => write!(
                f,
                "the cluster uses version {in_use}, but the other end speaks only {theirs}; run release {} there",
                Versions::release()
            ),
            None => write!(
                f,
                "the other end speaks only {theirs}, and this program only {own}; use the cluster's release, and see \
                 docs/operating/upgrading.md"
            ),
        }
    }
}

/// The greeting of one end.
pub fn encode(service: Service, is_welcome: bool) -> Vec<u8> {
    let Versions { oldest, newest } = Versions::CURRENT;
    let [oldest, newest, in_use] =
        [oldest.0, newest.0, versions::in_use().map_or(0, |it| it.0)].map(u16::to_le_bytes);
    [&MAGIC[..], &oldest, &[service as u8, is_welcome.into()], &newest, &in_use].concat()
}

/// The other end's greeting.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Greeting {
    /// The versions that it speaks.
    pub speaks: Versions,
    /// The version that it knows its cluster to use.
    pub in_use: Option<Version>,
    service: u8,
    welcome: u8,
}

impl Greeting {
    /// Reads it, four bytes at a time.
    pub fn read(mut next: impl FnMut() -> Result<[u8; 4], NetError>) -> Result<Self, NetError> {
        if next()? != MAGIC {
            return Err(NetError::Stranger);
        }
        let version = |low, high| Version(u16::from_le_bytes([low, high]));
        let [low, high, service, welcome] = next()?;
        let oldest = version(low, high);
        let rest = if oldest < FIRST_WITH_RANGE { [low, high, 0, 0] } else { next()? };
        let speaks = Versions { oldest, newest: version(rest[0], rest[1]) };
        Ok(Self { speaks, in_use: Some(version(rest[2], rest[3])).filter(|it| it.0 != 0), service, welcome })
    }

    /// Whether the other end can work with this one, has the same service in mind, and will talk.
    pub fn check(self, ours: Service) -> Result<(), NetError> {
        Mismatch::check(self.speaks, self.in_use.max(versions::in_use()))?;
        if self.service != ours as u8 {
            let known = [Service::Arbiter, Service::Transfer, Service::Admin, Service::Load, Service::Feed];
            let meant = known.into_iter().find(|&known| known as u8 == self.service);
            Err(meant.map_or(NetError::Stranger, NetError::OtherService))
        } else if self.welcome != 1 {
            Err(NetError::WrongRole(ours))
        } else {
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn verdict(numbers: &[u16]) -> Result<(), String> {
        let mut bytes: Vec<_> =
            MAGIC.into_iter().chain(numbers.iter().flat_map(|it| it.to_le_bytes())).collect();
        bytes.splice(6..6, [Service::Admin as u8, 1]);
        let mut words = bytes.as_chunks().0.iter().copied();
        let greeting = Greeting::read(|| words.next().ok_or(NetError::TimedOut));
        greeting.and_then(|it| it.check(Service::Admin)).map_err(|error| error.to_string())
    }

    #[test]
    fn the_next_release_is_welcome_until_its_version_is_in_use() {
        let own = Version::CURRENT.0;
        assert_eq!([verdict(&[own, own + 1, 0]), verdict(&[own, own + 1, own])], [Ok(()), Ok(())]);
        let refusal = verdict(&[own, own + 1, own + 1]).unwrap_err();
        assert!(
            refusal.contains(&format!("uses version {}, but this program speaks only", own + 1)),
            "{refusal}"
        );
    }

    #[test]
    fn releases_that_are_further_apart_name_their_versions() {
        let own = Version::CURRENT.0;
        assert!(verdict(&[13]).unwrap_err().contains("the other end speaks only version 13"));
        let both =
            format!("versions {} to {}, and this program only {}", own + 1, own + 2, Versions::CURRENT);
        assert!(verdict(&[own + 1, own + 2, 0]).unwrap_err().contains(&both));
    }
}
