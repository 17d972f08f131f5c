//! Datagrams between the processes of a cluster, and the reliable streams that they carry: a link between two members, or
//! a session between a router and a replica.

pub mod datagram;
pub(crate) mod link;
mod pace;
pub(crate) mod paths;
mod ranking;
pub(crate) mod routers;
pub mod session;
mod split_news;
mod trial;

pub use link::Message;
pub use pace::{SessionPace, batches_for_a_replica};
pub use ranking::Ranking;
pub use split_news::SplitNews;
pub use trial::Trial;

/// What the smallest `mtu` leaves for a datagram. The longest header fits in it.
pub const MIN_DATAGRAM_BYTES: usize = 544;

/// How much each of a member's `peers` may have in flight to it. They share half of its socket's `buffer`.
pub(crate) fn peer_window(buffer: usize, peers: usize) -> usize {
    link::Link::window(buffer / 2, peers)
}

/// The same for each of the `sessions` that are in use. Those of a node's replica share a quarter of the buffer, and those of
/// its router the last quarter.
pub fn session_window(buffer: usize, sessions: usize) -> usize {
    link::Link::window(buffer / 4, sessions)
}
