//! What the ledger remembers of the holds that a clearing file has posted.

use clockwork_ledger::{HOLD_BYTES, HOLDS_PART_OF_MEMORY, Rules};
use types::{
    AccountId, Alias, Annotations, Checked, CheckedRow, ClearedRow, FollowUp, Instruction, Kind, Outcome,
    RequestId, Settings, Slot, Statement,
};

use crate::clearing::forget;
use crate::support::{Ask, START_MILLIS, Shard, tiny};

const MEMORY: u64 = 1 << 18;
const WEEK_MILLIS: u64 = 7 * 86_400_000;

fn shard() -> Shard {
    let mut shard =
        Shard::new(Settings { id_memory: 1 << 20, account_memory: MEMORY, ..Settings::default() });
    shard.ledger.leave_trails();
    (1..=20).for_each(|account| _ = shard.open(account, 1_000, 0, &[]));
    shard
}

fn instruct(shard: &mut Shard, account: u64, instruction: Instruction) -> (RequestId, Outcome) {
    let id = shard.new_id();
    (id, shard.ask(&Ask::instruct(account, id, instruction)).outcome)
}

fn place(shard: &mut Shard, account: u64) -> RequestId {
    let placing = Instruction::PlaceHold { amount: 1, lifetime_millis: 60_000, up_to: false };
    let (hold, outcome) = instruct(shard, account, placing);
    assert_eq!(outcome, Outcome::OK);
    hold
}

fn row(hold: RequestId) -> ClearedRow {
    ClearedRow { amount: 1, hold, alias: Alias::NONE, is_refund: false, needs_hold: true }
}

fn clear(shard: &mut Shard, account: u64, row: ClearedRow) -> Outcome {
    let id = shard.new_id();
    shard.ask(&FollowUp::Clear(row).request(AccountId(account), id, &mut Vec::new()).into()).outcome
}

fn send(shard: &mut Shard, ask: &Ask, checked: Checked) -> Outcome {
    let annotations = Annotations { checked: Some(checked), ..Annotations::default() };
    shard.ask(&ask.request().annotate(&annotations, &mut Vec::new()).into()).outcome
}

/// What the run of a `file` says that has just searched all of history.
fn searched(shard: &Shard, file: u64) -> CheckedRow {
    let slot = shard.ledger.applied().slot.next();
    CheckedRow { file, files_before: slot, completions_before: slot, ..CheckedRow::default() }
}

/// Sends a new row of account 1.
fn post_row(shard: &mut Shard, hold: Option<RequestId>, amount: u64, checked: CheckedRow) -> Outcome {
    let post = Ask::instruct(1, shard.new_id(), Instruction::Post { amount, hold, is_final: hold.is_none() });
    send(shard, &post, Checked::Row(checked))
}

fn complete(shard: &mut Shard, account: u64, hold: RequestId, amount: u64) -> Outcome {
    instruct(shard, account, Instruction::Post { amount, hold: Some(hold), is_final: true }).1
}

#[test]
fn a_completion_after_its_row_is_declined_for_a_week_and_after_a_restart_and_then_needs_history() {
    let mut shard = shard();
    let hold = place(&mut shard, 1);
    assert_eq!(clear(&mut shard, 1, row(hold)), Outcome::OK);
    assert_eq!(shard.take_changes().last().unwrap().hold, Some(hold));
    shard.snapshot(1 << 20);
    shard.ledger = shard.load().unwrap();
    shard.ledger.leave_trails();

    shard.now_millis += WEEK_MILLIS - 1_000;
    assert_eq!(complete(&mut shard, 1, hold, 1), Outcome::ALREADY_POSTED);
    assert_eq!(complete(&mut shard, 1, hold, 2), Outcome::POSTED_OTHERWISE);
    let read = shard.ask(&Ask::new(Kind::READ_FULL_SUMMARY, 1, hold, 0));
    let statement = Statement::decode(&read.payload).unwrap();
    assert_eq!((read.balance, statement.posted, statement.open_holds), (999, 999, 0));

    shard.take_changes();
    shard.now_millis += 2_000;
    assert_eq!(complete(&mut shard, 1, hold, 1), Outcome::HISTORY_NEEDED);
    shard.snapshot(1 << 20);
    shard.ledger = shard.load().unwrap();
    shard.ledger.leave_trails();
    for (before_millis, outcome) in
        [(START_MILLIS, Outcome::HISTORY_NEEDED), (START_MILLIS + 1_000, Outcome::OK)]
    {
        let post = Ask::instruct(
            1,
            shard.new_id(),
            Instruction::Post { amount: 1, hold: Some(hold), is_final: true },
        );
        assert_eq!(send(&mut shard, &post, Checked::Completion { before_millis }), outcome);
    }
    assert_eq!(shard.take_changes().len(), 1);
    let newer = shard.new_id();
    assert_eq!(complete(&mut shard, 1, newer, 1), Outcome::OK);
}

