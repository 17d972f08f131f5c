//! Tries every order of a row that becomes an exception, its repeats, the rest of its purchase, and any number of operators' choices.
//!
//! An operator may bring any reading of the archive, however old. The ledger may forget, and the archive may let its start expire or
//! lose all that it has. The row's payment is 3, another version of it is 2, and every other payment is a multiple of 10. So the balance
//! alone shows how often it has been posted.

use std::collections::BTreeSet;

use types::{
    Annotations, Choice, Currency, Event, EventClass, Exception, ExceptionKey, Facts, Instruction, Kind,
    Late, LateStep, Outcome, Request, RequestId, Requests, Resolution, Resolving, ResolvingMode,
    RulesVersion, Step, UnixTime,
};

use crate::Totals;
use crate::bank::{ACCOUNT, Bank, Reading, START_MILLIS, WINDOW_MILLIS};
use crate::story::EUROS;

const OPENING: i64 = 1_000;
const PAYMENT: i64 = 3;
const MOST_FORGETTINGS: u8 = 2;

/// A request, and whether it names its currency.
type Message = (Vec<u8>, bool);

/// A row and what surrounds it.
struct Dispute {
    name: &'static str,
    /// These have come before anything else.
    first: Vec<Message>,
    row: Event,
    /// Whether its file calls its purchase a hold.
    names_hold: bool,
    others: Vec<Message>,
    choices: Vec<Choice>,
}

#[derive(Clone, Copy, Debug)]
enum Action {
    /// With or without its currency, and with or without the reading.
    SendRow(bool, bool),
    Send(usize, bool),
    Choose(Choice, bool),
    /// An operator's true word that no capture is the row's payment, and that the row was not posted before the ledger last forgot.
    Vouch(Choice),
    /// The same for what has expired alone. The operator brings what the archive has left.
    VouchForExpired(Choice),
    ReadArchive,
    Forget,
    LoseArchive,
    Expire,
}

/// What the world outside the ledger knows.
#[derive(Clone, Copy, Debug, Default)]
struct World {
    reading: Option<Reading>,
    has_gap: bool,
    /// How many changes have expired, if the archive has all the others.
    expired: Option<usize>,
    forgettings: u8,
    /// The choice that an operator has been told of.
    standing: Option<Choice>,
    /// Whether the row has been posted, under any ID and step.
    is_posted: bool,
    /// Whether that was before the last forgetting.
    is_posting_forgotten: bool,
}

pub(crate) fn id(number: u128) -> RequestId {
    RequestId::new(START_MILLIS, number << 40)
}

pub(crate) fn step(number: u8) -> Step {
    Step::presentment(number).expect("it is below 100")
}

fn row(step: Step, amount: i64, is_final: bool) -> Event {
    Event { is_final, ..Event::new(step, EventClass::Row, amount).digesting(&amount.to_string()) }
}

fn message(request: Request, has_currency: bool) -> Message {
    let mut bytes = Vec::new();
    request.encode(&mut bytes);
    (bytes, has_currency)
}

