//! Writes the ledger's snapshots as Clockwork does, at the same pace, and frees the log behind them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use crossbeam_channel::Receiver;
use ledger::{Image, Part, PartKey};
use openraft::type_config::alias::SnapshotMetaOf;
use parking_lot::Mutex;
use storage::{Checkpoint, Done, FileDisk, Job, Log, PartId, Store};
use tokio::sync::watch;
use types::{Configuration, Epoch, Tuning};

use super::{Raft, Types};

/// What the newest checkpoint on disk covers.
pub type Published = watch::Receiver<Option<SnapshotMetaOf<Types>>>;

pub enum Piece {
    Part(Part),
    End(Box<Image>, SnapshotMetaOf<Types>),
}

pub struct Checkpoints {
    store: Arc<Store<FileDisk>>,
    log: Arc<Mutex<Log>>,
    configuration: Configuration,
    bytes_per_s: f64,
    newest: BTreeMap<PartKey, PartId>,
    on_disk: BTreeSet<PartId>,
    published: watch::Sender<Option<SnapshotMetaOf<Types>>>,
}

impl Checkpoints {
    pub fn new(
        store: Arc<Store<FileDisk>>,
        log: Arc<Mutex<Log>>,
        configuration: Configuration,
        tuning: Tuning,
    ) -> Self {
        Self {
            store,
            log,
            configuration,
            bytes_per_s: tuning.checkpoint_bytes_per_s as f64,
            newest: BTreeMap::new(),
            on_disk: BTreeSet::new(),
            published: watch::Sender::new(None),
        }
    }

    pub fn published(&self) -> Published {
        self.published.subscribe()
    }

    pub fn run(mut self, pieces: &Receiver<Piece>) {
        net::host::Priority::Background.adopt();
        for piece in pieces {
            match piece {
                Piece::Part(part) => self.write(part),
                Piece::End(image, meta) => self.publish(*image, meta),
            }
        }
    }

    fn write(&mut self, part: Part) {
        let paced = Instant::now() + Duration::from_secs_f64(part.bytes.len() as f64 / self.bytes_per_s);
        let Done::PartWritten { key, id } = self.carry_out(Job::WritePart(part)) else {
            unreachable!("that is how the job ends")
        };
        self.newest.insert(key, id);
        self.on_disk.insert(id);
        thread::sleep(paced.saturating_duration_since(Instant::now()));
    }

    fn publish(&mut self, image: Image, meta: SnapshotMetaOf<Types>) {
        self.newest = image.parts.iter().map(|key| (*key, self.newest[key])).collect();
        let parts: Vec<_> = image.parts.iter().map(|key| self.newest[key]).collect();
        let needed: BTreeSet<_> = parts.iter().copied().collect();
        // A majority may commit, and this member apply, what its own disk does not have yet.
        while self.log.lock().synced().slot < image.applied.slot {
            thread::sleep(Duration::from_millis(1));
        }
        let replay_from = self.log.lock().position_after(image.applied.slot).expect("the log has been kept");
        let (checkpoint, configuration) = (Arc::new(Checkpoint { image, parts }), self.configuration.clone());
        self.carry_out(Job::Publish {
            checkpoint,
            replay_from,
            configuration,
            born_in: Epoch(0),
            on_every_replica: None,
        });
        self.log.lock().keep_from(replay_from);
        self.published.send_replace(Some(meta));
        self.carry_out(Job::Remove(self.on_disk.difference(&needed).copied().collect()));
        self.on_disk = needed;
    }

    fn carry_out(&self, job: Job) -> Done {
        self.store.run(job).unwrap_or_else(|error| panic!("a checkpoint was not written: {error}"))
    }
}

/// Tells openraft of each checkpoint, so that it no longer counts on the entries behind it.
pub async fn purge_behind(mut published: Published, raft: Raft) {
    while published.changed().await.is_ok() && raft.trigger().snapshot().await.is_ok() {}
}