#[test]
fn a_row_that_counts_on_its_hold_is_refused_once_a_completion_has_ended_that() {
    let mut shard = shard();
    let hold = place(&mut shard, 1);
    assert_eq!(complete(&mut shard, 1, hold, 1), Outcome::OK);
    assert_eq!(clear(&mut shard, 1, row(hold)), Outcome::HOLD_ENDED);
    assert_eq!(shard.send_new(Kind::READ, 1, 0), (Outcome::OK, 999));
}

#[test]
fn a_hold_that_its_row_has_overtaken_holds_nothing() {
    let mut shard = shard();
    let hold = shard.new_id();
    assert_eq!(clear(&mut shard, 1, ClearedRow { needs_hold: false, ..row(hold) }), Outcome::OK);
    let reply =
        shard.ask(&Ask::instruct(1, hold, Instruction::ForceHold { amount: 1, lifetime_millis: 60_000 }));
    assert_eq!((reply.outcome, reply.balance), (Outcome::ALREADY_REVERSED, 999));
}

#[test]
fn a_refund_that_was_never_pending_is_remembered_from_the_fourth_rules_on() {
    refund_after_its_row(Rules::Third, Outcome::OK);
    refund_after_its_row(Rules::LATEST, Outcome::POSTED_OTHERWISE);
}

fn refund_after_its_row(rules: Rules, if_never_pending: Outcome) {
    let mut shard = shard();
    shard.ledger.follow(rules);
    let (pending, _) =
        instruct(&mut shard, 1, Instruction::AuthorizeRefund { amount: 1, lifetime_millis: 60_000 });
    for (hold, outcome) in [(pending, Outcome::ALREADY_POSTED), (place(&mut shard, 1), if_never_pending)] {
        assert_eq!(
            clear(&mut shard, 1, ClearedRow { is_refund: true, needs_hold: false, ..row(hold) }),
            Outcome::OK
        );
        assert_eq!(
            instruct(&mut shard, 1, Instruction::PostRefund { amount: 1, pending: Some(hold) }).1,
            outcome
        );
    }
}

#[test]
fn cleared_holds_give_way_to_open_ones_in_their_account_and_in_their_shard() {
    let most_in_shard = MEMORY / HOLDS_PART_OF_MEMORY / HOLD_BYTES;
    for (accounts, most) in [(1, Statement::MOST_HOLDS.into()), (20, most_in_shard)] {
        let mut shard = shard();
        for account in (1..=accounts).cycle().take(2 * most as usize) {
            shard.now_millis += 1;
            let hold = place(&mut shard, account);
            assert_eq!(clear(&mut shard, account, row(hold)), Outcome::OK);
            assert_eq!(complete(&mut shard, account, hold, 1), Outcome::ALREADY_POSTED);
        }
        shard.snapshot(1 << 20);
        assert_eq!(shard.load().unwrap().state_digest(), shard.ledger.state_digest());
        (1..=accounts).cycle().take(most as usize).for_each(|account| _ = place(&mut shard, account));
    }
}

#[test]
fn cleared_holds_keep_no_account_out() {
    let accounts_that_fit = |purchases| {
        let mut shard = shard();
        for account in (1..=20).cycle().take(purchases) {
            let hold = place(&mut shard, account);
            assert_eq!(clear(&mut shard, account, row(hold)), Outcome::OK);
        }
        (21..).take_while(|&account| shard.open(account, 0, 0, &[]) == Outcome::OK).count()
    };
    assert_eq!(accounts_that_fit(200), accounts_that_fit(0));
}

