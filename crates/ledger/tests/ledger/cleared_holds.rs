//! What the ledger remembers of the holds that a clearing file has posted.

use clockwork_ledger::{HOLD_BYTES, HOLDS_PART_OF_MEMORY};
use types::{
    AccountId, Alias, ClearedRow, FollowUp, Instruction, Kind, Outcome, RequestId, Settings, Statement,
};

use crate::support::{Ask, Shard};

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

fn complete(shard: &mut Shard, account: u64, hold: RequestId, amount: u64) -> Outcome {
    instruct(shard, account, Instruction::Post { amount, hold: Some(hold), is_final: true }).1
}

#[test]
fn a_completion_after_its_row_is_declined_for_a_week_and_after_a_restart() {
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
    assert_eq!(complete(&mut shard, 1, hold, 1), Outcome::OK);
    assert_eq!(shard.take_changes().len(), 1);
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
fn a_refund_is_remembered_only_if_it_was_pending() {
    let mut shard = shard();
    let (pending, _) =
        instruct(&mut shard, 1, Instruction::AuthorizeRefund { amount: 1, lifetime_millis: 60_000 });
    for (hold, outcome) in [(pending, Outcome::ALREADY_POSTED), (place(&mut shard, 1), Outcome::OK)] {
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
