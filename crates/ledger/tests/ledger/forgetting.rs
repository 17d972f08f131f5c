//! The horizon and the budget for IDs (Rule 12).

use types::{IdRoom, Kind, Outcome, RequestId, Settings, UnixTime};

use crate::support::{Ask, START_MILLIS, Shard, tiny};

fn fill(shard: &mut Shard) {
    shard.open(1, 0, 0, &[]);
    while shard.send_new(Kind::CREDIT, 1, 1).0 == Outcome::OK {}
}

#[test]
fn nothing_is_forgotten_while_there_is_space() {
    let mut shard = Shard::new(tiny());
    let first = Ask::open(1, shard.new_id(), 0, 0, &[]);
    let answer = shard.ask(&first);
    shard.now_millis += 86_400_000;
    shard.send_new(Kind::CREDIT, 1, 1);
    assert_eq!(shard.ask(&first), answer);
}

#[test]
fn a_full_budget_refuses_new_ids_until_the_old_have_left_the_retry_window() {
    let mut shard = Shard::new(tiny());
    let id = shard.new_id();
    shard.send(Kind::CREDIT, 2, id, 1);
    fill(&mut shard);
    shard.now_millis += 100;
    let refused = std::iter::repeat_with(|| shard.send_new(Kind::CREDIT, 1, 1).0)
        .find(|&outcome| outcome != Outcome::OK);
    assert_eq!(refused, Some(Outcome::OVERLOADED));
    assert_eq!(shard.send(Kind::CREDIT, 2, id, 1).0, Outcome::UNKNOWN_ACCOUNT);
    assert_eq!(shard.send_new(Kind::READ, 1, 0).0, Outcome::OK);

    shard.now_millis += 50;
    assert_eq!(shard.send_new(Kind::CREDIT, 1, 1).0, Outcome::OK);
    assert_eq!(shard.send(Kind::CREDIT, 2, id, 1).0, Outcome::TOO_OLD);
    assert_eq!(shard.send(Kind::REVERSE, 2, id, 0).0, Outcome::TOO_OLD);
}

#[test]
fn a_request_for_a_retry_only_gets_its_first_answer_and_otherwise_changes_nothing() {
    let mut shard = Shard::new(tiny());
    shard.open(1, 100, 0, &[]);
    for kind in [Kind::AUTHORIZE, Kind::CREDIT, Kind::REVERSE] {
        let ask = Ask::new(kind, 1, shard.new_id(), 5);
        let marked: Ask = ask.request().for_retry_only(&mut Vec::new()).into();
        let before = shard.ledger.stats();
        assert_eq!(shard.ask(&marked).outcome, Outcome::OVERLOADED);
        assert_eq!(shard.ledger.stats(), before);
        let first = shard.ask(&ask);
        assert_eq!(shard.ask(&marked), first);
    }
    assert_eq!(shard.ledger.id_refusals(), 3);
}

#[test]
fn the_room_for_ids_is_what_still_fits_and_returns_as_they_grow_old() {
    // Many in one millisecond fill the pages first, and a few in each the buckets.
    for (in_a_step, step_millis) in [(100, 0), (10, 8), (200, 500)] {
        let mut shard = Shard::new(Settings { id_memory: 1 << 20, ..Settings::default() });
        let room = |shard: &mut Shard| shard.ledger.id_room(UnixTime(shard.now_millis * 1_000_000));
        shard.open(1, 0, 0, &[]);
        let mut rooms = Vec::new();
        loop {
            shard.now_millis += step_millis;
            rooms.push(room(&mut shard).map_or(IdRoom::PARTS, |it| it.free_parts.into()));
            let asks: Vec<Ask> =
                (0..in_a_step).map(|_| Ask::new(Kind::AUTHORIZE, 1, shard.new_id(), 1)).collect();
            if shard.apply_frames(&[&asks]).iter().any(|reply| reply.outcome == Outcome::OVERLOADED) {
                break;
            }
        }
        let [early, late, last] = [1, 7, 8].map(|eighths| rooms[(rooms.len() - 1) * eighths / 8]);
        assert!(early == IdRoom::PARTS && (40..=90).contains(&late) && last < 16, "{early} {late} {last}");
        shard.now_millis += 2 * Settings::default().retry_window_millis;
        assert_eq!(room(&mut shard), None);
    }
}

#[test]
fn a_request_that_pushes_the_horizon_past_itself_is_too_old() {
    let mut shard = Shard::new(tiny());
    fill(&mut shard);
    shard.now_millis += 1_000;
    assert_eq!(shard.send(Kind::CREDIT, 1, RequestId::new(START_MILLIS - 500, 0), 1).0, Outcome::TOO_OLD);
}

#[test]
fn a_trickle_is_never_refused_and_stays_within_the_budget() {
    for id_memory in [4 << 10, 8 << 10, 1 << 20] {
        let mut shard = Shard::new(Settings { id_memory, ..Settings::default() });
        shard.open(1, 0, 0, &[]);
        for _ in 0..20_000 {
            shard.now_millis += 5_000;
            assert_eq!(shard.send_new(Kind::CREDIT, 1, 1).0, Outcome::OK);
            assert!(shard.ledger.stats().id_bytes <= id_memory);
        }
    }
}

