//! Holds, partial approvals and controls, in the scenarios that a card network tells.

use std::iter;

use types::Instruction::{self, *};
use types::{Annotations, Kind, Outcome, RequestId, Settings, Statement};

use crate::support::{Ask, Shard, tiny};

const DAY_MILLIS: u32 = 86_400_000;

/// Account 1, opened with 1,000.
struct Card(Shard);

impl Card {
    fn new(settings: Settings) -> Self {
        let mut shard = Shard::new(settings);
        shard.open(1, 1_000, 0, &[]);
        Self(shard)
    }

    /// The outcome, the available balance and the amount that the answer names.
    fn ask(&mut self, ask: &Ask) -> (Outcome, i64, Option<u64>) {
        let reply = self.0.ask(ask);
        (reply.outcome, reply.balance, reply.amount())
    }

    fn send(&mut self, instruction: Instruction) -> Outcome {
        let id = self.0.new_id();
        self.ask(&Ask::instruct(1, id, instruction)).0
    }

    fn done(&mut self, instruction: Instruction) -> RequestId {
        let id = self.0.new_id();
        assert_eq!(self.ask(&Ask::instruct(1, id, instruction)).0, Outcome::OK, "{instruction:?}");
        id
    }

    fn reverse(&mut self, id: RequestId) -> (Outcome, i64, Option<u64>) {
        self.ask(&Ask::new(Kind::REVERSE, 1, id, 0))
    }

    fn statement(&mut self) -> Statement {
        Statement::decode(&self.0.ask(&Ask::new(Kind::READ_STATEMENT, 1, RequestId(0), 0)).payload).unwrap()
    }

    /// Available and posted.
    fn balances(&mut self) -> (i64, i64) {
        (self.0.send_new(Kind::READ, 1, 0).1, self.statement().posted)
    }
}

fn hold(amount: u64, lifetime_millis: u32) -> Instruction {
    PlaceHold { amount, lifetime_millis, up_to: false }
}

#[test]
fn a_hold_outlives_its_id_and_a_restart_and_expires_to_the_millisecond() {
    let mut card = Card::new(tiny());
    let hotel = card.done(hold(600, 7 * DAY_MILLIS));
    for _ in 0..300 {
        card.0.now_millis += 60_000;
        card.0.send_new(Kind::AUTHORIZE, 1, 401);
    }
    assert_eq!(card.reverse(hotel).0, Outcome::TOO_OLD);
    card.0.snapshot(100);
    card.0.ledger = card.0.load().unwrap();

    card.done(Capture(hotel, 250));
    card.done(Capture(hotel, 250));
    assert_eq!(card.send(Capture(hotel, 101)), Outcome::EXCEEDS_HOLD);
    card.0.now_millis = hotel.millis() + u64::from(7 * DAY_MILLIS) - 1;
    assert_eq!(card.balances(), (400, 500));
    card.0.now_millis += 1;
    assert_eq!(card.send(Capture(hotel, 1)), Outcome::UNKNOWN_HOLD);
    assert_eq!(card.balances(), (500, 500));
}

#[test]
fn a_partial_approval_is_repeated_and_reversed_as_it_was_approved() {
    let mut card = Card::new(Settings::default());
    let id = card.0.new_id();
    let ask = Ask::instruct(1, id, AuthorizeUpTo(1_500));
    assert_eq!(card.ask(&ask), (Outcome::OK, 0, Some(1_000)));
    card.0.send_new(Kind::CREDIT, 1, 5_000);
    assert_eq!(card.ask(&ask), (Outcome::OK, 0, Some(1_000)));
    assert_eq!(card.0.send(Kind::AUTHORIZE, 1, id, 1_500).0, Outcome::ID_CONFLICT);
    assert_eq!(card.reverse(id), (Outcome::OK, 6_000, Some(1_000)));
}

#[test]
fn a_frozen_account_settles_what_it_promised_and_promises_no_more() {
    let mut card = Card::new(Settings::default());
    let (fuel, coffee) = (card.done(hold(300, DAY_MILLIS)), card.done(AuthorizeUpTo(5)));
    card.done(Freeze);
    for promise in [AuthorizeUpTo(1), hold(1, 1), IncreaseHold(fuel, 1)] {
        assert_eq!(card.send(promise), Outcome::FROZEN);
    }
    assert_eq!(card.0.send_new(Kind::AUTHORIZE, 1, 1).0, Outcome::FROZEN);
    card.done(Capture(fuel, 100));
    card.done(Release(fuel, 50));
    assert_eq!(card.0.send_new(Kind::CREDIT, 1, 7).0, Outcome::OK);
    assert_eq!(card.reverse(coffee).0, Outcome::OK);
    assert_eq!(card.reverse(fuel), (Outcome::OK, 907, Some(150)));
}

