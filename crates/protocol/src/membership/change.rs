//! Whether an operator's change is harmless: would every shard that answers now still answer during it, and be able to fail over
//! as before once it has ended?
//!
//! Every command that takes a process out of service, or a spare out of reserve, asks [`weigh`]. No answer's safety rests on it,
//! and the nodes decide again as they change epoch. A shard may be short of standbys *during* a change, or no cluster with one
//! spare could be restarted.

use std::collections::{BTreeMap, BTreeSet};

use types::{Configuration, Grid, NodeId, NodeSet, Place, ShardId};

/// What a command is about to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// These processes drain. They may come back, or spares may take their places.
    Drain(NodeSet),
    /// The last replica set, whose places these processes have, is given up.
    RemoveReplicaSet(NodeSet),
    /// Every shard gets one more replica. For a split's child that is a spare.
    AddReplicaSet,
    /// The voter with this number stops, and another will take its seat.
    ReplaceVoter(u8),
    /// It stops, and loses its seat.
    RemoveVoter(u8),
}

/// What is known of a running cluster. It may lack whatever a change does not touch.
#[derive(Clone, Debug)]
pub struct Outlook {
    /// As the cluster file has it.
    pub grid: Grid,
    /// Where each node and spare is.
    pub places: BTreeMap<NodeId, Place>,
    /// Whether every answer must be in two sites.
    pub spans_sites: bool,
    /// The spares that can become replicas.
    pub spares_with_room: NodeSet,
    /// As a quorum of the voters has them.
    pub configurations: Vec<Configuration>,
    /// The replicas that answer, each with the standbys that it hears.
    pub standbys: BTreeMap<NodeId, NodeSet>,
    /// The routers that serve gateways, each with the replicas that it does not hear.
    pub unheard: BTreeMap<NodeId, NodeSet>,
    /// The voters.
    pub voters: Voters,
}

/// The voters, by their numbers.
#[derive(Clone, Debug, Default)]
pub struct Voters {
    /// Those that have a seat, or get one as soon as they start.
    pub seats: BTreeSet<u8>,
    /// Those that have one now, of which a quorum is counted.
    pub seated: BTreeSet<u8>,
    /// Those that answer the operator or another voter.
    pub running: BTreeSet<u8>,
    /// Those that every record names, each with the voters that do not reach it.
    pub named: BTreeMap<u8, BTreeSet<u8>>,
    /// The nodes and spares that do not reach some, each with those.
    pub unreached: BTreeMap<NodeId, BTreeSet<u8>>,
}

/// Why a change would do harm.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant's description covers its fields")]
pub enum Harm {
    /// No member of the shard would be a replica.
    NoReplica(ShardId),
    /// Its members and standbys would be on fewer machines, or in fewer sites, than every answer needs.
    TooFewCopies { shard: ShardId, left: usize, needed: usize },
    /// A router reaches none of the replicas that stay in some shard.
    Unreached { router: NodeId, replicas: Box<NodeSet> },
    /// The shard would rest on a removed disk, as replicas that are to stay are away. A witness has the log only from now on.
    TooFewReplicas { shard: ShardId, needed: u8, away: Box<NodeSet> },
    /// The children of splits would lack so many spares, for their new replicas or as their witnesses.
    TooFewSpares(usize),
    /// This process would have to go on without reaching most of the voters.
    CutOff(NodeId),
    /// The voters that would serve are no majority of the seats.
    NoQuorum { voter: u8, serving: usize, seats: usize },
    /// They are one, but a further failure would end it, which it would not now.
    NoVoterToSpare { voter: u8, serving: usize, seats: usize },
}

/// The first harm that `change` would do.
pub fn weigh(outlook: &Outlook, change: Change) -> Result<(), Harm> {
    let mut shards = outlook.configurations.iter();
    match change {
        Change::Drain(leaving) => shards.try_for_each(|it| outlook.answers_without(it, leaving)),
        Change::RemoveReplicaSet(leaving) => shards.try_for_each(|it| outlook.is_whole_without(it, leaving)),
        Change::AddReplicaSet => outlook.has_spares_for_children(),
        Change::ReplaceVoter(voter) => outlook.voters.do_without(voter, false),
        Change::RemoveVoter(voter) => outlook.voters.do_without(voter, true),
    }
}

impl Outlook {
    /// A process that the cluster file lacks counts as a machine of its own.
    fn count_machines(&self, processes: NodeSet) -> usize {
        BTreeSet::from_iter(processes.iter().map(|it| self.places.get(&it).map(|it| it.machine).ok_or(it)))
            .len()
    }

