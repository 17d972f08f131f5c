//! The authorities that a chain may end in.
//!
//! The library takes only a name and a key from each, so it would trust one that has expired, or that its own issuer has revoked.

use std::sync::Arc;
use std::time::SystemTime;

use rustls::RootCertStore;
use rustls::pki_types::CertificateDer;

use crate::TrustError;
use crate::clock::Validity;
use crate::files::PemFile;
use crate::names::is_same_name;
use crate::revocations::Revocations;

/// One certificate of `authorities.pem`.
pub(crate) struct Anchor {
    /// Just this one.
    pub roots: Arc<RootCertStore>,
    pub end: SystemTime,
    /// Whether it is on a list, or comes from an authority that is.
    pub is_revoked: bool,
    subject: Vec<u8>,
    issuer: Vec<u8>,
}

impl Anchor {
    pub(crate) fn all_in(file: &PemFile, revocations: &Revocations) -> Result<Vec<Self>, TrustError> {
        let certificates = file.nothing_but::<CertificateDer>("certificate")?;
        let read = |der| Self::new(der, revocations).map_err(|why| file.unusable(why));
        let mut anchors = certificates.into_iter().map(read).collect::<Result<Vec<_>, _>>()?;
        while let Some(orphan) = anchors.iter().position(|it| !it.is_revoked && it.is_orphan_among(&anchors))
        {
            anchors[orphan].is_revoked = true;
        }
        Ok(anchors)
    }

    fn new(der: CertificateDer<'static>, revocations: &Revocations) -> Result<Self, String> {
        let (_, parsed) = x509_parser::parse_x509_certificate(&der).map_err(|error| error.to_string())?;
        let mut roots = RootCertStore::empty();
        roots.add(der.clone()).map_err(|error| error.to_string())?;
        Ok(Self {
            roots: roots.into(),
            end: Validity::of_parsed(&parsed).end,
            is_revoked: revocations.has_certificate(&der),
            subject: parsed.subject().as_raw().into(),
            issuer: parsed.issuer().as_raw().into(),
        })
    }

    /// Whether its issuer is among them, and only as revoked.
    fn is_orphan_among(&self, anchors: &[Self]) -> bool {
        let mut issuers = anchors.iter().filter(|it| is_same_name(&it.subject, &self.issuer)).peekable();
        issuers.peek().is_some() && issuers.all(|it| it.is_revoked)
    }
}
