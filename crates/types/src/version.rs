//! Versions, and which programs may take part in a cluster.
//!
//! One number covers all that processes say to each other and keep on their disks, and the ledger's rules. A release speaks its own
//! version and those back to [`Version::OLDEST`]. It uses nothing of a version until the cluster's record has that as the version in use,
//! so until then any process can go back. It opens what any version has stored.
//!
//! - **U1.** The version rises in two swaps of the cluster's record. The first notes that it is being raised. Once every voter has
//!   stored that, a survey must find every process able to follow. The second then raises it, or else removes the note.
//! - **U2.** Every reply of a voter says what its record has. A program stops if it does not speak the version in use, and does not
//!   join a cluster that is being raised to one that it lacks. So a process that goes back is either found by the survey or kept out.
//! - **U3.** A shard's configuration has a version, whose rules decide every entry of that epoch. It rises with the first epoch whose
//!   members have all reported the new one, and never falls. Each entry names its rules, so a replay decides alike.
//! - **U4.** A process reports a new version only after it has written that in its folder, where the old program refuses it.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::RulesVersion;

/// A version of the protocol, the formats and the ledger's rules together. Gateways have versions of their own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version(pub u16);

impl Version {
    /// This release's own, with which a new cluster begins.
    pub const CURRENT: Self = Self::RELEASE_0_6;
    /// The previous release's.
    pub const PREVIOUS: Self = Self::RELEASE_0_5;
    /// The oldest under which this release serves. Logs and configurations of earlier versions are only read.
    pub const OLDEST: Self = Self::PREVIOUS;
    /// The first that had this number. Earlier folders have another layout, which only the crate `legacy` reads.
    pub const FIRST: Self = Self(14);
    /// The first under which a shard can be split.
    pub const SPLITS: Self = Self(15);
    /// The first whose entries are decided by [`RulesVersion::CHECKED`].
    pub const CHECKED: Self = Self(16);
    /// The first whose entries are decided by [`RulesVersion::RELEASE_0_5`].
    pub const RELEASE_0_5: Self = Self(17);
    /// The first whose entries are decided by [`RulesVersion::RELEASE_0_6`].
    pub const RELEASE_0_6: Self = Self(18);

    /// The version in use once a stopped cluster that had this one is migrated. No earlier release speaks it, so none can serve
    /// beside the migrated processes.
    pub fn once_migrated(self) -> Self {
        if self < Self::OLDEST { Self::CURRENT } else { self }
    }

    /// The rules that decide a shard's entries under this version.
    pub fn rules(self) -> RulesVersion {
        match self {
            _ if self < Self::SPLITS => RulesVersion::FIRST,
            _ if self < Self::CHECKED => RulesVersion::SPLITS,
            _ if self < Self::RELEASE_0_5 => RulesVersion::CHECKED,
            _ if self < Self::RELEASE_0_6 => RulesVersion::RELEASE_0_5,
            _ => RulesVersion::RELEASE_0_6,
        }
    }
}

/// What a process uses until it has learned the version in use.
impl Default for Version {
    fn default() -> Self {
        Self::OLDEST
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The versions that a program speaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Versions {
    /// That of the oldest release beside which it can serve.
    pub oldest: Version,
    /// Its own.
    pub newest: Version,
}

impl Versions {
    /// This release's.
    pub const CURRENT: Self = Self { oldest: Version::OLDEST, newest: Version::CURRENT };
    /// The previous release's.
    pub const PREVIOUS: Self = Self { oldest: Version::CHECKED, newest: Version::PREVIOUS };

    /// The name of this program's release, such as `0.2.0`.
    pub fn release() -> &'static str {
        env!("CARGO_PKG_VERSION")
    }

    /// Whether `version` is one of them.
    #[inline]
    pub fn contains(self, version: Version) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    /// Fails unless the program can work in a cluster that uses `in_use`.
    pub fn expect(self, in_use: Version) -> Result<(), WrongRelease> {
        match in_use {
            _ if in_use > self.newest => Err(WrongRelease::TooOld { speaks: self, in_use }),
            _ if in_use < self.oldest => Err(WrongRelease::TooNew { speaks: self, in_use }),
            _ => Ok(()),
        }
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { oldest, newest } = self;
        if oldest == newest {
            write!(f, "version {newest}")
        } else {
            write!(f, "versions {oldest} to {newest}")
        }
    }
}

/// Why a program cannot take part in a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its fields are")]
pub enum WrongRelease {
    #[error(
        "the cluster uses version {in_use}, but this program speaks only {speaks}; run the newer release, as a finalized upgrade \
         cannot be taken back"
    )]
    TooOld { speaks: Versions, in_use: Version },
    #[error(
        "the cluster uses version {in_use}, but this program speaks only {speaks}; first put release 0.5 on every host and \
         run its `clockwork upgrade --finalize`, or else stop the whole cluster and run `clockwork migrate`"
    )]
    TooNew { speaks: Versions, in_use: Version },
    #[error(
        "the cluster is being raised to version {to}, but this program speaks only {speaks}; run the newer release, or leave this \
         process stopped and run `clockwork upgrade --cancel`"
    )]
    BeingRaised { speaks: Versions, to: Version },
}

