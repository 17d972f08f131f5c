//! The check catches a planted breach of each promise, and accepts what is legal but odd.
//!
//! Ten accounts open with 100 and a limit of 0. `.during(a, b)` is real time in milliseconds; without it, a
//! request is sent and answered within the millisecond that its slot names.

use std::time::Duration;

use clockwork_check::{ClockFault, HistoryError, HistoryFile, Kind, Outcome, Promise, Record, Terms};
use clockwork_check::{check, check_all, check_despite, second_opinion};
use zerocopy::IntoBytes;

const START_MILLIS: u64 = 1_800_000_000_000;

fn terms() -> Terms {
    Terms::new(10, 100, 0)
}

fn request(kind: Kind, id: u64, amount: u64) -> Record {
    Record { kind, id_low: id, id_high: START_MILLIS << 16, account: 1, amount, ..Record::default() }
}

fn authorize(id: u64, amount: u64) -> Record {
    request(Kind::AUTHORIZE, id, amount)
}

fn credit(id: u64, amount: u64) -> Record {
    request(Kind::CREDIT, id, amount)
}

fn reverse(id: u64) -> Record {
    request(Kind::REVERSE, id, 0)
}

fn read() -> Record {
    request(Kind::READ, 0, 0)
}

trait RecordBuilder: Sized {
    fn decided(self, slot: u64, outcome: Outcome, balance: i64) -> Self;
    fn during(self, sent: u64, answered: u64) -> Self;
    fn on(self, account: u64) -> Self;
    fn made(self, millis_after_start: i64) -> Self;

    fn ok(self, slot: u64, balance: i64) -> Self {
        self.decided(slot, Outcome::OK, balance)
    }

    fn undecided(self, at: u64, outcome: Outcome) -> Self {
        self.decided(0, outcome, 0).during(at, at)
    }
}

impl RecordBuilder for Record {
    fn decided(self, slot: u64, outcome: Outcome, balance: i64) -> Self {
        Self { slot, outcome, balance, ..self }.during(slot, slot)
    }

    fn during(self, sent: u64, answered: u64) -> Self {
        let ns = |millis| (START_MILLIS + millis) * 1_000_000;
        Self { sent_ns: ns(sent), answered_ns: ns(answered) + 500_000, ..self }
    }

    fn on(self, account: u64) -> Self {
        Self { account, ..self }
    }

    fn made(self, millis_after_start: i64) -> Self {
        Self { id_high: START_MILLIS.strict_add_signed(millis_after_start) << 16, ..self }
    }
}

#[track_caller]
fn accepts(history: &[Record]) {
    let backward: Vec<_> = history.iter().rev().copied().collect();
    for history in [history, &backward] {
        let report = check(history, &terms()).unwrap();
        assert!(report.is_clean(), "{report}");
        assert!(second_opinion(&[history], &terms()).is_clean());
    }
}

#[track_caller]
fn breaks(promise: Promise, history: &[Record]) {
    let report = check(history, &terms()).unwrap();
    assert_eq!(report.broken.keys().collect::<Vec<_>>(), [&promise], "{report}");
}

/// A breach that leaves no legal order at all, so the search must see it too.
#[track_caller]
fn breaks_in_any_order(promise: Promise, history: &[Record]) {
    breaks(promise, history);
    assert_eq!(second_opinion(&[history], &terms()).not_linearizable, [history[0].account]);
}

#[test]
fn every_outcome_in_its_place_is_accepted() {
    accepts(&[
        authorize(1, 100).ok(1, 0),
        authorize(2, 1).decided(2, Outcome::INSUFFICIENT_FUNDS, 0),
        reverse(2).decided(3, Outcome::NOTHING_TO_REVERSE, 0),
        reverse(3).decided(4, Outcome::NOTHING_TO_REVERSE, 0),
        authorize(3, 5).decided(5, Outcome::ALREADY_REVERSED, 0),
        reverse(1).ok(6, 100),
        credit(4, i64::MAX as u64).decided(7, Outcome::OVERFLOW, 100),
        read().ok(8, 100),
        reverse(5).on(11).decided(9, Outcome::UNKNOWN_ACCOUNT, 0),
        authorize(5, 1).on(11).decided(10, Outcome::UNKNOWN_ACCOUNT, 0),
        credit(1, 100).undecided(11, Outcome::ID_CONFLICT),
        authorize(6, 0).undecided(12, Outcome::INVALID),
        authorize(6, 1 << 63).undecided(12, Outcome::INVALID),
        request(Kind(9), 6, 1).undecided(12, Outcome::INVALID),
        authorize(6, 1).made(61_000).undecided(12, Outcome::INVALID),
        authorize(6, 1).made(-121_000).undecided(12, Outcome::TOO_OLD),
        authorize(6, 1).undecided(13, Outcome(99)),
    ]);
}

