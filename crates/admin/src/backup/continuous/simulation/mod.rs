//! The follower's keeper and a restore's reader under seeded faults, against a simulated cluster and a faulty place in memory.
//!
//! Shards split, accept losses and overwrite their logs. Writes fail, land late or are lost, reads are wrong, kept files are damaged, the
//! disk fills, the follower is killed, and every clock leaps, also at a cold start. Throughout, each moment that the follower has reported,
//! and that is truly younger than `--keep`, must restore to exactly the entries that the cluster committed.

mod cluster;
mod faults;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::sync::{Arc, MutexGuard};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use types::{ClusterId, Decided, Entry, HashKey, Point, Settings, ShardId, Slot};
use volumes::entries::{decode_segment, has_record_to_come};
use volumes::names::Name;
use volumes::tail::{File, Tail};

use self::cluster::{Cluster, FIRST_SHARDS, RING, SLOT};
use self::faults::{State, Weather};
use super::keeper::{Checks, Draft, Expiry, Keeper, Now};
use super::moment::Plan;
use super::reader::Reader;
use super::records::{BaseRecord, Header};
use crate::backup::{BackupError, Place};

const KEEP: Duration = Duration::from_millis(300);
const VOLUME_AGE: Duration = Duration::from_millis(40);
const LEAP: Duration = Duration::from_secs(40 * 86_400);
const HEADER: Header = Header { cluster: ClusterId(7), hash_key: HashKey::NONE, first_shards: FIRST_SHARDS };

type Done<T = ()> = Result<T, BackupError>;
/// Where each shard's log ends in a moment.
type Ends = BTreeMap<ShardId, Point>;

/// What a follower's threads have.
struct Follower {
    keeper: Rc<Keeper>,
    checks: Checks,
    expiry: Expiry,
    began: Duration,
    tails: BTreeMap<ShardId, Tail>,
    /// The files on their way, each with whether it has arrived.
    queues: BTreeMap<ShardId, VecDeque<(File, bool)>>,
}

#[derive(Debug, Default)]
struct Counts {
    gaps: usize,
    kills: usize,
    expiries: usize,
    children: usize,
    restores: usize,
}

struct World {
    random: Xoshiro256PlusPlus,
    cluster: Cluster,
    /// The place as it truly is.
    place: Place,
    weather: Arc<Weather>,
    follower: Follower,
    promised: BTreeMap<Slot, Ends>,
    /// Some kept file has been damaged, and whether this follower has had the chance to find all such.
    is_damaged: bool,
    has_scrubbed: bool,
    /// Where a shard has two histories, a file that is late or damaged decides which a slot stands for.
    may_change_history: bool,
    counts: Counts,
}

impl Follower {
    fn start(place: &Place, weather: &Arc<Weather>, began: Duration) -> Done<Self> {
        let keeper = Rc::new(Keeper::begin(place.clone().with_faults(weather.clone()), HEADER, SLOT)?);
        let (checks, tails, queues) = Default::default();
        Ok(Self { keeper, checks, expiry: Expiry::keeping(KEEP), began, tails, queues })
    }
}

impl World {
    fn new(seed: u64) -> Self {
        let (place, weather) = (Place::in_memory(), Arc::default());
        HEADER.create_in(&place).unwrap();
        Self {
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            cluster: Cluster::new(),
            follower: Follower::start(&place, &weather, Duration::ZERO).unwrap(),
            place,
            weather,
            promised: BTreeMap::new(),
            is_damaged: false,
            has_scrubbed: false,
            may_change_history: false,
            counts: Counts::default(),
        }
    }