    fn answers_without(&self, configuration: &Configuration, leaving: NodeSet) -> Result<(), Harm> {
        let (shard, all) = (configuration.shard, configuration.member_set());
        let (members, replicas) =
            (self.grid.nodes_of(shard, all), self.grid.nodes_of(shard, all.replicas()) - leaving);
        if (members & leaving).is_empty() {
            return Ok(());
        }
        if replicas.is_empty() {
            return Err(Harm::NoReplica(shard));
        }
        let is_cut_off = |it: &NodeId| {
            let missed = self.voters.unreached.get(it);
            missed.is_some_and(|it| !self.voters.is_quorum(self.voters.seated.difference(it).count()))
        };
        if let Some(replica) = replicas.iter().find(is_cut_off) {
            return Err(Harm::CutOff(replica));
        }
        // A witness needs a path to every replica that stays.
        let of_each = replicas.iter().filter_map(|it| self.standbys.get(&it).copied());
        let standbys = of_each.reduce(|all, its| all & its).unwrap_or_default();
        let needed = configuration.settings.min_copies.into();
        let places = ((members | standbys) - leaving).iter().filter_map(|it| self.places.get(&it).copied());
        let unplaced = (((members | standbys) - leaving) - self.grid.with_disks()).len();
        let left = Place::copies(places, needed, self.spans_sites) + unplaced;
        if left < needed {
            return Err(Harm::TooFewCopies { shard, left, needed });
        }
        let mut routers = self.unheard.iter().filter(|(router, _)| !leaving.contains(**router));
        match routers.find(|(_, unheard)| (replicas - **unheard).is_empty()) {
            Some((&router, _)) => Err(Harm::Unreached { router, replicas: replicas.into() }),
            None => Ok(()),
        }
    }

    fn is_whole_without(&self, configuration: &Configuration, leaving: NodeSet) -> Result<(), Harm> {
        let (grid, shard) = (self.grid, configuration.shard);
        let staying = grid.nodes_of(shard, configuration.member_set().replicas()) - leaving;
        let away = grid.nodes_of(shard, configuration.roster(grid.replicas)) - staying - leaving;
        let needed = configuration.settings.min_copies.min(grid.replicas - 1);
        if staying.len() < needed.into() {
            Err(Harm::TooFewReplicas { shard, needed, away: away.into() })
        } else {
            Ok(())
        }
    }

    fn has_spares_for_children(&self) -> Result<(), Harm> {
        let children = || self.configurations.iter().filter(|it| self.grid.is_child(it.shard));
        let replicas = usize::from(self.grid.replicas) + 1;
        let machines =
            children().map(|it| replicas + usize::from(it.settings.min_copies) - 1).max().unwrap_or(0);
        let for_replicas = (children().count() * replicas).saturating_sub(self.spares_with_room.len());
        match for_replicas.max(machines.saturating_sub(self.count_machines(self.grid.spare_ids()))) {
            0 => Ok(()),
            lacking => Err(Harm::TooFewSpares(lacking)),
        }
    }
}

impl Voters {
    fn is_quorum(&self, voters: usize) -> bool {
        2 * voters > self.seated.len()
    }

