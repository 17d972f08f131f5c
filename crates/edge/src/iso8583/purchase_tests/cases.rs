//! Purchases whose right ending depends on more than which messages arrived.

use ledger::Rules;
use types::Instruction;

use super::bank::{Bank, Books, Wire, text};
use super::every_order::sequences;

pub fn codes<const N: usize>(bank: &mut Bank, messages: [&Wire; N]) -> [String; N] {
    messages.map(|wire| bank.code(wire))
}

pub fn books(debited: i64, held: u64) -> Books {
    Books { debited, held, pending: 0 }
}

#[test]
fn a_partial_reversal_that_leaves_out_the_fee_does_not_give_it_back() {
    let cash = Wire::new(200, 1, 5_000).with(28, "D00000200");
    let first = cash.quoted_by(420, 2).leaving(3_000);
    // A second one may name the first amount, or what the first reversal left.
    for second in [5_000, 3_000].map(|amount| cash.quoted_by(420, 3).of(amount).leaving(2_000)) {
        let all = [&cash, &first, &second];
        for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
            let bank = &mut Bank::new();
            codes(bank, order.map(|index| all[index]));
            assert_eq!(bank.books(), books(2_200, 0), "{order:?}");
            assert_eq!(bank.code(&cash.quoted_by(420, 4)), "00");
            assert_eq!(bank.books(), books(0, 0));
        }
    }
}

#[test]
fn a_hold_knows_its_advice_after_a_restart_and_when_all_names_are_forgotten() {
    let (bank, stay) = (&mut Bank::new(), Wire::new(100, 1, 3_000));
    let advice = stay.quoted_by(120, 2);
    assert_eq!(codes(bank, [&stay, &advice]), ["00"; 2]);
    let later = bank.forget();
    bank.restart();
    assert_eq!(bank.code(&stay.quoted_by(120, 3).of(2_000).at(later)), "00");
    assert_eq!(bank.books(), books(0, 5_000));
    assert_eq!(bank.code(&advice.quoted_by(220, 4).of(4_000).at(later)), "00");
    assert_eq!(bank.books(), books(4_000, 0));
}

#[test]
fn an_increment_for_as_much_as_its_hold_is_known_by_its_request() {
    for (code, held) in [("00", 12_000), ("91", 6_000)] {
        let (bank, stay) = (&mut Bank::new(), Wire::new(100, 1, 6_000));
        let increment = stay.quoted_by(100, 2);
        assert_eq!(
            codes(bank, [&stay, &increment, &increment.again(120).with(39, code)]),
            ["00", "51", "00"]
        );
        assert_eq!(bank.books(), books(0, held));
    }
}

#[test]
fn an_advice_may_quote_its_increment() {
    for (amount, code, held) in [(8_000, "00", 11_000), (2_000, "00", 5_000), (2_000, "91", 3_000)] {
        let (bank, stay) = (&mut Bank::new(), Wire::new(100, 1, 3_000));
        let increment = stay.quoted_by(100, 2).of(amount);
        codes(bank, [&stay, &increment]);
        assert_eq!(bank.code(&increment.quoted_by(120, 3).with(39, code)), "00");
        assert_eq!(bank.books(), books(0, held));
    }
}

#[test]
fn an_advice_without_field_90_waits_for_the_hold_of_its_increment() {
    let (bank, stay) = (&mut Bank::new(), Wire::new(100, 1, 3_000));
    let (increment, advice) = (stay.quoted_by(100, 2).of(2_000), Wire::new(120, 2, 2_000));
    assert_eq!(codes(bank, [&increment, &advice, &stay, &advice]), ["25", "91", "00", "00"]);
    assert_eq!(bank.books(), books(0, 5_000));
}

#[test]
fn an_advice_for_which_there_is_no_room_is_not_acknowledged() {
    let bank = &mut Bank::new();
    (1..=100).for_each(|trace| assert_eq!(bank.code(&Wire::new(100, trace, 1)), "00"));
    let request = Wire::new(100, 101, 9_000);
    assert_eq!(
        codes(bank, [&request.again(120), &Wire::new(100, 102, 9_000).quoted_by(120, 103)]),
        ["65"; 2]
    );
}

