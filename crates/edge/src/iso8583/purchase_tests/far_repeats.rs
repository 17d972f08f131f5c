//! Repeats whose new time is far from their original's, or whose original the ledger has forgotten.

use ledger::Rules;

use super::bank::{Bank, Books, Wire, text};
use super::every_order::sequences;

const DAY: u64 = 86_400;

/// A message of each type that moves money, and what one of it comes to.
fn payments() -> [(Wire, Books); 5] {
    let (of, none) =
        (|message_type| Wire::new(message_type, 1, 1_000).with(37, "700512345678"), Books::default());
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
        assert_eq!((bank.code(original), bank.books()), ("12".into(), *once));
        assert_eq!((bank.code(&original.quoted_by(420, 2)), bank.books()), ("00".into(), Books::default()));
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

#[test]
fn a_repeat_is_refused_over_a_day_after_its_original_is_forgotten() {
    for ((original, once), days) in payments().iter().flat_map(|it| [(it, 1), (it, 180)]) {
        let bank = &mut Bank::new();
        bank.ask(original);
        bank.forget();
        bank.restart();
        let repeat = repeat_at(original, bank.wait(days * DAY));
        assert_eq!(bank.code(&repeat), "91");
        bank.forget_names();
        let repeat = repeat_at(original, bank.wait(DAY));
        assert_eq!(bank.code(&repeat), "91");
        bank.has_archive = true;
        let held = if days == 1 { once.held } else { 0 };
        assert_eq!((bank.code(&repeat), bank.books()), ("94".into(), Books { held, ..*once }));
    }
}

#[test]
fn an_original_is_refused_if_its_repeat_of_over_a_day_later_has_overtaken_it() {
    for ((original, once), is_forgotten) in payments().iter().flat_map(|it| [(it, false), (it, true)]) {
        let bank = &mut Bank::new();
        bank.has_archive = true;
        let repeat = repeat_at(original, bank.wait(2 * DAY));
        assert_eq!(bank.code(&repeat), "00");
        if is_forgotten {
            bank.forget();
        }
        let code = bank.code(original);
        assert!(["12", "91"].contains(&&*code), "{original:?} got {code}");
        assert_eq!(bank.books(), *once);
    }
}

#[test]
fn a_repeat_with_a_new_time_that_is_held_up_is_refused_without_an_archive() {
    for ((original, once), is_late) in payments().iter().flat_map(|it| [(it, false), (it, true)]) {
        let bank = &mut Bank::new();
        if is_late {
            bank.forget();
        }
        bank.has_archive = is_late;
        assert_eq!(bank.code(original), "00");
        bank.has_archive = false;
        let repeat = repeat_at(original, bank.forget());
        bank.wait(15);
        for replace_ledger in [Bank::restart, Bank::restore] {
            replace_ledger(bank);
            assert_eq!((bank.code(&repeat), bank.books()), ("91".into(), *once));
        }
    }
}

#[test]
fn a_repeat_whose_name_is_not_among_the_forgotten_waits_for_nothing() {
    for (original, once) in payments() {
        let bank = &mut Bank::new();
        bank.ask(&Wire::new(200, 2, 20_000));
        let repeat = repeat_at(&original, bank.forget());
        bank.restore();
        assert_eq!((bank.code(&repeat), bank.books()), ("00".into(), once));
    }
}

#[test]
fn a_repeat_that_keeps_its_time_needs_no_archive_where_names_are_lost_too() {
    for is_upgraded in [false, true] {
        let bank = &mut Bank::new();
        bank.follow(if is_upgraded { Rules::Fourth } else { Rules::LATEST });
        let later = if is_upgraded { bank.forget() } else { bank.forget_names() };
        bank.restore();
        bank.restart();
        let repeat = Wire::new(221, 1, 1_000).at(later);
        assert_eq!(bank.code(&repeat), "91");
        bank.wait(15);
        assert_eq!((bank.code(&repeat), bank.books().debited), ("00".into(), 1_000));
    }
}

#[test]
fn copies_without_a_retrieval_number_are_not_taken_for_one_payment_beyond_the_usual_span() {
    for (message_type, order) in
        [100, 120, 200, 220].into_iter().flat_map(|it| (0..3).map(move |order| (it, order)))
    {
        let (bank, earlier) = (&mut Bank::new(), Wire::new(message_type, 1, 1_000));
        let repeat = repeat_at(&earlier, 3_600);
        let [first, second] = if order == 0 { [&repeat, &earlier] } else { [&earlier, &repeat] };
        bank.wait(3_000);
        if order == 2 {
            bank.ask(first);
            bank.has_archive = true;
            bank.forget();
        } else {
            bank.wait(600);
            bank.ask(first);
        }
        let (once, code) = (bank.books(), bank.code(second));
        assert!(["94", "12"].contains(&&*code), "{message_type} got {code} in order {order}");
        assert_eq!(bank.books(), once);
        if order > 0 {
            bank.ask(&repeat.quoted_by(420, 2));
            assert_eq!(bank.books(), once, "its reversal is not the earlier payment's");
        }
    }
}

#[test]
fn the_repeat_of_a_sale_that_was_approved_in_part_is_declined_after_its_row() {
    let (bank, lost) = (&mut Bank::new(), Wire::new(200, 1, 4_000).with(60, "PARTIAL"));
    let repeat = repeat_at(&lost, bank.wait(7_200));
    bank.clear_sale(&lost, 2_500);
    assert_eq!((bank.code(&repeat), bank.books().debited), ("94".into(), 2_500));
}

#[test]
fn a_repeat_is_declined_after_its_row_if_it_is_late_or_a_partial_reversal_has_overtaken_it() {
    for (message_type, is_late) in [(200, false), (200, true), (220, false), (220, true)] {
        let (bank, lost) = (&mut Bank::new(), Wire::new(message_type, 1, 4_000));
        let repeat = repeat_at(&lost, bank.wait(7_200));
        bank.clear_sale(&lost, 4_000);
        if is_late {
            bank.has_archive = true;
            bank.forget();
        } else {
            bank.ask(&repeat.again(message_type).quoted_by(420, 2).leaving(3_000));
        }
        assert_eq!((bank.code(&repeat), bank.books().debited), ("94".into(), 4_000));
    }
}

/// Has the edge lose the cluster after the `repeat` has looked for its original.
fn send_only_its_search(bank: &mut Bank, repeat: &Wire) {
    bank.requests_left = 1;
    assert_eq!(bank.code(repeat), "91");
    bank.requests_left = usize::MAX;
}

#[test]
fn a_repeat_that_was_refused_does_not_block_its_other_copies() {
    for (message_type, is_original) in
        [100, 120, 200, 220].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (bank, lost) = (&mut Bank::new(), Wire::new(message_type, 1, 1_000));
        let refused = repeat_at(&lost, bank.wait(200));
        send_only_its_search(bank, &refused);
        let next = if is_original { lost } else { repeat_at(&lost, bank.wait(200)) };
        assert_eq!([bank.code(&next), bank.code(&refused)], ["00"; 2], "{next:?}");
        let Books { debited, held, .. } = bank.books();
        assert_eq!(debited + held as i64, 1_000);
    }
}

