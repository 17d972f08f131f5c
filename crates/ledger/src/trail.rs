//! What applying an entry leaves behind for the feed.
//!
//! The ledger's thread has no time to spare, so it keeps only the answers that it has made anyway, and notes the
//! little that they do not tell. Another thread joins those to the entry's commands.

use types::feed::{Block, BlockHeader, BlockWriter, Change, Detail, FeedPosition};
use types::{
    AccountId, Annotations, Answer, Class, Currency, EncodedAnnotations, Entry, Errand, Event, Exception,
    Fact, HashKey, Instruction, Kind, Outcome, Point, Position, ProfileKey, Reader, Request, RequestId,
    Requests, Resolution, Resolving, ResolvingMode, Results, ShardId, Slot, Unwrapped,
};

use crate::annex::Day;

/// A hold or a pending refund that time has ended.
#[derive(Clone, Copy, Debug)]
pub struct Expiry {
    pub account: AccountId,
    pub hold: RequestId,
    /// What was left of it.
    pub amount: u64,
    pub is_refund: bool,
    pub effect: Balances,
    pub balance: i64,
}

/// An account's three sums, or what something added to them.
#[derive(Clone, Copy, Debug, Default)]
pub struct Balances {
    /// What may be spent.
    pub available: i64,
    /// What is settled. Holds leave it alone.
    pub posted: i64,
    /// What postings have taken beyond the limit.
    pub arrears: i64,
}

impl Balances {
    pub(crate) fn since(self, before: Self) -> Self {
        Self {
            available: self.available - before.available,
            posted: self.posted - before.posted,
            arrears: self.arrears - before.arrears,
        }
    }
}

/// What a step of a transfer has done to its account.
#[derive(Clone, Copy, Debug)]
pub struct Moved {
    pub outcome: Outcome,
    pub currency: Option<Currency>,
    pub effect: Balances,
    pub balance: i64,
}

/// What one entry's answers do not tell.
#[derive(Debug, Default)]
pub struct Notes {
    pub expiries: Vec<Expiry>,
    /// One for each request that was carried out, but for authorizations and events.
    pub effects: Vec<Balances>,
    /// For each request that counts against a daily cap, in order, the day.
    pub cap_days: Vec<(Position, Day)>,
    /// For each `authorize` that a partial reversal had overtaken, in order, what it added to the balance.
    pub reduced: Vec<(Position, i64)>,
    /// For each reversal of a capture, in order, the capture's hold.
    pub reversed_holds: Vec<(Position, RequestId)>,
    /// For each exception, in order, the available balance.
    pub exceptions: Vec<(Position, i64)>,
    /// One for each event that was decided, with whether its hold was open before it or is after it.
    pub events: Vec<(Fact, Balances, bool)>,
    /// For each command in whose place another request was decided, such as a resolution's remedy, in order, that request.
    pub remedies: Vec<(Position, Vec<u8>)>,
    /// For each debit of a transfer, each first delivery and each settling, in order. A debit has its effect among `effects`.
    pub transfers: Vec<(Position, Moved)>,
}

/// An entry, and what the ledger made of it.
#[derive(Debug)]
pub struct Trail {
    pub(crate) shard: ShardId,
    pub(crate) hash_key: HashKey,
    pub(crate) head: BlockHeader,
    pub(crate) entry: Entry,
    /// Every frame's, joined.
    pub(crate) results: Vec<u8>,
    pub(crate) notes: Notes,
}

impl Trail {
    /// The slot of the entry before.
    pub fn after(&self) -> Slot {
        self.head.after.slot
    }

    /// The entry's slot.
    pub fn slot(&self) -> Slot {
        self.entry.point.slot
    }

    /// The entry's slot and digest.
    pub fn point(&self) -> Point {
        self.entry.point
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.entry.body.len() + self.results.len() + size_of_val(&self.notes.expiries[..])
    }

    /// Whether the entry's block of the feed has any change.
    pub fn has_changes(&self) -> bool {
        let mut block = Vec::new();
        self.encode(&mut block);
        Block::take(&mut block.into()).expect("it was just made").has_changes()
    }

