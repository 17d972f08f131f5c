//! Gaining and losing a replica while running.
//!
//! The configuration does not say how many replicas there are, and the nodes need not agree on it. To a node, one
//! outside its grid is simply one that it does not hear. Members must all hear each other, so a new replica is
//! admitted only once every member knows of it, and a removed one never again once any member has forgotten it. Rule
//! 10 waits for the replicas that the configuration names, known or not.

use types::Grid;

use super::Node;
use crate::Event;
use crate::transport::datagram::Standing;

impl Node {
    /// Takes up another number of replicas. A node that is not in one of them drains.
    pub fn set_replicas(&mut self, replicas: u8) {
        self.wanted_replicas = replicas;
        if self.cx.me().0 >= replicas {
            self.drain();
        }
        self.manage_replicas();
    }

    /// Only an open member forgets nodes, and only those that are no members. It has then made no report from which
    /// anyone could plan an epoch that has both it and them.
    pub(super) fn manage_replicas(&mut self) {
        let grid = Grid { replicas: self.wanted_replicas, ..self.cx.grid() };
        let can_forget = || {
            let members = self.configuration.as_ref().filter(|_| self.report.standing == Standing::Open);
            members.is_some_and(|configuration| (configuration.member_set() - grid.replica_ids()).is_empty())
        };
        if grid.replicas > self.cx.grid().replicas || (grid != self.cx.grid() && can_forget()) {
            self.cx.config.grid = grid;
            self.peers.keep_only(grid.replica_ids());
            self.cx.tell(Event::Replicas(grid.replicas));
        }
    }
}
