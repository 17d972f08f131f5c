//! Draws histories of rows without a step, and checks that no payment moves money twice, or vanishes without an exception.
//!
//! The reading and naming of rows, the ledger, the list of exceptions and the command of a choice are the real ones. What the
//! commands do between those needs a cluster, and is restated here. Runs overlap, and are never repeated unless that is drawn.
//!
//! The operator reads a list that may be old, and believes it: only an `id_conflict` makes them ask the network.

mod files;
mod shard;

use std::collections::{BTreeMap, BTreeSet};

use client::CardKey;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use rayon::prelude::*;
use types::{
    AccountId, CardId, Choice, Exception, ExceptionKey, Instruction, Kind, Outcome, RequestId, Resolution,
    Resolving, ResolvingMode, Step,
};

use self::files::{CARDS, HOLDS, Network, WRONG_HOLD, named_rows};
use self::shard::Shard;
use super::Row;
use crate::exceptions::{Case, Cases};
use edge::Order;

const ACCOUNT: AccountId = AccountId(1);
const SEEDS: u64 = 2_000;
const STEPS: usize = 80;

/// What a history has broken.
type Checked = Result<(), String>;

struct History<'a> {
    random: Xoshiro256PlusPlus,
    key: &'a CardKey,
    network: Network,
    shard: Shard,
    linked: BTreeSet<CardId>,
    /// A capture of another amount, which keeps its hold's rows out until it is reversed.
    capture: RequestId,
    /// The rows of the runs that are under way, each with its payment.
    unsent: Vec<(usize, Row)>,
    /// The payments whose rows `clear` has reported on, and those that have moved money.
    sent: BTreeSet<usize>,
    moved: BTreeSet<usize>,
    /// Each dismissed payment and the amount that must not be posted, with its card if that was unknown.
    dismissed: BTreeSet<(usize, Option<i64>, Option<CardId>)>,
    dismissed_by_key: BTreeSet<ExceptionKey>,
    /// Each dismissed payment, with the card that its exception named.
    dismissed_on: BTreeSet<(usize, Option<CardId>)>,
    payment_of: BTreeMap<ExceptionKey, usize>,
    /// The outcomes of the rows and the choices.
    outcomes: BTreeSet<u8>,
    trace: Vec<String>,
}

impl<'a> History<'a> {
    fn new(seed: u64, key: &'a CardKey) -> Self {
        let (mut random, mut shard, mut network) =
            (Xoshiro256PlusPlus::seed_from_u64(seed), Shard::new(), Network::default());
        let mut orders = vec![Order::open(ACCOUNT, shard.new_id(), 100_000, 0, &[])];
        let place = Instruction::PlaceHold { amount: 1_000, lifetime_millis: 3_600_000, up_to: false };
        orders.extend(HOLDS.map(|hold| Order::instruct(ACCOUNT, hold, place)));
        orders.push(Order::instruct(
            ACCOUNT,
            RequestId(WRONG_HOLD.0 + 1),
            Instruction::Capture(WRONG_HOLD, 7),
        ));
        let capture = RequestId(HOLDS[0].0 + 1);
        if random.random() {
            orders.push(Order::instruct(ACCOUNT, capture, Instruction::Capture(HOLDS[0], 7)));
        }
        orders.iter().for_each(|order| assert_eq!(shard.ask(order.request()).0, Outcome::OK));
        (0..random.random_range(1..4)).for_each(|_| network.pay(&mut random));
        let linked = CARDS.into_iter().filter(|_| random.random()).flat_map(|it| key.card_ids(it)).collect();
        let (unsent, sent, moved, dismissed, dismissed_by_key, payment_of, outcomes, trace) =
            Default::default();
        Self {
            random,
            key,
            network,
            shard,
            linked,
            capture,
            unsent,
            sent,
            moved,
            dismissed,
            dismissed_by_key,
            dismissed_on: BTreeSet::new(),
            payment_of,
            outcomes,
            trace,
        }
    }

    fn step(&mut self) -> Checked {
        match self.random.random_range(0..40) {
            0..2 => self.network.pay(&mut self.random),
            2..6 => self.network.correct(&mut self.random),
            6..8 => self.link(),
            8 => _ = self.shard.ask(Order::reverse(ACCOUNT, self.capture, 0).request()),
            9..15 => self.begin_run()?,
            15..22 => self.resolve()?,
            _ => self.send_row()?,
        }
        let cases = self.cases(self.shard.feed.len());
        let listed = BTreeSet::from_iter(cases.open().iter().map(|case| self.payment_of[&case.key]));
        let is_dismissed = |payment| self.dismissed.iter().any(|it| it.0 == payment);
        let lost = self.sent.difference(&self.moved).find(|&&it| !listed.contains(&it) && !is_dismissed(it));
        lost.map_or(Ok(()), |payment| Err(format!("payment {payment} is neither posted nor listed")))
    }