#[test]
fn a_reversal_leaves_a_credit_alone_in_either_order() {
    let nothing = Outcome::NOTHING_TO_REVERSE;
    accepts(&[credit(1, 5).ok(1, 105), reverse(1).decided(2, nothing, 105)]);
    accepts(&[reverse(1).decided(1, nothing, 100), credit(1, 5).ok(2, 105)]);
    breaks_in_any_order(Promise::RightOutcome, &[credit(1, 5).ok(1, 105), reverse(1).ok(2, 110)]);
}

#[test]
fn a_reversal_can_overflow() {
    let fill = credit(2, i64::MAX as u64 - 90).ok(2, i64::MAX);
    accepts(&[authorize(1, 10).ok(1, 90), fill, reverse(1).decided(3, Outcome::OVERFLOW, i64::MAX)]);
}

#[test]
fn retries_get_their_own_first_answers_long_after() {
    accepts(&[
        authorize(1, 10).ok(1, 90),
        reverse(1).ok(2, 100),
        authorize(2, 30).ok(3, 70),
        authorize(1, 10).ok(1, 90).during(4, 4),
        Record { amount: 77, ..reverse(1) }.ok(2, 100).during(5, 5),
        authorize(1, 10).undecided(200_000, Outcome::TOO_OLD),
    ]);
}

#[test]
fn reads_ignore_their_id_and_may_stay_unknown() {
    let history = [
        authorize(0, 10).ok(1, 90),
        read().ok(2, 90),
        read().made(900_000).ok(3, 90),
        read().undecided(4, Outcome::UNKNOWN),
    ];
    accepts(&history);
    assert_eq!(check(&history, &terms()).unwrap().accounts_partly_judged, 0);
}

#[test]
fn overlapping_requests_may_take_either_order() {
    accepts(&[authorize(1, 10).ok(2, 70).during(1, 9), authorize(2, 20).ok(1, 80).during(5, 9)]);
}

#[test]
fn a_retry_may_have_the_position_of_an_attempt_that_timed_out() {
    let unknown = authorize(1, 10).undecided(1, Outcome::UNKNOWN);
    accepts(&[unknown, read().ok(2, 90), authorize(1, 10).ok(1, 90).during(3, 3)]);
    accepts(&[unknown, read().ok(2, 100), authorize(1, 10).ok(3, 90)]);
}

#[test]
fn an_unsettled_request_may_land_late_or_never_but_not_twice() {
    let unknown = authorize(1, 10).undecided(1, Outcome::UNKNOWN);
    accepts(&[unknown, read().ok(2, 100)]);
    accepts(&[unknown, read().ok(2, 100), read().ok(3, 90)]);
    accepts(&[unknown, reverse(1).ok(2, 100)]);
    accepts(&[unknown, read().ok(2, 90), reverse(1).ok(3, 100)]);
    accepts(&[unknown, authorize(1, 11).undecided(2, Outcome::ID_CONFLICT)]);
    breaks_in_any_order(Promise::FreshReads, &[unknown, read().ok(2, 90), read().ok(3, 80)]);
    breaks_in_any_order(Promise::FreshReads, &[unknown, read().ok(2, 90), read().ok(3, 100)]);

    let report = check(&[unknown, read().on(2).ok(2, 100)], &terms()).unwrap();
    assert_eq!((report.accounts, report.accounts_partly_judged, report.unsettled_requests), (2, 1, 1));
}

#[test]
fn an_unsettled_reversal_may_have_landed_before_or_after_its_authorization() {
    let unknown = reverse(1).undecided(1, Outcome::UNKNOWN);
    accepts(&[unknown, authorize(1, 10).decided(2, Outcome::ALREADY_REVERSED, 100)]);
    accepts(&[unknown, authorize(1, 10).ok(2, 90), read().ok(3, 100)]);
}

