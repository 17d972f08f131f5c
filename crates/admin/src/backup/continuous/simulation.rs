//! A follower's decisions under seeded faults, against a cluster that is only its logs and a place that is only a map.
//!
//! Shards split, accept losses and overwrite their logs, and the follower is killed with some of its segments on their way. At every step
//! each moment that the catalog offers must lead to exactly the entries that the cluster committed, and no kept moment may change or go.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use types::{
    BucketId, Buckets, Decided, Digest, Entry, Epoch, Point, ReplicaId, Scope, ShardId, Slot, Split, UnixTime,
};
use volumes::catalog::Catalog;
use volumes::entries::{decode_segment, has_record_to_come};
use volumes::expiry::Expired;
use volumes::names::{Base, Id, Name};
use volumes::survey::{Leg, Stretch, Survey};
use volumes::tail::{File, Tail};

use super::reader::Reader;
use super::times::slot_at;
use crate::backup::{BackupError, Place};

const FIRST_SHARDS: u16 = 2;
const KEEP: Duration = Duration::from_millis(300);
const SLOT: Duration = Duration::from_millis(1);
const VOLUME_AGE: Duration = Duration::from_millis(40);
/// A log reaches back so many entries.
const RING: usize = 25;

#[derive(Clone)]
struct Shard {
    log: Vec<Entry>,
    epoch: Epoch,
    splits: Vec<Split>,
}

impl Shard {
    fn commit(&mut self, shard: ShardId, slot: Slot, has_commands: bool, records: bool) {
        let mut body = Vec::new();
        Entry::push_frame(&mut body, ReplicaId(0), if has_commands { b"commands" } else { b"" });
        Entry::push_scope(&mut body, &Scope::new(shard, Buckets::ALL, self.splits.clone()));
        if records {
            let recorded = self.log.iter().flat_map(Entry::recorded).map(|it| it.slot).max();
            let due = self.log.iter().filter(|it| has_record_to_come(it) && Some(it.point.slot) > recorded);
            Entry::push_record(
                &mut body,
                &Decided::encode(due.map(|it| Decided { slot: it.point.slot, digest: Digest(1) })),
            );
        }
        let previous = self.log.last().map_or(Digest(shard.0.into()), |it| it.point.digest);
        self.log.push(Entry::new(previous, self.epoch, slot, time_of(slot), body.into()));
    }

    fn checkpoint(&self) -> Point {
        self.log[self.log.len() - 1 - self.log.len().saturating_sub(1) % 8].point
    }
}

fn time_of(slot: Slot) -> UnixTime {
    UnixTime(0) + Duration::from_millis(slot.0)
}

struct World {
    random: Xoshiro256PlusPlus,
    now: Slot,
    shards: BTreeMap<ShardId, Shard>,
    /// Every entry that was ever committed, with the one before it.
    committed: BTreeMap<Point, Option<Point>>,
    place: BTreeMap<String, Bytes>,
    base_points: BTreeMap<Id, Point>,
    run: u32,
    ids: u32,
    tails: BTreeMap<ShardId, Tail>,
    in_flight: BTreeMap<ShardId, Vec<File>>,
    /// Where each shard ended in each moment that has been offered.
    promised: BTreeMap<Slot, BTreeMap<ShardId, Point>>,
    gaps: u32,
    expired: usize,
}

impl World {
    fn new(seed: u64) -> Self {
        let first =
            (0..FIRST_SHARDS).map(|it| (ShardId(it), Shard { log: vec![], epoch: Epoch(1), splits: vec![] }));
        let (committed, place, base_points, tails, in_flight, promised) = Default::default();
        let (random, shards) = (Xoshiro256PlusPlus::seed_from_u64(seed), first.collect());
        let (now, run, ids, gaps, expired) = (Slot(1), 1, 0, 0, 0);
        let mut world = Self {
            random,
            now,
            shards,
            committed,
            place,
            base_points,
            run,
            ids,
            tails,
            in_flight,
            promised,
            gaps,
            expired,
        };
        (0..FIRST_SHARDS).for_each(|shard| world.commit(ShardId(shard), false));
        world
    }