    fn card(&self, number: u64) -> CardId {
        self.key.card_ids(number).next().unwrap()
    }

    fn account_of(&self, card: CardId) -> Option<AccountId> {
        self.linked.contains(&card).then_some(ACCOUNT)
    }

    fn cases(&self, changes: usize) -> Cases {
        Cases::in_feed(&self.shard.feed[..changes], |card| self.account_of(card))
    }

    /// As a gateway does it, which hands over no dismissals.
    fn link(&mut self) {
        let number = self.network.any_card(&mut self.random);
        self.trace.push(format!("link {number}"));
        self.linked.insert(self.card(number));
    }

    fn begin_run(&mut self) -> Checked {
        let day = self.network.any_day(&mut self.random);
        let [one, other] = [(); 2].map(|()| {
            let (text, payments) = self.network.file(day, &mut self.random);
            let rows = named_rows(&text, self.key, |number| self.account_of(self.card(number)));
            (text, BTreeMap::from_iter(payments.into_iter().zip(rows)))
        });
        self.trace.push(format!("clear {}", one.0));
        if !one.1.values().map(|row| row.event).eq(other.1.values().map(|row| row.event)) {
            return Err(format!("its rows are other events in this order: {}", other.0));
        }
        self.unsent.extend(one.1);
        Ok(())
    }

    fn send_row(&mut self) -> Checked {
        if self.unsent.is_empty() {
            return Ok(());
        }
        let (payment, row) = self.unsent.swap_remove(self.random.random_range(..self.unsent.len()));
        let (card, before) = (self.card(row.holder), self.shard.feed.len());
        let unknown = Exception { card: Some(card), ..Exception::new(row.event, Outcome::UNKNOWN_CARD) };
        let outcome = if self.dismissed_by_key.contains(&unknown.key(AccountId(0), row.purchase, None)) {
            Outcome::RESOLVED
        } else if self.linked.contains(&card) {
            self.hand_over_dismissals(card);
            self.shard.ask(row.order(ACCOUNT, None).request()).0
        } else {
            self.shard.ask(unknown.request(AccountId(0), row.purchase, &mut Vec::new()));
            Outcome::UNKNOWN_CARD
        };
        self.trace.push(format!("payment {payment} on card {} is `{outcome}`: {:x?}", row.holder, row.event));
        self.outcomes.insert(outcome.0);
        self.sent.insert(payment);
        let is_dismissed = [None, Some(card)].iter().any(|&it| self.dismissed_on.contains(&(payment, it)));
        if outcome == Outcome::RESOLVED && !is_dismissed && !self.moved.contains(&payment) {
            return Err(format!("payment {payment} is dropped, although nobody dismissed it on this card"));
        }
        self.account_for(before, payment, Some(card), false)
    }

    fn hand_over_dismissals(&mut self, card: CardId) {
        for number in 0.. {
            let Some((_, command)) =
                Resolving::in_listing(&self.command(card.key(), &Resolving::list(number)).1)
            else {
                return;
            };
            self.command(ACCOUNT, &command);
        }
    }

    fn command(&mut self, account: AccountId, command: &Resolving) -> (Outcome, Vec<u8>) {
        self.shard.ask(command.request(account, self.shard.new_id(), &mut Vec::new()))
    }

    fn resolve(&mut self) -> Checked {
        let before = self.shard.feed.len();
        let lag = if self.random.random() { 0 } else { self.random.random_range(..before) };
        let cases = self.cases(before - lag);
        let Some(&case) = cases.open().choose(&mut self.random) else { return Ok(()) };
        let (payment, Exception { event, reason, card, .. }) =
            (self.payment_of[&case.key], &case.sent.exception);
        let has_asked = *reason == Outcome::ID_CONFLICT;
        let hold = self.network.true_hold(payment);
        let keeps_its_step = hold != case.sent.purchase && !event.has_a_name();
        let step = if keeps_its_step {
            event.step
        } else {
            Step::presentment(self.random.random_range(50..99)).unwrap()
        };
        let choices = [
            Choice::Dismiss,
            case.own_choice(),
            Choice::New(self.shard.new_id()),
            Choice::Purchase(hold, step),
        ];
        let is_copy = has_asked && self.moved.contains(&payment);
        let choice = if is_copy { Choice::Dismiss } else { *choices.choose(&mut self.random).unwrap() };
        let unknown_card = card.filter(|_| case.account.is_none());
        let outcome = match unknown_card {
            Some(card) if choice == Choice::Dismiss => self.dismiss_unknown_card(case, card),
            Some(_) => return Ok(()),
            None => self.choose(case, choice),
        };
        self.trace.push(format!(
            "{choice:x?} for payment {payment}, listed as `{reason}`, is `{outcome}`: {event:x?}"
        ));
        self.outcomes.insert(outcome.0);
        if (choice, outcome) == (Choice::Dismiss, Outcome::OK) {
            self.dismissed_on.insert((payment, *card));
            // A row with a step may come again once any field is corrected, and any row once its hold is.
            self.dismissed.insert((
                payment,
                (event.has_a_name() && hold == case.sent.purchase).then_some(event.amount),
                unknown_card,
            ));
        }
        self.account_for(before, payment, *card, has_asked)
    }

