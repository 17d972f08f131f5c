//! Why a call failed.

use std::io::{self, ErrorKind};

use tls::SessionError;
use types::{Versions, WrongRelease};

use crate::{Mismatch, Service};

/// Why a call failed. The stream is of no further use.
#[derive(Debug, thiserror::Error)]
pub enum NetError {
    /// The deadline passed.
    #[error("no reply came in time")]
    TimedOut,
    /// The other end hung up.
    #[error("the connection was closed")]
    Closed,
    /// The operating system could not make or keep the connection.
    #[error("{0}")]
    Io(io::Error),
    /// The greeting was not ours.
    #[error("the other end is not a Clockwork service; check the address")]
    Stranger,
    /// The two ends are of releases that cannot work together.
    #[error(transparent)]
    OtherVersion(Mismatch),
    /// One end does not accept the other's certificate.
    #[error("{0}")]
    Untrusted(SessionError),
    /// The certificate is good, but not for this.
    #[error("the {0} service is not for this certificate's role; use {holder}", holder = .0.usual_holder())]
    WrongRole(Service),
    /// The other end has another service in mind.
    #[error("the other end speaks for the {0} service; check the address")]
    OtherService(Service),
    /// A message was over the limit.
    #[error("a message of {0} bytes is too long")]
    TooLong(usize),
    /// A message was not of the expected form.
    #[error("a message is malformed ({0})")]
    Malformed(types::Malformed),
}

impl NetError {
    /// Why this program cannot take part in the cluster, if that is what went wrong.
    pub fn wrong_release(&self) -> Option<WrongRelease> {
        let Self::OtherVersion(mismatch) = self else { return None };
        Versions::CURRENT.expect(mismatch.in_use?).err()
    }
}

impl From<SessionError> for NetError {
    fn from(error: SessionError) -> Self {
        match error {
            SessionError::Io(error) => error.into(),
            other => Self::Untrusted(other),
        }
    }
}

impl From<io::Error> for NetError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            ErrorKind::TimedOut | ErrorKind::WouldBlock => Self::TimedOut,
            ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset | ErrorKind::BrokenPipe => Self::Closed,
            _ => Self::Io(error),
        }
    }
}
