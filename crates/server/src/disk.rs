//! The threads that run one member's disk jobs.
//!
//! Appends have threads to themselves, because every answer waits for one. All other jobs share a pool that
//! gives way to it. The threads end, and so let go of the folder, when the core thread drops their queues.

use std::sync::{Arc, OnceLock, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use config::Cluster;
use crossbeam_channel::{Receiver, Sender, bounded};
use ledger::{Ledger, Memory, Warmer};
use net::host::Priority;
use storage::{Activity, Device, Done, FileDisk, Identity, Job, Log, Queue, Store, StoreError};
use types::{MemberId, NodeId};

use crate::inbox::{Inbox, Input};
use crate::members::Life;
use crate::{NodeError, threads};

/// They mostly wait for the disk. There are enough that a joiner's read of the log need not queue behind a
/// checkpoint's writes.
const BULK_THREADS: usize = 8;
/// A witness writes no checkpoints, and a spare may have hundreds of witnesses.
const BULK_THREADS_OF_A_WITNESS: usize = 2;

/// More than the protocol's own jobs and one read for each open call of a joiner.
const QUEUE_CAPACITY: usize = 1_024;

const BETWEEN_TRIES_TO_LOCK: Duration = Duration::from_millis(10);

/// A member's store, once its folder has been opened.
pub(crate) type SharedStore = Arc<OnceLock<Store<FileDisk>>>;

#[expect(clippy::large_enum_variant, reason = "nearly every task is a job")]
enum DiskTask {
    Run(Job),
    Discard(Box<Ledger>),
    DiscardCopy,
}

/// The core thread's end. It takes jobs at once, and they wait until the folder is open.
pub(crate) struct DiskQueues {
    activity: Arc<OnceLock<Activity>>,
    store: SharedStore,
    /// A thread that waits on the other kind of channel first spins and yields, and these wait once a slot.
    log: Vec<mpsc::SyncSender<DiskTask>>,
    bulk: Sender<DiskTask>,
}

/// The other end, until it has its threads.
pub(crate) struct UnopenedDisk {
    pub(crate) life: Life,
    activity: Arc<OnceLock<Activity>>,
    store: SharedStore,
    log: Vec<mpsc::Receiver<DiskTask>>,
    bulk: Receiver<DiskTask>,
}

impl DiskQueues {
    pub(crate) fn new(life: Life) -> (Self, UnopenedDisk) {
        let (log, log_tasks) = (0..Log::LANES).map(|_| mpsc::sync_channel(1)).unzip();
        let (bulk, bulk_tasks) = bounded(QUEUE_CAPACITY);
        let (store, activity) = (SharedStore::default(), Arc::default());
        (
            Self { activity: Arc::clone(&activity), store: store.clone(), log, bulk },
            UnopenedDisk { life, activity, store, log: log_tasks, bulk: bulk_tasks },
        )
    }

    pub(crate) fn run(&self, job: Job) {
        match job.queue() {
            Queue::Log(lane) => {
                let sent = self.log[lane].try_send(DiskTask::Run(job));
                assert!(!matches!(sent, Err(mpsc::TrySendError::Full(_))), "a lane has one batch at a time");
            }
            Queue::Bulk => self.push(DiskTask::Run(job)),
        }
    }

    pub(crate) fn store(&self) -> &SharedStore {
        &self.store
    }

    /// Unmapping gigabytes takes many slots.
    pub(crate) fn discard(&self, ledger: Box<Ledger>) {
        self.push(DiskTask::Discard(ledger));
    }

    /// Frees the space of a copy that did not fit.
    pub(crate) fn discard_copy(&self) {
        self.push(DiskTask::DiscardCopy);
    }

    /// Whether the disk has got on with anything since the last look.
    pub(crate) fn has_moved(&self) -> bool {
        self.activity.get().is_some_and(Activity::has_moved)
    }

    /// If the folder could not be opened, nobody takes the task, and the error that ends the member is on its way.
    fn push(&self, task: DiskTask) {
        assert!(
            !self.bulk.try_send(task).is_err_and(|error| error.is_full()),
            "the jobs in flight are bounded"
        );
    }
}

/// The disk of one process, with a folder for each of its members.
#[derive(Clone)]
pub(crate) struct Folders {
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) me: NodeId,
    pub(crate) device: Device,
    pub(crate) memory: Memory,
    pub(crate) warmer: Warmer,
}

impl Folders {
    /// Opens the member's folder, or makes it, and starts its threads. If `was_open`, an earlier life of the member may still
    /// be finishing a job there.
    pub(crate) fn start(&self, disk: UnopenedDisk, was_open: bool, inbox: &Inbox) -> Result<(), NodeError> {
        let UnopenedDisk { life, activity, store, log, bulk } = disk;
        let opened = loop {
            match self.open(life.member, &activity) {
                Err(StoreError::Locked { .. }) if was_open => thread::sleep(BETWEEN_TRIES_TO_LOCK),
                outcome => break outcome?,
            }
        };
        store.get_or_init(|| opened);
        let worker = || (store.clone(), self.warmer.clone(), inbox.clone());
        for tasks in log {
            let (store, warmer, inbox) = worker();
            threads::spawn("disk-log", Priority::Urgent, move || {
                work(life, store.wait(), &warmer, tasks, &inbox)
            })?;
        }
        let size = if life.member.replica.is_witness() { BULK_THREADS_OF_A_WITNESS } else { BULK_THREADS };
        (0..size).try_for_each(|_| {
            let ((store, warmer, inbox), tasks) = (worker(), bulk.clone());
            threads::spawn("disk-bulk", Priority::Background, move || {
                work(life, store.wait(), &warmer, tasks, &inbox)
            })
        })
    }

    fn open(&self, member: MemberId, activity: &OnceLock<Activity>) -> Result<Store<FileDisk>, StoreError> {
        let Self { cluster, me, device, memory, .. } = self;
        let disk = FileDisk::open(cluster.folder_of(*me, member))?;
        let disk = disk.reserving_space(cluster.reserve_disk).on(device.clone());
        activity.get_or_init(|| disk.activity());
        let identity = Identity { cluster: cluster.id, shard: member.shard, replica: member.replica };
        Store::open(disk, identity, cluster.settings, cluster.tuning, memory.clone())
    }
}

fn work(
    life: Life,
    store: &Store<FileDisk>,
    warmer: &Warmer,
    disk_tasks: impl IntoIterator<Item = DiskTask>,
    inbox: &Inbox,
) {
    for disk_task in disk_tasks {
        match disk_task {
            DiskTask::Run(job) => {
                let started = Instant::now();
                let result = store.run(job);
                // The first touch of memory delays every thread of a virtual machine, so a replica gets its ledger, and
                // can begin to serve, only once that is over.
                if matches!(result, Ok(Done::Recovered(_))) && !life.member.replica.is_witness() {
                    warmer.finish_start();
                }
                inbox.post(match result {
                    Ok(done) => Input::Disk(life, done, started.elapsed()),
                    Err(error) => Input::MemberFailed(life, error.into()),
                });
            }
            DiskTask::Discard(ledger) => drop(ledger),
            DiskTask::DiscardCopy => {
                if let Err(error) = store.discard_copy() {
                    tracing::error!("cannot remove the copy that did not fit: {error}");
                }
            }
        }
    }
}
