//! A purchase after its authorization: postings and arrears, refunds, and reversals that come late.

use types::feed::Change;
use types::{Branch, Epoch, Instruction, Kind, LateStep, Outcome, Posting, RequestId, Settings, UnixTime};

use crate::support::{Ask, Reply, Shard, tiny};

const WEEK_MILLIS: u32 = 7 * 86_400_000;

/// Account 1 has 100, and may go down to 0.
fn shard(settings: Settings) -> Shard {
    let mut shard = Shard::new(settings);
    shard.ledger.leave_trails();
    assert_eq!(shard.open(1, 100, 0, &[]), Outcome::OK);
    shard
}

fn instruct(shard: &mut Shard, instruction: Instruction) -> (RequestId, Reply) {
    let id = shard.new_id();
    (id, shard.ask(&Ask::instruct(1, id, instruction)))
}

#[test]
fn a_tip_beyond_the_funds_becomes_arrears_which_block_approvals_until_credits_repay_them() {
    let shard = &mut shard(Settings::default());
    let (hold, _) =
        instruct(shard, Instruction::PlaceHold { amount: 90, lifetime_millis: WEEK_MILLIS, up_to: false });
    let (_, posted) = instruct(shard, Instruction::Post { amount: 115, hold: Some(hold), is_final: true });
    assert_eq!((posted.outcome, posted.balance), (Outcome::OK, 0));
    assert_eq!(
        Posting::decode(&posted.payload),
        Some(Posting { amount: 115, to_arrears: 15, from_hold: 90 })
    );

    assert_eq!(shard.send_new(Kind::CREDIT, 1, 10), (Outcome::OK, 0));
    assert_eq!(instruct(shard, Instruction::Verify).1.outcome, Outcome::IN_ARREARS);
    assert_eq!(shard.send_new(Kind::CREDIT, 1, 10), (Outcome::OK, 5));
    assert_eq!(shard.send_new(Kind::AUTHORIZE, 1, 5), (Outcome::OK, 0));
    let arrears: Vec<_> = shard.take_changes().iter().map(|change| change.arrears_change).collect();
    assert_eq!(arrears, [0, 0, 15, -10, 0, -5, 0]);
}

#[test]
fn a_forced_hold_takes_the_name_of_a_declined_one_and_each_keeps_its_answer() {
    let shard = &mut shard(Settings::default());
    let (id, lifetime_millis) = (shard.new_id(), WEEK_MILLIS);
    let asks = [
        Instruction::PlaceHold { amount: 120, lifetime_millis, up_to: false },
        Instruction::ForceHold { amount: 120, lifetime_millis },
    ]
    .map(|instruction| Ask::instruct(1, id, instruction));
    let first = shard.apply_frames(&[&asks]);
    assert_eq!([first[0].outcome, first[1].outcome], [Outcome::INSUFFICIENT_FUNDS, Outcome::OK]);
    assert_eq!(shard.apply_frames(&[&asks]), first);
    assert_eq!(shard.ask(&Ask { amount: 121, ..asks[1].clone() }).outcome, Outcome::ID_CONFLICT);
    assert_eq!(shard.send(Kind::REVERSE, 1, id, 0), (Outcome::OK, 100));
}

#[test]
fn a_refund_cannot_be_spent_until_it_is_posted() {
    let shard = &mut shard(Settings::default());
    let (pending, _) =
        instruct(shard, Instruction::AuthorizeRefund { amount: 50, lifetime_millis: WEEK_MILLIS });
    assert_eq!(shard.send_new(Kind::AUTHORIZE, 1, 150), (Outcome::INSUFFICIENT_FUNDS, 100));
    instruct(shard, Instruction::PostRefund { amount: 50, pending: Some(pending) });
    assert_eq!(shard.send_new(Kind::AUTHORIZE, 1, 150), (Outcome::OK, 0));
    assert_eq!(shard.ledger.stats().holds, 0);
}

/// An import dates its IDs back, so that they do not take memory for long.
#[test]
fn a_request_within_the_retry_window_takes_one_entry_and_an_older_one_two() {
    let shard = &mut shard(Settings::default());
    for (age_millis, entries) in [(120_000, 2), (120_001, 4)] {
        shard.send(Kind::AUTHORIZE, 1, RequestId::new(shard.now_millis - age_millis, 7), 1);
        assert_eq!(shard.ledger.stats().idempotency_entries, entries);
    }
}

/// Other accounts' traffic goes on until `id` is too old.
pub fn forget(shard: &mut Shard, id: RequestId) {
    while shard.ledger.stats().horizon_millis <= id.millis() {
        shard.now_millis += 5;
        shard.send_new(Kind::CREDIT, 2, 1);
    }
}

