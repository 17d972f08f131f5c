//! Keeping entries for a joiner outside the ring.
//!
//! A copy may take many laps of the source's log, and the shard must not wait for it. So the source moves the oldest entries
//! that a joiner still needs into files, which are to that joiner just a longer log. They go as it fetches them.
//!
//! The files take only space that the member has to spare. Without any, the joiner holds up the ring until it is let go.

use std::collections::VecDeque;

use storage::{BacklogFile, Done, Job, Log, LogPosition};
use types::planted::Bug;
use types::{Moment, Slot};

use crate::context::Context;
use crate::ordering::replica::Replica;

/// Entries move out once the log has gone on by this share of its ring, which is well before it would throttle the shard.
const MOVE_FROM: f64 = 0.5;

/// A file, where its entries began in the ring, and how much of that they took.
#[derive(Clone, Copy)]
pub struct Piece {
    pub file: BacklogFile,
    pub position: LogPosition,
    pub ring_bytes: u64,
}

#[derive(Default)]
enum Write {
    #[default]
    Idle,
    InFlight {
        position: LogPosition,
        ring_bytes: u64,
    },
    /// In flight for a log that is gone.
    Obsolete,
}

/// Committed entries without a gap, which the ring continues.
#[derive(Default)]
pub struct Backlog {
    pieces: VecDeque<Piece>,
    write: Write,
    /// The files that are being removed, and in how many jobs.
    removing: Vec<BacklogFile>,
    removals: usize,
    /// Of its files, those that are being removed included.
    bytes: u64,
    next_write: Moment,
}

impl Backlog {
    /// The slot after which its entries begin.
    pub fn start(&self) -> Option<Slot> {
        self.pieces.front().map(|piece| piece.file.after)
    }

    /// What its files take.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The most files that it has on the disk.
    pub fn files(&self) -> usize {
        self.pieces.len() + self.removing.len() + usize::from(!matches!(self.write, Write::Idle))
    }

    /// The pieces with the entries that follow `slot`. There are none if it lacks the first of those.
    pub fn pieces_after(&self, slot: Slot) -> impl DoubleEndedIterator<Item = &Piece> {
        let first = self.pieces.partition_point(|piece| piece.file.through <= slot);
        let is_covered = self.start().is_some_and(|start| start <= slot);
        self.pieces.range(if is_covered { first } else { self.pieces.len() }..)
    }

    /// The slot after which somebody who has the entries up to `slot` needs the ring.
    fn reach(&self, slot: Slot) -> Slot {
        self.pieces_after(slot).next_back().map_or(slot, |piece| piece.file.through)
    }

    /// From where `log` must be kept for every entry after `slot` to be here. `None` if some are gone.
    pub fn position_for(&self, log: &Log, slot: Slot) -> Option<LogPosition> {
        log.position_after(self.reach(slot))
    }

    /// Removes all its files, as its log is given up. A copy beside that log needs their space.
    pub fn clear(&mut self, cx: &mut Context) {
        if !matches!(self.write, Write::Idle) {
            self.write = Write::Obsolete;
        }
        let files = self.pieces.drain(..).map(|piece| piece.file).collect();
        if !Bug::BacklogOutlivesItsLog.is_planted() {
            self.remove(cx, files);
        }
    }

    fn remove(&mut self, cx: &mut Context, files: Vec<BacklogFile>) {
        if !files.is_empty() {
            self.removing.extend(&files);
            self.removals += 1;
            cx.run(Job::RemoveBacklog(files));
        }
    }

    /// Once a slot. The joiners need the entries after `needed`, and `spared_bytes` of older checkpoints.
    ///
    /// A write never waits for a removal, or the ring would fill while a joiner works through the files.
    pub fn tick(&mut self, cx: &mut Context, replica: &Replica, needed: Option<Slot>, spared_bytes: u64) {
        let unneeded = self.pieces.partition_point(|it| needed.is_none_or(|slot| it.file.through <= slot));
        if self.removals == 0 {
            let files = self.pieces.drain(..unneeded).map(|piece| piece.file).collect();
            self.remove(cx, files);
        }
        let may_write = matches!(self.write, Write::Idle) && cx.awake >= self.next_write;
        if let Some(needed) = needed.filter(|_| may_write) {
            self.extend(cx, replica, needed, spared_bytes);
        }
    }

    fn extend(&mut self, cx: &mut Context, replica: &Replica, needed: Slot, spared_bytes: u64) {
        let (log, tuning) = (&replica.log.file, cx.config.tuning);
        let after = self.pieces.back().map_or(needed, |piece| piece.file.through);
        let is_due = |position: &LogPosition| log.share_after(*position) > MOVE_FROM;
        let Some(position) = log.position_after(after).filter(is_due) else { return };
        let committed = replica.log.committed().slot;
        let Some(read) = log.plan_read(after, cx.log_range_bytes()).and_then(|it| it.up_to(committed)) else {
            return;
        };
        let checkpoint_bytes = replica.checkpoints.published().bytes();
        let taken = checkpoint_bytes + replica.checkpoints.next_bytes(tuning.log_bytes) + spared_bytes;
        let room = replica.checkpoint_room(cx).saturating_sub(taken).min(tuning.backlog_bytes);
        if self.bytes + cx.log_range_bytes() as u64 > room || Bug::NoBacklogForJoiners.is_planted() {
            return;
        }
        // Others may share the disk, so it also leaves them as much as it takes.
        let spare_bytes = self.bytes + checkpoint_bytes + tuning.log_bytes;
        self.write = Write::InFlight { position, ring_bytes: read.bytes() };
        cx.run(Job::WriteBacklog { read, spare_bytes });
    }

    pub fn handle_disk(&mut self, cx: &mut Context, done: Done) {
        let Done::BacklogWritten(file) = done else {
            self.removals -= 1;
            if self.removals == 0 {
                self.bytes -= self.removing.drain(..).map(|file| file.bytes).sum::<u64>();
            }
            return;
        };
        self.bytes += file.map_or(0, |file| file.bytes);
        match (std::mem::take(&mut self.write), file) {
            (Write::InFlight { position, ring_bytes }, Some(file)) => {
                let end = self.pieces.back().map(|piece| piece.file.through);
                assert!(end.is_none_or(|end| end == file.after), "a backlog has no gap");
                self.pieces.push_back(Piece { file, position, ring_bytes });
            }
            (Write::InFlight { .. }, None) => self.next_write = cx.awake + cx.timing.settle,
            (Write::Idle | Write::Obsolete, file) => self.remove(cx, file.into_iter().collect()),
        }
    }
}
