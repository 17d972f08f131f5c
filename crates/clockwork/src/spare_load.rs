//! Whether the spares could stand in for all the replicas of a lost site or zone at once.

use std::collections::{BTreeMap, BTreeSet};

use config::Cluster;
use types::{NodeId, NodeSet};

/// Who serves one shard, and who could.
pub struct Cover {
    pub replicas: NodeSet,
    /// Its standbys, and its witnesses if it has any.
    pub spares: NodeSet,
}

/// A warning if the loss of `zone` would make one spare the witness of more of these `shards` than it can keep up with.
pub fn overload_after_losing(cluster: &Cluster, zone: &str, shards: &[Cover]) -> Option<String> {
    let lost = cluster.processes_in(zone);
    let mut loads = BTreeMap::<NodeId, usize>::new();
    for Cover { replicas, spares } in shards {
        let needed = usize::from(cluster.settings.min_copies).saturating_sub((*replicas - lost).len());
        // A busy spare leaves a call to the others.
        let mut spares = Vec::from_iter((*spares - lost).iter());
        spares.sort_by_key(|spare| loads.get(spare).copied());
        spares.into_iter().take(needed).for_each(|spare| *loads.entry(spare).or_default() += 1);
    }
    let most = protocol::most_witnesses(&cluster.settings, &cluster.tuning);
    let load = loads.into_values().max().filter(|&load| load > most)?;
    Some(format!(
        "losing {zone} would make one spare the witness of {load} shards, and it keeps up with {most}; add spares elsewhere"
    ))
}

/// The warnings for a cluster whose processes all run in their own places.
pub fn warnings_of_layout(cluster: &Cluster) -> Vec<String> {
    let grid = cluster.grid;
    let cover = |shard| Cover { replicas: grid.home_nodes(shard), spares: grid.spares_of(shard) };
    let shards = Vec::from_iter(grid.first_shards().map(cover));
    let zones = BTreeSet::from_iter(cluster.processes().map(|it| &*it.zone));
    zones.into_iter().filter_map(|zone| overload_after_losing(cluster, zone, &shards)).collect()
}
