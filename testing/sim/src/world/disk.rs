//! Disk jobs. Each waits, takes effect, and is reported later still, so jobs overtake each other both ways.

use std::time::Duration;

use storage::{Disk, Done, Job, MemoryDisk, Recovery, Store, StoreError};
use types::{MemberId, NodeId};

use super::host::Pid;
use super::{Death, World, WorldEvent};
use crate::Trace;
use crate::checker::DiskUse;
use crate::failure::{Step, demand};
use crate::probe::Probe;

/// What is wrong with a disk, short of losing data.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskTrouble {
    /// Each job takes up to this much longer.
    pub slowness: Duration,
    /// And exactly this much.
    pub delay: Duration,
    pub is_hung: bool,
    /// It is hung, but for the first reading by a process that starts.
    pub is_hung_once_read: bool,
    /// No part of a checkpoint is written or read, while all else goes on.
    pub are_parts_hung: bool,
    /// Each job on such a part takes this much longer.
    pub part_delay: Duration,
    /// Whether some operation has been set to fail.
    pub is_trapped: bool,
}

fn is_on_part(job: &Job) -> bool {
    matches!(job, Job::WritePart(_) | Job::WritePage { .. } | Job::ReadPart { .. })
}

impl World {
    pub(super) fn queue_job(&mut self, pid: Pid, member: MemberId, job: Job) {
        let DiskTrouble { delay, part_delay, .. } = *self.disk_trouble(pid.node);
        let wait = self.half_a_job(pid.node) + delay + part_delay * is_on_part(&job).into();
        self.after(wait, WorldEvent::DiskJob(pid, member, Box::new(job)));
    }

    pub(super) fn run_job(&mut self, pid: Pid, member: MemberId, job: Box<Job>) -> Step {
        if self.process(pid).is_none() {
            return Ok(());
        }
        let trouble = self.disk_trouble(pid.node);
        if trouble.is_hung
            || (trouble.is_hung_once_read && !matches!(*job, Job::Recover))
            || (trouble.are_parts_hung && is_on_part(&job))
        {
            let wait = self.streams.of_disk(pid.node).about(self.parameters.slots(4));
            self.after(wait, WorldEvent::DiskJob(pid, member, job));
            return Ok(());
        }
        self.say_of_member(Trace::Jobs, member, format_args!("runs {}", Brief(&job)));
        self.check_job_of_old_release(pid.node, &job)?;
        if matches!(*job, Job::Publish { .. } | Job::StorePart { .. }) {
            self.check_backlog(member)?;
        }
        if let Job::Publish { checkpoint, .. } = &*job
            && !member.replica.is_witness()
        {
            self.checker.note_disk_use(member, checkpoint, self.disk_use(member))?;
        }
        if let Job::Install { checkpoint, configuration } = &*job {
            let (node, its, known) = (pid.node, checkpoint.image.applied_epoch, configuration.epoch);
            demand!(its <= known, Replicas, "{node:?} installs a checkpoint of epoch {its} in epoch {known}");
        }
        // What a witness publishes is a new base.
        let gives_up_data = matches!(*job, Job::Clear { .. } | Job::Erase)
            || (member.replica.is_witness() && matches!(*job, Job::Publish { .. }));
        match self.store(pid, member).and_then(|store| store.run(*job)) {
            Ok(done) => {
                match &done {
                    Done::PageRests { .. } => self.tally.reach(Probe::PageRestedOnLog),
                    Done::MadeWhole { .. } => self.tally.reach(Probe::PageMadeWhole),
                    Done::Recovered(Recovery::Intact(found)) if !found.resting.is_empty() => {
                        self.tally.reach(Probe::RestartedOnRestingPages)
                    }
                    _ => {}
                }
                if gives_up_data && self.configuration(member.shard).listed().contains(member.replica) {
                    self.check_copies(member.shard)?;
                }
                let wait = self.half_a_job(pid.node);
                self.deliver(pid, wait, router::Input::Disk(member, done).into());
                Ok(())
            }
            Err(error) => self.stop_for_disk(pid.node, &error),
        }
    }

    fn store(&mut self, pid: Pid, member: MemberId) -> Result<&Store<MemoryDisk>, StoreError> {
        let store = match self.running(pid).part(member).store.take() {
            Some(store) => store,
            None => self.open_store(member, self.folder(member).clone())?,
        };
        Ok(self.running(pid).part(member).store.insert(store))
    }

    /// Rule 11: the process stops. What it had not synced may or may not be there afterward.
    fn stop_for_disk(&mut self, node: NodeId, error: &StoreError) -> Step {
        self.say_of(Trace::Events, node, format_args!("{error}"));
        demand!(self.hosts[node].trouble.is_trapped, Alarms, "{node:?} stopped: {error}");
        self.tally.reach(Probe::StoppedByDisk);
        self.clear_disk_traps(node);
        let death = self.streams.of_disk(node).pick(&[Death::Killed, Death::PowerCut]);
        self.crash(node, death)
    }

    pub(super) fn clear_disk_traps(&mut self, node: NodeId) {
        let host = &mut self.hosts[node];
        host.trouble.is_trapped = false;
        for folder in host.disk.all() {
            folder.fail_after(None);
            folder.fail_syncs(false);
            folder.set_capacity(None);
        }
    }

    /// A backlog's size is excused from the check of disk use, so each of its files must be one that the node will remove.
    fn check_backlog(&mut self, member: MemberId) -> Step {
        let found = backlog_files(self.folder(member));
        let known = self.member_mut(member).map_or(0, |node| node.backlog_files());
        demand!(found <= known, DiskUse, "{member:?} has {found} files of a backlog, and knows of {known}");
        Ok(())
    }

    /// Whether any folder of a running process has a file of a backlog.
    pub fn has_backlog(&self) -> bool {
        let running = self.hosts.iter().filter(|host| host.process.is_some());
        running.flat_map(|host| host.disk.all()).any(|folder| backlog_files(folder) > 0)
    }

    fn disk_use(&self, member: MemberId) -> DiskUse {
        let disk = self.folder(member);
        let parts = disk.list("parts").map_or(0, |names| names.len() as u64);
        // The spare files may take as much as the log.
        let types::Tuning { log_bytes, feed_bytes, backlog_bytes, .. } = self.parameters.tuning;
        let backlog = disk.bytes_used_by("scratch/backlog-").min(backlog_bytes);
        DiskUse { parts, bytes: disk.bytes_used().saturating_sub(2 * log_bytes + feed_bytes + backlog) }
    }

    pub(super) fn half_a_job(&mut self, node: NodeId) -> Duration {
        let most = (self.parameters.machines.disk_job + self.hosts[node].trouble.slowness) / 2;
        self.streams.of_disk(node).span(most / 8, most)
    }
}

fn backlog_files(folder: &MemoryDisk) -> usize {
    folder.list("scratch").map_or(0, |names| names.iter().filter(|it| it.starts_with("backlog-")).count())
}

/// A job without its bytes.
struct Brief<'a>(&'a Job);

impl std::fmt::Display for Brief<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:.140}", format!("{:?}", self.0))
    }
}
