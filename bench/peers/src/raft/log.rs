//! Raft's log: in memory for replication, and in Clockwork's own ring on disk.
//!
//! One thread writes all that has gathered during the last sync, syncs it, and only then acknowledges it.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::fs::File;
use std::ops::{Bound, RangeBounds};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{io, iter, thread};

use crossbeam_channel::{Receiver, Sender};
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::type_config::alias::{EntryOf, LogIdOf, VoteOf};
use openraft::{LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::Mutex;
use storage::{Done, FileDisk, Job, Log, Store};
use tokio::sync::oneshot;
use wire::{Entry, Epoch, Point, Slot, UnixTime};

use super::Types;

const WAIT_FOR_ROOM: Duration = Duration::from_millis(1);

/// Where the log ends once it has this entry. Raft counts from 0, and slots from 1.
pub fn point_of(last: Option<LogIdOf<Types>>) -> Point {
    Point { slot: Slot(last.next_index()), ..Point::default() }
}

#[derive(Clone)]
pub struct LogStore {
    held: Arc<Mutex<Held>>,
    disk: Arc<Mutex<Log>>,
    /// It holds no more than `held` does.
    writes: Sender<Write>,
}

#[derive(Default)]
struct Held {
    vote: Option<VoteOf<Types>>,
    purged: Option<LogIdOf<Types>>,
    entries: VecDeque<EntryOf<Types>>,
}

impl Held {
    /// How many of the entries are before this index.
    fn before(&self, index: u64) -> usize {
        self.entries.len().min(index.saturating_sub(self.purged.next_index()) as usize)
    }
}

enum Write {
    Entries(Vec<EntryOf<Types>>, IOFlushed<Types>),
    TruncateAfter(Option<LogIdOf<Types>>),
    Vote(VoteOf<Types>, oneshot::Sender<()>),
}

impl LogStore {
    pub fn start(store: Arc<Store<FileDisk>>, log: Log, folder: &Path) -> io::Result<Self> {
        let (disk, (writes, queue)) = (Arc::new(Mutex::new(log)), crossbeam_channel::unbounded());
        let writer = Writer { store, disk: Arc::clone(&disk), vote_file: File::create(folder.join("vote"))? };
        thread::Builder::new().name("log".into()).spawn(move || writer.run(&queue))?;
        Ok(Self { held: Arc::default(), disk, writes })
    }

    /// The ring, in which checkpoints make room.
    pub fn disk(&self) -> Arc<Mutex<Log>> {
        Arc::clone(&self.disk)
    }

    fn write(&self, write: Write) {
        self.writes.send(write).expect("the writer never ends");
    }
}

impl RaftLogReader<Types> for LogStore {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<EntryOf<Types>>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let held = self.held.lock();
        let start = match range.start_bound() {
            Bound::Included(&index) => held.before(index),
            Bound::Excluded(&index) => held.before(index + 1),
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(&index) => held.before(index + 1),
            Bound::Excluded(&index) => held.before(index),
            Bound::Unbounded => held.entries.len(),
        };
        Ok(held.entries.range(start..end).cloned().collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<VoteOf<Types>>> {
        Ok(self.held.lock().vote)
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let held = self.held.lock();
        let last_log_id = held.entries.back().map(|entry| entry.log_id).or(held.purged);
        Ok(LogState { last_purged_log_id: held.purged, last_log_id })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &VoteOf<Types>) -> io::Result<()> {
        let (tell, synced) = oneshot::channel();
        self.write(Write::Vote(*vote, tell));
        synced.await.map_err(io::Error::other)?;
        self.held.lock().vote = Some(*vote);
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = EntryOf<Types>> + Send,
    {
        let entries: Vec<_> = entries.into_iter().collect();
        self.held.lock().entries.extend(entries.iter().cloned());
        self.write(Write::Entries(entries, flushed));
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogIdOf<Types>>) -> io::Result<()> {
        let mut held = self.held.lock();
        let kept = held.before(last.next_index());
        held.entries.truncate(kept);
        self.write(Write::TruncateAfter(last));
        Ok(())
    }

    async fn purge(&mut self, last: LogIdOf<Types>) -> io::Result<()> {
        let mut held = self.held.lock();
        let count = held.before(last.index + 1);
        held.entries.drain(..count);
        held.purged = Some(last);
        Ok(())
    }
}

struct Writer {
    store: Arc<Store<FileDisk>>,
    disk: Arc<Mutex<Log>>,
    vote_file: File,
}

impl Writer {
    fn run(&self, queue: &Receiver<Write>) {
        let mut waiting = Vec::new();
        for first in queue {
            for write in iter::once(first).chain(queue.try_iter().take(queue.len())) {
                match write {
                    Write::Entries(entries, flushed) => {
                        entries.iter().for_each(|entry| self.append(entry));
                        waiting.push(flushed);
                    }
                    Write::TruncateAfter(last) => self.disk.lock().append_trim(point_of(last)),
                    Write::Vote(vote, tell) => {
                        self.sync();
                        self.save_vote(vote).expect("the disk takes a vote");
                        _ = tell.send(());
                    }
                }
            }
            self.sync();
            waiting.drain(..).for_each(|flushed| flushed.io_completed(Ok(())));
        }
    }

    fn append(&self, entry: &EntryOf<Types>) {
        let body = postcard::to_stdvec(entry).expect("an entry can be encoded");
        while !self.disk.lock().has_room_for(body.len()) {
            if self.disk.lock().is_synced() {
                thread::sleep(WAIT_FOR_ROOM);
            }
            self.sync();
        }
        // The body says everything, and Raft needs no digest.
        let point = point_of(Some(entry.log_id));
        self.disk.lock().append_entry(&Entry {
            epoch: Epoch(0),
            point,
            time: UnixTime(0),
            body: body.into(),
        });
    }

    fn sync(&self) {
        while !self.disk.lock().is_synced() {
            let batch = self.disk.lock().poll_batch();
            match batch.map(|batch| self.store.run(Job::Append(batch))) {
                None => thread::sleep(WAIT_FOR_ROOM),
                Some(Ok(Done::Synced(synced))) => self.disk.lock().handle_synced(synced),
                Some(other) => panic!("the log was not written: {other:?}"),
            }
        }
    }

    /// A vote fits in one sector, which a disk writes whole or not at all.
    fn save_vote(&self, vote: VoteOf<Types>) -> io::Result<()> {
        self.vote_file.write_all_at(&postcard::to_stdvec(&vote).map_err(io::Error::other)?, 0)?;
        self.vote_file.sync_data()
    }
}
