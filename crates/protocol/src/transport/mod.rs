//! Datagrams between nodes, and the reliable streams that they carry.

pub mod datagram;
pub(crate) mod link;
pub(crate) mod paths;
