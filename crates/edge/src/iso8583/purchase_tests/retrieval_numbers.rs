//! Completions that name their holds only by field 37, and purchases that have one field 37 and nothing else in common.

use ledger::Rules;
use types::Outcome;

use super::bank::{Bank, Wire, text};
use super::cases::{books, codes};
use super::every_order::sequences;

#[test]
fn a_completion_ends_the_holds_that_have_its_retrieval_number() {
    let numbered = |wire: Wire| wire.with(37, "700512345678").with(42, "HOTEL          ");
    let (stay, advice) = (numbered(Wire::new(100, 1, 3_000)), numbered(Wire::new(120, 2, 2_000)));
    let others = [
        numbered(Wire::new(120, 5, 10)).with(37, "700512345679"),
        numbered(Wire::new(120, 6, 1)).with(42, "SHOP           "),
    ];
    for (completion, quotes_increment) in [
        (Wire::new(220, 3, 5_000), false),
        (stay.quoted_by(220, 3), false),
        (stay.quoted_by(100, 4).quoted_by(220, 3), true),
    ] {
        let (bank, completion) = (&mut Bank::new(), numbered(completion.of(5_000)));
        assert_eq!(codes(bank, [&stay, &advice, &others[0], &others[1]]), ["00"; 4]);
        // One that quotes a lost increment needs its hold's approval code.
        let completion =
            if quotes_increment { completion.with(38, text(&bank.ask(&stay), 38)) } else { completion };
        assert_eq!(bank.code(&numbered(Wire::new(220, 7, 100)).with(60, "PARTIAL")), "00");
        assert_eq!(bank.books(), books(100, 5_011));
        bank.restart();
        assert_eq!(codes(bank, [&completion, &completion.again(221)]), ["00"; 2]);
        assert_eq!(bank.books(), books(5_100, 11));
    }
}

#[test]
fn the_repeat_of_a_completion_leaves_a_later_hold_that_has_its_retrieval_number() {
    let (bank, sale) = (&mut Bank::new(), Wire::new(220, 1, 500).with(37, "700512345678"));
    bank.ask(&sale);
    let stay = Wire::new(100, 2, 3_000).with(37, "700512345678").at(bank.wait(20));
    assert_eq!(codes(bank, [&stay, &sale.again(221)]), ["00"; 2]);
    assert_eq!(bank.books(), books(500, 3_000));
}

#[test]
fn a_hold_is_not_placed_after_a_completion_that_has_its_retrieval_number() {
    let completions = [Wire::new(220, 2, 2_000).with(38, "123456"), Wire::new(220, 2, 3_000)];
    for ((message_type, code), completion) in [(100, "05"), (120, "00")]
        .into_iter()
        .flat_map(|it| completions.clone().map(|completion| (it, completion)))
    {
        let (bank, stay) = (&mut Bank::new(), Wire::new(message_type, 1, 3_000).with(37, "700512345678"));
        let completion = completion.with(37, "700512345678").at(bank.wait(30));
        bank.ask(&completion);
        let debited = bank.books().debited;
        bank.restart();
        assert_eq!(codes(bank, [&stay, &Wire::new(100, 3, 10).with(37, "700512345679")]), [code, "00"]);
        assert_eq!(bank.books(), books(debited, 10));
    }
}

#[test]
fn a_completion_that_quotes_nothing_is_declined_after_the_row_of_the_hold_with_its_retrieval_number() {
    for completion in [Wire::new(220, 2, 3_000), Wire::new(220, 2, 3_300).with(25, "06")] {
        let (bank, stay) = (&mut Bank::new(), Wire::new(100, 1, 3_000).with(37, "700512345678"));
        bank.ask(&stay);
        bank.clear(&stay, 3_000);
        bank.restart();
        let completion = completion.with(37, "700512345678");
        assert_eq!(codes(bank, [&completion, &Wire::new(220, 3, 10).with(37, "700512345679")]), ["94", "00"]);
        assert_eq!(bank.books(), books(3_010, 0));
    }
}

fn numbered(wire: Wire) -> Wire {
    wire.with(37, "700512345678")
}

#[test]
fn a_completion_that_was_authorized_ends_its_hold_whatever_its_amount() {
    for (message_type, amount, field) in [(100, 1_200, 38), (120, 1_200, 38), (100, 3_300, 25)] {
        let bank = &mut Bank::new();
        let response = bank.ask(&numbered(Wire::new(message_type, 1, 3_000)));
        let value = if field == 38 { text(&response, 38) } else { "06" };
        assert_eq!(bank.code(&numbered(Wire::new(220, 2, amount).with(field, value))), "00");
        assert_eq!(bank.books(), books(amount as i64, 0));
    }
}

#[test]
fn an_approval_code_tells_the_holds_with_one_retrieval_number_apart() {
    let [first, second, lost] =
        [1, 2, 3].map(|trace| numbered(Wire::new(100, trace, 1_000 * u64::from(trace))));
    let bank = &mut Bank::new();
    let response = bank.ask(&first);
    let others = [lost.quoted_by(220, 4), Wire::new(220, 5, 10)].map(|it| numbered(it).with(38, "A12345"));
    assert_eq!(codes(bank, [&others[0], &others[1], &second]), ["00"; 3]);
    bank.restart();
    assert_eq!(bank.books(), books(3_010, 3_000));
    assert_eq!(bank.code(&numbered(Wire::new(220, 6, 2_000)).with(38, text(&response, 38))), "00");
    assert_eq!(bank.books(), books(5_010, 2_000));
}

