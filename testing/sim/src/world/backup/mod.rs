//! A backup, which copies each shard's checkpoint and then follows its log. It asks whichever replica is drawn at random, be that
//! cut off or about to be evicted, and every entry that it is given must be one that the shard keeps. A [`Follower`] makes a continuous
//! backup of those.

mod follower;

use std::collections::BTreeMap;

use protocol::{BackupReadRequest, CallId, CopyReply};
use storage::PartId;
use types::{MemberId, NodeId, Point, ShardId, Slot};

use self::follower::Follower;
use super::World;
use super::host::Pid;
use super::streams::Stream;
use crate::checker::Expect;
use crate::failure::{Step, demand, fail};
use crate::probe::Probe;

/// It begins again after about so many calls, so that checkpoints are read throughout a run.
const CALLS_TO_BEGIN_AGAIN: u32 = 64;

pub struct Backup {
    shards: BTreeMap<ShardId, Progress>,
    follower: Follower,
}

/// How far the backup of one shard has got.
#[derive(Default)]
struct Progress {
    /// The last entry that it has, once it has been offered a checkpoint.
    end: Option<Point>,
    /// The parts of that checkpoint which it has yet to copy.
    wanted: Vec<PartId>,
    /// Who has offered it, and so keeps its parts.
    source: Option<NodeId>,
    /// Its latest call. It gives up any earlier one.
    call: Option<(Pid, CallId, MemberId)>,
}

impl Progress {
    fn next_request(&self) -> BackupReadRequest {
        match (self.end, self.wanted.last()) {
            (None, _) => BackupReadRequest::Checkpoint,
            (_, Some(&part)) => BackupReadRequest::Part(part),
            (Some(end), None) => BackupReadRequest::Committed { after: end.slot, needed: Slot(0) },
        }
    }
}

impl World {
    pub fn begin_backup(&mut self) {
        self.backups =
            Some(Backup { shards: BTreeMap::new(), follower: Follower::of(self.parameters.grid.shards) });
    }

    /// Makes the next call for each shard.
    pub(super) fn read_for_backups(&mut self) {
        // Lost answers and replicas that disagree are beyond what a backup promises.
        if matches!(self.checker.expect, Expect::LostAnswersIn(_) | Expect::Divergence) {
            self.backups = None;
        }
        for shard in self.shards().iter().filter(|_| self.backups.is_some()).collect::<Vec<_>>() {
            let (holders, rng) = (self.roles(shard).holders, self.streams.of(Stream::Backup));
            let (source, begins_again) = (rng.node(holders), rng.one_in(CALLS_TO_BEGIN_AGAIN));
            if let Some(Backup { shards, follower }) = self.backups.as_mut().filter(|_| begins_again) {
                shards.remove(&shard);
                follower.interrupt(shard);
            }
            let backup = self.backup(shard);
            let source = if backup.wanted.is_empty() { source } else { backup.source };
            if let Some(pid) = source.and_then(|node| self.pid_of(node)) {
                self.call_for_backup(pid, shard);
            }
        }
    }

    fn backup(&mut self, shard: ShardId) -> &mut Progress {
        self.backups.as_mut().expect("a backup runs").shards.entry(shard).or_default()
    }

    fn call_for_backup(&mut self, pid: Pid, shard: ShardId) {
        let (request, now, process) = (self.backup(shard).next_request(), self.now, self.running(pid));
        // An iteration that a pause has cut in two takes no input.
        let Some(member) = process.core.replica_of(shard).filter(|_| process.interrupted.is_none()) else {
            return;
        };
        process.calls_taken += 1;
        let call = CallId(process.calls_taken);
        process.backup_reads.insert(call);
        self.backup(shard).call = Some((pid, call, member));
        self.hand_now(pid.node, router::Input::BackupRead(member, call, request));
        self.wake(pid, now);
    }

    pub(super) fn reply_to_backup(&mut self, pid: Pid, call: CallId, reply: CopyReply) -> Step {
        let Some(Backup { shards, follower }) = &mut self.backups else { return Ok(()) };
        let is_it = |it: &mut (Pid, CallId, MemberId)| (it.0, it.1) == (pid, call);
        let Some((member, backup)) = shards.values_mut().find_map(|it| Some((it.call.take_if(is_it)?.2, it)))
        else {
            return Ok(());
        };
        match (backup.next_request(), reply) {
            (_, CopyReply::NotNow) => {}
            (BackupReadRequest::Checkpoint, CopyReply::Checkpoint(checkpoint)) => {
                let (epoch, point) = (checkpoint.image.applied_epoch, checkpoint.image.applied);
                (backup.end, backup.source) = (Some(point), Some(pid.node));
                backup.wanted = checkpoint.parts.clone();
                follower.note_base(member.shard, point);
                self.checker.note_applied(member, epoch, point)?;
            }
            (BackupReadRequest::Part(id), CopyReply::Part(bytes)) => {
                demand!(
                    PartId::of(&bytes) == id,
                    Replicas,
                    "{member:?} gives a backup another part than {id:?}"
                );
                backup.wanted.pop();
                if backup.wanted.is_empty() {
                    self.tally.reach(Probe::BackupCopiedCheckpoint);
                }
            }
            (BackupReadRequest::Committed { .. }, CopyReply::Committed { entries, .. }) => {
                let after = backup.end.expect("it has a checkpoint");
                for entry in &entries {
                    let end = backup.end.replace(entry.point).expect("it has a checkpoint");
                    demand!(
                        entry.follows(end),
                        Replicas,
                        "{member:?} gives a backup {:?} after {end:?}",
                        entry.point
                    );
                    // No cut may fall below it from now on.
                    self.checker.note_applied(member, entry.epoch, entry.point)?;
                    self.tally.reach(Probe::BackupReadEntries);
                }
                if follower.take(member.shard, after, entries)? {
                    self.tally.reach(Probe::BackupOfferedMoment);
                }
            }
            (BackupReadRequest::Part(_) | BackupReadRequest::Committed { .. }, CopyReply::Gone) => {
                *backup = Progress::default();
                self.tally.reach(Probe::BackupFellBehind);
            }
            (request, reply) => fail!(Messages, "{member:?} answers a backup's {request:?} with {reply:?}"),
        }
        Ok(())
    }
}
