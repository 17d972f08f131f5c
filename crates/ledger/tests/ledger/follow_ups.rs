//! Follow-ups as the ledger sees them. The edge's tests show that they come to the right money for real purchases.

use clockwork_ledger::Rules;
use proptest::prelude::*;
use types::{
    AccountId, Advice, Alias, Annotations, ClearedRow, FollowUp, Instruction, Kind, Outcome, Pricing,
    RequestId, Settings, Statement,
};

use crate::support::{Ask, START_MILLIS, Shard};

fn follow_up(id: RequestId, follow_up: FollowUp) -> Ask {
    follow_up.request(AccountId(1), id, &mut Vec::new()).into()
}

fn shard_with_account(rules: Rules) -> Shard {
    let mut shard =
        Shard::new(Settings { id_memory: 1 << 20, account_memory: 1 << 20, ..Settings::default() });
    shard.ledger.follow(rules);
    shard.ledger.leave_trails();
    shard.open(1, 100, 0, &[]);
    shard
}

#[test]
fn a_partial_reversal_that_comes_first_reduces_its_debit_but_not_by_earlier_rules() {
    for (rules, left) in [(Rules::Third, 70), (Rules::Second, 50)] {
        let mut shard = shard_with_account(rules);
        let id = RequestId::new(shard.now_millis + 1, 7);
        assert_eq!(shard.send(Kind::REVERSE_PART, 1, id, 30), (Outcome::NOTHING_TO_REVERSE, 100));
        assert_eq!(shard.send(Kind::AUTHORIZE, 1, id, 50), (Outcome::OK, left));
        assert_eq!(shard.take_changes().last().unwrap().posted_change, left - 100);
        // As after a restore.
        shard.ledger.follow(Rules::LATEST);
        assert_eq!(shard.send(Kind::REVERSE, 1, id, 0), (Outcome::OK, 100));
    }
}

#[test]
fn a_partial_approval_names_what_a_waiting_partial_reversal_leaves() {
    for (asked, leaving, stands) in [(80, 30, 30), (500, 30, 30), (500, 200, 100)] {
        let mut shard = shard_with_account(Rules::LATEST);
        let id = shard.new_id();
        assert_eq!(shard.send(Kind::REVERSE_PART, 1, id, leaving).0, Outcome::NOTHING_TO_REVERSE);
        let reply = shard.ask(&Ask::new(Kind::AUTHORIZE_UP_TO, 1, id, asked));
        assert_eq!((reply.amount(), reply.balance), (Some(stands), 100 - stands as i64));
        assert_eq!(shard.send(Kind::REVERSE, 1, id, 0), (Outcome::OK, 100));
    }
}

#[test]
fn earlier_rules_know_no_follow_up() {
    let mut shard = shard_with_account(Rules::Second);
    let id = shard.new_id();
    assert_eq!(shard.ask(&follow_up(id, FollowUp::ReverseRefund)).outcome, Outcome::INVALID);
}

/// Few enough to meet often. Some differ only in their second, as repeats do.
fn id() -> impl Strategy<Value = RequestId> + Clone {
    (0..2u64, 0..3u128).prop_map(|(second, name)| RequestId::new(START_MILLIS + second * 1_000, 100 + name))
}