#[test]
fn giving_back_yesterdays_payment_makes_no_space_today() {
    let mut card = Card::new(Settings::default());
    let day_starts = (card.0.now_millis / 1_000 % 86_400) as u32 + 1;
    card.done(SetDailyCap { cap: Some(100), day_starts });
    let (late, held) = (card.done(AuthorizeUpTo(60)), card.done(hold(40, DAY_MILLIS)));
    card.0.now_millis += 999;
    assert_eq!(card.send(AuthorizeUpTo(1)), Outcome::OVER_DAILY_CAP);
    card.0.now_millis += 1;
    let early = card.done(AuthorizeUpTo(500));
    card.reverse(late);
    card.done(CloseHold(held));
    assert_eq!((card.statement().spent_today, card.balances()), (100, (900, 900)));
    card.reverse(early);
    assert_eq!(card.statement().spent_today, 0);
}

#[test]
fn an_account_has_a_hundred_holds_at_most() {
    let mut card = Card::new(Settings::default());
    let first = card.done(hold(1, 10));
    (1..Statement::MOST_HOLDS).for_each(|_| _ = card.done(hold(1, 10)));
    assert_eq!(card.send(hold(1, 10)), Outcome::TOO_MANY_HOLDS);
    card.0.snapshot(100);
    card.0.ledger = card.0.load().unwrap();
    assert_eq!(card.statement().holds.len(), 100);
    card.done(CloseHold(first));
    card.done(hold(1, 10));
}

#[test]
fn the_sweep_does_bounded_work_and_no_answer_waits_for_it() {
    const ACCOUNTS: u64 = 1_000;
    let mut card = Card::new(Settings { account_memory: 4 * 240 * ACCOUNTS, ..Settings::default() });
    for account in 2..2 + ACCOUNTS {
        card.0.open(account, 10, 0, &[]);
        let id = card.0.new_id();
        card.ask(&Ask::instruct(account, id, hold(10, 5)));
    }
    assert_eq!(card.send(hold(1, 5)), Outcome::LEDGER_FULL);
    card.0.now_millis += 5;
    assert_eq!(card.0.send_new(Kind::READ, 1 + ACCOUNTS, 0), (Outcome::OK, 10));
    assert_eq!(card.0.ledger.stats().holds, ACCOUNTS - 64 - 1);

    let asks: Vec<_> = (2..2 + ACCOUNTS).map(|it| Ask::instruct(it, card.0.new_id(), hold(10, 5))).collect();
    assert!(card.0.apply_frames(&[&asks]).iter().all(|reply| reply.outcome == Outcome::OK));
}

#[test]
fn an_author_who_fills_the_memory_for_holds_leaves_a_reserve_for_the_others_which_none_can_take_whole() {
    let mut card =
        Card::new(Settings { account_memory: 4 * clockwork_ledger::HOLD_BYTES * 64, ..Settings::default() });
    let fill = |card: &mut Card, author, instruction| {
        let annotations = Annotations { author, ..Annotations::default() };
        let mut send = || {
            let ask = Ask::instruct(1, card.0.new_id(), instruction);
            card.ask(&ask.request().annotate(&annotations, &mut Vec::new()).into()).0
        };
        iter::repeat_with(&mut send).take_while(|&outcome| outcome != Outcome::LEDGER_FULL).take(100).count()
    };
    let refund = AuthorizeRefund { amount: 1, lifetime_millis: DAY_MILLIS };
    assert_eq!(fill(&mut card, "rogue", refund), 64);
    assert_eq!(fill(&mut card, "first", hold(1, 10)), 8);
    card.0.snapshot(100);
    card.0.ledger = card.0.load().unwrap();
    let more = ["rogue", "first", "second"].map(|author| fill(&mut card, author, hold(1, 10)));
    assert_eq!(more, [0, 0, 4]);
    card.0.now_millis += 10;
    assert_eq!(fill(&mut card, "first", hold(1, 10)), 8);
}
