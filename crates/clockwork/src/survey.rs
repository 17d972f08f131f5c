//! Asking many nodes at once, so that the dead ones cost one timeout between them.

use std::thread;

use types::{NodeId, NodeSet};

/// Each node with what `ask` returned for it, lowest first.
pub fn survey<T: Send>(nodes: NodeSet, ask: impl Fn(NodeId) -> T + Sync) -> Vec<(NodeId, T)> {
    let ask = &ask;
    thread::scope(|scope| {
        let calls: Vec<_> = nodes.iter().map(|node| scope.spawn(move || (node, ask(node)))).collect();
        calls.into_iter().map(|call| call.join().expect("asking a node does not panic")).collect()
    })
}
