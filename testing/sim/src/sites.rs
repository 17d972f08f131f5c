//! Which site each party is in, and how far apart they are. Gateways are in the sites of the replica sets.

use std::time::Duration;

use types::{NodeId, NodeSet};

use crate::parameters::Parameters;
use crate::world::Party;

impl Parameters {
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