#[test]
fn a_lost_authorization_is_caught() {
    breaks_in_any_order(Promise::EffectsSurvive, &[authorize(1, 10).ok(1, 90), authorize(2, 5).ok(2, 95)]);
    breaks_in_any_order(Promise::EffectsSurvive, &[read().decided(1, Outcome::UNKNOWN_ACCOUNT, 0)]);
}

#[test]
fn a_stale_read_is_caught() {
    breaks_in_any_order(Promise::FreshReads, &[authorize(1, 10).ok(1, 90), read().ok(2, 100)]);
    breaks_in_any_order(Promise::RealTime, &[authorize(1, 10).ok(2, 90), read().ok(1, 100).during(3, 3)]);
}

#[test]
fn an_overdraft_is_caught() {
    breaks_in_any_order(Promise::Limit, &[authorize(1, 101).ok(1, -1)]);
}

#[test]
fn a_retry_that_is_applied_or_answered_anew_is_caught() {
    let first = authorize(1, 10).ok(1, 90);
    breaks_in_any_order(Promise::AtMostOnce, &[first, authorize(1, 10).ok(2, 80)]);
    breaks_in_any_order(Promise::AtMostOnce, &[first, authorize(1, 11).ok(1, 90).during(2, 2)]);
    breaks_in_any_order(Promise::AtMostOnce, &[first, reverse(1).ok(2, 100), reverse(1).ok(3, 110)]);
    breaks(Promise::AtMostOnce, &[first, authorize(1, 10).ok(2, 90)]);
}

#[test]
fn two_survivors_that_use_one_position_are_caught() {
    breaks(Promise::OneOrder, &[authorize(1, 10).ok(1, 90), authorize(2, 10).on(2).ok(1, 90)]);
}

#[test]
fn an_order_against_real_time_is_caught_across_accounts_and_beyond_the_clocks_error() {
    let history = [authorize(1, 10).ok(2, 90), authorize(2, 10).on(2).ok(1, 90).during(4, 4)];
    breaks(Promise::RealTime, &history);
    let is_clean = |millis| {
        let terms = Terms { clock_error: Duration::from_millis(millis), ..terms() };
        check_all(&[&history[..1], &history[1..]], &terms).unwrap().is_clean()
    };
    assert!(!is_clean(1) && is_clean(2));
}

#[test]
fn a_wrong_outcome_is_caught() {
    let wrong = |history: &[Record]| breaks_in_any_order(Promise::RightOutcome, history);
    wrong(&[authorize(1, 100).decided(1, Outcome::INSUFFICIENT_FUNDS, 100)]);
    wrong(&[authorize(1, 10).decided(1, Outcome::ALREADY_REVERSED, 100)]);
    wrong(&[reverse(1).decided(1, Outcome::NOTHING_TO_REVERSE, 100), authorize(1, 10).ok(2, 90)]);
    wrong(&[authorize(1, 10).ok(1, 90), reverse(1).decided(2, Outcome::NOTHING_TO_REVERSE, 90)]);
    wrong(&[credit(1, 10).decided(1, Outcome::OVERFLOW, 100)]);
    wrong(&[read().decided(1, Outcome(40), 100)]);
    wrong(&[read().on(11).ok(1, 100)]);
}

#[test]
fn a_refusal_that_had_an_effect_is_caught() {
    let caught = |history: &[Record]| breaks_in_any_order(Promise::RefusalsHaveNoEffect, history);
    let refused = authorize(1, 10).undecided(1, Outcome::UNAVAILABLE);
    caught(&[refused, read().ok(2, 90)]);
    caught(&[refused, reverse(1).ok(2, 100)]);
    caught(&[refused, read().ok(2, 90), authorize(1, 10).ok(1, 90).during(3, 3)]);
    let reversal = reverse(1).undecided(1, Outcome::OVERLOADED);
    caught(&[reversal, authorize(1, 10).decided(2, Outcome::ALREADY_REVERSED, 100)]);
}

