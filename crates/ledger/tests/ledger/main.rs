//! The ledger, through its public interface alone.

mod budgets;
mod clearing;
mod collisions;
mod faulty_memory;
mod forgetting;
mod growing;
mod holds;
mod loading;
mod mended_rules;
mod model;
mod naive_account;
mod naive_reversals;
mod outcomes;
mod purchases;
mod resharding;
mod residues;
mod resolutions;
mod sizes;
mod snapshots;
mod splits;
mod splits_compared;
mod stopping;
mod support;
mod undoing;
mod undoing_events;
mod upgrade_state;
