//! Two purchases of one card at a terminal that gives every message the same fields 11 and 37.

use super::bank::{Bank, Books, Wire};

/// The messages that arrive of a purchase, each with the index of the one that it quotes. A negative type is lost, and 0 is a row.
type Shape = &'static [(i16, Option<usize>)];

const SHAPES: [Shape; 21] = [
    &[(200, None)],
    &[(201, None)],
    &[(220, None)],
    &[(221, None)],
    &[(100, None)],
    &[(101, None)],
    &[(120, None)],
    &[(121, None)],
    &[(200, None), (420, Some(0))],
    &[(-200, None), (420, Some(0))],
    &[(100, None), (420, Some(0))],
    &[(-100, None), (420, Some(0))],
    &[(100, None), (220, Some(0))],
    &[(100, None), (221, Some(0))],
    &[(100, None), (200, Some(0))],
    &[(120, None), (220, Some(0))],
    &[(-100, None), (220, Some(0))],
    &[(100, None), (120, Some(0))],
    &[(-100, None), (120, Some(0))],
    &[(100, None), (100, Some(0)), (220, Some(0))],
    &[(100, None), (0, Some(0))],
];

/// A repeat keeps its time, and `is_repeated` sends one after each message.
fn purchase(bank: &mut Bank, shape: Shape, amount: u64, is_repeated: bool) -> Vec<String> {
    let (mut sent, mut codes) = (Vec::<Wire>::new(), Vec::new());
    for &(message_type, quoted) in shape {
        let own = message_type.unsigned_abs();
        let wire = quoted.map_or(Wire::new(own, 1, amount), |it| sent[it].quoted_by(own, 1));
        let wire = wire.with(37, "700512345678").at(bank.wait(1));
        if message_type == 0 {
            bank.clear(&sent[0], amount);
        } else if message_type > 0 {
            bank.wait(if own % 2 == 1 { 15 } else { 0 });
            codes.push(bank.code(&wire));
            codes.extend(is_repeated.then(|| bank.code(&wire.again(own | 1))));
        }
        sent.push(wire);
    }
    codes
}

/// Whether the second purchase is decided, and moves money, as it would alone.
fn are_kept_apart(purchases: [(Shape, u64); 2], between: impl Fn(&mut Bank), is_repeated: bool) -> bool {
    let [(_, first), (codes, second)] = purchases.map(|(shape, amount)| {
        let bank = &mut Bank::new();
        (purchase(bank, shape, amount, is_repeated), bank.books())
    });
    let (bank, [earlier, later]) = (&mut Bank::new(), purchases);
    purchase(bank, earlier.0, earlier.1, is_repeated);
    between(bank);
    let sum = Books { debited: first.debited + second.debited, held: first.held + second.held, pending: 0 };
    (purchase(bank, later.0, later.1, is_repeated), bank.books()) == (codes, sum)
}

/// The exceptions have the bytes of one purchase. See journal/bugs/iso-constant-trace-number.md.
#[test]
fn purchases_of_different_amounts_are_kept_apart_if_the_first_message_of_the_second_arrives() {
    let seconds = SHAPES.into_iter().filter(|it| it[0].0 > 0 && it[0].0 % 2 == 0);
    for (second, (gap, is_repeated)) in seconds.flat_map(|it| [(it, (30, true)), (it, (600, false))]) {
        for first in SHAPES {
            let is_right =
                are_kept_apart([(first, 1_000), (second, 700)], |it| _ = it.wait(gap), is_repeated);
            assert!(is_right, "{first:?} and {second:?}, {gap} s apart");
        }
    }
}

#[test]
fn the_repeat_of_a_lost_completion_is_not_taken_for_a_sale_from_before_its_hold() {
    let waits: [fn(&mut Bank); 3] = [
        |it| _ = it.wait(30),
        |it| _ = it.wait(600),
        |it| {
            it.has_archive = true;
            it.forget();
        },
    ];
    let (sale, completed): (Shape, Shape) = (&[(200, None)], &[(100, None), (221, Some(0))]);
    for (wait, amount) in waits.into_iter().flat_map(|it| [(it, 700), (it, 1_000)]) {
        assert!(are_kept_apart([(sale, 1_000), (completed, amount)], wait, true));
    }
}

#[test]
#[should_panic = "the books are wrong"]
fn the_repeat_of_a_lost_offline_sale_is_not_taken_for_the_advice_of_an_earlier_sale() {
    let is_right =
        are_kept_apart([(&[(200, None)], 1_000), (&[(221, None)], 700)], |it| _ = it.wait(600), false);
    assert!(is_right, "the books are wrong");
}

#[test]
#[should_panic = "the books are wrong"]
fn the_completion_of_a_lost_hold_leaves_an_earlier_one_that_was_repeated() {
    let (hold, completed): (Shape, Shape) = (&[(101, None)], &[(-100, None), (220, Some(0))]);
    assert!(
        are_kept_apart([(hold, 1_000), (completed, 700)], |it| _ = it.wait(30), false),
        "the books are wrong"
    );
}