#[test]
fn a_completion_that_quotes_a_repeat_of_its_holds_advice_is_declined_after_its_row() {
    let mut shard = shard();
    let (hold, advice) = (shard.new_id(), shard.new_id());
    let repeat = RequestId::new(advice.millis() + 2_000, advice.0);
    let stand_in = FollowUp::StandIn { amount: 1, lifetime_millis: 60_000, alias: Alias::of(advice) };
    assert_eq!(shard.ask(&stand_in.request(AccountId(1), hold, &mut Vec::new()).into()).outcome, Outcome::OK);
    assert_eq!(clear(&mut shard, 1, row(repeat)), Outcome::OK);
    for name in [hold, advice, repeat] {
        assert_eq!(complete(&mut shard, 1, name, 1), Outcome::ALREADY_POSTED);
    }
}

#[test]
fn an_0200_that_its_row_has_overtaken_debits_nothing() {
    let mut shard = shard();
    let (hold, debit) = (shard.new_id(), shard.new_id());
    assert_eq!(
        clear(&mut shard, 1, ClearedRow { needs_hold: false, alias: Alias::of(debit), ..row(hold) }),
        Outcome::OK
    );
    let reply = shard.ask(&Ask::new(Kind::AUTHORIZE, 1, debit, 1));
    assert_eq!((reply.outcome, reply.balance), (Outcome::ALREADY_POSTED, 999));
}

#[test]
fn only_an_issuer_may_vouch_for_history() {
    let post = Ask::instruct(1, RequestId(1), Instruction::Post { amount: 1, hold: None, is_final: true });
    let checked =
        Annotations { checked: Some(Checked::Row(CheckedRow::default())), ..Annotations::default() };
    assert!(post.annotated(978, false).request().kind_to_permit().is_for_gateways());
    assert!(!post.request().annotate(&checked, &mut Vec::new()).kind_to_permit().is_for_gateways());
}

#[test]
fn a_refund_that_quotes_nothing_is_not_credited_after_its_row() {
    let mut shard = shard();
    let (hold, credit) = (shard.new_id(), shard.new_id());
    let row = ClearedRow { is_refund: true, needs_hold: false, alias: Alias::of(credit), ..row(hold) };
    assert_eq!(clear(&mut shard, 1, row), Outcome::OK);
    let reply = shard.ask(&Ask::new(Kind::CREDIT, 1, credit, 1));
    assert_eq!((reply.outcome, reply.balance), (Outcome::POSTED_OTHERWISE, 1_001));
}

#[test]
fn a_completion_is_declined_if_it_may_be_a_part_that_rows_have_posted() {
    let mut shard = shard();
    let (hold, _) = instruct(
        &mut shard,
        1,
        Instruction::PlaceHold { amount: 100, lifetime_millis: 60_000, up_to: false },
    );
    for amount in [10, 20] {
        let checked = searched(&shard, 1);
        assert_eq!(post_row(&mut shard, Some(hold), amount, checked), Outcome::OK);
    }
    shard.snapshot(1 << 20);
    shard.ledger = shard.load().unwrap();
    let declined = Outcome::POSTED_OTHERWISE;
    for (amount, is_final, outcome) in [
        (10, false, declined),
        (30, true, declined),
        (31, false, Outcome::OK),
        (5, true, Outcome::OK),
        (20, false, declined),
    ] {
        assert_eq!(
            instruct(&mut shard, 1, Instruction::Post { amount, hold: Some(hold), is_final }).1,
            outcome,
            "{amount}"
        );
    }
    assert_eq!(shard.send_new(Kind::READ, 1, 0), (Outcome::OK, 1_000 - 66));
}

#[test]
fn a_completion_needs_history_if_its_cleared_hold_has_given_way_or_it_quotes_an_increment() {
    let mut shard = shard();
    let (first, increased) = (place(&mut shard, 1), place(&mut shard, 2));
    assert_eq!(clear(&mut shard, 1, row(first)), Outcome::OK);
    let open: Vec<_> = (0..Statement::MOST_HOLDS).map(|_| place(&mut shard, 1)).collect();
    assert_eq!(complete(&mut shard, 1, first, 1), Outcome::HISTORY_NEEDED);
    assert_eq!(complete(&mut shard, 1, open[0], 1), Outcome::OK);

    let (increment, _) = instruct(&mut shard, 2, Instruction::IncreaseHold(increased, 1));
    assert_eq!(clear(&mut shard, 2, row(increased)), Outcome::OK);
    assert_ne!(complete(&mut shard, 2, increment, 1), Outcome::OK);
}

