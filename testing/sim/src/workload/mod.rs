//! What the gateways ask for.
//!
//! Payments go to accounts 1 to N, each once it is known to be open, or to accounts that are never opened. That
//! is the ledger that the history checker knows. Opens and profiles also go to a few accounts with sparse
//! numbers, and may race each other freely. In some runs, two accounts in three see holds and controls too,
//! and in half of those runs clearing. Those runs have events too, on accounts of their own.

mod cards;
mod clearing;
mod purchases;
mod transfers;

use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;

use rand::{Rng, RngCore};
use types::{
    AccountId, EncodedAnnotations, Event, Kind, Late, Outcome, Request, RequestId, ShardId, ShardMap,
    UnixTime, Unwrapped,
};

pub use self::transfers::{TRANSFER_ACCOUNTS, TRANSFER_LIMIT};
use crate::parameters::{Parameters, Traffic};
use crate::random_source::RandomSource;
use crate::world::HASH_KEY;

/// How many earlier requests are kept, to be retried or reversed.
const RECALLED: usize = 512;

/// A request that owns its payload, and keeps its annotations and the archive's word apart from that.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ask {
    pub kind: Kind,
    pub id: RequestId,
    pub account: AccountId,
    pub amount: u64,
    pub payload: Rc<[u8]>,
    pub annotations: EncodedAnnotations,
    pub late: Option<Rc<Late>>,
}

impl Ask {
    pub fn read(account: AccountId) -> Self {
        Request { kind: Kind::READ, id: RequestId(0), account, amount: 0, payload: &[] }.into()
    }

    /// Shows `take` the request as it travels.
    pub fn wrapped<T>(&self, take: impl FnOnce(Request) -> T) -> T {
        let [first, second] = &mut [Vec::new(), Vec::new()];
        let annotated = self.annotations.apply(self.request(), first);
        take(self.late.as_ref().map_or(annotated, |late| late.wrap(annotated, second)))
    }

    /// Without its annotations and the archive's word.
    pub fn request(&self) -> Request<'_> {
        let Self { kind, id, account, amount, .. } = *self;
        Request { kind, id, account, amount, payload: &self.payload }
    }

    pub fn is_read(&self) -> bool {
        self.kind.is_read()
    }

    /// Whether the history checker knows its kind, and that is not a reversal in full or a plain read.
    fn is_payment(&self) -> bool {
        matches!(self.kind, Kind::AUTHORIZE | Kind::CREDIT) || self.detail().is_some()
    }

    /// What all attempts at one request have in common. The ledger ignores a reversal's amount.
    pub fn identity(&self) -> (AccountId, RequestId, u8, u64) {
        let terms = match self.kind {
            Kind::REVERSE => 0,
            Kind::EVENT | Kind::TRANSFER => Event::digest_of(&[&self.amount.to_le_bytes(), &self.payload]),
            _ => self.amount,
        };
        (self.account, self.id, self.kind.0, terms)
    }

    fn reversal(self) -> Self {
        Self { kind: Kind::REVERSE, payload: Rc::default(), ..self }
    }
}

impl From<Request<'_>> for Ask {
    fn from(request: Request<'_>) -> Self {
        let malformed = Unwrapped { request, annotations: Default::default(), late: None };
        let Unwrapped { request, annotations, late } = request.unwrapped().unwrap_or(malformed);
        let Request { kind, id, account, amount, payload } = request;
        let (annotations, late) = (EncodedAnnotations::new(&annotations), late.map(Rc::new));
        Self { kind, id, account, amount, payload: payload.into(), annotations, late }
    }
}

#[derive(Clone, Copy)]
enum Move {
    Authorize,
    Credit,
    Read,
    Retry,
    Reverse,
    /// A reversal whose authorization comes later.
    ReverseEarly,
    Conflict,
    Nonsense,
    Open,
    WriteProfile,
    ReadProfile,
}

/// Draws requests.
pub struct Workload {
    rng: RandomSource,
    traffic: Traffic,
    shard_map: ShardMap,
    retry_window_millis: u64,
    mix: Vec<(u32, Move)>,
    is_open: Vec<bool>,
    open_for_transfers: BTreeSet<AccountId>,
    recent: VecDeque<Ask>,
    /// The authorization whose reversal went ahead of it.
    overtaken: Option<Ask>,
}

