//! A restored cluster that takes the place of one that is gone, and keeps its gateways and issuers.
//!
//! A certificate names its cluster, and counts in no other. A line in `authorities.pem` makes one exception: whoever has that file takes the
//! old cluster's gateways and issuers for the new one's, and so do those holders themselves. Every other role still belongs to the old
//! cluster. So an old node is never let in, and a gateway with the new file never calls one, whatever has been revoked.

use types::ClusterId;

use super::Authority;
use crate::files::{PemFile, Readers, replace};
use crate::{Certificate, Folder, Identity, Role, TrustError};

const BEFORE_HEIR: &str = "# Cluster ";
const BEFORE_OLD: &str = " has the gateways and issuers of cluster ";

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

    pub(super) fn lines(&self) -> impl Iterator<Item = String> {
        self.0.iter().map(|(old, heir)| format!("{BEFORE_HEIR}{heir}{BEFORE_OLD}{old}\n"))
    }
}

fn is_inherited(certificate: &Certificate) -> bool {
    matches!(certificate.identity.role(), Role::Gateway | Role::Issuer)
}

impl Authority {
    /// Makes the `heir` trust the gateways and issuers of a cluster that is `gone`, and renew and revoke them as its own. What was revoked
    /// stays so. It may be repeated, and returns how many of their certificates are current.
    pub fn inherit(heir: (&Folder, ClusterId), gone: (&Folder, ClusterId)) -> Result<usize, TrustError> {
        let Self { signers, issued, revoked, other_lists, _lock, .. } = Self::open(gone.0, gone.1)?;
        drop(_lock);
        let (mut own, theirs) = (Self::open(heir.0, heir.1)?, PemFile::read(&gone.0.authorities())?);
        let forebears = Succession::of(&theirs).0.into_iter().map(|(old, _)| old).chain([gone.1]);
        let succession = Succession(forebears.map(|old| (old, heir.1)).collect());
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
        let (path, mut trusted) = (heir.0.authorities(), theirs.all()?);
        let ours = PemFile::read(&path)?;
        trusted.extend(Vec::from_iter(ours.all()?.into_iter().filter(|it| !trusted.contains(it))));
        replace(&path, &Self::text_of_authorities(&ours, &succession, &trusted), Readers::Anyone)?;
        own.write_issued()?;
        let is_old = |it: &Certificate| old_names.contains(&it.signer);
        Ok(own.issued().iter().filter(|it| it.is_current() && is_old(&it.certificate)).count())
    }
}