fn any_request() -> impl Strategy<Value = Ask> {
    let amount = || prop::sample::select(vec![10, 10, 30, 30, 60, 200, 1 << 62, i64::MAX as u64]);
    (0..29, id(), id(), amount(), amount(), any::<bool>()).prop_map(
        |(choice, id, other, amount, second, flag)| {
            let (lifetime_millis, hold) = (60_000, flag.then_some(other));
            let instruct = |instruction| Ask::instruct(1, id, instruction);
            let overrule = |advice| follow_up(id, FollowUp::OverruleHold { amount, quoted: hold, advice });
            match choice {
                0 => Ask::new(if flag { Kind::AUTHORIZE } else { Kind::AUTHORIZE_UP_TO }, 1, id, amount),
                1 => Ask::new(if flag { Kind::CREDIT } else { Kind::REVERSE }, 1, id, amount),
                2 | 3 => instruct(Instruction::PlaceHold { amount, lifetime_millis, up_to: flag }),
                4 => instruct(Instruction::IncreaseHold(other, amount)),
                5 => instruct(Instruction::Capture(other, amount)),
                6 => instruct(Instruction::Post { amount, hold: Some(other), is_final: flag }),
                7 => instruct(Instruction::AuthorizeRefund { amount, lifetime_millis }),
                8 => instruct(Instruction::ReduceHold(other, amount)),
                9 => follow_up(id, FollowUp::OverruleDebit { amount, hold }),
                10 | 11 => overrule(Advice::Whole),
                12 => overrule(Advice::Part),
                13 => overrule(Advice::Refund),
                14 => follow_up(id, FollowUp::StandIn { amount, lifetime_millis, alias: Alias::of(other) }),
                15 => follow_up(id, FollowUp::ReversePart { leaving: amount, replaced: second }),
                16 => follow_up(id, FollowUp::ReverseRefund),
                17 => follow_up(id, FollowUp::CapHold(amount)),
                18 => follow_up(id, FollowUp::DeductHold { amount, posting: second }),
                19 => follow_up(id, FollowUp::DeclineHold(amount)),
                20 => follow_up(id, FollowUp::EndHold),
                21 => {
                    let sought = Ask::new(if flag { Kind::AUTHORIZE } else { Kind::REVERSE }, 1, id, amount);
                    FollowUp::search_for(sought.request(), &mut Vec::new()).into()
                }
                22 | 23 => {
                    let (alias, is_refund) = (Alias::of(id), false);
                    follow_up(
                        id,
                        FollowUp::Clear(ClearedRow {
                            amount,
                            hold: other,
                            alias,
                            is_refund,
                            needs_hold: flag,
                        }),
                    )
                }
                24 => follow_up(id, FollowUp::NameIncrease(other)),
                25 => follow_up(id, FollowUp::FindCompletion),
                26 | 27 => {
                    let pricing = Some(Pricing { fee: if flag { second } else { 0 }, replaced: second });
                    let hold = Instruction::PlaceHold { amount, lifetime_millis, up_to: false };
                    let priced =
                        instruct(if choice == 26 { hold } else { Instruction::ReduceHold(other, amount) });
                    priced
                        .request()
                        .annotate(&Annotations { pricing, ..Annotations::default() }, &mut Vec::new())
                        .into()
                }
                _ => follow_up(id, FollowUp::FindOriginal),
            }
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2_000, failure_persistence: None, ..ProptestConfig::default() })]

    /// Any gateway can send them, so no mixture may stop a replica, make money, or get lost in a checkpoint.
    #[test]
    fn any_mixture_keeps_the_books(asks in prop::collection::vec(any_request(), 1..30), has_cap: bool) {
        let mut shard = shard_with_account(Rules::LATEST);
        let id = shard.new_id();
        shard.ask(&Ask::instruct(1, id, Instruction::SetDailyCap { cap: has_cap.then_some(90), day_starts: 0 }));
        let replies = shard.apply_frames(&[&asks]);
        for (ask, reply) in asks.iter().zip(&replies) {
            if reply.outcome.class() == types::Class::Decided && ask.kind != Kind::FIND_ORIGINAL {
                prop_assert_eq!(&shard.ask(ask), reply);
            }
        }
        shard.snapshot(1 << 20);
        prop_assert_eq!(shard.load().unwrap().state_digest(), shard.ledger.state_digest());

        // Once the holds have expired, nothing is set aside, and no follow-up has paid the cardholder.
        shard.now_millis += 100_000;
        let read = shard.ask(&Ask::new(Kind::READ_FULL_SUMMARY, 1, id, 0));
        let statement = Statement::decode(&read.payload).unwrap();
        let changes = shard.take_changes();
        let posted = |is_counted: &dyn Fn(Kind) -> bool| -> i128 {
            changes.iter().filter(|it| is_counted(it.kind)).map(|it| i128::from(it.posted_change)).sum()
        };
        prop_assert_eq!(posted(&|_| true), i128::from(statement.posted));
        prop_assert_eq!(i128::from(read.balance) - i128::from(statement.arrears), i128::from(statement.posted));
        prop_assert!(posted(&|kind| !matches!(kind, Kind::OPEN | Kind::CREDIT)) <= 0);
    }
}
