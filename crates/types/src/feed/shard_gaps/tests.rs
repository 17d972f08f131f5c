//! Shards under clocks that do what a story says. Every record must get its true time.

use super::*;
use crate::{Epoch, Point};

const HOUR: u64 = 3_600;
const LEAP: u64 = 8 * 24 * HOUR;

fn at(seconds: u64) -> UnixTime {
    UnixTime(seconds * 1_000_000_000)
}

#[derive(Clone, Copy, Default)]
struct Shard {
    time: u64,
    branch: u64,
    open: Option<OpenGap>,
    since: Option<Slot>,
}

/// One step is one second, and one slot.
#[derive(Default)]
struct World {
    gaps: ShardGaps,
    shards: [Shard; 2],
    now: u64,
    /// How far the wall clocks are ahead.
    error: u64,
    /// Each with its shard, its ledger time and its wall time. Its slot is its true time.
    records: Vec<(ShardId, Slot, u64, u64)>,
}

impl World {
    fn new() -> Self {
        let mut world = Self::default();
        world.run(&[0, 1], 3);
        world
    }

    /// The other shards are down meanwhile.
    fn run(&mut self, running: &[usize], seconds: u64) {
        for _ in 0..seconds {
            self.now += 1;
            for index in 0..self.shards.len() {
                if running.contains(&index) {
                    self.log(index, self.shards[index].time + 1);
                } else {
                    self.shards[index].branch = self.now;
                }
            }
        }
    }

    fn accept_time(&mut self, index: usize) {
        self.now += 1;
        self.log(index, self.now + self.error);
        self.log(1 - index, self.shards[1 - index].time + 1);
    }

    fn log(&mut self, index: usize, time: u64) {
        let (id, slot, wall) = (ShardId(index as u16), Slot(self.now), self.now + self.error);
        let (shard, point) = (&mut self.shards[index], |slot| Point { slot, ..Point::default() });
        let head = BlockHeader {
            after: Point::default(),
            point: point(slot),
            epoch: Epoch(1),
            time: at(time),
            wall: at(wall),
            newest_id_millis: None,
            branch_first: point(Slot(shard.branch)),
        };
        let mut step = ShardGaps::default();
        shard.since = step.note(id, &head, shard.open, shard.since);
        (shard.open, shard.time) = (ClockGaps::default().note(&head, shard.open), time);
        self.gaps.join(&step);
        self.gaps.end_broken(|id, since| self.shards[id.index()].since == Some(since));
        self.records.push((id, slot, time, wall));
    }

    fn moment(&self) -> (Slot, [Shard; 2]) {
        (Slot(self.now), self.shards.map(|it| Shard { time: it.time, ..Shard::default() }))
    }

    fn restore(&mut self, (kept, shards): (Slot, [Shard; 2]), down_for: u64) {
        self.gaps.give_up(None, kept);
        self.records.retain(|it| it.1 <= kept);
        (self.shards, self.error, self.now) = (shards, 0, self.now + down_for);
        self.run(&[0, 1], 3);
    }

    fn check(mut self) {
        self.accept_time(0);
        self.accept_time(1);
        assert_eq!(self.gaps.pending_since(), None);
        for &(shard, slot, time, wall) in &self.records {
            let date = self.gaps.date(shard, slot, at(time), at(wall)).unwrap_or(at(time));
            assert!(date.0.abs_diff(at(slot.0).0) <= at(1).0, "{shard:?} at {slot}: {date:?}");
        }
    }
}

#[test]
fn no_shards_outages_date_another_shards_records() {
    for [first, second, third] in [[&[][..], &[], &[0]], [&[], &[0], &[1]], [&[1], &[0], &[]]] {
        let mut world = World::new();
        for (running, seconds) in [(first, 1_200), (second, 2 * HOUR), (third, 15)] {
            world.run(running, seconds);
            world.run(if seconds == 2 * HOUR { &[0] } else { &[0, 1] }, 3);
        }
        world.check();
    }
}

#[test]
fn a_shard_that_was_down_as_a_leap_ended_lends_no_other_its_jump() {
    let mut world = World::new();
    world.error = LEAP;
    world.run(&[0, 1], 3);
    world.error = 0;
    world.run(&[0], HOUR);
    world.run(&[0, 1], 3);
    world.check();
}

#[test]
fn a_restore_dates_the_records_of_a_leap_truly_however_the_lost_history_went_on() {
    let endings: [fn(&mut World); 3] =
        [|_| {}, |it| it.error = 0, |it| [0, 1].into_iter().for_each(|shard| it.accept_time(shard))];
    for ending in endings {
        let mut world = World::new();
        world.error = LEAP;
        world.run(&[0, 1], 3);
        let moment = world.moment();
        ending(&mut world);
        world.run(&[0, 1], 3);
        world.restore(moment, 3 * HOUR);
        assert!(world.gaps.pending_since().is_some());
        world.check();
    }
}

#[test]
fn a_restore_keeps_the_dates_of_a_true_outage_whether_or_not_its_gap_had_closed() {
    for has_closed in [false, true] {
        let mut world = World::new();
        world.run(&[], HOUR);
        world.run(&[0, 1], 3);
        let moment = world.moment();
        [0, 1].into_iter().filter(|_| has_closed).for_each(|shard| world.accept_time(shard));
        world.restore(moment, 600);
        world.check();
    }
}

#[test]
fn too_many_gaps_are_forgotten_unless_they_cross_a_midnight() {
    let mut world = World::new();
    world.run(&[0], 24 * HOUR);
    world.run(&[0, 1], 1);
    world.accept_time(1);
    for error in (0..2 * MOST_GAPS).map(|count| [LEAP, 0][count % 2]) {
        world.error = error;
        world.run(&[0, 1], 1);
    }
    world.gaps.forget(UnixTime(0), &ClockGaps::default());
    assert_eq!((world.gaps.gaps.len(), world.gaps.gaps[0].times.jump.as_secs() / HOUR), (MOST_GAPS, 24));
}
