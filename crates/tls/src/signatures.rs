//! Telling by its signature whether a stored certificate or list is as its authority made it. One flipped bit in a serial would otherwise
//! make a revocation miss its holder.

use std::ops::RangeInclusive;

use x509_parser::error::X509Error;
use x509_parser::oid_registry::{OID_NIST_HASH_SHA256, OID_NIST_HASH_SHA384, OID_NIST_HASH_SHA512};
use x509_parser::prelude::{CertificateRevocationList, ParsedExtension, X509Certificate, X509Extension};
use x509_parser::public_key::PublicKey;
use x509_parser::signature_algorithm::SignatureAlgorithm;

use crate::revocations::is_built_in;

/// The RSA keys that the library verifies, of 2,048 to 8,192 bits.
const RSA_BYTES: RangeInclusive<usize> = 256..=1024;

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
    let signer = parse(authority).filter(|it| is_within_reach(list, it));
    let verdict = signer.map(|it| list.verify_signature(it.public_key()));
    verdict == Some(Err(X509Error::SignatureVerificationError)) && is_from(list, authority)
}

/// The library calls an RSA signature wrong, and not unsupported, if it lacks the key's size or the parameters of its PSS padding.
fn is_within_reach(list: &CertificateRevocationList, authority: &X509Certificate) -> bool {
    if let Ok(PublicKey::RSA(key)) = authority.public_key().parsed()
        && !RSA_BYTES.contains(&key.modulus.iter().skip_while(|&&byte| byte == 0).count())
    {
        return false;
    }
    let Ok(SignatureAlgorithm::RSASSA_PSS(padding)) = SignatureAlgorithm::try_from(&list.signature_algorithm)
    else {
        return true;
    };
    let hash = padding.hash_algorithm_oid();
    let salts = [(OID_NIST_HASH_SHA256, 32), (OID_NIST_HASH_SHA384, 48), (OID_NIST_HASH_SHA512, 64)];
    salts.iter().any(|(it, bytes)| it == hash && *bytes == padding.salt_length())
        && padding.mask_gen_algorithm().is_ok_and(|mask| mask.hash == *hash)
}

fn parse(der: &[u8]) -> Option<X509Certificate<'_>> {
    x509_parser::parse_x509_certificate(der).ok().map(|(_, certificate)| certificate)
}
