//! Archivers and `expire` together, over a store that may fail any call, lose its reply, leave files out of a listing, or damage a file.
//!
//! It all runs on one thread, from a seed. A writer is frozen by having the others work in the middle of one of its calls, and is killed by
//! being dropped after one has failed. `CLOCKWORK_SEEDS=100..5000` runs other seeds.

use std::cell::Cell;
use std::sync::Weak;
use std::sync::atomic::AtomicBool;

use place::Faults;

use super::mending::{Feed, flip_a_bit};
use super::*;
use crate::entry::{Entry, Span, walk};
use crate::writer::mending::Reread;

const ACTS: u64 = 400;
const MOST_FROZEN: usize = 3;

thread_local! {
    /// How many acts are under way. It stays zero on a writer's own threads, whose calls are left alone, so that a seed repeats.
    static DEPTH: Cell<usize> = const { Cell::new(0) };
}

#[derive(Debug)]
struct Store {
    world: Weak<World>,
    has_just_lied: AtomicBool,
}

impl Faults for Store {
    fn fails(&self) -> bool {
        let Some(world) = self.world.upgrade().filter(|_| DEPTH.get() > 0) else { return false };
        if DEPTH.get() <= MOST_FROZEN && world.below(40 << (2 * DEPTH.get())) < 4 {
            let acts = [1, 2, 5, 45][world.below(4)];
            (0..acts).for_each(|_| world.act());
        }
        world.below(300) == 0
    }

    /// No writer is lied to twice in a row. `hidden_files.rs` has a store that always hides the same file.
    fn omit(&self, names: &mut Vec<String>) {
        let Some(world) = self.world.upgrade().filter(|_| DEPTH.get() > 0) else { return };
        if self.has_just_lied.swap(false, Ordering::Relaxed) {
            return;
        }
        match world.below(12) {
            0 => names.clear(),
            1 => names.truncate(world.below(40)),
            2 => {
                let mut random = StdRng::seed_from_u64(world.below(usize::MAX) as u64);
                names.retain(|_| random.random());
            }
            _ => return,
        }
        self.has_just_lied.store(true, Ordering::Relaxed);
    }
}

struct World {
    /// Its `expected` is the whole feed, and its own writer meets no fault.
    rig: Mutex<Rig>,
    idle: Mutex<Vec<Writer>>,
    /// By shard, how far some writer has been told that its changes are committed. The nodes may drop those.
    confirmed: Mutex<[Slot; 2]>,
    lost: Mutex<Vec<Change>>,
    /// The files that have been damaged, in order.
    damaged: Mutex<Vec<String>>,
    acts: AtomicU64,
}

impl Reread for World {
    fn reread(
        &self,
        manifest: &Manifest,
        shard: ShardId,
        slots: Span<Slot>,
        take: &mut dyn FnMut(Vec<Change>) -> Result<()>,
    ) -> Result<bool> {
        let rig = self.rig.lock().unwrap();
        let is_same_history = rig.work().manifest.generation == manifest.generation;
        let feed = Feed(rig.expected.clone(), if is_same_history { Slot(0) } else { Slot::NEVER });
        drop(rig);
        feed.reread(manifest, shard, slots, take)
    }
}

impl World {
    fn below(&self, end: usize) -> usize {
        self.rig.lock().unwrap().random.random_range(0..end)
    }

    /// Has one writer that is not frozen do one thing.
    fn act(self: &Arc<Self>) {
        if self.acts.fetch_add(1, Ordering::Relaxed) >= ACTS {
            return;
        }
        DEPTH.set(DEPTH.get() + 1);
        let done = self.some_writer().and_then(|writer| match self.work_with(&writer) {
            Ok(()) | Err(ArchiveError::Overtaken) => Ok(writer),
            Err(error) => Err(error),
        });
        DEPTH.set(DEPTH.get() - 1);
        match done {
            Ok(writer) => self.idle.lock().unwrap().push(writer),
            // A frozen writer may miss a file that has been merged away meanwhile.
            Err(ArchiveError::Place(_) | ArchiveError::Missing(_)) => {}
            Err(ArchiveError::Starting | ArchiveError::BeyondTheEnd(_)) => {}
            Err(ArchiveError::Damaged(name, _)) if self.damaged.lock().unwrap().contains(&name) => {}
            Err(error) => panic!("{error}"),
        }
        self.check();
    }

