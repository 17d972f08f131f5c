//! The disks and the calls of a process's members: its replica and its witnesses.
//!
//! Members come and go while the process runs. A spare may be recruited as a replica, and a node that has been replaced
//! becomes a witness. So a folder is opened, and a peer is dialled, when the protocol first has work for them. The core thread only
//! makes the queue, and a [pool](crate::pool) does the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crossbeam_channel::{Receiver, Sender, bounded};
use net::host::Priority;
use protocol::{CallId, PeerRequest};
use tls::Credentials;
use types::{ArbiterRequest, Configuration, Grid, MemberId, NodeId, SlotMark};

use crate::NodeError;
use crate::calls::{self, Outgoing};
use crate::directory::Directory;
use crate::disk::{DiskQueues, Folders, SharedStore, UnopenedDisk};
use crate::inbox::{Inbox, Input};
use crate::pool::{Pool, WorkQueue};
use crate::versions::Gate;

/// A replica and a witness of every shard, and as many former lives whose work is still queued.
const MOST_LIVES: usize = 4 * Grid::MAX_SHARDS;
/// Each has a connection to the arbiter. When a zone fails, all of a spare's witnesses ask at once.
const MOST_ARBITER_CALLERS: usize = 4;

/// A member, from its first action until it is closed. What comes back for an earlier life is not for the present one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Life {
    pub(crate) member: MemberId,
    serial: u64,
}

struct Open {
    life: Life,
    /// Which thread asks the arbiter for it. That one has the promises that the member gets ahead of a swap.
    caller: usize,
    disk: Option<DiskQueues>,
}

/// The core thread's end. Nothing here blocks, and each result comes back through the inbox.
pub(crate) struct Members {
    open: BTreeMap<MemberId, Open>,
    ever_opened: u64,
    arbiter_callers: Vec<Sender<(Life, ArbiterRequest, Option<SlotMark>)>>,
    sources: BTreeMap<NodeId, WorkQueue<Outgoing>>,
    /// Those whose folders have been opened in some life.
    with_folders: BTreeSet<MemberId>,
    pool: Pool,
    means: Arc<Means>,
}

impl Members {
    pub(crate) fn start(
        folders: Folders,
        directory: Directory,
        credentials: Credentials,
        inbox: Inbox,
    ) -> Result<Self, NodeError> {
        let means = Arc::new(Means { folders, directory, credentials, inbox });
        let pool = Pool::start("transfer-call", Priority::Normal)?;
        let (open, arbiter_callers, sources, with_folders) = Default::default();
        Ok(Self { open, ever_opened: 0, arbiter_callers, sources, with_folders, pool, means })
    }

    /// The present life of `member`, which begins now if it has none.
    pub(crate) fn life(&mut self, member: MemberId) -> Life {
        if let Some(open) = self.open.get(&member) {
            return open.life;
        }
        self.ever_opened += 1;
        let life = Life { member, serial: self.ever_opened };
        let caller = self.open.len() % MOST_ARBITER_CALLERS;
        if caller == self.arbiter_callers.len() {
            let (means, (queue, requests)) = (Arc::clone(&self.means), bounded(MOST_LIVES));
            self.pool.run(move || means.start_arbiter_caller(requests));
            self.arbiter_callers.push(queue);
        }
        self.open.insert(member, Open { life, caller, disk: None });
        life
    }

    /// Dials the replicas of a member's `configuration`, so that no failover waits for a handshake.
    pub(crate) fn dial_ahead(&mut self, configuration: &Configuration, grid: Grid) {
        let replicas = configuration.roster(grid.replicas) & grid.candidates(configuration.shard);
        for source in grid.nodes_of(configuration.shard, replicas).without(self.means.folders.me).iter() {
            self.queue_for(source);
        }
    }

    /// Lets the member's threads end, once they have done what is queued.
    pub(crate) fn close(&mut self, member: MemberId) {
        self.open.remove(&member);
    }

    pub(crate) fn is_present(&self, life: Life) -> bool {
        self.open.get(&life.member).is_some_and(|open| open.life == life)
    }

    pub(crate) fn disk(&mut self, member: MemberId) -> &DiskQueues {
        let life = self.life(member);
        let open = self.open.get_mut(&member).expect("its life has begun");
        open.disk.get_or_insert_with(|| {
            let (queues, unopened) = DiskQueues::new(life);
            let (means, was_open) = (Arc::clone(&self.means), !self.with_folders.insert(member));
            self.pool.run(move || means.open_disk(unopened, was_open));
            queues
        })
    }

    pub(crate) fn store(&self, member: MemberId) -> Option<&SharedStore> {
        Some(self.open.get(&member)?.disk.as_ref()?.store())
    }

    /// Whether the member's disk has got on with anything since the last look.
    pub(crate) fn disk_has_moved(&self, member: MemberId) -> bool {
        self.open.get(&member).and_then(|open| open.disk.as_ref()).is_some_and(DiskQueues::has_moved)
    }

    /// Commands that the members have replayed from their own logs.
    pub(crate) fn replayed_commands(&self) -> u64 {
        let stores = self.open.values().filter_map(|open| open.disk.as_ref()?.store().get());
        stores.map(|store| store.replayed_commands()).sum()
    }

    /// False if too many requests are waiting already.
    pub(crate) fn ask_arbiter(&self, life: Life, request: ArbiterRequest, mark: Option<SlotMark>) -> bool {
        self.arbiter_callers[self.open[&life.member].caller].try_send((life, request, mark)).is_ok()
    }

    /// False if too many calls to that source are waiting already.
    pub(crate) fn call(&mut self, life: Life, call: CallId, source: NodeId, asked: PeerRequest) -> bool {
        self.queue_for(source).push(Outgoing::new(life, call, asked))
    }

    fn queue_for(&mut self, source: NodeId) -> &WorkQueue<Outgoing> {
        let Means { folders, directory, credentials, inbox, .. } = &*self.means;
        let open = || calls::open_queue(&folders.cluster, source, &self.pool, directory, credentials, inbox);
        self.sources.entry(source).or_insert_with(open)
    }
}

/// What the members' threads are started with.
struct Means {
    folders: Folders,
    directory: Directory,
    credentials: Credentials,
    inbox: Inbox,
}

impl Means {
    fn open_disk(&self, disk: UnopenedDisk, was_open: bool) {
        let life = disk.life;
        if let Err(error) = self.folders.start(disk, was_open, &self.inbox) {
            self.inbox.post(Input::MemberFailed(life, error));
        }
    }

    fn start_arbiter_caller(&self, requests: Receiver<(Life, ArbiterRequest, Option<SlotMark>)>) {
        let Self { folders: Folders { cluster, me, .. }, credentials, inbox, .. } = self;
        let gate = Gate::new(cluster, *me);
        if let Err(error) =
            calls::start_arbiter_caller(cluster, gate, requests, credentials.clone(), inbox.clone())
        {
            inbox.post(Input::Failed(error));
        }
    }
}
