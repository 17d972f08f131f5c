//! A listener, a ledger and an archive, joined without I/O.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::ready;
use std::pin::pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use crate::Order;
use crate::iso8583::{Field, Message, MessageType, Step, Task, receive, sent_at};
use client::{Decision, Reply};
use ledger::{Ledger, Loader, Memory, Places, Resharder, Rules, SnapshotStep};
use types::feed::{Block, Change};
use types::{
    AccountId, Annotations, Class, Currency, Entry, Epoch, HashKey, Kind, Late, LateStep, LinkedCard, NodeId,
    Outcome, Position, ReplicaId, Request, RequestId, Results, Settings, ShardId, Statement, UnixTime,
};

pub const OPENING: u64 = 10_000;
const START: UnixTime = UnixTime(1_830_000_000_000_000_000);
const HASH_KEY: HashKey = HashKey::new([1; 16]);

/// A message for whichever card is in use.
#[derive(Clone, Debug)]
pub struct Wire {
    pub message_type: u16,
    /// Field 7, in seconds since the card was opened.
    pub second: u64,
    trace: u32,
    quote: Option<(u16, u32, u64)>,
    fields: BTreeMap<u8, String>,
}

impl Wire {
    pub fn new(message_type: u16, trace: u32, amount: u64) -> Self {
        Self { message_type, second: 0, trace, quote: None, fields: BTreeMap::new() }
            .of(amount)
            .with(49, "978")
    }

    pub fn with(mut self, field: u8, value: &str) -> Self {
        self.fields.insert(field, value.into());
        self
    }

    pub fn of(self, amount: u64) -> Self {
        self.with(4, &format!("{amount:012}"))
    }

    pub fn at(self, second: u64) -> Self {
        Self { second, ..self }
    }

    pub fn leaving(self, amount: u64) -> Self {
        self.with(95, &format!("{amount:012}{:030}", 0))
    }

    /// The same fields, and so the same name, under another type.
    pub fn again(&self, message_type: u16) -> Self {
        Self { message_type, ..self.clone() }
    }

    /// A message with a name of its own, which quotes this one and has its amount and processing code.
    pub fn quoted_by(&self, message_type: u16, trace: u32) -> Self {
        let fields =
            self.fields.clone().into_iter().filter(|(field, _)| [3, 4, 49].contains(field)).collect();
        let quote = Some((self.message_type, self.trace, self.second));
        Self { message_type, second: self.second, trace, quote, fields }
    }

    pub fn fee(&self) -> u64 {
        self.fields.get(&28).map_or(0, |fee| fee[1..].parse().unwrap())
    }

    pub fn has_name_of(&self, other: &Self) -> bool {
        self.trace == other.trace
    }

    fn encode(&self, card: AccountId, opened: UnixTime) -> Vec<u8> {
        let time = |second| sent_at(opened + Duration::from_secs(second));
        let (mut message, mut bytes) = (Message::new(MessageType(self.message_type)), Vec::new());
        message.set(Field(2), card.0.to_string());
        message.set(Field(7), time(self.second));
        message.set(Field(11), format!("{:06}", self.trace));
        if let Some((message_type, trace, second)) = self.quote {
            message.set(Field(90), format!("{message_type:04}{trace:06}{}{:022}", time(second), 0));
        }
        self.fields.iter().for_each(|(&field, value)| message.set(Field(field), value.as_str()));
        message.encode(&mut bytes);
        bytes.split_off(2)
    }
}

/// What a card's purchases have come to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Books {
    pub debited: i64,
    pub held: u64,
    pub pending: u64,
}

pub fn text(response: &Message, field: u8) -> &str {
    str::from_utf8(response.get(Field(field)).unwrap_or_default()).unwrap()
}

pub struct Bank {
    ledger: Ledger,
    settings: Settings,
    now: UnixTime,
    card: LinkedCard,
    opened: UnixTime,
    /// The feed of the card that is in use.
    changes: Vec<Change>,
    pub has_archive: bool,
    /// How many of the changes came before it began.
    unarchived: usize,
    /// Where it has stopped, if it has.
    archive_end: Option<UnixTime>,
    /// That of the latest message.
    undone: Option<u64>,
    /// After this many more requests the edge loses the cluster.
    pub requests_left: usize,
}