impl Workload {
    pub fn new(parameters: &Parameters, mut rng: RandomSource) -> Self {
        let usual = [
            (40, Move::Authorize),
            (12, Move::Credit),
            (12, Move::Read),
            (10, Move::Retry),
            (6, Move::Reverse),
            (2, Move::ReverseEarly),
            (1, Move::Conflict),
            (1, Move::Nonsense),
            (2, Move::Open),
            (4, Move::WriteProfile),
            (4, Move::ReadProfile),
        ];
        Self {
            mix: usual.map(|(weight, what)| (weight * rng.pick(&[1, 2, 2, 6]), what)).into(),
            rng,
            traffic: parameters.traffic,
            shard_map: ShardMap::new(HASH_KEY, parameters.grid.shards),
            retry_window_millis: parameters.settings.retry_window_millis,
            is_open: vec![false; parameters.traffic.accounts as usize + 1],
            open_for_transfers: BTreeSet::new(),
            recent: VecDeque::new(),
            overtaken: None,
        }
    }

    /// The next request, from a gateway whose clock shows `wall`.
    pub fn next(&mut self, wall: UnixTime) -> Ask {
        let ask = if self.traffic.has_transfers && self.rng.one_in(3) {
            self.transfer(wall)
        } else {
            let ask = self.overtaken.take_if(|_| self.rng.one_in(4)).unwrap_or_else(|| self.draw(wall));
            if self.traffic.has_clearing && !TRANSFER_ACCOUNTS.contains(&ask.account.0) {
                ask.annotated()
            } else {
                ask
            }
        };
        if self.recent.len() == RECALLED {
            self.recent.pop_back();
        }
        self.recent.push_front(ask.clone());
        ask
    }

    pub fn learn_splits(&mut self, configuration: &types::Configuration) {
        self.shard_map = self.shard_map.clone().with(configuration.splits.iter().copied());
    }

    /// Learns how a request ended.
    pub fn note(&mut self, ask: &Ask, outcome: Outcome) {
        if ask.kind == Kind::OPEN && matches!(outcome, Outcome::OK | Outcome::ACCOUNT_EXISTS) {
            self.is_open.get_mut(ask.account.0 as usize).into_iter().for_each(|is_open| *is_open = true);
            self.open_for_transfers.extend(Some(ask.account).filter(|it| TRANSFER_ACCOUNTS.contains(&it.0)));
        }
    }

    /// Reads of the balance and the profile of every account that is known to be open.
    pub fn audit(&self) -> Vec<Ask> {
        let open = (1..=self.traffic.accounts).filter(|&number| self.is_open[number as usize]);
        let reads = open.map(AccountId).map(Ask::read);
        let reads = reads.flat_map(|read| [Ask { kind: Kind::READ_PROFILE, ..read.clone() }, read]);
        reads.chain(self.open_for_transfers.iter().copied().map(Ask::read)).collect()
    }

    /// An account of `shard` that is never opened.
    pub fn unopened_account(&self, shard: ShardId) -> AccountId {
        self.shard_map.accounts_of(shard, self.traffic.accounts + 1).next().expect("endless")
    }

    /// A fresh request that `shard` must log and remember, whether or not any account is open.
    pub fn proof(&mut self, shard: ShardId, wall: UnixTime) -> Ask {
        let account = self.unopened_account(shard);
        let id = RequestId::new(wall.millis(), self.rng.random());
        Ask { kind: Kind::CREDIT, id, amount: 1, ..Ask::read(account) }
    }

    /// Opens an account of `shard` that nothing else names.
    pub fn open_in(&mut self, shard: ShardId, wall: UnixTime) -> Ask {
        let first = self.rng.random_range(1 << 40..1 << 60);
        let account = self.shard_map.accounts_of(shard, first).next().expect("endless");
        let fresh = self.proof(shard, wall);
        self.open(Ask { account, ..fresh })
    }

