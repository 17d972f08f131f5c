//! Random logs against a naive model that never forgets.
//!
//! Two replicas apply the same log. One is left alone. The other takes snapshots at random, loses parts to corruption,
//! is reloaded, and applies entries ahead, some of which it undoes. It must still give the same answers and
//! digests. The model cannot know when a budget is full, so it takes the ledger's word for `too_old` and
//! `overloaded`, and checks that they were allowed.

use std::collections::{BTreeMap, VecDeque};

use proptest::prelude::*;
use proptest::sample::{Index, select};
use types::{Digest, Entry, Instruction, Kind, Outcome, Position, ReplicaId, RequestId, Settings};

use crate::naive_account::{Decided, NaiveAccount};
use crate::support::{Ask, Reply, SHARD, Shard};

const WINDOW_MILLIS: u64 = 40;

#[derive(Default)]
struct Model {
    now_millis: u64,
    accounts: BTreeMap<u64, NaiveAccount>,
    profiles: BTreeMap<u64, Vec<u8>>,
    /// By account, ID and whether it is the reversal.
    answered: BTreeMap<(u64, RequestId, bool), (Ask, Reply)>,
}

fn refusal(outcome: Outcome) -> Reply {
    Reply { outcome, position: Position::default(), balance: 0, payload: Vec::new() }
}

fn limit_of(open: &Ask) -> i64 {
    i64::from_le_bytes(open.payload[..8].try_into().unwrap())
}

fn is_valid(ask: &Ask, now_millis: u64) -> bool {
    let is_timely = ask.id.millis() <= now_millis + 60_000;
    match ask.kind {
        kind if kind.is_read() => ask.payload.is_empty(),
        Kind::AUTHORIZE | Kind::CREDIT => {
            is_timely && ask.payload.is_empty() && (1..1 << 63).contains(&ask.amount)
        }
        Kind::REVERSE => is_timely && ask.payload.is_empty(),
        Kind::OPEN => is_timely && ask.payload.len() >= 8 && ask.amount as i64 >= limit_of(ask),
        Kind::WRITE_PROFILE => is_timely && !ask.payload.is_empty(),
        _ => is_timely && ask.instruction().is_some(),
    }
}

impl Model {
    /// What the answer must be, given that the ledger, now in `shard`, said `outcome`.
    fn answer(&mut self, ask: &Ask, position: Position, outcome: Outcome, shard: &Shard) -> Reply {
        if !is_valid(ask, shard.now_millis) {
            return refusal(Outcome::INVALID);
        }
        let is_read = ask.kind.is_read();
        let key = (ask.account, ask.id, ask.kind == Kind::REVERSE);
        if !is_read {
            if outcome == Outcome::TOO_OLD && ask.id.millis() < shard.ledger.stats().horizon_millis {
                return refusal(outcome);
            }
            if let Some((first, reply)) = self.answered.get(&key) {
                let is_same = key.2
                    || (first.kind, first.amount, &first.payload) == (ask.kind, ask.amount, &ask.payload);
                return if is_same { reply.clone() } else { refusal(Outcome::ID_CONFLICT) };
            }
            if outcome == Outcome::OVERLOADED {
                return refusal(outcome);
            }
        }
        let decided = self.decide(ask, shard.settings.account_memory as usize);
        let (outcome, account) = (decided.err().unwrap_or(Outcome::OK), self.accounts.get(&ask.account));
        let balance = account.map_or(0, |account| account.available() as i64);
        let payload = decided.ok().flatten().into_iter().flat_map(u64::to_le_bytes).collect();
        let mut reply = Reply { outcome, position, balance, payload };
        if let (Kind::READ_SUMMARY | Kind::READ_STATEMENT, Some(account)) = (ask.kind, account) {
            account.statement(ask.kind == Kind::READ_STATEMENT).encode(&mut reply.payload);
        }
        if (ask.kind, outcome) == (Kind::READ_PROFILE, Outcome::OK) {
            reply.payload = self.profiles.get(&ask.account).cloned().unwrap_or(vec![0; self.profile_size()]);
        }
        if !is_read {
            self.answered.insert(key, (ask.clone(), reply.clone()));
        }
        reply
    }

    fn pass_time(&mut self, now_millis: u64) {
        self.now_millis = now_millis;
        self.accounts.values_mut().for_each(|account| account.pass_time(now_millis));
    }

