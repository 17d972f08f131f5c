//! Who is at the other end of a link, and keeping everyone else out of it. `SECURITY.md` has the threat model.
//!
//! ```text
//! Authority --writes--> certificate folder --read and watched by--> Credentials
//!                                                                       |
//!                         Encryptor, Decryptor <--exports keys-- Session (mutual TLS 1.3) --proves--> Peer
//! ```
//!
//! A certificate names an [`Identity`]: a cluster, a [`Role`] and a name. Nothing here owns a socket. All the
//! cryptography is that of rustls and AWS-LC.

mod anchors;
mod authority;
mod certificate;
mod clock;
mod credentials;
mod error;
mod files;
#[cfg(feature = "fixture")]
pub mod fixture;
mod frames;
mod identity;
mod kept;
mod names;
mod peer;
mod policy;
mod revocations;
mod session;
mod signatures;
mod verifier;

pub use authority::{Authority, DEFAULT_LIFETIME, Issued};
pub use certificate::{Certificate, Serial};
pub use credentials::Credentials;
pub use error::{SessionError, TrustError};
pub use files::Folder;
pub use frames::{
    Decrypted, Decryptor, ENVELOPE_BYTES, Encryptor, FrameKeys, GatewayKeys, Keyring, Rejection,
};
pub use identity::{Identity, Role};
pub use peer::{Dismissal, Peer};
pub use session::Session;