    fn draw(&mut self, wall: UnixTime) -> Ask {
        let fresh = Ask { id: self.id(wall), amount: self.rng.spread(1..=400), ..Ask::read(self.account()) };
        if self.is_open.get(fresh.account.0 as usize) == Some(&false) {
            return self.open(fresh);
        }
        let authorize = Ask { kind: Kind::AUTHORIZE, ..fresh.clone() };
        let is_card = self.traffic.has_cards && !fresh.account.0.is_multiple_of(3) && !self.rng.one_in(4);
        match self.rng.weighted(&self.mix) {
            Move::Reverse if self.traffic.has_clearing && self.rng.one_in(3) => {
                self.reverse_part().unwrap_or(fresh)
            }
            Move::ReadProfile if self.traffic.has_clearing && self.rng.one_in(2) => self.linked_card(fresh),
            Move::Authorize | Move::Read if self.traffic.has_clearing && self.rng.one_in(3) => {
                self.event(fresh)
            }
            Move::Authorize if is_card => self.card(fresh, wall),
            Move::Authorize => authorize,
            Move::Credit if self.rng.one_in(200) => {
                Ask { kind: Kind::CREDIT, amount: i64::MAX as u64, ..fresh }
            }
            Move::Credit => Ask { kind: Kind::CREDIT, ..fresh },
            Move::Read => fresh,
            Move::Retry => self.recall().unwrap_or(fresh),
            Move::Reverse => self.recall_payment().map_or(fresh, Ask::reversal),
            Move::ReverseEarly => {
                let overtaken = if is_card { self.card(fresh, wall) } else { authorize };
                self.overtaken.insert(overtaken).clone().reversal()
            }
            Move::Conflict => {
                self.recall_payment().map_or(authorize, |paid| Ask { amount: fresh.amount, ..paid })
            }
            Move::Nonsense if self.rng.one_in(2) => Ask { kind: Kind(125), ..fresh },
            Move::Nonsense => Ask { amount: self.rng.pick(&[0, u64::MAX]), ..authorize },
            Move::Open => {
                let account = self.any_account(fresh.account);
                self.open(Ask { account, ..fresh })
            }
            Move::WriteProfile => {
                let account = self.any_account(fresh.account);
                Ask { kind: Kind::WRITE_PROFILE, account, payload: self.profile().into(), ..fresh }
            }
            Move::ReadProfile => {
                Ask { kind: Kind::READ_PROFILE, account: self.any_account(fresh.account), ..fresh }
            }
        }
    }

    /// Mostly made just now, but some are old and some are from the future.
    fn id(&mut self, wall: UnixTime) -> RequestId {
        const YEAR_MILLIS: u64 = 365 * 24 * 3_600_000;
        // An ID holds its memory until its own time is past, which a tight budget would wait for.
        let farthest = if self.traffic.is_memory_tight { self.retry_window_millis } else { 120_000 };
        let millis = match self.rng.random_range(0..100) {
            0..3 => wall.millis() - self.rng.spread(1..=self.retry_window_millis * 16),
            3 => wall.millis() + self.rng.spread(1..=farthest),
            4 if self.rng.one_in(4) => wall.millis() + YEAR_MILLIS,
            _ => wall.millis(),
        };
        RequestId::new(millis, self.rng.random())
    }

    /// Low numbers are hot. The one past the last is never opened.
    fn account(&mut self) -> AccountId {
        let accounts = self.traffic.accounts;
        AccountId(match self.rng.random_range(0..100) {
            0 => accounts + 1,
            1..50 => self.rng.spread(1..=accounts),
            _ => self.rng.random_range(1..=accounts),
        })
    }

    /// `usual` if it may be opened, or else one of the sparse accounts, which see no payments.
    fn any_account(&mut self, usual: AccountId) -> AccountId {
        if usual.0 <= self.traffic.accounts && !self.rng.one_in(3) {
            return usual;
        }
        AccountId(u64::MAX - (self.rng.spread(1..=64) - 1) * 0x0101_0101_0101)
    }

    fn open(&mut self, fresh: Ask) -> Ask {
        let mut payload = self.traffic.limit.to_le_bytes().to_vec();
        if self.rng.one_in(2) {
            payload.extend(self.profile());
        }
        Ask {
            kind: Kind::OPEN,
            amount: self.traffic.opening_balance as u64,
            payload: payload.into(),
            ..fresh
        }
    }

    /// No two are alike, so a profile that is read back names its writer.
    fn profile(&mut self) -> Vec<u8> {
        let mut profile = vec![0; self.traffic.profile_bytes];
        self.rng.fill_bytes(&mut profile);
        profile
    }

    fn recall(&mut self) -> Option<Ask> {
        self.recent.get(self.rng.spread(1..=RECALLED as u64) as usize - 1).cloned()
    }

    fn recall_payment(&mut self) -> Option<Ask> {
        self.recall().filter(Ask::is_payment)
    }
}
