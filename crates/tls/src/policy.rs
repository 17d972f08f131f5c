//! One reading of the files: how this process proves itself, and whom it believes.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::aws_lc_rs::cipher_suite::{
    TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384, TLS13_CHACHA20_POLY1305_SHA256,
};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, PrivateKeyDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{VerifierBuilderError, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::version::TLS13;
use rustls::{CertificateError as Flaw, ClientConfig, ServerConfig};

use crate::clock::Validity;
use crate::files::PemFile;
use crate::verifier::{LongChain, Verifier};
use crate::{Certificate, Folder, Serial, TrustError};

pub(crate) const HAS_TLS13: &str = "the provider has TLS 1.3";

/// The three files that a process needs.
#[derive(PartialEq, Eq)]
pub(crate) struct Sources {
    holder: PemFile,
    authorities: PemFile,
    revoked: PemFile,
}

impl Sources {
    /// The holder's file is read first, since a new authority is added before its certificates are issued.
    pub(crate) fn read(folder: &Folder, holder: &Path) -> Result<Self, TrustError> {
        Ok(Self {
            holder: PemFile::read(holder)?,
            authorities: PemFile::read(&folder.authorities())?,
            revoked: PemFile::read(&folder.revoked())?,
        })
    }

    fn own_key(&self, provider: &CryptoProvider) -> Result<CertifiedKey, TrustError> {
        let file = &self.holder;
        let key = file.all::<PrivateKeyDer>()?.pop().ok_or_else(|| file.unusable("it is empty"))?;
        CertifiedKey::from_der(file.all()?, key, provider).map_err(|error| file.unusable(error))
    }

    fn blame(&self, error: VerifierBuilderError) -> TrustError {
        match error {
            VerifierBuilderError::InvalidCrl(_) => self.revoked.unusable(error),
            _ => self.authorities.unusable(error),
        }
    }
}

pub(crate) struct Policy {
    pub sources: Sources,
    /// Counts the readings that this process has taken up.
    pub edition: u64,
    pub own: Certificate,
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
    pub verifier: Arc<Verifier<dyn ClientCertVerifier>>,
    /// The serials on all of the revocation lists.
    listed: BTreeSet<Serial>,
}

impl Policy {
    /// Sessions are never resumed, so each one checks a whole chain against the current lists. An authority
    /// with no list has revoked nothing, and a list does not expire: a late one must not stop payments.
    pub(crate) fn new(sources: Sources, edition: u64) -> Result<Self, TrustError> {
        let provider = Arc::new(provider());
        let (key, roots, lists) =
            (sources.own_key(&provider)?, sources.authorities.roots()?, sources.revoked.all()?);
        let own = Certificate::parse(&key.cert[0]).zip(Validity::of(&key.cert[0]));
        let (own, validity) = own.ok_or_else(|| {
            sources
                .holder
                .unusable("its certificate needs one name like NAME.ROLE.CLUSTER.clockwork.internal")
        })?;
        let listed = serials_on(&lists);
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
            .with_crls(lists.clone())
            .allow_unknown_revocation_status()
            .build()
            .map_err(|error| sources.blame(error))?;
        let server_verifier = WebPkiServerVerifier::builder_with_provider(roots, provider.clone())
            .with_crls(lists)
            .allow_unknown_revocation_status()
            .build()
            .map_err(|error| sources.blame(error))?;
        let verifier = Arc::new(Verifier { library: verifier, own: validity });
        check_own(&sources, verify(&*verifier, &key.cert))?;

        let key = Arc::new(SingleCertAndKey::from(key));
        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect(HAS_TLS13)
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(Verifier { library: server_verifier, own: validity }))
            .with_client_cert_resolver(key.clone());
        client.resumption = Resumption::disabled();
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])
            .expect(HAS_TLS13)
            .with_client_cert_verifier(verifier.clone())
            .with_cert_resolver(key);
        server.send_tls13_tickets = 0;
        Ok(Self { sources, edition, own, client: client.into(), server: server.into(), verifier, listed })
    }

    /// Whether a handshake with this chain would succeed now.
    pub(crate) fn accepts(&self, chain: &[CertificateDer<'_>]) -> bool {
        verify(&*self.verifier, chain).is_ok()
    }

    /// Whether a certificate seems to have expired or been revoked. It takes no time, but is no verdict.
    pub(crate) fn suspects(&self, certificate: &Certificate, clock: SystemTime) -> bool {
        self.verifier.own.correct(clock) > certificate.expires || self.listed.contains(&certificate.serial)
    }
}

fn serials_on(lists: &[CertificateRevocationListDer<'_>]) -> BTreeSet<Serial> {
    let mut serials = BTreeSet::new();
    for (_, list) in lists.iter().filter_map(|list| x509_parser::parse_x509_crl(list).ok()) {
        serials.extend(list.iter_revoked_certificates().map(|entry| Serial(entry.raw_serial().into())));
    }
    serials
}

/// AES-128 comes first, for the sake of its SHA-256: most processors have instructions for that, and not SHA-384.
pub(crate) fn provider() -> CryptoProvider {
    let cipher_suites =
        vec![TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384, TLS13_CHACHA20_POLY1305_SHA256];
    CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() }
}

fn verify(verifier: &dyn ClientCertVerifier, chain: &[CertificateDer<'_>]) -> Result<(), rustls::Error> {
    verifier.verify_client_cert(&chain[0], &chain[1..], UnixTime::now()).map(drop)
}

/// Files that do not fit each other are a mistake, and taking them up would end every session. A certificate
/// that is merely out of date or revoked is for the other end to turn away.
fn check_own(sources: &Sources, verdict: Result<(), rustls::Error>) -> Result<(), TrustError> {
    match verdict {
        Ok(()) | Err(rustls::Error::InvalidCertificate(Flaw::ExpiredContext { .. } | Flaw::Revoked)) => {
            Ok(())
        }
        Err(error @ rustls::Error::InvalidCertRevocationList(_)) => Err(sources.revoked.unusable(error)),
        Err(rustls::Error::InvalidCertificate(Flaw::Other(flaw))) if flaw.0.is::<LongChain>() => {
            Err(sources.holder.unusable(flaw))
        }
        Err(error) => {
            Err(sources.holder.unusable(format!("authorities.pem does not vouch for it ({error})")))
        }
    }
}
