//! Raising the memory budgets by a command in the log.

use types::{Budgets, Kind, Outcome, RequestId, Settings};

use crate::support::{Ask, Shard};

const FIRST: u64 = 16 << 10;

fn small() -> Shard {
    Shard::new(Settings { account_memory: FIRST, id_memory: FIRST, ..Settings::default() })
}

fn raise(account_memory: u64, id_memory: u64) -> Ask {
    Budgets { account_memory, id_memory }.request(RequestId(0), &mut [0; 8]).into()
}

/// Opens accounts from `first` on until one is not opened. Returns how many were, and what that one got.
fn fill(shard: &mut Shard, first: u64, profile: &[u8]) -> (u64, Outcome) {
    let mut outcomes = (0..).map(|count| (count, shard.open(first + count, 0, 0, profile)));
    outcomes.find(|&(_, outcome)| outcome != Outcome::OK).unwrap()
}

#[test]
fn each_budget_is_raised_while_it_is_full_and_can_be_filled_at_its_most() {
    let most = FIRST * Budgets::MOST_GROWTH;
    for (profile, refusal, raised) in
        [(&[7; 900][..], Outcome::LEDGER_FULL, raise(most, 0)), (&[], Outcome::OVERLOADED, raise(most, most))]
    {
        let mut shard = small();
        if profile.is_empty() {
            shard = Shard::new(Settings { account_memory: 1 << 20, ..shard.settings });
        }
        let (before, outcome) = fill(&mut shard, 1_000, profile);
        assert_eq!(outcome, refusal);
        assert_eq!(shard.ledger.id_refusals() > 0, refusal == Outcome::OVERLOADED);
        assert_eq!(shard.ask(&raised).outcome, Outcome::OK);
        let (after, _) = fill(&mut shard, 100_000, profile);
        assert!(after > 2 * before, "{before} and then {after}");
    }
}

#[test]
fn no_budget_is_lowered_or_raised_beyond_what_is_reserved_and_the_feed_says_nothing() {
    let mut shard = small();
    shard.ledger.leave_trails();
    assert_eq!(shard.ask(&raise(2 * FIRST, 0)).outcome, Outcome::OK);
    assert_eq!(shard.ask(&raise(FIRST, 3 * FIRST)).outcome, Outcome::OK);
    assert_eq!(shard.ask(&raise(3 * FIRST, u64::MAX)).outcome, Outcome::INVALID);
    assert_eq!(shard.ask(&raise(3 * FIRST, 0).annotated(978, false)).outcome, Outcome::INVALID);
    assert_eq!(shard.ledger.stats().budgets, Budgets { account_memory: 2 * FIRST, id_memory: 3 * FIRST });
    assert!(shard.take_changes().is_empty());
}

#[test]
fn a_raise_that_is_cut_off_leaves_the_ledger_as_full_as_it_was() {
    let mut shard = small();
    fill(&mut shard, 1_000, &[7; 900]);
    let (digest, committed, id) = (shard.ledger.state_digest(), shard.ledger.applied(), shard.new_id());
    let open = Ask::open(1, id, 0, 0, &[7; 900]);
    let entry = shard.entry_after(committed, &[&[raise(2 * FIRST, 2 * FIRST), open.clone()]]);
    assert_eq!(shard.apply_speculatively(&entry)[1].outcome, Outcome::OK);
    shard.ledger.undo_after(committed.slot);
    assert_eq!(shard.ledger.state_digest(), digest);
    assert_eq!(shard.ask(&open).outcome, Outcome::LEDGER_FULL);
    let mut never_raised = small();
    fill(&mut never_raised, 1_000, &[7; 900]);
    let credits = |shard: &mut Shard| {
        (0..).take_while(|_| shard.send_new(Kind::CREDIT, 1_000, 1).0 == Outcome::OK).count()
    };
    never_raised.open(1, 0, 0, &[7; 900]);
    assert_eq!(credits(&mut shard), credits(&mut never_raised));
}

#[test]
fn a_checkpoint_has_the_budgets_of_its_slot_and_a_ledger_loaded_from_it_answers_alike() {
    let mut shard = small();
    shard.ask(&raise(3 * FIRST, 3 * FIRST));
    fill(&mut shard, 1_000, &[7; 40]);
    let digest = shard.ledger.state_digest();
    shard.ledger.begin_snapshot(1_024);
    let entry = shard.entry_after(shard.ledger.applied(), &[&[raise(4 * FIRST, 4 * FIRST)]]);
    shard.ledger.apply(&entry, |_, _| {});
    shard.finish_snapshot();
    assert!(shard.image.parts.is_sorted());

    let mut loaded = shard.load().unwrap();
    assert_eq!((shard.image.digest, loaded.state_digest()), (digest, digest));
    loaded.apply(&entry, |_, _| {});
    let opens: Vec<_> = (1..999).map(|account| Ask::open(account, shard.new_id(), 0, 0, &[7; 40])).collect();
    let entry = shard.entry_after(entry.point, &[&opens]);
    let replies = shard.replies_to(&entry, |ledger, results| ledger.apply(&entry, results));
    assert_eq!(shard.replies_to(&entry, |_, results| loaded.apply(&entry, results)), replies);
    assert!(replies[0].outcome == Outcome::OK && replies[997].outcome != Outcome::OK);
}