/// What the cluster's record says of versions. Of two states, the greater is the later.
///
/// Every release must be able to read this much of that record, if only to say why it stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VersionState {
    /// No process uses anything newer. It never falls.
    pub version_in_use: Version,
    /// How many times the record's value has been swapped.
    pub revision: u64,
    /// Set while `upgrade --finalize` checks that every process speaks this version.
    pub raising_to: Option<Version>,
}

impl VersionState {
    /// That of a cluster which begins with `version_in_use`.
    pub fn first(version_in_use: Version) -> Self {
        Self { version_in_use, revision: 0, raising_to: None }
    }

    /// Rule U1: the next state on the way to `target`, or `None` if there is no step to take.
    ///
    /// `all_follow` says whether every process that counts was found to speak `target`, by a survey that began after this
    /// state was read. So the version rises only by a survey during which no older program could join.
    pub fn next(self, target: Version, all_follow: bool) -> Option<Self> {
        let next = Self { revision: self.revision.checked_add(1)?, raising_to: None, ..self };
        match (self.raising_to, all_follow) {
            _ if self.version_in_use >= target => None,
            (None, false) => None,
            (Some(_), false) => Some(next),
            (Some(to), true) if to == target => Some(Self { version_in_use: target, ..next }),
            (_, true) => Some(Self { raising_to: Some(target), ..next }),
        }
    }
}

/// Rule U2: whether one run of a program may go on, by what the voters tell it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Admission {
    speaks: Versions,
    has_joined: bool,
}

impl Admission {
    /// For a process that has just started.
    pub fn new(speaks: Versions) -> Self {
        Self { speaks, has_joined: false }
    }

    /// Fails if the process must stop. One that has joined goes on while the version is being raised, as a shard may depend on
    /// it, and the survey will find it.
    pub fn check(self, state: VersionState) -> Result<(), WrongRelease> {
        let Self { speaks, has_joined } = self;
        // A voter that has been away may tell of a version that is long past.
        speaks.expect(if has_joined {
            state.version_in_use.max(speaks.oldest)
        } else {
            state.version_in_use
        })?;
        match state.raising_to {
            Some(to) if !has_joined && !speaks.contains(to) => Err(WrongRelease::BeingRaised { speaks, to }),
            _ => Ok(()),
        }
    }

    /// The same for the latest state that a quorum has, with which the process has then joined.
    pub fn join(&mut self, state: Option<VersionState>) -> Result<(), WrongRelease> {
        state.map_or(Ok(()), |it| self.check(it)).inspect(|()| self.has_joined = true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLD: Version = Version::PREVIOUS;
    const NEW: Version = Version::CURRENT;

    #[test]
    fn the_version_rises_only_after_two_surveys_in_a_row() {
        let after = |surveys: &[bool]| {
            let state =
                surveys.iter().fold(VersionState::first(OLD), |it, &all| it.next(NEW, all).unwrap_or(it));
            (state.version_in_use, state.raising_to)
        };
        assert_eq!(after(&[true]), (OLD, Some(NEW)));
        assert_eq!(after(&[true, false]), (OLD, None));
        assert_eq!(after(&[true, false, true]), (OLD, Some(NEW)));
        assert_eq!(after(&[false, true, true, false]), (NEW, None));
    }

    #[test]
    fn an_old_program_cannot_join_while_the_version_is_being_raised_but_may_stay() {
        let before = VersionState::first(OLD);
        let raising = before.next(NEW, true).unwrap();
        let raised = raising.next(NEW, true).unwrap();
        let (speaks, mut old) = (Versions::PREVIOUS, Admission::new(Versions::PREVIOUS));
        assert_eq!(old.join(Some(raising)), Err(WrongRelease::BeingRaised { speaks, to: NEW }));
        assert_eq!([old.join(Some(before)), old.join(Some(raising))], [Ok(()); 2]);
        assert_eq!(old.check(raised), Err(WrongRelease::TooOld { speaks, in_use: NEW }));
        assert_eq!(Admission::new(Versions::CURRENT).check(raising), Ok(()));
    }

    #[test]
    fn a_program_that_skips_a_release_is_refused() {
        let (speaks, in_use) = (Versions::CURRENT, Version(Version::OLDEST.0 - 1));
        let refusal = Admission::new(speaks).check(VersionState::first(in_use));
        assert_eq!(refusal, Err(WrongRelease::TooNew { speaks, in_use }));
    }
}
