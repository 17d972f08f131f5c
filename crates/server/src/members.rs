//! The disks and the calls of a process's members: its replica and its witnesses.
//!
//! Members come and go while the process runs. A spare may be recruited as a replica, and a node that has been replaced
//! becomes a witness. So a folder is opened, and the threads that call a peer are started, when the protocol first has work
//! for them. The core thread only makes the queue. Another thread starts the threads, because that takes time, and because
//! they would inherit the core thread's priority and cores.

use std::collections::{BTreeMap, BTreeSet};

use crossbeam_channel::{Receiver, Sender, bounded};
use net::host::Priority;
use protocol::{CallId, PeerRequest};
use tls::Credentials;
use types::{ArbiterRequest, Grid, MemberId, NodeId};

use crate::calls::{self, Callers, Outgoing};
use crate::directory::Directory;
use crate::disk::{DiskQueues, Folders, SharedStore, UnopenedDisk};
use crate::inbox::{Inbox, Input};
use crate::{NodeError, threads};

/// A replica and a witness of every shard, and as many former lives whose work is still queued.
const MOST_LIVES: usize = 4 * Grid::MAX_SHARDS;
/// Each has a connection to the arbiter. When a zone fails, all of a spare's witnesses ask at once.
const MOST_ARBITER_CALLERS: usize = 4;
const WAITING_CALLS_PER_SOURCE: usize = 64;

/// A member, from its first action until it is closed. What comes back for an earlier life is not for the present one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Life {
    pub(crate) member: MemberId,
    serial: u64,
}

struct Open {
    life: Life,
    disk: Option<DiskQueues>,
}

enum Start {
    Disk(MemberId, UnopenedDisk),
    ArbiterCaller,
    Callers((NodeId, Callers), Receiver<Outgoing>),
}

/// The core thread's end. Nothing here blocks, and each result comes back through the inbox.
pub(crate) struct Members {
    open: BTreeMap<MemberId, Open>,
    ever_opened: u64,
    arbiter: Sender<(Life, ArbiterRequest)>,
    arbiter_callers: usize,
    sources: BTreeMap<(NodeId, Callers), Sender<Outgoing>>,
    /// The grid that the process started with, and its own place in that.
    place: (Grid, NodeId),
    starts: Sender<Start>,
}

impl Members {
    pub(crate) fn start(
        folders: Folders,
        directory: Directory,
        credentials: Credentials,
        inbox: Inbox,
    ) -> Result<Self, NodeError> {
        let ((arbiter, arbiter_requests), (starts, wanted)) =
            (bounded(MOST_LIVES), bounded(MOST_LIVES + 2 * NodeId::LIMIT));
        let place = (folders.cluster.grid, folders.me);
        let mut starter =
            Starter { folders, directory, credentials, inbox, arbiter_requests, opened: BTreeSet::new() };
        threads::spawn("starter", Priority::Normal, move || {
            if let Err(error) = wanted.iter().try_for_each(|start| starter.start(start)) {
                starter.inbox.post(Input::Failed(error));
            }
        })?;
        let (open, sources) = Default::default();
        Ok(Self { open, ever_opened: 0, arbiter, arbiter_callers: 0, sources, place, starts })
    }

    /// The present life of `member`, which begins now if it has none.
    pub(crate) fn life(&mut self, member: MemberId) -> Life {
        if let Some(open) = self.open.get(&member) {
            return open.life;
        }
        self.ever_opened += 1;
        let life = Life { member, serial: self.ever_opened };
        self.open.insert(member, Open { life, disk: None });
        if self.arbiter_callers < self.open.len().min(MOST_ARBITER_CALLERS) {
            self.arbiter_callers += 1;
            request(&self.starts, Start::ArbiterCaller);
        }
        let (grid, me) = self.place;
        for source in grid.home_nodes(member.shard).without(me).iter() {
            self.queue_for(source, Callers::First);
        }
        life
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
            request(&self.starts, Start::Disk(member, unopened));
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
    pub(crate) fn ask_arbiter(&self, life: Life, request: ArbiterRequest) -> bool {
        self.arbiter.try_send((life, request)).is_ok()
    }

    /// False if too many calls to that source are waiting already.
    pub(crate) fn call(&mut self, life: Life, call: CallId, source: NodeId, asked: PeerRequest) -> bool {
        let for_first = self.queue_for(source, Callers::First).try_send(Outgoing::new(life, call, asked));
        for_first
            .err()
            .is_none_or(|busy| self.queue_for(source, Callers::Others).try_send(busy.into_inner()).is_ok())
    }

    /// The first caller's queue has no room, so it takes a call only while that thread waits for one.
    fn queue_for(&mut self, source: NodeId, callers: Callers) -> &Sender<Outgoing> {
        self.sources.entry((source, callers)).or_insert_with(|| {
            let (queue, calls) =
                bounded(if callers == Callers::First { 0 } else { WAITING_CALLS_PER_SOURCE });
            request(&self.starts, Start::Callers((source, callers), calls));
            queue
        })
    }
}

/// If the starter has failed, nobody takes the request, and the error that ends the process is on its way.
fn request(starts: &Sender<Start>, start: Start) {
    assert!(!starts.try_send(start).is_err_and(|error| error.is_full()), "members and sources are bounded");
}

struct Starter {
    folders: Folders,
    directory: Directory,
    credentials: Credentials,
    inbox: Inbox,
    arbiter_requests: Receiver<(Life, ArbiterRequest)>,
    opened: BTreeSet<MemberId>,
}

impl Starter {
    fn start(&mut self, start: Start) -> Result<(), NodeError> {
        let Self { folders, directory, credentials, inbox, .. } = self;
        match start {
            Start::Disk(member, disk) => {
                let (folders, inbox, was_open) =
                    (folders.clone(), inbox.clone(), !self.opened.insert(member));
                // Opening a folder syncs it, and a disk that hangs must not hold up the callers.
                threads::spawn("disk-open", Priority::Normal, move || {
                    let life = disk.life;
                    if let Err(error) = folders.start(disk, was_open, &inbox) {
                        inbox.post(Input::MemberFailed(life, error));
                    }
                })
            }
            Start::ArbiterCaller => {
                let requests = self.arbiter_requests.clone();
                calls::start_arbiter_caller(
                    &folders.cluster,
                    folders.me,
                    requests,
                    credentials.clone(),
                    inbox.clone(),
                )
            }
            Start::Callers(source, queue) => {
                calls::start_callers(&folders.cluster, source, &queue, directory, credentials, inbox)
            }
        }
    }
}
