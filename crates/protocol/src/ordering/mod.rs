//! The path of a request: sequence it, merge it into the log, commit it, and answer.

pub(crate) mod copy;
pub(crate) mod in_flight;
pub(crate) mod lane;
pub(crate) mod merge;
pub(crate) mod open;
pub(crate) mod withheld;
