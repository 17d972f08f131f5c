//! What the ledger adds to a purchase's rules: funds, currencies, exceptions, memory and the upgrade.
//!
//! Every order of a purchase's messages is searched in `testing/purchases`.

use clockwork_ledger::{AccountRecord, Builder, HOLD_BYTES, HoldRecord, Memory, Start};
use types::EventClass::{Advice, Request, Reversal, Row};
use types::feed::{Change, Detail};
use types::{
    AccountId, Applied, Choice, Currency, Epoch, Event, EventClass, Exception, ExceptionKey, Instruction,
    Kind, LateStep, Lineage, Outcome, Point, RequestId, Resolution, Settings, Statement, Step, UnixTime,
};

use crate::clearing::forget;
use crate::support::{Ask, HASH_KEY, Reply, SHARD, START_MILLIS, Shard, tiny};

const EUROS: u16 = 978;
const WEEK_MILLIS: u32 = 7 * 86_400_000;

/// Account 1 has 100 euros, and may go down to 0.
pub fn shard(settings: Settings) -> Shard {
    let mut shard = Shard::new(settings);
    shard.ledger.leave_trails();
    let opening = Ask::open(1, shard.new_id(), 100, 0, &[]).annotated(EUROS, false);
    assert_eq!(shard.ask(&opening).outcome, Outcome::OK);
    shard
}

pub fn event_of(account: u64, purchase: RequestId, event: Event, currency: u16) -> Ask {
    Ask::from(event.request(AccountId(account), purchase, &mut [0; _])).annotated(currency, false)
}

pub fn send(shard: &mut Shard, purchase: RequestId, step: &str, class: EventClass, amount: i64) -> Reply {
    let event = Event::new(step.parse().unwrap(), class, amount);
    shard.ask(&event_of(1, purchase, if class == Row { row_of(event.step, amount) } else { event }, EUROS))
}

/// A `partial` row whose reference is its step.
pub fn row_of(step: Step, amount: i64) -> Event {
    Event::new(step, Row, amount).digesting(&step.to_string())
}

pub fn final_row(purchase: RequestId, amount: i64) -> Ask {
    event_of(1, purchase, Event { is_final: true, ..row_of(Step::P01, amount) }, EUROS)
}

pub fn instruct(shard: &mut Shard, instruction: Instruction) -> (RequestId, Reply) {
    let id = shard.new_id();
    (id, shard.ask(&Ask::instruct(1, id, instruction)))
}

pub fn place_hold(shard: &mut Shard, amount: u64) -> RequestId {
    instruct(shard, Instruction::PlaceHold { amount, lifetime_millis: WEEK_MILLIS, up_to: false }).0
}

pub fn statement(shard: &mut Shard) -> Statement {
    Statement::decode(&shard.ask(&Ask::new(Kind::READ_FULL_STATEMENT, 1, RequestId(0), 0)).payload).unwrap()
}

/// Sends it with the word of an archive that has read the whole `feed`.
pub fn send_late(shard: &mut Shard, feed: &mut Vec<Change>, ask: &Ask) -> Reply {
    feed.extend(shard.take_changes().into_iter().filter(|change| change.account.0 == 1));
    shard.now_millis += 1;
    let (now, branch) = (UnixTime(shard.now_millis * 1_000_000), shard.ledger.lineage().newest().unwrap());
    let LateStep::Send(late) = LateStep::of(&ask.request(), feed, now, branch) else {
        panic!("it is archived")
    };
    shard.ask(&ask.late(late))
}

fn exceptions(shard: &mut Shard) -> Vec<Outcome> {
    shard.take_changes().iter().filter(|change| change.kind == Kind::EXCEPTION).map(|it| it.outcome).collect()
}

#[test]
fn a_row_beyond_the_hold_and_the_funds_becomes_arrears() {
    let shard = &mut shard(Settings::default());
    let purchase = shard.new_id();
    assert_eq!(send(shard, purchase, "A01", Request, 90).balance, 10);
    let applied = Applied::decode(&shard.ask(&final_row(purchase, 115)).payload);
    assert_eq!(
        applied,
        Some(Applied { approved: 0, posted_change: -115, held_change: -90, arrears_change: 15 })
    );
    let next = shard.new_id();
    assert_eq!(send(shard, next, "P01", Request, 1).outcome, Outcome::IN_ARREARS);
}

