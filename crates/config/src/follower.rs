//! Following a cluster file while running: where its processes are, and how many there are.

use std::fmt::Display;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use tls::Credentials;
use types::{EntryPoints, Grid, NodeSet};

use crate::{Cluster, ConfigError, Mistake, invalid, read};

/// A file system's times may be this coarse, so a file can change within it and keep its stamp.
const COARSEST_TIMES: Duration = Duration::from_secs(3);

/// What changes whenever a file is written or replaced.
type Stamp = ([u64; 3], [i64; 2]);

/// Opening the file makes a network file system ask its server.
fn stamp_of(path: &Path) -> Option<Stamp> {
    let it = std::fs::File::open(path).ok()?.metadata().ok()?;
    Some(([it.dev(), it.ino(), it.len()], [it.ctime(), it.ctime_nsec()]))
}

/// A cluster whose grid, voters, addresses and `min_copies` are as its file last gave them. The rest stays as it was read first.
#[derive(Debug)]
pub struct Follower {
    cluster: Cluster,
    /// The file's text at the last look, or `None` if it could not be read.
    text: Option<String>,
    /// The file's stamp, and since when. That time is gone once the text is known to belong to the stamp.
    stamp: Option<(Stamp, Option<Instant>)>,
}

impl Follower {
    /// Reads the file again. One that cannot be used changes nothing, and gets one line in the log.
    pub fn look(&mut self) -> &Cluster {
        self.look_for_change();
        &self.cluster
    }

    /// The same, but it returns the cluster only if the file's text is new.
    pub fn look_for_change(&mut self) -> Option<&Cluster> {
        let has_changed = self.take_up_changes().unwrap_or_else(|error| {
            tracing::warn!("going on with the addresses that were read before: {error}");
            false
        });
        has_changed.then_some(&self.cluster)
    }

    fn take_up_changes(&mut self) -> Result<bool, ConfigError> {
        let Some(path) = &self.cluster.file else { return Ok(false) };
        // The file grows with the cluster, so it is not read while it cannot have changed.
        self.stamp = match (stamp_of(path), self.stamp.filter(|_| self.text.is_some())) {
            (Some(new), Some((old, None))) if new == old => return Ok(false),
            (Some(new), Some((old, since))) if new == old => {
                Some((new, since.filter(|it| it.elapsed() < COARSEST_TIMES)))
            }
            (new, _) => new.map(|new| (new, Some(Instant::now()))),
        };
        let text = read(path);
        if text.as_ref().ok() == self.text.as_ref() {
            return Ok(false);
        }
        self.text = text.as_ref().ok().cloned();
        let Cluster { grid, settings, nodes, routers, spares, voters, edges, .. } =
            self.cluster.successor(&text?, path)?;
        self.cluster =
            Cluster { grid, settings, nodes, routers, spares, voters, edges, ..self.cluster.clone() };
        Ok(true)
    }
}

impl Cluster {
    /// Begins to follow its file.
    pub fn follow(&self) -> Follower {
        Follower { cluster: self.clone(), text: Some(String::new()), stamp: None }
    }

    /// What its file says now, if that is still one of this cluster.
    pub fn read_again(&self) -> Result<Self, ConfigError> {
        self.file.as_ref().map_or_else(|| Ok(self.clone()), |path| self.successor(&read(path)?, path))
    }

    /// Fails unless the process with these `credentials` would start again, in the same folder and with the same revocations.
    /// A running process ignores a mistake in its files,
    /// and one that starts cannot. A restart in another folder would be the loss of a disk that others still count on.
    pub fn check_restart(
        &self,
        credentials: &Credentials,
        folder_in: impl Fn(&Self) -> Option<&Path>,
    ) -> Result<(), String> {
        let refusal = |error: &dyn Display| format!("it would not start again: {error}");
        let next = self.read_again().map_err(|it| refusal(&it))?;
        next.credentials_of(credentials.identity()).map_err(|it| refusal(&it))?;
        if let Err(error) = credentials.refresh()
            && credentials.lacks_revocation_list()
        {
            return Err(format!("it might let a revoked holder in again: {error}"));
        }
        match [self, &next].map(|it| folder_in(it).map(|it| it.canonicalize().unwrap_or_else(|_| it.into())))
        {
            [Some(_), None] => Err(refusal(&"its cluster file no longer has it")),
            [Some(old), Some(new)] if old != new => Err(format!(
                "its `data_dir` has changed, so it would leave its data behind; drain it, move {} to {}, and start it",
                old.display(),
                new.display()
            )),
            _ => Ok(()),
        }
    }

    fn successor(&self, text: &str, path: &Path) -> Result<Self, ConfigError> {
        let next = Self::parse(text, path)?;
        if next.id != self.id || !next.settings.agree_with(&self.settings) {
            let advice = if next.id == self.id {
                self.settings.advice_for(&next.settings)
            } else {
                "put it back".into()
            };
            return Err(invalid(path, Mistake(format!("`id` or a fixed setting has changed; {advice}"))));
        }
        let next = Self { own_site: self.own_site.clone(), ..next };
        Ok(next.speaking_as(self.certificates.chosen.clone()))
    }

    /// For a gateway: each call gives the entry points, as the file has them then.
    pub fn follow_gateways(&self) -> impl FnMut() -> EntryPoints + Send + use<> {
        let (mut follower, site) = (self.follow(), self.site_of_gateway());
        move || {
            let cluster = follower.look();
            let processes = cluster.routers.iter().chain(&cluster.nodes).chain(&cluster.spares);
            EntryPoints {
                grid: cluster.grid,
                addresses: processes.map(|it| it.gateways.to_string()).collect(),
                near: site.as_ref().map_or(NodeSet::EMPTY, |site| cluster.processes_in(site)),
            }
        }
    }

    /// For a reader of the feed: each call gives the grid, and the nodes' and spares' addresses for administration.
    pub fn follow_feed(&self) -> impl FnMut() -> (Grid, Vec<String>) + Send + use<> {
        let mut follower = self.follow();
        move || {
            let cluster = follower.look();
            let address = |process| cluster.node(process).admin.to_string();
            (cluster.grid, cluster.grid.with_disks().iter().map(address).collect())
        }
    }
}
