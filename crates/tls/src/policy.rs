//! One reading of the files: how this process proves itself, and whom it believes.

use std::sync::Arc;
use std::time::SystemTime;

use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::aws_lc_rs::cipher_suite::{
    TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384, TLS13_CHACHA20_POLY1305_SHA256,
};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::version::TLS13;
use rustls::{CertificateError as Flaw, ClientConfig, ServerConfig};

use crate::anchors::Anchor;
use crate::authority::Succession;
use crate::clock::{Validity, unix_time};
use crate::files::PemFile;
use crate::revocations::Revocations;
use crate::verifier::{LongChain, Verifier};
use crate::{Certificate, TrustError};

pub(crate) const HAS_TLS13: &str = "the provider has TLS 1.3";

/// The two files that must fit each other.
#[derive(PartialEq, Eq)]
pub(crate) struct Sources {
    pub holder: PemFile,
    pub authorities: PemFile,
}

impl Sources {
    fn own_key(&self, provider: &CryptoProvider) -> Result<CertifiedKey, TrustError> {
        let file = &self.holder;
        let key = file.all::<PrivateKeyDer>()?.pop().ok_or_else(|| file.unusable("it is empty"))?;
        let chain: Vec<CertificateDer> = file.all()?;
        if chain.iter().skip(1).any(|certificate| Certificate::parse(certificate).is_some()) {
            return Err(file.unusable("it must have one holder's certificate, before any intermediates"));
        }
        CertifiedKey::from_der(chain, key, provider).map_err(|error| file.unusable(error))
    }
}

pub(crate) struct Policy {
    pub sources: Sources,
    /// Counts the readings that this process has taken up.
    pub edition: u64,
    /// It expires with the first certificate of its chain that does, the authority's included.
    pub own: Certificate,
    pub succession: Succession,
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
    pub verifier: Arc<Verifier<dyn ClientCertVerifier>>,
}

impl Policy {
    /// Sessions are never resumed, so each one checks a whole chain against the current lists. An authority
    /// with no list has revoked nothing, and a list does not expire: a late one must not stop payments.
    pub(crate) fn new(
        sources: Sources,
        revocations: Arc<Revocations>,
        edition: u64,
    ) -> Result<Self, TrustError> {
        let provider = Arc::new(provider());
        let key = sources.own_key(&provider)?;
        let anchors = Anchor::all_in(&sources.authorities, &revocations)?;
        let succession = Succession::of(&sources.authorities);
        let own = succession.read(&key.cert[0]).zip(Validity::of(&key.cert[0]));
        let (mut own, validity) = own.ok_or_else(|| {
            sources
                .holder
                .unusable("its certificate needs one name like NAME.ROLE.CLUSTER.clockwork.internal")
        })?;
        let verifier = Verifier::new(&anchors, revocations.clone(), validity, |roots| {
            WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()
        });
        let verifier = Arc::new(verifier.map_err(|error| sources.authorities.unusable(error))?);
        let server_verifier = Verifier::new(&anchors, revocations, validity, |roots| {
            WebPkiServerVerifier::builder_with_provider(roots, provider.clone()).build()
        });
        let server_verifier = Arc::new(server_verifier.map_err(|error| sources.authorities.unusable(error))?);
        check_own(&sources, verify(&*verifier, &key.cert))?;
        own.expires = ends_in(&key.cert)
            .chain(verifier.last_authority_of(&key.cert))
            .fold(own.expires, SystemTime::min);

        let key = Arc::new(SingleCertAndKey::from(key));
        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect(HAS_TLS13)
            .dangerous()
            .with_custom_certificate_verifier(server_verifier)
            .with_client_cert_resolver(key.clone());
        client.resumption = Resumption::disabled();
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])
            .expect(HAS_TLS13)
            .with_client_cert_verifier(verifier.clone())
            .with_cert_resolver(key);
        server.send_tls13_tickets = 0;
        Ok(Self { sources, edition, own, succession, client: client.into(), server: server.into(), verifier })
    }

    /// Whether a handshake with this chain would succeed now.
    pub(crate) fn accepts(&self, chain: &[CertificateDer<'_>]) -> bool {
        verify(&*self.verifier, chain).is_ok()
    }

    /// Whether a holder's own certificate is on a list. It takes no time, unlike a check of the chain.
    pub(crate) fn lists(&self, certificate: &Certificate) -> bool {
        self.verifier.revocations.has(&certificate.signer, &certificate.serial)
    }

    /// The second that it is, as well as this process can tell.
    pub(crate) fn now(&self) -> u64 {
        unix_time(self.verifier.own.correct(SystemTime::now())).as_secs()
    }

    /// The last second for which a verdict on `chain` holds, if it was given in the second `given`.
    pub(crate) fn verdict_lasts_through(&self, chain: &[CertificateDer<'_>], given: u64) -> u64 {
        let ends = ends_in(chain).map(unix_time).chain(self.verifier.ends());
        ends.map(|end| end.as_secs()).filter(|&end| end >= given).min().unwrap_or(u64::MAX)
    }
}

fn ends_in<'a>(chain: &'a [CertificateDer<'_>]) -> impl Iterator<Item = SystemTime> + 'a {
    chain.iter().filter_map(|certificate| Validity::of(certificate)).map(|validity| validity.end)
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
        Err(rustls::Error::InvalidCertificate(Flaw::Other(flaw))) if flaw.0.is::<LongChain>() => {
            Err(sources.holder.unusable(flaw))
        }
        Err(error) => {
            Err(sources.holder.unusable(format!("authorities.pem does not vouch for it ({error})")))
        }
    }
}