#[test]
fn the_reversal_of_a_forgotten_increment_is_refused() {
    let (bank, stay) = (&mut Bank::new(), Wire::new(100, 1, 3_000));
    let increment = stay.quoted_by(100, 2).of(2_000);
    assert_eq!(codes(bank, [&stay, &increment]), ["00"; 2]);
    let later = bank.forget();
    assert_eq!(
        codes(bank, [&increment.quoted_by(420, 3).at(later), &stay.quoted_by(420, 4).at(later)]),
        ["12", "00"]
    );
}

#[test]
fn a_partial_reversal_keeps_its_first_answer_if_its_hold_comes_between_its_steps() {
    let (bank, stay) = (&mut Bank::new(), Wire::new(100, 1, 3_000));
    let reversal = stay.quoted_by(420, 2).leaving(2_000);
    bank.requests_left = 1;
    assert_eq!(bank.code(&reversal), "68");
    bank.requests_left = usize::MAX;
    assert_eq!(codes(bank, [&stay, &reversal]), ["00", "25"]);
    assert_eq!(bank.books(), books(0, 2_000));
}

#[test]
fn no_part_of_a_message_is_ignored() {
    let (bank, hold) = (&mut Bank::new(), Wire::new(100, 1, 4_000));
    assert_eq!(codes(bank, [&hold, &hold.again(120).of(0).with(39, "91")]), ["00"; 2]);
    assert_eq!(bank.code(&Wire::new(220, 2, 700).with(39, "Y1")), "00");
    assert_eq!(bank.books(), books(700, 0));
    let inquiry = Wire::new(200, 3, 0).with(3, "310000").with(28, "D00000150");
    let verification = Wire::new(100, 4, 0).with(8, "00000150");
    let [odd, cash_back] = ["Q7", "87"].map(|code| Wire::new(220, 5, 700).with(39, code));
    assert_eq!(codes(bank, [&inquiry, &verification, &odd, &cash_back]), ["12"; 4]);
}

#[test]
fn a_balance_has_its_accounts_currency_and_is_kept_from_a_blocked_card() {
    let bank = &mut Bank::new();
    let in_yen = Wire::new(200, 1, 2_000).with(49, "392").with(51, "978").with(6, "000000001250");
    let too_much = Wire::new(200, 7, 20_000);
    let responses = [&in_yen, &too_much].map(|wire| bank.ask(wire));
    assert_eq!(text(&bank.ask(&in_yen.quoted_by(420, 2)), 54), "0002978C000000010000");
    bank.block_card();
    assert_eq!([&in_yen, &too_much].map(|wire| bank.ask(wire)), responses);
    let unseen = Wire::new(100, 3, 1);
    for probe in
        [unseen.quoted_by(100, 4), unseen.quoted_by(420, 5), unseen, Wire::new(100, 6, 1).with(3, "200000")]
    {
        assert_eq!(text(&bank.ask(&probe), 54), "");
    }
}

#[test]
fn a_refund_leaves_the_hold_of_the_purchase_that_it_quotes() {
    let (bank, shoes) = (&mut Bank::new(), Wire::new(100, 1, 3_000));
    let refund = |message_type, trace| shoes.quoted_by(message_type, trace).with(3, "200000");
    assert_eq!(codes(bank, [&shoes, &refund(120, 2).with(39, "91"), &refund(220, 3)]), ["00"; 3]);
    assert_eq!(bank.books(), books(-3_000, 3_000));
}

#[test]
fn a_trace_number_may_be_used_again_for_a_new_payment() {
    let (bank, payment) = (&mut Bank::new(), Wire::new(200, 1, 1_000));
    let next = payment.clone().at(20);
    assert_eq!(codes(bank, [&payment, &payment.again(201).at(9), &next, &next.again(201).at(30)]), ["00"; 4]);
    assert_eq!(bank.books(), books(2_000, 0));
    assert_eq!(bank.code(&payment.again(201).at(35).quoted_by(420, 2)), "00");
    assert_eq!(bank.books(), books(1_000, 0));
}

