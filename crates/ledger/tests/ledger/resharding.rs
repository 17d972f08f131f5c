//! Dealing the accounts of some shards out to others.

use clockwork_ledger::{Memory, Misfit, Resharder};
use types::{
    AccountId, Currency, Event, EventClass, Instruction, Kind, Outcome, Point, RequestId, Settings, ShardId,
    Slot, Step, UnixTime,
};

use crate::purchases::{event_of, migrated_at, row_of, send};
use crate::support::{Ask, HASH_KEY, START_MILLIS, Shard, tiny};

const CUT: Slot = Slot(1_000_000);

/// Shard `id` with the `wanted` accounts of the `old` ones, as its node would load it from its first checkpoint.
pub fn reshard(
    id: u16,
    settings: Settings,
    old: &mut [Shard],
    wanted: fn(u64) -> bool,
) -> Result<Shard, Misfit> {
    reshard_and(id, settings, old, wanted, |resharder| resharder)
}

/// All accounts of the `old` shard, restored beside its archive.
pub fn restore(old: Shard) -> Shard {
    reshard_and(0, old.settings, &mut [old], |_| true, Resharder::awaiting_archive).unwrap()
}

fn reshard_and(
    id: u16,
    settings: Settings,
    old: &mut [Shard],
    wanted: fn(u64) -> bool,
    last_step: fn(Resharder) -> Resharder,
) -> Result<Shard, Misfit> {
    let now_millis = old.iter().map(|old| old.now_millis).max().unwrap();
    let slot = old.iter().map(|old| old.ledger.applied().slot).fold(CUT, Slot::max);
    let (start, time) = (Point { slot, ..Point::default() }, UnixTime(now_millis * 1_000_000));
    let mut resharder =
        Resharder::new(ShardId(id), &settings, HASH_KEY, &Memory::default(), start, time).unwrap();
    for old in old {
        old.snapshot(4096);
        resharder.take_from(old.load().unwrap(), |account| wanted(account.0))?;
    }
    let mut new = Shard::new(settings);
    (new.id, new.ledger, new.now_millis) = (ShardId(id), last_step(resharder).finish(), now_millis);
    new.snapshot(4096);
    new.ledger = new.load().unwrap();
    Ok(new)
}

fn id(unique: u128) -> RequestId {
    RequestId::new(START_MILLIS, unique << 40)
}

/// One of everything that an account can have or remember.
pub fn life_of(account: u64) -> Vec<Ask> {
    let hold = Instruction::PlaceHold { amount: 100, lifetime_millis: 5_000, up_to: false };
    vec![
        Ask::open(account, id(1), 1_000, -50, &[account as u8; 24]),
        Ask::instruct(account, id(2), Instruction::SetDailyCap { cap: Some(700), day_starts: 60 }),
        Ask::new(Kind::AUTHORIZE, account, id(3), 10),
        Ask::new(Kind::AUTHORIZE, account, id(4), 5_000),
        Ask::instruct(account, id(5), hold),
        Ask::instruct(account, id(6), Instruction::IncreaseHold(id(5), 20)),
        Ask::instruct(account, id(7), Instruction::Capture(id(5), 30)),
        Ask::new(Kind::CREDIT, account, id(8), 7),
        Ask::new(Kind::REVERSE, account, id(9), 0),
        Ask::new(Kind::AUTHORIZE, account, id(10), 3),
        Ask::new(Kind::REVERSE, account, id(10), 0),
        Ask::instruct(account, id(12), Instruction::SetCurrency(Currency::new(978).unwrap())),
        event_of(account, id(13), Event::new(Step::A01, EventClass::Request, 9), 978),
        event_of(account, id(14), Event::new(Step::P01, EventClass::Advice, 2), 978),
    ]
}

#[test]
fn a_moved_account_repeats_its_first_answers_and_goes_on_as_if_it_had_stayed() {
    let (settings, mut old) = (Settings::default(), [Shard::new(Settings::default())]);
    let asks = [life_of(1), life_of(2)].concat();
    let firsts = old[0].apply_frames(&[&[], &asks]);
    let mut halves = [
        reshard(0, settings, &mut old, |account| account == 1).unwrap(),
        reshard(5, settings, &mut old, |account| account == 2).unwrap(),
    ];
    assert_eq!(halves[0].send_new(Kind::READ, 2, 0).0, Outcome::UNKNOWN_ACCOUNT);
    let mut merged = reshard(5, settings, &mut halves, |_| true).unwrap();
    assert_eq!(merged.apply_frames(&[&asks]), firsts, "with the positions that they had two restores ago");

    let later = [
        Ask::new(Kind::AUTHORIZE, 1, id(9), 1),
        Ask::new(Kind::REVERSE, 1, id(3), 0),
        Ask::new(Kind::REVERSE, 2, id(6), 0),
        Ask::new(Kind::AUTHORIZE, 2, id(11), 650),
        event_of(1, id(13), row_of(Step::P01, 4), 978),
        event_of(1, id(14), row_of(Step::P01, 3), 978),
        Ask::new(Kind::READ_PROFILE, 2, id(0), 0),
        Ask::new(Kind::READ_STATEMENT, 1, id(0), 0),
        Ask::new(Kind::READ_STATEMENT, 2, id(0), 0),
    ];
    for wait_millis in [0, 6_000] {
        let [stayed, moved] = [&mut old[0], &mut merged].map(|shard| {
            shard.now_millis += wait_millis;
            let replies = shard.apply_frames(&[&later]).into_iter();
            replies.map(|reply| (reply.outcome, reply.balance, reply.payload)).collect::<Vec<_>>()
        });
        assert_eq!(moved, stayed);
    }
}