impl Bank {
    pub fn new() -> Self {
        Self::with_id_memory(32 << 10)
    }

    pub fn with_id_memory(id_memory: u64) -> Self {
        let settings = Settings { id_memory, account_memory: 64 << 20, ..Settings::default() };
        let mut ledger = Ledger::new(ShardId(0), &settings, HASH_KEY, &Memory::default()).unwrap();
        ledger.leave_trails();
        let (card, changes) = (LinkedCard { account: AccountId(0), is_blocked: false }, Vec::new());
        let mut bank = Self {
            ledger,
            settings,
            now: START,
            card,
            opened: START,
            changes,
            has_archive: false,
            unarchived: 0,
            archive_end: None,
            undone: None,
            requests_left: usize::MAX,
        };
        bank.open_next_card();
        bank
    }

    pub fn open_next_card(&mut self) {
        self.open_next_card_in(Currency::new(978));
    }

    pub fn open_next_card_in(&mut self, currency: Option<Currency>) {
        // What is forgotten of earlier cards is then too old to have been this one's.
        self.wait(2 * u64::from(types::SECONDS_IN_A_DAY));
        (self.card.account.0, self.opened) = (self.card.account.0 + 1, self.now);
        self.changes.clear();
        self.unarchived = 0;
        let opening = Order::open(self.card.account, self.new_id(), OPENING as i64, 0, &[]);
        let annotations = Annotations { currency, ..Annotations::default() };
        assert_eq!(self.apply(opening.annotated(&annotations).request()).outcome(), Outcome::OK);
    }

    /// Has the ledger decide by these rules, as it does for the log in a backup.
    pub fn follow(&mut self, rules: Rules) {
        self.ledger.follow(rules);
    }

    /// Gives the edge an archive that has nothing from before now.
    pub fn begin_archive(&mut self) {
        (self.has_archive, self.unarchived) = (true, self.changes.len());
    }

    /// Has the archive miss what comes from now on, or catch up.
    pub fn stall_archive(&mut self, is_stalled: bool) {
        self.archive_end = is_stalled.then_some(self.now);
    }

    pub fn block_card(&mut self) {
        self.card.is_blocked = true;
    }

    fn new_id(&self) -> RequestId {
        RequestId::new(self.now.millis(), self.ledger.applied().slot.0.into())
    }

    /// Sends the ledger a request of an issuer's.
    pub fn instruct(&mut self, instruction: types::Instruction) {
        let order = Order::instruct(self.card.account, self.new_id(), instruction);
        assert_eq!(self.apply(order.request()).outcome(), Outcome::OK);
    }

    /// Places the hold that an 0120 quotes, as earlier releases did.
    pub fn stand_in_as_earlier_releases_did(&mut self, quoted: &Wire, amount: u64) {
        let hold = types::Instruction::ForceHold { amount, lifetime_millis: crate::order::HOLD_MILLIS };
        let order = Order::instruct(self.card.account, self.id_as(100, quoted), hold);
        assert_eq!(self.apply(order.request()).outcome(), Outcome::OK);
    }

    /// Posts a final clearing row for this 0100, as the first release that cleared files did.
    pub fn clear_as_earlier_releases_did(&mut self, hold: &Wire, amount: u64) {
        self.instruct(types::Instruction::Post { amount, hold: Some(self.id_as(100, hold)), is_final: true });
    }

    /// Posts a final clearing row for this 0100, with its retrieval number.
    pub fn clear_with_number(&mut self, hold: &Wire, amount: u64) {
        let annotations = Annotations { retrieval_number: &hold.fields[&37], ..Annotations::default() };
        let (hold, alias) = (self.id_as(100, hold), types::Alias::NONE);
        let row = types::ClearedRow { amount, hold, alias, is_refund: false, needs_hold: true };
        let order = Order::follow_up(self.card.account, self.new_id(), types::FollowUp::Clear(row));
        assert_eq!(self.apply(order.annotated(&annotations).request()).outcome(), Outcome::OK);
    }

