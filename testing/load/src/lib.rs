//! Drives a cluster as its gateways would, and reports what they saw. `docs/reference/load.md` is the guide.
//!
//! ```text
//!   trace or traffic -> dispatcher -> senders (each with its own gateways) -> figures -> recorder -> history file
//! ```
//!
//! Each arrow is a bounded queue between threads. The senders do nothing but send, receive and read the clock,
//! because any other work there would be counted as the cluster's. Opening the accounts before the load and
//! reading them after it are closed-loop sweeps, in which only throughput matters.
//!
//! Several machines can share one load, each as a [`Part`] of it.

mod accounts;
mod audit;
mod batch_queue;
mod clock;
pub mod command;
mod dispatcher;
mod gateways;
mod generators;
mod history;
mod history_writer;
pub mod merge;
mod part;
mod parts;
mod plan;
mod progress;
mod recorder;
mod report;
mod run;
mod sender;
mod settling;
mod statistics;
mod sweep;
mod sweep_limit;
mod trace;
pub mod traffic;
mod worker_pool;

pub use accounts::profile;
pub use audit::Audited;
pub use clock::{history_time, stolen_seconds};
pub use history::{Exchange, Phase};
pub use part::Part;
pub use parts::{Checked, PartFigures, PartReport, Sharing};
pub use plan::{Accounts, Extra, Generated, Plan, Source};
pub use progress::{Progress, Stage};
pub use report::{Latency, Report};
pub use run::Load;
pub use statistics::{Counts, Figures, MISSED_MS, Span, Summary, TICK, Tick, Timeline};
pub use trace::{Arrival, Detail, TraceError, TraceReader};