#[test]
fn a_debit_that_the_network_raised_is_taken_off_the_daily_cap_when_it_is_reversed() {
    let (bank, request) = (&mut Bank::new(), Wire::new(200, 1, 5_000).with(60, "PARTIAL"));
    bank.instruct(Instruction::SetDailyCap { cap: Some(3_000), day_starts: 0 });
    assert_eq!(codes(bank, [&Wire::new(200, 2, 1_000), &request, &request.again(220)]), ["00", "10", "00"]);
    assert_eq!(bank.code(&request.quoted_by(420, 3)), "00");
    assert_eq!(bank.statement().1.spent_today, 1_000);
}

#[test]
fn a_repeat_is_not_taken_for_another_payment_with_its_trace_number() {
    for message_type in [100, 120, 200, 220] {
        let first = Wire::new(message_type, 1, 1_000).with(37, "700512345678");
        let others = [(first.clone().of(2_500), 2_500), (first.clone().with(37, "700512345679"), 1_000)];
        // The amount under an 0120's name may be its increment's, so only the retrieval number tells two of those apart.
        for (second, amount) in others.into_iter().skip((message_type == 120).into()) {
            let second = second.at(20);
            let repeat = |wire: &Wire, second| wire.again(message_type + 1).at(second);
            let all = [first.clone(), repeat(&first, 25), second.clone(), repeat(&second, 30)];
            // An original that is left out was lost.
            for order in
                [&[0, 3][..], &[0, 1, 3, 2], &[0, 3, 1, 2], &[3, 0, 1, 2], &[1, 3, 2, 0], &[2, 1, 0, 3]]
            {
                let bank = &mut Bank::new();
                for &index in order {
                    assert_eq!(bank.code(&all[index]), "00", "{message_type} {order:?}");
                    if index == order[0] {
                        bank.restart();
                    }
                }
                let cost = |total| if message_type < 200 { books(0, total) } else { books(total as i64, 0) };
                assert_eq!(bank.books(), cost(1_000 + amount), "{message_type} {order:?}");
                assert_eq!(bank.code(&all[3].quoted_by(420, 2).at(31)), "00");
                assert_eq!(bank.books(), cost(1_000), "{message_type} {order:?}");
            }
        }
    }
}

#[test]
fn a_reversal_with_a_retrieval_number_of_its_own_finds_a_payment_under_any_of_its_times() {
    let payment = Wire::new(200, 1, 1_000).with(37, "700512345678");
    let repeat = payment.again(201).at(9);
    for (arrived, quoted) in [(&payment, &repeat), (&repeat, &payment)] {
        let bank = &mut Bank::new();
        assert_eq!(codes(bank, [arrived, &quoted.quoted_by(420, 2).with(37, "700512345679")]), ["00"; 2]);
        assert_eq!(bank.books(), books(0, 0));
    }
}

#[test]
fn an_advice_that_an_earlier_release_posted_is_found_by_its_repeat_and_its_reversals() {
    let request = Wire::new(200, 1, 12_000);
    let advice = request.again(220);
    let undoings = [request.quoted_by(420, 3), advice.quoted_by(420, 3), advice.clone().with(39, "91")];
    for (undoing, is_late) in undoings.iter().flat_map(|it| [(it, false), (it, true)]) {
        let bank = &mut Bank::new();
        assert_eq!(bank.code(&request), "51");
        bank.post_as_earlier_releases_did(&advice, 12_000);
        if is_late {
            bank.has_archive = true;
            bank.forget();
        }
        assert_eq!(bank.code(&advice.again(221)), "00");
        assert_eq!(bank.books(), books(12_000, 0));
        assert_eq!(bank.code(&advice.quoted_by(420, 2).leaving(3_000)), "00");
        assert_eq!(bank.books(), books(3_000, 0));
        assert_eq!(codes(bank, [undoing, undoing, &advice]), ["00"; 3]);
        assert_eq!(bank.books(), books(0, 0));
    }
}

