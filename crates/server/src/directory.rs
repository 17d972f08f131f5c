//! Who the other nodes are and where, as the cluster file says now.
//!
//! One thread reads the file again and again.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use std::{io, thread};

use config::{Address, Cluster, NodeConfig};
use net::host::Priority;
use types::{Grid, NodeId};

use crate::inbox::{Inbox, Input};
use crate::{NodeError, threads};

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// Clones share what is known.
#[derive(Clone, Debug)]
pub(crate) struct Directory(Arc<Mutex<Known>>);

#[derive(Debug)]
struct Known {
    cluster: Arc<Cluster>,
    /// The last that was known of every node. One that has been removed may still be draining.
    nodes: BTreeMap<NodeId, NodeConfig>,
}

impl Directory {
    pub(crate) fn new(cluster: &Cluster) -> Self {
        Self(Arc::new(Mutex::new(Known {
            cluster: Arc::new(cluster.clone()),
            nodes: processes(cluster).collect(),
        })))
    }

    /// The cluster with its latest grid and addresses. This node may no longer be part of it.
    pub(crate) fn cluster(&self) -> Arc<Cluster> {
        Arc::clone(&self.lock().cluster)
    }

    pub(crate) fn grid(&self) -> Grid {
        self.lock().cluster.grid
    }

    pub(crate) fn frames(&self, node: NodeId) -> Address {
        self.lock().nodes[&node].frames.clone()
    }

    pub(crate) fn transfer(&self, node: NodeId) -> Address {
        self.lock().nodes[&node].transfer.clone()
    }

    fn update(&self, cluster: &Cluster) {
        let mut known = self.lock();
        if *known.cluster == *cluster {
            return;
        }
        for (id, new) in processes(cluster) {
            if let Some(old) = known.nodes.get(&id).filter(|old| old.frames != new.frames) {
                tracing::info!("{} has moved from {} to {}", new.name, old.frames, new.frames);
            }
            known.nodes.insert(id, new);
        }
        known.cluster = Arc::new(cluster.clone());
    }

    fn lock(&self) -> MutexGuard<'_, Known> {
        self.0.lock().expect("nothing panics while it holds the directory")
    }
}

fn processes(cluster: &Cluster) -> impl Iterator<Item = (NodeId, NodeConfig)> {
    cluster.grid.processes().iter().map(|id| (id, cluster.node(id).clone()))
}

/// A peer's transfer port, wherever that is when it is dialled.
pub(crate) struct TransferPort(pub(crate) Directory, pub(crate) NodeId);

impl net::Destination for TransferPort {
    fn address(&self) -> io::Result<String> {
        // A configuration may name a spare that has yet to be added to the file on this host.
        let address = self.0.lock().nodes.get(&self.1).map(|node| node.transfer.to_string());
        address.ok_or_else(|| io::Error::other("it is not in the cluster file"))
    }
}

/// Keeps the directory and the core thread up with the file.
pub(crate) fn follow(cluster: &Cluster, directory: Directory, inbox: Inbox) -> Result<(), NodeError> {
    let (mut follower, mut min_copies) = (cluster.follow(), cluster.settings.min_copies);
    threads::spawn("cluster-file", Priority::Normal, move || {
        loop {
            thread::sleep(LOOK_EVERY);
            let Some(cluster) = follower.look_for_change() else { continue };
            let before = directory.grid();
            directory.update(cluster);
            if cluster.grid != before {
                inbox.post(Input::Grid(cluster.grid));
            }
            if std::mem::replace(&mut min_copies, cluster.settings.min_copies) != min_copies {
                inbox.post(Input::MinCopies(min_copies));
            }
        }
    })
}
