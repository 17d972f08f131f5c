//! Repeats whose new time is far from their original's, or whose original the ledger has forgotten.

use super::bank::{Bank, Books, Wire, text};

const DAY: u64 = 86_400;

/// A message of each type that moves money, and what one of it comes to.
fn payments() -> [(Wire, Books); 5] {
    let (of, none) = (|message_type| Wire::new(message_type, 1, 1_000), Books::default());
    [
        (of(100), Books { held: 1_000, ..none }),
        (of(120), Books { held: 1_000, ..none }),
        (of(200), Books { debited: 1_000, ..none }),
        (of(220), Books { debited: 1_000, ..none }),
        (of(220).with(3, "200000"), Books { debited: -1_000, ..none }),
    ]
}

fn repeat_at(original: &Wire, second: u64) -> Wire {
    original.again(original.message_type + 1).at(second)
}

#[test]
fn copies_that_are_up_to_a_day_apart_are_one_payment_in_either_order() {
    for ((original, once), gap) in payments().iter().flat_map(|it| [181, 4_000, DAY].map(|gap| (it, gap))) {
        let repeat = repeat_at(original, gap);
        for ([first, second], quoted) in [([original, &repeat], &repeat), ([&repeat, original], original)] {
            let bank = &mut Bank::new();
            bank.wait(gap);
            let response = bank.ask(first);
            bank.restart();
            assert_eq!(text(&bank.ask(second), 63), text(&response, 63), "{first:?}");
            assert_eq!(bank.books(), *once);
            assert_eq!(bank.code(&quoted.quoted_by(420, 2).at(gap)), "00");
            assert_eq!(bank.books(), Books::default());
        }
    }
}

#[test]
fn a_repeat_of_what_may_be_another_days_payment_is_refused() {
    let (bank, payment) = (&mut Bank::new(), Wire::new(200, 1, 1_000));
    bank.ask(&payment);
    let repeat = repeat_at(&payment, bank.wait(2 * DAY));
    assert_eq!([bank.code(&repeat), bank.code(&repeat.of(700))], ["94", "00"]);
    assert_eq!(bank.books().debited, 1_700);
}

#[test]
fn a_repeat_whose_original_is_forgotten_is_refused_or_matched_by_an_archive() {
    for (original, once) in payments() {
        let bank = &mut Bank::new();
        let response = bank.ask(&original);
        let repeat = repeat_at(&original, bank.forget());
        assert_eq!(bank.code(&repeat), "91");
        bank.has_archive = true;
        assert_eq!(text(&bank.ask(&repeat), 63), text(&response, 63));
        bank.forget();
        assert_eq!(text(&bank.ask(&repeat), 63), text(&response, 63));
        assert_eq!(bank.books(), once);
        assert_eq!(bank.code(&repeat.quoted_by(420, 2)), "00");
        assert_eq!(bank.books(), Books::default());
    }
}

#[test]
fn a_repeat_is_carried_out_where_its_original_is_known_not_to_have_come() {
    for ((original, once), has_archive) in payments().iter().flat_map(|it| [(it, false), (it, true)]) {
        let bank = &mut Bank::new();
        bank.has_archive = has_archive;
        let later = bank.forget();
        let later = if has_archive { later } else { bank.wait(DAY) };
        assert_eq!(bank.code(&repeat_at(original, later)), "00");
        assert_eq!(bank.books(), *once);
    }
}

#[test]
fn a_repeat_that_keeps_its_time_needs_no_archive_on_a_shard_that_forgets() {
    for (original, once) in payments() {
        let bank = &mut Bank::new();
        let later = bank.forget();
        let repeat = repeat_at(&original, later);
        bank.wait(15);
        assert_eq!(bank.code(&repeat), "00");
        for copy in [original.clone().at(later), original.clone().at(later - 20), repeat.at(later + 15)] {
            assert_eq!((bank.code(&copy), bank.books()), ("00".into(), once));
        }
    }
}

#[test]
fn an_archive_is_asked_about_a_repeat_of_any_age_and_a_reversal_that_quotes_one_is_refused_without() {
    let (bank, payment) = (&mut Bank::new(), Wire::new(200, 1, 1_000).with(37, "700512345678"));
    bank.ask(&payment);
    let repeat = repeat_at(&payment, bank.forget());
    bank.wait(30);
    assert_eq!(bank.code(&repeat.quoted_by(420, 2)), "91");
    bank.has_archive = true;
    assert_eq!((bank.code(&repeat), bank.books().debited), ("00".into(), 1_000));
}

#[test]
fn an_archive_settles_a_repeat_where_the_index_of_names_has_less_than_a_retry_window() {
    let bank = &mut Bank::new();
    bank.has_archive = true;
    let later = bank.wait(1_000);
    (2..300).for_each(|trace| assert_eq!(bank.code(&Wire::new(200, trace, 1).at(later)), "00"));
    assert_eq!(bank.code(&Wire::new(221, 1, 1_000).at(later)), "00");
}

#[test]
fn a_repeat_that_keeps_its_time_is_not_approved_as_an_earlier_purchase_with_its_trace_number() {
    for second in [Wire::new(201, 1, 1_000), Wire::new(221, 1, 2_500)] {
        let bank = &mut Bank::new();
        bank.ask(&Wire::new(200, 1, 1_000));
        let second = second.at(bank.wait(3_600));
        bank.wait(30);
        assert_eq!((bank.code(&second), bank.books().debited), ("94".into(), 1_000));
    }
}

#[test]
fn an_archive_tells_a_forgotten_payment_from_another_with_its_trace_number() {
    let first = Wire::new(200, 1, 1_000).with(37, "700512345678");
    for (second, total) in [(first.clone().of(2_500), 3_500), (first.clone().with(37, "700512345679"), 2_000)]
    {
        let bank = &mut Bank::new();
        bank.has_archive = true;
        bank.ask(&first);
        let repeat = repeat_at(&second, bank.forget());
        assert_eq!((bank.code(&repeat), bank.books().debited), ("00".into(), total));
    }
}

#[test]
fn a_forgotten_original_that_comes_after_its_repeat_is_refused() {
    for ((original, once), is_forgotten) in payments().iter().flat_map(|it| [(it, false), (it, true)]) {
        let bank = &mut Bank::new();
        bank.has_archive = true;
        let repeat = repeat_at(original, bank.forget());
        assert_eq!(bank.code(&repeat), "00");
        if is_forgotten {
            bank.forget();
        }
        assert_eq!([bank.code(original), bank.code(&original.quoted_by(420, 2))], ["12"; 2]);
        assert_eq!(bank.books(), *once);
    }
}

#[test]
fn copies_are_refused_once_the_index_of_names_has_passed_them() {
    for (is_repeat_first, code) in [(false, "91"), (true, "12")] {
        let (bank, payment) = (&mut Bank::new(), Wire::new(200, 1, 1_000));
        let repeat = repeat_at(&payment, bank.wait(1_000));
        let [first, second] = if is_repeat_first { [repeat, payment] } else { [payment, repeat] };
        bank.ask(&first);
        let later = bank.wait(10);
        (2..300).for_each(|trace| assert_eq!(bank.code(&Wire::new(200, trace, 1).at(later)), "00"));
        assert_eq!(bank.code(&second), code);
        bank.restart();
        assert_eq!(bank.code(&second), code);
    }
}
