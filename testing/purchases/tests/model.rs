//! The model at bounds that take seconds.

use clockwork_purchases::{Removal, run, search_disputes, search_resolutions, search_versions, suites};
use types::planted::{Bug, plant};

#[test]
fn no_order_loss_or_repeat_of_a_short_story_moves_wrong_money() {
    for (name, stories) in suites(3) {
        let totals = run(&stories);
        assert_eq!(totals.breaches.first(), None, "{name}");
        assert!(totals.finished > 0, "no story of {name} comes to its end");
    }
}

#[test]
fn no_order_of_operators_senders_and_archives_posts_an_exception_twice_or_against_its_choice() {
    let totals = search_resolutions();
    // One hold has no other final row, so its row can never be `--new`.
    assert_eq!((totals.breaches.first(), totals.finished), (None, 5));
}

#[test]
fn both_halves_of_the_rule_about_rows_that_are_posted_elsewhere_are_needed() {
    for bug in [Bug::ForgetMovedRow, Bug::MovePaidRow] {
        plant(Some(bug));
        for dispute in ["a row that overtakes its forced hold", "a row and its advice"] {
            let breaches = search_disputes(dispute).breaches;
            assert!(breaches.iter().any(|it| it.contains("it is paid twice")), "with {bug:?}: {breaches:?}");
        }
    }
}

#[test]
fn each_rule_is_needed() {
    for removal in Removal::ALL {
        plant(if let Removal::Planted(bug) = removal { Some(bug) } else { None });
        let breach = removal.breach().unwrap_or_else(|| panic!("nothing fails without {removal:?}"));
        println!("without {removal:?}:\n    {breach}");
    }
}

#[test]
fn no_order_of_versions_dismissals_and_choices_posts_a_payment_twice_or_a_dismissed_row_unasked() {
    let totals = search_versions();
    // The row of the restored dismissal stays dismissed.
    assert_eq!((totals.breaches.first(), totals.finished), (None, 11));
}

#[test]
fn each_rule_about_the_versions_of_rows_is_needed() {
    for (bug, breach) in [
        (Bug::PostReferenceAgain, "a corrected step: one payment is posted twice"),
        (Bug::ForgetMovedReference, "one payment is posted twice"),
        (Bug::PersonOverrulesReference, "one payment is posted twice"),
        (Bug::TakeVagueRow, "lost its reference: one payment is posted twice"),
        (Bug::TrustVagueRow, "a stored row without a reference: one payment is posted twice"),
        (Bug::DismissalStaysWithCard, "a mistyped card: a dismissed row is posted without"),
        (Bug::SkipTheWait, "a restored dismissal: a dismissed row is posted without"),
        (Bug::SkipTheFloor, "an expired dismissal: a dismissed row is posted without"),
        (Bug::ClearAnyHold, "a row is posted without its hold"),
        (Bug::ResolveIntoNothing, "a purchase that does not exist"),
    ] {
        plant(Some(bug));
        let breaches = search_versions().breaches;
        let found = breaches.iter().find(|it| it.contains(breach));
        println!(
            "with {bug:?}:\n    {}",
            found.unwrap_or_else(|| panic!("with {bug:?} there is only {breaches:?}"))
        );
    }
}