#[test]
fn controls_decide_only_what_a_request_adds_to_its_purchase() {
    let shard = &mut shard(Settings::default());
    let purchase = shard.new_id();
    instruct(shard, Instruction::SetPaymentCap(Some(50)));
    instruct(shard, Instruction::SetDailyCap { cap: Some(80), day_starts: 0 });
    assert_eq!(send(shard, purchase, "A01", Request, 40).outcome, Outcome::OK);
    assert_eq!(send(shard, purchase, "A02", Request, 11).outcome, Outcome::OVER_PAYMENT_CAP);
    instruct(shard, Instruction::Freeze);
    assert_eq!(send(shard, purchase, "P01", Request, 30).outcome, Outcome::OK, "the hold covers it");
    assert_eq!(send(shard, purchase, "P02", Request, 11).outcome, Outcome::FROZEN);
    instruct(shard, Instruction::Unfreeze);
    let part = shard.ask(&event_of(
        1,
        purchase,
        Event { up_to: true, ..Event::new("P03".parse().unwrap(), Request, 70) },
        EUROS,
    ));
    assert_eq!((part.amount(), part.balance, statement(shard).spent_today), (Some(20), 50, 50));
}

#[test]
fn what_an_advice_has_added_is_not_taken_off_the_daily_count() {
    let shard = &mut shard(Settings::default());
    let purchase = shard.new_id();
    instruct(shard, Instruction::SetDailyCap { cap: Some(80), day_starts: 0 });
    let steps = [
        ("A01", Request, 30, 30),
        ("A02", Advice, 25, 30),
        ("A02", Reversal, 0, 30),
        ("A03", Advice, -4, 26),
    ];
    for (step, class, amount, spent) in steps {
        send(shard, purchase, step, class, amount);
        assert_eq!(statement(shard).spent_today, spent, "{step} {class:?}");
    }
    shard.ask(&final_row(purchase, 20));
    assert_eq!(statement(shard).spent_today, 20);
}

#[test]
fn an_account_without_a_currency_refuses_an_amount_in_one_until_it_is_given_one() {
    let shard = &mut shard(Settings::default());
    shard.open(2, 100, 0, &[]);
    let asks = [
        Ask::new(Kind::AUTHORIZE, 2, shard.new_id(), 1).annotated(EUROS, false),
        event_of(2, shard.new_id(), Event::new(Step::A01, Request, 2), EUROS),
        event_of(2, shard.new_id(), Event::new(Step::P01, Advice, 3), EUROS),
    ];
    assert_eq!(asks.each_ref().map(|ask| shard.ask(ask).outcome), [Outcome::NO_CURRENCY; 3]);
    assert_eq!(exceptions(shard), [Outcome::NO_CURRENCY], "only the advice has moved money elsewhere");
    let id = shard.new_id();
    shard.ask(&Ask::instruct(2, id, Instruction::SetCurrency(Currency::new(EUROS).unwrap())));
    assert_eq!(asks.map(|ask| shard.ask(&ask).balance), [99, 97, 94]);
}

#[test]
fn a_retry_in_another_currency_is_a_conflict_in_time_and_late() {
    let shard = &mut shard(tiny());
    let firsts = [Ask::open(9, shard.new_id(), 5, 0, &[]), Ask::new(Kind::AUTHORIZE, 1, shard.new_id(), 10)];
    for ask in &firsts {
        let outcomes = [EUROS, 840, EUROS].map(|currency| shard.ask(&ask.annotated(currency, false)).outcome);
        assert_eq!(outcomes, [Outcome::OK, Outcome::ID_CONFLICT, Outcome::OK]);
    }
    let feed = shard.take_changes();
    let retry = firsts[1].annotated(840, false);
    assert_eq!(LateStep::of(&retry.request(), &feed, UnixTime(0), Default::default()), LateStep::Conflict);
}

#[test]
fn what_is_refused_for_good_is_written_to_the_feed_and_takes_no_memory() {
    let shard = &mut shard(Settings::default());
    let (purchase, credit) = (shard.new_id(), shard.new_id());
    shard.send(Kind::CREDIT, 1, credit, 1);
    shard.ask(&final_row(purchase, 20));
    let (before, advice) = (shard.ledger.stats(), Event::new(Step::P01, Advice, 20));
    let refused = [
        (final_row(purchase, 21), Outcome::ID_CONFLICT),
        (event_of(1, purchase, Event { is_refund: true, ..advice }, EUROS), Outcome::ID_CONFLICT),
        (event_of(1, credit, advice, EUROS), Outcome::ID_CONFLICT),
        (event_of(1, purchase, Event::new(Step::P01, Reversal, 0), EUROS), Outcome::AFTER_ROW),
        (event_of(1, purchase, advice, 840), Outcome::OTHER_CURRENCY),
        (event_of(7, purchase, advice, EUROS), Outcome::NO_ACCOUNT),
        (
            event_of(1, shard.new_id(), Event { is_refund: true, amount: i64::MAX, ..advice }, EUROS),
            Outcome::OUT_OF_RANGE,
        ),
    ];
    let reasons = refused.each_ref().map(|&(_, reason)| reason);
    assert_eq!(refused.map(|(ask, _)| shard.ask(&ask).outcome), reasons);
    assert_eq!(exceptions(shard), reasons);
    assert_eq!((shard.ledger.stats(), statement(shard).posted), (before, 81));
}

