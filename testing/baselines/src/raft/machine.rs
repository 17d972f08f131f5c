//! The ledger as Raft's state machine, on a thread of its own. It takes its snapshots between entries.

use std::time::Duration;
use std::{fmt, io, thread};

use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender};
use futures_util::{Stream, TryStreamExt};
use ledger::{Ledger, SnapshotStep};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use openraft::{EntryPayload, RaftSnapshotBuilder, Snapshot, StoredMembership};
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use types::{Entry, Epoch, RulesVersion, UnixTime};

use super::Types;
use super::checkpoints::{Checkpoints, Piece, Published};
use super::log::point_of;
use crate::front::Decided;

/// Beyond this many, committed entries wait in the log.
const QUEUED_ENTRIES: usize = 256;
/// The pieces of a snapshot that may wait for the disk.
const QUEUED_PIECES: usize = 4;
const WAIT_FOR_DISK: Duration = Duration::from_millis(1);
/// However busy it is, a snapshot takes a step for this many bytes of commands, and so ends in time.
const BYTES_FOR_A_STEP: usize = 16 << 10;

/// One entry of Raft's log: the body of a ledger entry, and the leader's time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    pub time: UnixTime,
    pub body: Bytes,
}

impl fmt::Display for Proposal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes of commands", self.body.len())
    }
}

/// Openraft's end. Its snapshots are the checkpoints on disk, so they carry no data here.
#[derive(Clone)]
pub struct Machine {
    entries: Sender<EntryResponder<Types>>,
    published: Published,
}

impl Machine {
    pub fn start(ledger: Ledger, checkpoints: Checkpoints, part_bytes: usize) -> io::Result<Self> {
        let (entries, committed) = crossbeam_channel::bounded(QUEUED_ENTRIES);
        let (pieces, to_store) = crossbeam_channel::bounded(QUEUED_PIECES);
        let published = checkpoints.published();
        let applied = SnapshotMetaOf::<Types>::default();
        let applier = Applier { ledger, applied, is_due: false, snapshot: None, part_bytes, pieces };
        thread::Builder::new().name("apply".into()).spawn(move || applier.run(&committed))?;
        thread::Builder::new().name("checkpoints".into()).spawn(move || checkpoints.run(&to_store))?;
        Ok(Self { entries, published })
    }

    fn latest_snapshot(&self) -> Option<SnapshotOf<Types, ()>> {
        self.published.borrow().clone().map(|meta| Snapshot { meta, snapshot: () })
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = ();
    type SnapshotBuilder = Self;

    /// Openraft asks this at the start, when the ledger is empty.
    async fn applied_state(&mut self) -> io::Result<(Option<LogIdOf<Types>>, StoredMembershipOf<Types>)> {
        Ok(Default::default())
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some(entry) = entries.try_next().await? {
            if let Err(full) = self.entries.try_send(entry) {
                block_in_place(|| self.entries.send(full.into_inner()).expect("the applier never ends"));
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, _: &SnapshotMetaOf<Types>, (): ()) -> io::Result<()> {
        unreachable!("no member sends a snapshot")
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, ()>>> {
        Ok(self.latest_snapshot())
    }
}

impl RaftSnapshotBuilder<Types> for Machine {
    type SnapshotData = ();

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, ()>> {
        Ok(self.latest_snapshot().expect("a snapshot is asked for only once a checkpoint is on disk"))
    }
}

struct Applier {
    ledger: Ledger,
    applied: SnapshotMetaOf<Types>,
    is_due: bool,
    /// What had been applied when the running snapshot began.
    snapshot: Option<SnapshotMetaOf<Types>>,
    part_bytes: usize,
    pieces: Sender<Piece>,
}

impl Applier {
    fn run(mut self, committed: &Receiver<EntryResponder<Types>>) {
        loop {
            let entry = match self.snapshot {
                None => Some(committed.recv().expect("openraft never ends")),
                Some(_) if self.pieces.is_full() => committed.recv_timeout(WAIT_FOR_DISK).ok(),
                Some(_) => committed.try_recv().ok(),
            };
            let bytes = entry.map_or(0, |entry| self.apply(entry));
            if self.is_due && self.snapshot.is_none() {
                self.ledger.begin_snapshot(self.part_bytes);
                (self.is_due, self.snapshot) = (false, Some(self.applied.clone()));
            }
            (0..=bytes / BYTES_FOR_A_STEP).for_each(|_| self.step_snapshot());
        }
    }

    /// Returns how many bytes of commands it applied.
    fn apply(&mut self, (entry, responder): EntryResponder<Types>) -> usize {
        self.applied.last_log_id = Some(entry.log_id);
        let (mut decided, mut bytes) = (Vec::new(), 0);
        match entry.payload {
            EntryPayload::Blank => {}
            EntryPayload::Membership(members) => {
                self.applied.last_membership = StoredMembership::new(Some(entry.log_id), members);
            }
            EntryPayload::Normal(Proposal { time, body }) => {
                let point = point_of(Some(entry.log_id));
                bytes = body.len();
                self.ledger.apply(
                    &Entry { epoch: Epoch(0), point, slot_time: time, rules: RulesVersion::CURRENT, body },
                    |sequencer, results| {
                        if responder.is_some() {
                            decided.push(Decided {
                                slot: point.slot,
                                sequencer,
                                results: Bytes::copy_from_slice(results),
                            });
                        }
                    },
                );
                self.is_due |= self.ledger.checkpoint_is_due();
            }
        }
        if let Some(responder) = responder {
            responder.send(decided);
        }
        bytes
    }

    fn step_snapshot(&mut self) {
        if self.snapshot.is_none() || self.pieces.is_full() {
            return;
        }
        let piece = match self.ledger.poll_snapshot() {
            SnapshotStep::Damaged(damage) => panic!("{damage}"),
            SnapshotStep::Working => return,
            SnapshotStep::Part(part) => Piece::Part(part),
            SnapshotStep::Done(image) => {
                Piece::End(Box::new(image), self.snapshot.take().expect("it was running"))
            }
        };
        self.pieces.send(piece).expect("the checkpoints never end");
    }
}
