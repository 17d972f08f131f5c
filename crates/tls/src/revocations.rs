//! Which certificates are revoked: every one that is on any list of its issuer.
//!
//! The library consults only the first list that names an issuer, so it would miss what a list that was appended revokes. A list
//! can only shut somebody out, so it counts whatever its signature and dates are. A wrong signature shows that it may have lost
//! somebody, so the file is then unfit for a start.
//!
//! A copy that fails leaves a file that is empty, or that ends between two lists, and both look sound. So a process adds what it
//! reads to what it knows, and never takes anything away. One that lets holders in also [keeps](crate::kept) what it knows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rustls::pki_types::{CertificateDer, CertificateRevocationListDer};
use serde::{Deserialize, Serialize};
use x509_parser::oid_registry::OID_X509_EXT_ISSUER;
use x509_parser::x509::{ReasonCode, X509Name};

use crate::files::PemFile;
use crate::kept::{Kept, KeptFile};
use crate::names::is_same_name;
use crate::{Serial, TrustError, signatures};

/// With this line in `authorities.pem`, a process that has just started can tell that an empty list is a damaged one. Readers of
/// PEM pass over it.
pub(crate) const NEVER_EMPTY: &str = "# revoked.pem is never empty";

/// The first and the last line of a file with several lists. They show a copy that has ended between two of those.
pub(crate) const FIRST_LINE: &str = "# The lists begin here";
pub(crate) const LAST_LINE: &str = "# The lists end here";
/// How the name of a built-in authority begins.
pub(crate) const BUILT_IN: &str = "Clockwork";

/// What one process has read in `revoked.pem`.
#[derive(Default)]
pub(crate) struct Lists {
    /// Every revocation that it has seen.
    pub known: Arc<Revocations>,
    /// The file when it was last sound.
    sound: Option<PemFile>,
    /// What it had then, perhaps in an earlier life of the process.
    listed: Revocations,
    kept_in: Option<KeptFile>,
    /// Counts the changes of `known` and `listed`.
    pub edition: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Revocations {
    /// Serials by the encoded name of their issuer. Those two identify a certificate (RFC 5280, 4.1.2.2).
    serials: BTreeMap<Vec<u8>, BTreeSet<Serial>>,
    /// The date of the newest list.
    dated: Option<i64>,
    /// The issuers whose lists only ever grow.
    built_in: BTreeSet<Vec<u8>>,
}

impl Lists {
    /// Adds the revocations of `file`. It fails if the file is not what a restart should find.
    pub(crate) fn take_up(&mut self, file: PemFile, authorities: &PemFile) -> Result<(), TrustError> {
        if file.is_blank() && authorities.has_line(NEVER_EMPTY) {
            return Err(file.unusable("it is empty"));
        } else if self.sound.as_ref().is_some_and(|sound| *sound == file) {
            return Ok(());
        }
        let read = Revocations::read(&file)?;
        self.add(&read);
        check_signatures(&file, authorities)?;
        if file.has_line(FIRST_LINE) && !file.has_line(LAST_LINE) {
            return Err(file.unusable("its end is cut off"));
        } else if let Some(serial) = read.lost_of(&self.listed) {
            let kept = self.kept_in.as_ref().map_or(String::new(), |it| format!(", which is kept in {it}"));
            return Err(
                file.unusable(format!("it lacks revocations that it had, such as that of {serial}{kept}"))
            );
        }
        (self.sound, self.listed) = (Some(file), read);
        self.edition += 1;
        Ok(())
    }

    fn add(&mut self, more: &Revocations) {
        for (issuer, serial) in more.each() {
            if !self.known.has(issuer, serial) {
                let serials = &mut Arc::make_mut(&mut self.known).serials;
                serials.entry(issuer.into()).or_default().insert(serial.clone());
                self.edition += 1;
            }
        }
    }

