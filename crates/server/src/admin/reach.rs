//! Which voters each node and spare reaches. A whole shard does not call them, so a cut would first show at a failover.

use std::collections::{BTreeMap, BTreeSet};

use config::Cluster;
use types::{NodeId, NodeSet};

use super::survey::survey;
use super::{CALL_TIMEOUT, Line, Reply, Request};

/// A busy machine may miss one call.
const TRIES: usize = 3;

/// Those of `processes` that do not reach some voters, each with their numbers. One that cannot be asked is left out.
pub fn unreached_voters(cluster: &Cluster, processes: NodeSet) -> BTreeMap<NodeId, BTreeSet<u8>> {
    let answers = survey(processes, |process| ask(cluster, process));
    answers.into_iter().filter_map(|(process, voters)| Some((process, voters?))).collect()
}

fn ask(cluster: &Cluster, process: NodeId) -> Option<BTreeSet<u8>> {
    let mut line = Line::with_timeout(cluster, process, 2 * CALL_TIMEOUT).ok()?;
    (0..TRIES).try_fold(cluster.voters.iter().map(|it| it.number).collect(), |missed: BTreeSet<u8>, _| {
        let again = line.call(&Request::UnreachedVoters, |reply| match reply {
            Reply::UnreachedVoters(voters) => Some(voters),
            _ => None,
        });
        Some(&missed & &again.ok()?).filter(|it| !it.is_empty())
    })
}