#[test]
fn purchases_with_one_retrieval_number_leave_each_other_alone_in_any_order() {
    let [open, completed] = [(100, 1), (120, 2)].map(|(it, trace)| Wire::new(it, trace, 1_000));
    let (sale, offline_sale) = (Wire::new(200, 3, 1_000), Wire::new(220, 4, 700));
    for completion in [completed.quoted_by(220, 5), completed.quoted_by(220, 5).with(38, "123456")] {
        let all =
            [open.clone(), completed.clone(), sale.clone(), offline_sale.clone(), completion].map(numbered);
        let bank = &mut Bank::new();
        for order in sequences(all.len(), 1).into_iter().filter(|it| it.len() == all.len()) {
            bank.open_next_card();
            order.iter().for_each(|&it| assert_eq!(bank.code(&all[it]), "00", "{order:?}"));
            assert_eq!(bank.books(), books(2_700, 1_000), "{order:?}");
        }
    }
}

#[test]
fn a_sale_and_its_advice_leave_the_hold_and_the_row_of_another_purchase_with_their_retrieval_number() {
    let [cleared, open, sale] =
        [(100, 1), (100, 2), (200, 3)].map(|(it, trace)| numbered(Wire::new(it, trace, 2_000)));
    let bank = &mut Bank::new();
    bank.ask(&cleared);
    bank.clear(&cleared, 2_000);
    let later = numbered(Wire::new(200, 4, 2_000));
    assert_eq!(codes(bank, [&sale, &open, &later, &later.again(220).with(38, "123456")]), ["00"; 4]);
    assert_eq!(bank.books(), books(6_000, 2_000));
}

#[test]
fn a_completion_whose_row_may_be_forgotten_is_left_to_an_archive() {
    let (stay, sale) = (numbered(Wire::new(100, 1, 3_000)), numbered(Wire::new(220, 2, 3_000)));
    for (has_archive, completion) in [(true, sale.clone()), (false, sale.with(38, "123456"))] {
        let bank = &mut Bank::new();
        bank.has_archive = has_archive;
        bank.ask(&stay);
        bank.clear(&stay, 3_000);
        let later = bank.wait(8 * 86_400);
        assert_eq!((bank.code(&completion.at(later)), bank.books()), ("94".into(), books(3_000, 0)));
    }
}

#[test]
fn a_completion_with_the_networks_own_approval_code_ends_the_hold_that_we_had_approved() {
    let stay = numbered(Wire::new(100, 1, 3_000));
    let completion = numbered(Wire::new(220, 3, 1_200)).with(38, "A12345");
    for advice in [stay.again(120), numbered(stay.quoted_by(120, 2))] {
        let bank = &mut Bank::new();
        assert_eq!(codes(bank, [&stay, &advice.with(38, "A12345")]), ["00"; 2]);
        bank.restart();
        assert_eq!((bank.code(&completion), bank.books()), ("00".into(), books(1_200, 0)));
    }
    let bank = &mut Bank::new();
    assert_eq!(codes(bank, [&stay, &completion.with(25, "06")]), ["00"; 2]);
    assert_eq!(bank.books(), books(1_200, 0));
}

#[test]
fn a_completion_with_an_approval_code_ends_a_hold_from_before_codes_were_kept() {
    let bank = &mut Bank::new();
    bank.follow(Rules::Fourth);
    let response = bank.ask(&numbered(Wire::new(100, 1, 3_000)));
    bank.restore();
    assert_eq!(bank.code(&numbered(Wire::new(220, 2, 1_200)).with(38, text(&response, 38))), "00");
    assert_eq!(bank.books(), books(1_200, 0));
}

#[test]
fn the_row_of_a_hold_is_looked_up_if_a_posting_with_its_retrieval_number_has_overtaken_it() {
    for (second, amount, outcome) in
        [(1, 3_000, Outcome::HOLD_ENDED), (2, 3_300, Outcome::HOLD_ENDED), (0, 3_000, Outcome::OK)]
    {
        let (bank, stay) = (&mut Bank::new(), numbered(Wire::new(100, 1, 3_000)).at(1));
        assert_eq!(codes(bank, [&numbered(Wire::new(220, 2, amount)).at(second), &stay]), ["00"; 2]);
        bank.restart();
        assert_eq!(bank.try_to_clear(&stay, amount), outcome);
    }
}

#[test]
fn the_row_of_a_hold_that_its_completion_has_overtaken_after_the_retry_window_must_be_looked_up() {
    let (mut bank, stay) = (Bank::new(), Wire::new(100, 1, 1_000));
    let night = stay.quoted_by(100, 2).of(200);
    bank.has_archive = true;
    bank.ask(&night);
    bank.forget();
    assert_eq!([night.quoted_by(220, 3).of(1_200), stay.clone()].map(|it| bank.code(&it)), ["00"; 2]);
    assert_eq!(bank.try_to_clear(&stay, 1_200), types::Outcome::HOLD_ENDED);
}
