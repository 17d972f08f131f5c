//! The real protocol, storage, ledger and client in a simulated world, all from one seed.
//!
//! ```text
//! seed --> parameters --> scenario --> world: hosts, links, disks, arbiter, gateways, nemesis
//!                                       |
//!                                       +--> checker: histories, replicas, clocks, membership
//! ```
//!
//! The `parameters` are what the seed decides beforehand. The `random_scenarios` say what is done to the cluster and what is
//! demanded of it. The `world` stands in for the node's threads, sockets and clocks, and decides nothing that
//! the node would. The `checker` watches from outside. A `script` takes the place of both parameters and scenario, and
//! spells out its faults. `docs/internals/simulator.md` says how to use it.

mod campaign;
mod checker;
mod clock;
mod event_queue;
mod failure;
mod fault;
mod parameters;
mod probe;
mod random_scenarios;
mod random_source;
mod run;
mod script;
mod sites;
mod spares;
mod workload;
mod world;

pub use campaign::{Campaign, Summary, on_one_thread};
pub use failure::{Check, Failure};
pub use parameters::Profile;
pub use probe::Tally;
pub use run::{Report, Run, Trace};
pub use script::{Performance, Script};
