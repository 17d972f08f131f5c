//! Random events and plain requests that share few IDs, in budgets that are always full.
//!
//! One replica is left alone. The other applies entries that it then undoes, and is reloaded from snapshots.

use proptest::prelude::*;
use types::{Event, EventClass, Instruction, Kind, LateStep, RequestId, Settings, Statement, Step, UnixTime};

use crate::purchases::event_of;
use crate::support::{Ask, Shard, tiny};

/// Which recent ID it takes, what it is, its step, its class and its amount.
pub type Draft = (usize, u8, u8, usize, u64);

pub fn complete(
    (earlier, what, step, class, amount): Draft,
    ids: &mut Vec<RequestId>,
    fresh: RequestId,
) -> Ask {
    let id = ids.iter().rev().nth(earlier).copied().filter(|_| earlier > 0).unwrap_or(fresh);
    ids.push(if what < 14 { id } else { fresh });
    let event = Event::new(Step::from_code(step).unwrap(), EventClass::ALL[class], amount.cast_signed());
    match what {
        0..8 => event_of(1, id, Event { is_refund: id.0 % 5 == 0, ..event }, 978),
        8..10 => event_of(1, id, Event { is_final: true, ..event }, 978),
        10 => Ask::new(Kind::AUTHORIZE, 1, id, amount),
        11 => Ask::new(Kind::REVERSE, 1, id, 0),
        12 => Ask::new(Kind::REVERSE_PART, 1, id, amount),
        13 => Ask::instruct(
            1,
            id,
            Instruction::PlaceHold { amount: 3 * amount, lifetime_millis: 2_000, up_to: false },
        ),
        14 => Ask::instruct(1, fresh, Instruction::Capture(id, amount)),
        15 => Ask::instruct(1, fresh, Instruction::Post { amount, hold: Some(id), is_final: class == 0 }),
        _ => Ask::instruct(1, fresh, Instruction::CloseHold(id)),
    }
}

pub fn draft() -> impl Strategy<Value = Draft> {
    (
        prop_oneof![0..4usize, 0..60usize],
        0..17u8,
        prop::sample::select(vec![1, 1, 2, 100, 101, 101, 102]),
        0..4usize,
        0..4u64,
    )
}

proptest! {
    #[test]
    fn replicas_agree_on_events_and_stay_within_their_budgets(
        account_memory in 2_000..20_000u64,
        steps in prop::collection::vec((0..40u64, draft(), prop::collection::vec(draft(), 0..3), 0..30u8), 1..300),
    ) {
        let settings = Settings { account_memory, ..tiny() };
        let ([steady, troubled], mut ids, mut feed) = (&mut [Shard::new(settings), Shard::new(settings)], Vec::new(), Vec::new());
        steady.ledger.leave_trails();
        let opening = Ask::open(1, steady.new_id(), 60, 0, &[]).annotated(978, false);
        let cap = Ask::instruct(1, steady.new_id(), Instruction::SetDailyCap { cap: Some(70), day_starts: 0 });
        for shard in [&mut *steady, troubled] {
            shard.apply_frames(&[&[opening.clone(), cap.clone()]]);
        }
        for (wait_millis, draft, detour, dice) in steps {
            feed.extend(steady.take_changes());
            steady.now_millis += wait_millis + 1;
            troubled.now_millis = steady.now_millis;
            let detour = Vec::from_iter(detour.into_iter().map(|it| complete(it, &mut ids.clone(), steady.new_id())));
            let (cut, branch) = (troubled.ledger.applied(), steady.ledger.lineage().newest().unwrap());
            troubled.apply_speculatively(&troubled.entry_after(cut, &[&detour]));
            troubled.ledger.undo_after(cut.slot);
            if dice == 0 {
                troubled.snapshot(100);
                troubled.ledger = troubled.load().unwrap();
            }
            let ask = complete(draft, &mut ids, steady.new_id());
            let ask = match LateStep::of(&ask.request(), &feed, UnixTime(steady.now_millis * 1_000_000), branch) {
                LateStep::Send(late) if dice % 2 == 1 => ask.late(late),
                _ => ask,
            };
            let asks = [ask, Ask::new(Kind::READ_FULL_STATEMENT, 1, RequestId(0), 0)];
            let replies = steady.apply_frames(&[&asks]);
            prop_assert_eq!(&troubled.apply_frames(&[&asks]), &replies);
            prop_assert_eq!(troubled.ledger.state_digest(), steady.ledger.state_digest());
            let stats = steady.ledger.stats();
            prop_assert!(stats.account_bytes <= account_memory && stats.id_bytes <= settings.id_memory);
            prop_assert_eq!(troubled.ledger.stats(), stats);
            feed.extend(steady.take_changes());
            let posted: i64 = feed.iter().map(|change| change.posted_change).sum();
            prop_assert_eq!(posted, Statement::decode(&replies[1].payload).unwrap().posted);
        }
    }
}
