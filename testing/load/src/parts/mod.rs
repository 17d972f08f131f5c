//! A load that several machines share.
//!
//! Each part sends its own gateways' traffic, and while it does, it says nothing to the others. Before and after,
//! the parts meet (`part_group`) at a `coordinator` that part 0 keeps, and take its clock for their own. Each part's
//! history stays on its disk, in `buckets` of accounts. In the `examination` every bucket is gathered by one part and
//! checked there by the ordinary checker, so the work and the traffic are spread evenly, and only findings go to one
//! place. Each part's `report` has histograms, which merge into the report of a single load.

mod buckets;
mod coordinator;
mod examination;
mod part_group;
mod report;
mod run;

use config::Address;

pub use self::report::{Checked, PartFigures, PartReport};
use crate::part::Part;

/// Which part of a load this process sends, and where it finds the others.
#[derive(Clone, Debug)]
pub struct Sharing {
    /// This process.
    pub part: Part,
    /// Where part 0 listens.
    pub meet: Address,
    /// Where to write this part's own report.
    pub report: Option<std::path::PathBuf>,
}