    fn weather(&self) -> MutexGuard<'_, State> {
        self.weather.0.lock().unwrap()
    }

    fn next_turn(&mut self) {
        let turn = self.random.random();
        let mut weather = self.weather();
        (weather.turn, weather.misread) = (turn, BTreeSet::new());
    }

    /// Does `work` until the place lets it, or the follower is dead. Somebody makes room in the end.
    fn insist<T>(&mut self, work: impl Fn() -> Done<T>) -> Done<T> {
        loop {
            self.next_turn();
            match work() {
                Err(error) if error.may_pass() && !self.weather().is_dead => self.weather().is_full = false,
                done => return done,
            }
        }
    }

    fn restart(&mut self) {
        for ((name, bytes), _) in std::mem::take(&mut self.follower.queues).into_values().flat_map(|queue| {
            let under_way = queue.iter().take_while(|it| matches!(it.0.0, Name::Segment(_))).count();
            queue.into_iter().take(under_way)
        }) {
            if self.random.random_bool(0.5) {
                self.place.write(&name.to_string(), &bytes).unwrap();
            }
        }
        (self.counts.kills, self.has_scrubbed) = (self.counts.kills + 1, false);
        self.follower = loop {
            self.next_turn();
            self.weather().is_dead = false;
            if let Ok(follower) = Follower::start(&self.place, &self.weather, self.cluster.now) {
                break follower;
            }
        };
    }

    fn follow(&mut self, shard: ShardId, flushes: bool) -> Done {
        let keeper = self.follower.keeper.clone();
        let (survey, mut files) = (keeper.survey(), Vec::new());
        if survey.shards().all(|(known, _)| known != shard) {
            return Ok(());
        }
        let new_id = &mut || keeper.new_id(shard);
        let is_idle = self.follower.queues.get(&shard).is_none_or(VecDeque::is_empty);
        let has_hole =
            is_idle && survey.tip(shard).is_some_and(|it| it.volume.run == keeper.run && it.is_cut_off());
        let afresh = Tail::at(VOLUME_AGE, self.cluster.checkpoint(shard).0.image.applied);
        let mut tail = match self.follower.tails.remove(&shard) {
            Some(tail) if !has_hole => tail,
            old => {
                files.extend(old.into_iter().flat_map(|mut old| old.flush(new_id)));
                let resumed = self.insist(|| keeper.resume(shard, VOLUME_AGE))?;
                resumed.unwrap_or(Tail::at(VOLUME_AGE, afresh.end()))
            }
        };
        if self.cluster.entries_after(shard, tail.end()).is_none() {
            files.extend(std::mem::replace(&mut tail, afresh).flush(new_id));
            self.counts.gaps += 1;
        }
        for entry in self.cluster.entries_after(shard, tail.end()).expect("a log goes on from its checkpoint")
        {
            files.extend(tail.take(entry, new_id));
        }
        if flushes {
            files.extend(tail.flush(new_id));
        }
        self.follower.tails.insert(shard, tail);
        self.follower.queues.entry(shard).or_default().extend(files.into_iter().map(|file| (file, false)));
        Ok(())
    }

    /// Segments are on their way together, and the catalog learns of them in order.
    fn settle(&mut self, shard: ShardId) {
        let (keeper, queue) = (&self.follower.keeper, self.follower.queues.entry(shard).or_default());
        loop {
            let together = queue.iter().take_while(|it| matches!(it.0.0, Name::Segment(_))).count().max(1);
            for ((name, bytes), has_arrived) in queue.iter_mut().take(together) {
                *has_arrived = *has_arrived || keeper.write(&name.to_string(), bytes).is_ok();
            }
            let arrived = queue.iter().take_while(|it| it.1).count();
            queue.drain(..arrived).for_each(|((name, _), _)| keeper.catalog().add(name));
            if arrived < together {
                return;
            }
        }
    }

    fn copy_base(&mut self, shard: ShardId) -> Done {
        let (keeper, (checkpoint, parts)) = (self.follower.keeper.clone(), self.cluster.checkpoint(shard));
        let survey = keeper.survey();
        let need = survey
            .need_for_base(shard)
            .filter(|_| survey.tip(shard).is_some_and(|it| it.volume.run == keeper.run));
        if need.is_none_or(|need| checkpoint.image.applied.slot < need.not_before) {
            return Ok(());
        }
        let draft = self.insist(|| Draft::begin(&keeper, shard))?;
        while let lacking @ [_, ..] = &self.insist(|| draft.lacking(&checkpoint))?[..] {
            lacking.iter().try_for_each(|part| self.insist(|| draft.put(&parts[part])))?;
        }
        if self.random.random_bool(0.3) {
            _ = self.expire();
        }
        match self.insist(|| draft.seal(&checkpoint, Settings::default(), false))? {
            Poll::Ready(Some((base, file))) => self.insist(|| draft.finish(base, &file)),
            _ => Ok(()),
        }
    }

    fn expire(&mut self) -> Done {
        let Follower { keeper, expiry, began, .. } = &mut self.follower;
        let before = keeper.catalog().bases.len();
        let done = expiry.run(keeper, Now { wall: self.cluster.wall(), running: self.cluster.now - *began });
        self.counts.expiries += before - keeper.catalog().bases.len();
        self.check();
        done
    }

    fn look(&mut self) -> Done {
        self.follower.checks.look(&self.follower.keeper, self.cluster.wall())
    }

    fn scrub(&mut self) -> Done {
        let Follower { keeper, checks, .. } = &mut self.follower;
        checks.begin_scrub(keeper);
        while checks.is_scrubbing() {
            checks.scrub(keeper)?;
        }
        self.look()?;
        self.has_scrubbed = true;
        Ok(())
    }

    /// What is reported is promised from then on.
    fn publish(&mut self) -> Done {
        self.follower.keeper.publish()?;
        let Some(slot) = self.follower.keeper.reported().map(|it| it.slot).filter(|&it| self.is_kept(it))
        else {
            return Ok(());
        };
        let reader = &mut self.reader();
        let first = *self.follower.keeper.survey().moments().last().unwrap().start();
        let earlier = self.cluster.times.range(first..=slot).rev().take(20).choose(&mut self.random);
        for slot in
            Vec::from_iter(earlier.map(|it| *it.0).filter(|&it| self.is_kept(it)).into_iter().chain([slot]))
        {
            match self.restore(reader, slot) {
                Ok(ends) => _ = self.promised.entry(slot).or_insert(ends),
                Err(error) => assert!(self.is_damaged && !self.has_scrubbed, "{slot} was reported: {error}"),
            }
        }
        Ok(())
    }

    /// The moments that it costs then and there are no longer promised. The follower must not lose another by it.
    fn damage(&mut self, name: &str, is_removed: bool) {
        let done = if is_removed { self.place.remove(name) } else { self.place.write(name, &"rot".into()) };
        done.unwrap();
        (self.is_damaged, self.has_scrubbed) = (true, false);
        let (reader, mut promised) = (self.reader(), std::mem::take(&mut self.promised));
        promised.retain(|&slot, _| self.restore(&mut reader.clone(), slot).is_ok());
        self.promised = promised;
    }

    fn files(&self, folder: &str) -> Vec<String> {
        self.place.list(folder).unwrap()
    }

    fn land_late(&mut self) {
        let count = self.weather().late.len();
        let Some(index) = (0..count).choose(&mut self.random) else { return };
        let (name, bytes) = self.weather().late.swap_remove(index);
        bytes.map_or_else(|| self.place.remove(&name), |bytes| self.place.write(&name, &bytes)).unwrap();
    }

    fn is_kept(&self, slot: Slot) -> bool {
        let time = self.cluster.times.range(..=slot).next_back();
        time.is_some_and(|(_, &time)| time + KEEP > self.cluster.now)
    }

    fn reader(&self) -> Reader {
        Reader::open(self.place.clone(), FIRST_SHARDS).unwrap()
    }

    /// Reads a moment as a restore does, and compares it with what the cluster committed.
    fn restore(&self, reader: &mut Reader, slot: Slot) -> Done<Ends> {
        let splits = self.cluster.shards.values().flat_map(|it| &it.splits).filter(|it| it.cut < slot);
        let existing = BTreeSet::from_iter((0..FIRST_SHARDS).map(ShardId).chain(splits.map(|it| it.child)));
        let end_of = |shard, Plan { files, shelf, .. }| {
            shelf.read_all(&files.checkpoint.parts).collect::<Done<Vec<Bytes>>>()?;
            let segments = shelf.read_all(&files.segments).collect::<Done<Vec<_>>>()?;
            let entries = Vec::from_iter(segments.iter().flat_map(|file| decode_segment(file).unwrap()));
            let mut end = files.checkpoint.image.applied;
            for entry in &entries {
                let before = Some(std::mem::replace(&mut end, entry.point));
                assert_eq!(
                    self.cluster.committed[&end], before,
                    "the log has a hole, or joins two histories"
                );
            }
            let mut next = self.cluster.committed.iter().filter(|(_, before)| **before == Some(end));
            assert!(end == files.end && end.slot <= slot);
            assert!(end.slot == slot || next.any(|(it, _)| it.slot > slot), "the log ends too early");
            let records =
                entries.iter().flat_map(Entry::recorded).chain(Decided::decode(&files.last_records));
            let is_own = |it: &&Entry| it.scope().unwrap().shard == shard;
            let last_result = entries.iter().filter(is_own).rfind(|it| has_record_to_come(it));
            assert!(
                last_result.map(|it| it.point.slot) <= records.map(|it| it.slot).max(),
                "a result lacks its record"
            );
            Ok((shard, end))
        };
        let read = |&shard: &ShardId| reader.with_plan(shard, slot, Slot::NEVER, |plan| end_of(shard, plan));
        let ends = existing.iter().map(read).collect::<Done<_>>()?;
        assert_eq!(reader.survey().shards_in(slot), existing, "the shards of slot {slot}");
        Ok(ends)
    }

    /// The invariant. The files' names must offer every promised moment, and the oldest, the latest and some others are read.
    fn check(&mut self) {
        let mut promised = std::mem::take(&mut self.promised);
        promised.retain(|&slot, _| self.is_kept(slot));
        let reader = &mut self.reader();
        let moments = reader.survey().moments();
        for (index, (&slot, ends)) in promised.iter().enumerate() {
            assert!(moments.iter().any(|it| it.contains(&slot)), "{slot} has gone");
            if index == 0 || index + 1 == promised.len() || self.random.random_bool(0.2) {
                let found =
                    self.restore(reader, slot).unwrap_or_else(|error| panic!("{slot} has gone: {error}"));
                assert!(self.may_change_history || found == *ends, "slot {slot} has changed");
                self.counts.restores += 1;
            }
        }
        self.promised = promised;
    }

    fn leap(&mut self, direction: i64) {
        self.cluster.wall_ahead_nanos = direction * LEAP.as_nanos() as i64;
    }

    /// The new slots are taken from the false date, and the follower's clock begins at that too.
    fn start_cold_with_clocks_ahead(&mut self) {
        self.leap(1);
        self.cluster.slot.0 += LEAP.as_millis() as u64;
        self.restart();
    }

    fn step(&mut self) {
        self.next_turn();
        let shard = ShardId(self.random.random_range(0..self.cluster.shards.len() as u16));
        let (is_rough, [one, other]) = ({ self.weather().is_rough }, self.random.random::<[bool; 2]>());
        let mut done = Ok(());
        match self.random.random_range(0..1_000) {
            0..4 if self.cluster.shards.len() < 5 => self.cluster.split(shard),
            4..8 => {
                self.may_change_history |= is_rough;
                self.cluster.lose(shard, self.random.random_range(1..10));
            }
            8..18 => self.restart(),
            18..21 => (0..RING).for_each(|_| self.cluster.commit(shard, true, one)),
            21..22 => self.start_cold_with_clocks_ahead(),
            22..24 => self.leap(if one { 1 } else { -1 }),
            24..40 => self.leap(0),
            40..43 if is_rough => {
                let folder = if other { "parts" } else { "log" };
                let name = self.files(folder).into_iter().choose(&mut self.random);
                name.into_iter().for_each(|name| self.damage(&name, one));
            }
            43..48 => self.weather().is_full = is_rough,
            48..60 => self.land_late(),
            60..85 => done = self.expire(),
            85..105 => done = self.follower.keeper.close_volumes(),
            105..130 => done = self.look(),
            130..136 => done = self.scrub(),
            136..176 => done = self.publish(),
            176..190 => self.check(),
            190..280 => done = self.copy_base(shard),
            280..430 => self.settle(shard),
            430..680 => done = self.follow(shard, one),
            680..760 => done = self.round(),
            choice => self.cluster.commit(shard, choice % 10 < 7, one),
        }
        done.or_else(|error| if error.may_pass() { Ok(()) } else { Err(error) }).unwrap();
        if self.weather().is_dead {
            self.restart();
        }
    }

    /// Every thread gets a turn, so that the backup advances and old moments expire.
    fn round(&mut self) -> Done {
        for shard in Vec::from_iter(self.cluster.shards.keys().copied()) {
            self.cluster.commit(shard, false, true);
            self.follow(shard, true)?;
            self.settle(shard);
            self.copy_base(shard)?;
        }
        if self.random.random_bool(0.2) {
            self.look()?;
            self.publish()?;
            self.expire()?;
            self.follower.keeper.close_volumes()?;
        }
        Ok(())
    }

    /// So many rounds of a follower that meets no fault.
    fn run_calmly(&mut self, rounds: usize) {
        (0..rounds).for_each(|_| self.round().unwrap());
    }

    /// Without faults the backup catches up, whatever has come before.
    fn calm_down(&mut self) {
        let began = self.cluster.slot;
        *self.weather() = State::default();
        self.leap(0);
        self.scrub().unwrap();
        self.run_calmly(30);
        self.publish().unwrap();
        self.check();
        assert!(self.follower.keeper.reported().unwrap().slot > began, "it does not catch up");
    }

    /// The file of the first shard's part that never changes.
    fn lasting_part(&self) -> String {
        let name = format!("/s0-{}", self.cluster.checkpoint(ShardId(0)).0.parts[0]);
        self.files("parts").into_iter().find(|it| it.ends_with(&name)).unwrap()
    }

    fn oldest_moment(&self) -> Slot {
        *self.reader().survey().moments()[0].start()
    }
}