#[test]
fn a_late_original_is_not_carried_out_beside_a_repeat_that_is_yet_to_be() {
    for ((original, once), (gap, is_forgotten)) in
        payments().iter().flat_map(|it| [(it, (2 * DAY, false)), (it, (0, true))])
    {
        let bank = &mut Bank::new();
        bank.has_archive = true;
        let repeat = repeat_at(original, if is_forgotten { bank.forget() } else { bank.wait(gap) });
        send_only_its_search(bank, &repeat);
        bank.wait(130);
        bank.ask(original);
        assert_eq!((bank.code(&repeat), bank.books()), ("00".into(), *once), "{original:?}");
    }
}

#[test]
fn the_repeat_of_a_holds_reversal_or_of_a_verification_may_be_any_time_later() {
    let (bank, stay, check) = (&mut Bank::new(), Wire::new(100, 1, 1_000), Wire::new(100, 2, 0));
    assert_eq!([bank.code(&stay), bank.code(&check)], ["00", "85"]);
    let reversal = stay.quoted_by(420, 3).at(bank.wait(600));
    assert_eq!(bank.code(&reversal), "00");
    let later = bank.wait(600);
    assert_eq!(bank.code(&repeat_at(&check, later)), "85");
    assert!(["00", "25"].contains(&&*bank.code(&repeat_at(&reversal, later))));
    assert_eq!(bank.books(), Books::default());
}

