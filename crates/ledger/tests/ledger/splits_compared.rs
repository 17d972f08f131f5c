//! Random commands of every kind go through one ledger, and through ledgers that are split at random points.
//!
//! Every shard gets every command, so that positions differ only in their shards. Each shard has two replicas. One is left alone.
//! The other tidies at its own pace, applies entries that it then undoes, takes snapshots meanwhile, and is restarted from them.

use proptest::prelude::*;
use proptest::sample::Index;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use types::feed::Change;
use types::{
    AccountId, CardId, CardRequest, Choice, Class, Digest, Entry, Event, EventClass, Exception, ExceptionKey,
    Instruction, Kind, LateStep, Outcome, Position, RequestId, Resolution, RulesVersion, Settings, ShardId,
    Slot, Step, UnixTime,
};

use crate::model::traffic;
use crate::support::{Ask, Reply, SHARD, Shard};
use crate::undoing_events::{Draft, complete, draft};

/// These are opened at the start, and fill many segments of the table. Purchases are made on the first few.
const OPENED: std::ops::Range<u64> = 1_000..1_120;
const BUYERS: usize = 6;
const MOST_SHARDS: usize = 6;

struct Replicas {
    steady: Shard,
    troubled: Shard,
    log: Vec<Entry>,
    /// The digest that the troubled one's running snapshot must come to.
    running: Option<Digest>,
}

impl Replicas {
    fn new(settings: Settings) -> Self {
        let mut steady = Shard::new(settings);
        steady.ledger.leave_trails();
        Self { steady, troubled: Shard::new(settings), log: Vec::new(), running: None }
    }

    /// One recruit replays the whole log, and the other copies the last checkpoint.
    fn split(&mut self, child: ShardId) -> Self {
        let mut new = Self { log: self.log.clone(), ..Self::new(self.steady.settings) };
        self.log.iter().for_each(|entry| new.steady.ledger.apply(entry, |_, _| {}));
        new.steady.take_changes();
        (new.troubled.image, new.troubled.parts) = (self.troubled.image.clone(), self.troubled.parts.clone());
        new.restart();
        for recruit in [&mut new.steady, &mut new.troubled] {
            (recruit.id, recruit.epoch, recruit.scope) =
                (self.steady.id, self.steady.epoch, self.steady.scope.clone());
            recruit.split(child, true);
        }
        self.steady.split(child, false);
        self.troubled.split(child, false);
        new
    }

    fn restart(&mut self) {
        (self.troubled.ledger, self.running) = (self.troubled.load().unwrap(), None);
        self.troubled.emitted.clear();
        for entry in &self.log[self.troubled.image.applied.slot.0 as usize..] {
            self.troubled.ledger.apply(entry, |_, _| {});
        }
    }

    fn trouble(&mut self, random: &mut impl Rng) {
        (0..random.random_range(0..3)).for_each(|_| _ = self.troubled.ledger.tidy());
        if self.running.is_some() && (0..random.random_range(0..4)).any(|_| self.troubled.poll().is_some()) {
            assert_eq!(self.running.take(), Some(self.troubled.image.digest));
        }
    }

    fn apply(&mut self, now_millis: u64, asks: &[Ask], random: &mut impl Rng) -> Vec<Reply> {
        let last = self.steady.ledger.applied();
        match random.random_range(0..16) {
            0 => self.restart(),
            1 if self.running.is_none() => {
                self.troubled.ledger.begin_snapshot(2_000);
                self.running = Some(self.steady.ledger.state_digest());
            }
            _ => {}
        }
        self.troubled.now_millis = now_millis + random.random_range(0..500);
        let detour = self.troubled.entry_after(last, &[&asks[asks.len() / 2..], asks]);
        if self.troubled.ledger.scope() == self.troubled.scope.as_ref() && random.random() {
            self.troubled.apply_speculatively(&detour);
            self.trouble(random);
            self.troubled.ledger.undo_after(last.slot);
        }
        self.trouble(random);
        (self.steady.now_millis, self.troubled.now_millis) = (now_millis, now_millis);
        self.log.push(self.steady.entry_after(last, &[asks]));
        let replies = self.steady.apply_frames(&[asks]);
        assert_eq!(self.troubled.apply_frames(&[asks]), replies);
        assert_eq!(self.troubled.ledger.stats(), self.steady.ledger.stats());
        assert_eq!(self.troubled.ledger.state_digest(), self.steady.ledger.state_digest());
        replies
    }
}

struct Cluster {
    shards: Vec<Replicas>,
    feed: Vec<Change>,
    /// Each request that has been sent, with its owner's answer.
    answered: Vec<(Ask, Reply)>,
    ids: [Vec<RequestId>; BUYERS],
    now_millis: u64,
    random: Xoshiro256PlusPlus,
}

