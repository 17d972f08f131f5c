//! A network's true payments, and the versions of the files in which it tells of them.
//!
//! It never does what no design could follow: each day's file has a row of its own, a reference is never changed to another, and
//! a row that shares its reference with another payment, or is not its hold's only final one, has a retrieval number of its own.

use client::CardKey;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use types::{AccountId, RequestId, Step, UnixTime};

use super::super::names::Names;
use super::super::parts::Parts;
use super::super::{Row, Rows};
use super::shard::START_MILLIS;
use crate::bulk::Line;

pub const HOLDS: [RequestId; 3] = [id(1), id(2), WRONG_HOLD];
/// The first hold may be mistyped as this one, out of which a capture keeps every row.
pub const WRONG_HOLD: RequestId = id(4);
const REFUND: RequestId = id(3);
/// The cards that rows first name. A correction gives a row one of its own: a replacement, or a mistyped number.
pub const CARDS: [u64; 2] = [1_000, 2_000];
const SHARED_REFERENCE: usize = 999;
const DAYS: usize = 2;

const fn id(number: u128) -> RequestId {
    RequestId((START_MILLIS as u128) << 80 | number << 40)
}

/// What a row says of a payment.
#[derive(Clone, Copy, PartialEq)]
struct Told {
    card: u64,
    hold: RequestId,
    amount: usize,
    row_type: &'static str,
    reference: Option<usize>,
    note: Option<usize>,
    step: Option<Step>,
    retrieval_number: Option<usize>,
}

#[derive(Default)]
pub struct Network {
    /// Each with its day, as it was first told, and as it is told now. Its index is its number.
    payments: Vec<(usize, Told, Told)>,
}

impl Network {
    /// Makes a payment, which lengthens its day's file.
    pub fn pay(&mut self, random: &mut impl Rng) {
        let hold = *[HOLDS[0], HOLDS[0], HOLDS[1], REFUND].choose(random).unwrap();
        let (number, is_lookalike) = (self.payments.len() + 1, random.random_bool(0.3));
        let told = Told {
            card: *CARDS.choose(random).unwrap(),
            hold,
            amount: *[100, 100, 50].choose(random).unwrap(),
            row_type: if hold == REFUND {
                "refund"
            } else if is_lookalike && random.random() {
                "purchase"
            } else {
                "partial"
            },
            retrieval_number: is_lookalike.then_some(number),
            reference: random.random_bool(0.3).then_some(if is_lookalike {
                SHARED_REFERENCE
            } else {
                number
            }),
            note: None,
            step: None,
        };
        self.payments.push((random.random_range(..DAYS), told, told));
    }

    /// Changes one field of a row, or changes it back.
    pub fn correct(&mut self, random: &mut impl Rng) {
        let number = random.random_range(..self.payments.len());
        let hold = self.payments[number].1.hold;
        let is_first_purchase =
            hold != REFUND && self.payments.iter().position(|it| it.1.hold == hold) == Some(number);
        let (_, first, told) = &mut self.payments[number];
        match random.random_range(0..8) {
            0 => {
                told.amount =
                    if told.amount == first.amount { first.amount + 1 + number } else { first.amount }
            }
            1 => told.note = told.note.xor(Some(number)),
            2 => told.reference = told.reference.xor(first.reference.or(Some(number + 1))),
            3 if is_first_purchase => {
                told.row_type = if told.row_type == "partial" { "purchase" } else { "partial" }
            }
            4 => told.step = told.step.xor(Step::presentment(number as u8 + 2)),
            // If equal payments could swap their holds, the test could not tell which of them a row stands for.
            5 if hold == HOLDS[0] && (is_first_purchase || first.retrieval_number.is_some()) => {
                told.hold = if told.hold == hold { WRONG_HOLD } else { hold }
            }
            _ if told.card != first.card && random.random() => told.card = first.card,
            _ => told.card = [500, 1_500, 2_500].choose(random).unwrap() + number as u64,
        }
    }

    pub fn true_hold(&self, payment: usize) -> RequestId {
        self.payments[payment].1.hold
    }

    pub fn any_card(&self, random: &mut impl Rng) -> u64 {
        self.payments.choose(random).unwrap().2.card
    }

    pub fn any_day(&self, random: &mut impl Rng) -> usize {
        self.payments.choose(random).unwrap().0
    }

    /// The day's file in any order, and the number of each row's payment. Identical rows are in the order of their numbers.
    pub fn file(&self, day: usize, random: &mut impl Rng) -> (String, Vec<usize>) {
        let of_day = self.payments.iter().enumerate().filter(|(_, it)| it.0 == day);
        let mut left = Vec::from_iter(of_day.map(|(number, it)| (number, it.2)));
        let mut rows = Vec::from_iter(left.iter().map(|it| it.1));
        rows.shuffle(random);
        let (mut text, mut numbers) =
            (String::from("card,hold,amount,type,reference,note,step,retrieval_number\n"), Vec::new());
        for row @ Told { card, hold, amount, row_type, reference, note, step, retrieval_number } in rows {
            numbers.push(left.remove(left.iter().position(|it| it.1 == row).unwrap()).0);
            let [reference, note, number] =
                [reference, note, retrieval_number].map(|it| it.map(|it| it.to_string()).unwrap_or_default());
            let step = step.map(|it| it.to_string()).unwrap_or_default();
            text +=
                &format!("{card},{:032x},{amount},{row_type},{reference},{note},{step},{number}\n", hold.0);
        }
        (text + &format!("9,{:032x},1,,,,P01,\n", id(10 + day as u128).0), numbers)
    }
}

/// The rows of a file as `clear` sends them.
pub fn named_rows(text: &str, key: &CardKey, account_of: impl Fn(u64) -> Option<AccountId>) -> Vec<Row> {
    let mut rows = Rows::new(text.as_bytes(), UnixTime(0)).unwrap();
    let mut rows = Vec::from_iter(std::iter::from_fn(|| Some(rows.read().unwrap()?.1.unwrap())));
    let (mut parts, mut names) = (Parts::default(), Names::default());
    rows.iter().for_each(|row| parts.add(Line(0), row).map(|()| names.add(row)).unwrap());
    rows.iter().for_each(|row| parts.note_final(row));
    names.finish(Some(key));
    for row in rows.iter_mut().filter(|row| row.needs_a_name()) {
        parts.number(row);
        parts.keep_apart(row, account_of(row.holder));
        names.name(row);
    }
    rows
}