fn disputes() -> Vec<Dispute> {
    let event = |event: Event| message(event.request(ACCOUNT, id(1), &mut [0; _]), true);
    let plain = |number, it: Instruction| message(it.request(ACCOUNT, id(number), &mut [0; _]), false);
    let hold = plain(1, Instruction::PlaceHold { amount: 100, lifetime_millis: u32::MAX, up_to: false });
    let undo = Request { kind: Kind::REVERSE, id: id(2), account: ACCOUNT, amount: 0, payload: &[] };
    let steps = [1, 2, 3].map(|number| Choice::Purchase(id(1), step(number)));
    let usual = [&[Choice::Dismiss, Choice::New(RequestId(0)), Choice::Earlier(id(5))], &steps[..]].concat();
    let authorize = |number| {
        message(
            Event::new(Step::A01, EventClass::Request, 100).request(ACCOUNT, id(number), &mut [0; _]),
            true,
        )
    };
    let all = [&usual[..], &[Choice::Purchase(id(9), step(1))]].concat();
    let (amount, lifetime_millis) = (PAYMENT.cast_unsigned(), u32::MAX);
    vec![
        Dispute {
            name: "a row beside another shipment's capture",
            first: vec![hold.clone(), plain(2, Instruction::Capture(id(1), 40))],
            row: row(step(2), PAYMENT, false),
            names_hold: false,
            others: vec![
                event(row(step(1), 40, true)),
                message(undo, false),
                plain(3, Instruction::Capture(id(1), PAYMENT.cast_unsigned())),
            ],
            choices: usual.clone(),
        },
        Dispute {
            name: "a final row beside a capture",
            first: vec![hold, event(row(step(2), 20, false)), plain(2, Instruction::Capture(id(1), 20))],
            row: row(step(1), PAYMENT, true),
            names_hold: false,
            others: vec![message(undo, false)],
            choices: usual.clone(),
        },
        Dispute {
            name: "two rows of one step",
            first: vec![
                event(Event::new(Step::A01, EventClass::Request, 100)),
                message(
                    Event::new(Step::A01, EventClass::Request, 10).request(ACCOUNT, id(9), &mut [0; _]),
                    true,
                ),
            ],
            row: row(step(1), PAYMENT, true),
            names_hold: false,
            others: vec![event(row(step(1), 40, true)), event(row(step(2), 20, false))],
            choices: all.clone(),
        },
        Dispute {
            name: "a row that overtakes its forced hold",
            first: vec![authorize(9)],
            row: row(step(1), PAYMENT, true),
            names_hold: true,
            others: vec![
                plain(1, Instruction::ForceHold { amount, lifetime_millis }),
                plain(3, Instruction::Post { amount, hold: Some(id(1)), is_final: true }),
            ],
            choices: all.clone(),
        },
        Dispute {
            name: "a row and its advice",
            first: vec![authorize(1), authorize(9)],
            row: row(step(1), PAYMENT, true),
            names_hold: false,
            others: vec![event(Event::new(step(1), EventClass::Advice, PAYMENT))],
            choices: all.clone(),
        },
        Dispute {
            name: "two versions of one reference",
            first: vec![authorize(1), authorize(9)],
            row: row(step(2), PAYMENT, true),
            names_hold: false,
            others: vec![event(Event { amount: PAYMENT - 1, ..row(step(1), PAYMENT, true) })],
            choices: all,
        },
    ]
}

/// Searches every dispute. One counts as finished if each kind of choice has stood in some state.
pub fn search_resolutions() -> Totals {
    search_disputes("")
}

/// The same for those whose names begin with `name`.
pub fn search_disputes(name: &str) -> Totals {
    let mut totals = Totals::default();
    for dispute in disputes().iter().filter(|it| it.name.starts_with(name)) {
        let mut search = Search {
            dispute,
            bank: Bank::new(OPENING.cast_unsigned(), RulesVersion::CURRENT),
            seen: BTreeSet::new(),
            path: Vec::new(),
            steps: 0,
            endings: BTreeSet::new(),
        };
        dispute.first.iter().for_each(|it| _ = search.send(it, None));
        let breach = search.visit(World::default()).err();
        totals.breaches.extend(breach.map(|why| format!("{}: {why}, after {:?}", dispute.name, search.path)));
        totals.states += search.seen.len() as u64;
        totals.steps += search.steps;
        totals.finished += usize::from(search.endings.len() == 3);
    }
    totals
}

struct Search<'a> {
    dispute: &'a Dispute,
    bank: Bank,
    seen: BTreeSet<String>,
    path: Vec<Action>,
    steps: u64,
    /// The kinds of choice that have stood in some state.
    endings: BTreeSet<&'static str>,
}