#[test]
fn advices_are_matched_to_what_an_earlier_release_decided() {
    let stay = Wire::new(100, 1, 4_000);
    let increment = stay.quoted_by(100, 2).of(8_000);
    for advice in [stay.again(120), stay.quoted_by(120, 4)] {
        let bank = &mut Bank::new();
        bank.follow(Rules::Second);
        assert_eq!(
            codes(bank, [&stay, &stay.quoted_by(420, 3).leaving(3_500), &increment]),
            ["00", "00", "51"]
        );
        bank.follow(Rules::LATEST);
        assert_eq!(bank.code(&advice), "00");
        assert_eq!(bank.books(), books(0, 3_500));
        assert_eq!(codes(bank, [&Wire::new(120, 2, 8_000), &increment.again(120)]), ["12", "00"]);
        assert_eq!(bank.books(), books(0, 11_500));
        assert_eq!(bank.code(&increment.quoted_by(420, 5)), "00");
        assert_eq!(bank.books(), books(0, 3_500));
    }
}

#[test]
fn an_advice_with_a_name_of_its_own_is_one_advice_under_all_its_times() {
    let advice = Wire::new(100, 1, 4_000).quoted_by(120, 2);
    let repeat = advice.again(121).at(9);
    for (first, second, requests) in (1..4).flat_map(|n| [(&advice, &repeat, n), (&repeat, &advice, n)]) {
        for quoted in [&advice, &repeat] {
            let bank = &mut Bank::new();
            bank.requests_left = requests;
            bank.ask(first);
            bank.requests_left = usize::MAX;
            assert_eq!(bank.code(second), "00");
            assert_eq!(bank.books(), books(0, 4_000), "after {requests}");
            let later = bank.forget();
            assert_eq!(bank.code(&quoted.quoted_by(220, 3).at(later)), "00");
            assert_eq!(bank.books(), books(4_000, 0), "after {requests}");
        }
    }
}

#[test]
fn an_archive_finds_an_increment_through_the_advice_that_quotes_it() {
    let stay = Wire::new(100, 1, 3_000);
    let (mut bank, increment) = (Bank::new(), stay.quoted_by(100, 2).of(2_000));
    let advice = increment.quoted_by(120, 3);
    [&stay, &increment, &advice].into_iter().for_each(|wire| _ = bank.ask(wire));
    bank.has_archive = true;
    bank.forget();
    bank.ask(&advice.quoted_by(420, 4));
    assert_eq!(bank.books().held, 3_000);
}

#[test]
fn the_advice_of_an_increment_with_which_an_earlier_release_placed_the_hold_is_held_once() {
    let (bank, stay) = (&mut Bank::new(), Wire::new(100, 1, 3_000));
    let increment = stay.quoted_by(100, 2).of(2_000);
    bank.follow(Rules::Second);
    assert_eq!(bank.code(&increment), "25");
    bank.stand_in_as_earlier_releases_did(&stay, 2_000);
    bank.follow(Rules::LATEST);
    assert_eq!((bank.code(&increment.again(121)), bank.books()), ("00".into(), books(0, 2_000)));
    assert_eq!((bank.code(&stay.again(120)), bank.books()), ("00".into(), books(0, 5_000)));
}

#[test]
fn a_hold_is_placed_by_its_advice_after_its_increment_has_come_first_and_been_reversed() {
    let stay = Wire::new(100, 1, 3_000);
    let (advice, increment) = (stay.again(120), stay.quoted_by(120, 2).of(2_000));
    let reversal = increment.quoted_by(420, 3);
    for first in [[&increment, &reversal], [&reversal, &increment]] {
        let bank = &mut Bank::new();
        codes(bank, first);
        assert_eq!(codes(bank, [&advice, &advice, &increment]), ["00"; 3]);
        assert_eq!(bank.books(), books(0, 3_000));
        assert_eq!(bank.code(&stay.quoted_by(420, 4)), "00");
        assert_eq!(bank.books(), books(0, 0));
    }
}

