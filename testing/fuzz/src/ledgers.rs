//! Entries into a ledger, and checkpoints into its loader.

use std::collections::BTreeMap;
use std::time::Duration;

use arbitrary::Arbitrary;
use ledger::{Image, Ledger, LoadError, Loader, Memory, PartKey, SnapshotStep};
use types::{
    AccountId, Entry, Epoch, Kind, Position, ReplicaId, Request, RequestId, Requests, Results, ShardId,
};

use crate::cluster::{HASH_KEY, START, settings};
use crate::edit::{Edge, Edit, edited, edited_message};

const SHARD: ShardId = ShardId(0);
const PART_BYTES: usize = 256;

/// One entry, and edits to its body.
#[derive(Arbitrary, Debug)]
pub struct Slot {
    millis_later: u8,
    sequencer: u8,
    commands: Vec<Command>,
    edits: Vec<Edit>,
}

impl Slot {
    /// Whether a replica could have merged it.
    pub fn is_honest(&self) -> bool {
        self.edits.is_empty() && usize::from(self.sequencer) < types::Grid::MAX_REPLICAS
    }
}

/// Requests from a small world, so that they meet each other's accounts and IDs.
#[derive(Arbitrary, Debug)]
struct Command {
    kind: u8,
    account: u8,
    id: u8,
    id_millis: i8,
    amount: Edge,
    limit: Edge,
    payload_bytes: u8,
    /// This many more follow, each for the next account.
    more: u8,
}

impl Command {
    /// A request about a hold names the `hold` that was asked for last.
    fn encode(&self, now_millis: u64, hold: &mut RequestId, out: &mut Vec<u8>) {
        let mut payload = self.limit.value().to_le_bytes().to_vec();
        payload.resize(self.payload_bytes.into(), self.id);
        let kind = Kind(self.kind % 26);
        match (kind, self.payload_bytes % 4) {
            (_, 0) => {}
            (Kind::PLACE_HOLD | Kind::PLACE_HOLD_UP_TO | Kind::SET_DAILY_CAP, _) => {
                payload = u32::from(self.payload_bytes).to_le_bytes().into();
            }
            (Kind::INCREASE_HOLD | Kind::CAPTURE | Kind::RELEASE | Kind::CLOSE_HOLD, _) => {
                payload = hold.0.to_le_bytes().into()
            }
            _ => {}
        }
        let id = RequestId::new(now_millis.wrapping_add_signed(self.id_millis.into()), self.id.into());
        if matches!(kind, Kind::PLACE_HOLD | Kind::PLACE_HOLD_UP_TO) {
            *hold = id;
        }
        for account in (0..=self.more % 64).map(|step| AccountId(self.account.wrapping_add(step).into())) {
            let amount = self.amount.value();
            Request { kind, id, account, amount, payload: &payload }.encode(out);
        }
    }
}

/// A ledger and its latest checkpoint.
struct Shard {
    ledger: Ledger,
    image: Image,
    parts: BTreeMap<PartKey, Vec<u8>>,
}

impl Shard {
    fn new() -> Self {
        let ledger =
            Ledger::new(SHARD, &settings(1), HASH_KEY, &Memory::default()).expect("the budgets are small");
        Self { ledger, image: Image::empty(), parts: BTreeMap::new() }
    }

    fn take_checkpoint(&mut self) {
        self.ledger.begin_snapshot(PART_BYTES);
        self.finish_checkpoint();
    }

    /// Takes a checkpoint while `entry` is applied speculatively, and then undoes the entry.
    fn take_checkpoint_before(&mut self, entry: &Entry) {
        self.ledger.begin_snapshot(PART_BYTES);
        self.ledger.apply_speculatively(entry, |_, _| {});
        self.finish_checkpoint();
        self.ledger.undo_after(self.ledger.applied().slot);
    }

    fn finish_checkpoint(&mut self) {
        loop {
            match self.ledger.poll_snapshot() {
                SnapshotStep::Damaged(damage) => panic!("{damage}"),
                SnapshotStep::Working => {}
                SnapshotStep::Part(part) => _ = self.parts.insert(part.key, part.bytes),
                SnapshotStep::Done(image) => return self.image = image,
            }
        }
    }

