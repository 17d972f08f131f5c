//! TLS at the ports of a member of the cluster's own etcd, for what is answered there in etcd's place.

use std::io::{Read, Write};
use std::sync::Arc;

use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::version::TLS13;
use rustls::{ServerConfig, ServerConnection, StreamOwned};

use crate::clock::Validity;
use crate::etcd::HOLDERS_PROTOCOL;
use crate::files::PemFile;
use crate::policy::{HAS_TLS13, provider};
use crate::verifier::Verifier;
use crate::{Certificate, EtcdFiles, Folder, Identity, SessionError, TrustError};

/// A blocking stream from a caller.
pub type CallersStream<S> = StreamOwned<ServerConnection, S>;

/// One reading of the files with which a member proves itself, and checks its callers.
#[derive(Clone, Debug)]
pub struct MemberCredentials {
    config: Arc<ServerConfig>,
    verifier: Arc<dyn ClientCertVerifier>,
}

impl MemberCredentials {
    /// For callers with a certificate of the cluster in `folder` that has not been revoked.
    pub fn for_holders(member: &EtcdFiles, folder: &Folder) -> Result<Self, TrustError> {
        Self::load(member, &PemFile::read(&folder.authorities())?, Some(&PemFile::read(&folder.revoked())?))
    }

    /// For the other members.
    pub fn for_members(member: &EtcdFiles) -> Result<Self, TrustError> {
        Self::load(member, &PemFile::read(&member.authorities)?, None)
    }

    fn load(
        member: &EtcdFiles,
        authorities: &PemFile,
        revoked: Option<&PemFile>,
    ) -> Result<Self, TrustError> {
        let (certificate, key_file) = (PemFile::read(&member.certificate)?, PemFile::read(&member.key)?);
        let key = key_file.all::<PrivateKeyDer>()?.pop().ok_or_else(|| key_file.unusable("it is empty"))?;
        let chain = certificate.all::<CertificateDer>()?;
        let own = chain.first().and_then(|own| Validity::of(own));
        let own = own.ok_or_else(|| certificate.unusable("it has no certificate"))?;
        let library = WebPkiClientVerifier::builder_with_provider(authorities.roots()?, provider().into())
            .with_crls(revoked.map(PemFile::all).transpose()?.unwrap_or_default())
            .allow_unknown_revocation_status()
            .build()
            .map_err(|error| revoked.unwrap_or(authorities).unusable(error))?;
        let verifier = Arc::new(Verifier { library, own });
        let mut config = ServerConfig::builder_with_provider(provider().into())
            .with_protocol_versions(&[&TLS13])
            .expect(HAS_TLS13)
            .with_client_cert_verifier(verifier.clone())
            .with_single_cert(chain, key)
            .map_err(|error| certificate.unusable(error))?;
        config.send_tls13_tickets = 0;
        Ok(Self { config: config.into(), verifier })
    }

    /// Whether the first record of a handshake comes from a holder of one of the cluster's certificates, by its own word.
    pub fn is_from_holder(hello: &[u8]) -> bool {
        hello.windows(HOLDERS_PROTOCOL.len()).any(|bytes| bytes == HOLDERS_PROTOCOL)
    }

    /// Puts TLS on a blocking `socket`, from which `taken` has been read already. Hands are shaken when it is first used.
    pub fn accept<S: Read + Write>(
        &self,
        mut taken: &[u8],
        socket: S,
    ) -> Result<CallersStream<S>, SessionError> {
        let mut connection = ServerConnection::new(self.config.clone())?;
        while !taken.is_empty() && connection.read_tls(&mut taken).is_ok_and(|read| read > 0) {
            connection.process_new_packets()?;
        }
        Ok(StreamOwned::new(connection, socket))
    }

    /// Who is at the other end, if these files still vouch for it.
    pub fn caller<S: Read + Write>(&self, stream: &CallersStream<S>) -> Option<Identity> {
        let (own, others) = stream.conn.peer_certificates()?.split_first()?;
        self.verifier.verify_client_cert(own, others, UnixTime::now()).ok()?;
        Some(Certificate::parse(own)?.identity)
    }
}