#[test]
fn a_row_whose_hold_had_ended_is_refused_if_a_completion_has_come_since_it_was_looked_up() {
    let mut shard = shard();
    let (hold, id, stale) = (shard.new_id(), shard.new_id(), searched(&shard, 1));
    let row = FollowUp::Clear(ClearedRow { needs_hold: false, ..row(hold) })
        .request(AccountId(1), id, &mut Vec::new())
        .into();
    assert_eq!(complete(&mut shard, 1, hold, 1), Outcome::OK);
    shard.snapshot(1 << 20);
    shard.ledger = shard.load().unwrap();
    assert_eq!(send(&mut shard, &row, Checked::Row(stale)), Outcome::HOLD_ENDED);
    let fresh = searched(&shard, 1);
    assert_eq!(send(&mut shard, &row, Checked::Row(fresh)), Outcome::OK);
}

#[test]
fn a_row_is_refused_if_another_file_has_posted_since_it_was_compared() {
    let mut shard = shard();
    let [first, second] = [1, 2].map(|file| searched(&shard, file));
    assert_eq!([(); 2].map(|()| post_row(&mut shard, None, 1, first)), [Outcome::OK; 2]);
    shard.snapshot(1 << 20);
    shard.ledger = shard.load().unwrap();
    assert_eq!(post_row(&mut shard, None, 1, second), Outcome::HISTORY_NEEDED);
    for file in [2, 1] {
        let again = searched(&shard, file);
        assert_eq!(post_row(&mut shard, None, 1, again), Outcome::OK);
        // That is a second run of the first file, which has been paused all the while.
        assert_eq!(post_row(&mut shard, None, 1, first), Outcome::HISTORY_NEEDED);
    }
    let only_asking = CheckedRow { files_before: Slot(0), ..searched(&shard, 1) };
    assert_eq!(post_row(&mut shard, None, 1, only_asking), Outcome::HISTORY_NEEDED);
}

#[test]
fn a_completion_of_a_hold_is_not_posted_after_a_row_that_names_one_of_its_increments() {
    for named in 0..2 {
        let mut shard = shard();
        let hold = place(&mut shard, 1);
        let increments = [(); 2].map(|()| instruct(&mut shard, 1, Instruction::IncreaseHold(hold, 1)).0);
        let row = FollowUp::Clear(ClearedRow { needs_hold: false, ..row(increments[named]) });
        let row = row.request(AccountId(1), shard.new_id(), &mut Vec::new()).into();
        let checked = CheckedRow { has_other_names: true, ..searched(&shard, 1) };
        assert_eq!(send(&mut shard, &row, Checked::Row(checked)), Outcome::OK);
        assert_ne!(complete(&mut shard, 1, hold, 1), Outcome::OK);
    }
}

/// Its slots are as long as the steps in which `forget` passes time.
fn shard_that_forgets() -> Shard {
    let mut shard = Shard::new(Settings { slot_micros: 5_000, ..tiny() });
    shard.open(1, 1_000, 0, &[]);
    shard
}

fn send_row_without_hold(shard: &mut Shard, hold: RequestId, checked: CheckedRow) -> Outcome {
    let row = FollowUp::Clear(ClearedRow { needs_hold: false, ..row(hold) });
    let row = row.request(AccountId(1), shard.new_id(), &mut Vec::new()).into();
    send(shard, &row, Checked::Row(checked))
}

/// The outcome of a row that was looked up before its 0200 came, `delay_millis` after its time.
fn row_after_its_debit(delay_millis: u64, is_forgotten: bool) -> Outcome {
    let mut shard = shard_that_forgets();
    let (hold, debit) = (shard.new_id(), shard.new_id());
    shard.now_millis += delay_millis;
    let checked = CheckedRow { debit: Some(debit), ..searched(&shard, 1) };
    assert_eq!(shard.ask(&Ask::new(Kind::AUTHORIZE, 1, debit, 1)).outcome, Outcome::OK);
    if is_forgotten {
        forget(&mut shard, debit);
    }
    send_row_without_hold(&mut shard, hold, checked)
}

