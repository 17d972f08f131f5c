//! Which processes of a cluster share a machine, and so fail together.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::IpAddr;

use clap::ValueEnum;
use config::{Address, Cluster, NodeConfig, Override, VoterConfig};
use types::{NodeId, NodeSet, ShardId};

use crate::survey::survey;

/// The most processes that a warning names, and the most shards that get a warning each.
const MOST_NAMED: usize = 8;

/// A way in which a layout falls short of going on through any f failures, where f is the number of replicas less one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weakness {
    /// Losing f machines can take the voters' quorum and a replica together, which stops payments
    StopsWithArbiter,
    /// Losing f machines can leave a shard without the spares to go on
    StopsWithoutSpares,
    /// Replicas of one shard are on one machine, so losing f machines can lose the shard
    ReplicasShareMachine,
    /// Losing f machines can take every router
    StopsWithoutRouters,
    /// Losing one site can stop payments
    StopsWithSite,
    /// A shard may answer from one site alone, and losing that site then loses answers
    CopiesShareSite,
}

impl fmt::Display for Weakness {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(self.to_possible_value().expect("none is skipped").get_name())
    }
}

impl Weakness {
    /// What is wrong, and how to put it right.
    pub fn advice(self) -> &'static str {
        match self {
            Self::StopsWithArbiter => {
                "the voters' quorum and a replica can fail together, so give each of 2f+1 voters a machine without another (--arbiter)"
            }
            Self::StopsWithoutSpares => {
                "a shard has too few spares on machines of their own, so give it one fewer than its replicas (--spares)"
            }
            Self::ReplicasShareMachine => "replicas of one shard share a machine, so move them apart",
            Self::StopsWithoutRouters => {
                "the routers are on too few machines, so put them on as many as there are replicas"
            }
            Self::StopsWithSite | Self::CopiesShareSite => {
                "a site cannot be done without, so see docs/operating/sites.md"
            }
        }
    }

    /// What the cluster file must say to have this weakness.
    pub fn setting(self) -> Option<Override> {
        match self {
            Self::StopsWithSite => Some(Override::new("stops_with_site", true)),
            Self::CopiesShareSite => Some(Override::new("min_sites", 1)),
            _ => None,
        }
    }
}

pub struct Placement<'a> {
    cluster: &'a Cluster,
    nodes_by_machine: BTreeMap<String, NodeSet>,
    /// The machine of every node and spare.
    machines: BTreeMap<NodeId, String>,
    router_machines: BTreeSet<String>,
    /// The machine of each voter.
    voter_machines: Vec<String>,
}

impl<'a> Placement<'a> {
    pub fn of(cluster: &'a Cluster) -> Self {
        // A name that does not resolve yet can take seconds, so all are looked up at once.
        let look_up = |processes| survey(processes, |process| machine_of(cluster.node(process))).into_iter();
        let machines: BTreeMap<_, _> = look_up(cluster.grid.with_disks()).collect();
        let router_machines = look_up(cluster.grid.router_ids()).map(|(_, machine)| machine).collect();
        let mut nodes_by_machine = BTreeMap::<_, NodeSet>::new();
        for node in cluster.grid.nodes().iter() {
            let nodes = nodes_by_machine.entry(machines[&node].clone()).or_default();
            *nodes = nodes.with(node);
        }
        let of_voter = |voter: &VoterConfig| voter.machine.clone().unwrap_or_else(|| machine(&voter.address));
        let voter_machines = cluster.voters.iter().map(of_voter).collect();
        Self { cluster, nodes_by_machine, machines, router_machines, voter_machines }
    }

    pub fn most_nodes_on_a_machine(&self) -> usize {
        self.nodes_by_machine.values().map(|nodes| nodes.len()).max().expect("a grid has a node")
    }