#[test]
fn a_repeat_is_refused_if_its_name_is_among_the_forgotten_and_the_archive_may_have_begun_since() {
    for (original, once) in payments() {
        let bank = &mut Bank::new();
        bank.ask(&original);
        bank.forget();
        bank.begin_archive();
        let repeat = repeat_at(&original, bank.wait(2 * DAY));
        assert_eq!((bank.code(&repeat), bank.books()), ("91".into(), once));
    }
}

#[test]
fn a_repeat_with_a_new_time_is_refused_without_an_archive_after_its_row_is_forgotten() {
    for message_type in [200, 220] {
        let (bank, lost) = (&mut Bank::new(), Wire::new(message_type, 1, 1_000));
        bank.clear_sale(&lost, 1_000);
        let later = bank.wait(8 * DAY);
        assert_eq!((bank.code(&repeat_at(&lost, later)), bank.books().debited), ("91".into(), 1_000));
        let keeping_its_time = repeat_at(&Wire::new(message_type, 2, 500), later);
        bank.wait(15);
        assert_eq!((bank.code(&keeping_its_time), bank.books().debited), ("00".into(), 1_500));
    }
}

#[test]
fn the_log_of_an_earlier_backup_has_no_valid_request_with_the_flag_of_a_repeat() {
    let bank = &mut Bank::new();
    bank.follow(Rules::Fourth);
    assert_eq!((bank.code(&Wire::new(221, 1, 1_000)), bank.books()), ("12".into(), Books::default()));
}

#[test]
fn an_0121_of_another_amount_is_not_approved_as_an_earlier_advice_with_its_trace_number() {
    let (stay, advice) = (Wire::new(100, 9, 5_000), Wire::new(120, 1, 3_000));
    let [of_increment, of_hold] = [3_000, 5_000].map(|amount| stay.quoted_by(120, 1).of(amount));
    let histories = [
        vec![advice.clone()],
        vec![advice.again(100), advice.clone()],
        vec![advice.clone(), advice.quoted_by(220, 2)],
        vec![stay.clone(), of_increment],
        vec![stay.clone(), of_hold],
    ];
    for (history, gap) in histories.iter().flat_map(|it| [(it, 60), (it, 3_600)]) {
        for is_quoting in [false, true] {
            let bank = &mut Bank::new();
            history.iter().for_each(|wire| _ = bank.ask(&wire.clone().with(37, "700512345678")));
            let repeat = if is_quoting { stay.quoted_by(121, 1) } else { advice.again(121) };
            let repeat = repeat.of(2_000).with(37, "700512345678").at(bank.wait(gap));
            // The hold that it quotes is placed first, if that is missing. Only an advice that has held nothing is refused.
            let placed = if is_quoting && !history[0].has_name_of(&stay) { 2_000 } else { 0 };
            let before = bank.books();
            let expected = Books { held: before.held + placed, ..before };
            let code = if placed > 0 { "00" } else { "94" };
            assert_eq!((bank.code(&repeat), bank.books()), (code.into(), expected), "{history:?} {repeat:?}");
        }
    }
}

#[test]
fn every_repeat_with_a_new_time_is_refused_without_an_archive_after_its_row_is_forgotten() {
    for (message_type, gap) in [200, 220].into_iter().flat_map(|it| [(it, 3), (it, 15), (it, 3_600)]) {
        let (bank, lost) = (&mut Bank::new(), Wire::new(message_type, 1, 1_000));
        bank.clear_sale(&lost, 1_000);
        bank.wait(8 * DAY);
        for _ in 0..6 {
            let repeat = repeat_at(&lost, bank.wait(gap));
            assert_eq!((bank.code(&repeat), bank.books().debited), ("91".into(), 1_000), "{repeat:?}");
        }
    }
}

#[test]
fn a_late_reversal_of_a_lost_message_gives_back_its_repeat_and_no_later_payment_with_its_name() {
    for ((original, once), is_repeat) in payments().iter().flat_map(|it| [(it, true), (it, false)]) {
        let decline = original.again(original.message_type / 100 * 100 + 20).with(39, "05");
        let [reversal, repeated] = [420, 421].map(|it| original.quoted_by(it, 2));
        let of_repeat = repeat_at(original, 0).quoted_by(420, 2);
        for undoing in [reversal, repeated, of_repeat, decline] {
            let bank = &mut Bank::new();
            bank.has_archive = true;
            let later = bank.wait(3);
            bank.ask(&if is_repeat { repeat_at(original, later) } else { original.clone().at(later) });
            bank.forget();
            let (code, books) = if is_repeat { ("00", Books::default()) } else { ("12", *once) };
            for _ in 0..2 {
                assert_eq!((bank.code(&undoing), bank.books()), (code.into(), books), "{undoing:?}");
            }
        }
    }
}

