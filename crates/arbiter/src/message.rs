//! What is said to and by the built-in arbiter.

use net::{Service, Terms};
use serde::{Deserialize, Serialize};
use wire::{ArbiterRequest, ClusterId, Record, UnixTime};

use crate::CALL_TIMEOUT;

/// The record of the largest grid takes under 64 KiB.
const MESSAGE_BYTES: usize = 256 * 1024;

pub(crate) fn terms(cluster: ClusterId) -> Terms {
    Terms { cluster, service: Service::Arbiter, message_bytes: MESSAGE_BYTES, timeout: CALL_TIMEOUT }
}

/// Each is safe to repeat: the second time it finds its own record, or a later one, and changes nothing.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Call {
    Ask(ArbiterRequest),
    Create(Record),
}

/// The state after any call.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Reply {
    pub record: Option<Record>,
    pub clock: Option<UnixTime>,
    pub pid: u32,
}
