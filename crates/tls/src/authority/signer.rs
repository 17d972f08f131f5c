//! One key that signs certificates and revocation lists.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::KeyUsagePurpose::{CrlSign, DigitalSignature, KeyCertSign};
use rcgen::{BasicConstraints, CertificateParams, CertificateRevocationListParams, DnType, IsCa, Issuer};
use rcgen::{KeyIdMethod, KeyPair, RevokedCertParams, SerialNumber};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use types::ClusterId;

use super::DAY;
use crate::files::section;
use crate::revocations::BUILT_IN;
use crate::{Identity, Role, Serial, TrustError};

pub(super) const CERTIFICATE: &str = "CERTIFICATE";
pub(super) const REVOCATION_LIST: &str = "X509 CRL";

/// Certificates are valid from this long before they are made, for hosts whose clocks are behind.
const BACKDATING: Duration = DAY.saturating_mul(7);
const SIGNER_LIFETIME: Duration = DAY.saturating_mul(20 * 365);

pub(super) struct Signer {
    pub certificate: CertificateDer<'static>,
    /// Its encoded name, as in whatever it signs.
    pub name: Vec<u8>,
    issuer: Issuer<'static, KeyPair>,
}

impl Signer {
    /// A new key. Its name is its own, because lists are matched to their signers by name.
    pub(super) fn generate(cluster: ClusterId) -> Result<Self, TrustError> {
        let name = format!("{BUILT_IN} {cluster} authority {:08x}", rand::random::<u32>());
        let mut params = params(&name, SystemTime::now() + SIGNER_LIFETIME);
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyCertSign, CrlSign];
        let key = new_key()?;
        Ok(Self::new(params.self_signed(&key)?.into(), key)?)
    }

    pub(super) fn decode(
        certificate: CertificateDer<'static>,
        key: &PrivateKeyDer<'_>,
    ) -> Result<Self, rcgen::Error> {
        Self::new(certificate, key.try_into()?)
    }

    fn new(certificate: CertificateDer<'static>, key: KeyPair) -> Result<Self, rcgen::Error> {
        let (_, parsed) = x509_parser::parse_x509_certificate(&certificate)
            .map_err(|_| rcgen::Error::CouldNotParseCertificate)?;
        let name = parsed.subject().as_raw().into();
        Ok(Self { issuer: Issuer::from_ca_cert_der(&certificate, key)?, name, certificate })
    }

    /// Its certificate and its private key.
    pub(super) fn encode(&self) -> String {
        with_key(&self.certificate, self.issuer.key())
    }

    /// A certificate for a new key, and the text of its holder's file.
    pub(super) fn certify(
        &self,
        identity: &Identity,
        hosts: &[String],
        expires: SystemTime,
    ) -> Result<(CertificateDer<'static>, String), TrustError> {
        let usages = match identity.role() {
            // The parts of a load answer each other as issuers.
            Role::Node | Role::Spare | Role::Router | Role::Arbiter | Role::Issuer => {
                vec![ClientAuth, ServerAuth]
            }
            Role::Gateway if !hosts.is_empty() => vec![ClientAuth, ServerAuth],
            Role::Gateway | Role::Operator | Role::Backup | Role::Settlement => vec![ClientAuth],
        };
        let mut params = params(identity.name(), expires);
        params.subject_alt_names =
            CertificateParams::new([&[identity.dns_name()], hosts].concat())?.subject_alt_names;
        params.is_ca = IsCa::ExplicitNoCa;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![DigitalSignature];
        params.extended_key_usages = usages;
        let key = new_key()?;
        let certificate: CertificateDer = params.signed_by(&key, &self.issuer)?.into();
        let text = with_key(&certificate, &key);
        Ok((certificate, text))
    }

    /// A revocation list with these serials, as PEM.
    pub(super) fn list(&self, serials: &BTreeSet<Serial>) -> Result<String, TrustError> {
        let now = SystemTime::now();
        let entry = |serial: &Serial| RevokedCertParams {
            serial_number: SerialNumber::from_slice(&serial.0),
            revocation_time: now.into(),
            reason_code: None,
            invalidity_date: None,
        };
        let list = CertificateRevocationListParams {
            this_update: (now - BACKDATING).into(),
            next_update: (now + SIGNER_LIFETIME).into(),
            // A list only grows, so its length serves as its number.
            crl_number: (serials.len() as u64).into(),
            issuing_distribution_point: None,
            revoked_certs: serials.iter().map(entry).collect(),
            key_identifier_method: KeyIdMethod::Sha256,
        };
        Ok(section(REVOCATION_LIST, list.signed_by(&self.issuer)?.der()))
    }
}

/// The default, P-384, makes a handshake three times as dear.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn params(common_name: &str, expires: SystemTime) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, common_name);
    params.serial_number = Some(Serial::random().0.into());
    params.not_before = (SystemTime::now() - BACKDATING).into();
    params.not_after = expires.into();
    params
}

fn with_key(certificate: &[u8], key: &KeyPair) -> String {
    section(CERTIFICATE, certificate) + &section("PRIVATE KEY", key.serialized_der())
}
