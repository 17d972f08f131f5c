//! What each half of a split keeps, and what it gets back.

use clockwork_ledger::{HOLD_BYTES, HOLDS_PART_OF_MEMORY, PartKey};
use types::{Budgets, Instruction, Kind, Outcome, RequestId, Settings, ShardId};

use crate::resharding::{life_of, reshard};
use crate::support::{Ask, Shard, tiny};

const CHILD: ShardId = ShardId(9);

fn hold(shard: &mut Shard, account: u64, author: &str) -> Ask {
    let hold = Instruction::PlaceHold { amount: 1, lifetime_millis: 1_000, up_to: false };
    Ask::instruct(account, shard.new_id(), hold).request().sent_by(author, &mut Vec::new()).into()
}

#[test]
fn a_foreign_command_has_no_effect_but_budgets_are_raised_in_either_half() {
    for is_child in [false, true] {
        let [mut asked, mut spared] = [(); 2].map(|()| Shard::new(Settings::default()));
        for shard in [&mut asked, &mut spared] {
            (0..20).for_each(|account| _ = shard.open(account, 100, 0, &[]));
            shard.split(CHILD, is_child);
            shard.ledger.leave_trails();
        }
        let foreign = Vec::from_iter((0..40).filter(|&it| !asked.has(it)).flat_map(life_of));
        assert!(asked.apply_frames(&[&foreign]).iter().all(|reply| reply.outcome == Outcome::MOVED));
        // As many bytes, so that the next checkpoint is as near.
        spared.apply_frames(&[&Vec::from_iter(foreign.into_iter().map(|it| Ask { kind: Kind(0), ..it }))]);
        assert_eq!(
            (asked.ledger.state_digest(), asked.take_changes()),
            (spared.ledger.state_digest(), Vec::new())
        );
        assert_eq!(asked.ledger.stats().idempotency_entries, 20);

        let budgets = Budgets { account_memory: 2 * asked.settings.account_memory, id_memory: 0 };
        assert_eq!(asked.ask(&budgets.request(RequestId(0), &mut [0; 8]).into()).outcome, Outcome::OK);
    }
}

#[test]
fn a_child_refuses_what_its_parent_had_forgotten() {
    let (mut shard, mut asks) = (Shard::new(tiny()), Vec::new());
    for account in 0..500 {
        shard.now_millis += 10;
        asks.push(Ask::open(account, shard.new_id(), 1, 0, &[]));
        shard.ask(&asks[account as usize]);
    }
    let before = shard.apply_frames(&[&asks]);
    shard.split(CHILD, true);
    let after = shard.apply_frames(&[&asks]);
    let own = Vec::from_iter((0..500).filter(|&it| shard.has(it as u64)));
    assert!(own.iter().all(|&it| after[it] == before[it]));
    assert_eq!([own[0], own[own.len() - 1]].map(|it| after[it].outcome), [Outcome::TOO_OLD, Outcome::OK]);
}

/// The running snapshot keeps the foreign holds in memory meanwhile.
#[test]
fn a_full_half_can_fill_its_greatest_budget_again_at_once_and_no_author_is_charged_for_foreign_holds() {
    let account_memory = 100 * HOLD_BYTES * HOLDS_PART_OF_MEMORY;
    let [untidy, tidy] = [false, true].map(|is_tidied| {
        let mut shard = Shard::new(Settings {
            account_memory: account_memory / Budgets::MOST_GROWTH,
            ..Settings::default()
        });
        shard.ask(&Budgets { account_memory, id_memory: 0 }.request(RequestId(0), &mut [0; 8]).into());
        (0..200).for_each(|account| _ = shard.open(account, 100, 0, &[]));
        let fill = |shard: &mut Shard| {
            let holds = Vec::from_iter(
                (0..600).map(|it| hold(shard, it % 200, if it < 20 { "light" } else { "heavy" })),
            );
            let last = Vec::from_iter((0..200).map(|it| hold(shard, it, "light")));
            shard.apply_frames(&[&holds, &last]).into_iter().filter(|it| it.outcome == Outcome::OK).count()
        };
        fill(&mut shard);
        shard.ledger.begin_snapshot(4_096);
        shard.split(CHILD, true);
        shard.apply_frames(&[]);
        if is_tidied {
            shard.finish_snapshot();
            while shard.ledger.tidy() {}
        }
        let placed = fill(&mut shard);
        assert!(shard.ledger.stats().holds > 100, "the reserve is in use");
        assert_eq!(shard.ledger.is_tidy(), is_tidied);
        (placed, shard.ledger.state_digest())
    });
    assert_eq!(untidy, tidy);
}

#[test]
fn each_half_writes_half_the_checkpoint_and_a_restore_joins_them_with_their_first_answers() {
    let asks = Vec::from_iter((0..400).flat_map(life_of));
    let (mut firsts, mut wholes) = (Vec::new(), Vec::new());
    let bytes_of_rows = |shard: &mut Shard| {
        shard.snapshot(4_096);
        let parts = shard.parts.iter().filter(|(key, _)| !matches!(key, PartKey::IdempotencyTable(_)));
        parts.map(|(_, bytes)| bytes.len()).sum::<usize>()
    };
    let mut halves = [false, true].map(|is_child| {
        let mut shard = Shard::new(Settings { account_memory: 4 << 20, ..Settings::default() });
        firsts = shard.apply_frames(&[&asks]);
        wholes.push(shard.ledger.stats());
        let before = bytes_of_rows(&mut shard);
        shard.split(CHILD, is_child);
        shard.apply_frames(&[]);
        assert!((before * 4 / 10..before * 6 / 10).contains(&bytes_of_rows(&mut shard)));
        shard
    });
    let mut joined = reshard(CHILD.0, halves[0].settings, &mut halves, |_| true).unwrap();
    let counts = |it: &clockwork_ledger::Stats| (it.accounts, it.holds, it.profiles, it.idempotency_entries);
    assert_eq!(counts(&joined.ledger.stats()), counts(&wholes[0]));
    assert_eq!(joined.apply_frames(&[&asks]), firsts);
}

#[test]
fn a_shard_that_was_full_of_profiles_rewrites_them_within_the_slack_of_its_disk() {
    let account_memory = 1 << 20;
    let mut shard = Shard::new(Settings { account_memory, ..Settings::default() });
    (0..).take_while(|&account| shard.open(account, 0, 0, &[7; 900]) == Outcome::OK).for_each(drop);
    shard.snapshot(8_192);
    shard.split(CHILD, false);
    shard.apply_frames(&[]);
    let percent_of_budget = |shard: &Shard, keys: &[PartKey]| {
        let profiles = keys.iter().filter(|key| matches!(key, PartKey::Profiles(_)));
        100 * profiles.map(|key| shard.parts[key].len() as u64).sum::<u64>() / account_memory
    };
    for _ in 0..5 {
        let written = shard.snapshot(8_192);
        assert!(percent_of_budget(&shard, &written) <= 10);
        shard.ledger = shard.load().unwrap();
    }
    assert!(percent_of_budget(&shard, &shard.image.parts) < 56);
}

#[test]
fn a_half_cannot_go_on_with_an_entry_of_the_other() {
    let [parent, child] = [false, true].map(|is_child| {
        let mut shard = Shard::new(tiny());
        shard.split(CHILD, is_child);
        shard.apply_frames(&[]);
        shard
    });
    let entries = [&parent, &child].map(|shard| shard.entry_after(parent.ledger.applied(), &[]));
    assert_eq!(entries.map(|entry| parent.ledger.can_go_on_with(&entry)), [true, false]);
}
