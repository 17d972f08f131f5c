//! Telling by its signature whether a stored certificate or list is as its authority made it. One flipped bit in a serial would otherwise
//! make a revocation miss its holder.

use x509_parser::error::X509Error;
use x509_parser::prelude::{CertificateRevocationList, ParsedExtension, X509Certificate, X509Extension};

use crate::revocations::is_built_in;

/// Whether `authority` has signed exactly this `certificate`.
pub(crate) fn has_signed(authority: &[u8], certificate: &[u8]) -> bool {
    let both = parse(authority).zip(parse(certificate));
    both.is_some_and(|(authority, it)| it.verify_signature(Some(authority.public_key())).is_ok())
}

/// Whether `list` names the key of `authority`. An operator's own authority may have had another key under the same name, so only a
/// built-in one is known by its name too.
pub(crate) fn is_from(list: &CertificateRevocationList, authority: &[u8]) -> bool {
    let Some(authority) = parse(authority) else { return false };
    let key = list.extensions().iter().map(X509Extension::parsed_extension).find_map(|it| match it {
        ParsedExtension::AuthorityKeyIdentifier(issuer) => issuer.key_identifier.as_ref(),
        _ => None,
    });
    let mut extensions = authority.extensions().iter().map(X509Extension::parsed_extension);
    extensions.any(|it| matches!(it, ParsedExtension::SubjectKeyIdentifier(own) if Some(own) == key))
        || is_built_in(authority.subject()) && authority.subject().as_raw() == list.issuer().as_raw()
}

/// Whether `list` is from `authority`, and has changed since it was signed. A kind of signature that the library lacks shows nothing.
pub(crate) fn is_altered(list: &CertificateRevocationList, authority: &[u8]) -> bool {
    let verdict = parse(authority).map(|it| list.verify_signature(it.public_key()));
    verdict == Some(Err(X509Error::SignatureVerificationError)) && is_from(list, authority)
}

fn parse(der: &[u8]) -> Option<X509Certificate<'_>> {
    x509_parser::parse_x509_certificate(der).ok().map(|(_, certificate)| certificate)
}
