//! A restored cluster that takes the place of one that is gone, and keeps its gateways and issuers.
//!
//! A certificate names its cluster, and counts in no other. A line in `authorities.pem` makes one exception: whoever has that file takes the
//! old cluster's gateways and issuers for the new one's, and so do those holders themselves. Every other role still belongs to the old
//! cluster. So an old node is never let in, and a gateway with the new file never calls one, whatever has been revoked.
//!
//! Only the cluster that served last knows every revocation, whichever backup is restored. So each heir inherits from the one before,
//! and leaves a note there which turns later heirs away.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::{fs, path};

use types::ClusterId;

use super::Authority;
use crate::files::{PemFile, Readers, replace};
use crate::{Certificate, Folder, Identity, Role, TrustError};

const BEFORE_HEIR: &str = "# Cluster ";
const BEFORE_OLD: &str = " has the gateways and issuers of cluster ";
const SUCCESSOR: &str = "successor";

/// Each cluster that is gone, and the one that has its place.
pub(crate) struct Succession(Vec<(ClusterId, ClusterId)>);

impl Succession {
    pub(crate) fn of(authorities: &PemFile) -> Self {
        let id = |text: &str| u64::from_str_radix(text, 16).ok().map(ClusterId);
        let pair = |line: &str| {
            let (heir, old) = line.strip_prefix(BEFORE_HEIR)?.split_once(BEFORE_OLD)?;
            id(old).zip(id(heir))
        };
        Self(authorities.lines().filter_map(pair).collect())
    }

    /// What a certificate says here.
    pub(crate) fn read(&self, der: &[u8]) -> Option<Certificate> {
        let certificate = Certificate::parse(der)?;
        let own = self.0.iter().find(|(old, _)| *old == certificate.identity.cluster());
        let Some(&(_, heir)) = own.filter(|_| is_inherited(&certificate)) else { return Some(certificate) };
        let identity = Identity::new(heir, certificate.identity.role(), certificate.identity.name()).ok()?;
        Some(Certificate { identity, ..certificate })
    }

    fn forebears(&self) -> impl Iterator<Item = ClusterId> {
        self.0.iter().map(|&(old, _)| old)
    }

    pub(super) fn lines(&self) -> impl Iterator<Item = String> {
        self.0.iter().map(|(old, heir)| format!("{BEFORE_HEIR}{heir}{BEFORE_OLD}{old}\n"))
    }
}

fn is_inherited(certificate: &Certificate) -> bool {
    matches!(certificate.identity.role(), Role::Gateway | Role::Issuer)
}

impl Authority {
    /// Whether the cluster with this `folder` has taken the place of `old`, or of one of its heirs.
    pub fn is_heir_of(folder: &Folder, old: ClusterId) -> Result<bool, TrustError> {
        Ok(Succession::of(&PemFile::read(&folder.authorities())?).forebears().any(|it| it == old))
    }

    /// Notes in the folder of a cluster that is `gone` that no other cluster than `heir` may inherit from it.
    pub fn name_successor(heir: (&Folder, ClusterId), gone: &Folder) -> Result<(), TrustError> {
        let place = path::absolute(&heir.0.0).map_err(|error| TrustError::Read(heir.0.0.clone(), error))?;
        let note = format!("{} (with its certificates in {})\n", heir.1, place.display());
        replace(&gone.authority().join(SUCCESSOR), &note, Readers::Owner)
    }

    fn ensure_no_successor_but(heir: ClusterId, gone: &Folder) -> Result<(), TrustError> {
        let path = gone.authority().join(SUCCESSOR);
        match fs::read_to_string(&path) {
            Ok(note) if note.starts_with(&format!("{heir} ")) => Ok(()),
            Ok(note) => Err(TrustError::Succeeded(path, format!("cluster {}", note.trim()))),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            Err(error) => Err(TrustError::Read(path, error)),
        }
    }

    /// Makes the `heir` trust the gateways and issuers of a cluster that is `gone`, and renew and revoke them as its own. What was revoked
    /// stays so. It may be repeated, and returns how many holders have such a certificate that is not revoked.
    pub fn inherit(heir: (&Folder, ClusterId), gone: (&Folder, ClusterId)) -> Result<usize, TrustError> {
        let Self { signers, issued, revoked, other_lists, _lock, .. } = Self::open(gone.0, gone.1)?;
        drop(_lock);
        Self::ensure_no_successor_but(heir.1, gone.0)?;
        let (mut own, theirs) = (Self::open(heir.0, heir.1)?, PemFile::read(&gone.0.authorities())?);
        let path = heir.0.authorities();
        let ours = PemFile::read(&path)?;
        let known = [&theirs, &ours].map(Succession::of);
        let forebears =
            BTreeSet::from_iter(known.iter().flat_map(Succession::forebears).chain([gone.1]).map(|it| it.0));
        let succession = Succession(forebears.into_iter().map(|old| (ClusterId(old), heir.1)).collect());
        for (_, der) in issued.into_iter().filter(|(it, _)| is_inherited(it)) {
            let certificate = succession.read(&der).expect("it has been read before");
            let holder = &certificate.identity;
            if let Some(namesake) = own.holder(holder.name()).ok().filter(|namesake| namesake != holder) {
                return Err(TrustError::NameTaken(namesake));
            }
            if own.issued.iter().all(|(_, known)| *known != der) {
                own.issued.push((certificate, der));
            }
        }
        // Its own key stays the newest, and signs all from now on.
        own.signers.retain(|it| signers.iter().all(|old| old.name != it.name));
        let old_names = Vec::from_iter(signers.iter().map(|it| it.name.clone()));
        own.signers.splice(..0, signers);
        own.revoked.extend(revoked);
        if !own.other_lists.contains(&other_lists) {
            own.other_lists += &other_lists;
        }
        // In this order, nobody is trusted before the revocations are in place.
        own.write_signers()?;
        own.write_lists()?;
        let mut trusted = theirs.all()?;
        trusted.extend(Vec::from_iter(ours.all()?.into_iter().filter(|it| !trusted.contains(it))));
        replace(&path, &Self::text_of_authorities(&ours, &succession, &trusted), Readers::Anyone)?;
        own.write_issued()?;
        let old = own.issued.iter().map(|(it, _)| it).filter(|it| old_names.contains(&it.signer));
        let kept = old.filter(|it| !own.revoked.contains(&it.serial)).map(|it| it.identity.name());
        Ok(BTreeSet::from_iter(kept).len())
    }
}
