//! Tries every order of the versions of a purchase's rows, their repeats, their dismissals, and any number of operators' choices: Rules 9
//! to 13.
//!
//! The network may correct a row's step, amount, currency, card or account. Operators act on any version at any time, so there may be any
//! number of them, with lists of any age. Each version has an amount of its own, so the feed shows which one has been posted.

use std::collections::{BTreeMap, BTreeSet};

use types::{
    Annotations, CardId, Choice, Currency, Event, EventClass, Exception, ExceptionKey, Fact, Instruction,
    Outcome, Request, Resolution, Resolving, ResolvingMode, RowName, RulesVersion, Step,
};

use crate::Totals;
use crate::bank::{ACCOUNT, Bank, START_MILLIS};
use crate::resolutions::{annotations, id, step};

/// One version of a row.
#[derive(Clone, Copy, Debug)]
struct Version {
    row: Event,
    /// Its true reference, which names its payment.
    payment: u8,
    /// Whether it has also come on an unknown card, where a person may dismiss it.
    is_on_a_card: bool,
    is_foreign: bool,
    names_hold: bool,
}

/// What earlier releases have done about the first version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Past {
    Nothing,
    /// Release 0.4 has posted it.
    Posted,
    /// Release 0.3 has dismissed it, and its backup has been restored. The archive may have let that choice expire.
    Dismissed {
        is_expired: bool,
    },
}

struct Tale {
    name: &'static str,
    has_hold: bool,
    past: Past,
    versions: Vec<Version>,
}

/// What the list has told whoever chooses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Told {
    Nothing,
    Conflict,
    TooOld,
}

#[derive(Clone, Copy, Debug)]
enum Action {
    Send(usize),
    DismissOnItsCard(usize),
    Choose(usize, Choice, Told),
    Bind,
}

/// All that has happened, in whatever order.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct World {
    /// Each version that has been posted, with its step, and whether that is under its own ID.
    posted: BTreeMap<usize, (Step, bool)>,
    dismissed: BTreeSet<usize>,
    /// Those that were dismissed where their account's shard cannot call them resolved.
    dismissed_elsewhere: BTreeSet<usize>,
    is_bound: bool,
}

fn version(number: u8, payment: u8, amount: i64) -> Version {
    let row = Event::new(step(number), EventClass::Row, amount).digesting(&payment.to_string());
    Version { row, payment, is_on_a_card: false, is_foreign: false, names_hold: false }
}

fn tales() -> Vec<Tale> {
    let tale = |name, versions| Tale { name, has_hold: true, past: Past::Nothing, versions };
    let (first, corrected) = (version(1, 74, 70), version(2, 74, 72));
    let on_a_card = Version { is_on_a_card: true, ..first };
    let showing = |step, digest| Version { row: Event { step, digest, ..first.row }, ..first };
    let name = RowName::of_reference(first.row.digest).digest(0);
    let stored =
        |name, row| Tale { past: Past::Posted, ..tale(name, vec![row, corrected, version(3, 75, 10)]) };
    let restored =
        |name, is_expired| Tale { past: Past::Dismissed { is_expired }, ..tale(name, vec![first]) };
    vec![
        tale("a corrected step", vec![first, corrected]),
        tale(
            "a second shipment and its corrections",
            vec![version(1, 73, 10), first, version(1, 74, 71), corrected],
        ),
        tale("two versions after a mistyped card", vec![on_a_card, version(1, 74, 71), corrected]),
        tale(
            "a mistyped card with a wrong currency",
            vec![Version { is_foreign: true, ..on_a_card }, corrected],
        ),
        tale("a row that has lost its reference", vec![corrected, showing(Step::P01, 0)]),
        tale("a row that has lost its step", vec![corrected, showing(Step::UNNUMBERED, 7)]),
        stored("a stored row without a reference", showing(Step::P01, 0)),
        stored("a stored row without a step", showing(Step::UNNUMBERED, name)),
        stored("a stored row without either", showing(Step::UNNUMBERED, RowName::File(1).digest(0))),
        restored("a restored dismissal", false),
        restored("an expired dismissal", true),
        Tale {
            has_hold: false,
            ..tale("another account's hold", vec![Version { names_hold: true, ..first }])
        },
    ]
}

