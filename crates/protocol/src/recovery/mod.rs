//! Checkpoints, and the transfers that bring a node back or feed a backup.

pub(crate) mod checkpoints;
pub(crate) mod join;
pub(crate) mod lender;
