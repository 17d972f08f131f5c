//! What a gateway links to talk to a Clockwork cluster. `docs/gateways/gateways.md` says how to act on its replies.
//!
//! There are three levels, each built on the one before:
//!
//! - [`Gateway`] makes every decision and does no I/O, so the simulator runs it too.
//! - [`Driver`] gives sockets and a clock to any number of gateways on one thread.
//! - [`Client`] is a handle to one gateway on a thread of its own. Most programs want this one.
//!
//! Settlement uses none of them, but the [`feed`].
//!
//! ```no_run
//! use clockwork_client::{AccountId, Client, Credentials, Endpoints, Folder, Grid, Options, Reply};
//!
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let folder = Folder("/etc/clockwork/certificates".into());
//! let credentials = Credentials::load(&folder, &folder.holder("frankfurt-17"))?.watch()?;
//! let grid = Grid::new(2, 1);
//! let endpoints = Endpoints::resolve(credentials, grid, ["ledger-a:7401", "ledger-b:7401"])?;
//! let client = Client::connect(endpoints, Options::default())?;
//!
//! let (account, id) = (AccountId(42), client.new_id());
//! match client.authorize(account, id, 1_250).wait() {
//!     Reply::Decided(decision) if decision.is_ok() => println!("approved; {} left", decision.balance),
//!     Reply::Decided(decision) => println!("declined: {}", decision.outcome),
//!     Reply::Refused(outcome) => println!("not tried: {outcome}"),
//!     Reply::Unknown => println!("in doubt; the reversal says {:?}", client.reverse(account, id).wait()),
//! }
//! # Ok(())
//! # }
//! ```

mod card_key;
mod driver;
mod error;
pub mod feed;
mod gateway;
mod handle;
mod invalid;
mod reply;

pub use card_key::{CardKey, FoundCard, KeyFit};
pub use driver::{Driver, Endpoints, GatewayIndex, Waker};
pub use error::{Error, Trouble};
pub use gateway::{Action, ConnectionId, Gateway, Options, kept_connections};
pub use handle::{Client, Pending, wait_for};
pub use invalid::{REFERENCE_RULE, why_invalid};
pub use reply::{Completion, Decision, Reply};
pub use tls::{Credentials, Folder, Role, TrustError};
pub use types::{
    AccountId, Annotations, Applied, CardId, Choice, ClusterId, Currency, Event, EventClass, Exception,
    ExceptionKey, Grid, Instruction, Kind, LinkedCard, NodeId, OpenHold, Outcome, Position, Posting, Request,
    RequestId, Resolution, Statement, Step,
};
