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
    /// Takes up another cluster file's grid. A node whose replica set has been removed drains.
    pub fn set_grid(&mut self, grid: Grid) {
        self.wanted_replicas = grid.replicas;
        let (me, process) = (self.cx.me(), self.cx.config.me);
        let place = self.configuration.as_ref().and_then(|configuration| configuration.set_of(me));
        if place.max(grid.home_member(process).map(|home| home.replica.0)) >= Some(grid.replicas) {
            self.drain();
        }
        // A spare that has been removed may still be a member, so it is forgotten only at the next start.
        let old = self.cx.grid();
        self.take_up(Grid { replicas: old.replicas, spares: old.spares.max(grid.spares), ..grid });
        self.manage_replicas();
    }

    /// Takes up another cluster file's `min_copies`. The configuration follows when the replicas' files agree.
    pub fn set_min_copies(&mut self, copies: u8) {
        self.cx.config.settings.min_copies = copies;
    }

    fn take_up(&mut self, grid: Grid) {
        self.cx.config.grid = grid;
        self.cx.count_replicas(self.configuration.as_ref());
        self.peers.keep_only(self.cx.known());
    }

    /// Only an open member forgets nodes, and only those that are no members. It has then made no report from which
    /// anyone could plan an epoch that has both it and them.
    pub(super) fn manage_replicas(&mut self) {
        let grid = Grid { replicas: self.wanted_replicas, ..self.cx.grid() };
        let can_forget = || {
            let members = self.configuration.as_ref().filter(|_| self.report.standing == Standing::Open);
            let staying = grid.candidates(self.cx.shard());
            members.is_some_and(|it| it.members.keys().all(|member| staying.contains(member.as_replica())))
        };
        if grid.replicas > self.cx.grid().replicas || (grid != self.cx.grid() && can_forget()) {
            self.take_up(grid);
            self.cx.tell(Event::Replicas(grid.replicas));
        }
    }
}