/// The reversal of `id`, with the word of an archive that has read the feed up to now.
fn late_reversal(shard: &mut Shard, archive: &mut Vec<Change>, id: RequestId) -> Ask {
    archive.extend(shard.take_changes().into_iter().filter(|change| change.id == id));
    shard.now_millis += 1;
    let reversal = Ask::new(Kind::REVERSE, 1, id, 0);
    let branch = shard.ledger.lineage().newest().unwrap();
    match LateStep::of(&reversal.request(), archive, UnixTime(shard.now_millis * 1_000_000), branch) {
        LateStep::Send(late) => reversal.late(late),
        other => panic!("the archive has no reversal, but says {other:?}"),
    }
}

#[test]
fn a_late_reversal_gives_the_money_back_once_however_often_it_is_sent() {
    let shard = &mut shard(tiny());
    let id = shard.new_id();
    shard.send(Kind::AUTHORIZE, 1, id, 30);
    forget(shard, id);
    assert_eq!(shard.send(Kind::REVERSE, 1, id, 0).0, Outcome::TOO_OLD);

    let late = late_reversal(shard, &mut Vec::new(), id);
    let first = shard.ask(&late);
    assert_eq!((first.outcome, first.balance), (Outcome::OK, 100));
    assert_eq!(shard.ask(&late), first);

    // A copy is delayed until the ledger has forgotten that decision too.
    let now = shard.new_id();
    forget(shard, now);
    assert_eq!(shard.ask(&late).outcome, Outcome::ARCHIVE_BEHIND);
    assert_eq!(shard.send_new(Kind::READ, 1, 0), (Outcome::OK, 100));
}

#[test]
fn a_false_day_in_a_late_reversal_takes_no_memory_and_leaves_a_checkpoint_that_loads() {
    let settings = Settings { account_memory: 16 << 10, ..tiny() };
    let shard = &mut shard(settings);
    let ids = [(); 5].map(|()| shard.new_id());
    let mut archive = Vec::new();
    for (account, id) in (2..).zip(ids) {
        shard.open(account, 100, 0, &[7; 8]);
        shard.send(Kind::AUTHORIZE, account, id, 1);
    }
    for account in 100..400 {
        shard.now_millis += 10;
        shard.open(account, 0, 0, &[7; 8]);
    }
    forget(shard, ids[4]);
    archive.extend(shard.take_changes());
    for (account, id) in (2..).zip(ids) {
        shard.now_millis += 1;
        let (reversal, now) =
            (Ask::new(Kind::REVERSE, account, id, 0), UnixTime(shard.now_millis * 1_000_000));
        let own: Vec<_> = archive.iter().filter(|change| change.id == id).cloned().collect();
        let branch = shard.ledger.lineage().newest().unwrap();
        let LateStep::Send(late) = LateStep::of(&reversal.request(), &own, now, branch) else { panic!() };
        assert_eq!(shard.ask(&reversal.late(types::Late { cap_day: 1, ..late })).balance, 100);
    }
    assert!(shard.ledger.stats().account_bytes <= settings.account_memory);
    shard.snapshot(4096);
    assert_eq!(shard.load().unwrap().state_digest(), shard.ledger.state_digest());
}

#[test]
fn a_late_reversal_waits_for_the_archive_to_see_one_that_came_just_in_time() {
    for (has_rival, outcome) in [(false, Outcome::OK), (true, Outcome::ARCHIVE_BEHIND)] {
        let shard = &mut shard(tiny());
        let id = shard.new_id();
        shard.send(Kind::AUTHORIZE, 1, id, 30);
        (0..20).for_each(|_| _ = shard.send_new(Kind::CREDIT, 2, 1));
        shard.now_millis += 400;
        let late = late_reversal(shard, &mut Vec::new(), id);
        if has_rival {
            assert_eq!(shard.send(Kind::REVERSE, 1, id, 0), (Outcome::OK, 100));
        }
        // No time passes, so the ID is forgotten while the archive's word is still fresh.
        while shard.ledger.stats().horizon_millis <= id.millis() {
            assert_eq!(shard.send_new(Kind::CREDIT, 2, 1).0, Outcome::UNKNOWN_ACCOUNT);
        }
        assert_eq!(shard.ask(&late).outcome, outcome);
        assert_eq!(shard.send_new(Kind::READ, 1, 0), (Outcome::OK, 100));
    }
}

#[test]
fn a_late_reversal_lowers_the_count_against_the_daily_cap_only_on_the_payments_own_day() {
    for (counts_anew, outcome) in [(false, Outcome::OK), (true, Outcome::OVER_DAILY_CAP)] {
        let shard = &mut shard(tiny());
        let set_cap =
            |shard: &mut Shard, cap| instruct(shard, Instruction::SetDailyCap { cap, day_starts: 0 });
        set_cap(shard, Some(30));
        let id = shard.new_id();
        shard.send(Kind::AUTHORIZE, 1, id, 30);
        if counts_anew {
            set_cap(shard, None);
            set_cap(shard, Some(30));
            shard.send_new(Kind::AUTHORIZE, 1, 30);
        }
        forget(shard, id);
        let late = late_reversal(shard, &mut Vec::new(), id);
        assert_eq!(shard.ask(&late).outcome, Outcome::OK);
        assert_eq!(shard.send_new(Kind::AUTHORIZE, 1, 30).0, outcome);
    }
}

