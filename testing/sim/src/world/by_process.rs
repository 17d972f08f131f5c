//! A table with one entry for each node and each router.

use std::ops::{Index, IndexMut};

use types::{Grid, NodeId};

/// The nodes' entries come first, and then the routers'.
pub struct ByProcess<T> {
    nodes: usize,
    entries: Vec<T>,
}

impl<T> ByProcess<T> {
    pub fn new(grid: Grid, entry: impl FnMut(NodeId) -> T) -> Self {
        Self { nodes: grid.size(), entries: grid.processes().iter().map(entry).collect() }
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.entries.iter()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.entries.iter_mut()
    }

    fn place_of(&self, process: NodeId) -> usize {
        process.router_number().map_or(process.index(), |number| self.nodes + usize::from(number))
    }
}

impl<T> Index<NodeId> for ByProcess<T> {
    type Output = T;

    fn index(&self, process: NodeId) -> &T {
        &self.entries[self.place_of(process)]
    }
}

impl<T> IndexMut<NodeId> for ByProcess<T> {
    fn index_mut(&mut self, process: NodeId) -> &mut T {
        let place = self.place_of(process);
        &mut self.entries[place]
    }
}
