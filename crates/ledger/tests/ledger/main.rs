//! The ledger, through its public interface alone.

mod collisions;
mod forgetting;
mod holds;
mod loading;
mod model;
mod naive_account;
mod outcomes;
mod resharding;
mod snapshots;
mod stopping;
mod support;
mod undoing;