    fn load(&self) -> Result<Ledger, LoadError> {
        let mut loader = Loader::new(SHARD, &settings(1), HASH_KEY, &Memory::default(), &self.image)?;
        for key in &self.image.parts {
            loader.add(*key, self.parts.get(key).map_or(&[], Vec::as_slice))?;
        }
        loader.finish()
    }
}

pub fn log(slots: &[Slot]) -> impl Iterator<Item = Entry> {
    slots.iter().scan((types::Point::default(), START, RequestId::default()), |(end, time, hold), slot| {
        *time = *time + Duration::from_millis(slot.millis_later.into());
        let (mut commands, mut body) = (Vec::new(), Vec::new());
        slot.commands.iter().for_each(|command| command.encode(time.millis(), hold, &mut commands));
        Entry::push_frame(&mut body, ReplicaId(slot.sequencer).as_replica(), &commands);
        let entry =
            Entry::new(end.digest, Epoch(1), end.slot.next(), *time, edited(&body, &slot.edits).into());
        *end = entry.point;
        Some(entry)
    })
}

/// Applies an entry, checks that each command got one result, and returns the results.
fn apply(ledger: &mut Ledger, entry: &Entry) -> Vec<u8> {
    let (mut frames, mut all) = (entry.frames(), Vec::new());
    ledger.apply(entry, |sequencer, bytes| {
        let (_, commands) = frames.next().expect("results are for a frame");
        let mut results = Results::new(Position::new(entry.point.slot, SHARD, sequencer, 0), bytes);
        assert_eq!(std::iter::from_fn(|| results.take().ok()).count(), Requests::new(commands).count());
        all.extend_from_slice(bytes);
    });
    all
}

/// Any body can be applied. A replica that loaded a checkpoint before each entry gives the same results, and so does
/// one that had applied the entry once already and undone it.
pub fn entries(slots: Vec<Slot>) {
    demand_agreement(log(&slots));
}

pub fn demand_agreement(log: impl Iterator<Item = Entry>) {
    let (mut steady, mut restarted, mut undoing) = (Shard::new(), Shard::new(), Shard::new());
    for entry in log {
        undoing.take_checkpoint_before(&entry);
        for ledger in [&undoing.ledger, &undoing.load().expect("an honest checkpoint loads")] {
            assert_eq!(ledger.state_digest(), steady.ledger.state_digest());
        }
        let results = apply(&mut steady.ledger, &entry);
        assert_eq!(apply(&mut restarted.ledger, &entry), results);
        assert_eq!(apply(&mut undoing.ledger, &entry), results);
        restarted.take_checkpoint();
        restarted.ledger = restarted.load().expect("an honest checkpoint loads");
        assert_eq!(restarted.ledger.state_digest(), steady.ledger.state_digest());
    }
}

#[derive(Arbitrary, Debug)]
pub struct Forgery {
    image: Vec<Edit>,
    parts: Vec<(u8, Vec<Edit>)>,
    history: Vec<Slot>,
}

/// A checkpoint that was edited is refused, or else is the state that its digest promises.
pub fn checkpoint(forgery: Forgery) {
    load_forged(log(&forgery.history), &forgery.image, &forgery.parts);
}

pub fn load_forged(log: impl Iterator<Item = Entry>, image: &[Edit], parts: &[(u8, Vec<Edit>)]) {
    let mut shard = Shard::new();
    for entry in log {
        apply(&mut shard.ledger, &entry);
        shard.take_checkpoint();
    }
    for (which, edits) in parts {
        if let Some(key) = shard.image.parts.get(usize::from(*which) % shard.image.parts.len().max(1)) {
            shard.parts.insert(*key, edited(&shard.parts[key], edits));
        }
    }
    let Some(image) = edited_message(&shard.image, image) else { return };
    shard.image = image;
    let Ok(loaded) = shard.load() else { return };
    assert_eq!(loaded.state_digest(), shard.image.digest);
    shard.ledger = loaded;
    shard.take_checkpoint();
    shard.load().expect("a ledger that loaded can be saved and loaded again");
}