#[test]
fn a_senders_exception_may_have_any_id_and_is_resolved_in_one_way_for_good() {
    let shard = &mut shard(tiny());
    let exception = Exception {
        note: "line 7".into(),
        ..Exception::new(Event::new(Step::P01, Row, 5), Outcome::UNKNOWN_CARD)
    };
    for id in [0, u128::MAX].map(RequestId) {
        assert_eq!(
            shard.ask(&exception.request(AccountId(0), id, &mut Vec::new()).into()).outcome,
            Outcome::OK
        );
        let change = shard.take_changes().pop().unwrap();
        assert_eq!((change.id, change.detail), (id, Some(Box::new(Detail::Exception(exception.clone())))));
    }
    // A copy beside an account is neither kept nor compared. Later rules take none.
    shard.rules = types::RulesVersion::SPLITS;
    for (account, choice, outcome) in [
        (Some(AccountId(5)), Choice::New(RequestId(1)), Outcome::OK),
        (None, Choice::Dismiss, Outcome::OK),
        (None, Choice::Earlier(RequestId(1)), Outcome::ALREADY_RESOLVED),
        (Some(AccountId(5)), Choice::Earlier(RequestId(1)), Outcome::OK),
        (None, Choice::Dismiss, Outcome::OK),
    ] {
        let id = shard.new_id();
        let resolution = Resolution { key: ExceptionKey(77), choice };
        assert_eq!(shard.ask(&resolution.request(account, id, &mut Vec::new()).into()).outcome, outcome);
        assert_eq!(
            shard.take_changes().pop().unwrap().detail,
            Some(Box::new(Detail::Resolution(resolution)))
        );
        forget(shard, id);
    }
}

#[test]
fn a_record_takes_64_events_and_keeps_each_answer() {
    let shard = &mut shard(Settings { id_memory: 1 << 16, ..Settings::default() });
    let purchase = shard.new_id();
    let asks = Vec::from_iter(
        (1..=65).map(|it| event_of(1, purchase, row_of(Step::presentment(it).unwrap(), 1), EUROS)),
    );
    let firsts = shard.apply_frames(&[&asks]);
    assert_eq!((firsts[63].balance, firsts[64].outcome), (36, Outcome::RECORD_FULL));
    assert_eq!(shard.apply_frames(&[&asks]), firsts);
}

#[test]
fn a_plain_hold_takes_any_number_of_captures_and_then_leaves_its_row_to_a_person() {
    let shard = &mut shard(Settings::default());
    let hold = place_hold(shard, 100);
    assert!((0..99).all(|_| instruct(shard, Instruction::Capture(hold, 1)).1.outcome == Outcome::OK));
    assert_eq!(shard.ask(&final_row(hold, 1)).outcome, Outcome::RECORD_FULL);
}

#[test]
fn an_open_hold_answers_for_its_forgotten_purchase_also_after_a_restart() {
    let shard = &mut shard(tiny());
    let purchase = shard.new_id();
    let first = send(shard, purchase, "A01", Request, 60);
    forget(shard, purchase);
    shard.snapshot(4096);
    shard.ledger = shard.load().unwrap();
    assert_eq!(send(shard, purchase, "A01", Request, 60), first);
    let row = shard.ask(&final_row(purchase, 42));
    assert_eq!((row.outcome, row.balance), (Outcome::OK, 58));
    assert_eq!(shard.ask(&final_row(purchase, 42)), row, "a failover frames it again, and its hold is gone");
    assert_eq!(send(shard, purchase, "P01", Advice, 42).outcome, Outcome::TOO_OLD);
}