#[test]
fn a_refusal_without_its_reason_is_caught() {
    let caught = |history: &[Record]| breaks(Promise::HonestRefusals, history);
    let conflict = authorize(1, 10).undecided(2, Outcome::ID_CONFLICT);
    caught(&[conflict]);
    caught(&[authorize(1, 10).ok(1, 90), conflict]);
    caught(&[conflict, authorize(1, 11).ok(3, 89)]);
    caught(&[authorize(1, 11).undecided(1, Outcome::OVERLOADED), conflict]);
    caught(&[authorize(1, 10).made(-100_000).undecided(1, Outcome::TOO_OLD)]);
    caught(&[read().made(-900_000).undecided(1, Outcome::TOO_OLD)]);
    caught(&[authorize(1, 10).made(50_000).undecided(1, Outcome::INVALID)]);
}

#[test]
fn an_invalid_request_that_is_decided_is_caught() {
    breaks(Promise::HonestRefusals, &[authorize(1, 0).ok(1, 100)]);
    breaks(Promise::HonestRefusals, &[request(Kind(9), 1, 1).ok(1, 100)]);
    breaks(Promise::HonestRefusals, &[authorize(1, 10).made(70_000).ok(1, 90)]);
}

#[test]
fn one_wrong_balance_among_many_records_is_found_and_shown() {
    let terms = Terms::new(1_000, 1_000, 0);
    let payment = |n: u64| authorize(n, 1).on(n % 1_000 + 1).ok(n, 999 - (n / 1_000) as i64);
    let mut history: Vec<_> = (0..200_000).map(payment).collect();
    assert!(check(&history, &terms).unwrap().is_clean());

    history[199_500].balance += 1;
    let report = check(&history, &terms).unwrap();
    assert_eq!((report.records, report.accounts, report.breaches.len()), (200_000, 1_000, 1));
    assert_eq!(report.breaches[0].records, [history[198_500], history[199_500]]);
}

#[test]
fn a_file_is_read_back_and_a_malformed_or_empty_one_is_an_error() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("history");
    let check_bytes = |bytes: &[u8]| {
        std::fs::write(&path, bytes).unwrap();
        check(HistoryFile::open(&path)?.records(), &terms())
    };
    let good = authorize(1, 10).ok(1, 90);
    assert_eq!(check_bytes(good.as_bytes()).unwrap().decided, 1);
    assert!(matches!(check_bytes(&[]), Err(HistoryError::Empty { .. })));
    assert!(matches!(check_bytes(&good.as_bytes()[..48]), Err(HistoryError::Ragged { .. })));
    for bad in [
        Record::default(),
        Record { moved: 1, ..good },
        Record { outcome: Outcome(200), ..good },
        Record { phase: 4, ..good },
        good.during(2, 1),
    ] {
        assert!(matches!(
            check_bytes([good, bad].as_bytes()),
            Err(HistoryError::Malformed { record: 2, .. })
        ));
    }
    assert!(matches!(HistoryFile::open(&folder.path().join("absent")), Err(HistoryError::Unreadable { .. })));
}

/// The hold with ID `1 << 16`, for 60, which expires after 20 s.
fn hold() -> Record {
    Record { moved: 60, ..request(Kind::PLACE_HOLD, 1 << 16, 60).with_detail(20_000) }.ok(1, 40)
}

fn capture(step: u64, amount: u32) -> Record {
    Record { moved: amount, ..request(Kind::CAPTURE, 1 << 16 | step, amount.into()).with_detail(0) }
}

#[test]
fn a_hold_expires_once_and_within_the_error_of_ledger_time() {
    let before = [hold(), capture(1, 25).ok(2, 40)];
    let then = |rest: &[Record]| [&before, rest].concat();
    accepts(&then(&[read().ok(16_000, 75)]));
    accepts(&then(&[read().ok(24_000, 40), read().ok(24_001, 75)]));
    breaks(Promise::FreshReads, &then(&[read().ok(14_000, 75)]));
    breaks(Promise::FreshReads, &then(&[read().ok(26_000, 40)]));
    breaks(Promise::FreshReads, &then(&[read().ok(19_000, 75), read().ok(19_001, 40)]));
    breaks(Promise::RightOutcome, &then(&[capture(2, 36).ok(3, 40)]));
    breaks(Promise::RightOutcome, &then(&[capture(2, 5).ok(26_000, 70)]));
}