    fn some_writer(self: &Arc<Self>) -> Result<Writer> {
        let (index, mut idle) = (self.below(3), self.idle.lock().unwrap());
        if index < idle.len() {
            return Ok(idle.remove(index));
        }
        drop(idle);
        let store = Arc::new(Store { world: Arc::downgrade(self), has_just_lied: false.into() });
        let (place, limits) =
            self.rig.lock().map(|rig| (rig.place().with_faults(store), rig.limits)).unwrap();
        Writer::open(place, CLUSTER, limits)
    }

    fn work_with(&self, writer: &Writer) -> Result<()> {
        let work = Work::new(writer, if self.below(4) == 0 { writer.head() } else { writer.refresh()? });
        match self.below(45) {
            40..44 => self.mend(writer),
            44 => {
                self.damage_a_file(self.below(usize::MAX));
                Ok(())
            }
            _ if work.manifest.repaired < work.manifest.generation => work.repair(),
            0..20 => self.archive(&work, SHARDS[self.below(2)]),
            20..26 => work.publish_next().map(drop),
            26..32 => writer.tidy(),
            32..34 => writer.close(),
            34..36 => work.sweep(),
            36..38 => writer.join(CLUSTER).and_then(|()| writer.leave()),
            38 => {
                let before =
                    work.manifest.progress().time.0.saturating_sub(self.below(3_000) as u64 * 1_000_000);
                expire(writer.place.clone(), UnixTime(before), writer.limits).map(drop)
            }
            _ => {
                self.lose(SHARDS[self.below(2)], self.below(400) as u64);
                Ok(())
            }
        }
    }

    /// Lets `shard` decide some more, and archives all that follows its track.
    fn archive(&self, work: &Work, shard: ShardId) -> Result<()> {
        let (count, before) = (self.below(4) as u32, work.manifest.tracks[shard.index()]);
        let mut rig = self.rig.lock().unwrap();
        rig.slots[shard.index()] = rig.slots[0].max(rig.slots[1]) + 50;
        let step = rig.step(shard, count);
        rig.expected.extend(step.changes);
        let is_new = |it: &&Change| it.position.shard() == shard && it.position.slot > before.slot;
        let changes = rig.expected.iter().filter(is_new).cloned().collect();
        drop(rig);
        let (Track { slot, time, .. }, mut batch) = (step.tracks[1], Batch::default());
        batch.add(Step { changes, tracks: [before, Track { slot, time, ..before }], ..step });
        let generation = work.manifest.generation;
        work.add(work.stage(batch)?)?;
        if self.rig.lock().unwrap().work().manifest.generation == generation {
            let confirmed = &mut self.confirmed.lock().unwrap()[shard.index()];
            *confirmed = slot.max(*confirmed);
        }
        Ok(())
    }

    /// It does nothing while the last one is still damaged and listed.
    fn damage_a_file(&self, which: usize) {
        let (rig, mut damaged) = (self.rig.lock().unwrap(), self.damaged.lock().unwrap());
        let manifest = rig.work().manifest;
        let files =
            Vec::from_iter(manifest.entries().filter(|it| it.level() == 0).filter_map(Entry::private_file));
        if !files.is_empty() && damaged.last().is_none_or(|last| !files.contains(&last)) {
            let file = files[which % files.len()];
            damaged.push(file.clone());
            flip_a_bit(&rig.path().join(file));
        }
    }

