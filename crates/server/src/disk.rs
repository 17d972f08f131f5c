//! The threads that run one member's disk jobs.
//!
//! A replica's appends have threads to themselves, because every answer waits for one. The witnesses' appends share a pool, and
//! all other jobs share one that gives way to both. The folder is let go when the core thread drops its queues and those are empty.

use std::sync::{Arc, Mutex, OnceLock, mpsc};
use std::time::{Duration, Instant};
use std::{iter, thread};

use config::Cluster;
use ledger::{Ledger, Memory, Warmer};
use net::host::Priority;
use storage::{Activity, Device, Done, FileDisk, Identity, Job, Log, Queue, Store, StoreError};
use types::{MemberId, NodeId};

use crate::inbox::{Inbox, Input};
use crate::members::Life;
use crate::pool::{Pool, Unstaffed, WorkQueue};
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

enum Lane {
    /// A thread that waits on the other kind of channel first spins and yields, and these wait once a slot.
    OfReplica(mpsc::SyncSender<DiskTask>),
    OfWitness(WorkQueue<DiskTask>),
}

enum UnopenedLane {
    OfReplica(mpsc::Receiver<DiskTask>),
    OfWitness(Unstaffed<DiskTask>),
}

impl Lane {
    fn new(member: MemberId) -> (Self, UnopenedLane) {
        if member.replica.is_witness() {
            let (queue, tasks) = WorkQueue::new(1);
            return (Self::OfWitness(queue), UnopenedLane::OfWitness(tasks));
        }
        let (queue, tasks) = mpsc::sync_channel(1);
        (Self::OfReplica(queue), UnopenedLane::OfReplica(tasks))
    }

    fn push(&self, task: DiskTask) {
        let has_room = match self {
            Self::OfReplica(queue) => !matches!(queue.try_send(task), Err(mpsc::TrySendError::Full(_))),
            Self::OfWitness(queue) => queue.push(task),
        };
        assert!(has_room, "a lane has one batch at a time");
    }
}

/// The core thread's end. It takes jobs at once, and they wait until the folder is open.
pub(crate) struct DiskQueues {
    activity: Arc<OnceLock<Activity>>,
    store: SharedStore,
    log: Vec<Lane>,
    bulk: WorkQueue<DiskTask>,
}

/// The other end, until it has its threads.
pub(crate) struct UnopenedDisk {
    pub(crate) life: Life,
    activity: Arc<OnceLock<Activity>>,
    store: SharedStore,
    log: Vec<UnopenedLane>,
    bulk: Unstaffed<DiskTask>,
}

impl DiskQueues {
    pub(crate) fn new(life: Life) -> (Self, UnopenedDisk) {
        let (log, log_tasks) = (0..Log::LANES).map(|_| Lane::new(life.member)).unzip();
        let (bulk, bulk_tasks) = WorkQueue::new(QUEUE_CAPACITY);
        let (store, activity) = (SharedStore::default(), Arc::default());
        (
            Self { activity: Arc::clone(&activity), store: store.clone(), log, bulk },
            UnopenedDisk { life, activity, store, log: log_tasks, bulk: bulk_tasks },
        )
    }

    pub(crate) fn run(&self, job: Job) {
        match job.queue() {
            Queue::Log(lane) => self.log[lane].push(DiskTask::Run(job)),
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
        assert!(self.bulk.push(task), "the jobs in flight are bounded");
    }
}

/// The disk of one process, with a folder for each of its members.
#[derive(Clone)]
pub(crate) struct Folders {
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) me: NodeId,
    pub(crate) tuning: types::Tuning,
    pub(crate) device: Device,
    pub(crate) memory: Memory,
    pub(crate) warmer: Warmer,
    pub(crate) bulk_threads: Pool,
    /// Started for the first witness.
    pub(crate) log_threads: Arc<Mutex<Option<Pool>>>,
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
        let (warmer, inbox) = (self.warmer.clone(), inbox.clone());
        let worker = move |task| work(life, store.wait(), &warmer, task, &inbox);
        for (lane, worker) in log.into_iter().zip(iter::repeat(worker.clone())) {
            match lane {
                UnopenedLane::OfReplica(tasks) => {
                    threads::spawn("disk-log", Priority::Urgent, move || tasks.into_iter().for_each(worker))?
                }
                UnopenedLane::OfWitness(tasks) => tasks.staff(&self.log_threads()?, 1, worker),
            }
        }
        let size = if life.member.replica.is_witness() { BULK_THREADS_OF_A_WITNESS } else { BULK_THREADS };
        bulk.staff(&self.bulk_threads, size, worker);
        Ok(())
    }

    fn log_threads(&self) -> Result<Pool, NodeError> {
        let mut started = self.log_threads.lock().expect("a panic stops the process");
        let pool = started.take().map_or_else(|| Pool::start("disk-log", Priority::Urgent), Ok)?;
        Ok(started.insert(pool).clone())
    }

    fn open(&self, member: MemberId, activity: &OnceLock<Activity>) -> Result<Store<FileDisk>, StoreError> {
        let Self { cluster, me, device, memory, .. } = self;
        let disk = FileDisk::open(cluster.folder_of(*me, member))?;
        let disk = disk.reserving_space(cluster.reserve_disk).on(device.clone());
        activity.get_or_init(|| disk.activity());
        let identity = Identity { cluster: cluster.id, shard: member.shard, replica: member.replica };
        Store::open(disk, identity, cluster.settings, self.tuning, memory.clone())
    }
}

/// No call is waiting meanwhile, so the disk does not count as hung.
fn pause_before(job: &Job) {
    let fetched = match job {
        Job::StorePart { bytes, .. } | Job::RepairFeed { blocks: bytes, .. } => bytes.len(),
        _ => 0,
    };
    _ = pause::at(format_args!("job-{}", <&str>::from(job)), fetched);
}

fn work(life: Life, store: &Store<FileDisk>, warmer: &Warmer, disk_task: DiskTask, inbox: &Inbox) {
    match disk_task {
        DiskTask::Run(job) => {
            pause_before(&job);
            let started = Instant::now();
            let result = store.run(job);
            // The first touch of memory delays every thread of a virtual machine, so a replica gets its ledger, and
            // can begin to serve, only once that is over.
            if matches!(result, Ok(Done::Recovered(_))) && !life.member.replica.is_witness() {
                warmer.finish_start();
            }
            inbox.post(match result {
                Ok(done) => Input::Disk(life, done, started.elapsed()),
                Err(StoreError::FailedBefore) => return,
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