/// One thread makes the follower's parallel calls, so that a kill among them repeats.
fn on_one_thread(test: impl FnOnce() + Send) {
    rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap().install(test);
}

#[test]
fn every_reported_moment_has_exactly_its_entries_and_stays_until_it_is_too_old() {
    let seeds = std::env::var("CLOCKWORK_BACKUP_SEEDS").map_or(24, |it| it.parse().unwrap());
    on_one_thread(|| {
        let mut counts = Counts::default();
        for seed in 0..seeds {
            println!("seed {seed}");
            let mut world = World { counts, ..World::new(seed) };
            world.weather().is_rough = seed % 4 != 0;
            (0..1_200).for_each(|_| world.step());
            world.calm_down();
            counts =
                Counts { children: world.counts.children + world.cluster.shards.len() - 2, ..world.counts };
        }
        let Counts { gaps, kills, expiries, children, restores } = counts;
        println!("{counts:?}");
        assert!([gaps, kills, expiries, children, restores].iter().all(|&it| it > 0), "{counts:?}");
    });
}

/// A world whose first bases have expired.
fn aged() -> World {
    let mut world = World::new(0);
    world.run_calmly(150);
    assert!(world.counts.expiries > 0);
    world
}

#[test]
fn a_split_leaves_no_gap_although_the_child_has_no_base() {
    let mut world = World::new(0);
    world.calm_down();
    let before = world.reader().survey().moments();
    world.cluster.split(ShardId(1));
    for shard in [0, 1, 2].map(ShardId) {
        world.cluster.commit(shard, false, true);
        world.follow(shard, true).unwrap();
        world.settle(shard);
    }
    world.publish().unwrap();
    let survey = world.reader().survey();
    let latest = survey.latest_by(Slot::NEVER).unwrap();
    assert_eq!((survey.moments(), survey.shards_in(latest).len()), (vec![*before[0].start()..=latest], 3));

    world.place.remove(&Name::Split(survey.splits[0]).to_string()).unwrap();
    let without = world.reader().with_plan(ShardId(1), latest, Slot::NEVER, |_| Ok(()));
    assert!(without.unwrap_err().to_string().contains("index/split-"), "no moment lacks a shard in silence");
}

