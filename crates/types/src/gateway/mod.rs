//! What a gateway and a node say to each other over one stream. `docs/reference/wire.md` spells out the bytes.
//!
//! Each end writes into an [`Outbox`] and reads through an [`Inbox`]. Neither allocates once it has grown to
//! the size of its traffic.

mod batch;
mod framed;
mod message;
mod stream;

pub use batch::{Batch, Item, Tag};
pub use framed::Framed;
pub use message::{Reason, ToGateway, ToNode};
pub use stream::{Inbox, Outbox};

/// The version of the messages that this build speaks.
pub const VERSION: u16 = 2;

/// The version before it, which nodes speak too. It lacks only the datagram transport by datagram.
pub const STREAM_ONLY_VERSION: u16 = 1;

/// The most bytes that may follow a message's length.
pub const MAX_MESSAGE_BYTES: usize = 64 * 1024;
