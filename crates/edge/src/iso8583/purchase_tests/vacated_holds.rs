//! An 0100 is lost. The advice of its increment places the hold and is reversed, and the hold's own advice comes late.

use super::bank::{Bank, Wire};

/// The hold's advice, the increment's, and that one's reversal.
fn messages() -> [Wire; 3] {
    let stay = Wire::new(100, 1, 3_000);
    let increment = stay.quoted_by(120, 2).of(2_000);
    [stay.again(120), increment.clone(), increment.quoted_by(420, 3)]
}

fn bank_with_archive() -> Bank {
    let mut bank = Bank::new();
    bank.has_archive = true;
    bank
}

#[test]
fn a_hold_is_placed_by_its_late_advice_after_its_increment_has_come_first_and_been_reversed() {
    let (mut bank, [advice, increment, reversal]) = (bank_with_archive(), messages());
    assert_eq!([bank.code(&increment), bank.code(&reversal)], ["00"; 2]);
    bank.forget();
    assert_eq!([&advice, &advice, &increment, &reversal].map(|it| bank.code(it)), ["00"; 4]);
    assert_eq!(bank.books().held, 3_000, "the books are wrong");
    assert_eq!(bank.code(&advice.again(100).quoted_by(420, 4)), "00");
    bank.ask(&advice);
    assert_eq!(bank.books().held, 0);
}

#[test]
fn the_late_advice_waits_for_an_archive_that_lacks_the_reversal() {
    for is_increment_forgotten in [true, false] {
        let (mut bank, [advice, mut increment, _]) = (bank_with_archive(), messages());
        if !is_increment_forgotten {
            increment.second = bank.forget();
        }
        assert_eq!(bank.code(&increment), "00");
        _ = if is_increment_forgotten { bank.forget() } else { bank.wait(1) };
        bank.stall_archive(true);
        assert_eq!(bank.code(&increment.quoted_by(420, 3)), "00");
        assert_eq!((bank.code(&advice), bank.books().held), ("91".into(), 0));
        bank.stall_archive(false);
        assert_eq!((bank.code(&advice), bank.books().held), ("00".into(), 3_000));
    }
}

#[test]
fn the_advice_places_its_hold_whether_or_not_the_increment_had_come_and_whenever_the_ids_are_forgotten() {
    let (mut bank, [advice, increment, reversal]) = (bank_with_archive(), messages());
    let request = increment.again(100);
    for first in [
        [&request, &increment, &reversal],
        [&request, &reversal, &increment],
        [&reversal, &increment, &request],
    ] {
        for forgets_after in 0..=first.len() {
            bank.open_next_card();
            for (wire, count) in first.iter().zip(1..) {
                bank.ask(wire);
                if count == forgets_after {
                    bank.forget();
                }
            }
            assert_eq!((bank.code(&advice), bank.books().held), ("00".into(), 3_000));
        }
    }
}

#[test]
fn the_late_advice_does_not_place_a_hold_that_was_completed_or_reversed() {
    let (mut bank, [advice, increment, reversal]) = (bank_with_archive(), messages());
    let (stay, request) = (advice.again(100), increment.again(100));
    let other = stay.quoted_by(100, 5).of(700);
    let orders: [&[&Wire]; 5] = [
        &[&increment, &stay.quoted_by(220, 4), &reversal],
        &[&increment, &reversal, &stay.quoted_by(220, 4)],
        &[&increment, &reversal, &increment.quoted_by(220, 4)],
        &[&increment, &reversal, &stay.quoted_by(420, 4)],
        &[&request, &increment, &other, &reversal, &other.quoted_by(220, 4)],
    ];
    for order in orders {
        bank.open_next_card();
        order.iter().for_each(|wire| _ = bank.ask(wire));
        bank.forget();
        assert_ne!(bank.code(&advice), "91");
        assert_eq!(bank.books().held, 0);
    }
}
