//! The ledger, through its public interface alone.

mod budgets;
mod cleared_holds;
mod clearing;
mod collisions;
mod follow_ups;
mod forgetting;
mod holds;
mod loading;
mod model;
mod naive_account;
mod naive_follow_ups;
mod outcomes;
mod resharding;
mod sizes;
mod snapshots;
mod stopping;
mod support;
mod undoing;