#[test]
fn partial_approvals_and_controls_are_held_to_their_rules() {
    let up_to = |moved| Record { moved, ..request(Kind::AUTHORIZE_UP_TO, 1, 150).with_detail(0) };
    accepts(&[up_to(100).ok(1, 0), Record { moved: 100, ..reverse(1) }.ok(2, 100)]);
    breaks(Promise::EffectsSurvive, &[up_to(90).ok(1, 10)]);
    breaks(Promise::AtMostOnce, &[up_to(100).ok(1, 0), up_to(150).ok(1, 0).during(2, 2)]);

    let control = |kind, amount| request(kind, 9, amount).with_detail(0).ok(1, 100);
    breaks(Promise::RightOutcome, &[control(Kind::FREEZE, 0), authorize(1, 5).ok(2, 95)]);
    let capped = [control(Kind::SET_DAILY_CAP, 8), authorize(1, 5).ok(2, 95)];
    accepts(&[capped[0], capped[1], authorize(2, 5).ok(86_400_000, 90)]);
    breaks(Promise::RightOutcome, &[capped[0], capped[1], authorize(2, 5).ok(3, 90)]);
}

fn instruction(kind: Kind, id: u64, amount: u64, moved: u32) -> Record {
    Record { moved, ..request(kind, id, amount).with_detail(0) }
}

#[test]
fn what_a_posting_takes_beyond_the_limit_is_owed_until_it_is_repaid() {
    // It uses the hold's 60, and 30 go to arrears.
    let before = [hold(), instruction(Kind::POST, 1 << 16 | 1, 130, 90).ok(2, 0)];
    let then = |rest: &[Record]| [&before, rest].concat();
    let arrears = |arrears| instruction(Kind::READ_FULL_SUMMARY, 0, 0, arrears);
    accepts(&then(&[credit(1, 10).ok(3, 0), arrears(20).ok(4, 0), credit(2, 25).ok(5, 5)]));
    breaks(Promise::EffectsSurvive, &then(&[credit(1, 10).ok(3, 10)]));
    breaks(Promise::FreshReads, &then(&[arrears(0).ok(3, 0)]));
    breaks(Promise::RightOutcome, &then(&[instruction(Kind::VERIFY, 1, 0, 0).ok(3, 0)]));
    breaks(Promise::EffectsSurvive, &[hold(), Record { balance: -30, ..before[1] }]);
    breaks(Promise::RightOutcome, &[hold(), before[1].decided(2, Outcome::INSUFFICIENT_FUNDS, 40)]);
}

#[test]
fn a_forced_hold_may_have_the_id_only_of_a_hold_that_was_declined_before_it() {
    let placing = |kind, moved| instruction(kind, 1 << 16, 120, moved).with_detail(20_000);
    let declined = placing(Kind::PLACE_HOLD, 0).decided(1, Outcome::INSUFFICIENT_FUNDS, 100);
    let forced = placing(Kind::FORCE_HOLD, 20).ok(2, 0);
    accepts(&[declined, forced, Record { moved: 120, ..reverse(1 << 16) }.ok(3, 100)]);
    breaks(Promise::AtMostOnce, &[forced, declined.decided(3, Outcome::IN_ARREARS, 0)]);
    breaks(Promise::AtMostOnce, &[hold(), forced]);
    breaks(Promise::HonestRefusals, &[declined, forced.undecided(2, Outcome::ID_CONFLICT)]);
}

#[test]
fn a_refund_is_not_spendable_until_it_is_posted() {
    let pending = instruction(Kind::AUTHORIZE_REFUND, 1 << 16, 50, 50).with_detail(20_000);
    accepts(&[pending.ok(1, 100), instruction(Kind::POST_REFUND, 1 << 16 | 1, 50, 50).ok(2, 150)]);
    breaks(Promise::EffectsSurvive, &[pending.ok(1, 150)]);
}

#[test]
fn reversals_in_part_and_in_full_give_back_no_more_than_was_paid() {
    let part = |leaving, moved| instruction(Kind::REVERSE_PART, 1, leaving, moved);
    let before = [authorize(1, 50).ok(1, 50), part(20, 30).ok(2, 80)];
    let then = |rest: &[Record]| [&before, rest].concat();
    accepts(&then(&[before[1].during(3, 3), part(15, 5).ok(4, 85), reverse(1).ok(5, 100)]));
    breaks(Promise::EffectsSurvive, &then(&[reverse(1).ok(3, 130)]));
    breaks(Promise::AtMostOnce, &then(&[part(20, 30).ok(3, 110)]));
    breaks(Promise::HonestRefusals, &then(&[part(15, 0).undecided(3, Outcome::ID_CONFLICT)]));
}