    fn profile_size(&self) -> usize {
        self.profiles.values().next().map_or(0, Vec::len)
    }

    fn decide(&mut self, ask: &Ask, budget: usize) -> Decided {
        let (accounts, profiles) = (self.accounts.clone(), self.profiles.clone());
        let decided = self.decide_with_space(ask)?;
        let holds: usize = self.accounts.values().map(|account| account.holds.len()).sum();
        let controls = self.accounts.values().filter(|account| account.has_had_controls).count();
        let bytes = self.accounts.len() * 80 + self.profiles.len() * (16 + self.profile_size());
        if bytes + holds * 240 + controls * 48 > budget || holds * 240 > budget / 4 {
            (self.accounts, self.profiles) = (accounts, profiles);
            return Err(Outcome::LEDGER_FULL);
        }
        Ok(decided)
    }

    fn decide_with_space(&mut self, ask: &Ask) -> Decided {
        let earlier = |is_reversal| self.answered.get(&(ask.account, ask.id, is_reversal));
        match (ask.kind, self.accounts.get_mut(&ask.account)) {
            (Kind::OPEN, Some(_)) => Err(Outcome::ACCOUNT_EXISTS),
            (Kind::OPEN, None) => self.store(ask, &ask.payload[8..]),
            (_, None) => Err(Outcome::UNKNOWN_ACCOUNT),
            (Kind::WRITE_PROFILE, _) => self.store(ask, &ask.payload),
            (Kind(1 | 5..=9), _) if earlier(true).is_some() => Err(Outcome::ALREADY_REVERSED),
            (Kind::AUTHORIZE, Some(account)) => account.authorize(ask.id, ask.amount, false),
            (Kind::CREDIT, Some(account)) => account.credit(ask.amount),
            (Kind::REVERSE, Some(account)) => {
                let approved = earlier(false).filter(|(_, reply)| reply.outcome == Outcome::OK);
                let (first, reply) = approved.ok_or(Outcome::NOTHING_TO_REVERSE)?;
                match first.instruction() {
                    Some(instruction) => account.reverse(ask.id, instruction, reply.amount().unwrap_or(0)),
                    None if first.kind == Kind::AUTHORIZE => {
                        account.refund(ask.id, first.amount).map(|_| None)
                    }
                    None => Err(Outcome::NOTHING_TO_REVERSE),
                }
            }
            (_, Some(account)) => ask.instruction().map_or(Ok(None), |it| account.follow(ask.id, it)),
        }
    }

    /// Opens an account or writes its profile.
    fn store(&mut self, ask: &Ask, profile: &[u8]) -> Decided {
        if !profile.is_empty() && ![0, profile.len()].contains(&self.profile_size()) {
            return Err(Outcome::WRONG_PROFILE_SIZE);
        }
        if ask.kind == Kind::OPEN {
            self.accounts
                .insert(ask.account, NaiveAccount::new(ask.amount as i64, limit_of(ask), self.now_millis));
        }
        if !profile.is_empty() {
            self.profiles.insert(ask.account, profile.to_vec());
        }
        Ok(None)
    }
}

/// A request, before the time and the earlier requests are known.
#[derive(Clone, Debug)]
enum Draft {
    New {
        ask: Ask,
        age_millis: i64,
    },
    Retry(Index),
    ReuseId(Index, Kind),
    /// For one of a few accounts. What names a hold gets one that is open, if there is any.
    Instruct {
        account: u64,
        unique: u128,
        instruction: Instruction,
        hold: Index,
    },
}

#[derive(Clone, Debug)]
enum Step {
    Apply {
        wait_millis: u64,
        drafts: Vec<Draft>,
        sequencers: usize,
        is_speculative: bool,
    },
    /// The oldest entry that is applied speculatively turns out to be committed.
    Keep,
    /// Entries that the log will never have are applied speculatively, with polls of the snapshot between, and undone.
    Detour(Vec<(u64, Vec<Draft>, usize)>),
    /// Begins a snapshot if none is running, and polls it.
    Snapshot {
        part_bytes: usize,
        polls: usize,
    },
    Corruption(Index),
    Reload,
}