    fn do_without(&self, voter: u8, is_for_good: bool) -> Result<(), Harm> {
        let others = self.named.iter().filter(|(it, _)| **it != voter);
        let serving = others.filter(|(_, missed_by)| missed_by.iter().all(|&it| it == voter)).count();
        let seats = self.seats.len();
        let outlast_one = |serving: usize, seats: usize| 2 * (serving - 1) > seats;
        let loses_quorum = |(_, missed): &(&NodeId, &BTreeSet<u8>)| {
            let reached = || self.named.keys().filter(|it| !missed.contains(it));
            let others = reached().filter(|&&it| it != voter).count();
            !missed.contains(&voter) && self.is_quorum(others + 1) && !self.is_quorum(others)
        };
        if !self.running.contains(&voter) {
            Ok(())
        } else if 2 * serving <= seats {
            Err(Harm::NoQuorum { voter, serving, seats })
        } else if let Some((&process, _)) = self.unreached.iter().find(loses_quorum) {
            Err(Harm::CutOff(process))
        } else if is_for_good && !outlast_one(serving, seats - 1) {
            Err(Harm::NoVoterToSpare { voter, serving, seats: seats - 1 })
        } else {
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use types::{ClusterId, HashKey, Incarnation, ReplicaId, Settings};

    use super::*;

    const GRID: Grid = Grid { spares: 2, ..Grid::new(2, 1) };
    const SHARD: ShardId = ShardId(0);

    /// The first replica serves with the first spare as its witness. Of five voters, so many serve.
    fn outlook(voters: u8) -> Outlook {
        let witness = GRID.replica_id(NodeId::spare(0), SHARD).unwrap().as_witness();
        let settings = Settings { min_copies: 2, ..Settings::default() };
        let configuration = Configuration {
            members: [ReplicaId(0), witness].map(|it| (it, Incarnation(1))).into(),
            ..Configuration::genesis(ClusterId(7), SHARD, settings, HashKey::new([1; 16]))
        };
        let named = (0..voters).map(|it| (it, BTreeSet::new())).collect();
        Outlook {
            grid: GRID,
            places: GRID.with_disks().iter().map(|it| (it, Place::of_its_own(it))).collect(),
            spans_sites: true,
            spares_with_room: GRID.spare_ids(),
            configurations: vec![configuration],
            standbys: [(NodeId(0), NodeSet::only(NodeId::spare(1)))].into(),
            unheard: BTreeMap::new(),
            voters: Voters {
                seats: (0..5).collect(),
                seated: (0..5).collect(),
                running: (0..voters).collect(),
                named,
                unreached: BTreeMap::new(),
            },
        }
    }

    #[test]
    fn a_witness_may_leave_only_for_a_standby_apart_from_the_replica() {
        let (mut outlook, drain) = (outlook(5), Change::Drain(NodeSet::only(NodeId::spare(0))));
        assert_eq!(weigh(&outlook, drain), Ok(()));
        let (own, replicas) = (outlook.places[&NodeId::spare(1)], outlook.places[&NodeId(0)]);
        for place in [Place { machine: replicas.machine, ..own }, Place { zone: replicas.zone, ..own }] {
            outlook.places.insert(NodeId::spare(1), place);
            assert_eq!(weigh(&outlook, drain), Err(Harm::TooFewCopies { shard: SHARD, left: 1, needed: 2 }));
        }
    }

    #[test]
    fn no_change_leaves_a_replica_without_most_of_the_voters() {
        let (mut outlook, cut_off) = (outlook(5), Err(Harm::CutOff(NodeId(0))));
        outlook.voters.unreached.insert(NodeId(0), [0, 1].into());
        assert_eq!(weigh(&outlook, Change::ReplaceVoter(1)), Ok(()));
        assert_eq!(weigh(&outlook, Change::ReplaceVoter(2)), cut_off);
        outlook.voters.unreached.insert(NodeId(0), [0, 1, 2].into());
        assert_eq!(weigh(&outlook, Change::Drain(NodeSet::only(NodeId::spare(0)))), cut_off);
    }

    #[test]
    fn voters_that_have_lost_their_seats_count_toward_no_quorum() {
        let mut outlook = outlook(5);
        outlook.voters.seats.extend([5, 6]);
        outlook.voters.unreached.insert(NodeId(0), [0, 1, 5, 6].into());
        assert_eq!(weigh(&outlook, Change::Drain(NodeSet::only(NodeId::spare(0)))), Ok(()));
        assert_eq!(weigh(&outlook, Change::ReplaceVoter(2)), Err(Harm::CutOff(NodeId(0))));
    }

    #[test]
    fn beside_a_dead_voter_one_that_only_the_operator_misses_is_not_removed() {
        let mut outlook = outlook(3);
        outlook.voters.running.insert(3);
        assert!(matches!(weigh(&outlook, Change::RemoveVoter(3)), Err(Harm::NoVoterToSpare { .. })));
    }

    #[test]
    fn beside_a_dead_voter_a_sound_one_may_be_replaced_but_not_removed() {
        assert_eq!(weigh(&outlook(5), Change::RemoveVoter(0)), Ok(()));
        assert_eq!(weigh(&outlook(4), Change::ReplaceVoter(0)), Ok(()));
        assert_eq!(weigh(&outlook(4), Change::RemoveVoter(4)), Ok(()));
        assert_eq!(
            weigh(&outlook(4), Change::RemoveVoter(0)),
            Err(Harm::NoVoterToSpare { voter: 0, serving: 3, seats: 4 })
        );
    }

    #[test]
    fn a_voter_that_only_the_operator_misses_is_not_taken_for_dead() {
        let mut outlook = outlook(2);
        assert_eq!(weigh(&outlook, Change::ReplaceVoter(2)), Ok(()));
        outlook.voters.running.insert(2);
        assert_eq!(
            weigh(&outlook, Change::ReplaceVoter(2)),
            Err(Harm::NoQuorum { voter: 2, serving: 2, seats: 5 })
        );
    }
}
