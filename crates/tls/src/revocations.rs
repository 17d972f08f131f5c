//! Which certificates are revoked: every one that is on any list of its issuer.
//!
//! The library consults only the first list that names an issuer, so it would miss what a list that was appended revokes. A list
//! can only shut somebody out, and its file is guarded as the authorities' is. So its signature and dates are not checked.

use std::collections::{BTreeMap, BTreeSet};

use rustls::pki_types::CertificateRevocationListDer;
use x509_parser::oid_registry::OID_X509_EXT_ISSUER;
use x509_parser::x509::ReasonCode;

use crate::files::PemFile;
use crate::{Serial, TrustError};

/// Serials by the encoded name of their issuer. Those two identify a certificate (RFC 5280, 4.1.2.2).
#[derive(Debug, Default)]
pub(crate) struct Revocations(BTreeMap<Vec<u8>, BTreeSet<Serial>>);

impl Revocations {
    pub(crate) fn read(file: &PemFile) -> Result<Self, TrustError> {
        let mut revocations = Self::default();
        for der in file.nothing_but::<CertificateRevocationListDer>("revocation list")? {
            let (_, list) = x509_parser::parse_x509_crl(&der).map_err(|error| file.unusable(error))?;
            let serials = revocations.0.entry(list.issuer().as_raw().into()).or_default();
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

    pub(crate) fn has(&self, issuer: &[u8], serial: &Serial) -> bool {
        self.0.get(issuer).is_some_and(|serials| serials.contains(serial))
    }

    pub(crate) fn has_certificate(&self, der: &[u8]) -> bool {
        x509_parser::parse_x509_certificate(der)
            .is_ok_and(|(_, it)| self.has(it.issuer().as_raw(), &Serial(it.raw_serial().into())))
    }
}