    fn dismiss_unknown_card(&mut self, case: &Case, card: CardId) -> Outcome {
        let resolution = Resolution { key: case.key, choice: Choice::Dismiss };
        let mut nameless = case.command(ResolvingMode::Keep, Choice::Dismiss);
        nameless.resolution.key = ExceptionKey(0);
        self.command(card.key(), &nameless);
        self.dismissed_by_key.insert(case.key);
        self.shard.ask(resolution.request(None, self.shard.new_id(), &mut Vec::new())).0
    }

    fn choose(&mut self, case: &Case, choice: Choice) -> Outcome {
        case.sent.exception.card.into_iter().for_each(|card| self.hand_over_dismissals(card));
        let command = case.command(ResolvingMode::Apply, choice);
        let outcome = self.command(ACCOUNT, &command).0;
        if outcome == Outcome::POSTED_OTHERWISE {
            let conflict = Exception { reason: Outcome::ID_CONFLICT, ..case.sent.exception.clone() };
            self.shard.ask(conflict.request(case.sent.account, case.sent.purchase, &mut Vec::new()));
        } else if outcome == Outcome::OK {
            // The repeat adds the choice to the feed.
            self.command(ACCOUNT, &command);
            if let (Choice::Dismiss, Some(card)) = (choice, case.sent.exception.card) {
                self.dismiss_unknown_card(case, card);
            }
        }
        outcome
    }

    /// Takes in what the feed has gained since it had `before` changes, all of which is about this payment.
    fn account_for(
        &mut self,
        before: usize,
        payment: usize,
        card: Option<CardId>,
        has_asked: bool,
    ) -> Checked {
        for change in &self.shard.feed[before..] {
            if change
                .exception_key()
                .is_some_and(|key| *self.payment_of.entry(key).or_insert(payment) != payment)
            {
                return Err(format!("payment {payment} is listed as a copy of another"));
            } else if change.kind != Kind::EVENT || change.posted_change == 0 {
                continue;
            } else if !self.moved.insert(payment) {
                return Err(format!("payment {payment} has moved money twice"));
            } else if !has_asked
                && [None, card].iter().any(|&it| self.dismissed.contains(&(payment, Some(change.amount), it)))
            {
                return Err(format!("payment {payment} is posted although it was dismissed"));
            }
        }
        Ok(())
    }
}

/// Returns the outcomes that it came by, or its trace and what it has broken.
fn run(seed: u64, key: &CardKey) -> Result<BTreeSet<u8>, String> {
    let mut history = History::new(seed, key);
    match (0..STEPS).try_for_each(|_| history.step()) {
        Ok(()) => Ok(history.outcomes),
        Err(breach) => Err(format!("{}\nseed {seed}: {breach}", history.trace.join("\n"))),
    }
}

#[test]
fn no_history_of_files_links_and_choices_posts_a_payment_twice_or_loses_it() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "07".repeat(32)).unwrap();
    let key = CardKey::load(file.path()).unwrap();
    let all: Result<Vec<_>, _> = (0..SEEDS).into_par_iter().map(|seed| run(seed, &key)).collect();
    let all = all.unwrap_or_else(|breach| panic!("{breach}"));
    use Outcome as O;
    for outcome in
        [O::OK, O::RESOLVED, O::UNKNOWN_CARD, O::ID_CONFLICT, O::MAY_BE_CAPTURED, O::POSTED_OTHERWISE]
    {
        let histories = all.iter().filter(|outcomes| outcomes.contains(&outcome.0)).count();
        assert!(histories > all.len() / 20, "only {histories} histories come by `{outcome}`");
    }
}
