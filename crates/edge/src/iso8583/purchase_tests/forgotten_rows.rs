//! Postings that come to an edge with no archive, after the ledger has forgotten a clearing row.

use ledger::Rules;

use super::bank::{Bank, Wire};

const WEEK_AND_A_DAY: u64 = 8 * 86_400;

/// The ways in which a ledger comes to forget the rows that it has. Each returns the card's age in seconds.
const FORGETTINGS: [fn(&mut Bank) -> u64; 4] = [
    |bank| bank.wait(WEEK_AND_A_DAY),
    |bank| {
        crowd_out(bank);
        bank.wait(100)
    },
    |bank| {
        crowd_out(bank);
        bank.restart();
        bank.wait(100)
    },
    |bank| {
        crowd_out(bank);
        bank.restore();
        bank.wait(100)
    },
];

fn crowd_out(bank: &mut Bank) {
    bank.wait(1);
    (100..230).for_each(|trace| bank.clear_sale(&Wire::new(200, trace, 1), 1));
}

/// The response code, and what the message has debited.
fn result(bank: &mut Bank, wire: &Wire) -> (String, i64) {
    let before = bank.books().debited;
    (bank.code(wire), bank.books().debited - before)
}

#[test]
fn a_repeat_with_a_new_time_that_is_held_up_is_refused_after_its_row_is_forgotten() {
    let sales = [200, 220].map(|it| Wire::new(it, 1, 1_000));
    for lost in sales.into_iter().chain([Wire::new(200, 1, 2_000).with(60, "PARTIAL")]) {
        for forget in FORGETTINGS {
            let bank = &mut Bank::new();
            bank.clear_sale(&lost, 1_000);
            let repeat = lost.again(lost.message_type + 1).at(forget(bank));
            bank.wait(15);
            assert_eq!(result(bank, &repeat), ("91".into(), 0));
        }
    }
}

#[test]
fn the_fresh_repeat_of_another_lost_sale_waits_for_nothing() {
    for forget in FORGETTINGS {
        let bank = &mut Bank::new();
        bank.clear_sale(&Wire::new(200, 1, 1_000), 1_000);
        let repeat = Wire::new(201, 2, 1_000).at(forget(bank));
        assert_eq!(result(bank, &repeat), ("00".into(), 1_000));
    }
}

#[test]
fn a_completion_that_quotes_nothing_is_refused_after_its_row_is_forgotten_and_other_sales_are_not() {
    for forget in FORGETTINGS {
        let (bank, stay) = (&mut Bank::new(), Wire::new(100, 1, 3_000).with(37, "700512345678"));
        bank.ask(&stay);
        bank.clear(&stay, 3_000);
        let completion = Wire::new(220, 2, 3_000).with(37, "700512345678").at(forget(bank));
        assert_eq!(result(bank, &completion), ("94".into(), 0));
        let other = Wire::new(220, 3, 3_000).with(37, "700512345679").at(completion.second);
        assert_eq!(result(bank, &other), ("00".into(), 3_000));
        let other = Wire::new(220, 4, 500).with(37, "700512345678").at(completion.second);
        assert_eq!(result(bank, &other), ("00".into(), 500));
    }
}

#[test]
fn a_fresh_repeat_is_refused_where_the_name_of_its_row_was_dropped_or_never_kept() {
    let upgrade: fn(&mut Bank) -> u64 = |bank| {
        crowd_out(bank);
        bank.restore();
        bank.wait(100)
    };
    for (rules, forget) in [(Rules::Fifth, upgrade), (Rules::LATEST, Bank::drop_names_of_rows)] {
        let (bank, lost) = (&mut Bank::new(), Wire::new(200, 1, 1_000));
        bank.follow(rules);
        bank.clear_sale(&lost, 1_000);
        let repeat = lost.again(201).at(forget(bank));
        bank.restart();
        assert_eq!(result(bank, &repeat), ("91".into(), 0));
    }
}

#[test]
fn a_repeat_that_quotes_its_open_hold_is_refused_where_the_name_of_its_row_was_dropped() {
    let (bank, stay, other) = (&mut Bank::new(), Wire::new(100, 1, 3_000), Wire::new(100, 3, 500));
    let lost = stay.quoted_by(220, 2);
    bank.ask(&stay);
    bank.ask(&other);
    bank.clear_sale(&lost, 3_000);
    crowd_out(bank);
    let later = bank.drop_names_of_forgotten_rows();
    for repeat in [221, 201].map(|it| lost.again(it).at(later)) {
        assert_eq!(result(bank, &repeat), ("94".into(), 0));
    }
    assert_eq!(result(bank, &other.quoted_by(220, 4).at(later)), ("00".into(), 500));
}

/// It is expected to fail. journal/bugs/completion-is-refused-just-after-a-large-file.md says why.
#[test]
#[should_panic = "it is refused"]
fn the_completion_of_an_open_hold_is_posted_just_after_rows_whose_names_were_not_kept() {
    let (bank, stay) = (&mut Bank::new(), Wire::new(100, 1, 3_000));
    bank.follow(Rules::Fifth);
    bank.ask(&stay);
    crowd_out(bank);
    bank.restore();
    assert_eq!(bank.code(&stay.quoted_by(220, 2).at(1)), "00", "it is refused");
}