    /// Goes on from what the process's earlier lives have kept. `revoked.pem` is judged by that when it is next taken up.
    pub(crate) fn recall(&mut self, file: &KeptFile) {
        match file.read() {
            Ok(Some(Kept { known, listed })) => {
                self.add(&known);
                (self.sound, self.listed) = (None, listed);
            }
            Ok(None) => {}
            Err(error) => tracing::warn!("going by revoked.pem alone, as {file} cannot be used: {error}"),
        }
        self.kept_in = Some(file.clone());
    }

    /// What there is to keep, unless nobody has been revoked.
    pub(crate) fn to_keep(&self) -> Option<Kept> {
        self.known.each().next()?;
        Some(Kept { known: Revocations::clone(&self.known), listed: self.listed.clone() })
    }
}

pub(crate) fn check_signatures(file: &PemFile, authorities: &PemFile) -> Result<(), TrustError> {
    let authorities = authorities.all::<CertificateDer>()?;
    for der in file.nothing_but::<CertificateRevocationListDer>("revocation list")? {
        let (_, list) = x509_parser::parse_x509_crl(&der).map_err(|error| file.unusable(error))?;
        if authorities.iter().any(|authority| signatures::is_altered(&list, authority)) {
            return Err(file.unusable("one of its lists has changed since it was signed"));
        }
    }
    Ok(())
}

pub(crate) fn is_built_in(name: &X509Name) -> bool {
    name.iter_common_name().filter_map(|it| it.as_str().ok()).any(|name| {
        matches!(Vec::from_iter(name.split(' '))[..], [BUILT_IN, cluster, "authority", _] if u128::from_str_radix(cluster, 16).is_ok())
    })
}

impl Revocations {
    fn read(file: &PemFile) -> Result<Self, TrustError> {
        let mut revocations = Self::default();
        for der in file.nothing_but::<CertificateRevocationListDer>("revocation list")? {
            let (_, list) = x509_parser::parse_x509_crl(&der).map_err(|error| file.unusable(error))?;
            revocations.dated = revocations.dated.max(Some(list.last_update().timestamp()));
            if is_built_in(list.issuer()) {
                revocations.built_in.insert(list.issuer().as_raw().into());
            }
            let serials = revocations.serials.entry(list.issuer().as_raw().into()).or_default();
            for entry in list.iter_revoked_certificates() {
                if entry.extensions().iter().any(|extension| extension.oid == OID_X509_EXT_ISSUER) {
                    return Err(file.unusable("one of its lists speaks for another authority than its own"));
                }
                if !matches!(entry.reason_code(), Some((_, ReasonCode::RemoveFromCRL))) {
                    serials.insert(Serial(entry.raw_serial().into()));
                }
            }
        }
        Ok(revocations)
    }

    fn each(&self) -> impl Iterator<Item = (&[u8], &Serial)> {
        self.serials.iter().flat_map(|(issuer, serials)| serials.iter().map(|serial| (&issuer[..], serial)))
    }

    /// A newer list of an operator's own may leave out what has expired, and a new authority takes over the serials of one that is retired.
    fn lost_of<'a>(&self, before: &'a Self) -> Option<&'a Serial> {
        let serials = BTreeSet::from_iter(self.serials.values().flatten());
        let must_stay = |issuer| self.dated <= before.dated || before.built_in.contains::<[u8]>(issuer);
        before.each().find(|(issuer, serial)| must_stay(issuer) && !serials.contains(serial)).map(|it| it.1)
    }

    pub(crate) fn has(&self, issuer: &[u8], serial: &Serial) -> bool {
        self.serials.iter().any(|(name, serials)| serials.contains(serial) && is_same_name(name, issuer))
    }

    pub(crate) fn has_certificate(&self, der: &[u8]) -> bool {
        x509_parser::parse_x509_certificate(der)
            .is_ok_and(|(_, it)| self.has(it.issuer().as_raw(), &Serial(it.raw_serial().into())))
    }
}