#[test]
fn a_completion_finds_its_hold_by_the_latest_increment_when_all_names_are_forgotten() {
    let stay = Wire::new(100, 1, 3_000);
    for increment in [100, 120].map(|message_type| stay.quoted_by(message_type, 2).of(2_000)) {
        let bank = &mut Bank::new();
        assert_eq!(codes(bank, [&stay, &increment]), ["00"; 2]);
        let later = bank.forget();
        bank.restart();
        assert_eq!(bank.code(&increment.quoted_by(220, 3).of(900).with(60, "PARTIAL").at(later)), "00");
        assert_eq!(bank.books(), books(900, 4_100));
        assert_eq!(bank.code(&increment.quoted_by(220, 4).of(4_000).at(later)), "00");
        assert_eq!(bank.books(), books(4_900, 0));
    }
}

#[test]
fn a_partial_reversal_does_not_count_an_increment_that_was_sent_after_it() {
    let stay = Wire::new(100, 1, 3_000);
    for message_type in [100, 120] {
        let (bank, reversal) = (&mut Bank::new(), stay.quoted_by(420, 3).of(5_000).leaving(2_500).at(5));
        let [later, counted] =
            [(4, 6), (2, 4)].map(|(trace, second)| stay.quoted_by(message_type, trace).of(2_000).at(second));
        assert_eq!(codes(bank, [&stay, &reversal, &later]), ["00"; 3]);
        bank.restart();
        assert_eq!(bank.books(), books(0, 4_500));
        assert_eq!((bank.code(&counted), bank.books()), ("00".into(), books(0, 4_500)));
    }
}

#[test]
fn a_partial_reversal_counts_all_the_increments_that_it_overtakes() {
    let stay = Wire::new(100, 1, 3_000);
    for (total, types) in [2_500, 3_500, 4_800]
        .into_iter()
        .flat_map(|it| [[100, 100, 100], [100, 120, 100]].map(|types| (it, types)))
    {
        let increments = [(0, 500), (1, 700), (2, 800)]
            .map(|(it, amount)| stay.quoted_by(types[it], 2 + it as u32).of(amount));
        let reversals = [(5, total), (6, total - 200)]
            .map(|(trace, it)| stay.quoted_by(420, trace).of(5_000).leaving(it));
        let (bank, all) = (&mut Bank::new(), [&increments[..], &reversals].concat());
        for order in sequences(all.len(), 1).into_iter().filter(|it| it.len() == all.len()) {
            bank.open_next_card();
            bank.ask(&stay);
            order.iter().for_each(|&it| assert_eq!(bank.code(&all[it]), "00"));
            assert_eq!(bank.books(), books(0, total - 200), "{types:?} {order:?}");
        }
    }
}

#[test]
fn increments_are_held_in_full_unless_they_come_to_what_a_partial_reversal_has_counted() {
    let (bank, stay) = (&mut Bank::new(), Wire::new(100, 1, 3_000));
    let [first, second, last] =
        [(2, 500), (3, 700), (4, 800)].map(|(trace, it)| stay.quoted_by(100, trace).of(it));
    let (reversal, later) =
        (stay.quoted_by(420, 5).of(5_000).leaving(2_500), stay.quoted_by(100, 6).of(100).at(1));
    assert_eq!(codes(bank, [&stay, &reversal, &first, &second, &later]), ["00"; 5]);
    bank.restart();
    assert_eq!(bank.books(), books(0, 3_800));
    assert_eq!((bank.code(&last), bank.books()), ("00".into(), books(0, 2_600)));
}

#[test]
fn an_advice_that_quotes_a_lost_request_and_is_refused_has_no_effect() {
    for processing_code in ["000000", "200000"] {
        let (bank, lost) = (&mut Bank::new(), Wire::new(100, 1, 1_000).with(3, processing_code));
        assert_eq!((bank.code(&lost.quoted_by(120, 2).at(90)), bank.books()), ("12".into(), books(0, 0)));
        assert_eq!(bank.code(&Wire::new(100, 3, 0)), "85");
        // It has the name of that verification.
        let (code, effect) = (bank.code(&lost.quoted_by(120, 3)), bank.books());
        let expected = if processing_code == "000000" { ("00", 1_000) } else { ("94", 0) };
        assert_eq!((code.as_str(), effect.held + effect.pending), expected);
    }
}
