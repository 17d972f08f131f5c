//! The ledger, through its public interface alone.

mod forgetting;
mod loading;
mod model;
mod outcomes;
mod snapshots;
mod support;
mod undoing;
