//! What is said to and by the built-in arbiter.

use net::{Service, Terms};
use serde::{Deserialize, Serialize};
use tls::{Identity, Role};
use types::{ArbiterRequest, Configuration, Doubt, Grid, ShardId, UnixTime};

use crate::CALL_TIMEOUT;
use crate::part::has_part;

/// A configuration takes a few KiB at most.
const MESSAGE_BYTES: usize = 64 * 1024;

pub(crate) const TERMS: Terms =
    Terms { service: Service::Arbiter, message_bytes: MESSAGE_BYTES, timeout: CALL_TIMEOUT };

/// Each is safe to repeat: the second time it finds its own configuration, or a later one, and changes nothing.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Call {
    Ask(ArbiterRequest),
    Create(Configuration),
}

impl Call {
    pub(crate) fn shard(&self) -> ShardId {
        match self {
            Self::Ask(request) => request.shard(),
            Self::Create(configuration) => configuration.shard,
        }
    }

    /// Only those who have a part in a shard decide who its members are, and only a person can say that a configuration is
    /// truly lost.
    pub(crate) fn is_allowed_for(
        &self,
        caller: &Identity,
        grid: Grid,
        stored: Option<&Configuration>,
    ) -> bool {
        let is_operator = caller.role() == Role::Operator;
        match self {
            Self::Ask(ArbiterRequest::Read(_)) => caller.role().has_disk() || is_operator,
            Self::Ask(ArbiterRequest::Swap(next)) => has_part(caller, grid, next.shard, stored),
            // The caller wrote `newest`, so it counts for nothing that it is named there.
            Self::Ask(ArbiterRequest::CatchUp(_, newest)) => {
                is_operator || has_part(caller, grid, newest.shard, stored)
            }
            Self::Create(_) => is_operator,
        }
    }
}

/// The state after any call.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Reply {
    pub configuration: Option<Configuration>,
    pub doubt: Option<Doubt>,
    pub clock: UnixTime,
    pub is_full: bool,
    pub pid: u32,
}