#[test]
fn an_attempt_that_lands_late_takes_no_part_from_a_kept_base() {
    let mut world = aged();
    let first_part = &world.lasting_part();
    let attempt = format!("index/attempt-{}", first_part.split('/').nth(1).unwrap());
    assert!(
        world.files("index").iter().all(|it| !it.starts_with(&(attempt.replace("attempt", "base") + "-")))
    );
    world.place.write(&attempt, &"\n".into()).unwrap();
    world.restart();
    world.expire().unwrap();
    assert!(!world.files("index").contains(&attempt) && world.files("parts").contains(first_part));
}

#[test]
fn a_damaged_part_is_not_inherited_and_the_next_base_mends_it() {
    let mut world = aged();
    let (oldest, promised) = (world.lasting_part(), world.promised.clone());
    world.damage(&oldest, false);
    assert!(world.promised.is_empty(), "every base has that part");
    world.run_calmly(40);
    world.promised = promised;
    world.check();
    assert!(!world.promised.is_empty());
}

#[test]
fn a_base_stays_for_as_long_as_those_that_would_take_over_are_damaged() {
    let mut world = aged();
    let bases = Vec::from_iter(world.follower.keeper.catalog().bases_of(ShardId(0)));
    let record = |base| BaseRecord::read_from(&world.place, base).unwrap();
    let own_parts = Vec::from_iter(bases[1..].iter().flat_map(|&base| record(base).files().last()));
    own_parts.iter().for_each(|part| world.damage(part, false));
    assert!(!own_parts.is_empty() && !world.promised.is_empty());
    world.run_calmly(100);
    assert!(!world.files("index").contains(&Name::Base(bases[0]).to_string()), "it goes in the end");
}

