//! Checkpoints, and the copies that bring a node back or feed a backup.

pub(crate) mod backup_source;
pub(crate) mod checkpoints;
pub(crate) mod join;
mod resting;