#[test]
fn a_row_is_refused_if_its_0200_has_come_since_it_was_looked_up() {
    assert_eq!(row_after_its_debit(0, false), Outcome::HOLD_ENDED);
    assert_eq!(row_after_its_debit(190_000, true), Outcome::HOLD_ENDED);
}

#[test]
fn a_row_is_refused_if_its_0200_has_come_and_been_forgotten_since_it_was_looked_up() {
    let window = tiny().retry_window_millis;
    for delay_millis in [0, window - 1, window, window + 1, 170_000] {
        assert_eq!(row_after_its_debit(delay_millis, true), Outcome::HOLD_ENDED, "{delay_millis}");
    }
}

#[test]
fn a_row_whose_0200_would_be_forgotten_is_posted_once_it_has_been_looked_up_again() {
    let mut shard = shard_that_forgets();
    let (hold, debit) = (shard.new_id(), shard.new_id());
    let stale = CheckedRow { debit: Some(debit), ..searched(&shard, 1) };
    forget(&mut shard, debit);
    assert_eq!(send_row_without_hold(&mut shard, hold, stale), Outcome::HOLD_ENDED);
    let fresh = CheckedRow { debit: Some(debit), ..searched(&shard, 1) };
    assert_eq!(send_row_without_hold(&mut shard, hold, fresh), Outcome::OK);
}

#[test]
fn a_row_is_refused_if_a_repeat_of_its_0200_with_a_much_later_time_has_come_since_it_was_looked_up() {
    let mut shard = shard();
    let (hold, debit) = (shard.new_id(), shard.new_id());
    shard.now_millis += 600_000;
    let checked = CheckedRow { debit: Some(debit), ..searched(&shard, 1) };
    let repeat = RequestId::new(shard.now_millis, debit.0);
    let find = FollowUp::FindOriginal.request(AccountId(1), repeat, &mut Vec::new()).into();
    assert_eq!(
        [find, Ask::new(Kind::AUTHORIZE, 1, repeat, 1)].map(|it| shard.ask(&it).outcome),
        [Outcome::OK; 2]
    );
    assert_eq!(send_row_without_hold(&mut shard, hold, checked), Outcome::HOLD_ENDED);
}

/// The outcomes of refunds of one open purchase, from these files. Only those that `have_history` were looked up.
fn refunds(rules: Rules, files: &[u64], have_history: &[u64]) -> Vec<Outcome> {
    let mut shard = shard();
    let purchase = place(&mut shard, 1);
    let refund = |&file: &u64| {
        shard.ledger.follow(rules);
        let (looked, row) =
            (searched(&shard, file), ClearedRow { is_refund: true, needs_hold: false, ..row(purchase) });
        let checked = if have_history.contains(&file) {
            looked
        } else {
            CheckedRow { completions_before: Slot(0), ..looked }
        };
        let row = FollowUp::Clear(row).request(AccountId(1), shard.new_id(), &mut Vec::new()).into();
        let outcome = send(&mut shard, &row, Checked::Row(checked));
        shard.snapshot(1 << 20);
        shard.ledger = shard.load().unwrap();
        outcome
    };
    files.iter().map(refund).collect()
}

#[test]
fn without_history_a_refund_is_credited_only_if_all_the_others_of_its_purchase_were_in_its_file() {
    let (ok, refused, file) = (Outcome::OK, Outcome::HOLD_ENDED, u64::MAX);
    assert_eq!(refunds(Rules::Sixth, &[file, file, file, 2], &[]), [ok, ok, ok, refused]);
    assert_eq!(refunds(Rules::Sixth, &[file, 2, file], &[2]), [ok, ok, refused]);
    assert_eq!(refunds(Rules::Sixth, &[2, 2, file], &[2]), [ok, ok, refused]);
    assert_eq!(refunds(Rules::Fifth, &[file, file], &[]), [ok, refused]);
}