#[test]
fn a_refund_is_credited_once_if_the_repeat_of_its_advice_has_another_amount_and_a_new_time() {
    let refund = Wire::new(200, 1, 1_000).with(3, "200000").with(37, "700512345678");
    let repeat = refund.again(221).of(900).at(3);
    for is_forgotten in [false, true] {
        for (first, second, debited) in [(&refund, &repeat, -1_000), (&repeat, &refund, -900)] {
            let bank = &mut Bank::new();
            bank.has_archive = true;
            bank.wait(3);
            bank.ask(first);
            if is_forgotten {
                bank.forget();
            }
            assert_ne!(bank.code(second), "00");
            assert_eq!(bank.books().debited, debited);
        }
    }
}

#[test]
fn a_late_reversal_does_not_give_back_a_repeat_with_another_amount_or_retrieval_number() {
    let (lost, [ours, theirs]) = (Wire::new(200, 1, 1_000), ["700512345678", "700512345679"]);
    let (reversal, repeat) = (lost.quoted_by(420, 2), repeat_at(&lost, 60));
    for (repeat, reversal, debited) in [
        (repeat.clone().of(2_000), reversal.clone(), 2_000),
        (repeat.clone().of(2_000), lost.again(220).with(39, "05"), 2_000),
        (repeat.clone().of(2_000).with(37, ours), reversal.clone().with(37, ours), 2_000),
        (repeat.clone().with(37, theirs), reversal.clone().with(37, ours), 1_000),
        (repeat.clone(), reversal.clone().of(0), 1_000),
        (repeat.with(37, ours), reversal.of(0).with(37, ours), 0),
    ] {
        let bank = &mut Bank::new();
        bank.has_archive = true;
        bank.wait(60);
        bank.ask(&repeat);
        bank.forget();
        let code = if debited == 0 { "00" } else { "12" };
        assert_eq!((bank.code(&reversal), bank.books().debited), (code.into(), debited), "{reversal:?}");
    }
}

#[test]
fn the_repeat_of_a_lost_refund_is_not_taken_for_an_earlier_one_of_another_amount() {
    let refund = Wire::new(200, 1, 1_000).with(3, "200000").with(37, "700512345678");
    for (gap, is_forgotten) in [(60, false), (3_600, false), (60, true), (3_600, true)] {
        let (bank, lost) = (&mut Bank::new(), refund.clone().of(2_000).at(gap));
        bank.has_archive = true;
        bank.ask(&refund);
        bank.wait(gap);
        if is_forgotten {
            bank.forget();
        }
        assert_eq!((bank.code(&lost.again(201)), bank.books().debited), ("00".into(), -3_000));
        assert_eq!((bank.code(&lost.quoted_by(420, 2)), bank.books().debited), ("00".into(), -1_000));
    }
}

#[test]
fn partial_reversals_leave_the_same_whichever_of_them_are_settled_with_an_archive() {
    let sale = Wire::new(200, 1, 5_000);
    let part = |trace, replaced, leaving| sale.quoted_by(420, trace).of(replaced).leaving(leaving);
    let with_fee = sale.clone().with(28, "D00000200");
    for (messages, debited) in [
        ([sale.clone(), part(2, 5_000, 4_000), part(3, 4_000, 3_000), part(4, 3_000, 2_000)], 2_000),
        ([with_fee.clone(), part(2, 5_000, 4_000), part(3, 4_000, 3_000), part(4, 5_000, 2_000)], 2_200),
        (
            [with_fee.clone(), with_fee.again(220).of(6_000), part(2, 6_000, 4_000), part(3, 4_000, 3_000)],
            3_200,
        ),
    ] {
        let bank = &mut Bank::new();
        bank.has_archive = true;
        for order in sequences(4, 1).into_iter().filter(|it| it.len() == 4) {
            for in_time in 0..=4 {
                bank.open_next_card();
                order[..in_time].iter().for_each(|&it| _ = bank.ask(&messages[it]));
                bank.forget();
                order[in_time..].iter().for_each(|&it| _ = bank.ask(&messages[it]));
                assert_eq!(bank.books().debited, debited, "{order:?}, of which {in_time} came in time");
            }
        }
    }
}