#[test]
fn copies_give_way_to_holds_and_an_advice_without_room_counts_but_says_so() {
    let shard = &mut shard(Settings { account_memory: 4 * 10 * HOLD_BYTES, ..Settings::default() });
    let purchases = [(); 11].map(|()| shard.new_id());
    let outcomes = purchases.map(|purchase| send(shard, purchase, "A01", Request, 1).outcome);
    assert_eq!(outcomes[..10], [Outcome::OK; 10]);
    assert_eq!(outcomes[10], Outcome::LEDGER_FULL);
    assert_eq!(send(shard, purchases[10], "A01", Advice, 5).outcome, Outcome::LEDGER_FULL);
    send(shard, purchases[0], "A01", Reversal, 0);
    assert_eq!(send(shard, purchases[10], "P01", Advice, 2).balance, 100 - 9 - 5);
}

#[test]
fn a_hold_of_60_a_capture_of_42_and_a_row_of_42_post_42_however_late_the_row_is() {
    let shard = &mut shard(tiny());
    let hold = place_hold(shard, 60);
    let (capture, _) = instruct(shard, Instruction::Capture(hold, 42));
    instruct(shard, Instruction::CloseHold(hold));
    forget(shard, capture);
    assert_eq!(shard.ask(&final_row(hold, 42)).outcome, Outcome::TOO_OLD);
    let feed = &mut Vec::new();
    assert_eq!(send_late(shard, feed, &final_row(hold, 45)).outcome, Outcome::MAY_BE_CAPTURED);
    let row = send_late(shard, feed, &final_row(hold, 42));
    assert_eq!((row.outcome, row.balance), (Outcome::OK, 58));

    let post =
        Ask::instruct(1, shard.new_id(), Instruction::Post { amount: 42, hold: Some(hold), is_final: true });
    assert_eq!(shard.ask(&post).outcome, Outcome::TOO_OLD, "the account has had a row since that hold");
    assert_eq!(send_late(shard, feed, &post).outcome, Outcome::POSTED_OTHERWISE);
}

#[test]
fn a_posting_does_not_repeat_what_a_message_has_posted_however_late_it_is() {
    for (class, is_refund) in [(Request, false), (Advice, false), (Advice, true)] {
        let shard = &mut shard(tiny());
        let purchase = shard.new_id();
        let event = Event { is_refund, ..Event::new(Step::P01, class, 42) };
        let balance = shard.ask(&event_of(1, purchase, event, EUROS)).balance;
        let posting = if is_refund {
            Instruction::PostRefund { amount: 42, pending: Some(purchase) }
        } else {
            Instruction::Post { amount: 42, hold: Some(purchase), is_final: true }
        };
        assert_eq!(instruct(shard, posting).1.outcome, Outcome::POSTED_OTHERWISE);
        forget(shard, purchase);
        let post = Ask::instruct(1, shard.new_id(), posting);
        assert_eq!(shard.ask(&post).outcome, Outcome::TOO_OLD);
        let late = send_late(shard, &mut Vec::new(), &post);
        assert_eq!((late.outcome, late.balance), (Outcome::POSTED_OTHERWISE, balance));
    }
}

#[test]
fn only_what_a_purchase_has_added_today_is_taken_off_the_daily_count() {
    let shard = &mut shard(Settings::default());
    let (stay, other) = (shard.new_id(), shard.new_id());
    instruct(shard, Instruction::SetDailyCap { cap: Some(50), day_starts: 0 });
    send(shard, stay, "A01", Request, 30);
    send(shard, stay, "A02", Request, 15);
    shard.now_millis += 86_400_000;
    let steps = [
        (other, "P01", Request, 20, 20),
        (stay, "A03", Request, 10, 30),
        (stay, "A04", Request, 21, 30),
        (stay, "A02", Reversal, 0, 30),
        (stay, "P01", Request, 25, 30),
        (stay, "A03", Reversal, 0, 20),
        (stay, "A01", Reversal, 0, 20),
        (stay, "P01", Reversal, 0, 20),
    ];
    for (purchase, step, class, amount, spent) in steps {
        send(shard, purchase, step, class, amount);
        assert_eq!(statement(shard).spent_today, spent, "{step} {class:?}");
    }
    assert_eq!(send(shard, other, "P02", Request, 30).balance, 50);
}

/// Account 1 has 100 euros, of which the hold that is returned has 60.
pub fn migrated() -> (Shard, RequestId) {
    migrated_at(START_MILLIS, AccountId(1))
}

