//! Random uses of the log and the store, with crashes, against a plain list of entries.

use proptest::prelude::*;
use storage::{Batch, Done, Job, MemoryDisk};
use types::{Entry, Point};

use crate::rig::{LOG_BYTES, Rig, configuration, entry_after};

#[derive(Clone, Debug)]
enum Step {
    Append { commands: u64 },
    Trim { dropped: usize },
    Commit { more: usize },
    Poll,
    Finish { is_newest: bool },
    Checkpoint,
    Read { back: usize, max_bytes: usize },
    Crash { steps: u64 },
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    let step = prop_oneof![
        8 => prop_oneof![1..5u64, 1..180u64].prop_map(|commands| Step::Append { commands }),
        2 => (0..5usize).prop_map(|dropped| Step::Trim { dropped }),
        4 => (0..5usize).prop_map(|more| Step::Commit { more }),
        6 => Just(Step::Poll),
        6 => any::<bool>().prop_map(|is_newest| Step::Finish { is_newest }),
        2 => Just(Step::Checkpoint),
        4 => (0..20usize, 0..30_000usize).prop_map(|(back, max_bytes)| Step::Read { back, max_bytes }),
        1 => (0..16u64).prop_map(|steps| Step::Crash { steps }),
    ];
    prop::collection::vec(step, 0..400)
}

/// Every live entry since the beginning, how many of them are committed, and the newest configuration's epoch.
#[derive(Clone, Debug, PartialEq)]
struct History {
    entries: Vec<Entry>,
    committed: usize,
    epoch: u64,
}

impl History {
    fn point(&self, count: usize) -> Point {
        self.entries[..count].last().map_or(Point::default(), |entry| entry.point)
    }

    /// Makes this what recovery finds behind a checkpoint of `now`. Only the first `live` entries are still
    /// live. If the checkpoint covers them all, replay starts beyond this log, and so skips any entries whose
    /// trim has not reached the disk yet.
    fn put_behind_checkpoint(&mut self, now: &Self, live: usize) {
        if live <= now.committed {
            self.entries = now.entries[..now.committed].to_vec();
        }
        (self.committed, self.epoch) = (now.committed, now.epoch);
    }
}

struct InFlight {
    /// `None` once it has been written.
    batch: Option<Batch>,
    history: History,
    /// How many live entries are synced once it counts.
    written: usize,
}

struct World {
    disk: MemoryDisk,
    rig: Rig,
    now: History,
    in_flight: Vec<InFlight>,
    durable: History,
    /// How many entries the checkpoint has.
    checkpointed: usize,
    /// How many live entries are synced.
    synced: usize,
    /// How many entries the checkpoint had at the last recovery.
    recovered_from: usize,
}