impl Cluster {
    fn new(settings: Settings, seed: u64) -> Self {
        let first = Replicas::new(settings);
        let ((feed, answered, ids), random) = (Default::default(), Xoshiro256PlusPlus::seed_from_u64(seed));
        Self { now_millis: first.steady.now_millis, shards: vec![first], feed, answered, ids, random }
    }

    fn new_id(&mut self) -> RequestId {
        RequestId::new(self.now_millis, self.random.random())
    }

    fn openings(&mut self) -> Vec<Ask> {
        let profile = |account| vec![account as u8; if account % 3 == 0 { 0 } else { 12 }];
        OPENED.map(|it| Ask::open(it, self.new_id(), 900, 0, &profile(it)).annotated(978, false)).collect()
    }

    /// A hold with an author, a control, a card, an exception, its resolution, a retry or a reversal.
    fn anything_else(&mut self) -> Ask {
        let (account, id, dice) =
            (self.random.random_range(OPENED), self.new_id(), self.random.random::<u32>());
        let (earlier, buffer) = (&self.answered[dice as usize % self.answered.len()].0, &mut Vec::new());
        let choice = if dice % 2 == 0 { Choice::Dismiss } else { Choice::New(id) };
        match self.random.random_range(0..12) {
            0..4 => {
                let hold = Instruction::PlaceHold { amount: 5, lifetime_millis: dice % 1_000, up_to: false };
                let author = ["a", "a", "b", "c"][id.0 as usize % 4];
                Ask::instruct(account, id, hold).request().sent_by(author, buffer).into()
            }
            4 => Ask::instruct(account, id, Instruction::SetPaymentCap(Some(50))),
            5 => CardRequest::Link(AccountId(account))
                .request(CardId((dice % 20 + 500).into()), id, &mut [0; 8])
                .into(),
            6 => {
                let exception =
                    Exception::new(Event::new(Step::P01, EventClass::Row, 4), Outcome::UNREADABLE);
                exception.request(AccountId(account), id, buffer).into()
            }
            7 => Resolution { key: ExceptionKey(700 + account % 8), choice }.request(None, id, buffer).into(),
            8 => Ask::new(Kind::REVERSE, earlier.account, earlier.id, 0),
            _ => earlier.clone(),
        }
    }

    /// Splits some shards, and adds to the `asks` of the next entry.
    fn prepare(&mut self, now_millis: u64, asks: &mut Vec<Ask>, (parents, drafts): &Extras) {
        self.now_millis = now_millis;
        for parent in parents.iter().take(MOST_SHARDS - self.shards.len()) {
            let child = ShardId(SHARD.0 + self.shards.len() as u16);
            let new = parent.get_mut(&mut self.shards).split(child);
            self.shards.push(new);
        }
        for &(buyer, draft) in drafts {
            let fresh = self.new_id();
            asks.push(Ask {
                account: OPENED.start + buyer as u64,
                ..complete(draft, &mut self.ids[buyer], fresh)
            });
            asks.extend([(); 2].map(|()| self.anything_else()));
        }
    }

    fn owner_of(&self, account: u64) -> &Shard {
        self.shards.iter().map(|it| &it.steady).find(|it| it.has(account)).unwrap()
    }

    /// Returns the owners' answers.
    fn apply(&mut self, asks: &[Ask]) -> Vec<Reply> {
        let mut owners = vec![None; asks.len()];
        for shard in &mut self.shards {
            let replies = shard.apply(self.now_millis, asks, &mut self.random);
            for ((ask, reply), owners) in asks.iter().zip(replies).zip(&mut owners) {
                assert_eq!(
                    reply.outcome == Outcome::MOVED,
                    !shard.steady.has(ask.account) && ask.request().is_valid_under(RulesVersion::CURRENT),
                    "{ask:?}"
                );
                *owners = Some(reply).filter(|it| it.outcome != Outcome::MOVED).or(owners.take());
            }
            let changes = shard.steady.take_changes();
            let is_own =
                |it: &Change| shard.steady.has(it.account.0) && it.position.shard() == shard.steady.id;
            assert!(changes.iter().all(is_own));
            self.feed.extend(changes);
        }
        let replies = Vec::from_iter(owners.into_iter().map(Option::unwrap));
        self.answered.extend(asks.iter().cloned().zip(replies.clone()));
        replies
    }

    /// Each position was given once, so whatever differs from an earlier one only in its shard has the wrong one.
    fn check_shards_of_positions(&self) {
        let mut positions =
            Vec::from_iter(self.answered.iter().map(|(_, it)| (in_any_shard(it.position), it.position)));
        positions.sort_unstable();
        assert!(positions.windows(2).all(|pair| pair[0].0 != pair[1].0 || pair[0] == pair[1]));
    }
}

fn in_any_shard(position: Position) -> (Slot, u32) {
    (position.slot, position.place as u32)
}

