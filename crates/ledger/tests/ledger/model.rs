//! Random logs against a naive model that never forgets.
//!
//! Two replicas apply the same log. One is left alone. The other takes snapshots at random, loses parts to corruption,
//! is reloaded, and applies entries ahead, some of which it undoes. It must still give the same answers and
//! digests. The model cannot know when a budget is full, so it takes the ledger's word for `too_old` and
//! `overloaded`, and checks that they were allowed.
//!
//! The steady replica's feed serves as an archive. A late request that is settled with it must get the answer that the model
//! gives, which has no window.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use proptest::prelude::*;
use proptest::sample::{Index, select};
use types::feed::Change;
use types::{
    AccountId, CardId, CardRequest, Class, Currency, Digest, Entry, Instruction, Kind, LateStep, LinkedCard,
    Outcome, Position, Posting, ReplicaId, RequestId, RulesVersion, Settings, UnixTime,
};

use crate::naive_account::{Decided, NaiveAccount};
use crate::naive_reversals::Record;
use crate::support::{Ask, HASH_KEY, Reply, SHARD, Shard};

const WINDOW_MILLIS: u64 = 40;

#[derive(Default)]
struct Model {
    now_millis: u64,
    accounts: BTreeMap<u64, NaiveAccount>,
    profiles: BTreeMap<u64, Vec<u8>>,
    cards: BTreeMap<u64, (CardId, LinkedCard)>,
    answered: BTreeMap<Key, (Ask, Reply)>,
    /// Declined holds whose place in `answered` a forced hold has taken.
    overruled: BTreeMap<Key, (Ask, Reply)>,
    /// The currency that each of those named.
    currencies: BTreeMap<(Key, u8), Option<Currency>>,
    /// The holds that a request has named as those which it posts money for.
    noted: BTreeSet<(u64, RequestId, RequestId)>,
    /// Each time that such a request had an older ID than its hold, and so may have left a note before and after its decision.
    noted_twice: Vec<RequestId>,
    /// When something was filed under a stand-in ID, and whether that is certain. A refused request may have left its mark.
    stand_ins: Vec<(u64, bool)>,
}

/// The account, the ID, and for a reversal what it leaves.
type Key = (u64, RequestId, Option<u64>);

fn key_of(ask: &Ask) -> Key {
    let leaving = if ask.kind == Kind::REVERSE { 0 } else { ask.amount };
    (ask.account, ask.id, ask.kind.is_reversal().then_some(leaving))
}

fn refusal(outcome: Outcome) -> Reply {
    Reply { outcome, position: Position::default(), balance: 0, payload: Vec::new() }
}

fn limit_of(open: &Ask) -> i64 {
    i64::from_le_bytes(open.payload[..8].try_into().unwrap())
}

fn names_money(ask: &Ask) -> bool {
    matches!(ask.kind.0, 1 | 2 | 5..=10 | 13..=15 | 21..=23 | 28 | 40..=43)
}