pub fn migrated_at(upgraded_millis: u64, account: AccountId) -> (Shard, RequestId) {
    let mut shard = Shard::new(Settings::default());
    let (hold, time) = (RequestId::new(START_MILLIS - 5, 1), UnixTime(START_MILLIS * 1_000_000));
    let (point, epoch, lineage) = (Point::default(), Epoch(0), Lineage::default());
    let start = Start { point, epoch, time, lineage, horizon_millis: 0, budgets: None, upgraded_millis };
    let mut builder = Builder::new(SHARD, &shard.settings, HASH_KEY, &Memory::default(), start).unwrap();
    let holds =
        vec![HoldRecord { id: hold, remaining: 60, expires_millis: u64::MAX, ..HoldRecord::default() }];
    let account =
        AccountRecord { account, balance: 40, currency: Currency::new(EUROS), holds, ..Default::default() };
    builder.add_account(account).unwrap();
    shard.ledger = builder.finish();
    shard.snapshot(4096);
    shard.ledger = shard.load().unwrap();
    (shard, hold)
}

#[test]
fn a_purchase_from_before_the_upgrade_is_left_to_a_person_unless_its_reversal_ends_its_hold() {
    let (ref mut shard, hold) = migrated();
    assert_eq!(shard.ask(&final_row(hold, 42)).outcome, Outcome::BEFORE_UPGRADE);
    let reversed = send(shard, hold, "A01", Reversal, 0);
    assert_eq!((reversed.outcome, reversed.balance), (Outcome::OK, 100));
    assert_eq!(send(shard, hold, "A01", Reversal, 0), reversed);
    shard.now_millis += 60_001;
    let outcomes = [60_000, 60_001]
        .map(|after| send(shard, RequestId::new(START_MILLIS + after, 1), "A01", Request, 1).outcome);
    assert_eq!(outcomes, [Outcome::BEFORE_UPGRADE, Outcome::OK]);
}

#[test]
fn a_shard_reads_records_only_so_fast_and_still_decides_the_requests_that_need_none() {
    let shard = &mut shard(Settings::default());
    let [long, short, payment, new] = [(); 4].map(|()| shard.new_id());
    let step =
        |id, number| event_of(1, id, Event::new(format!("A{number:02}").parse().unwrap(), Request, 1), EUROS);
    let steps = Vec::from_iter((1..=64).map(|number| step(long, number)).chain([step(short, 1)]));
    assert!(shard.apply_frames(&[&steps]).iter().all(|reply| reply.outcome == Outcome::OK));
    (0..32).for_each(|_| _ = shard.apply_frames(&[]));
    let honest = [Ask::new(Kind::AUTHORIZE, 1, payment, 1), step(new, 1)];
    let captures = (0..2_000).map(|_| Ask::instruct(1, shard.new_id(), Instruction::Capture(long, 500)));
    for (flood, read) in [
        (Vec::from_iter(captures), 1_024),
        (vec![Ask::new(Kind::AUTHORIZE, 1, long, 1); 2_000], 4),
        (vec![step(long, 64); 2_000], 4),
        (vec![Ask::new(Kind::AUTHORIZE, 1, short, 1); 2_000], 128),
        (vec![step(short, 1); 2_000], 2_000),
    ] {
        let (frame, before) = ([&flood[..], &honest].concat(), shard.ledger.applied());
        let undone = shard.apply_speculatively(&shard.entry_after(before, &[&frame]));
        shard.ledger.undo_after(before.slot);
        let replies = shard.apply_frames(&[&frame]);
        assert!(replies == undone);
        shard.snapshot(4096);
        shard.ledger = shard.load().unwrap();
        assert_eq!(replies[..2_000].iter().filter(|it| it.outcome != Outcome::OVERLOADED).count(), read);
        assert!(replies[2_000..].iter().all(|reply| reply.outcome == Outcome::OK));
    }
}

#[test]
fn a_record_is_charged_by_its_length_and_an_idle_shard_takes_a_whole_batch_about_any() {
    for (events, at_once, per_slot) in [(9, 4_096, 16), (26, 2_048, 8), (64, 1_024, 4)] {
        let shard = &mut shard(Settings::default());
        let id = shard.new_id();
        let step =
            |number| event_of(1, id, Event::new(format!("A{number:02}").parse().unwrap(), Request, 1), EUROS);
        shard.apply_frames(&[&Vec::from_iter((1..=events).map(step))]);
        (0..32).for_each(|_| _ = shard.apply_frames(&[]));
        for taken in [at_once, per_slot] {
            let replies = shard.apply_frames(&[&vec![step(1); 5_000]]);
            assert_eq!(replies.iter().filter(|it| it.outcome == Outcome::OK).count(), taken, "{events}");
        }
    }
}
