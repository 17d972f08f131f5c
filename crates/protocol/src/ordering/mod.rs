//! The path of a request: sequence it, merge it into the log, commit it, and answer.

pub(crate) mod agreement;
pub(crate) mod in_flight;
pub(crate) mod interim;
mod ledger_window;
pub(crate) mod loan;
pub(crate) mod local_copy;
pub(crate) mod merge;
pub(crate) mod open;
mod overload;
pub(crate) mod pending_results;
pub(crate) mod pledges;
pub(crate) mod replica;
pub(crate) mod sequencer;
pub(crate) mod shard_log;
pub(crate) mod witness;
mod witness_scrub;