    /// Whether frames cross a network.
    pub fn spans_machines(&self) -> bool {
        let is_loopback = |machine: &String| machine.parse::<IpAddr>().is_ok_and(|ip| ip.is_loopback());
        let machines: BTreeSet<_> = self.machines.values().chain(&self.router_machines).cloned().collect();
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
        if warnings.len() > MOST_NAMED {
            let more = warnings.drain(MOST_NAMED..).count();
            warnings.push(format!("so are the replicas of {more} more shards"));
        }
        if self.router_machines.len() == 1 {
            warnings.push(
                "all routers are on one machine, whose loss would stop every gateway; add one elsewhere"
                    .into(),
            );
        }
        warnings.extend(self.voter_warning());
        warnings.extend(self.spare_warning());
        warnings
    }

    /// Where the layout does not keep what its number of replicas promises.
    pub fn weaknesses(&self) -> Vec<Weakness> {
        let grid = self.cluster.grid;
        let failures = usize::from(grid.replicas) - 1;
        let any_shard = |test: &dyn Fn(ShardId) -> bool| grid.first_shards().any(test);
        let is_shared = |shard| self.count_machines(grid.home_nodes(shard)) <= failures;
        let found = [
            (Weakness::StopsWithArbiter, any_shard(&|it| self.machines_to_stop_failover(it) <= failures)),
            (
                Weakness::StopsWithoutSpares,
                any_shard(&|it| !is_shared(it) && self.machines_to_spare(it) < failures),
            ),
            (Weakness::ReplicasShareMachine, any_shard(&is_shared)),
            (Weakness::StopsWithoutRouters, (1..=failures).contains(&self.router_machines.len())),
        ];
        found.into_iter().filter_map(|(weakness, applies)| applies.then_some(weakness)).collect()
    }

    /// The fewest machines whose loss takes both the voters' quorum and one of the shard's replicas.
    fn machines_to_stop_failover(&self, shard: ShardId) -> usize {
        let (grid, members) = (self.cluster.grid, &self.voter_machines);
        let with = |first: &String| {
            let others: BTreeSet<_> = members.iter().filter(|&it| it != first).collect();
            let mut sizes: Vec<_> =
                others.iter().map(|&other| members.iter().filter(|&it| it == other).count()).collect();
            sizes.sort_unstable();
            // The largest go first, until no majority is left.
            let left = |kept: usize| sizes[..kept].iter().sum::<usize>();
            let kept = (0..=sizes.len()).rev().find(|&kept| 2 * left(kept) <= members.len()).unwrap_or(0);
            1 + sizes.len() - kept
        };
        grid.home_nodes(shard)
            .iter()
            .map(|node| with(&self.machines[&node]))
            .min()
            .expect("a shard has a replica")
    }

    /// Whether some shard has no spare that could take the place of whichever replica it loses.
    fn lacks_spare_with_room(&self) -> bool {
        let grid = self.cluster.grid;
        grid.first_shards().any(|shard| {
            let (replicas, spares) = (grid.home_nodes(shard), grid.spares_of(shard));
            let with_room = spares.filter(|spare| !self.cluster.node(spare).is_witness_only);
            self.count_machines(replicas | with_room) == self.count_machines(replicas)
        })
    }

