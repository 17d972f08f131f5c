//! The real protocol, storage, ledger and client in a simulated world, all from one seed.
//!
//! ```text
//! seed --> scenario --> story --> world: hosts, links, disks, arbiter, gateways, nemesis
//!                                   |
//!                                   +--> judge: histories, copies, ledger time, membership
//! ```
//!
//! A `scenario` is what the seed decides beforehand. A `story` says what is done to the cluster and what is
//! demanded of it. The `world` stands in for the node's threads, sockets and clocks, and decides nothing that
//! the node would. The `judge` watches from outside. A `script` takes the place of both scenario and story, and
//! spells out its faults. `docs/simulator.md` says how to use it.

mod agenda;
mod campaign;
mod clock;
mod dice;
mod failure;
mod fault;
mod judge;
mod probe;
mod run;
mod scenario;
mod script;
mod story;
mod workload;
mod world;

pub use campaign::{Campaign, Summary};
pub use failure::{Check, Failure};
pub use probe::Tally;
pub use run::{Report, Run, Trace};
pub use scenario::Profile;
pub use script::{Performance, Script};
