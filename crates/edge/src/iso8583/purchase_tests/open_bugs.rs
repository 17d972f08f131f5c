//! Each of these is expected to fail. Its file in journal/bugs/ says why.

use super::bank::{Bank, Books, Wire};

fn ends_with(messages: &[&Wire], debited: i64, held: u64) {
    let mut bank = Bank::new();
    messages.iter().for_each(|wire| _ = bank.ask(wire));
    assert_eq!(bank.books(), Books { debited, held, pending: 0 }, "the books are wrong");
}

fn stay() -> Wire {
    Wire::new(100, 1, 3_000)
}

#[test]
#[should_panic = "the books are wrong"]
fn the_advice_of_a_lost_increment_for_as_much_as_its_hold_is_held() {
    ends_with(&[&stay(), &stay().quoted_by(120, 2)], 0, 6_000);
}

#[test]
#[should_panic = "the books are wrong"]
fn the_advice_of_a_lost_increment_that_quotes_nothing_ends_with_its_hold() {
    ends_with(&[&stay(), &Wire::new(120, 2, 2_000), &stay().quoted_by(220, 3).of(5_000)], 5_000, 0);
}

#[test]
#[should_panic = "the books are wrong"]
fn a_completion_that_quotes_nothing_ends_its_hold() {
    ends_with(&[&stay(), &Wire::new(220, 2, 3_000)], 3_000, 0);
}

#[test]
#[should_panic = "the books are wrong"]
fn an_account_without_a_currency_does_not_add_yen_to_euros() {
    let mut bank = Bank::new();
    bank.open_next_card_in(None);
    bank.ask(&Wire::new(200, 1, 1_000));
    bank.ask(&Wire::new(200, 2, 2_000).with(49, "392"));
    assert!(bank.books().debited <= 2_000, "the books are wrong");
}

#[test]
#[should_panic = "the books are wrong"]
fn a_repeat_with_a_new_time_that_is_held_up_is_known_where_neither_its_name_nor_an_archive_is_kept() {
    let (mut bank, payment) = (Bank::new(), Wire::new(200, 1, 1_000));
    bank.ask(&payment);
    let repeat = payment.again(201).at(bank.forget_names());
    bank.wait(15);
    bank.ask(&repeat);
    assert_eq!(bank.books().debited, 1_000, "the books are wrong");
}

#[test]
#[should_panic = "the books are wrong"]
fn a_completion_that_quotes_a_lost_increment_ends_its_hold() {
    ends_with(&[&stay(), &stay().quoted_by(100, 2).quoted_by(220, 3).of(5_000)], 5_000, 0);
}

#[test]
#[should_panic = "the books are wrong"]
fn an_advice_of_a_hold_may_have_another_amount_and_a_name_of_its_own() {
    ends_with(&[&stay(), &stay().quoted_by(120, 2).of(2_900)], 0, 2_900);
}

#[test]
#[should_panic = "the books are wrong"]
fn a_completion_that_quotes_nothing_is_known_without_an_archive_after_its_rows_name_is_dropped() {
    let (mut bank, stay) = (Bank::new(), stay().with(37, "700512345678"));
    bank.ask(&stay);
    bank.clear(&stay, 3_000);
    let later = bank.drop_names_of_rows();
    bank.ask(&Wire::new(220, 2, 3_000).with(37, "700512345678").at(later));
    assert_eq!(bank.books().debited, 3_000, "the books are wrong");
}

#[test]
#[should_panic = "the books are wrong"]
fn the_repeat_of_a_lost_sale_is_not_approved_as_an_earlier_one_with_its_trace_number() {
    let (mut bank, sale) = (Bank::new(), Wire::new(200, 1, 1_000));
    bank.ask(&sale);
    let repeat = sale.again(201).at(bank.wait(60));
    let approved = if bank.code(&repeat) == "00" { 2_000 } else { 1_000 };
    assert_eq!(bank.books().debited, approved, "the books are wrong");
}

#[test]
#[should_panic = "the books are wrong"]
fn the_reversal_of_a_lost_sale_leaves_the_repeat_of_another_with_its_trace_number() {
    let (mut bank, lost) = (Bank::new(), Wire::new(200, 1, 1_000));
    let repeat = lost.again(201).of(2_000).at(bank.wait(60));
    bank.ask(&repeat);
    bank.ask(&lost.quoted_by(420, 2));
    assert_eq!(bank.books().debited, 2_000, "the books are wrong");
}

#[test]
#[should_panic = "the books are wrong"]
fn the_repeated_advice_of_a_lost_refund_is_not_taken_for_an_earlier_refund_with_its_trace_number() {
    let (mut bank, refund) = (Bank::new(), Wire::new(220, 1, 1_000).with(3, "200000"));
    bank.ask(&refund);
    let lost = refund.of(2_000).at(bank.wait(60));
    bank.ask(&lost.again(221));
    bank.ask(&lost.quoted_by(420, 2));
    assert_eq!(bank.books().debited, -1_000, "the books are wrong");
}

#[test]
#[should_panic = "the books are wrong"]
fn an_offline_sale_leaves_the_hold_of_another_purchase_with_its_retrieval_number() {
    let [stay, sale] = [stay(), Wire::new(220, 2, 3_000)].map(|it| it.with(37, "700512345678"));
    ends_with(&[&stay, &sale], 3_000, 3_000);
}

#[test]
#[should_panic = "the books are wrong"]
fn a_repeat_with_a_new_time_that_is_held_up_is_known_without_an_archive_after_its_rows_name_is_dropped() {
    let (mut bank, lost) = (Bank::new(), Wire::new(220, 1, 1_000));
    bank.clear_sale(&lost, 1_000);
    let later = bank.drop_names_of_rows();
    bank.wait(15);
    bank.ask(&lost.again(221).at(later));
    assert_eq!(bank.books().debited, 1_000, "the books are wrong");
}

#[test]
#[should_panic = "the books are wrong"]
fn a_debit_that_quotes_nothing_ends_the_hold_with_its_retrieval_number() {
    let [stay, debit] = [stay(), Wire::new(200, 2, 3_000)].map(|it| it.with(37, "700512345678"));
    ends_with(&[&stay, &debit], 3_000, 0);
}

#[test]
#[should_panic = "the books are wrong"]
fn a_hold_is_not_placed_after_a_completion_of_its_own_second_that_quotes_nothing() {
    let [stay, completion] = [stay(), Wire::new(220, 2, 3_000)].map(|it| it.with(37, "700512345678"));
    ends_with(&[&completion, &stay], 3_000, 0);
}

#[test]
#[should_panic = "the books are wrong"]
fn the_repeat_of_a_lost_advice_is_not_taken_for_that_of_an_earlier_hold_with_its_trace_number() {
    let mut bank = Bank::new();
    bank.ask(&stay());
    let repeat = stay().again(121).of(2_000).at(bank.wait(60));
    let held = if bank.code(&repeat) == "00" { 5_000 } else { 3_000 };
    assert_eq!(bank.books().held, held, "the books are wrong");
}

#[test]
#[should_panic = "the books are wrong"]
fn the_repeat_of_a_lost_refund_is_not_credited_after_its_advice_of_another_amount() {
    let (mut bank, lost) = (Bank::new(), Wire::new(200, 1, 300).with(3, "200000").with(37, "700512345678"));
    assert_eq!((bank.code(&lost.again(220).of(250)), bank.books().debited), ("00".into(), -250));
    let repeat = lost.again(201).at(bank.wait(15));
    bank.ask(&repeat);
    assert_eq!(bank.books().debited, -250, "the books are wrong");
}