    /// Appends the entry's block of the feed to `out`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let mut block = BlockWriter::new(self.head, out);
        // An account gives back its expired holds before it does anything else, and ledger time stands still
        // within an entry. So wherever in the entry an expiry was noticed, it may as well have come first.
        self.expiries().for_each(|change| block.push(&change));
        self.push_decisions(&mut block);
        block.finish();
    }

    fn expiries(&self) -> impl Iterator<Item = Change> {
        self.notes.expiries.iter().enumerate().map(|(index, expiry)| Change {
            position: FeedPosition::of_expiry(self.slot(), self.shard, index),
            time: self.head.time,
            wall: self.head.wall,
            account: expiry.account,
            id: expiry.hold,
            kind: if expiry.is_refund { Change::REFUND_EXPIRY } else { Change::EXPIRY },
            outcome: Outcome::OK,
            amount: expiry.amount.cast_signed(),
            available_change: expiry.effect.available,
            posted_change: expiry.effect.posted,
            arrears_change: expiry.effect.arrears,
            balance: expiry.balance,
            hold: Some(expiry.hold),
            terms: 0,
            cap_day: 0,
            detail: None,
            annotations: EncodedAnnotations::default(),
        })
    }

    fn push_decisions(&self, block: &mut BlockWriter) {
        let (mut rest, mut effects) = (&self.results[..], self.notes.effects.iter().copied());
        let mut events = self.notes.events.iter().copied();
        for (sequencer, mut commands) in self.entry.frames() {
            let position = |index| Position::new(self.slot(), self.shard, sequencer, index);
            let mut index = 0;
            while let Some(request) = Requests::new(commands).next() {
                if request.kind == Kind::AUTHORIZE
                    && let count @ 1.. = self.push_usual(position(index), &mut commands, &mut rest, block)
                {
                    index += count;
                    continue;
                }
                let mut results = Results::new(position(index), rest);
                let answer = results.take().expect("every command has its answer");
                let mut sink = |change| block.push(&change);
                let is_first = answer.outcome.class() == Class::Decided && answer.position == position(index);
                let length = request.encoded_len();
                let request = self.remedy_at(position(index)).unwrap_or(request);
                match (request.kind.base(), is_first) {
                    (Kind::RESOLVE_EVENT, true) => {
                        self.resolution(request, &answer).into_iter().for_each(sink)
                    }
                    (Kind::AUTHORIZE, true) if request.kind == Kind::AUTHORIZE => {
                        sink(self.authorization(&request, &answer))
                    }
                    (Kind::EVENT, true) => {
                        sink(self.event(request, &answer, events.next().expect("it is noted")))
                    }
                    (Kind::EVENT, false) | (Kind::EXCEPTION, true) => {
                        if let Some(balance) = noted_at(&self.notes.exceptions, position(index)) {
                            sink(self.exception(
                                request,
                                &Answer { position: position(index), balance, ..answer },
                            ));
                        }
                    }
                    (kind, _) if kind == Kind::TRANSFER || kind.is_errand() => {
                        let answer = Answer { position: position(index), ..answer };
                        self.transfer_step(request, (answer, is_first), &mut effects)
                            .into_iter()
                            .for_each(sink)
                    }
                    (Kind::RAISE_BUDGETS, _) | (_, false) => {}
                    (kind, true) if kind.is_read() => {}
                    (_, true) => sink(self.any_decision(request, &answer, &mut effects)),
                }
                (commands, rest, index) = (&commands[length..], results.rest(), index + 1);
            }
        }
    }

    /// Takes the plain authorizations with which `commands` begin, as far as each was decided in its own place and nothing is
    /// noted of it. Returns how many it took. Nearly all commands are such, and they and their `results` have fixed lengths.
    fn push_usual(
        &self,
        first: Position,
        commands: &mut &[u8],
        results: &mut &[u8],
        block: &mut BlockWriter,
    ) -> u32 {
        const RESULT_BYTES: usize = 10;
        let unnoted =
            places_to_next(&self.notes.reduced, first).min(places_to_next(&self.notes.cap_days, first));
        let heads = commands.as_chunks::<{ Request::HEAD_BYTES }>().0.iter();
        let pairs = heads.zip(results.as_chunks::<RESULT_BYTES>().0).take(unnoted);
        let decisions = pairs.map_while(|(command, result)| {
            let request = Request::decode(&mut Reader::new(command)).ok()?;
            let Answer { outcome, balance, .. } = Results::new(Position::default(), result).take().ok()?;
            (request.kind == Kind::AUTHORIZE && outcome.class() == Class::Decided)
                .then_some((request, outcome, balance))
        });
        let count = block.push_usual(first.into(), decisions);
        (*commands, *results) = (&commands[count * Request::HEAD_BYTES..], &results[count * RESULT_BYTES..]);
        count as u32
    }

    /// Its answer tells all.
    #[inline]
    fn authorization(&self, request: &Request, answer: &Answer) -> Change {
        let amount = request.amount.cast_signed();
        let usual = if answer.outcome == Outcome::OK { amount.wrapping_neg() } else { 0 };
        let change = noted_at(&self.notes.reduced, answer.position).unwrap_or(usual);
        Change {
            position: answer.position.into(),
            time: self.head.time,
            wall: self.head.wall,
            account: request.account,
            id: request.id,
            kind: request.kind,
            outcome: answer.outcome,
            amount,
            available_change: change,
            posted_change: change,
            arrears_change: 0,
            balance: answer.balance,
            hold: None,
            terms: 0,
            cap_day: self.cap_day_of(answer.position).0,
            detail: None,
            annotations: EncodedAnnotations::default(),
        }
    }

    #[inline]
    fn cap_day_of(&self, position: Position) -> Day {
        noted_at(&self.notes.cap_days, position).unwrap_or(Day::UNCOUNTED)
    }

    /// The request without its wrappings, and its change as far as the answer tells it.
    fn annotated<'a>(&self, request: Request<'a>, answer: &Answer) -> Option<(Request<'a>, Change)> {
        let Unwrapped { request, annotations, .. } = request.unwrapped()?;
        let annotations = EncodedAnnotations::new(&Annotations {
            is_row: false,
            is_vouched: false,
            least_part: 0,
            ..annotations
        });
        Some((request, Change { annotations, ..self.authorization(&request, answer) }))
    }

    fn event(
        &self,
        request: Request,
        answer: &Answer,
        (fact, effect, has_hold): (Fact, Balances, bool),
    ) -> Change {
        let (request, usual) = self.annotated(request, answer).expect("it was decided");
        let Fact { event, approved, former_digest, cap_day, counted } = fact;
        let detail = Some(Box::new(Detail::Event { event, approved, former_digest, counted }));
        Change { hold: has_hold.then_some(request.id), cap_day, detail, ..with_effect(usual, effect) }
    }

    /// The exception that a sender has recorded, or that the refusal of an event is.
    fn exception(&self, request: Request, answer: &Answer) -> Change {
        let (request, usual) = self.annotated(request, answer).expect("it is valid");
        let refused = || Event::parse(&request).map(|event| Exception::new(event, answer.outcome));
        let exception = Exception::parse(&request).or_else(refused).expect("it is one or the other");
        Change {
            kind: Kind::EXCEPTION,
            outcome: exception.reason,
            amount: exception.event.amount,
            detail: Some(Box::new(Detail::Exception(exception))),
            ..with_effect(usual, Balances::default())
        }
    }

    /// A debit is answered `in_transit`, and an errand alike however often it comes. So the notes tell which have done anything.
    fn transfer_step(
        &self,
        request: Request,
        (answer, is_first): (Answer, bool),
        effects: &mut impl Iterator<Item = Balances>,
    ) -> Option<Change> {
        let moved = noted_at(&self.notes.transfers, answer.position);
        let answer = moved.map_or(answer, |it| Answer { outcome: it.outcome, balance: it.balance, ..answer });
        let (counterparty, debited) = match Errand::parse(&request) {
            Some(Errand::Deliver(it, _)) => (it.payer, it.debited),
            Some(Errand::Settle { transfer, .. }) => (transfer.payee, transfer.debited),
            _ => match Instruction::parse(&request.unwrapped()?.request)? {
                Instruction::Transfer { to, .. } => (to, self.slot()),
                _ => return None,
            },
        };
        let change = match moved {
            Some(Moved { currency, effect, .. }) if request.kind.is_errand() => Change {
                annotations: EncodedAnnotations::new(&Annotations { currency, ..Annotations::default() }),
                ..with_effect(self.authorization(&request, &answer), effect)
            },
            None if request.kind.is_errand() || !is_first => return None,
            _ => self.any_decision(request, &answer, effects),
        };
        Some(Change { detail: Some(Box::new(Detail::Transfer { counterparty, debited })), ..change })
    }

    fn remedy_at(&self, position: Position) -> Option<Request<'_>> {
        let index = self.notes.remedies.binary_search_by_key(&position, |&(it, _)| it).ok()?;
        Requests::new(&self.notes.remedies[index].1).next()
    }

    /// The record of a resolution's command that has moved no money. It has the choice that stands, or else the one that was declined.
    fn resolution(&self, request: Request, answer: &Answer) -> Option<Change> {
        let (request, usual) = self.annotated(request, answer).expect("it was decided");
        let has_no_account =
            |mode: ResolvingMode| mode == ResolvingMode::KeepForAll || mode.is_about_the_fence();
        let only_tells = |mode| matches!(mode, ResolvingMode::Read | ResolvingMode::List);
        let wished = Resolving::parse(&request)
            .filter(|it| !only_tells(it.mode) && !has_no_account(it.mode))?
            .resolution;
        let detail =
            Resolution::in_answer(answer.payload).map_or(Detail::Resolution(wished), Detail::Resolved);
        Some(Change {
            kind: Kind::RESOLVE,
            detail: Some(Box::new(detail)),
            ..with_effect(usual, Balances::default())
        })
    }

    fn any_decision(
        &self,
        request: Request,
        answer: &Answer,
        effects: &mut impl Iterator<Item = Balances>,
    ) -> Change {
        let (request, usual) = self.annotated(request, answer).expect("it was decided");
        let effect = match (answer.outcome, request.kind) {
            (_, Kind::AUTHORIZE) => return usual,
            (Outcome::OK, _) => effects.next().unwrap_or_default(),
            _ => Balances::default(),
        };
        let given_back = || answer.payload.try_into().map_or(effect.posted, i64::from_le_bytes);
        Change {
            amount: if request.kind.names_no_amount() { given_back() } else { usual.amount },
            hold: request.hold().or(noted_at(&self.notes.reversed_holds, answer.position)),
            detail: Resolution::parse(&request).map(|it| Box::new(Detail::Resolution(it))),
            terms: match ProfileKey::hides(request.kind) {
                true => ProfileKey::of(&self.hash_key, request.account).terms_of(&request),
                false => request.terms(),
            },
            ..with_effect(usual, effect)
        }
    }
}

/// `notes` are in the order of their positions.
#[inline]
fn noted_at<T: Copy>(notes: &[(Position, T)], position: Position) -> Option<T> {
    notes.binary_search_by_key(&position, |&(it, _)| it).ok().map(|index| notes[index].1)
}

/// How many commands of a frame come before the next that has a note, from `position` on.
fn places_to_next<T>(notes: &[(Position, T)], position: Position) -> usize {
    let next = notes.get(notes.partition_point(|(it, _)| *it < position));
    next.map_or(usize::MAX, |(it, _)| (it.place - position.place) as usize)
}

fn with_effect(change: Change, Balances { available, posted, arrears }: Balances) -> Change {
    Change { available_change: available, posted_change: posted, arrears_change: arrears, ..change }
}