fn instruction() -> impl Strategy<Value = Instruction> {
    let amount = |most| prop_oneof![30 => 1..most, 1 => Just(0), 1 => Just(i64::MAX as u64)];
    let lifetime = prop_oneof![0..300u32, 0..300u32, any::<u32>()];
    let hold = RequestId(0);
    prop_oneof![
        3 => amount(200u64).prop_map(Instruction::AuthorizeUpTo),
        6 => (amount(80), lifetime, any::<bool>())
            .prop_map(|(amount, lifetime_millis, up_to)| Instruction::PlaceHold { amount, lifetime_millis, up_to }),
        4 => amount(30).prop_map(move |amount| Instruction::IncreaseHold(hold, amount)),
        3 => amount(20).prop_map(move |amount| Instruction::Capture(hold, amount)),
        2 => amount(20).prop_map(move |amount| Instruction::Release(hold, amount)),
        1 => Just(Instruction::CloseHold(hold)),
        1 => select(vec![Instruction::Freeze, Instruction::Unfreeze, Instruction::Unfreeze, Instruction::Unfreeze]),
        1 => prop::option::of(amount(200)).prop_map(Instruction::SetPaymentCap),
        2 => (prop::option::weighted(0.9, amount(900)), 0..2u32)
            .prop_map(|(cap, day_starts)| Instruction::SetDailyCap { cap, day_starts }),
        2 => prop_oneof![-5_000..200i64, Just(i64::MIN)].prop_map(Instruction::SetLimit),
    ]
}

fn draft() -> impl Strategy<Value = Draft> {
    let payments = || {
        select(vec![
            Kind::AUTHORIZE,
            Kind::CREDIT,
            Kind::REVERSE,
            Kind::READ,
            Kind::READ_PROFILE,
            Kind::READ_SUMMARY,
        ])
    };
    let profile = || {
        (prop_oneof![20 => Just(12), 1 => 0..14usize], any::<u8>()).prop_map(|(size, byte)| vec![byte; size])
    };
    let limit = select(vec![0, -100, 20, i64::MIN]);
    let kind_and_payload = prop_oneof![
        20 => (payments(), Just(Vec::new())),
        5 => (Just(Kind::OPEN), (limit, profile(), any::<bool>()).prop_map(|(limit, profile, has_profile)| {
            [&limit.to_le_bytes()[..], if has_profile { &profile[..] } else { &[] }].concat()
        })),
        6 => (Just(Kind::WRITE_PROFILE), profile()),
        1 => ((0..26u8).prop_map(Kind), profile()),
    ];
    let account =
        (0..40u64).prop_map(|small| small.wrapping_mul(if small % 2 == 0 { 1 } else { u64::MAX / 43 }));
    let amount = prop_oneof![10 => 0..200u64, 1 => any::<u64>(), 1 => Just(i64::MAX as u64)];
    let age = prop_oneof![400 => Just(0), 100 => -20..120i64, 4 => -60_001..0i64, 1 => Just(-60_001)];
    let new = (kind_and_payload, account, any::<u128>(), amount, age).prop_map(
        |((kind, payload), account, id, amount, age_millis)| Draft::New {
            ask: Ask { kind, account, id: RequestId(id), amount, payload },
            age_millis,
        },
    );
    prop_oneof![
        6 => new,
        6 => (0..3u64, any::<u128>(), instruction(), any::<Index>())
            .prop_map(|(half, unique, instruction, hold)| Draft::Instruct { account: 2 * half, unique, instruction, hold }),
        2 => (any::<Index>(), select(vec![Kind::REVERSE, Kind::READ_STATEMENT])).prop_map(|(earlier, kind)| Draft::ReuseId(earlier, kind)),
        1 => any::<Index>().prop_map(Draft::Retry),
        2 => (any::<Index>(), payments()).prop_map(|(earlier, kind)| Draft::ReuseId(earlier, kind)),
    ]
}

fn step() -> impl Strategy<Value = Step> {
    let drafts = || prop_oneof![8 => prop::collection::vec(draft(), 1..8), 1 => prop::collection::vec(draft(), 30..70)];
    prop_oneof![
        12 => (prop_oneof![60 => 0..15u64, 2 => 0..1_000u64, 1 => Just(86_400_000)], drafts(), 1..4usize, any::<bool>())
            .prop_map(|(wait_millis, drafts, sequencers, is_speculative)| Step::Apply { wait_millis, drafts, sequencers, is_speculative }),
        2 => Just(Step::Keep),
        2 => prop::collection::vec((0..60u64, drafts(), 0..10usize), 1..4).prop_map(Step::Detour),
        8 => (1..150usize, 0..30usize).prop_map(|(part_bytes, polls)| Step::Snapshot { part_bytes, polls }),
        1 => any::<Index>().prop_map(Step::Corruption),
        1 => Just(Step::Reload),
    ]
}