    /// A few sentences on the failures that cost no answer, and on those through which payments go on.
    pub fn what_it_survives(&self) -> String {
        let Cluster { grid, settings, .. } = self.cluster;
        let copies = grid.first_shards().map(|shard| self.count_machines(grid.home_nodes(shard))).min();
        let durability = match copies.unwrap_or(0).min(settings.min_copies.into()) {
            ..=1 => "An answer may be on one disk only, and is lost if that machine is destroyed.".to_owned(),
            copies => format!(
                "Every answer is synced on {copies} machines, so destroying {} loses none, even after a false eviction.",
                any_machines(copies - 1)
            ),
        };
        let service = match grid.first_shards().map(|shard| self.machines_to_spare(shard)).min().unwrap_or(0)
        {
            0 => "Losing one machine can stop payments".to_owned(),
            count => format!("While most voters are up, payments go on without {}", any_machines(count)),
        };
        let zone = if self.cluster.sites().is_empty() { "zone" } else { "site" };
        let zones = match &self.vital_zones()[..] {
            [] => format!("They go on without any one {zone}."),
            zones => format!("They stop if {zone} {} is lost.", zones.join(" or ")),
        };
        let sites = match self.cluster.tuning.min_sites {
            None => "",
            Some(1) => {
                "\nWhile a replica is away, an answer may be in one site only, and is lost with that site."
            }
            Some(_) => "\nEvery answer is synced in two sites, so destroying any one site loses none.",
        };
        let replacement = if grid.spares > 0 && self.lacks_spare_with_room() {
            "\nNo spare can hold a replica. You must replace a lost one by hand before its witness's log is full, or its shard \
             refuses payments."
        } else {
            ""
        };
        let (voters, failures) = (self.voter_machines.len(), usize::from(grid.replicas) - 1);
        let stall = if (2..4 * failures).contains(&voters) {
            format!(
                "\nWith {voters} voters, a shard that lacks a replica stops if voters restart while others are down. \
                 {} voters, on as many machines, avoid that.",
                4 * failures + 1
            )
        } else {
            String::new()
        };
        format!("{durability}\n{service}. {zones}{sites}{replacement}{stall}")
    }

    fn count_machines(&self, processes: NodeSet) -> usize {
        processes.iter().map(|process| &self.machines[&process]).collect::<BTreeSet<_>>().len()
    }

    /// How many of its machines a shard can lose, and still have a replica and `min_copies` members.
    fn machines_to_spare(&self, shard: ShardId) -> usize {
        let Cluster { grid, settings, .. } = self.cluster;
        let all = self.count_machines(grid.home_nodes(shard) | grid.spares_of(shard));
        all.saturating_sub(settings.min_copies.into()).min(self.count_machines(grid.home_nodes(shard)) - 1)
    }

    /// The zones whose loss stops payments.
    fn vital_zones(&self) -> Vec<String> {
        Vec::from_iter(BTreeSet::from_iter(self.cluster.risks_of_layout().into_iter().map(|it| it.site)))
    }

    fn spare_warning(&self) -> Option<String> {
        let grid = self.cluster.grid;
        let failures = usize::from(grid.replicas) - 1;
        let is_short = |&shard: &ShardId| grid.spares > 0 && self.machines_to_spare(shard) < failures;
        grid.first_shards().find(is_short).map(|shard| {
            format!(
                "shard {} is on too few machines to go on without {}; it needs {failures} of its spares on machines \
                 that have no other spare and none of its replicas",
                shard.0,
                any_machines(failures)
            )
        })
    }

    /// What is unwise about the voters' machines, if anything.
    pub fn voter_warning(&self) -> Option<String> {
        match &self.voter_machines[..] {
            [lone] => self.nodes_by_machine.get(lone).filter(|_| self.cluster.grid.replicas > 1).map(|&nodes| {
                let beside = self.names(nodes);
                format!("the arbiter shares a machine with {beside}, whose loss would then stop the cluster; give it its own")
            }),
            all => (all.iter().collect::<BTreeSet<_>>().len() < all.len())
                .then(|| "voters share a machine, so they fail together; move them apart".to_owned()),
        }
    }

    fn names(&self, nodes: NodeSet) -> String {
        let name = |node: NodeId| self.cluster.grid.name(node);
        let more = (nodes.len() > MOST_NAMED).then(|| format!("{} more", nodes.len() - MOST_NAMED));
        nodes.iter().take(MOST_NAMED).map(name).chain(more).collect::<Vec<_>>().join(" and ")
    }
}

pub fn any_machines(count: usize) -> String {
    if count == 1 { "any one machine".into() } else { format!("any {count} machines") }
}

fn machine_of(process: &NodeConfig) -> String {
    process.machine.clone().unwrap_or_else(|| machine(&process.frames))
}

/// Two names may mean one machine. A name that does not resolve yet can only be compared as written.
fn machine(address: &Address) -> String {
    address.resolve().map_or_else(|_| address.host().to_owned(), |found| found.ip().to_string())
}