fn is_valid(ask: &Ask, now_millis: u64) -> bool {
    let is_timely = ask.id.millis() <= now_millis + 60_000;
    match ask.kind {
        Kind(30..=32 | 45) => {
            (is_timely || ask.kind.is_read()) && CardRequest::parse(&ask.request()).is_some()
        }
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
    fn answer(&mut self, sent: &Ask, position: Position, outcome: Outcome, shard: &Shard) -> Reply {
        let Some(unwrapped) = sent.request().unwrapped() else { return refusal(Outcome::INVALID) };
        let ask = &Ask::from(unwrapped.request);
        if !is_valid(ask, shard.now_millis) {
            return refusal(Outcome::INVALID);
        }
        let is_forgotten = ask.id.millis() < shard.ledger.stats().horizon_millis;
        let is_late = is_forgotten && sent.kind.is_late();
        if !ask.kind.is_read() {
            let is_refused = match outcome {
                Outcome::TOO_OLD => is_forgotten && !is_late,
                Outcome::ARCHIVE_BEHIND => is_late,
                _ => false,
            };
            let is_for_a_future_hold = matches!(ask.kind.0, 28 | 40 | 41)
                && ask.request().hold().is_some_and(|hold| hold.millis() > shard.now_millis + 60_000);
            let first = self.first_answer(ask, unwrapped.annotations.currency, is_late);
            if first.is_none() && outcome != Outcome::ARCHIVE_BEHIND {
                self.expect_stand_ins(ask, outcome, is_late);
            }
            match first {
                _ if is_refused => return refusal(outcome),
                Some(first) => return first,
                None if is_for_a_future_hold => return refusal(Outcome::INVALID),
                None if outcome == Outcome::OVERLOADED => return refusal(outcome),
                None => {}
            }
        }
        let is_card_blocked = unwrapped.annotations.is_card_blocked;
        self.accounts.entry(ask.account).and_modify(|account| account.is_card_blocked = is_card_blocked);
        let before = self.accounts.get(&ask.account).cloned();
        let decided =
            self.decide(ask, unwrapped.annotations.currency, shard.settings.account_memory as usize);
        if let Some(outcome) = decided.err().filter(|outcome| outcome.class() == Class::Refused) {
            return refusal(outcome);
        }
        let account =
            self.accounts.get(&ask.account).filter(|_| CardRequest::parse(&ask.request()).is_none());
        let reply = Reply {
            outcome: decided.err().unwrap_or(Outcome::OK),
            position,
            balance: account.map_or(0, |account| account.available() as i64),
            payload: decided.map_or(Vec::new(), |amount| self.payload(ask, amount, before)),
        };
        self.currencies.insert((key_of(ask), ask.kind.0), unwrapped.annotations.currency);
        if !ask.kind.is_read()
            && let Some(declined) = self.answered.insert(key_of(ask), (ask.clone(), reply.clone()))
        {
            self.overruled.insert(key_of(ask), declined);
        }
        reply
    }

    /// For a new request. One mark may stand for several under an ID, and a refused request may have left one.
    fn expect_stand_ins(&mut self, ask: &Ask, outcome: Outcome, is_late: bool) {
        let is_old = |id: RequestId| id.millis() + WINDOW_MILLIS < self.now_millis;
        let original =
            self.record(ask).original.filter(|_| ask.kind.is_reversal()).map(|(original, _)| original);
        let posting = Some(original.as_ref().unwrap_or(ask)).filter(|it| it.kind.captures());
        let hold = posting.and_then(|it| it.request().hold());
        if is_old(ask.id) {
            self.stand_ins.push((self.now_millis, is_late && outcome.class() == Class::Decided));
        }
        self.stand_ins.extend(hold.filter(|&hold| is_old(hold)).map(|_| (self.now_millis, false)));
        self.noted.extend(hold.map(|hold| (ask.account, hold, ask.id)));
        self.noted_twice.extend(hold.filter(|hold| ask.id.millis() < hold.millis()));
    }

    /// A retry that names a currency is a conflict if the first named another, or if the account would judge it otherwise.
    fn first_answer(&self, ask: &Ask, currency: Option<Currency>, is_late: bool) -> Option<Reply> {
        let first = self.first_answer_in_any_currency(ask, is_late)?;
        let own = self.accounts.get(&ask.account).and_then(|account| account.currency);
        let counts = names_money(ask) || ask.kind == Kind::OPEN || first.outcome == Outcome::WRONG_CURRENCY;
        let named_first = self.currencies.get(&(key_of(ask), ask.kind.0)).copied().flatten();
        if counts && currency.zip(named_first).is_some_and(|(now, at_first)| now != at_first) {
            return Some(refusal(Outcome::ID_CONFLICT));
        }
        let is_other = match first.outcome {
            Outcome::UNKNOWN_ACCOUNT | Outcome::ALREADY_REVERSED => false,
            Outcome::WRONG_CURRENCY => currency == own,
            _ => currency != own,
        };
        let counts = names_money(ask) || (ask.kind, first.outcome) == (Kind::OPEN, Outcome::OK);
        Some(if currency.is_some() && counts && is_other { refusal(Outcome::ID_CONFLICT) } else { first })
    }

    fn first_answer_in_any_currency(&self, ask: &Ask, is_late: bool) -> Option<Reply> {
        let Record { reversals, .. } = self.record(ask);
        let Some((first, reply)) = self.answered.get(&key_of(ask)) else {
            let parts = reversals.iter().filter(|(it, _)| it.kind == Kind::REVERSE_PART).count();
            let is_one_too_many = ask.kind == Kind::REVERSE_PART && parts >= 4 && !is_late;
            return is_one_too_many.then(|| refusal(Outcome::ID_CONFLICT));
        };
        if ask.kind == Kind::FORCE_HOLD && matches!(first.kind, Kind(6 | 7)) && reply.outcome != Outcome::OK {
            return None;
        }
        let is_same = |(first, _): &&(Ask, Reply)| {
            ask.kind.is_reversal()
                || (first.kind, first.amount, &first.payload) == (ask.kind, ask.amount, &ask.payload)
        };
        let mut decided =
            [&self.answered, &self.overruled].into_iter().filter_map(|all| all.get(&key_of(ask)));
        Some(decided.find(is_same).map_or(refusal(Outcome::ID_CONFLICT), |(_, reply)| reply.clone()))
    }

    /// Of an `ok` that names `amount`, to an account that was `before`.
    fn payload(&self, ask: &Ask, amount: Option<u64>, before: Option<NaiveAccount>) -> Vec<u8> {
        let mut payload = Vec::new();
        match (ask.kind, self.accounts.get(&ask.account).zip(before)) {
            (Kind::READ_CARD, _) => self.cards[&ask.account].1.encode(&mut payload),
            (Kind::READ_PROFILE, _) => {
                payload = self.profiles.get(&ask.account).cloned().unwrap_or(vec![0; self.profile_size()])
            }
            (kind, Some((account, _))) if kind.reads_statement() => {
                let statement =
                    account.statement(matches!(kind, Kind::READ_STATEMENT | Kind::READ_FULL_STATEMENT));
                statement.encode(&mut payload);
                if matches!(kind, Kind::READ_FULL_SUMMARY | Kind::READ_FULL_STATEMENT) {
                    statement.encode_trailer(&mut payload);
                }
            }
            (kind, Some((account, before))) if kind.is_forced() && amount.is_some() => {
                let [to_arrears, from_hold] =
                    [account.arrears() - before.arrears(), before.held() - account.held()]
                        .map(|it| it.max(0) as u64);
                payload.extend(Posting { amount: amount.unwrap(), to_arrears, from_hold }.to_bytes());
            }
            _ => payload.extend(amount.into_iter().flat_map(u64::to_le_bytes)),
        }
        payload
    }

    fn pass_time(&mut self, now_millis: u64) {
        self.now_millis = now_millis;
        self.accounts.values_mut().for_each(|account| account.pass_time(now_millis));
    }

    fn profile_size(&self) -> usize {
        self.profiles.values().next().map_or(0, Vec::len)
    }

    fn decide(&mut self, ask: &Ask, currency: Option<Currency>, budget: usize) -> Decided {
        let before = (self.accounts.clone(), self.profiles.clone(), self.cards.clone());
        let record = self.record(ask);
        let decided = self
            .decide_with_space(ask, currency, &record)
            .inspect_err(|_| self.accounts = before.0.clone())?;
        let holds: usize =
            self.accounts.values().map(|account| account.holds.len() + account.refunds.len()).sum();
        let controls = self.accounts.values().filter(|account| account.has_had_controls).count();
        let bytes =
            (self.accounts.len() + self.cards.len()) * 80 + self.profiles.len() * (16 + self.profile_size());
        let is_full = bytes + holds * 240 + controls * 48 > budget || holds * 240 > budget / 4;
        if is_full || !self.accounts.values().all(NaiveAccount::is_in_range) {
            (self.accounts, self.profiles, self.cards) = before;
            return Err(if is_full { Outcome::LEDGER_FULL } else { Outcome::OVERFLOW });
        }
        match self.accounts.get_mut(&ask.account) {
            Some(account) => record.settle(account, ask, decided),
            None => Ok(decided),
        }
    }

    fn record(&self, &Ask { account, id, .. }: &Ask) -> Record {
        let reversals = self.answered.range((account, id, Some(0))..=(account, id, Some(u64::MAX)));
        Record {
            original: self.answered.get(&(account, id, None)).cloned(),
            reversals: reversals.map(|(_, decided)| decided.clone()).collect(),
        }
    }

    fn decide_with_space(&mut self, ask: &Ask, currency: Option<Currency>, record: &Record) -> Decided {
        if let Some((card, asked)) = CardRequest::parse(&ask.request()) {
            return self.decide_card(card, asked).map(|()| None);
        }
        match (ask.kind, self.accounts.get_mut(&ask.account)) {
            (Kind::OPEN, Some(_)) => Err(Outcome::ACCOUNT_EXISTS),
            (Kind::OPEN, None) if self.cards.contains_key(&ask.account) => Err(Outcome::ACCOUNT_EXISTS),
            (Kind::OPEN, None) => {
                let opened = self.store(ask, &ask.payload[8..]);
                opened.inspect(|_| self.accounts.get_mut(&ask.account).unwrap().currency = currency)
            }
            (_, None) => Err(Outcome::UNKNOWN_ACCOUNT),
            (_, Some(account)) if currency.is_some() && account.currency.is_none() && names_money(ask) => {
                Err(Outcome::NO_CURRENCY)
            }
            _ if record.stops(ask) => Err(Outcome::ALREADY_REVERSED),
            (Kind::REVERSE, _) => self.reverse(ask, record),
            (_, Some(account)) if currency.zip(account.currency).is_some_and(|(named, own)| named != own) => {
                Err(Outcome::WRONG_CURRENCY)
            }
            (Kind::REVERSE_PART, _) => self.reverse(ask, record),
            (Kind::WRITE_PROFILE, _) => self.store(ask, &ask.payload),
            (Kind::AUTHORIZE, Some(account)) => account.authorize(ask.id, ask.amount, false),
            (Kind::CREDIT, Some(account)) => account.credit(ask.amount),
            (_, Some(account)) => ask.instruction().map_or(Ok(None), |it| account.follow(ask.id, it)),
        }
    }

    fn reverse(&mut self, ask: &Ask, record: &Record) -> Decided {
        let ((first, _), amount) =
            record.original.as_ref().zip(record.approved()).ok_or(Outcome::NOTHING_TO_REVERSE)?;
        let [standing, leaving] = [None, Some(ask)].map(|one_more| record.left_of(amount, one_more));
        let account = self.accounts.get_mut(&ask.account).unwrap();
        match (first.kind, first.instruction()) {
            (Kind(1 | 5 | 9 | 40 | 41), _) if standing > leaving => {
                let is_plain = (first.kind, ask.kind) == (Kind::AUTHORIZE, Kind::REVERSE);
                account
                    .refund(ask.id, first.request().hold(), standing - leaving)
                    .map(|amount| amount.filter(|_| !is_plain))
            }
            _ if ask.kind == Kind::REVERSE_PART => Err(Outcome::NOTHING_TO_REVERSE),
            (_, Some(instruction)) => account.reverse(ask.id, instruction, amount),
            _ => Err(Outcome::NOTHING_TO_REVERSE),
        }
    }

    fn decide_card(&mut self, card: CardId, asked: CardRequest) -> Result<(), Outcome> {
        let key = card.key().0;
        let is_taken = self.accounts.contains_key(&key) || self.cards.contains_key(&key);
        match (asked, self.cards.get_mut(&key).filter(|(known, _)| *known == card)) {
            (CardRequest::Link(_), Some(_)) => return Err(Outcome::CARD_EXISTS),
            (CardRequest::Link(_), None) if is_taken => return Err(Outcome::ACCOUNT_EXISTS),
            (CardRequest::Link(account), None) => {
                _ = self.cards.insert(key, (card, LinkedCard { account, is_blocked: false }))
            }
            (_, None) => return Err(Outcome::UNKNOWN_CARD),
            (CardRequest::Read, _) => {}
            (_, Some((_, linked))) => linked.is_blocked = asked == CardRequest::Block,
        }
        Ok(())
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
    /// A forced hold with the ID and terms of an earlier hold.
    Force(Index),
    ReuseId(Index, Kind),
    /// With what it leaves.
    ReversePart(Index, u64),
    /// With a currency, and whether its card is blocked.
    Annotated(Box<Self>, u16, bool),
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
    /// An earlier request, or its reversal that leaves this much, is settled with an archive that lags by `lag_millis`.
    Late {
        earlier: Index,
        leaving: Option<u64>,
        lag_millis: u64,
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
        1 => (0..60u64).prop_map(move |total| Instruction::ReduceHold(hold, total)),
        1 => Just(Instruction::Verify),
        3 => (amount(150), any::<bool>(), any::<bool>())
            .prop_map(move |(amount, has_hold, is_final)| Instruction::Post { amount, hold: has_hold.then_some(hold), is_final }),
        1 => (amount(150), 0..300u32).prop_map(|(amount, lifetime_millis)| Instruction::ForceHold { amount, lifetime_millis }),
        2 => (amount(80), 0..300u32).prop_map(|(amount, lifetime_millis)| Instruction::AuthorizeRefund { amount, lifetime_millis }),
        3 => (amount(300), any::<bool>())
            .prop_map(move |(amount, has_pending)| Instruction::PostRefund { amount, pending: has_pending.then_some(hold) }),
        1 => (1..100u16).prop_map(|code| match code {
            1 => Instruction::CloseAccount,
            _ => Instruction::SetCurrency(Currency::new(1 + code % 2).unwrap()),
        }),
        1 => select(vec![Instruction::Freeze, Instruction::Unfreeze, Instruction::Unfreeze, Instruction::Unfreeze]),
        1 => prop::option::of(amount(200)).prop_map(Instruction::SetPaymentCap),
        2 => (prop::option::weighted(0.9, amount(900)), 0..2u32)
            .prop_map(|(cap, day_starts)| Instruction::SetDailyCap { cap, day_starts }),
        2 => prop_oneof![-5_000..200i64, Just(i64::MIN)].prop_map(Instruction::SetLimit),
    ]
}

fn draft() -> impl Strategy<Value = Draft> {
    let annotated = (plain_draft(), 0..3u16, prop::bool::weighted(0.3))
        .prop_map(|(draft, currency, is_blocked)| Draft::Annotated(draft.into(), currency, is_blocked));
    prop_oneof![5 => plain_draft(), 1 => annotated]
}

fn plain_draft() -> impl Strategy<Value = Draft> {
    let payments = || {
        select(vec![
            Kind::AUTHORIZE,
            Kind::CREDIT,
            Kind::REVERSE,
            Kind::READ,
            Kind::READ_PROFILE,
            Kind::READ_SUMMARY,
            Kind::READ_FULL_SUMMARY,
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
        1 => ((0..48u8).prop_map(Kind), profile()),
        3 => (select(vec![Kind::LINK_CARD, Kind::BLOCK_CARD, Kind::UNBLOCK_CARD, Kind::READ_CARD]), prop::bool::weighted(0.1))
            .prop_map(|(kind, is_other)| (kind, vec![is_other.into(); 8])),
    ];
    let account =
        (0..40u64).prop_map(|small| small.wrapping_mul(if small % 2 == 0 { 1 } else { u64::MAX / 43 }));
    let amount = prop_oneof![10 => 0..200u64, 1 => any::<u64>(), 1 => Just(i64::MAX as u64)];
    let age = prop_oneof![400 => Just(0), 100 => -20..120i64, 4 => -60_001..0i64, 1 => Just(-60_001)];
    let new = (kind_and_payload, account, any::<u128>(), amount, age).prop_map(
        |((kind, payload), account, id, amount, age_millis)| Draft::New {
            ask: match kind {
                // Cards have few keys, and share two with accounts.
                Kind(30..=32 | 45) => {
                    let amount = if kind == Kind::LINK_CARD { amount } else { 0 };
                    Ask { kind, account: 36 + account % 4, id: RequestId(id), amount, payload }
                }
                _ => Ask { kind, account, id: RequestId(id), amount, payload },
            },
            age_millis,
        },
    );
    prop_oneof![
        6 => new,
        6 => (0..3u64, any::<u128>(), instruction(), any::<Index>())
            .prop_map(|(half, unique, instruction, hold)| Draft::Instruct { account: 2 * half, unique, instruction, hold }),
        2 => (any::<Index>(), select(vec![Kind::REVERSE, Kind::REVERSE, Kind::READ_STATEMENT, Kind::READ_FULL_STATEMENT])).prop_map(|(earlier, kind)| Draft::ReuseId(earlier, kind)),
        1 => any::<Index>().prop_map(Draft::Retry),
        1 => any::<Index>().prop_map(Draft::Force),
        2 => (any::<Index>(), 0..60u64).prop_map(|(earlier, leaving)| Draft::ReversePart(earlier, leaving)),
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
        6 => (any::<Index>(), prop::option::of(prop_oneof![Just(0), 1..30u64]), prop_oneof![0..5u64, 0..200u64])
            .prop_map(|(earlier, leaving, lag_millis)| Step::Late { earlier, leaving, lag_millis }),
        1 => any::<Index>().prop_map(Step::Corruption),
        1 => Just(Step::Reload),
    ]
}

struct World {
    model: Model,
    steady: Shard,
    troubled: Shard,
    sent: Vec<Ask>,
    feed: Vec<Change>,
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
        let mut steady = Shard::new(settings);
        steady.ledger.leave_trails();
        Self {
            model: Model::default(),
            steady,
            feed: Vec::new(),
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
            Draft::Annotated(draft, currency, is_blocked) => {
                return self.complete(*draft).map(|ask| ask.annotated(currency, is_blocked));
            }
            _ if recent.is_empty() => return None,
            Draft::ReversePart(earlier, amount) => {
                Ask { kind: Kind::REVERSE_PART, amount, ..earlier.get(recent).clone() }.with(&[])
            }
            Draft::Force(earlier) => {
                let hold = recent[..=earlier.index(recent.len())]
                    .iter()
                    .rfind(|ask| matches!(ask.kind, Kind(6 | 7)))?;
                Ask { kind: Kind::FORCE_HOLD, ..hold.clone() }
            }
            Draft::Retry(earlier) => earlier.get(recent).clone(),
            Draft::ReuseId(earlier, kind) => Ask { kind, ..earlier.get(recent).clone() }.with(&[]),
        };
        self.sent.push(ask.clone());
        Some(ask)
    }

    /// One in sixteen takes the account and ID of the last reversal in full, and one of the last in part, which may so have overtaken it.
    /// A day starts at this second or the next.
    fn instruct(&self, account: u64, unique: u128, mut instruction: Instruction, hold: Index) -> Ask {
        let now_millis = self.steady.now_millis;
        let reversal = self.sent.iter().rfind(|ask| match unique % 16 {
            0 => ask.kind == Kind::REVERSE,
            1 => ask.kind == Kind::REVERSE_PART,
            _ => false,
        });
        let (account, id) =
            reversal.map_or((account, RequestId::new(now_millis, unique)), |ask| (ask.account, ask.id));
        let open: Vec<_> = self
            .model
            .accounts
            .get(&account)
            .iter()
            .flat_map(|it| it.holds.keys().chain(it.refunds.keys()))
            .copied()
            .collect();
        match &mut instruction {
            Instruction::IncreaseHold(id, _)
            | Instruction::Capture(id, _)
            | Instruction::Release(id, _)
            | Instruction::ReduceHold(id, _)
            | Instruction::Post { hold: Some(id), .. }
            | Instruction::PostRefund { pending: Some(id), .. }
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

    fn apply(
        &mut self,
        wait_millis: u64,
        drafts: Vec<Draft>,
        sequencers: usize,
        is_speculative: bool,
    ) -> Vec<Ask> {
        self.steady.now_millis += wait_millis;
        self.troubled.now_millis += wait_millis;
        let asks: Vec<Ask> = drafts.into_iter().filter_map(|draft| self.complete(draft)).collect();
        self.apply_asks(&asks, sequencers, is_speculative);
        asks
    }

    /// Half of these go to the last few requests that were settled so, and thus repeat or overtake each other.
    fn settle_late(&mut self, earlier: Index, leaving: Option<u64>, lag_millis: u64) {
        let horizon = self.steady.ledger.stats().horizon_millis;
        let forgotten = self.sent.iter().rev().filter(|ask| ask.id.millis() < horizon && !ask.kind.is_read());
        let forgotten: Vec<_> = forgotten
            .filter(|ask| ask.request().is_valid_under(RulesVersion::CURRENT))
            .take(if lag_millis.is_multiple_of(2) { 2 } else { 200 })
            .collect();
        if forgotten.is_empty() {
            return;
        }
        let ask = (*earlier.get(&forgotten)).clone();
        let ask = match leaving {
            None => ask,
            Some(0) => Ask { kind: Kind::REVERSE, ..ask }.with(&[]),
            Some(amount) => Ask { kind: Kind::REVERSE_PART, amount, ..ask }.with(&[]),
        };
        self.sent.push(ask.clone());
        let end = UnixTime((self.steady.now_millis - lag_millis) * 1_000_000);
        let is_found =
            |it: &&Change| (it.account, it.id) == (AccountId(ask.account), ask.id) && it.time < end;
        let mut found: Vec<_> = self.feed.iter().filter(is_found).cloned().collect();
        types::ProfileKey::of(&HASH_KEY, AccountId(ask.account)).reveal(&ask.request(), &mut found);
        let branch = self.steady.ledger.lineage().newest().unwrap_or_default();
        let types::Unwrapped { request, annotations, .. } = ask.request().unwrapped().unwrap();
        let (plain, currency) = (Ask::from(request), annotations.currency);
        let own = self.model.accounts.get(&ask.account).and_then(|account| account.currency);
        match LateStep::on_account_in(Some(own), &ask.request(), &found, end, branch) {
            LateStep::Answered { change, payload } => {
                let first = self.model.first_answer(&plain, currency, true).unwrap();
                assert_eq!(
                    (change.outcome, change.position, change.balance, &payload),
                    (first.outcome, first.position.into(), first.balance, &first.payload)
                );
            }
            LateStep::Conflict => {
                assert_eq!(
                    self.model.first_answer(&plain, currency, false),
                    Some(refusal(Outcome::ID_CONFLICT))
                );
            }
            LateStep::Send(late) => self.apply_asks(&[ask.late(late)], 1, false),
        }
    }

    fn apply_asks(&mut self, asks: &[Ask], sequencers: usize, is_speculative: bool) {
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
        let decided = self.model.answered.keys().chain(self.model.overruled.keys());
        let remembered = decided.filter(|key| key.1.millis() >= stats.horizon_millis);
        let notes = self.model.noted.iter().filter(|(_, hold, _)| hold.millis() >= stats.horizon_millis);
        let period = WINDOW_MILLIS / 8;
        let stand_ins = self
            .model
            .stand_ins
            .iter()
            .filter(|(millis, _)| millis / period * period >= stats.horizon_millis);
        let (certain, possible) = (
            stand_ins.clone().filter(|(_, is_certain)| *is_certain).count(),
            stand_ins.count()
                + notes.count()
                + 2 * self.model.noted_twice.iter().filter(|it| it.millis() >= stats.horizon_millis).count(),
        );
        assert!((certain..=possible).contains(&(stats.idempotency_entries as usize - remembered.count())));
        assert_eq!(stats.accounts, self.model.accounts.len() as u64);
        self.feed.extend(self.steady.take_changes());
        asks.iter().for_each(|ask| self.check_feed(ask.account));
    }

    /// An account's changes sum to its balances and its arrears, once a request has made its expiries known.
    fn check_feed(&self, number: u64) {
        let is_current = |_: &&NaiveAccount| {
            let mut changes =
                self.feed.iter().rev().take_while(|it| it.time.millis() == self.steady.now_millis);
            changes.any(|it| it.account.0 == number && !matches!(it.kind, Kind(30..=32)))
        };
        let Some(account) = self.model.accounts.get(&number).filter(is_current) else { return };
        let changes = self.feed.iter().filter(|change| change.account.0 == number);
        let sum =
            |part: fn(&Change) -> i64| changes.clone().map(|change| i128::from(part(change))).sum::<i128>();
        assert_eq!(
            [sum(|it| it.available_change), sum(|it| it.posted_change), sum(|it| it.arrears_change)],
            [account.available(), account.statement(false).posted.into(), account.arrears()]
        );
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
                self.apply(wait_millis, drafts, sequencers, is_speculative);
            }
            Step::Keep => self.keep(1),
            Step::Late { earlier, leaving, lag_millis } => self.settle_late(earlier, leaving, lag_millis),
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

/// Requests of every kind but events, many of which name earlier ones, for one entry after another. Each has its time.
pub fn traffic() -> impl Strategy<Value = Vec<(u64, Vec<Ask>)>> {
    let entry = (prop_oneof![60 => 0..15u64, 1 => 0..1_000u64], prop::collection::vec(draft(), 0..12));
    prop::collection::vec(entry, 1..120).prop_map(|entries| {
        let mut world = World::new(Settings { retry_window_millis: WINDOW_MILLIS, ..Settings::default() });
        let complete = |(wait_millis, drafts): (u64, Vec<Draft>)| {
            let asks = world.apply(wait_millis, drafts, 1, false);
            (world.steady.now_millis, asks)
        };
        entries.into_iter().map(complete).collect()
    })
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