struct World {
    model: Model,
    steady: Shard,
    troubled: Shard,
    sent: Vec<Ask>,
    /// The log's entries that the troubled replica has applied speculatively.
    speculative: VecDeque<Entry>,
    /// The digest of the state before each of them.
    digests_before: VecDeque<Digest>,
    /// The digest that the running snapshot must come to.
    running: Option<Digest>,
    /// Parts that are gone by the time that the next snapshot begins.
    corrupt: Vec<clockwork_ledger::PartKey>,
}

impl World {
    fn new(settings: Settings) -> Self {
        Self {
            model: Model::default(),
            steady: Shard::new(settings),
            troubled: Shard::new(settings),
            sent: Vec::new(),
            speculative: VecDeque::new(),
            digests_before: VecDeque::new(),
            running: None,
            corrupt: Vec::new(),
        }
    }

    fn complete(&mut self, draft: Draft) -> Option<Ask> {
        let recent = &self.sent[self.sent.len().saturating_sub(150)..];
        let ask = match draft {
            Draft::New { ask, age_millis } => Ask {
                id: RequestId::new(self.steady.now_millis.wrapping_add_signed(-age_millis), ask.id.0),
                ..ask
            },
            Draft::Instruct { account, unique, instruction, hold } => {
                self.instruct(account, unique, instruction, hold)
            }
            _ if recent.is_empty() => return None,
            Draft::Retry(earlier) => earlier.get(recent).clone(),
            Draft::ReuseId(earlier, kind) => Ask { kind, ..earlier.get(recent).clone() }.with(&[]),
        };
        self.sent.push(ask.clone());
        Some(ask)
    }

    /// One in sixteen takes the account and ID of the last reversal, which may so have overtaken it. A day starts
    /// at this second or the next.
    fn instruct(&self, account: u64, unique: u128, mut instruction: Instruction, hold: Index) -> Ask {
        let now_millis = self.steady.now_millis;
        let reversal = self.sent.iter().rfind(|ask| unique.is_multiple_of(16) && ask.kind == Kind::REVERSE);
        let (account, id) =
            reversal.map_or((account, RequestId::new(now_millis, unique)), |ask| (ask.account, ask.id));
        let open: Vec<_> =
            self.model.accounts.get(&account).iter().flat_map(|it| it.holds.keys()).copied().collect();
        match &mut instruction {
            Instruction::IncreaseHold(id, _)
            | Instruction::Capture(id, _)
            | Instruction::Release(id, _)
            | Instruction::CloseHold(id)
                if !open.is_empty() =>
            {
                *id = *hold.get(&open)
            }
            Instruction::SetDailyCap { day_starts, .. } => {
                *day_starts += (now_millis / 1_000 % 86_400) as u32
            }
            _ => {}
        }
        Ask::instruct(account, id, instruction)
    }

    fn apply(&mut self, wait_millis: u64, drafts: Vec<Draft>, sequencers: usize, is_speculative: bool) {
        self.steady.now_millis += wait_millis;
        self.troubled.now_millis += wait_millis;
        let asks: Vec<Ask> = drafts.into_iter().filter_map(|draft| self.complete(draft)).collect();
        let frames: Vec<&[Ask]> = asks.chunks(asks.len() / sequencers + 1).collect();
        let horizon_before = self.steady.ledger.stats().horizon_millis;
        let troubled_replies = if is_speculative {
            let entry = self.steady.entry_after(self.steady.ledger.applied(), &frames);
            self.digests_before.push_back(self.steady.ledger.state_digest());
            self.speculative.push_back(entry.clone());
            self.troubled.apply_speculatively(&entry)
        } else {
            self.keep(usize::MAX);
            self.troubled.apply_frames(&frames)
        };
        let replies = self.steady.apply_frames(&frames);
        assert_eq!(troubled_replies, replies);

        self.model.pass_time(self.steady.now_millis);
        let (slot, mut replies) = (self.steady.ledger.applied().slot, replies.into_iter());
        for (sequencer, frame) in (0..).zip(frames) {
            for ((index, ask), reply) in (0..).zip(frame).zip(&mut replies) {
                let position = Position::new(slot, SHARD, ReplicaId(sequencer), index);
                assert_eq!(reply, self.model.answer(ask, position, reply.outcome, &self.steady), "{ask:?}");
            }
        }
        let stats = self.steady.ledger.stats();
        assert_eq!(self.troubled.ledger.stats(), stats);
        assert!((horizon_before..=self.steady.now_millis - WINDOW_MILLIS).contains(&stats.horizon_millis));
        assert!(stats.id_bytes <= self.steady.settings.id_memory);
        let remembered = self.model.answered.keys().filter(|key| key.1.millis() >= stats.horizon_millis);
        assert_eq!(stats.idempotency_entries, remembered.count() as u64);
    }

