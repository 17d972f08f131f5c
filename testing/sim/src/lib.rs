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
//!
//! # What every run checks
//!
//! - The answers keep every promise, both as gateways saw them and as routers gave them. The balance of an account with holds or
//!   controls is replayed only up to its first unsettled request, and after that is checked against its lowest limit.
//! - Positions follow real time. Across shards the only excuse is that their clocks were truly further apart than the skew bound
//!   (Rule 14), within 250 ms plus eight times that gap of a fault that can part them.
//! - Rules 5, 13 and 21 hold, and a request is answered once, by a member.
//! - Replicas agree on each slot and checkpoint. No cut falls below an entry that was applied or given to a backup. Each moment
//!   that a continuous backup offers is whole, and stays the same.
//! - Any f machines could be destroyed (Rules 16 to 19): the logs of the other synced disks must join up at every change of epoch,
//!   whenever a listed disk gives up data, and at random while a witness serves.
//! - The feed is in order, sums to the balances, and has every decided answer once. A hole needs a full budget or `min_copies`
//!   harmed machines, and nodes repair its files unasked.
//! - With `--transfers`, money is conserved in the answers and at every slot of the feed, and every debt and receipt goes in the
//!   end (Rule 25).
//! - No old release logs an entry under rules that it does not know.
//! - A router's in-flight limits count exactly what it has yet to answer.
//! - No alarm, stop, report of damage or panic is without cause. A folder never has more than four checkpoints' parts.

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