    /// Posts a final clearing row for this 0100.
    pub fn clear(&mut self, hold: &Wire, amount: u64) {
        assert_eq!(self.try_to_clear(hold, amount), Outcome::OK);
    }

    /// Sends such a row as one that was not looked up in history.
    pub fn try_to_clear(&mut self, hold: &Wire, amount: u64) -> Outcome {
        let (hold, alias) = (self.id_as(100, hold), types::Alias::NONE);
        self.post_row(types::ClearedRow { amount, hold, alias, is_refund: false, needs_hold: true })
    }

    /// Posts the row of an 0200 or 0220 that quotes nothing.
    pub fn clear_sale(&mut self, sale: &Wire, amount: u64) {
        let (hold, alias) = (self.id_as(100, sale), types::Alias::of(self.id_as(200, sale)));
        let row = types::ClearedRow { amount, hold, alias, is_refund: false, needs_hold: false };
        assert_eq!(self.post_row(row), Outcome::OK);
    }

    fn post_row(&mut self, row: types::ClearedRow) -> Outcome {
        let order = Order::follow_up(self.card.account, self.new_id(), types::FollowUp::Clear(row));
        self.apply(order.request()).outcome()
    }

    /// This is how they made an ID.
    fn id_as(&self, message_type: u16, wire: &Wire) -> RequestId {
        let name = format!("{message_type:04}{:06}{:011}", wire.trace, 0);
        let millis = self.opened.millis() + wire.second * 1_000;
        RequestId::new(millis, xxhash_rust::xxh3::xxh3_128(name.as_bytes()))
    }

    /// Posts an 0220 as earlier releases did if its 0200 had been declined.
    pub fn post_as_earlier_releases_did(&mut self, advice: &Wire, amount: u64) {
        let id = self.id_as(220, advice);
        let post = types::Instruction::Post { amount, hold: None, is_final: true };
        assert_eq!(self.apply(Order::instruct(self.card.account, id, post).request()).outcome(), Outcome::OK);
    }

    /// Returns the card's age in seconds.
    pub fn wait(&mut self, seconds: u64) -> u64 {
        self.now = UnixTime((self.now.millis() / 1_000 + seconds) * 1_000_000_000);
        (self.now.millis() - self.opened.millis()) / 1_000
    }

    fn wait_for_the_retry_window(&mut self) -> u64 {
        self.wait(200)
    }

    /// Lets time and other traffic pass until the ledger has forgotten the next minute's IDs. Returns the card's age in seconds.
    pub fn forget(&mut self) -> u64 {
        let last = self.now.millis() + 60_000;
        while self.ledger.stats().horizon_millis <= last {
            self.wait_for_the_retry_window();
            let mut commands = Vec::new();
            for number in 0..100 {
                let id = RequestId::new(self.now.millis() + 1, number);
                Order::authorize(AccountId(0), id, 1, false).request().encode(&mut commands);
            }
            self.apply_frame(&commands);
        }
        self.wait_for_the_retry_window()
    }

    /// Has other cards send more messages than the ledger keeps names of, and forgets them. Returns the card's age in seconds.
    pub fn forget_names(&mut self) -> u64 {
        for round in 0..180 {
            self.wait_for_the_retry_window();
            let mut commands = Vec::new();
            for number in 0..100 {
                let id = RequestId::new(self.now.millis(), round * 100 + number);
                Order::authorize(AccountId(0), id, 1, false).request().encode(&mut commands);
            }
            self.apply_frame(&commands);
        }
        self.forget()
    }

    /// Has the card's rows forgotten, and then more of another card's than the ledger keeps names of. Returns the card's age in seconds.
    pub fn drop_names_of_rows(&mut self) -> u64 {
        self.wait(8 * u64::from(types::SECONDS_IN_A_DAY));
        self.statement();
        self.drop_names_of_forgotten_rows()
    }