    fn keep(&mut self, most: usize) {
        for entry in self.speculative.drain(..most.min(self.speculative.len())) {
            self.digests_before.pop_front();
            self.troubled.ledger.keep();
            assert_eq!(self.troubled.ledger.applied(), entry.point);
        }
    }

    fn detour(&mut self, entries: Vec<(u64, Vec<Draft>, usize)>) {
        let (cut, count) = (self.steady.ledger.applied(), entries.len());
        let mut last = cut;
        for (wait_millis, drafts, polls) in entries {
            self.troubled.now_millis += wait_millis;
            let asks: Vec<Ask> = drafts.into_iter().filter_map(|draft| self.complete(draft)).collect();
            let entry = self.troubled.entry_after(last, &[&asks]);
            self.troubled.apply_speculatively(&entry);
            last = entry.point;
            self.poll(polls);
        }
        self.troubled.now_millis = self.steady.now_millis;
        assert_eq!(self.troubled.ledger.undo_after(cut.slot), count);
        assert_eq!(self.troubled.ledger.state_digest(), self.steady.ledger.state_digest());
        assert_eq!(self.troubled.ledger.stats(), self.steady.ledger.stats());
    }

    fn snapshot(&mut self, part_bytes: usize, polls: usize) {
        if self.running.is_none() {
            self.troubled.parts.retain(|key, _| !self.corrupt.contains(key));
            self.corrupt.clear();
            self.troubled.ledger.begin_snapshot(part_bytes);
            self.running =
                Some(self.digests_before.front().copied().unwrap_or(self.steady.ledger.state_digest()));
            self.speculative.iter().for_each(|entry| _ = self.troubled.apply_speculatively(entry));
        }
        self.poll(polls);
    }

    fn poll(&mut self, polls: usize) {
        if self.running.is_some() && (0..polls).any(|_| self.troubled.poll().is_some()) {
            assert_eq!(self.running.take(), Some(self.troubled.image.digest));
            assert_eq!(self.troubled.load().unwrap().state_digest(), self.troubled.image.digest);
        }
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Apply { wait_millis, drafts, sequencers, is_speculative } => {
                self.apply(wait_millis, drafts, sequencers, is_speculative)
            }
            Step::Keep => self.keep(1),
            Step::Detour(entries) => self.detour(entries),
            Step::Snapshot { part_bytes, polls } => self.snapshot(part_bytes, polls),
            Step::Corruption(_) if self.troubled.image.parts.is_empty() => {}
            Step::Corruption(part) => {
                let key = *part.get(&self.troubled.image.parts);
                self.troubled.ledger.rewrite_part(key);
                self.corrupt.push(key);
            }
            Step::Reload => {
                self.keep(usize::MAX);
                self.snapshot(100, usize::MAX);
                self.snapshot(100, usize::MAX);
                self.troubled.ledger = self.troubled.load().unwrap();
            }
        }
    }
}

proptest! {
    #[test]
    fn replicas_agree_with_the_model_whatever_they_snapshot_and_undo(
        id_memory in select(vec![4_096, 6_000, 12_000]),
        account_memory in prop_oneof![1_000..5_000u64, 5_000..30_000u64],
        steps in prop::collection::vec(step(), 1..400),
    ) {
        let settings = Settings { id_memory, account_memory, retry_window_millis: WINDOW_MILLIS, ..Settings::default() };
        let mut world = World::new(settings);
        steps.into_iter().for_each(|step| world.take(step));
    }
}
