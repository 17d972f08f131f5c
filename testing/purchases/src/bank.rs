//! A real ledger with one account, and its feed. Every step can be taken back.

use ledger::{Ledger, Memory, Resharder};
use types::feed::{Block, Change};
use types::{
    AccountId, Annotations, Answer, Currency, Entry, Epoch, HashKey, Instruction, Kind, LateStep, Outcome,
    Point, Position, ReplicaId, Request, RequestId, Results, RulesVersion, Settings, ShardId, Statement,
    UnixTime,
};

use crate::story::EUROS;

pub const ACCOUNT: AccountId = AccountId(1);
pub const START_MILLIS: u64 = 1_800_000_000_000;
/// Each step takes a millisecond, and no search goes so deep that this matters.
pub const WINDOW_MILLIS: u64 = 100_000;

const HASH_KEY: HashKey = HashKey::new([1; 16]);

fn settings() -> Settings {
    let (account_memory, id_memory) = (1 << 16, 1 << 20);
    Settings { account_memory, id_memory, retry_window_millis: WINDOW_MILLIS, ..Settings::default() }
}

/// An answer that owns its payload.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reply {
    pub outcome: Outcome,
    pub position: Position,
    pub balance: i64,
    pub payload: Vec<u8>,
}

impl From<Answer<'_>> for Reply {
    fn from(Answer { outcome, position, balance, payload }: Answer) -> Self {
        Self { outcome, position, balance, payload: payload.to_vec() }
    }
}

/// What a sender has read of the feed.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    /// How many of its first changes are missing, and how many there were.
    pub gap: usize,
    pub length: usize,
    pub complete_before_millis: u64,
}

/// Where the bank stands, so that it can go back there.
#[derive(Clone, Copy)]
pub struct Moment {
    point: Point,
    pub now_millis: u64,
    feed_length: usize,
}

pub struct Bank {
    pub ledger: Ledger,
    /// Those of the next step.
    pub rules: RulesVersion,
    pub feed: Vec<Change>,
    pub at: Moment,
    /// The account just after the last step, and its available balance.
    pub statement: Statement,
    pub available: i64,
}

impl Bank {
    /// The account has a currency, a limit of 0, and a daily cap that it never reaches.
    pub fn new(balance: u64, rules: RulesVersion) -> Self {
        let mut ledger =
            Ledger::new(ShardId(0), &settings(), HASH_KEY, &Memory::default()).expect("it is small");
        ledger.leave_trails();
        let at = Moment { point: Point::default(), now_millis: START_MILLIS, feed_length: 0 };
        let mut bank =
            Self { ledger, rules, feed: Vec::new(), at, statement: Statement::default(), available: 0 };
        let mut commands = Vec::new();
        Request {
            kind: Kind::OPEN,
            id: bank.fresh_id(0),
            account: ACCOUNT,
            amount: balance,
            payload: &[0; 8],
        }
        .encode(&mut commands);
        let currency = Instruction::SetCurrency(Currency::new(EUROS).expect("it is a currency"));
        bank.instruct(currency, 1, &mut commands);
        bank.instruct(Instruction::SetDailyCap { cap: Some(1_000), day_starts: 0 }, 2, &mut commands);
        bank.apply(commands);
        bank.ledger.keep();
        bank
    }

    /// The bank that a backup of this one is restored as, beside its archive.
    pub fn restored(mut self) -> Self {
        self.ledger.keep();
        let time = UnixTime(self.at.now_millis * 1_000_000);
        let resharder =
            Resharder::new(ShardId(0), &settings(), HASH_KEY, &Memory::default(), self.at.point, time);
        let mut resharder = resharder.expect("it is small");
        resharder.take_from(self.ledger, |_| true).expect("it has the same budgets");
        let mut bank = Self { ledger: resharder.awaiting_archive().finish(), ..self };
        bank.ledger.leave_trails();
        bank.pass(0);
        bank.ledger.keep();
        bank
    }

