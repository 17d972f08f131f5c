//! A ledger with a log to feed it and a shelf for its checkpoints.

use std::collections::BTreeMap;

use clockwork_ledger::{Image, Ledger, LoadError, Loader, Memory, PartKey, SnapshotStep};
use types::feed::{Block, Change};
use types::{
    AccountHash, AccountId, Annotations, Buckets, Clocks, Currency, Entry, Epoch, HashKey, Instruction, Kind,
    Late, Outcome, Point, Position, ReplicaId, Request, RequestId, Requests, Results, RulesVersion, Scope,
    Settings, ShardId, Split, UnixTime,
};

pub const SHARD: ShardId = ShardId(3);
pub const HASH_KEY: HashKey = HashKey::new([1; 16]);
pub const START_MILLIS: u64 = 1_800_000_000_000;

/// A request that owns its payload.
#[derive(Clone, Debug)]
pub struct Ask {
    pub kind: Kind,
    pub account: u64,
    pub id: RequestId,
    pub amount: u64,
    pub payload: Vec<u8>,
}

impl Ask {
    pub fn new(kind: Kind, account: u64, id: RequestId, amount: u64) -> Self {
        Self { kind, account, id, amount, payload: Vec::new() }
    }

    pub fn open(account: u64, id: RequestId, balance: i64, limit: i64, profile: &[u8]) -> Self {
        Self::new(Kind::OPEN, account, id, balance as u64).with(&[&limit.to_le_bytes(), profile].concat())
    }

    pub fn instruct(account: u64, id: RequestId, instruction: Instruction) -> Self {
        instruction.request(AccountId(account), id, &mut [0; 16]).into()
    }

    pub fn request(&self) -> Request<'_> {
        let &Self { kind, account, id, amount, ref payload } = self;
        Request { kind, id, account: AccountId(account), amount, payload }
    }

    pub fn instruction(&self) -> Option<Instruction> {
        Instruction::parse(&self.request())
    }

    /// Zero names no currency.
    pub fn annotated(&self, currency: u16, is_card_blocked: bool) -> Self {
        let annotations =
            Annotations { currency: Currency::new(currency), is_card_blocked, ..Annotations::default() };
        self.request().annotate(&annotations, &mut Vec::new()).into()
    }

    pub fn late(&self, late: Late) -> Self {
        late.wrap(self.request(), &mut Vec::new()).into()
    }

    pub fn with(self, payload: &[u8]) -> Self {
        Self { payload: payload.to_vec(), ..self }
    }
}

impl From<Request<'_>> for Ask {
    fn from(Request { kind, id, account, amount, payload }: Request) -> Self {
        Self::new(kind, account.0, id, amount).with(payload)
    }
}

/// An answer that owns its payload.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reply {
    pub outcome: Outcome,
    pub position: Position,
    pub balance: i64,
    pub payload: Vec<u8>,
}

impl Reply {
    pub fn amount(&self) -> Option<u64> {
        self.payload.first_chunk().copied().map(u64::from_le_bytes)
    }
}

/// One replica of a shard.
pub struct Shard {
    pub id: ShardId,
    pub ledger: Ledger,
    pub settings: Settings,
    pub now_millis: u64,
    pub epoch: Epoch,
    pub rules: RulesVersion,
    /// What its next entries end with.
    pub scope: Option<Scope>,
    /// And these. With them, `now_millis` is only the time of the slot.
    pub clocks: Option<Clocks>,
    /// The last finished snapshot, and exactly the parts that it lists.
    pub image: Image,
    pub parts: BTreeMap<PartKey, Vec<u8>>,
    /// The parts of the running snapshot.
    pub emitted: BTreeMap<PartKey, Vec<u8>>,
    pub ids_made: u128,
}

impl Shard {
    pub fn new(settings: Settings) -> Self {
        Self {
            id: SHARD,
            ledger: Ledger::new(SHARD, &settings, HASH_KEY, &Memory::default()).unwrap(),
            settings,
            now_millis: START_MILLIS,
            epoch: Epoch(1),
            rules: RulesVersion::CURRENT,
            scope: None,
            clocks: None,
            image: Image::empty(),
            parts: BTreeMap::new(),
            emitted: BTreeMap::new(),
            ids_made: 0,
        }
    }

    pub fn buckets(&self) -> Buckets {
        self.scope.as_ref().map_or(Buckets::ALL, |scope| scope.buckets)
    }

    pub fn has(&self, account: u64) -> bool {
        self.buckets().contains(AccountHash::of(&HASH_KEY, AccountId(account)).bucket())
    }

    /// Cuts the log here, and goes on as the `child` or else as its parent.
    pub fn split(&mut self, child: ShardId, is_child: bool) {
        let (mut buckets, mut splits) =
            (self.buckets(), self.scope.take().map_or(Vec::new(), |it| it.splits));
        let first_bucket = buckets.middle().unwrap();
        splits.push(Split { parent: self.id, child, first_bucket, cut: self.ledger.applied().slot });
        if is_child {
            (self.id, buckets.first) = (child, first_bucket);
        } else {
            buckets.end = first_bucket;
        }
        (self.scope, self.epoch) = (Some(Scope::new(self.id, buckets, splits)), Epoch(self.epoch.0 + 1));
    }

    pub fn new_id(&mut self) -> RequestId {
        self.ids_made += 1;
        RequestId::new(self.now_millis, self.ids_made)
    }

    /// Applies one slot with a frame from each of the first sequencers.
    pub fn apply_frames(&mut self, frames: &[&[Ask]]) -> Vec<Reply> {
        let entry = self.entry_after(self.ledger.applied(), frames);
        self.replies_to(&entry, |ledger, results| ledger.apply(&entry, results))
    }

