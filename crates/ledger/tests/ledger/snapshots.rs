//! What a snapshot writes, and when one is due.

use clockwork_ledger::{Image, PartKey};
use types::{Kind, Outcome, Settings};

use crate::support::{Shard, tiny};

const PART_BYTES: usize = 1024;
const PROFILE_BYTES: usize = 56;

fn with_profiles(accounts: u64) -> Shard {
    let mut shard = Shard::new(Settings { id_memory: 1 << 20, ..Settings::default() });
    for account in 0..accounts {
        assert_eq!(shard.open(account, 1_000, 0, &[account as u8; PROFILE_BYTES]), Outcome::OK);
    }
    shard
}

fn profile_parts(shard: &Shard) -> impl Iterator<Item = &Vec<u8>> {
    shard.parts.iter().filter(|(key, _)| matches!(key, PartKey::Profiles(_))).map(|(_, bytes)| bytes)
}

#[test]
fn a_new_ledger_has_the_empty_image() {
    let mut shard = Shard::new(tiny());
    assert_eq!(shard.load().unwrap().state_digest(), Image::empty().digest);
    shard.snapshot(PART_BYTES);
    assert_eq!(shard.image, Image::empty());
}

#[test]
fn a_snapshot_shows_none_of_the_changes_made_while_it_ran() {
    let mut shard = with_profiles(500);
    shard.ledger.begin_snapshot(PART_BYTES);
    for account in (0..500).rev().cycle() {
        shard.send_new(Kind::AUTHORIZE, account, 1);
        shard.write_profile(account, &[0xff; PROFILE_BYTES]);
        shard.open(1_000 + account, 0, 0, &[]);
        if shard.poll().is_some() {
            break;
        }
    }
    shard.ledger = shard.load().unwrap();
    assert_eq!(shard.ledger.stats().accounts, 500);
    for account in 0..500 {
        assert_eq!(shard.send_new(Kind::READ, account, 0), (Outcome::OK, 1_000));
        assert_eq!(shard.read_profile(account), [account as u8; PROFILE_BYTES]);
    }
}

#[test]
fn a_snapshot_whose_pages_are_all_used_again_still_has_its_ids() {
    let mut shard = Shard::new(tiny());
    let id = shard.new_id();
    shard.send(Kind::CREDIT, 1, id, 1);
    shard.ledger.begin_snapshot(PART_BYTES);
    for _ in 0..1_000 {
        shard.now_millis += 10;
        shard.send_new(Kind::CREDIT, 1, 1);
    }
    shard.finish_snapshot();
    shard.ledger = shard.load().unwrap();
    assert_eq!(shard.send(Kind::CREDIT, 1, id, 2).0, Outcome::ID_CONFLICT);
}

#[test]
fn only_accounts_are_written_again_unchanged_even_after_a_load() {
    let mut shard = with_profiles(500);
    shard.snapshot(PART_BYTES);
    assert!(shard.snapshot(PART_BYTES).iter().all(|key| matches!(key, PartKey::Accounts(_))));
    shard.ledger = shard.load().unwrap();
    assert!(shard.snapshot(PART_BYTES).iter().all(|key| matches!(key, PartKey::Accounts(_))));
}

#[test]
fn accounts_without_a_profile_take_no_space_for_one() {
    let mut shard = with_profiles(1);
    for account in 1..500 {
        shard.open(account, 0, 0, &[]);
    }
    shard.snapshot(PART_BYTES);
    assert_eq!(profile_parts(&shard).map(Vec::len).sum::<usize>(), 8 + PROFILE_BYTES);
    assert_eq!(shard.ledger.stats().account_bytes, 500 * 80 + 16 + PROFILE_BYTES as u64);
}

#[test]
fn stored_profiles_stay_few_and_dense_however_many_are_changed() {
    let mut shard = with_profiles(1_000);
    for round in 0..600 {
        for change in 0..if round < 300 { 1 } else { 20 } {
            let account = (round * 20 + change) * 7_919 % 1_000;
            assert_eq!(shard.write_profile(account, &[round as u8; PROFILE_BYTES]), Outcome::OK);
        }
        shard.snapshot(PART_BYTES);
        assert!(profile_parts(&shard).map(Vec::len).sum::<usize>() <= 1_150 * (8 + PROFILE_BYTES));
        assert!(profile_parts(&shard).count() <= 100);
    }
    assert_eq!(shard.load().unwrap().state_digest(), shard.ledger.state_digest());
}

#[test]
fn the_next_snapshot_does_without_any_part_that_rotted() {
    let mut shard = with_profiles(500);
    shard.snapshot(PART_BYTES);
    for key in shard.image.parts.clone() {
        shard.parts.remove(&key);
        shard.ledger.rewrite_part(key);
        shard.snapshot(PART_BYTES);
        assert_eq!(shard.load().unwrap().state_digest(), shard.ledger.state_digest());
    }
}

#[test]
fn checkpoints_fall_due_at_the_same_slots_after_a_load() {
    // An entry with one read has 40 bytes.
    let mut shard = Shard::new(Settings { checkpoint_every: 120, ..tiny() });
    for slot in 1..=9 {
        shard.send_new(Kind::READ, 1, 0);
        assert_eq!(shard.ledger.checkpoint_is_due(), slot % 3 == 0);
        shard.snapshot(PART_BYTES);
        shard.ledger = shard.load().unwrap();
    }
}
