//! Raft's log, in Clockwork's own ring on disk, with its newest entries in memory too.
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
use std::{io, iter, mem, thread};

use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender};
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::type_config::alias::{EntryOf, LogIdOf, VoteOf};
use openraft::{EntryPayload, LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::Mutex;
use storage::{Done, FileDisk, Job, Log, Store};
use tokio::sync::oneshot;
use tokio::task::block_in_place;
use types::{Entry, Epoch, Point, RulesVersion, Slot, UnixTime};

use super::Types;

const WAIT_FOR_SPACE: Duration = Duration::from_millis(1);
/// More than half a second of the peak. A cache that kept growing would pay for fresh pages all through a trial.
const CACHE_BYTES: usize = 64 << 20;
const READ_BYTES: usize = 4 << 20;
/// Many seconds of them. Only a disk that has stopped makes openraft wait.
const QUEUED_WRITES: usize = 1 << 16;

/// Where the log ends once it has this entry. Raft counts from 0, and slots from 1.
pub fn point_of(last: Option<LogIdOf<Types>>) -> Point {
    Point { slot: Slot(last.next_index()), ..Point::default() }
}

#[derive(Clone)]
pub struct LogStore {
    held: Arc<Mutex<Held>>,
    store: Arc<Store<FileDisk>>,
    disk: Arc<Mutex<Log>>,
    writes: Sender<Write>,
}

#[derive(Default)]
struct Held {
    vote: Option<VoteOf<Types>>,
    /// The index of the first of `entries`. Those before it are on disk.
    first: u64,
    entries: VecDeque<EntryOf<Types>>,
    bytes: usize,
}

impl Held {
    /// How many of the entries are before this index.
    fn before(&self, index: u64) -> usize {
        self.entries.len().min(index.saturating_sub(self.first) as usize)
    }

    /// An entry that replaced a truncated one has a later term, so it stays until it is `synced` itself.
    fn shrink(&mut self, synced: Option<LogIdOf<Types>>) {
        while self.bytes > CACHE_BYTES
            && let Some(oldest) = self.entries.pop_front_if(|entry| Some(entry.log_id) <= synced)
        {
            self.bytes -= bytes_of(&oldest);
            self.first += 1;
        }
    }
}

fn bytes_of(entry: &EntryOf<Types>) -> usize {
    size_of_val(entry)
        + if let EntryPayload::Normal(proposal) = &entry.payload { proposal.body.len() } else { 0 }
}

/// The commands come first and as they are, so that the ring stores them as densely as Clockwork's own. The rest
/// of the entry follows, and then where that begins.
fn encode(mut entry: EntryOf<Types>) -> Vec<u8> {
    /// Space for the rest of an ordinary entry.
    const REST_BYTES: usize = 64;
    let commands = match &mut entry.payload {
        EntryPayload::Normal(proposal) => mem::take(&mut proposal.body),
        EntryPayload::Blank | EntryPayload::Membership(_) => Bytes::new(),
    };
    let mut body = Vec::with_capacity(commands.len() + REST_BYTES);
    body.extend_from_slice(&commands);
    let mut body = postcard::to_extend(&entry, body).expect("an entry can be encoded");
    body.extend_from_slice(&(commands.len() as u32).to_le_bytes());
    body
}

fn decode(body: &Bytes) -> io::Result<EntryOf<Types>> {
    let length = u32::from_le_bytes(*body.last_chunk().expect("the ring has checked its sums")) as usize;
    let mut entry: EntryOf<Types> = postcard::from_bytes(&body[length..]).map_err(io::Error::other)?;
    if let EntryPayload::Normal(proposal) = &mut entry.payload {
        proposal.body = body.slice(..length);
    }
    Ok(entry)
}

enum Write {
    Entries(Vec<EntryOf<Types>>, IOFlushed<Types>),
    TruncateAfter(Option<LogIdOf<Types>>),
    Vote(VoteOf<Types>, oneshot::Sender<()>),
}

impl LogStore {
    pub fn start(store: Arc<Store<FileDisk>>, log: Log, folder: &Path) -> io::Result<Self> {
        let (writes, queue) = crossbeam_channel::bounded(QUEUED_WRITES);
        let this = Self { held: Arc::default(), store, disk: Arc::new(Mutex::new(log)), writes };
        let writer = Writer { log: this.clone(), vote_file: File::create(folder.join("vote"))? };
        thread::Builder::new().name("log".into()).spawn(move || writer.run(&queue))?;
        Ok(this)
    }

    /// The ring, in which checkpoints make room.
    pub fn disk(&self) -> Arc<Mutex<Log>> {
        Arc::clone(&self.disk)
    }

    fn write(&self, write: Write) {
        self.writes.send(write).expect("the writer never ends");
    }

    /// At least one entry, from this index on.
    fn read_disk(&self, index: u64) -> io::Result<Vec<EntryOf<Types>>> {
        let overwritten = || io::Error::other("a member has fallen behind the log on disk");
        let read = self.disk.lock().plan_read(Slot(index), READ_BYTES).ok_or_else(overwritten)?;
        let done = self.store.run(Job::ReadLog { reader: 0, read }).map_err(io::Error::other)?;
        let Done::LogRead { entries: Some(entries), .. } = done else { return Err(overwritten()) };
        entries.iter().map(|entry| decode(&entry.body)).collect()
    }
}

impl RaftLogReader<Types> for LogStore {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<EntryOf<Types>>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let mut next = match range.start_bound() {
            Bound::Included(&index) => index,
            Bound::Excluded(&index) => index + 1,
            Bound::Unbounded => 0,
        };
        let mut entries = Vec::new();
        while range.contains(&next) {
            let held = self.held.lock();
            if next >= held.first {
                let cached = held.entries.range(held.before(next)..);
                entries.extend(cached.take_while(|entry| range.contains(&entry.log_id.index)).cloned());
                break;
            }
            drop(held);
            let read = block_in_place(|| self.read_disk(next))?;
            next += read.len() as u64;
            entries.extend(read.into_iter().filter(|entry| range.contains(&entry.log_id.index)));
        }
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<VoteOf<Types>>> {
        Ok(self.held.lock().vote)
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    /// Openraft asks this at the start, when the log is empty.
    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        Ok(LogState::default())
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
        let mut held = self.held.lock();
        held.bytes += entries.iter().map(bytes_of).sum::<usize>();
        held.entries.extend(entries.iter().cloned());
        drop(held);
        self.write(Write::Entries(entries, flushed));
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogIdOf<Types>>) -> io::Result<()> {
        let mut held = self.held.lock();
        let kept = held.before(last.next_index());
        held.bytes -= held.entries.drain(kept..).map(|entry| bytes_of(&entry)).sum::<usize>();
        held.first = held.first.min(last.next_index());
        drop(held);
        self.write(Write::TruncateAfter(last));
        Ok(())
    }

    /// The checkpoint has freed the ring already, and the cache bounds itself.
    async fn purge(&mut self, _: LogIdOf<Types>) -> io::Result<()> {
        Ok(())
    }
}

struct Writer {
    log: LogStore,
    vote_file: File,
}

impl Writer {
    fn run(&self, queue: &Receiver<Write>) {
        let (mut waiting, mut newest) = (Vec::new(), None);
        for first in queue {
            for write in iter::once(first).chain(queue.try_iter().take(queue.len())) {
                match write {
                    Write::Entries(entries, flushed) => {
                        entries.iter().for_each(|entry| self.append(entry));
                        newest = entries.last().map(|entry| entry.log_id).or(newest);
                        waiting.push(flushed);
                    }
                    Write::TruncateAfter(last) => self.log.disk.lock().append_trim(point_of(last)),
                    Write::Vote(vote, tell) => {
                        self.sync();
                        self.save_vote(vote).expect("the disk takes a vote");
                        _ = tell.send(());
                    }
                }
            }
            self.sync();
            waiting.drain(..).for_each(|flushed| flushed.io_completed(Ok(())));
            self.log.held.lock().shrink(newest);
        }
    }

    fn append(&self, entry: &EntryOf<Types>) {
        let body = encode(entry.clone());
        while !self.log.disk.lock().has_space_for(body.len()) {
            if self.log.disk.lock().is_synced() {
                thread::sleep(WAIT_FOR_SPACE);
            }
            self.sync();
        }
        // The body says everything, and Raft needs no digest.
        let point = point_of(Some(entry.log_id));
        self.log.disk.lock().append_entry(&Entry {
            rules: RulesVersion::CURRENT,
            epoch: Epoch(0),
            point,
            slot_time: UnixTime(0),
            body: body.into(),
        });
    }

    fn sync(&self) {
        while !self.log.disk.lock().is_synced() {
            let batch = self.log.disk.lock().poll_batch();
            match batch.map(|batch| self.log.store.run(Job::Append(batch))) {
                None => thread::sleep(WAIT_FOR_SPACE),
                Some(Ok(Done::Synced(synced))) => self.log.disk.lock().handle_synced(synced),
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