    pub fn apply_speculatively(&mut self, entry: &Entry) -> Vec<Reply> {
        self.replies_to(entry, |ledger, results| ledger.apply_speculatively(entry, results))
    }

    pub fn entry_after(&self, last: Point, frames: &[&[Ask]]) -> Entry {
        let mut body = Vec::new();
        for (sequencer, asks) in frames.iter().enumerate() {
            let mut commands = Vec::new();
            asks.iter().for_each(|ask| ask.request().encode(&mut commands));
            Entry::push_frame(&mut body, ReplicaId(sequencer as u8), &commands);
        }
        self.scope.iter().for_each(|scope| Entry::push_scope(&mut body, scope));
        self.clocks.iter().for_each(|clocks| Entry::push_clocks(&mut body, clocks));
        Entry::under(
            self.rules,
            last.digest,
            self.epoch,
            last.slot.next(),
            UnixTime(self.now_millis * 1_000_000),
            body.into(),
        )
    }

    pub fn replies_to(
        &mut self,
        entry: &Entry,
        apply: impl FnOnce(&mut Ledger, &mut dyn FnMut(ReplicaId, &[u8])),
    ) -> Vec<Reply> {
        let (mut frames, mut replies) = (entry.frames(), Vec::new());
        apply(&mut self.ledger, &mut |sequencer, bytes| {
            let mut results = Results::new(Position::new(entry.point.slot, self.id, sequencer, 0), bytes);
            for request in Requests::new(frames.next().unwrap().1) {
                let types::Answer { outcome, position, balance, payload } = results.take().unwrap();
                // Admission goes by these two, without asking a ledger.
                assert!(request.encoded_len() + payload.len() <= request.cost() * Request::HEAD_BYTES);
                assert!(
                    request.is_valid_under(entry.rules) || outcome == Outcome::INVALID,
                    "{request:?} got {outcome}"
                );
                replies.push(Reply { outcome, position, balance, payload: payload.to_vec() });
            }
            assert!(results.take().is_err(), "there is one result for each command");
        });
        replies
    }

    pub fn ask(&mut self, ask: &Ask) -> Reply {
        self.apply_frames(&[std::slice::from_ref(ask)]).remove(0)
    }

    /// The outcome and the balance.
    pub fn send(&mut self, kind: Kind, account: u64, id: RequestId, amount: u64) -> (Outcome, i64) {
        let reply = self.ask(&Ask::new(kind, account, id, amount));
        (reply.outcome, reply.balance)
    }

    pub fn send_new(&mut self, kind: Kind, account: u64, amount: u64) -> (Outcome, i64) {
        let id = self.new_id();
        self.send(kind, account, id, amount)
    }

    pub fn open(&mut self, account: u64, balance: i64, limit: i64, profile: &[u8]) -> Outcome {
        let id = self.new_id();
        self.ask(&Ask::open(account, id, balance, limit, profile)).outcome
    }

    pub fn write_profile(&mut self, account: u64, profile: &[u8]) -> Outcome {
        let id = self.new_id();
        self.ask(&Ask::new(Kind::WRITE_PROFILE, account, id, 0).with(profile)).outcome
    }

    pub fn read_profile(&mut self, account: u64) -> Vec<u8> {
        self.ask(&Ask::new(Kind::READ_PROFILE, account, RequestId(0), 0)).payload
    }

    /// What the feed has gained, if the ledger leaves trails.
    pub fn take_changes(&mut self) -> Vec<Change> {
        let mut changes = Vec::new();
        for trail in self.ledger.take_trails(usize::MAX) {
            let mut block = Vec::new();
            trail.encode(&mut block);
            Block::take(&mut block.into()).unwrap().decode(&mut changes).unwrap();
        }
        changes
    }

    /// One step of the running snapshot. If it was the last, returns the keys that the snapshot wrote.
    pub fn poll(&mut self) -> Option<Vec<PartKey>> {
        match self.ledger.poll_snapshot() {
            SnapshotStep::Damaged(damage) => panic!("{damage}"),
            SnapshotStep::Working => None,
            SnapshotStep::Part(part) => {
                assert!(self.emitted.insert(part.key, part.bytes).is_none(), "{:?} came twice", part.key);
                None
            }
            SnapshotStep::Done(image) => {
                let written: Vec<PartKey> = self.emitted.keys().copied().collect();
                self.parts.append(&mut self.emitted);
                self.parts.retain(|key, _| image.parts.contains(key));
                assert!(written.iter().all(|key| self.parts.contains_key(key)), "a part was written in vain");
                assert_eq!(self.parts.len(), image.parts.len(), "the image lists a part that nobody has");
                self.image = image;
                Some(written)
            }
        }
    }

    pub fn finish_snapshot(&mut self) -> Vec<PartKey> {
        std::iter::repeat_with(|| self.poll()).flatten().next().unwrap()
    }

    pub fn snapshot(&mut self, part_bytes: usize) -> Vec<PartKey> {
        self.ledger.begin_snapshot(part_bytes);
        self.finish_snapshot()
    }

    /// A ledger built from the last finished snapshot.
    pub fn load(&self) -> Result<Ledger, LoadError> {
        let first = self.scope.as_ref().map_or(self.id, |_| SHARD);
        let mut loader = Loader::new(first, &self.settings, HASH_KEY, &Memory::default(), &self.image)?;
        self.image.parts.iter().try_for_each(|key| loader.add(*key, &self.parts[key]))?;
        loader.finish()
    }
}

/// Space for about fifty IDs, which may be forgotten after 100 ms.
pub fn tiny() -> Settings {
    Settings { id_memory: 4096, retry_window_millis: 100, ..Settings::default() }
}
