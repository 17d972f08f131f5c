//! Which site each party is in, and how far apart they are. Gateways are in the sites of the replica sets.

use std::time::Duration;

use types::{NodeId, NodeSet};

use crate::parameters::Parameters;
use crate::random_source::RandomSource;
use crate::spares::Spares;
use crate::world::Party;

impl Parameters {
    /// Makes each zone a site, with a voter or two of its own. Often each has a spare, which must not make up all the copies.
    pub(crate) fn add_sites(&mut self, rng: &mut RandomSource) {
        self.tuning.min_sites = Some(2);
        self.machines.site_round_trip = Duration::from_millis(rng.pick(&[2, 10, 30, 70]));
        self.machines.arbiter_timeout = arbiter::CALL_TIMEOUT;
        self.spares = Spares { are_in_every_zone: rng.one_in(2), ..Spares::default() };
        if self.spares.are_in_every_zone {
            self.grid.spares = u16::from(self.grid.replicas) + 1;
        }
        self.voters = vec![None; 2 * usize::from(self.grid.replicas) - 1];
    }

    /// A voter with a machine of its own is in the site that has its number, going round.
    pub fn site_of(&self, party: Party) -> u16 {
        match party {
            Party::Process(process) => self.spares.place_of(self.grid, process).zone,
            Party::Voter(voter) => match self.voters[usize::from(voter.0)] {
                Some(host) => self.site_of(Party::Process(host)),
                None => u16::from(voter.0 % (self.grid.replicas + 1)),
            },
        }
    }

    pub fn processes_in(&self, site: u16) -> NodeSet {
        self.grid.processes().filter(|it| self.site_of(Party::Process(it)) == site)
    }

    /// Those in the site of `process`, if the cluster has sites.
    pub fn own_site(&self, process: NodeId) -> NodeSet {
        self.tuning
            .min_sites
            .map_or(NodeSet::EMPTY, |_| self.processes_in(self.site_of(Party::Process(process))))
    }

    /// Those in the site of `gateway`, if the cluster has sites.
    pub fn near_gateway(&self, gateway: u32) -> NodeSet {
        self.tuning.min_sites.map_or(NodeSet::EMPTY, |_| self.processes_in(self.site_of_gateway(gateway)))
    }

    /// It is not always the one that the gateway's number alone would lead it to.
    fn site_of_gateway(&self, gateway: u32) -> u16 {
        (gateway / 2 % u32::from(self.grid.replicas)) as u16
    }

    /// What the distance adds to a message between the two.
    pub fn way(&self, from: Party, to: Party) -> Duration {
        self.way_from(self.site_of(from), to)
    }

    pub fn way_between(&self, from: NodeId, to: NodeId) -> Duration {
        self.way(Party::Process(from), Party::Process(to))
    }

    pub fn way_of_gateway(&self, gateway: u32, to: NodeId) -> Duration {
        self.way_from(self.site_of_gateway(gateway), Party::Process(to))
    }

    fn way_from(&self, site: u16, to: Party) -> Duration {
        if site == self.site_of(to) { Duration::ZERO } else { self.machines.site_round_trip / 2 }
    }
}