/// Each account's changes in order, with their positions cut down to the slot.
fn by_account(mut feed: Vec<Change>) -> Vec<Change> {
    for change in &mut feed {
        change.position = Position { slot: change.position.slot, place: 0 }.into();
    }
    feed.sort_by_key(|change| change.account);
    feed
}

/// The shards that are split before an entry, and its events with their buyers.
type Extras = (Vec<Index>, Vec<(usize, Draft)>);

fn extras() -> impl Strategy<Value = Vec<Extras>> {
    let parents = prop_oneof![25 => Just(Vec::new()), 1 => prop::collection::vec(any::<Index>(), 1..3)];
    prop::collection::vec((parents, prop::collection::vec((0..BUYERS, draft()), 0..4)), 120)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases / 4, ..ProptestConfig::default() })]

    #[test]
    fn split_ledgers_answer_count_and_feed_as_one_does(entries in traffic(), extras in extras(), seed: u64) {
        let settings = Settings { account_memory: 400_000, id_memory: 4 << 20, ..Settings::default() };
        let (mut whole, mut cluster) = (Shard::new(settings), Cluster::new(settings, seed));
        whole.ledger.leave_trails();
        let openings = cluster.openings();
        assert_eq!(cluster.apply(&openings), whole.apply_frames(&[&openings]));
        for ((now_millis, mut asks), extras) in entries.into_iter().zip(&extras) {
            cluster.prepare(now_millis, &mut asks, extras);
            whole.now_millis = now_millis;
            // A sweep gives back 64 holds, so several shards' may get further than one's.
            asks.extend(OPENED.chain(0..6).map(|account| Ask::new(Kind::READ, account, RequestId(0), 0)).filter(|_| now_millis > cluster.feed.last().unwrap().time.millis() + 100));
            let told = |it: Reply| (it.outcome, in_any_shard(it.position), it.balance, it.payload);
            for (ask, (split, whole)) in asks.iter().zip(cluster.apply(&asks).into_iter().zip(whole.apply_frames(&[&asks]))) {
                assert_eq!(told(split), told(whole), "{ask:?}");
            }
            let sum = |count: fn(clockwork_ledger::Stats) -> u64| {
                let of_halves: u64 = cluster.shards.iter().map(|it| count(it.steady.ledger.stats())).sum();
                assert_eq!(of_halves, count(whole.ledger.stats()));
            };
            sum(|it| it.accounts);
            sum(|it| it.profiles);
            sum(|it| it.holds);
            sum(|it| it.account_bytes);
        }
        cluster.check_shards_of_positions();
        let mut listed = Vec::from_iter(cluster.shards.iter().flat_map(|it| it.troubled.ledger.list_accounts()).map(|it| (it.0, it.1, it.2)));
        listed.sort_unstable();
        assert!(whole.ledger.list_accounts().map(|it| (it.0, it.1, it.2)).eq(listed));
        assert_eq!(by_account(cluster.feed), by_account(whole.take_changes()));
    }

    /// Halves have more space than the whole, so they may approve what it would decline. They must only agree with themselves.
    #[test]
    fn in_full_budgets_replicas_agree_and_nothing_is_decided_twice(
        entries in traffic(),
        extras in extras(),
        seed: u64,
        account_memory in 6_000..30_000u64,
    ) {
        let settings = Settings { account_memory, id_memory: 40_000, retry_window_millis: 40, ..Settings::default() };
        let mut cluster = Cluster::new(settings, seed);
        let openings = cluster.openings();
        cluster.apply(&openings);
        let mut late = Vec::new();
        for ((now_millis, mut asks), extras) in entries.into_iter().zip(&extras) {
            cluster.prepare(now_millis, &mut asks, extras);
            asks.append(&mut late);
            let replies = cluster.apply(&asks);
            for (ask, _) in asks.iter().zip(replies).filter(|(ask, it)| it.outcome == Outcome::TOO_OLD && !ask.kind.is_late()) {
                let branch = cluster.owner_of(ask.account).ledger.lineage().newest().unwrap();
                let found = Vec::from_iter(cluster.feed.iter().filter(|it| it.account.0 == ask.account).cloned());
                if let LateStep::Send(word) = LateStep::of(&ask.request(), &found, UnixTime(now_millis * 1_000_000), branch) {
                    late.push(ask.late(word));
                }
            }
        }
        cluster.check_shards_of_positions();
        let mut firsts = std::collections::BTreeMap::new();
        for (ask, reply) in cluster.answered.iter().filter(|(_, it)| it.outcome.class() == Class::Decided) {
            let Ask { kind, account, id, amount, payload } = ask.request().unwrapped().unwrap().request.into();
            if !kind.is_read() && kind != Kind::EXCEPTION {
                assert_eq!(*firsts.entry((kind.0, account, id, amount, payload)).or_insert(reply), reply, "{ask:?}");
            }
        }
    }
}
