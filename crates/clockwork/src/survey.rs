//! Asking many nodes at once, so that the dead ones cost one timeout between them.

use std::thread;

use types::{NodeId, NodeSet};

/// Each call takes a socket, and a process may usually have only 1,024 files open.
const MOST_AT_ONCE: usize = 256;

/// Each node with what `ask` returned for it, lowest first.
pub fn survey<T: Send>(nodes: NodeSet, ask: impl Fn(NodeId) -> T + Sync) -> Vec<(NodeId, T)> {
    let nodes: Vec<_> = nodes.iter().collect();
    let ask_in_turn = |share: &[NodeId]| share.iter().map(|&node| (node, ask(node))).collect::<Vec<_>>();
    thread::scope(|scope| {
        let shares = nodes.chunks(nodes.len().div_ceil(MOST_AT_ONCE).max(1));
        let calls: Vec<_> = shares.map(|share| scope.spawn(|| ask_in_turn(share))).collect();
        calls.into_iter().flat_map(|call| call.join().expect("asking a node does not panic")).collect()
    })
}
