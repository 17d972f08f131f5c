//! Failure detection and reconfiguration: when an epoch ends, and who is in the next.

pub(crate) mod absence;
pub(crate) mod arbiter_client;
pub(crate) mod back_off;
pub(crate) mod call_list;
pub mod change;
pub(crate) mod crash_limit;
pub(crate) mod duty;
pub(crate) mod failure_detector;
pub mod keep;
pub mod lease;
pub(crate) mod path_health;
pub(crate) mod peers;
pub mod plan;
pub(crate) mod reconfiguration;
pub mod recover;
mod replacement;
pub(crate) mod retirement;
mod risk;
pub(crate) mod slowness;
pub mod split;
pub mod trim;
pub(crate) mod witness_room;
