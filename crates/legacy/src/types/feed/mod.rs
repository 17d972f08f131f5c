//! The changes that an entry leaves in the feed.

mod block;
mod change;

pub use block::{BlockHeader, BlockWriter};
pub use change::{Change, FeedPosition};