    fn commit(&mut self, id: ShardId, may_have_commands: bool) {
        self.now.0 += self.random.random_range(1..3);
        let (has_commands, records) =
            (may_have_commands && self.random.random_bool(0.7), self.random.random_bool(0.5));
        let shard = self.shards.get_mut(&id).unwrap();
        let previous = shard.log.last().map(|it| it.point);
        shard.commit(id, self.now, has_commands, records || !may_have_commands);
        self.committed.insert(shard.log.last().unwrap().point, previous);
    }

    fn split(&mut self, parent: ShardId) {
        let child = ShardId(self.shards.len() as u16);
        let shard = self.shards.get_mut(&parent).unwrap();
        let cut = shard.log.last().unwrap().point.slot;
        shard.splits.push(Split { parent, child, first_bucket: BucketId(child.0), cut });
        shard.epoch = shard.epoch.next();
        let copy = shard.clone();
        self.shards.insert(child, copy);
        [parent, child].into_iter().for_each(|shard| self.commit(shard, false));
    }

    /// No loss goes back past a split.
    fn lose(&mut self, id: ShardId) {
        let (shard, lost) = (self.shards.get_mut(&id).unwrap(), self.random.random_range(1..10));
        let cut = shard.splits.last().map_or(Slot(0), |it| it.cut);
        let least = shard.log.iter().position(|it| it.point.slot > cut).unwrap() + 1;
        shard.log.truncate(shard.log.len().saturating_sub(lost).max(least));
        shard.epoch = shard.epoch.next();
        self.commit(id, false);
    }

    /// What a reader finds that lists all volumes, or only those without a summary.
    fn catalog(&self, lists_all: bool) -> Catalog {
        let mut catalog = Catalog::default();
        self.place.keys().for_each(|name| catalog.add(Name::parse(name).unwrap()));
        catalog.listed.retain(|volume, _| lists_all || !catalog.summaries.contains_key(volume));
        catalog
    }

    fn reader(&self) -> Reader {
        Reader::knowing(Place::at("unused").unwrap(), FIRST_SHARDS, self.catalog(true))
    }

    fn entries(&self, reader: &Reader, leg: Leg) -> Vec<Entry> {
        let files = reader.catalog.segments_of(leg).map(|it| &self.place[&Name::Segment(it).to_string()]);
        let entries = files.flat_map(|file| decode_segment(file).unwrap());
        entries.filter(|it| leg.after < it.point.slot && it.point.slot <= leg.through).collect()
    }

    fn new_id(&mut self, shard: ShardId) -> Id {
        self.ids += 1;
        Id { run: self.run, number: self.ids, shard }
    }

    fn store(&mut self, (name, bytes): File) {
        self.place.insert(name.to_string(), bytes);
    }

    fn settle(&mut self, shard: ShardId) {
        self.in_flight.remove(&shard).into_iter().flatten().for_each(|file| self.store(file));
    }

    fn write(&mut self, shard: ShardId, files: Vec<File>) {
        for file in files {
            if matches!(file.0, Name::Segment(_)) {
                self.in_flight.entry(shard).or_default().push(file);
            } else {
                self.settle(shard);
                self.store(file);
            }
        }
    }

    fn kill(&mut self) {
        for file in std::mem::take(&mut self.in_flight).into_values().flatten() {
            if self.random.random_bool(0.5) {
                self.store(file);
            }
        }
        (self.run, self.tails) = (self.run + 1, BTreeMap::new());
    }

