//! What can be wrong with the files, and with the other end.

use std::io;
use std::path::PathBuf;

use rustls::{AlertDescription as Alert, CertificateError as Flaw, Error as Tls};
use types::ClusterId;

use crate::Identity;

/// Why certificates cannot be read or made.
#[derive(Debug, thiserror::Error)]
pub enum TrustError {
    /// A file could not be read.
    #[error("cannot read {0}: {1}; copy it from where `clockwork init` or `clockwork certificate` wrote it")]
    Read(PathBuf, io::Error),
    /// A file could not be written.
    #[error("cannot write {0}: {1}")]
    Write(PathBuf, io::Error),
    /// A file does not contain what it should.
    #[error("cannot use {0}: {1}; replace it with a good copy (SECURITY.md says what it must hold)")]
    Unusable(PathBuf, String),
    /// The built-in authority's record of a certificate is not what it signed.
    #[error(
        "certificate number {1} in {0} is damaged, so its holder could not be revoked; replace the file with a good copy, or that \
         certificate with the one in its holder's file"
    )]
    DamagedRecord(PathBuf, usize),
    /// Another cluster has taken the place of the one that is gone.
    #[error(
        "{1} has taken that cluster's place since, and may have revoked some of its holders; give that one's cluster file \
         instead. If that cluster never served, or its certificates are lost, remove {0}"
    )]
    Succeeded(PathBuf, String),
    /// The certificate is for another cluster.
    #[error("{0} is a certificate of cluster {1}; use one of the cluster that the cluster file names")]
    OtherCluster(PathBuf, ClusterId),
    /// A process was given somebody else's certificate.
    #[error("{0} is the certificate of {1}; give this process the one of {2}")]
    OtherHolder(PathBuf, Identity, Identity),
    /// The folder belongs to another cluster, or this one's was made before.
    #[error("{0} already holds an authority; use another folder for a new cluster")]
    Exists(PathBuf),
    /// The built-in authority's keys are elsewhere, or there are none.
    #[error(
        "there is no built-in authority in {0}; run this where its keys are kept, or use your own authority"
    )]
    NoAuthority(PathBuf),
    /// There is no such role.
    #[error("there is no role `{0}`; choose gateway, issuer, operator, backup, settlement, node or arbiter")]
    BadRole(String),
    /// The name does not fit in a certificate.
    #[error("`{0}` cannot be a name; use up to 63 small letters, digits and inner dashes")]
    BadName(String),
    /// No edge can be known by this.
    #[error("`{0}` cannot be an edge's host; give one DNS name of your own, or an IP address")]
    BadHost(String),
    /// The name belongs to a holder with another role.
    #[error("that name is taken by {0}; choose another")]
    NameTaken(Identity),
    /// The authority never issued a certificate in this name.
    #[error("nobody is called `{0}`; `clockwork certificate list` shows the names")]
    NoSuchName(String),
    /// Somebody still depends on the authority that is to be retired.
    #[error("{0} may still use a certificate of an earlier authority; renew or revoke it first")]
    NotRenewed(Identity),
    /// A key or a signature could not be made.
    #[error("cannot sign: {0}")]
    Signing(#[from] rcgen::Error),
    /// The thread that watches the files was refused.
    #[error("cannot start a thread to watch the certificates: {0}")]
    Thread(io::Error),
}

/// Why a session is over.
#[derive(Debug, thiserror::Error)]
pub enum SessionError {
    /// The socket failed or was closed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// One end does not accept the other's certificate, or the bytes are not TLS 1.3.
    #[error("{}", explain(.0))]
    Tls(#[from] Tls),
    /// The handshake went on for too many bytes.
    #[error("its handshake is too long; use a shorter chain of certificates")]
    LongHandshake,
    /// After the handshake, many bytes came that held no data.
    #[error("it sends TLS records that hold no data")]
    NoData,
    /// The certificate is from a trusted authority, but names nobody of this cluster or not whom we called.
    #[error("its certificate is not for this place in this cluster; check the address and the cluster file")]
    Stranger,
    /// The certificate was good when the session began.
    #[error("its certificate has expired or been revoked; renew it")]
    Dismissed,
}

fn explain(error: &Tls) -> String {
    const RENEW: &str = "get a new one with `clockwork certificate renew`";
    match error {
        Tls::AlertReceived(Alert::CertificateExpired) => {
            format!("it says that our certificate has expired; check its clock, or {RENEW}")
        }
        Tls::AlertReceived(Alert::CertificateRevoked) => {
            format!("it says that our certificate is revoked; {RENEW}")
        }
        Tls::AlertReceived(Alert::UnknownCA) => {
            "it does not know our certificate's authority; use a certificate of its cluster".into()
        }
        Tls::InvalidCertificate(Flaw::UnknownIssuer) => {
            "its certificate is from an unknown authority; check the address, and authorities.pem".into()
        }
        Tls::InvalidCertificate(Flaw::Revoked) => "its certificate is revoked; renew it".into(),
        Tls::InvalidCertificate(flaw) => {
            format!("{flaw}; check the address, both clocks and its certificate")
        }
        other => format!("TLS failed ({other}); check the address and the certificates"),
    }
}