#[test]
fn a_posting_is_refused_after_a_row_that_is_forgotten_and_older_than_the_archive() {
    let numbered = |wire: Wire| wire.with(37, "700512345678");
    let (stay, lost) = (numbered(Wire::new(100, 1, 3_000)), Wire::new(220, 2, 1_000));
    for (posting, code, debited) in [
        (lost.again(221), "91", 0),
        (lost.again(201), "91", 0),
        (numbered(Wire::new(220, 3, 3_000)), "94", 0),
        (numbered(Wire::new(220, 3, 3_300)).with(25, "06"), "94", 0),
        (Wire::new(221, 3, 1_000), "00", 1_000),
        (numbered(Wire::new(220, 3, 500)), "00", 500),
        (Wire::new(220, 3, 3_000).with(37, "700512345679").with(25, "06"), "00", 3_000),
    ] {
        for forget in FORGETTINGS {
            let bank = &mut Bank::new();
            bank.ask(&stay);
            bank.clear(&stay, 3_000);
            bank.clear_sale(&lost, 1_000);
            let posting = posting.clone().at(forget(bank));
            bank.books();
            bank.begin_archive();
            assert_eq!(result(bank, &posting), (code.into(), debited), "{posting:?}");
        }
    }
}

/// Has so many rows of earlier sales forgotten within one second that the shard drops names.
fn clear_large_file(bank: &mut Bank) {
    (100..8_500).for_each(|trace| bank.clear_sale(&Wire::new(200, trace, 1), 1));
}

#[test]
fn a_large_file_refuses_only_the_completions_that_may_be_among_its_rows() {
    for message_type in [200, 220] {
        let bank = &mut Bank::with_id_memory(4 << 20);
        let now = bank.wait(1_000);
        let [posted, late] = [1, 2].map(|trace| Wire::new(100, trace, 100).at(now));
        let [posting, late_posting] =
            [(&posted, 3), (&late, 4)].map(|(hold, trace)| hold.quoted_by(message_type, trace).at(now + 5));
        bank.ask(&posted);
        let fresh = Wire::new(100, 5, 100).at(bank.wait(100));
        bank.ask(&fresh);
        bank.clear_sale(&posting, 100);
        bank.clear_sale(&late_posting, 100);
        bank.wait(1);
        clear_large_file(bank);
        bank.ask(&late);
        bank.restart();
        assert_eq!(result(bank, &posting), ("94".into(), 0));
        assert_eq!(result(bank, &late_posting), ("94".into(), 0));
        let completion = fresh.quoted_by(message_type, 6).at(bank.wait(1));
        assert_eq!(result(bank, &completion), ("00".into(), 100));
    }
}

#[test]
fn a_young_archive_is_enough_for_a_fresh_repeat_where_names_have_been_dropped() {
    let bank = &mut Bank::new();
    bank.clear_sale(&Wire::new(200, 1, 1_000), 1_000);
    let repeat = Wire::new(201, 2, 1_000).at(bank.drop_names_of_rows());
    bank.begin_archive();
    assert_eq!(result(bank, &repeat), ("00".into(), 1_000));
}

/// A bank that has had the `stay`, and perhaps its row, under the second rules.
fn upgraded(stay: &Wire, has_had_row: bool) -> Bank {
    let mut bank = Bank::new();
    bank.follow(Rules::Second);
    bank.ask(stay);
    if has_had_row {
        bank.clear_as_earlier_releases_did(stay, 3_000);
    }
    bank.restore();
    bank.restart();
    bank.restore();
    bank
}

#[test]
fn a_completion_is_refused_if_its_row_may_have_come_before_an_upgrade() {
    let stay = Wire::new(100, 1, 3_000);
    for (has_had_row, code, debited) in [(true, "94", 0), (false, "00", 3_000)] {
        let bank = &mut upgraded(&stay, has_had_row);
        let later = bank.wait(100);
        assert_eq!(result(bank, &stay.quoted_by(220, 2).at(later)), (code.into(), debited));
        assert_eq!(result(bank, &Wire::new(220, 3, 500).at(later)), ("00".into(), 500));
    }
}

#[test]
fn a_hold_from_before_an_upgrade_is_not_posted_by_both_its_row_and_a_completion_that_quotes_nothing() {
    let [stay, completion] =
        [Wire::new(100, 1, 3_000), Wire::new(220, 2, 3_000).at(100)].map(|it| it.with(37, "700512345678"));
    let bank = &mut upgraded(&stay, false);
    bank.wait(100);
    assert_eq!(result(bank, &completion), ("00".into(), 3_000));
    assert_eq!(bank.try_to_clear(&stay, 3_000), types::Outcome::HOLD_ENDED);

    let bank = &mut upgraded(&stay, false);
    bank.wait(100);
    bank.clear_with_number(&stay, 3_000);
    assert_eq!(result(bank, &completion), ("94".into(), 0));
}

/// It is expected to fail. journal/bugs/postings-from-before-an-upgrade-are-not-known.md says why.
#[test]
#[should_panic = "the row is not looked up"]
fn the_row_of_a_hold_is_looked_up_after_a_completion_from_before_an_upgrade_that_quoted_nothing() {
    let [stay, completion] =
        [Wire::new(100, 1, 3_000), Wire::new(220, 2, 3_000)].map(|it| it.with(37, "700512345678"));
    let bank = &mut Bank::new();
    bank.follow(Rules::Second);
    bank.ask(&stay);
    bank.post_as_earlier_releases_did(&completion, 3_000);
    bank.restore();
    assert_eq!(bank.try_to_clear(&stay, 3_000), types::Outcome::HOLD_ENDED, "the row is not looked up");
}