    /// The same within hours, for rows that are forgotten already.
    pub fn drop_names_of_forgotten_rows(&mut self) -> u64 {
        let other = AccountId(u64::MAX);
        assert_eq!(self.apply(Order::open(other, self.new_id(), 0, 0, &[]).request()).outcome(), Outcome::OK);
        for round in 0..170 {
            self.wait_for_the_retry_window();
            let mut commands = Vec::new();
            for number in round * 100..(round + 1) * 100 {
                let id = RequestId::new(self.now.millis() + 1, number);
                let (hold, alias) = (id, types::Alias::of(id));
                let row = types::ClearedRow { amount: 1, hold, alias, is_refund: false, needs_hold: false };
                Order::follow_up(other, id, types::FollowUp::Clear(row)).request().encode(&mut commands);
            }
            self.apply_frame(&commands);
        }
        self.wait(0)
    }

    /// Replaces the ledger as a restore does.
    pub fn restore(&mut self) {
        let (memory, start) = (Memory::default(), self.ledger.applied());
        let blank = Ledger::new(ShardId(0), &self.settings, HASH_KEY, &memory).unwrap();
        let mut new = Resharder::new(ShardId(0), &self.settings, HASH_KEY, &memory, start, self.now).unwrap();
        new.take_from(std::mem::replace(&mut self.ledger, blank), Places::ShardFirst, |_| true).unwrap();
        self.ledger = new.finish();
        self.ledger.leave_trails();
    }

    /// Replaces the ledger with one that is loaded from its checkpoint.
    pub fn restart(&mut self) {
        let mut parts = BTreeMap::new();
        self.ledger.begin_snapshot(1 << 20);
        let image = loop {
            match self.ledger.poll_snapshot() {
                SnapshotStep::Working => {}
                SnapshotStep::Part(part) => _ = parts.insert(part.key, part.bytes),
                SnapshotStep::Done(image) => break image,
            }
        };
        let mut loader =
            Loader::new(ShardId(0), &self.settings, HASH_KEY, &Memory::default(), &image).unwrap();
        image.parts.iter().for_each(|key| loader.add(*key, &parts[key]).unwrap());
        self.ledger = loader.finish().unwrap();
        self.ledger.leave_trails();
    }

    /// The response code.
    pub fn code(&mut self, wire: &Wire) -> String {
        text(&self.ask(wire), 39).into()
    }

    pub fn ask(&mut self, wire: &Wire) -> Message {
        let (task, draft) = match receive(&wire.encode(self.card.account, self.opened), self.now) {
            Step::Ask(task, draft) => (Task { has_archive: self.has_archive, ..task }, draft),
            Step::Respond(response) | Step::Object(response) => return response,
            other => panic!("{other:?}"),
        };
        self.undone = task.undone;
        let (card, bank) = (self.card, RefCell::new(self));
        let ending = pin!(task.carry_out(card, |order| ready(bank.borrow_mut().send(&order))));
        let Poll::Ready(ending) = ending.poll(&mut Context::from_waker(Waker::noop())) else {
            unreachable!("every reply is ready at once")
        };
        draft.complete(&ending)
    }

    fn send(&mut self, order: &Order) -> Reply {
        let Some(left) = self.requests_left.checked_sub(1) else {
            return Reply::Refused(Outcome::UNAVAILABLE);
        };
        self.requests_left = left;
        match self.apply(order.request()) {
            Reply::Refused(refusal) if self.has_archive && order.needs_archive(refusal) => {
                self.settle(order.request())
            }
            // It began after all of the card's changes, and so has no row.
            Reply::Refused(Outcome::HISTORY_NEEDED)
                if self.unarchived == self.changes.len() && self.has_archive =>
            {
                let no_row = archive::NoRow { before_millis: self.now.millis(), is_young: true };
                self.apply(order.checked(no_row).request())
            }
            reply => reply,
        }
    }

