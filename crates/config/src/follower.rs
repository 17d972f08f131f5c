//! Following a cluster file while running: where its processes are, and how many there are.

use std::path::Path;

use types::{Grid, NodeSet};

use crate::{Address, Cluster, ConfigError, Mistake, NodeConfig, invalid, read};

/// A cluster whose grid, voters, addresses and `min_copies` are as its file last gave them. The rest stays as it was read first.
#[derive(Debug)]
pub struct Follower {
    cluster: Cluster,
    /// The file's text at the last look, or `None` if it could not be read.
    text: Option<String>,
}

impl Follower {
    /// Reads the file again. One that cannot be used changes nothing, and gets one line in the log.
    pub fn look(&mut self) -> &Cluster {
        if let Err(error) = self.take_up_changes() {
            tracing::warn!("going on with the addresses that were read before: {error}");
        }
        &self.cluster
    }

    fn take_up_changes(&mut self) -> Result<(), ConfigError> {
        let Some(path) = &self.cluster.file else { return Ok(()) };
        let text = read(path);
        if text.as_ref().ok() == self.text.as_ref() {
            return Ok(());
        }
        self.text = text.as_ref().ok().cloned();
        let Cluster { grid, settings, nodes, routers, spares, voters, edges, .. } =
            self.cluster.successor(&text?, path)?;
        self.cluster =
            Cluster { grid, settings, nodes, routers, spares, voters, edges, ..self.cluster.clone() };
        Ok(())
    }
}

impl Cluster {
    /// Begins to follow its file.
    pub fn follow(&self) -> Follower {
        Follower { cluster: self.clone(), text: Some(String::new()) }
    }

    /// What its file says now, if that is still one of this cluster.
    pub fn read_again(&self) -> Result<Self, ConfigError> {
        self.file.as_ref().map_or_else(|| Ok(self.clone()), |path| self.successor(&read(path)?, path))
    }

    fn successor(&self, text: &str, path: &Path) -> Result<Self, ConfigError> {
        let next = Self::parse(text, path)?;
        if next.id != self.id || !next.settings.agree_with(&self.settings) {
            return Err(invalid(path, Mistake("`id` or a fixed setting has changed; put it back".into())));
        }
        Ok(next.speaking_as(self.certificates.chosen.clone()))
    }

    /// For a gateway: each call gives the grid and its entry points' addresses, as the file has them then.
    pub fn follow_gateways(&self) -> impl FnMut() -> (Grid, Vec<String>) + Send + use<> {
        self.follow_addresses(Grid::entry_points, |node| &node.gateways)
    }

    /// The same for a reader of the feed, with the nodes' and spares' addresses for administration.
    pub fn follow_feed(&self) -> impl FnMut() -> (Grid, Vec<String>) + Send + use<> {
        self.follow_addresses(Grid::with_disks, |node| &node.admin)
    }

    fn follow_addresses(
        &self,
        processes: fn(Grid) -> NodeSet,
        of: fn(&NodeConfig) -> &Address,
    ) -> impl FnMut() -> (Grid, Vec<String>) + Send + use<> {
        let mut follower = self.follow();
        move || {
            let cluster = follower.look();
            (
                cluster.grid,
                processes(cluster.grid).iter().map(|node| of(cluster.node(node)).to_string()).collect(),
            )
        }
    }
}
