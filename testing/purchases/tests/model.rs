//! The model at bounds that take seconds.

use clockwork_purchases::{Removal, run, search_resolutions, suites};
use types::planted::plant;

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
    assert_eq!((totals.breaches.first(), totals.finished), (None, 2));
}

#[test]
fn each_rule_is_needed() {
    for removal in Removal::ALL {
        plant(if let Removal::Planted(bug) = removal { Some(bug) } else { None });
        let breach = removal.breach().unwrap_or_else(|| panic!("nothing fails without {removal:?}"));
        println!("without {removal:?}:\n    {breach}");
    }
}