    fn follow(&mut self, id: ShardId, flushes: bool) {
        let reader = self.reader();
        if reader.survey().shards().all(|(shard, _)| shard != id) {
            return;
        }
        let shard = self.shards[&id].clone();
        let mut tail = self.tails.remove(&id).unwrap_or_else(|| {
            let legs = reader.survey().log_so_far(id);
            let last = Vec::from_iter(legs.iter().rev().flat_map(|&leg| self.entries(&reader, leg)));
            legs.first().map_or(Tail::at(VOLUME_AGE, shard.checkpoint()), |it| {
                Tail::resuming(id, VOLUME_AGE, it.volume, &last)
            })
        });
        let at =
            shard.log.iter().position(|it| it.point == tail.end()).filter(|at| at + RING >= shard.log.len());
        let mut files = Vec::new();
        for entry in at.map_or(&[][..], |at| &shard.log[at + 1..]) {
            files.extend(tail.take(entry.clone(), &mut || self.new_id(id)));
        }
        if flushes || at.is_none() {
            files.extend(tail.flush(&mut || self.new_id(id)));
        }
        self.write(id, files);
        self.gaps += u32::from(at.is_none());
        self.tails.insert(id, if at.is_some() { tail } else { Tail::at(VOLUME_AGE, shard.checkpoint()) });
    }

    fn copy_base(&mut self, shard: ShardId) {
        let (reader, point) = (self.reader(), self.shards[&shard].checkpoint());
        let survey = reader.survey();
        let is_needed = survey.need_for_base(shard).is_some_and(|need| need.not_before <= point.slot);
        let leg = survey.log_so_far(shard).into_iter().find(|leg| leg.after <= point.slot);
        let Some(leg) = leg.filter(|_| is_needed) else { return };
        let later = self.entries(&reader, Leg { after: point.slot, ..leg });
        if let Some(next) = later.first().filter(|it| it.follows(point)).map(|it| it.point.slot) {
            let base =
                Base { id: self.new_id(shard), volume: leg.volume, slot: point.slot, next, bytes: 1_500 };
            self.base_points.insert(base.id, point);
            self.store((Name::Base(base), Bytes::new()));
        }
    }

    /// It may be killed after any step.
    fn keep_up(&mut self) {
        let catalog = self.catalog(true);
        for volume in catalog.closed() {
            if let [span] = catalog.spans(volume)[..] {
                self.store((Name::Summary(volume, span), Bytes::new()));
            }
        }
        let survey = Survey::of(&catalog, FIRST_SHARDS);
        let Some(horizon) = survey.horizon(KEEP, SLOT, time_of(self.now)) else { return };
        assert!(self.promised.range(..horizon).all(|(&slot, _)| time_of(slot) + KEEP <= time_of(self.now)));
        self.promised.retain(|&slot, _| slot >= horizon);
        let expired = survey.expired(&catalog, horizon);
        let mut steps = Vec::from_iter(expired.bases.iter().map(|&base| Name::Base(base)));
        for volume in expired.volumes {
            steps.extend(catalog.spans(volume).first().map(|&span| Name::Summary(volume, span)));
            steps.extend(catalog.listed.get(&volume).into_iter().flatten().map(|&it| Name::Segment(it)));
            steps.push(Name::Volume(catalog.volumes[&volume]));
        }
        let done = if self.random.random_bool(0.8) {
            steps.len()
        } else {
            self.random.random_range(0..=steps.len())
        };
        steps[..done].iter().for_each(|name| _ = self.place.remove(&name.to_string()));
        self.expired += done;
    }

