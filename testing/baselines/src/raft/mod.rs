//! Clockwork's ledger, log and checkpoints on one member of an openraft group.
//!
//! ```text
//!   router -> front -> sequencer ---(TLS, unless it leads)---> proposer -> openraft -> log, on every member
//!   router <- front <- sequencer <----------results----------- proposer <- machine  <- commit by a majority
//! ```
//!
//! Every member takes gateways, so the leader's router is no bottleneck. Results come from the leader, so no
//! answer waits for a slow follower's disk. A member starts from an empty folder and never comes back.

mod checkpoints;
mod log;
mod machine;
mod network;
mod pipe;
mod proposer;
mod sequencer;
mod server;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::bail;
use config::Cluster;
use ledger::Memory;
use openraft::async_runtime::WatchReceiver;
use openraft::{Config, EmptyNode, SnapshotPolicy};
use serde::{Deserialize, Serialize};
use storage::{Checkpoint, Done, FileDisk, Identity, Job, Recovered, Recovery, Store};
use tokio::net::TcpListener;
use tokio::sync::mpsc::unbounded_channel;
use types::{Configuration, NodeId, ShardId};

use self::checkpoints::Checkpoints;
use self::log::LogStore;
use self::machine::{Machine, Proposal};
use self::network::Network;
use self::proposer::Proposer;
use self::sequencer::Sequencer;
use crate::front::{Decided, Front};

/// A member logs this and the term when it is elected.
pub const ELECTED: &str = "elected in term ";

/// Entries behind a checkpoint that a lagging follower may still get from the ring: several seconds of them.
const ENTRIES_KEPT: u64 = 10_000;
const WARMER_THREADS: usize = 4;

openraft::declare_raft_types!(
    pub Types: D = Proposal, R = Vec<Decided>, NodeId = u8, Node = EmptyNode,
);

type Raft = openraft::Raft<Types, Machine>;

#[derive(Clone, Copy, Debug, clap::Args, Serialize, Deserialize)]
#[group(id = "raft")]
#[command(next_help_heading = "Tuning openraft")]
pub struct Tuning {
    /// How often a member sends the leader what its router has admitted
    #[arg(long, value_name = "MICROS", default_value_t = 500)]
    gather_micros: u64,
    /// How many entries the leader has in flight. What arrives meanwhile joins the next
    #[arg(long, value_name = "N", default_value_t = 8)]
    entries_in_flight: usize,
    /// Propose as soon as there is space, instead of once a millisecond
    #[arg(long)]
    unpaced: bool,
    /// Each member's threads for openraft and its links
    #[arg(long, value_name = "N", default_value_t = 2)]
    raft_threads: usize,
    /// How long a leader may be silent before an election. The default is Clockwork's for a crash
    #[arg(long, value_name = "MS", default_value_t = 50, value_parser = clap::value_parser!(u64).range(10..))]
    silence_ms: u64,
}

impl Tuning {
    /// A follower waits out the leader's lease, which is the longest election timeout, and then its own timeout.
    fn config(self) -> anyhow::Result<Config> {
        let config = Config {
            heartbeat_interval: self.silence_ms / 5,
            election_timeout_min: self.silence_ms * 2 / 5,
            election_timeout_max: self.silence_ms * 3 / 5,
            enable_pre_vote: Some(true),
            broadcast_submitted_on_append: Some(true),
            max_payload_entries: 16,
            // The ledger says when a checkpoint is due, as it does in Clockwork.
            snapshot_policy: SnapshotPolicy::Never,
            max_in_snapshot_log_to_keep: ENTRIES_KEPT,
            backoff: Some("20ms".into()),
            ..Config::default()
        };
        Ok(config.validate()?)
    }
}

/// Runs member `me` for good.
pub fn run(cluster: &Cluster, me: NodeId, tuning: Tuning) -> anyhow::Result<()> {
    let credentials = cluster.credentials_of(&cluster.identity_of(me))?;
    let (store, empty) = open_store(cluster, me)?;
    let log = LogStore::start(Arc::clone(&store), empty.log, &cluster.node(me).data_dir)?;
    let checkpoints = Checkpoints::new(store, log.disk(), empty.configuration, cluster.tuning);
    let published = checkpoints.published();
    let machine = Machine::start(empty.ledger, checkpoints, cluster.tuning.part_bytes as usize)?;
    let network = Network::new(cluster.clone(), credentials.clone());

    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(tuning.raft_threads).thread_name("raft").enable_all().build()?;
    let ((to_sequencer, batches), (to_front, finished)) =
        (unbounded_channel(), crossbeam_channel::unbounded());
    runtime.block_on(async {
        let listener = TcpListener::bind(cluster.node(me).transfer.listen_on()?).await?;
        let raft =
            Raft::new(me.0.try_into()?, Arc::new(tuning.config()?), network.clone(), log, machine).await?;
        let proposer = Proposer::start(raft.clone(), tuning.entries_in_flight, !tuning.unpaced);
        tokio::spawn(server::serve(listener, credentials.clone(), raft.clone(), proposer.clone()));
        tokio::spawn(checkpoints::purge_behind(published, raft.clone()));
        tokio::spawn(announce_elections(raft.clone()));
        if me == NodeId(0) {
            raft.initialize((0..cluster.grid.replicas).collect::<BTreeSet<_>>()).await?;
        }
        tokio::spawn(Sequencer::new(me, network, proposer, batches, to_front).run(raft));
        anyhow::Ok(())
    })?;
    let front = Front {
        partitions: vec![to_sequencer],
        finished,
        gather: Duration::from_micros(tuning.gather_micros),
        batch_size: proposer::BATCH_SIZE,
    };
    front.run(cluster, me, credentials)
}

/// Gives a new folder an empty ledger and an empty log.
fn open_store(cluster: &Cluster, me: NodeId) -> anyhow::Result<(Arc<Store<FileDisk>>, Recovered)> {
    let (memory, warmer) = Memory::warmed();
    for warmer in vec![warmer; WARMER_THREADS] {
        thread::Builder::new().name("warmer".into()).spawn(move || {
            net::host::Priority::Background.adopt();
            warmer.run();
        })?;
    }
    let disk = FileDisk::open(&cluster.node(me).data_dir)?;
    let identity = Identity { cluster: cluster.id, shard: ShardId(0), replica: cluster.grid.replica_of(me) };
    let store = Store::open(disk, identity, cluster.settings, cluster.tuning, memory)?;
    let Done::Recovered(Recovery::Blank) = store.run(Job::Recover)? else {
        bail!("a member cannot come back; start it on an empty folder")
    };
    let configuration =
        Configuration::genesis(cluster.id, ShardId(0), cluster.settings, types::HashKey::new([1; 16]));
    match store.run(Job::Install { checkpoint: Arc::new(Checkpoint::empty()), configuration })? {
        Done::Recovered(Recovery::Intact(empty)) => Ok((Arc::new(store), *empty)),
        other => bail!("cannot start a log: {other:?}"),
    }
}

async fn announce_elections(raft: Raft) {
    let mut metrics = raft.server_metrics();
    while metrics.changed().await.is_ok() {
        let metrics = metrics.borrow_watched();
        if metrics.state.is_leader() {
            eprintln!("{ELECTED}{}", metrics.vote.leader_id.term);
        }
    }
    panic!("openraft has stopped: {:?}", raft.metrics().borrow_watched().running_state);
}