    fn settle(&mut self, request: Request) -> Reply {
        // The archive has everything before this moment.
        self.now = self.now + Duration::from_millis(1);
        let changes = self.archived(|id| id == request.id);
        let end = self.archive_end.unwrap_or(self.now);
        match LateStep::of(&request, &changes, end, self.ledger.lineage().newest().unwrap()) {
            LateStep::Answered { change, payload } => {
                let position = Position { slot: change.position.slot, place: change.position.place as u64 };
                Reply::Decided(Decision {
                    outcome: change.outcome,
                    position,
                    balance: change.balance,
                    payload,
                    node: NodeId(0),
                })
            }
            LateStep::Conflict => Reply::Refused(Outcome::ID_CONFLICT),
            LateStep::Send(mut late) => {
                if let Some(placement) = archive::Placement::repeated_by(&request, &changes) {
                    late = placement.complete(late, &self.archived(|_| true));
                }
                let namesakes = self.archived(|id| id.has_name_of(request.id));
                let late =
                    late.with_namesakes(&request, if changes.is_empty() { &namesakes } else { &changes });
                let is_young = self.unarchived > 0 && late.approval.is_none() && !late.is_ambiguous;
                let reply = self.apply(Late { is_young, ..late }.wrap(request, &mut Vec::new()));
                match request.repeat_in_its_place(self.undone, &namesakes) {
                    Some(repeat) if late.is_ambiguous && reply == Reply::Refused(Outcome::TOO_OLD) => {
                        self.send(&Order::copy_of(request).renamed(repeat))
                    }
                    _ => reply,
                }
            }
        }
    }

    fn archived(&self, is_wanted: impl Fn(RequestId) -> bool) -> Vec<Change> {
        let changes = self.changes[self.unarchived..]
            .iter()
            .filter(|it| it.account == self.card.account && !it.is_expiry());
        let changes = changes.filter(|it| self.archive_end.is_none_or(|end| it.time < end));
        changes.filter(|it| is_wanted(it.id)).cloned().collect()
    }

    /// Returns the results.
    fn apply_frame(&mut self, commands: &[u8]) -> Vec<u8> {
        let (mut body, mut results) = (Vec::new(), Vec::new());
        Entry::push_frame(&mut body, ReplicaId(0), commands);
        let last = self.ledger.applied();
        let entry = Entry::new(last.digest, Epoch(1), last.slot.next(), self.now, body.into());
        self.ledger.apply(&entry, |_, bytes| results.extend(bytes));
        for trail in self.ledger.take_trails(usize::MAX) {
            let mut block = Vec::new();
            trail.encode(&mut block);
            Block::take(&mut block.into()).unwrap().decode(&mut self.changes).unwrap();
        }
        results
    }

    fn apply(&mut self, request: Request) -> Reply {
        let mut command = Vec::new();
        request.encode(&mut command);
        let results = self.apply_frame(&command);
        let answer =
            Results::new(Position::new(self.ledger.applied().slot, ShardId(0), ReplicaId(0), 0), &results)
                .take()
                .unwrap();
        assert!(request.encoded_len() + answer.payload.len() <= request.cost() * Request::HEAD_BYTES);
        let types::Answer { outcome, position, balance, payload } = answer;
        match outcome.class() {
            Class::Decided => Reply::Decided(Decision {
                outcome,
                position,
                balance,
                payload: payload.into(),
                node: NodeId(0),
            }),
            _ => Reply::Refused(outcome),
        }
    }

    pub fn statement(&mut self) -> (i64, Statement) {
        let read = Order::read(Kind::READ_FULL_SUMMARY, self.card.account);
        let Reply::Decided(read) = self.apply(read.request()) else { panic!("a read is never refused") };
        (read.balance, read.statement().unwrap())
    }

    /// The feed must add up to the same.
    pub fn books(&mut self) -> Books {
        let (available, Statement { posted, arrears, pending_refunds, .. }) = self.statement();
        let changes = self.changes.iter().filter(|change| change.account == self.card.account);
        let sums = changes.fold([0; 3], |[available, posted, arrears], it| {
            [available + it.available_change, posted + it.posted_change, arrears + it.arrears_change]
        });
        assert_eq!(sums, [available, posted, arrears as i64], "the feed");
        Books {
            debited: OPENING as i64 - posted,
            held: (posted - available + arrears as i64) as u64,
            pending: pending_refunds,
        }
    }
}