#[test]
fn a_partial_reversal_that_comes_first_reduces_its_debit() {
    let early = instruction(Kind::REVERSE_PART, 1, 20, 0).decided(1, Outcome::NOTHING_TO_REVERSE, 100);
    accepts(&[early, authorize(1, 50).ok(2, 80), reverse(1).ok(3, 100)]);
    breaks(Promise::EffectsSurvive, &[early, authorize(1, 50).ok(2, 50)]);
}

#[test]
fn a_currency_a_blocked_card_and_a_closed_account_decline_payments() {
    let in_euros = instruction(Kind::SET_CURRENCY, 9, 978, 0).ok(1, 100);
    let paid = |phase| Record { phase, ..authorize(1, 5).ok(2, 95) };
    accepts(&[in_euros, paid(Record::IN_EUROS)]);
    breaks(Promise::RightOutcome, &[in_euros, paid(Record::IN_DOLLARS)]);
    breaks(Promise::RightOutcome, &[paid(Record::WITH_BLOCKED_CARD)]);
    breaks(Promise::RightOutcome, &[instruction(Kind::CLOSE_ACCOUNT, 9, 0, 0).ok(1, 100), paid(0)]);
}

#[test]
fn an_unsettled_request_does_not_excuse_an_overdraft_on_an_account_with_holds() {
    let doubt = authorize(1, 10).undecided(2, Outcome::UNKNOWN);
    let lower = request(Kind::SET_LIMIT, 9, (-900_i64).cast_unsigned()).with_detail(0);
    let overdrawn = authorize(2, 940).ok(4, -900);
    breaks(Promise::Limit, &[hold(), doubt, overdrawn]);
    accepts(&[hold(), doubt, lower.undecided(3, Outcome::UNKNOWN), overdrawn]);
}

/// From millisecond 100 to 200, two clocks were 20 ms apart.
fn clock_fault() -> ClockFault {
    format!("{},{},20", START_MILLIS + 100, START_MILLIS + 200).parse().unwrap()
}

/// A read that is sent and answered in millisecond `at`.
fn read_at(at: u64, account: u64, shard: u64, slot: u64) -> Record {
    Record { place: shard << 32, ..read().on(account).ok(slot, 100).during(at, at) }
}

#[track_caller]
fn no_clock_fault_excuses(history: &[Record]) {
    let report = check_despite(&[history], &terms(), &[clock_fault()]).unwrap();
    assert_eq!(report.broken.keys().collect::<Vec<_>>(), [&Promise::RealTime], "{report}");
}

#[test]
fn overtaking_on_another_shard_is_excused_only_if_a_clock_fault_is_declared() {
    let history = [read_at(110, 1, 0, 9), read_at(120, 2, 1, 8)];
    breaks(Promise::RealTime, &history);
    let report = check_despite(&[&history], &terms(), &[clock_fault()]).unwrap();
    assert_eq!((report.is_clean(), report.excused), (true, 1), "{report}");
}

#[test]
fn a_clock_fault_excuses_nothing_outside_its_time_or_beyond_its_skew() {
    for (answered, sent) in [(80, 90), (95, 105), (195, 205), (210, 220), (110, 131)] {
        no_clock_fault_excuses(&[read_at(answered, 1, 0, 9), read_at(sent, 2, 1, 8)]);
    }
}

#[test]
fn a_clock_fault_excuses_nothing_within_a_shard_or_an_account() {
    for (account, shard) in [(2, 0), (1, 0), (1, 1)] {
        let (first, second) = (read_at(110, 1, 0, 9), read_at(120, account, shard, 8));
        no_clock_fault_excuses(&[first, second]);
        // Nor does it hide behind a later request that is excused.
        for slot in [6, 8] {
            no_clock_fault_excuses(&[first, Record { slot: 7, ..second }, read_at(125, 3, 2, slot)]);
        }
    }
}

#[test]
fn a_verification_that_is_approved_with_nothing_available_is_caught() {
    let history = [authorize(1, 100).ok(1, 0), instruction(Kind::VERIFY, 2, 0, 0).ok(2, 0)];
    assert!(!check(&history, &terms()).unwrap().is_clean());
}
