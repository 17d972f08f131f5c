//! The built-in arbiter's process.

use std::convert::Infallible;
use std::net::TcpListener;
use std::sync::mpsc;
use std::{process, thread};

use config::{Cluster, VoterConfig};
use net::Server;
use tls::Identity;
use types::{ArbiterRequest, ClusterId, Configuration, Grid, ReplicaId, ShardSet};

use super::folder::{Folder, Handled, wall_clock};
use super::message::{Call, Reply, TERMS};
use super::write_probe::WriteProbe;
use crate::{Arbiter, ArbiterError};

/// Two for each node of the largest grid, and as many stale streams of their former selves.
const MAX_CONNECTIONS: usize = 4 * Grid::MAX_NODES;

/// Runs the built-in arbiter. It returns only if it cannot start or its disk fails, and then the process must
/// exit: a sync that failed once cannot be trusted when it is tried again.
pub fn serve(cluster: &Cluster, voter: &VoterConfig) -> Result<Infallible, ArbiterError> {
    let VoterConfig { address, data_dir, .. } = voter;
    let credentials = cluster.credentials_of(&cluster.voter_identity())?;
    let mut folder = Folder::open(data_dir, cluster.id, cluster.grid)?;
    let listener = address.listen_on().and_then(TcpListener::bind);
    let server = listener.and_then(|listener| Server::new(listener, TERMS, credentials, MAX_CONNECTIONS));
    let server = server.map_err(|error| ArbiterError::Listen(address.clone(), error))?;
    tracing::info!("the arbiter listens on {address}");
    let reports = cluster.grid.shard_ids().zip(folder.report_all(cluster.grid)?);
    let missing: ShardSet =
        reports.filter(|(_, it)| it.configuration.is_none()).map(|(shard, _)| shard).collect();
    if !missing.is_empty() {
        tracing::error!(
            "the arbiter has no configuration in {} for the shards {missing:?}; for a new cluster run \
             `clockwork init --configuration` or `restore --configuration`; one that has run before \
             catches it up by itself, or else run `clockwork recover rebuild-configuration`",
            data_dir.display()
        );
    }

    let (failures, failure) = mpsc::sync_channel(1);
    let arbiter_state = ArbiterState {
        cluster: cluster.id,
        grid: cluster.grid,
        folder,
        probe: WriteProbe::new(data_dir),
        failures,
    };
    thread::spawn(move || {
        server.run(move |session, call| arbiter_state.handle(session.peer().identity(), &call))
    });
    Err(failure.recv().expect("the arbiter lives for ever"))
}

struct ArbiterState {
    cluster: ClusterId,
    grid: Grid,
    folder: Folder,
    probe: WriteProbe,
    failures: mpsc::SyncSender<ArbiterError>,
}

impl ArbiterState {
    fn handle(&self, caller: &Identity, call: &Call) -> Option<Reply> {
        let stored = self.folder.configuration(call.shard()).ok()?;
        if !call.is_allowed_for(caller, self.grid, stored.as_ref()) {
            tracing::warn!("hung up on {caller}, whose role does not allow its call");
            return None;
        }
        if matches!(call, Call::Create(first) if first.cluster != self.cluster) {
            return None;
        }
        let is_full = matches!(call, Call::Ask(ArbiterRequest::Read(_))) && self.probe.is_full();
        // `serve` waits for the first failure only.
        let handled = self.folder.handle(call).map_err(|error| _ = self.failures.try_send(error));
        let Handled { configuration, doubt, is_new } = handled.ok()?;
        configuration.iter().filter(|_| is_new).for_each(announce);
        Some(Reply { configuration, doubt, clock: wall_clock(), is_full, pid: process::id() })
    }
}

fn announce(Configuration { shard, epoch, members, .. }: &Configuration) {
    let name = |id: &ReplicaId| id.process_name(*shard) + if id.is_witness() { " (witness)" } else { "" };
    let members: Vec<_> = members.keys().map(name).collect();
    tracing::info!("epoch {epoch} of shard {} has the members [{}]", shard.0, members.join(", "));
}