#[test]
fn patterned_accounts_and_ids_of_one_millisecond_are_all_found_again() {
    let mut shard = Shard::new(Settings { id_memory: 16 << 20, ..Settings::default() });
    let open = |number: u64| {
        Ask::open(number << 40, RequestId::new(START_MILLIS, u128::from(number) << 60), 7, 0, &[])
    };
    let asks: Vec<Ask> = (0..300_000).map(open).collect();
    let first = shard.apply_frames(&[&asks]);
    assert!(first.iter().all(|reply| reply.outcome == Outcome::OK));
    shard.snapshot(1 << 20);
    shard.ledger = shard.load().unwrap();
    assert!(shard.apply_frames(&[&asks]) == first);
}

#[test]
fn a_payment_takes_under_34_bytes_of_the_budget() {
    let settings = Settings { id_memory: 16 << 20, retry_window_millis: 60, ..Settings::default() };
    let mut shard = Shard::new(settings);
    shard.open(79_000_000, 1 << 36, 0, &[]);
    for _ in 0..400 {
        shard.now_millis += 1;
        let asks: Vec<Ask> =
            (0..3_000).map(|_| Ask::new(Kind::AUTHORIZE, 79_000_000, shard.new_id(), 4_999)).collect();
        assert!(shard.apply_frames(&[&asks]).iter().all(|reply| reply.outcome == Outcome::OK));
    }
    assert!(shard.ledger.stats().idempotency_entries > settings.id_memory / 34, "{:?}", shard.ledger.stats());
}

/// Sends 56 payments each millisecond for eight retry windows, to a shard with a tenth more memory than
/// they need. `early` gives the lead of one more ID in each millisecond. None may be refused or forgotten.
fn carry_load_beside(early: impl Fn(u64) -> Option<u64>) {
    let settings = Settings { id_memory: 1 << 20, retry_window_millis: 500, ..Settings::default() };
    let mut shard = Shard::new(settings);
    shard.open(1, 0, 0, &[]);
    let (mut early_asks, mut answers) = (Vec::new(), Vec::new());
    for millis in 0..4_000 {
        shard.now_millis += 1;
        if let Some(lead) = early(millis) {
            let ask = Ask::new(Kind::CREDIT, 1, RequestId::new(shard.now_millis + lead, 0), 1);
            answers.push(shard.ask(&ask));
            early_asks.push(ask);
        }
        let asks: Vec<Ask> = (0..56).map(|_| Ask::new(Kind::CREDIT, 1, shard.new_id(), 1)).collect();
        let replies = shard.apply_frames(&[&asks]);
        assert!(replies.iter().all(|reply| reply.outcome == Outcome::OK), "refused after {millis} ms");
    }
    assert!(answers.iter().all(|reply| reply.outcome == Outcome::OK));
    shard.snapshot(1 << 20);
    shard.ledger = shard.load().unwrap();
    assert!(shard.apply_frames(&[&early_asks]) == answers);
}

#[test]
fn one_id_from_the_future_keeps_no_others_from_being_forgotten() {
    carry_load_beside(|millis| (millis == 100).then_some(30_000));
}

#[test]
fn a_gateway_with_a_fast_clock_takes_space_only_for_its_own_ids() {
    carry_load_beside(|millis| (millis % 8 == 0).then_some(60_000));
}

#[test]
fn ids_that_are_dated_back_are_not_kept_for_the_payments_among_them() {
    let mut shard = Shard::new(Settings { id_memory: 1 << 20, ..Settings::default() });
    shard.open(1, 0, 0, &[]);
    // The memory has room for about 30 s of them.
    for second in 0..200 {
        shard.now_millis += 1_000;
        let age = |index: u128| if index.is_multiple_of(50) { 0 } else { 116_000 };
        let id = |index: u128| RequestId::new(shard.now_millis - age(index), index << 8);
        let asks: Vec<Ask> = (0..1_000).map(|index| Ask::new(Kind::CREDIT, 1, id(index), 1)).collect();
        let replies = shard.apply_frames(&[&asks]);
        assert!(replies.iter().all(|reply| reply.outcome == Outcome::OK), "refused after {second} s");
    }
}

#[test]
fn ids_that_are_a_little_ahead_are_not_kept_for_a_few_that_are_far_ahead() {
    let mut shard = Shard::new(Settings { id_memory: 1 << 20, ..Settings::default() });
    shard.open(1, 0, 0, &[]);
    // The memory has room for 140 s of them, but not for 180 s.
    for second in 0..600 {
        shard.now_millis += 1_000;
        let lead = |index| if index == 0 { 60_000 } else { 4_000 };
        let id = |index| RequestId::new(shard.now_millis + lead(index), index);
        let asks: Vec<Ask> = (0..240).map(|index| Ask::new(Kind::CREDIT, 1, id(index), 1)).collect();
        let replies = shard.apply_frames(&[&asks]);
        assert!(replies.iter().all(|reply| reply.outcome == Outcome::OK), "refused after {second} s");
    }
}