    /// Rebuilds a moment as a restore would, and compares it with what the cluster committed.
    fn restore(&self, reader: &Reader, survey: &Survey, slot: Slot) -> BTreeMap<ShardId, Point> {
        let splits = self.shards.values().flat_map(|it| &it.splits).filter(|it| it.cut < slot);
        let existing = BTreeSet::from_iter((0..FIRST_SHARDS).map(ShardId).chain(splits.map(|it| it.child)));
        assert_eq!(survey.shards_in(slot), existing, "the shards of slot {slot}");
        let end_of = |shard| {
            let route = survey.route(shard, slot, Slot::NEVER).expect("the moment was offered");
            let pieces = reader.catalog.pieces(&route, slot).map(|(it, leg)| Leg {
                after: leg.after.max(it.span.after),
                through: leg.through.min(it.span.last),
                ..leg
            });
            let entries = Vec::from_iter(pieces.flat_map(|leg| self.entries(reader, leg)));
            let (mut seen, mut end) = (self.base_points[&route.base.id], self.base_points[&route.base.id]);
            for entry in &entries {
                assert_eq!(
                    self.committed[&entry.point],
                    Some(seen),
                    "the log has a hole, or joins two histories"
                );
                (seen, end) = (entry.point, if entry.point.slot <= slot { entry.point } else { end });
            }
            assert!(seen.slot >= slot, "nothing shows that the log is whole");
            let recorded = entries.iter().flat_map(Entry::recorded).map(|it| it.slot).max();
            let is_own = |it: &&Entry| it.point.slot <= slot && it.scope().unwrap().shard == shard;
            let last_result = entries.iter().filter(is_own).rfind(|it| has_record_to_come(it));
            assert!(last_result.map(|it| it.point.slot) <= recorded, "a result lacks its record");
            (shard, end)
        };
        existing.into_iter().map(end_of).collect()
    }

    fn check(&mut self) {
        let reader = self.reader();
        let (survey, by_summaries) =
            (reader.survey(), Survey::of(&self.catalog(false), FIRST_SHARDS).moments());
        let moments = survey.moments();
        for slot in self.promised.keys() {
            assert!(
                [&moments, &by_summaries].iter().all(|all| all.iter().any(|it| it.contains(slot))),
                "{slot} has gone"
            );
        }
        let ends = moments.iter().flat_map(|it| [*it.start(), *it.end()]);
        let random = moments.iter().map(|it| Slot(self.random.random_range(it.start().0..=it.end().0)));
        let old = self.promised.keys().copied().step_by(7);
        for slot in Vec::from_iter(ends.chain(random).chain(old)) {
            let found = self.restore(&reader, &survey, slot);
            if time_of(slot) + KEEP > time_of(self.now) || self.promised.contains_key(&slot) {
                assert_eq!(
                    *self.promised.entry(slot).or_insert_with(|| found.clone()),
                    found,
                    "slot {slot} has changed"
                );
            }
        }
    }

    fn step(&mut self) {
        let shard = ShardId(self.random.random_range(0..self.shards.len() as u16));
        match self.random.random_range(0..1_000) {
            0..4 if self.shards.len() < 5 => self.split(shard),
            4..10 => self.lose(shard),
            10..25 => self.kill(),
            25..30 => (0..RING).for_each(|_| self.commit(shard, true)),
            30..60 => self.keep_up(),
            60..150 => self.copy_base(shard),
            150..200 => self.check(),
            200..330 => self.settle(shard),
            choice @ 330..630 => self.follow(shard, choice % 2 == 0),
            _ => self.commit(shard, true),
        }
    }

    /// Without faults the backup catches up, whatever has come before.
    fn calm_down(&mut self) {
        let began = self.now;
        for _ in 0..30 {
            for shard in Vec::from_iter(self.shards.keys().copied()) {
                self.commit(shard, false);
                self.follow(shard, true);
                self.settle(shard);
                self.copy_base(shard);
            }
        }
        self.check();
        assert!(self.reader().survey().latest_by(Slot::NEVER) > Some(began), "it does not catch up");
    }
}

#[test]
fn every_offered_moment_has_exactly_its_entries_and_stays_until_it_expires() {
    let seeds = std::env::var("CLOCKWORK_BACKUP_SEEDS").map_or(24, |it| it.parse().unwrap());
    let (mut gaps, mut expired, mut children) = (0, 0, 0);
    for seed in 0..seeds {
        println!("seed {seed}");
        let mut world = World::new(seed);
        (0..1_200).for_each(|_| world.step());
        world.calm_down();
        (gaps, expired, children) =
            (gaps + world.gaps, expired + world.expired, children + world.shards.len() - 2);
    }
    assert!(
        gaps > 0 && expired > 0 && children > 0,
        "{gaps} gaps, {expired} expired files, {children} children"
    );
}