#[test]
fn a_merged_shard_refuses_whatever_one_of_the_old_had_forgotten() {
    for busy in [0, 1] {
        let mut old = [Shard::new(tiny()), Shard::new(tiny())];
        old[0].open(0, 0, 0, &[]);
        old[1].open(1, 0, 0, &[]);
        let mut asks = Vec::new();
        for _ in 0..500 {
            old[busy].now_millis += 10;
            asks.push(Ask::new(Kind::CREDIT, busy as u64, old[busy].new_id(), 1));
            assert_eq!(old[busy].ask(asks.last().unwrap()).outcome, Outcome::OK);
        }
        let retried = old[busy].apply_frames(&[&asks]);
        assert!(retried[0].outcome == Outcome::TOO_OLD && retried[499].outcome == Outcome::OK);

        let mut merged = reshard(0, Settings::default(), &mut old, |_| true).unwrap();
        assert_eq!(merged.apply_frames(&[&asks]), retried);
        assert_eq!(merged.send_new(Kind::READ, busy as u64, 0), (Outcome::OK, 500));
    }
}

#[test]
fn a_smaller_budget_forgets_only_what_has_left_the_retry_window() {
    let mut old = [Shard::new(Settings::default())];
    old[0].open(1, 0, 0, &[]);
    let asks: Vec<_> = (0..500).map(|step| RequestId::new(START_MILLIS + 10 * step, 0)).collect();
    let asks: Vec<_> = asks.into_iter().map(|id| Ask::new(Kind::CREDIT, 1, id, 1)).collect();
    old[0].now_millis += 5_000;
    let firsts = old[0].apply_frames(&[&asks]);

    let retried = reshard(0, tiny(), &mut old, |_| true).unwrap().apply_frames(&[&asks]);
    assert!(
        retried.iter().zip(&firsts).all(|(retry, first)| retry == first || retry.outcome == Outcome::TOO_OLD)
    );
    assert_eq!((retried[0].outcome, &retried[490..]), (Outcome::TOO_OLD, &firsts[490..]));
    let long_window = Settings { retry_window_millis: 10_000, ..tiny() };
    assert_eq!(reshard(0, long_window, &mut old, |_| true).err(), Some(Misfit::IdempotencyTable));
}

#[test]
fn accounts_that_do_not_fit_together_are_an_error() {
    let mut old = [Shard::new(Settings::default()), Shard::new(Settings::default())];
    (0..100).for_each(|account| _ = old[0].open(account, 0, 0, &[7; 100]));
    old[1].open(100, 0, 0, &[7; 99]);
    for account_memory in [4_000, 19_599] {
        let settings = Settings { account_memory, ..Settings::default() };
        assert_eq!(reshard(0, settings, &mut old[..1], |_| true).err(), Some(Misfit::Accounts));
    }
    assert_eq!(reshard(0, Settings::default(), &mut old, |_| true).err(), Some(Misfit::ProfileSizes));
}

#[test]
fn a_purchase_keeps_its_record_when_shards_that_were_migrated_at_different_times_are_merged() {
    let mut old = [1, 2].map(|number| migrated_at(START_MILLIS + 3_000 * (number - 1), AccountId(number)).0);
    old[0].now_millis += 70_000;
    let [reversed, repeated, unseen] = [1, 2, 3].map(|unique| RequestId::new(START_MILLIS + 61_500, unique));
    for purchase in [reversed, repeated] {
        assert_eq!(send(&mut old[0], purchase, "P01", EventClass::Advice, 10).outcome, Outcome::OK);
    }
    let merged = reshard(0, Settings::default(), &mut old, |_| true).unwrap();
    let new = &mut reshard(0, Settings::default(), &mut [merged], |_| true).unwrap();
    assert_eq!(send(new, reversed, "P01", EventClass::Reversal, 0).outcome, Outcome::OK);
    assert_eq!(new.send(Kind::AUTHORIZE, 1, repeated, 10), (Outcome::OVERTAKEN, 30));
    assert_eq!(send(new, unseen, "P01", EventClass::Advice, 10).outcome, Outcome::BEFORE_UPGRADE);
}