impl World {
    fn new(seed: u64) -> Self {
        let disk = MemoryDisk::new(seed);
        let empty = History { entries: Vec::new(), committed: 0, epoch: 1 };
        Self {
            rig: Rig::install(disk.clone(), LOG_BYTES),
            disk,
            now: empty.clone(),
            in_flight: Vec::new(),
            durable: empty,
            checkpointed: 0,
            synced: 0,
            recovered_from: 0,
        }
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Append { commands } => self.append(commands),
            Step::Trim { dropped } => self.trim(dropped),
            Step::Commit { more } => {
                self.now.committed = self.now.entries.len().min(self.now.committed + more);
                self.rig.commit(self.now.point(self.now.committed).slot);
            }
            Step::Poll => {
                if let Some(batch) = self.rig.state.log.poll_batch() {
                    let (history, written) = (self.now.clone(), self.now.entries.len());
                    self.in_flight.push(InFlight { batch: Some(batch), history, written });
                    assert!(self.in_flight.len() <= 2);
                }
            }
            Step::Finish { is_newest } => self.finish(is_newest),
            Step::Checkpoint => {
                self.rig.checkpoint().unwrap();
                self.checkpointed = self.now.committed;
                self.durable.put_behind_checkpoint(&self.now, self.synced);
                for InFlight { history, written, .. } in &mut self.in_flight {
                    history.put_behind_checkpoint(&self.now, *written);
                }
            }
            Step::Read { back, max_bytes } => {
                self.read(self.now.entries.len().saturating_sub(back), max_bytes)
            }
            Step::Crash { steps } => self.crash(steps),
        }
        let log = &self.rig.state.log;
        assert_eq!(log.end(), self.now.point(self.now.entries.len()));
        assert_eq!(log.synced(), self.now.point(self.synced));
    }

    fn append(&mut self, commands: u64) {
        if self.rig.state.log.has_space_for(entry_after(Point::default(), 1, commands).body.len()) {
            self.now.entries.push(self.rig.append(self.now.epoch, commands));
        }
    }

    fn trim(&mut self, dropped: usize) {
        let kept = self.now.entries.len().saturating_sub(dropped).max(self.now.committed);
        self.now.entries.truncate(kept);
        self.now.epoch += 1;
        self.synced = self.synced.min(kept);
        self.in_flight.iter_mut().for_each(|it| it.written = it.written.min(kept));
        self.rig.trim(self.now.point(kept));
        self.rig.state.configuration = configuration(self.now.epoch);
        self.rig.state.log.append_configuration(&self.rig.state.configuration);
    }

    fn finish(&mut self, is_newest: bool) {
        let mut batches = self.in_flight.iter_mut().filter_map(|it| it.batch.take());
        let Some(batch) = (if is_newest { batches.next_back() } else { batches.next() }) else { return };
        let Ok(Done::Synced(synced)) = self.rig.store.run(Job::Append(batch)) else { unreachable!() };
        self.rig.state.log.handle_synced(synced);
        while self.in_flight.first().is_some_and(|it| it.batch.is_none()) {
            let InFlight { history, written, .. } = self.in_flight.remove(0);
            (self.durable, self.synced) = (history, written);
        }
        assert!(self.rig.scrub_log());
    }

    fn read(&self, count: usize, max_bytes: usize) {
        let Some(found) = self.rig.read(self.now.point(count).slot, max_bytes) else {
            return assert!(count < self.checkpointed, "what follows the checkpoint is kept");
        };
        assert!(count >= self.recovered_from);
        let expected = &self.now.entries[count..self.synced.max(count)];
        assert!(expected.starts_with(&found));
        assert_eq!(found.is_empty(), expected.is_empty());
        assert!(found.len() == 1 || found.iter().map(|entry| entry.body.len()).sum::<usize>() <= max_bytes);
    }

    fn crash(&mut self, steps: u64) {
        let mut possible = vec![self.durable.clone()];
        let mut are_all_synced = true;
        for (InFlight { batch, history, .. }, steps) in self.in_flight.drain(..).zip([steps % 4, steps / 4]) {
            self.disk.fail_after(Some(steps));
            are_all_synced &= batch.is_none_or(|batch| self.rig.store.run(Job::Append(batch)).is_ok());
            if are_all_synced {
                possible.clear();
            }
            possible.push(history);
        }
        self.disk.crash();
        self.rig = Rig::restart(self.disk.clone());
        let found = &self.rig.state;
        let is_found = |history: &&History| {
            found.ledger.applied() == history.point(history.committed)
                && found.tail.iter().eq(&history.entries[history.committed..])
                && found.configuration.epoch.0 == history.epoch
        };
        self.now =
            possible.iter().find(is_found).unwrap_or_else(|| panic!("{found:?} is impossible")).clone();
        self.durable = self.now.clone();
        self.synced = self.now.entries.len();
        self.recovered_from = self.checkpointed;
    }
}

proptest! {
    #[test]
    fn the_log_behaves_like_a_list_through_trims_checkpoints_and_crashes(seed: u64, steps in steps()) {
        let mut world = World::new(seed);
        steps.into_iter().chain([Step::Crash { steps: 1 }]).for_each(|step| world.take(step));
    }
}
