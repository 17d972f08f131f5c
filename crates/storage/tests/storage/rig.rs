//! A small stand-in for the protocol: it appends, commits, checkpoints and restarts.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledger::{Ledger, Memory, Part, SnapshotStep};
use storage::{
    Checkpoint, Disk, Done, Identity, Job, MemoryDisk, PartId, Recovered, Recovery, Store, StoreError,
};
use types::{
    AccountId, ClusterId, Configuration, Decided, Entry, Epoch, Kind, Point, ReplicaId, Request, RequestId,
    Settings, ShardId, Slot, Tuning, UnixTime,
};

pub const IDENTITY: Identity = Identity { cluster: ClusterId(7), shard: ShardId(0), replica: ReplicaId(1) };
pub const LOG_BYTES: u64 = 64 << 10;
pub const PAGE: usize = 4096;
pub const SECTOR: usize = 512;

pub fn settings() -> Settings {
    Settings { id_memory: 4 << 20, account_memory: 4 << 20, ..Settings::default() }
}

pub fn configuration(epoch: u64) -> Configuration {
    Configuration {
        epoch: Epoch(epoch),
        ..Configuration::genesis(IDENTITY.cluster, IDENTITY.shard, settings(), types::HashKey::new([1; 16]))
    }
}

pub fn open<D: Disk>(disk: D, log_bytes: u64) -> Result<Store<D>, StoreError> {
    Store::open(disk, IDENTITY, settings(), Tuning { log_bytes, ..Tuning::default() }, Memory::default())
}

pub fn recovery(done: Done) -> Recovery {
    let Done::Recovered(recovery) = done else { panic!("expected a recovery, got {done:?}") };
    recovery
}

pub fn intact(recovery: Recovery) -> Recovered {
    let Recovery::Intact(recovered) = recovery else { panic!("expected an intact folder, got {recovery:?}") };
    *recovered
}

/// What a new process finds on `disk`.
pub fn recover(disk: &MemoryDisk) -> Recovery {
    recovery(open(disk.clone(), LOG_BYTES).unwrap().run(Job::Recover).unwrap())
}

/// The next entry, in which each of `commands` opens an account of its own. Slots go up in twos.
pub fn entry_after(previous: Point, epoch: u64, commands: u64) -> Entry {
    recording_entry_after(previous, epoch, commands, None)
}

/// The same. With a `record` of earlier results it has today's rules, and otherwise the last that had none.
fn recording_entry_after(previous: Point, epoch: u64, commands: u64, record: Option<&[u8]>) -> Entry {
    let slot = Slot(previous.slot.0 + 2);
    let mut frame = Vec::new();
    for index in 0..commands {
        let account = AccountId(slot.0 * 1000 + index);
        let id = RequestId::new(slot.0, 0);
        Request { kind: Kind::OPEN, id, account, amount: epoch, payload: &[0; 8] }.encode(&mut frame);
    }
    let mut body = Vec::new();
    Entry::push_frame(&mut body, ReplicaId(0), &frame);
    record.iter().filter(|it| !it.is_empty()).for_each(|it| Entry::push_record(&mut body, it));
    let rules = record.map_or(types::Version::SPLITS, |_| types::Version::CURRENT).rules();
    Entry::under(rules, previous.digest, Epoch(epoch), slot, UnixTime(slot.0 * 1_000_000), body.into())
}

/// A snapshot's checkpoint, and the parts that `previous` does not have.
pub fn snapshot(ledger: &mut Ledger, previous: &Checkpoint) -> (Arc<Checkpoint>, Vec<Part>) {
    let mut ids: BTreeMap<_, _> = previous.image.parts.iter().copied().zip(previous.parts.clone()).collect();
    let mut parts = Vec::new();
    ledger.begin_snapshot(PAGE);
    loop {
        match ledger.poll_snapshot() {
            SnapshotStep::Damaged(damage) => panic!("{damage}"),
            SnapshotStep::Working => {}
            SnapshotStep::Part(part) => {
                ids.insert(part.key, PartId::of(&part.bytes));
                parts.push(part);
            }
            SnapshotStep::Done(image) => {
                let listed = image.parts.iter().map(|key| ids[key]).collect();
                return (Arc::new(Checkpoint { image, parts: listed }), parts);
            }
        }
    }
}

pub struct Rig<D: Disk = MemoryDisk> {
    pub store: Store<D>,
    pub state: Recovered,
}