/// Searches every tale. One counts as finished if each of its payments is posted in some state.
pub fn search_versions() -> Totals {
    let mut totals = Totals::default();
    for tale in &tales() {
        let (bank, world) = tale.begin();
        let mut search = Search { tale, bank, seen: BTreeSet::new(), path: Vec::new(), steps: 0 };
        let breach = search.visit(&world).err();
        totals.breaches.extend(breach.map(|why| format!("{}: {why}, after {:?}", tale.name, search.path)));
        totals.states += search.seen.len() as u64;
        totals.steps += search.steps;
        let payments = BTreeSet::from_iter(tale.versions.iter().map(|it| it.payment)).len();
        totals.finished += usize::from(search.seen.iter().any(|it| it.posted.len() == payments));
    }
    totals
}

impl Tale {
    fn begin(&self) -> (Bank, World) {
        let rules = if self.past == Past::Nothing { RulesVersion::CURRENT } else { RulesVersion::CHECKED };
        let (mut bank, mut world) = (Bank::new(1_000, rules), World::default());
        if self.past == Past::Posted {
            // Only a plain hold took rows without a step.
            let hold = Instruction::PlaceHold { amount: 500, lifetime_millis: u32::MAX, up_to: false };
            bank.send(hold.request(ACCOUNT, id(1), &mut [0; _]), &annotations(false), None, None);
        } else if self.has_hold {
            let hold = Event::new(Step::A01, EventClass::Request, 500);
            bank.send(hold.request(ACCOUNT, id(1), &mut [0; _]), &annotations(true), None, None);
        }
        let first = self.versions[0];
        if self.past == Past::Posted {
            assert_eq!(first.send(&mut bank, first.row.request(ACCOUNT, id(1), &mut [0; _])), Outcome::OK);
            world.posted.insert(0, (first.row.step, true));
        }
        bank.rules = RulesVersion::CURRENT;
        if let Past::Dismissed { .. } = self.past {
            world.dismissed_elsewhere.insert(0);
            bank = bank.restored();
        }
        (bank, world)
    }
}

impl Version {
    fn send(&self, bank: &mut Bank, request: Request) -> Outcome {
        let currency = if self.is_foreign { Currency::new(840) } else { annotations(true).currency };
        let is_row = self.names_hold && Event::parse(&request).is_some();
        bank.send(request, &Annotations { currency, is_row, ..Annotations::default() }, None, None).outcome
    }

    fn resolve(
        &self,
        bank: &mut Bank,
        mode: ResolvingMode,
        choice: Choice,
        exception: &Exception,
    ) -> Outcome {
        let command = Resolving::new(mode, Resolution { key: ExceptionKey(1), choice }, id(1), exception);
        self.send(bank, command.request(ACCOUNT, bank.fresh_id(8), &mut Vec::new()))
    }
}

struct Search<'a> {
    tale: &'a Tale,
    bank: Bank,
    seen: BTreeSet<World>,
    path: Vec<Action>,
    steps: u64,
}

