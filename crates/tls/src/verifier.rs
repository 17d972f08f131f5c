//! What comes before and after the library's check of a chain, at both ends of every link.
//!
//! The library searches for a path among whatever certificates a peer has sent, before it checks any signature. Fifty
//! made-up ones that name each other keep it busy for seconds. So a long chain is refused unseen. A chain that it accepts
//! must also have no [revoked](crate::revocations) certificate, and end in an [authority that still counts](crate::anchors).

use std::iter;
use std::sync::Arc;
use std::time::SystemTime;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::VerifierBuilderError;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, OtherError, RootCertStore,
    SignatureScheme,
};

use crate::anchors::Anchor;
use crate::clock::{Validity, system_time, unix_time};
use crate::revocations::Revocations;

/// There are at most 16 paths through these.
const MAX_INTERMEDIATES: usize = 3;

#[derive(Debug, thiserror::Error)]
#[error("a certificate may come with at most {MAX_INTERMEDIATES} others")]
pub(crate) struct LongChain;

/// One of the library's verifiers, with a bound on its work and a [corrected clock](crate::clock).
#[derive(Debug)]
pub(crate) struct Verifier<V: ?Sized> {
    /// It trusts every authority.
    library: Arc<V>,
    authorities: Vec<ForAuthority<V>>,
    pub revocations: Arc<Revocations>,
    /// That of this process's own certificate.
    pub own: Validity,
}

/// A verifier of the library that trusts one authority.
#[derive(Debug)]
struct ForAuthority<V: ?Sized> {
    library: Arc<V>,
    end: UnixTime,
    is_revoked: bool,
}

impl<V: ?Sized> ForAuthority<V> {
    fn objection(&self, time: UnixTime) -> Option<CertificateError> {
        let expiry =
            (time > self.end).then_some(CertificateError::ExpiredContext { time, not_after: self.end });
        self.is_revoked.then_some(CertificateError::Revoked).or(expiry)
    }
}

impl<V: ?Sized> Verifier<V> {
    pub(crate) fn new(
        anchors: &[Anchor],
        revocations: Arc<Revocations>,
        own: Validity,
        build: impl Fn(Arc<RootCertStore>) -> Result<Arc<V>, VerifierBuilderError>,
    ) -> Result<Self, VerifierBuilderError> {
        let all = anchors.iter().flat_map(|anchor| anchor.roots.roots.clone());
        let for_one = |anchor: &Anchor| {
            let (end, is_revoked) = (unix_time(anchor.end), anchor.is_revoked);
            Ok(ForAuthority { library: build(anchor.roots.clone())?, end, is_revoked })
        };
        let authorities = anchors.iter().map(for_one).collect::<Result<_, VerifierBuilderError>>()?;
        Ok(Self { library: build(Arc::new(all.collect()))?, authorities, revocations, own })
    }

    /// `check` asks one of the library's verifiers about the chain, at a time.
    fn judge<T>(
        &self,
        holder: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        clock: UnixTime,
        check: impl Fn(&V, UnixTime) -> Result<T, Error>,
    ) -> Result<T, Error> {
        if intermediates.len() > MAX_INTERMEDIATES {
            return Err(CertificateError::Other(OtherError(Arc::new(LongChain))).into());
        }
        let mut chain = iter::once(holder).chain(intermediates);
        let now = self.own.time_for(chain.clone(), clock);
        let verified = check(&self.library, now)?;
        if chain.any(|certificate| self.revocations.has_certificate(certificate)) {
            return Err(CertificateError::Revoked.into());
        }
        if self.authorities.iter().all(|authority| authority.objection(now).is_none()) {
            return Ok(verified);
        }
        let vouching = self.authorities.iter().filter(|authority| check(&authority.library, now).is_ok());
        let objections: Option<Vec<_>> = vouching.map(|authority| authority.objection(now)).collect();
        objections
            .map_or(Ok(verified), |mut all| Err(all.pop().unwrap_or(CertificateError::UnknownIssuer).into()))
    }

    /// When each authority ends.
    pub(crate) fn ends(&self) -> impl Iterator<Item = UnixTime> {
        self.authorities.iter().map(|authority| authority.end)
    }
}

impl Verifier<dyn ClientCertVerifier> {
    /// When the last of the authorities that vouch for `chain` ends.
    pub(crate) fn last_authority_of(&self, chain: &[CertificateDer<'_>]) -> Option<SystemTime> {
        let now = self.own.time_for(chain.iter(), UnixTime::now());
        let vouches = |it: &&ForAuthority<dyn ClientCertVerifier>| {
            !it.is_revoked && it.library.verify_client_cert(&chain[0], &chain[1..], now).is_ok()
        };
        self.authorities.iter().filter(vouches).map(|it| system_time(it.end)).max()
    }
}

/// The methods that both traits have, and that are the library's.
macro_rules! check_signatures_as_the_library_does {
    () => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.library.verify_tls12_signature(message, certificate, signature)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.library.verify_tls13_signature(message, certificate, signature)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.library.supported_verify_schemes()
        }
    };
}

impl<V: ClientCertVerifier + ?Sized> ClientCertVerifier for Verifier<V> {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.library.root_hint_subjects()
    }

    fn verify_client_cert(
        &self,
        holder: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        clock: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.judge(holder, intermediates, clock, |library, now| {
            library.verify_client_cert(holder, intermediates, now)
        })
    }

    check_signatures_as_the_library_does!();
}

impl<V: ServerCertVerifier + ?Sized> ServerCertVerifier for Verifier<V> {
    fn verify_server_cert(
        &self,
        holder: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        clock: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.judge(holder, intermediates, clock, |library, now| {
            library.verify_server_cert(holder, intermediates, name, ocsp_response, now)
        })
    }

    check_signatures_as_the_library_does!();
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, SystemTime};

    use super::*;
    use crate::fixture::Fixture;

    const DAY: u64 = 24 * 60 * 60;

    /// Whether a node whose clock says `seconds` would take the gateway's certificate.
    fn accepts(fixture: &Fixture, seconds: u64) -> bool {
        let clock = UnixTime::since_unix_epoch(Duration::from_secs(seconds));
        let policy = fixture.credentials("r0s0").policy();
        policy.verifier.verify_client_cert(&fixture.chain("gateway")[0], &[], clock).is_ok()
    }

    #[test]
    fn a_clock_that_is_wrong_by_years_refuses_no_good_certificate_and_takes_no_revoked_one() {
        let (fixture, now) = (Fixture::default(), UnixTime::now().as_secs());
        let wrong_clocks = [0, now - 30 * DAY, now + 600 * 365 * DAY];
        assert!(wrong_clocks.iter().all(|&clock| accepts(&fixture, clock)));
        fixture.authority().revoke(|issued| issued.certificate.identity.name() == "gateway").unwrap();
        assert!(!wrong_clocks.iter().any(|&clock| accepts(&fixture, clock)));
    }

    #[test]
    fn an_expired_certificate_is_refused_even_by_one_whose_own_has_expired() {
        let (fixture, now) = (Fixture::default(), UnixTime::now().as_secs());
        assert!(!accepts(&fixture, now + 366 * DAY) && !accepts(&fixture, now + 10 * 365 * DAY));
    }

    #[test]
    fn a_clock_at_1970_still_refuses_what_ended_before_its_own_certificate_began() {
        let fixture = Fixture::default();
        let mut authority = fixture.authority();
        let long_ago = SystemTime::now() - Duration::from_secs(8 * DAY);
        authority.issue(&[authority.holder("gateway").unwrap()], long_ago).unwrap();
        assert!(!accepts(&fixture, 0));
    }
}