impl Rig {
    pub fn new() -> (MemoryDisk, Self) {
        let disk = MemoryDisk::new(0);
        (disk.clone(), Self::install(disk, LOG_BYTES))
    }
}

impl<D: Disk> Rig<D> {
    pub fn install(disk: D, log_bytes: u64) -> Self {
        let store = open(disk, log_bytes).unwrap();
        let job = Job::Install { checkpoint: Arc::new(Checkpoint::empty()), configuration: configuration(1) };
        Self { state: intact(recovery(store.run(job).unwrap())), store }
    }

    pub fn restart(disk: D) -> Self {
        let store = open(disk, LOG_BYTES).unwrap();
        Self { state: intact(recovery(store.run(Job::Recover).unwrap())), store }
    }

    pub fn append(&mut self, epoch: u64, commands: u64) -> Entry {
        self.append_entry(entry_after(self.state.log.end(), epoch, commands))
    }

    fn append_entry(&mut self, entry: Entry) -> Entry {
        self.state.log.append_entry(&entry);
        self.state.tail.push_back(entry.clone());
        entry
    }

    pub fn trim(&mut self, keep: Point) {
        self.state.log.append_trim(keep);
        self.state.tail.retain(|entry| entry.point.slot <= keep.slot);
    }

    pub fn commit(&mut self, slot: Slot) {
        self.state.log.note_committed(slot);
        while let Some(entry) = self.state.tail.pop_front_if(|entry| entry.point.slot <= slot) {
            self.state.ledger.apply(&entry, |_, _| {});
        }
    }

    pub fn sync(&mut self) -> Result<(), StoreError> {
        let batch = self.state.log.poll_batch().expect("there is a batch to write");
        let Done::Synced(synced) = self.store.run(Job::Append(batch))? else { unreachable!() };
        self.state.log.handle_synced(synced);
        Ok(())
    }

    /// Writes one committed entry as a batch of its own.
    pub fn write(&mut self, commands: u64) -> Entry {
        let entry = self.append(1, commands);
        self.commit(entry.point.slot);
        self.sync().unwrap();
        entry
    }

    /// The same under today's rules. It records the results that have no record yet, as `told` gives them.
    pub fn write_recording(&mut self, commands: u64, told: fn(Decided) -> Decided) -> Slot {
        let record = Decided::encode(self.state.ledger.decided_after(Slot(0)).0.map(told));
        let entry = recording_entry_after(self.state.log.end(), 1, commands, Some(&record));
        let slot = self.append_entry(entry).point.slot;
        self.commit(slot);
        self.sync().unwrap();
        slot
    }

    pub fn checkpoint(&mut self) -> Result<(), StoreError> {
        self.checkpoint_with(|_, part| Job::WritePart(part))
    }

    /// The same with the job that `write` gives for each part.
    pub fn checkpoint_with(&mut self, write: impl Fn(&Recovered, Part) -> Job) -> Result<(), StoreError> {
        let state = &mut self.state;
        let (checkpoint, parts) = snapshot(&mut state.ledger, &state.checkpoint);
        for part in parts {
            self.store.run(write(state, part))?;
        }
        let replay_from = state.log.position_after(checkpoint.image.applied.slot).unwrap();
        let (configuration, born_in) = (state.configuration.clone(), state.born_in);
        self.store.run(Job::Publish {
            checkpoint: checkpoint.clone(),
            replay_from,
            configuration,
            born_in,
            on_every_replica: None,
        })?;
        state.log.keep_from(replay_from);
        let old = std::mem::replace(&mut state.checkpoint, checkpoint);
        let unused = old.parts.iter().filter(|id| !state.checkpoint.parts.contains(id));
        self.store.run(Job::Remove(unused.copied().collect())).map(drop)
    }

    pub fn read(&self, after: Slot, max_bytes: usize) -> Option<Vec<Entry>> {
        let read = self.state.log.plan_read(after, max_bytes)?;
        let Ok(Done::LogRead { entries, .. }) = self.store.run(Job::ReadLog { reader: 0, read }) else {
            panic!("a read is never fatal")
        };
        entries
    }

    /// Whether a whole round of scrubbing finds the log intact.
    pub fn scrub_log(&mut self) -> bool {
        (0..LOG_BYTES as usize / PAGE).filter_map(|_| self.state.log.plan_scrub(2 * PAGE)).all(|scrub| {
            matches!(self.store.run(Job::ScrubLog(scrub)).unwrap(), Done::LogScrubbed { intact: true })
        })
    }
}