#[test]
fn a_split_leaves_no_gap_although_the_child_has_no_base() {
    let mut world = World::new(0);
    world.calm_down();
    let before = world.reader().survey().moments();
    world.split(ShardId(1));
    for shard in [0, 1, 2].map(ShardId) {
        world.commit(shard, false);
        world.follow(shard, true);
        world.settle(shard);
    }
    world.check();
    let survey = world.reader().survey();
    let latest = survey.latest_by(Slot::NEVER).unwrap();
    assert_eq!((survey.moments(), survey.shards_in(latest).len()), (vec![*before[0].start()..=latest], 3));
}

#[test]
fn a_leap_of_every_wall_clock_expires_nothing() {
    let mut world = World::new(0);
    (0..4).for_each(|_| world.calm_down());
    let (catalog, week) = (world.catalog(true), Duration::from_secs(7 * 86_400));
    let mut survey = Survey::of(&catalog, FIRST_SHARDS);
    for Stretch { span, .. } in survey.stretches.iter_mut().filter(|it| it.span.after.0 > world.now.0 / 2) {
        (span.whole_at, span.latest) = (span.whole_at + 2 * week, span.latest + 2 * week);
    }
    let expired = |length| {
        let horizon = survey.horizon(week, length, time_of(world.now) + 2 * week).unwrap();
        survey.expired(&catalog, horizon)
    };
    assert_eq!(expired(SLOT), Expired::default());
    assert_ne!(expired(week), Expired::default(), "it would, if the slots said the same");
}

/// One shard, whose entries are ten slots apart and have these `times` in milliseconds.
fn slot_of_time(times: impl IntoIterator<Item = u64>, millis: u64) -> Result<u64, BackupError> {
    let folder = tempfile::tempdir().unwrap();
    let place = Place::at(folder.path().to_str().unwrap()).unwrap();
    let (mut tail, mut ids) = (
        Tail::at(VOLUME_AGE, Point::default()),
        (1..).map(|number| Id { run: 1, number, shard: ShardId(0) }),
    );
    for (time, index) in times.into_iter().zip(1..) {
        let entry =
            Entry::new(tail.end().digest, Epoch(1), Slot(10 * index), time_of(Slot(time)), Bytes::new());
        let mut files = tail.take(entry, &mut || ids.next().unwrap());
        files.extend((index % 4 == 0).then(|| tail.flush(&mut || ids.next().unwrap())).into_iter().flatten());
        files.iter().for_each(|(name, bytes)| place.write(&name.to_string(), bytes).unwrap());
    }
    slot_at(&mut Reader::open(place, 1)?, time_of(Slot(millis))).map(|slot| slot.0)
}

#[test]
fn a_time_means_the_last_slot_before_the_clocks_passed_it_unless_they_did_so_twice() {
    let stepped_back = || (1..=40).chain(21..=60).map(|step| 1_000 + 10 * step);
    assert_eq!(
        [1_045, 1_050, 1_195, 1_505].map(|time| slot_of_time(stepped_back(), time).unwrap()),
        [40, 50, 190, 700]
    );
    let twice = slot_of_time(stepped_back(), 1_255);
    assert!(matches!(twice, Err(BackupError::AmbiguousTime(_, Slot(259), Slot(410)))), "{twice:?}");
    for outside in [1_005, 1_600] {
        assert!(matches!(slot_of_time(stepped_back(), outside), Err(BackupError::Unrestorable { .. })));
    }
    assert_eq!(slot_of_time([10, 22, 19, 40], 20).unwrap(), 10, "jitter is no step");
}