impl Search<'_> {
    fn visit(&mut self, world: World) -> Result<(), &'static str> {
        if !self.seen.insert(self.describe(world)) {
            return Ok(());
        }
        let (moment, statement) = (self.bank.at, self.bank.statement.clone());
        for action in self.actions(world) {
            self.path.push(action);
            self.steps += 1;
            let next = self.take(world, action)?;
            self.visit(next)?;
            self.path.pop();
            self.bank.go_back_to(moment);
            self.bank.statement = statement.clone();
        }
        Ok(())
    }

    /// Two states are one if the same was decided between the same forgettings, and on the same side of the reading.
    fn describe(&self, world: World) -> String {
        let age = |millis: u64| (millis - START_MILLIS) / WINDOW_MILLIS;
        let decisions =
            self.bank.feed.iter().enumerate().filter(|(_, it)| it.is_decision() && it.kind != Kind::RESOLVE);
        let decisions = BTreeSet::from_iter(decisions.map(|(place, it)| {
            let (is_read, step) =
                (world.reading.map(|read| place < read.length), it.fact().map(|it| it.event.step));
            let is_expired = world.expired.map(|count| place < count);
            (
                age(it.time.millis()),
                is_read,
                is_expired,
                it.id == id(1),
                it.kind.0,
                step,
                it.amount,
                it.outcome,
            )
        }));
        let read_at = world.reading.map(|it| age(it.complete_before_millis));
        let standing =
            world.standing.map(|it| if let Choice::New(_) = it { Choice::New(RequestId(0)) } else { it });
        format!("{decisions:?} {read_at:?} {:?}", World { reading: None, expired: None, standing, ..world })
    }

    fn actions(&self, world: World) -> Vec<Action> {
        let mut actions = vec![];
        for is_late in [false].into_iter().chain(world.reading.map(|_| true)) {
            actions.extend([false, true].map(|has_currency| Action::SendRow(has_currency, is_late)));
            actions.extend((0..self.dispute.others.len()).map(|number| Action::Send(number, is_late)));
            actions.extend(self.dispute.choices.iter().map(|&choice| Action::Choose(choice, is_late)));
        }
        if !world.has_gap {
            actions.extend([Action::ReadArchive, Action::LoseArchive, Action::Expire]);
        } else if let Some(count) = world.expired {
            let is_true = self.bank.feed[..count].iter().all(|it| it.posted_change % 10 == 0);
            actions.extend(
                self.dispute.choices.iter().filter(|_| is_true).map(|&it| Action::VouchForExpired(it)),
            );
        } else if !world.is_posting_forgotten && (world.is_posted || self.paid() % 10 == 0) {
            actions.extend(self.dispute.choices.iter().copied().map(Action::Vouch));
        }
        actions.extend((world.forgettings < MOST_FORGETTINGS).then_some(Action::Forget));
        actions
    }

    fn take(&mut self, before: World, action: Action) -> Result<World, &'static str> {
        let (mut world, changes, paid) = (before, self.bank.feed.len(), self.paid());
        let reading = |is_late: bool| before.reading.filter(|_| is_late);
        match action {
            Action::SendRow(has_currency, is_late) => {
                let (buffer, annotations) = (&mut [0; _], self.annotations_of_row(has_currency));
                let row = self.dispute.row.request(ACCOUNT, id(1), buffer);
                let is_resolved = world.standing.is_some_and(|it| it != self.own_choice());
                if (self.bank.send(row, &annotations, None, reading(is_late)).outcome == Outcome::RESOLVED)
                    != is_resolved
                {
                    return Err("the row is not `resolved` just when a choice stands");
                }
            }
            Action::Send(number, is_late) => _ = self.send(&self.dispute.others[number], reading(is_late)),
            Action::Choose(choice, is_late) => {
                world.standing =
                    self.choose(ResolvingMode::Apply, choice, reading(is_late), None).or(world.standing);
            }
            Action::Vouch(choice) => {
                world.standing = self.choose(ResolvingMode::Vouch, choice, None, None).or(world.standing);
            }
            Action::VouchForExpired(choice) => {
                let remains = world.expired.and_then(|count| self.remains_after(count));
                world.standing = self.choose(ResolvingMode::Vouch, choice, None, remains).or(world.standing);
            }
            // Earlier readings are tried beside the loss of all.
            Action::Expire => (world.has_gap, world.expired, world.reading) = (true, Some(changes), None),
            Action::ReadArchive => world.reading = Some(self.bank.read_feed()),
            Action::LoseArchive => world.has_gap = true,
            Action::Forget => {
                self.bank.pass(3 * WINDOW_MILLIS);
                self.bank.ledger.forget_before(self.bank.at.now_millis - 2 * WINDOW_MILLIS);
                (world.forgettings, world.is_posting_forgotten) = (world.forgettings + 1, world.is_posted);
            }
        }
        let is_row = |event: Event| (event.class, event.amount) == (EventClass::Row, PAYMENT);
        let posting =
            self.bank.feed[changes..].iter().find(|it| it.fact().is_some_and(|it| is_row(it.event)));
        // A posting that names the hold shows it too.
        let has_hold = self.bank.feed.iter().any(|it| it.kind.opens_hold() || it.kind.captures());
        let posts_row = posting.is_some();
        let lacks_hold = self.dispute.names_hold && !has_hold && posting.is_some_and(|it| it.id == id(1));
        world.is_posted |= posts_row;
        self.endings.extend(world.standing.map(|it| match it {
            Choice::Dismiss => "dismissed",
            Choice::Purchase(..) => "given a step",
            _ => "new",
        }));
        let is_choice = matches!(action, Action::Choose(..) | Action::Vouch(_) | Action::VouchForExpired(_));
        let breaches = [
            (self.paid() % 10 > PAYMENT || (posts_row && before.is_posted), "it is paid twice"),
            (lacks_hold, "it is posted to a hold that its account never had"),
            (world.is_posted && self.paid() % 10 != PAYMENT, "its posting has moved nothing"),
            (before.standing.is_some() && world.standing != before.standing, "a second choice stands"),
            (
                world.standing.is_some_and(|it| (it == Choice::Dismiss) == world.is_posted),
                "the choice is not what happened",
            ),
            (
                is_choice && world.standing.is_none() && self.paid() != paid,
                "a choice has failed, and moved money",
            ),
        ];
        breaches.into_iter().find(|&(is_so, _)| is_so).map_or(Ok(world), |(_, why)| Err(why))
    }

    fn paid(&self) -> i64 {
        OPENING - self.bank.statement.posted
    }

    fn own_choice(&self) -> Choice {
        Choice::Purchase(id(1), self.dispute.row.step)
    }

    fn send(&mut self, (bytes, has_currency): &Message, reading: Option<Reading>) -> Outcome {
        let request = Requests::new(bytes).next().expect("it was encoded here");
        self.bank.send(request, &annotations(*has_currency), None, reading).outcome
    }

    fn annotations_of_row(&self, has_currency: bool) -> Annotations<'static> {
        Annotations { is_row: self.dispute.names_hold, ..annotations(has_currency) }
    }

    /// What the archive has of the row's purchase once its first `count` changes have expired.
    fn remains_after(&self, count: usize) -> Option<Late> {
        let facts = Facts::of(id(1), &self.bank.feed[count..]);
        (facts != Facts::default()).then_some(Late {
            complete_before_millis: self.bank.read_feed().complete_before_millis,
            branch: self.bank.ledger.lineage().newest()?,
            record: Some((id(1), facts)),
            ..Late::default()
        })
    }

    /// Sends the command twice, as `clockwork resolve` does. Returns the choice that the ledger then says stands.
    fn choose(
        &mut self,
        mode: ResolvingMode,
        choice: Choice,
        reading: Option<Reading>,
        remains: Option<Late>,
    ) -> Option<Choice> {
        let choice = if let Choice::New(_) = choice { Choice::New(self.bank.fresh_id(7)) } else { choice };
        let record = |choice: Choice| {
            let ((id, event), Reading { length, complete_before_millis, .. }) =
                (choice.remedy(self.dispute.row)?, reading?);
            let (time, branch) =
                (UnixTime(complete_before_millis * 1_000_000), self.bank.ledger.lineage().newest()?);
            match LateStep::of(
                &event.request(ACCOUNT, id, &mut [0; _]),
                &self.bank.feed[..length],
                time,
                branch,
            ) {
                LateStep::Send(late) => Some(late),
                _ => None,
            }
        };
        let exception = Exception::new(self.dispute.row, Outcome::UNKNOWN);
        let command = Resolving {
            own_record: record(self.own_choice()).or(remains),
            remedys_record: record(choice),
            ..Resolving::new(mode, Resolution { key: ExceptionKey(1), choice }, id(1), &exception)
        };
        let buffer = &mut Vec::new();
        let request = command.request(ACCOUNT, self.bank.fresh_id(8), buffer);
        let annotations = self.annotations_of_row(true);
        let [_, second] = [(); 2].map(|()| self.bank.send(request, &annotations, None, None));
        Some(Resolution::in_answer(&second.payload)?.choice)
    }
}

pub(crate) fn annotations(has_currency: bool) -> Annotations<'static> {
    Annotations { currency: Currency::new(EUROS).filter(|_| has_currency), ..Annotations::default() }
}
