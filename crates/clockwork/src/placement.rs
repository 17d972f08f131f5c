//! Which processes of a cluster share a machine, and so fail together.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use config::{Address, Cluster};
use types::{NodeId, NodeSet};

pub struct Placement<'a> {
    cluster: &'a Cluster,
    nodes_by_machine: BTreeMap<String, NodeSet>,
}

impl<'a> Placement<'a> {
    pub fn of(cluster: &'a Cluster) -> Self {
        let mut nodes_by_machine = BTreeMap::<_, NodeSet>::new();
        for node in cluster.grid.nodes().iter() {
            let nodes = nodes_by_machine.entry(machine(&cluster.node(node).frames)).or_default();
            *nodes = nodes.with(node);
        }
        Self { cluster, nodes_by_machine }
    }

    pub fn most_nodes_on_a_machine(&self) -> usize {
        self.nodes_by_machine.values().map(|nodes| nodes.len()).max().expect("a grid has a node")
    }

    /// Whether frames cross a network.
    pub fn spans_machines(&self) -> bool {
        let is_loopback = |machine: &String| machine.parse::<IpAddr>().is_ok_and(|ip| ip.is_loopback());
        let machines: BTreeSet<_> =
            self.nodes_by_machine.keys().cloned().chain(self.router_machines()).collect();
        machines.len() > 1 && !machines.iter().all(is_loopback)
    }

    /// One sentence for each way in which the loss of one machine would count as more than one failure, or its
    /// clock as more than one.
    pub fn warnings(&self) -> Vec<String> {
        let grid = self.cluster.grid;
        let mut warnings = Vec::new();
        for &nodes in self.nodes_by_machine.values() {
            for shard in nodes.iter().map(|node| grid.shard_of(node)).collect::<BTreeSet<_>>() {
                let replicas = nodes.filter(|node| grid.shard_of(node) == shard);
                if replicas.len() > 1 {
                    let names = self.names(replicas);
                    warnings
                        .push(format!("{names} are replicas of one shard on one machine; move them apart"));
                }
            }
        }
        if self.router_machines().len() == 1 {
            warnings.push(
                "all routers are on one machine, whose loss would stop every gateway; add one elsewhere"
                    .into(),
            );
        }
        warnings.extend(self.arbiter_warnings());
        warnings
    }

    fn router_machines(&self) -> BTreeSet<String> {
        self.cluster.routers.iter().map(|router| machine(&router.frames)).collect()
    }

    fn arbiter_warnings(&self) -> Vec<String> {
        let Cluster { arbiter, grid, .. } = self.cluster;
        let machines: Vec<_> = arbiter.addresses().into_iter().map(machine).collect();
        let beside = machines.iter().filter_map(|machine| self.nodes_by_machine.get(machine));
        let beside = self.names(beside.fold(NodeSet::EMPTY, |all, &nodes| all | nodes));
        let is_crowded = machines.iter().collect::<BTreeSet<_>>().len() < machines.len();
        let warnings = [
            (!beside.is_empty() && machines.len() < 3).then(|| {
                format!("the arbiter shares a machine with {beside}, whose loss would then stop the cluster; give it its own")
            }),
            (!beside.is_empty() && machines.len() == 3 && grid.replicas > 2).then(|| {
                format!("etcd shares machines with {beside}, so losing two could stop the cluster; give it its own")
            }),
            // Rule 5 takes the clock of whichever member replied for a witness apart from the replicas.
            (!beside.is_empty() && machines.len() >= 3).then(|| {
                format!("etcd shares machines with {beside}, so one wrong clock would count twice, and could expire holds early; give it its own")
            }),
            is_crowded.then(|| "members of etcd share a machine; move them apart".to_owned()),
        ];
        warnings.into_iter().flatten().collect()
    }

    fn names(&self, nodes: NodeSet) -> String {
        let name = |node: NodeId| self.cluster.grid.name(node);
        nodes.iter().map(name).collect::<Vec<_>>().join(" and ")
    }
}

/// Two names may mean one machine. A name that does not resolve yet can only be compared as written.
fn machine(address: &Address) -> String {
    address.resolve().map_or_else(|_| address.host().to_owned(), |found| found.ip().to_string())
}
