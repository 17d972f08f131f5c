//! What is said to and by the built-in arbiter.

use net::{Service, Terms};
use serde::{Deserialize, Serialize};
use tls::{Identity, Role};
use types::{ArbiterRequest, Configuration, UnixTime};

use crate::CALL_TIMEOUT;

/// The configuration of the largest grid takes under 64 KiB.
const MESSAGE_BYTES: usize = 256 * 1024;

pub(crate) const TERMS: Terms =
    Terms { service: Service::Arbiter, message_bytes: MESSAGE_BYTES, timeout: CALL_TIMEOUT };

/// Each is safe to repeat: the second time it finds its own configuration, or a later one, and changes nothing.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Call {
    Ask(ArbiterRequest),
    Create(Configuration),
}

impl Call {
    /// Only the nodes decide who is a member, and only a person can say that a configuration is truly lost.
    pub(crate) fn is_allowed_for(&self, caller: &Identity) -> bool {
        let (is_node, is_operator) = (caller.role() == Role::Node, caller.role() == Role::Operator);
        match self {
            Self::Ask(ArbiterRequest::Read) => is_node || is_operator,
            Self::Ask(ArbiterRequest::Swap(_)) => is_node,
            Self::Create(_) => is_operator,
        }
    }
}

/// The state after any call.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Reply {
    pub configuration: Option<Configuration>,
    pub clock: UnixTime,
    pub pid: u32,
}
