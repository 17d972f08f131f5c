//! Asking many nodes at once, so that the dead ones cost one timeout between them.

use std::thread;
use std::time::{Duration, Instant};

use net::NetError;
use types::{NodeId, NodeSet};

use super::{AdminError, CALL_TIMEOUT};

/// Each call takes a socket, and a process may usually have only 1,024 files open.
const MOST_AT_ONCE: usize = 256;

/// A node gives up a handshake after this long.
const PATIENT_TIMEOUT: Duration = Duration::from_secs(5);
/// If more calls than this time out at once, the cause may well be the calls themselves.
const FEW: usize = 8;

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

/// The same for calls that `ask` gives a timeout, where a silence would be reported as a failure.
///
/// A node puts handshakes behind its requests, so on a busy machine many that serve can miss the usual timeout together.
/// Where anything points to that, the silent ones get a second, longer call. A lone frozen node costs no more time.
pub fn survey_patiently<T: Send>(
    nodes: NodeSet,
    ask: impl Fn(NodeId, Duration) -> Result<T, AdminError> + Sync,
) -> Vec<(NodeId, Result<T, AdminError>)> {
    let first = survey(nodes, |node| {
        let began = Instant::now();
        let found = ask(node, CALL_TIMEOUT);
        (found.is_ok() && began.elapsed() > CALL_TIMEOUT / 4, found)
    });
    let is_any_slow = first.iter().any(|(_, (is_slow, _))| *is_slow);
    let mut all: Vec<_> = first.into_iter().map(|(node, (_, found))| (node, found)).collect();
    let is_silent = |found: &Result<T, AdminError>| {
        matches!(found, Err(AdminError::Unreachable { cause: NetError::TimedOut, .. }))
    };
    let silent: NodeSet = all.iter().filter(|(_, found)| is_silent(found)).map(|(node, _)| *node).collect();
    if is_any_slow || silent.len() > FEW {
        all.retain(|(node, _)| !silent.contains(*node));
        all.extend(survey(silent, |node| ask(node, PATIENT_TIMEOUT)));
        all.sort_by_key(|(node, _)| *node);
    }
    all
}

#[cfg(test)]
mod tests {
    use config::Address;
    use types::Grid;

    use super::*;

    /// How many of 66 nodes are found, if the first `busy` need two seconds and the others need `usual`.
    fn found(busy: u16, usual: Duration) -> usize {
        let all = survey_patiently(Grid::new(2, 33).nodes(), |node, timeout| {
            if node.0 < busy && timeout < Duration::from_secs(2) {
                let (name, address) = (String::new(), Address::new("127.0.0.1", 1).unwrap());
                return Err(AdminError::Unreachable { name, address, cause: NetError::TimedOut });
            }
            thread::sleep(usual);
            Ok(())
        });
        assert!(all.iter().map(|(node, _)| node.0).eq(0..66));
        all.iter().filter(|(_, found)| found.is_ok()).count()
    }

    #[test]
    fn nodes_on_a_busy_machine_are_not_taken_for_down() {
        assert_eq!([found(66, Duration::ZERO), found(2, CALL_TIMEOUT / 2)], [66, 66]);
    }
}