#[test]
fn a_late_retry_with_another_lifetime_or_profile_is_a_conflict() {
    let shard = &mut shard(tiny());
    let (hold, opening) = (shard.new_id(), shard.new_id());
    let hold = |lifetime: u32| Ask::new(Kind::PLACE_HOLD, 1, hold, 5).with(&lifetime.to_le_bytes());
    let open = |limit, profile: &[u8]| Ask::open(9, opening, 10, limit, profile);
    for (first, others) in
        [(hold(9_000), vec![hold(9_001)]), (open(0, b"a"), vec![open(0, b"b"), open(-1, b"a")])]
    {
        assert_eq!(shard.ask(&first).outcome, Outcome::OK);
        let changes: Vec<_> = shard.take_changes().into_iter().filter(|it| it.id == first.id).collect();
        let lineage = shard.ask(&types::Lineage::request(types::AccountId(first.account)).into());
        let key = types::ProfileKey::in_answer(&lineage.payload).unwrap();
        let revealed_by = |ask: &Ask| {
            let mut changes = changes.clone();
            key.reveal(&ask.request(), &mut changes);
            changes
        };
        let step = |ask: &Ask, changes| LateStep::of(&ask.request(), changes, UnixTime(0), Branch::default());
        let (of_first, of_others): (_, Vec<_>) =
            (revealed_by(&first), others.iter().map(revealed_by).collect());
        assert!(matches!(step(&first, &of_first), LateStep::Answered { .. }));
        assert!(
            others.iter().zip(&of_others).all(|(other, changes)| step(other, changes) == LateStep::Conflict)
        );
    }
}

#[test]
fn the_feed_alone_confirms_no_guess_at_a_profile() {
    let shard = &mut shard(tiny());
    let opening = Ask::open(9, shard.new_id(), 10, 0, b"1234");
    let writing = Ask::new(Kind::WRITE_PROFILE, 9, shard.new_id(), 0).with(b"4321");
    for ask in [opening, writing] {
        assert_eq!(shard.ask(&ask).outcome, Outcome::OK);
        let change = shard.take_changes().pop().unwrap();
        assert!(change.id == ask.id && change.terms != ask.request().terms());
    }
}

/// Both ledgers use the same epoch and the same slots, as they do after a configuration has been rebuilt.
#[test]
fn a_ledger_gives_nothing_back_on_the_word_of_an_archive_of_another_history() {
    let [lost, kept] = &mut [shard(tiny()), shard(tiny())];
    let id = lost.new_id();
    for (shard, amount) in [(&mut *lost, 30), (&mut *kept, 0)] {
        shard.epoch = Epoch(2);
        shard.send(Kind::AUTHORIZE, 1, id, amount);
        forget(shard, id);
    }
    kept.now_millis = kept.now_millis.max(lost.now_millis);
    lost.now_millis = kept.now_millis;
    let late = late_reversal(lost, &mut Vec::new(), id);
    kept.now_millis += 1;
    assert_eq!(kept.ask(&late).outcome, Outcome::ARCHIVE_BEHIND);
    assert_eq!(kept.send_new(Kind::READ, 1, 0), (Outcome::OK, 100));

    // An ordinary change of epoch, and a restart, leave the archive's word good.
    lost.epoch = Epoch(3);
    lost.send_new(Kind::READ, 1, 0);
    lost.snapshot(4_096);
    lost.ledger = lost.load().unwrap();
    assert_eq!(lost.ask(&late).outcome, Outcome::OK);
}

#[test]
fn a_late_request_never_gets_the_answer_of_one_whose_id_has_the_same_unkeyed_hash() {
    // The low 80 bits of their XXH3-128 are the same.
    let [payment, twin] =
        [0x00744869f9f7deb461e213b817a1ad49, 0x00df9fbf7720645c1ad70fd7301e3516].map(RequestId);
    let shard = &mut shard(tiny());
    assert_eq!(shard.send(Kind::AUTHORIZE, 1, payment, 30), (Outcome::OK, 70));
    forget(shard, payment.max(twin));
    let archive = &mut Vec::new();
    let reversals = [late_reversal(shard, archive, payment), late_reversal(shard, &mut Vec::new(), twin)];
    assert_eq!(shard.ask(&reversals[1]).outcome, Outcome::NOTHING_TO_REVERSE);
    let reversed = shard.ask(&reversals[0]);
    assert_eq!((reversed.outcome, reversed.balance), (Outcome::OK, 100));
}