#[test]
fn a_false_date_neither_expires_a_young_moment_nor_keeps_an_old_one() {
    let faults: [fn(&mut World); 3] =
        [|it| it.leap(1), |it| it.leap(-1), World::start_cold_with_clocks_ahead];
    for fault in faults {
        let mut world = aged();
        fault(&mut world);
        world.run_calmly(40);
        let end_of_leap = world.cluster.slot;
        world.leap(0);
        world.run_calmly(200);
        assert!(world.oldest_moment() > end_of_leap);
    }
}

#[test]
fn a_backup_whose_files_are_gone_is_not_reported_and_begins_again() {
    let mut world = aged();
    world.promised.clear();
    let all = ["index", "log", "parts"].map(|folder| world.files(folder)).concat();
    all.iter().map(String::as_str).chain(["continuous"]).for_each(|name| world.place.remove(name).unwrap());
    world.look().and(world.publish()).unwrap();
    assert_eq!(world.follower.keeper.reported().unwrap().slot, Slot(0));
    world.calm_down();
    assert!(world.follower.keeper.reported().unwrap().last_gap.is_some());
    assert_eq!(Header::read_from(&world.place).unwrap(), Some(HEADER));
}

#[test]
fn a_follower_that_was_killed_at_a_volumes_first_segment_fetches_that_again() {
    let (mut world, shard) = (aged(), ShardId(0));
    world.restart();
    for _ in 0..3 {
        world.cluster.commit(shard, false, true);
        world.follow(shard, true).unwrap();
    }
    world.follower.queues.get_mut(&shard).unwrap().remove(1);
    world.settle(shard);
    world.restart();
    world.calm_down();
    assert_eq!(world.reader().survey().moments().len(), 1);
}