    /// The writer that came upon the damage may have been killed since.
    fn mend(&self, writer: &Writer) -> Result<()> {
        writer.suspect(self.damaged.lock().unwrap().last());
        writer.mend(self, false)
    }

    fn lose(&self, shard: ShardId, slots: u64) {
        let mut rig = self.rig.lock().unwrap();
        let (end, now) = (rig.work().manifest.tracks[shard.index()].slot, rig.slots);
        let kept = Slot(end.0.saturating_sub(slots));
        self.lost.lock().unwrap().extend(rig.give_up(Some(shard), kept));
        // This stands for the lineage, by which a track of the new history differs from all earlier ones.
        rig.edit(|manifest| manifest.tracks[shard.index()].unconfirmed_through.0 += 1);
        (rig.slots, self.confirmed.lock().unwrap()[shard.index()]) = (now, kept);
    }

    /// What must hold at any moment.
    fn check(&self) {
        let rig = self.rig.lock().unwrap();
        let (place, manifest) = (rig.place(), rig.work().manifest);
        for (track, &confirmed) in manifest.tracks.iter().zip(&*self.confirmed.lock().unwrap()) {
            assert!(track.slot >= confirmed, "a commit was taken for made");
        }
        for entry in walk(&place, &Vec::from_iter(manifest.entries().cloned())) {
            let entry: Entry = entry.unwrap();
            let is_there = rig.path().join(entry.staged_as.as_ref().unwrap_or(&entry.name)).exists();
            assert!(is_there || manifest.has_expired(&entry), "{entry:?} is listed, but gone");
        }
        if manifest.number.is_multiple_of(8) {
            let (lost, published) = (self.lost.lock().unwrap(), rig.files_of(published::FOLDER));
            for shard in SHARDS {
                let counts = |it: &&Change| {
                    it.position.shard() == shard && it.time >= manifest.horizon && !lost.contains(it)
                };
                let [feed, files] =
                    [&rig.expected, &published].map(|all| Vec::from_iter(all.iter().filter(counts)));
                assert!(feed.starts_with(&files), "the files of {shard:?} have a gap or a repeat");
            }
        }
    }

    /// Without further faults, the files come to have just what the feed has.
    fn check_the_end(self) {
        let writer = self.rig.lock().unwrap().another_writer();
        self.mend(&writer).and_then(|()| writer.insist(|work| work.repair())).unwrap();
        for shard in SHARDS.repeat(8) {
            self.archive(&Work::new(&writer, writer.head()), shard).unwrap();
        }
        let (mut rig, horizon) = (self.rig.into_inner().unwrap(), writer.head().horizon);
        expire(rig.place(), horizon, rig.limits).unwrap();
        rig.expected.retain(|change| change.time >= horizon);
        rig.check_closed();
    }
}

#[test]
fn no_failed_call_lost_reply_short_listing_freeze_or_kill_makes_the_files_differ_from_the_feed() {
    let seeds = std::env::var("CLOCKWORK_SEEDS").unwrap_or("0..12".into());
    let (first, end) = seeds.split_once("..").expect("CLOCKWORK_SEEDS is FIRST..END");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("to repeat it, set CLOCKWORK_SEEDS={seed}..{}", seed + 1);
        // Syncs would take most of the time, and no power is cut here.
        let folder = TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap();
        let (records, age_millis) = [(8, 60_000), (200, 0), (200, 1_500)][seed as usize % 3];
        let rig = Rig::in_folder(folder, CLUSTER, records, age_millis);
        rig.edit(|manifest| manifest.tracks = vec![Track::starting_at(Slot(1)); 2]);
        let rig = Mutex::new(Rig { random: StdRng::seed_from_u64(seed), ages: SOME_LATE, ..rig });
        let (idle, confirmed, lost, damaged, acts) = Default::default();
        let world = Arc::new(World { rig, idle, confirmed, lost, damaged, acts });
        (0..ACTS).for_each(|_| world.act());
        Arc::into_inner(world).unwrap().check_the_end();
    }
}
