//! Which processes serve a shard, as its configuration or one of its members tells it.

use config::{Cluster, ShardLayout, SiteRisk};
use protocol::Status;
use types::{Configuration, Epoch, Grid, NodeSet, ReplicaSet, ShardId};

/// The processes that have a part in one epoch of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lineup {
    /// The epoch.
    pub epoch: Epoch,
    /// Those that sync every answer, replicas and witnesses alike.
    pub members: NodeSet,
    /// The members that are witnesses.
    pub witnesses: NodeSet,
    /// Former members whose disks the shard still relies on.
    pub retired: NodeSet,
    /// Spares that copy the shard, to take the place of a lost replica.
    pub recruits: NodeSet,
    /// Its replicas, be they members, absent or recruits.
    pub roster: NodeSet,
    /// On how many machines every answer must be.
    pub min_copies: u8,
    /// Whether as many machines have a replica that is a member.
    pub is_whole: bool,
}

impl Lineup {
    /// The sites that a shard cannot do without just now, by the `status` of a replica that is a member.
    pub fn site_risks(cluster: &Cluster, status: &Status) -> Vec<SiteRisk> {
        let &Status { shard, members, witnesses, retired, roster, recruits, hears, standbys, .. } = status;
        let known = cluster.grid.with_disks();
        let placed = roster - recruits;
        let [members, holders, replicas, standbys] =
            [members, (members - witnesses) | (placed & retired), placed & hears, standbys]
                .map(|it| it & known);
        let applies = cluster.tuning.min_sites.is_some() && status.state == protocol::State::Serving;
        if applies {
            cluster.risks_to_shard(ShardLayout { shard, members, holders, replicas, standbys })
        } else {
            Vec::new()
        }
    }

    /// What the arbiter's configuration says.
    pub fn recorded(configuration: &Configuration, grid: Grid) -> Self {
        let processes = |ids: ReplicaSet| grid.nodes_of(configuration.shard, ids);
        Self {
            epoch: configuration.epoch,
            members: processes(configuration.member_set()),
            witnesses: processes(configuration.member_set().witnesses()),
            retired: processes(configuration.relied_on() - configuration.member_set()),
            recruits: processes(configuration.recruits.values().copied().collect()),
            roster: processes(configuration.roster(grid.replicas)),
            min_copies: configuration.settings.min_copies,
            is_whole: configuration.is_whole(),
        }
    }

    /// What a replica or a witness last heard.
    pub fn known_to(status: &Status) -> Self {
        let &Status { epoch, members, witnesses, retired, recruits, roster, min_copies, is_whole, .. } =
            status;
        Self { epoch, members, witnesses, retired, recruits, roster, min_copies, is_whole }
    }

    /// The members that are replicas.
    pub fn replicas(self) -> NodeSet {
        self.members - self.witnesses
    }

    /// Those that have the place of one of the home nodes of `shard`. A child never had any such nodes.
    pub fn replacements(self, grid: Grid, shard: ShardId) -> NodeSet {
        (self.roster - self.recruits - grid.home_nodes(shard)).filter(|_| !grid.is_child(shard))
    }

    /// The replicas whose disks no longer count. With spares, those that came back empty or were given up.
    pub fn lost(self) -> NodeSet {
        self.roster - self.replicas() - self.recruits - self.retired
    }
}