    /// One that no other step uses.
    pub fn fresh_id(&self, number: usize) -> RequestId {
        RequestId::new(self.at.now_millis, u128::from(self.at.point.slot.0 + 1) << 8 | number as u128)
    }

    fn instruct(&self, instruction: Instruction, number: usize, commands: &mut Vec<u8>) {
        instruction.request(ACCOUNT, self.fresh_id(number), &mut [0; 16]).encode(commands);
    }

    /// Sends the request under this cap on each payment. With a `reading` it is settled as a late one is.
    pub fn send(
        &mut self,
        request: Request,
        annotations: &Annotations,
        cap: Option<u64>,
        reading: Option<Reading>,
    ) -> Reply {
        let ([first, second], mut commands) = (&mut [Vec::new(), Vec::new()], Vec::new());
        let mut request = request.annotate(annotations, first);
        if let Some(Reading { gap, length, complete_before_millis }) = reading {
            let branch = self.ledger.lineage().newest().expect("the opening is committed");
            match LateStep::of(
                &request,
                &self.feed[gap..length],
                UnixTime(complete_before_millis * 1_000_000),
                branch,
            ) {
                LateStep::Answered { change, payload } => {
                    let position =
                        Position { slot: change.position.slot, place: change.position.place.cast_unsigned() };
                    let reply = Reply { outcome: change.outcome, position, balance: change.balance, payload };
                    self.pass(0);
                    return reply;
                }
                LateStep::Conflict => {
                    self.pass(0);
                    return Answer::undecided(Outcome::ID_CONFLICT).into();
                }
                LateStep::Send(late) => request = late.wrap(request, second),
            }
        }
        cap.into_iter().for_each(|_| self.instruct(Instruction::SetPaymentCap(cap), 254, &mut commands));
        request.encode(&mut commands);
        cap.into_iter().for_each(|_| self.instruct(Instruction::SetPaymentCap(None), 255, &mut commands));
        self.apply(commands).swap_remove(cap.is_some().into())
    }

    /// A step in which only time passes. Whatever is then done to the ledger is taken back with it.
    pub fn pass(&mut self, millis: u64) {
        self.at.now_millis += millis;
        self.apply(Vec::new());
    }

    /// All the feed, as an archive would have it before the next step.
    pub fn read_feed(&self) -> Reading {
        Reading { gap: 0, length: self.feed.len(), complete_before_millis: self.at.now_millis + 1 }
    }

    pub fn go_back_to(&mut self, moment: Moment) {
        self.ledger.undo_after(moment.point.slot);
        self.feed.truncate(moment.feed_length);
        self.at = moment;
    }

    fn apply(&mut self, mut commands: Vec<u8>) -> Vec<Reply> {
        Request {
            kind: Kind::READ_FULL_STATEMENT,
            id: RequestId(0),
            account: ACCOUNT,
            amount: 0,
            payload: &[],
        }
        .encode(&mut commands);
        let (mut body, mut replies, now_millis) = (Vec::new(), Vec::<Reply>::new(), self.at.now_millis + 1);
        Entry::push_frame(&mut body, ReplicaId(0), &commands);
        let Point { slot, digest } = self.at.point;
        let entry = Entry::under(
            self.rules,
            digest,
            Epoch(1),
            slot.next(),
            UnixTime(now_millis * 1_000_000),
            body.into(),
        );
        self.ledger.apply_speculatively(&entry, |sequencer, bytes| {
            let mut results = Results::new(Position::new(slot.next(), ShardId(0), sequencer, 0), bytes);
            replies.extend(std::iter::from_fn(|| results.take().ok()).map(Reply::from));
        });
        let mut block = Vec::new();
        self.ledger.newest_trail().expect("it leaves trails").encode(&mut block);
        let decoded = Block::take(&mut block.into()).and_then(|block| block.decode(&mut self.feed));
        decoded.expect("the ledger has written it");
        let read = replies.pop().expect("the statement comes last");
        (self.statement, self.available) =
            (Statement::decode(&read.payload).expect("the account is open"), read.balance);
        self.at = Moment { point: entry.point, now_millis, feed_length: self.feed.len() };
        replies
    }
}