impl Search<'_> {
    fn visit(&mut self, world: &World) -> Result<(), &'static str> {
        if !self.seen.insert(world.clone()) {
            return Ok(());
        }
        let moment = self.bank.at;
        for action in self.actions(world) {
            self.path.push(action);
            self.steps += 1;
            let next = self.take(world, action)?;
            self.visit(&next)?;
            self.path.pop();
            self.bank.go_back_to(moment);
        }
        Ok(())
    }

    fn actions(&self, world: &World) -> Vec<Action> {
        let Tale { past, ref versions, .. } = *self.tale;
        let is_waiting = matches!(past, Past::Dismissed { .. }) && !world.is_bound;
        let mut actions = Vec::from_iter(is_waiting.then_some(Action::Bind));
        for (number, version) in versions.iter().enumerate() {
            actions.push(Action::Send(number));
            actions.extend(version.is_on_a_card.then_some(Action::DismissOnItsCard(number)));
            // Only a person can compare a row with a stored one that shows no reference, and we assume that such a person is right.
            let is_uncheckable =
                past == Past::Posted && !matches!(versions[0].row.row_name(), RowName::Reference(_));
            let may_overrule = !(is_uncheckable && version.payment == versions[0].payment);
            let tellings = [
                Some(Told::Nothing),
                (may_overrule && !is_waiting).then_some(Told::Conflict),
                world.is_bound.then_some(Told::TooOld),
            ];
            let choices = [
                Choice::Dismiss,
                Choice::Purchase(id(1), version.row.step),
                Choice::Purchase(id(1), step(9)),
                Choice::Purchase(id(2), Step::P01),
                Choice::New(id(10 + number as u128)),
            ];
            for told in tellings.into_iter().flatten() {
                actions.extend(choices.map(|choice| Action::Choose(number, choice, told)));
            }
        }
        actions
    }

    fn take(&mut self, before: &World, action: Action) -> Result<World, &'static str> {
        let (mut world, changes, bank) = (before.clone(), self.bank.feed.len(), &mut self.bank);
        let versions = &self.tale.versions;
        let listed = |number: usize, reason| Exception::new(versions[number].row, reason);
        match action {
            Action::Send(number) => {
                let version = versions[number];
                version.send(bank, version.row.request(ACCOUNT, id(1), &mut [0; _]));
            }
            Action::DismissOnItsCard(number) => {
                let exception =
                    Exception { card: Some(CardId(1 << 80)), ..listed(number, Outcome::UNKNOWN_CARD) };
                versions[number].resolve(bank, ResolvingMode::KeepForAll, Choice::Dismiss, &exception);
                world.dismissed_elsewhere.insert(number);
            }
            Action::Choose(number, choice, told) => {
                let (mode, reason) = match told {
                    Told::Nothing => (ResolvingMode::Apply, Outcome::NO_ACCOUNT),
                    Told::Conflict => (ResolvingMode::Apply, Outcome::ID_CONFLICT),
                    Told::TooOld => (ResolvingMode::Vouch, Outcome::TOO_OLD),
                };
                let outcome = versions[number].resolve(bank, mode, choice, &listed(number, reason));
                world
                    .dismissed
                    .extend(((choice, outcome) == (Choice::Dismiss, Outcome::OK)).then_some(number));
            }
            Action::Bind => {
                let is_expired = self.tale.past == Past::Dismissed { is_expired: true };
                if !is_expired {
                    versions[0].resolve(
                        bank,
                        ResolvingMode::Keep,
                        Choice::Dismiss,
                        &listed(0, Outcome::NO_ACCOUNT),
                    );
                    world.dismissed.insert(0);
                }
                let since = if is_expired { START_MILLIS + 10 } else { 0 };
                let end = Resolving::without_exception(ResolvingMode::EndBinding, since);
                versions[0].send(bank, end.request(ACCOUNT, bank.fresh_id(8), &mut Vec::new()));
                world.is_bound = true;
            }
        }
        let posting = self.bank.feed[changes..].iter().find_map(|it| Some((it.id, it.fact()?)));
        if let Some((purchase, Fact { event, .. })) = posting {
            let number =
                versions.iter().position(|it| it.row.amount == event.amount).expect("it is a version");
            self.check_posting(before, action, number, purchase == id(2))?;
            world.posted.insert(number, (event.step, purchase == id(1)));
        }
        Ok(world)
    }

    /// The version with this `number` has just been posted.
    fn check_posting(
        &self,
        before: &World,
        action: Action,
        number: usize,
        is_astray: bool,
    ) -> Result<(), &'static str> {
        let Tale { has_hold, ref versions, .. } = *self.tale;
        let is_paid = before.posted.keys().any(|&it| versions[it].payment == versions[number].payment);
        let has_word = matches!(action, Action::Choose(.., Told::Conflict | Told::TooOld));
        let breaches = [
            (is_paid, "one payment is posted twice"),
            (before.dismissed.contains(&number), "a dismissed row is posted"),
            (
                before.dismissed_elsewhere.contains(&number) && !has_word,
                "a dismissed row is posted without a person's word",
            ),
            (!has_hold && matches!(action, Action::Send(_)), "a row is posted without its hold"),
            (is_astray, "a row is posted to a purchase that does not exist"),
        ];
        breaches.into_iter().find(|&(is_so, _)| is_so).map_or(Ok(()), |(_, why)| Err(why))
    }
}
