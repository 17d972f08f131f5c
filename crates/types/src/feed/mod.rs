//! The feed: what the ledger decided, as nodes keep it and as readers fetch it. `docs/gateways/feed.md` describes it.

mod block;
mod call;
mod change;
mod clock_gaps;
mod detail;
mod ranges;
mod shard_gaps;

pub use block::{Block, BlockHeader, BlockWriter};
pub use call::{Call, Children, Frontier, Page, Reach, Reply, Scrubbed, ShardCall};
pub use change::{Change, FeedPosition};
pub use clock_gaps::{ClockGap, ClockGaps, OpenGap};
pub use detail::Detail;
pub use ranges::{Ranges, Run};
pub use shard_gaps::{Dating, ShardGaps};
