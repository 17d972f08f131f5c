//! TLS to etcd, which knows nothing of roles.
//!
//! etcd lets in whoever its authority has signed. Under the cluster's authority that would be every gateway, so
//! etcd has an authority apart, which signs only its members. Nodes and operators show their own certificates to a
//! member's guard, which knows their roles.

use std::io::{Read, Write};
use std::path::PathBuf;
use std::sync::Arc;

use rustls::client::WebPkiServerVerifier;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::version::TLS13;
use rustls::{ClientConfig, ClientConnection, StreamOwned};

use crate::clock::Validity;
use crate::files::PemFile;
use crate::policy::{HAS_TLS13, provider};
use crate::verifier::Verifier;
use crate::{Certificate, Folder, Role, SessionError, TrustError};

/// A holder of one of the cluster's certificates offers this protocol, by which a guard knows to answer in etcd's place.
pub(crate) const HOLDERS_PROTOCOL: &[u8] = b"clockwork-holder";

/// The PEM files that a client or a member of etcd speaks with.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EtcdFiles {
    /// Whom it trusts.
    pub authorities: PathBuf,
    /// Its certificate.
    pub certificate: PathBuf,
    /// Its private key, which may be in the same file.
    pub key: PathBuf,
}

impl Folder {
    /// The files with which the usual operator calls the cluster's own etcd.
    pub fn etcd_client(&self) -> EtcdFiles {
        self.etcd_holder(self.holder(Role::Operator.name()))
    }

    /// Where [`certify_etcd`](crate::Authority::certify_etcd) puts those of the members on `host`.
    pub fn etcd_member(&self, host: &str) -> EtcdFiles {
        self.etcd_holder(self.0.join(format!("etcd/member-{host}.pem")))
    }

    /// Those of whoever has its certificate and key in `own`.
    pub fn etcd_holder(&self, own: PathBuf) -> EtcdFiles {
        EtcdFiles { authorities: self.0.join("etcd/authorities.pem"), certificate: own.clone(), key: own }
    }
}

/// One reading of a client's files.
#[derive(Clone, Debug)]
pub struct EtcdCredentials(Arc<ClientConfig>);

impl EtcdCredentials {
    /// Reads the files.
    pub fn load(files: &EtcdFiles) -> Result<Self, TrustError> {
        let (certificate, key_file) = (PemFile::read(&files.certificate)?, PemFile::read(&files.key)?);
        let key = key_file.all::<PrivateKeyDer>()?.pop().ok_or_else(|| key_file.unusable("it is empty"))?;
        let (chain, authorities) = (certificate.all::<CertificateDer>()?, PemFile::read(&files.authorities)?);
        let own = chain.first().and_then(|own| Validity::of(own));
        let own = own.ok_or_else(|| certificate.unusable("it has no certificate"))?;
        let library = WebPkiServerVerifier::builder_with_provider(authorities.roots()?, provider().into())
            .build()
            .map_err(|error| authorities.unusable(error))?;
        let is_holder = Certificate::parse(&chain[0]).is_some();
        let config = ClientConfig::builder_with_provider(provider().into())
            .with_protocol_versions(&[&TLS13])
            .expect(HAS_TLS13)
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(Verifier { library, own }))
            .with_client_auth_cert(chain, key);
        let mut config = config.map_err(|error| certificate.unusable(error))?;
        if is_holder {
            config.alpn_protocols = vec![HOLDERS_PROTOCOL.into(), b"http/1.1".into()];
        }
        Ok(Self(config.into()))
    }

    /// Puts TLS on a blocking `socket` to the member on `host`. Hands are shaken when it is first used.
    pub fn secure<S: Read + Write>(&self, host: &str, socket: S) -> Result<EtcdStream<S>, SessionError> {
        let name = ServerName::try_from(host.to_owned()).map_err(|_| SessionError::Stranger)?;
        Ok(StreamOwned::new(ClientConnection::new(self.0.clone(), name)?, socket))
    }
}

/// A blocking stream to a member of etcd.
pub type EtcdStream<S> = StreamOwned<ClientConnection, S>;
