//! Each purchase's messages in every order, with every subset lost or repeated, against [the network's books](network).

use super::bank::{Bank, Wire, text};
use super::network::Fact::{self, *};
use super::network::Item::{self, *};
use super::network::{self};

const REFUND: &str = "200000";

/// A message and what it tells. Some of that can be understood only with the message at `needs`, which it quotes.
#[derive(Clone, Debug)]
struct Told {
    wire: Wire,
    facts: Vec<Fact>,
    needs: Option<(usize, Fact)>,
}

fn tells(wire: Wire, facts: &[Fact]) -> Told {
    Told { wire, facts: facts.into(), needs: None }
}

impl Told {
    fn and_with(self, other: usize, fact: Fact) -> Self {
        Self { needs: Some((other, fact)), ..self }
    }
}

/// How the messages of a run travel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Delivery {
    Prompt,
    /// Each repeat has a later field 7.
    NewTimes,
    /// So has the first copy to arrive, which is a repeat. The second is the original.
    RepeatsFirst,
    /// The edge loses the cluster after each number of a message's requests in turn, and the network repeats it.
    Interrupted,
    /// The ledger has forgotten every name, and the edge has an archive.
    Late,
}

impl Delivery {
    const ALL: [Self; 5] = [Self::Prompt, Self::NewTimes, Self::RepeatsFirst, Self::Interrupted, Self::Late];
}

/// Every sequence in which each of `count` messages comes up to `most` times.
pub fn sequences(count: usize, most: usize) -> Vec<Vec<usize>> {
    let (mut all, mut next) = (vec![Vec::new()], 0);
    while let Some(shorter) = all.get(next).cloned() {
        let may_come = |message: &usize| shorter.iter().filter(|&it| it == message).count() < most;
        all.extend((0..count).filter(may_come).map(|message| [&shorter[..], &[message]].concat()));
        next += 1;
    }
    all
}

fn check(purchase: &[Told]) {
    check_after(&[], purchase);
}

/// The messages in `first` arrive once, and before the others.
fn check_after(first: &[Told], purchase: &[Told]) {
    let twice_through = |once: Vec<usize>| [&once[..], &once].concat();
    let orders = Vec::from_iter(sequences(purchase.len(), 1).into_iter().map(twice_through));
    let interleavings = if purchase.len() <= 4 { sequences(purchase.len(), 2) } else { Vec::new() };
    let all = [first, purchase].concat();
    for delivery in Delivery::ALL {
        let mut bank = Bank::new();
        for sequence in orders.iter().chain(interleavings.iter().filter(|_| delivery == Delivery::Prompt)) {
            let sequence =
                Vec::from_iter((0..first.len()).chain(sequence.iter().map(|index| index + first.len())));
            run(&mut bank, &all, &sequence, delivery);
        }
    }
}

fn run(bank: &mut Bank, purchase: &[Told], sequence: &[usize], delivery: Delivery) {
    bank.open_next_card();
    if delivery == Delivery::Late {
        bank.has_archive = true;
        bank.forget();
    }
    let (mut responses, mut log) = (vec![None; purchase.len()], String::new());
    let mut copies = vec![0; purchase.len()];
    for &index in sequence {
        copies[index] += 1;
        let response = deliver(bank, &purchase[index].wire, copies[index] > 1, delivery);
        let code = text(&response, 39);
        log += &format!(
            "\n{index}: {:04} got {code} {}",
            purchase[index].wire.message_type,
            text(&response, 44)
        );
        let is_request = matches!(purchase[index].facts[..], [Asked(_), ..]);
        // An increment's advice may have placed the hold. Once that has ended, nothing tells the hold's own advice from a
        // second one with the same name.
        let has_ended = sequence.iter().any(|&it| copies[it] > 0 && purchase[it].facts.contains(&Ended));
        let may_conflict = has_ended && purchase[index].facts == [Approved(Hold, 3_000)];
        assert!(
            is_request || ["00", "25"].contains(&code) || (may_conflict && code == "94"),
            "{delivery:?}{log}"
        );
        let answer = [39, 4, 38, 54, 63].map(|field| text(&response, field).to_owned());
        assert_eq!(
            *responses[index].get_or_insert(answer.clone()),
            answer,
            "a repeat differs: {delivery:?}{log}"
        );
    }
    let arrived =
        || purchase.iter().zip(&responses).filter_map(|(told, response)| Some((told, response.as_ref()?)));
    let understood = |told: &Told| told.needs.filter(|&(other, _)| copies[other] > 0).map(|(_, fact)| fact);
    let facts =
        Vec::from_iter(arrived().flat_map(|(told, _)| told.facts.iter().copied().chain(understood(told))));
    let ours = |item: Item| {
        let approval = arrived()
            .find(|(told, [code, ..])| told.facts.contains(&Asked(item)) && ["00", "10"].contains(&&**code));
        approval.map_or(0, |(told, [_, amount, ..])| amount.parse::<u64>().unwrap() + told.wire.fee())
    };
    assert_eq!(bank.books(), network::books(&facts, ours), "{delivery:?}{log}");
}

fn deliver(bank: &mut Bank, wire: &Wire, is_second: bool, delivery: Delivery) -> crate::iso8583::Message {
    let repeat = wire.again(wire.message_type + 1);
    match (delivery, is_second) {
        (Delivery::NewTimes, true) | (Delivery::RepeatsFirst, false) => bank.ask(&repeat.at(wire.second + 9)),
        (Delivery::RepeatsFirst, true) => bank.ask(wire),
        (_, true) => bank.ask(&repeat),
        (Delivery::Interrupted, false) => {
            let cut_short = |requests| {
                let before = bank.books();
                bank.requests_left = requests;
                let response = bank.ask(wire);
                bank.requests_left = usize::MAX;
                assert!(text(&response, 39) != "91" || bank.books() == before, "a refusal had an effect");
                Some(response).filter(|response| !["68", "91"].contains(&text(response, 39)))
            };
            (0..9).find_map(cut_short).expect("a message has only a few requests")
        }
        (_, false) => bank.ask(wire),
    }
}

/// An amount that we approve, one that we decline, and one that we approve in part.
fn requests(message_type: u16) -> [(Wire, u64); 3] {
    let of = |amount| (Wire::new(message_type, 1, amount), amount);
    [of(4_000), of(12_000), (of(12_000).0.with(60, "PARTIAL"), 12_000)]
}

/// The network's decisions: in full, in part, and against.
fn decisions(advice: &Wire, item: Item, amount: u64) -> [Told; 3] {
    [
        tells(advice.clone().with(39, "00"), &[Approved(item, amount)]),
        tells(advice.clone().with(39, "10").of(3_500), &[Approved(item, 3_500)]),
        tells(advice.clone().with(39, "91"), &[Undone(item)]),
    ]
}

#[test]
fn a_debit_with_its_advice_and_its_reversals() {
    for (request, amount) in requests(200) {
        for advice in decisions(&request.again(220), Debit, amount) {
            let part = tells(request.quoted_by(420, 2).leaving(3_000), &[Reduced(Debit, 3_000)]);
            let whole = tells(advice.wire.quoted_by(420, 3), &[Undone(Debit)]);
            check(&[tells(request.clone(), &[Asked(Debit)]), advice, part, whole]);
        }
    }
}

#[test]
fn a_withdrawal_with_a_fee_and_partial_reversals_that_repeat_it() {
    let cash = Wire::new(200, 1, 5_000).with(28, "D00000200");
    let part = |trace, from, to| {
        tells(
            cash.quoted_by(420, trace).of(from).leaving(to).with(28, "D00000200"),
            &[Reduced(Debit, to + 200)],
        )
    };
    let whole = tells(cash.quoted_by(420, 4), &[Undone(Debit)]);
    check(&[tells(cash.clone(), &[Asked(Debit)]), part(2, 5_000, 3_000), part(3, 5_000, 2_000), whole]);
}

#[test]
fn a_withdrawal_with_a_fee_and_partial_reversals_that_leave_it_out() {
    let cash = Wire::new(200, 1, 5_000).with(28, "D00000200");
    let part = |trace, to| tells(cash.quoted_by(420, trace).leaving(to), &[Reduced(Debit, to + 200)]);
    let advice = tells(cash.again(220), &[Approved(Debit, 5_200)]);
    check(&[tells(cash.clone(), &[Asked(Debit)]), part(2, 3_000), part(3, 2_000), advice]);
}

#[test]
fn a_hold_with_an_advice_of_the_same_name_a_completion_and_a_reversal() {
    for (request, amount) in requests(100) {
        for advice in decisions(&request.again(120), Hold, amount) {
            let completion = tells(request.quoted_by(220, 2).of(4_500), &[Approved(Debit, 4_500), Ended]);
            let reversal = tells(advice.wire.quoted_by(420, 3), &[Undone(Hold)]);
            check(&[tells(request.clone(), &[Asked(Hold)]), advice, completion, reversal]);
        }
    }
}

#[test]
fn a_hold_with_an_advice_of_its_own_name_which_later_messages_quote() {
    for (request, amount) in requests(100) {
        for advice in decisions(&request.quoted_by(120, 2), Hold, amount) {
            let completion = tells(advice.wire.quoted_by(220, 3).of(4_500), &[Approved(Debit, 4_500)]);
            let reversal = tells(advice.wire.quoted_by(420, 4), &[]).and_with(1, Undone(Hold));
            check(&[tells(request.clone(), &[Asked(Hold)]), advice, completion.and_with(1, Ended), reversal]);
        }
    }
}

#[test]
fn a_hold_with_an_advice_of_its_own_name_which_later_messages_pass_over() {
    let request = Wire::new(100, 1, 4_000);
    for advice in decisions(&request.quoted_by(120, 2), Hold, 4_000) {
        let completion = tells(request.quoted_by(220, 3), &[Approved(Debit, 4_000), Ended]);
        let reversal = tells(request.quoted_by(420, 4), &[Undone(Hold)]);
        check(&[tells(request.clone(), &[Asked(Hold)]), advice, completion, reversal]);
    }
}

#[test]
fn a_hold_whose_advice_changes_its_amount_and_which_is_reduced() {
    for (request, amount) in requests(100) {
        for advice in [request.again(120), request.quoted_by(120, 2)] {
            for advice in decisions(&advice, Hold, amount) {
                let part = tells(request.quoted_by(420, 3).leaving(3_000), &[Reduced(Hold, 3_000)]);
                check(&[tells(request.clone(), &[Asked(Hold)]), advice, part]);
            }
        }
    }
}

#[test]
fn a_hold_that_is_reduced_and_completed_in_instalments() {
    let stay = Wire::new(100, 1, 5_000);
    let instalment = stay.quoted_by(220, 3).of(3_000).with(60, "PARTIAL");
    for advice in [stay.again(120), stay.quoted_by(120, 6)] {
        check(&[
            tells(stay.clone(), &[Asked(Hold)]),
            tells(advice, &[Approved(Hold, 5_000)]),
            tells(stay.quoted_by(420, 2).leaving(4_500), &[Reduced(Hold, 4_500)]),
            tells(instalment.clone(), &[Approved(Instalment, 3_000)]),
            tells(instalment.quoted_by(420, 4), &[Undone(Instalment)]),
            tells(stay.quoted_by(220, 5).of(1_000), &[Approved(Debit, 1_000), Ended]),
        ]);
    }
}

#[test]
fn a_completion_that_is_asked_for_and_then_advised() {
    let stay = Wire::new(100, 1, 5_000);
    for amount in [4_000, 6_000] {
        let capture = stay.quoted_by(200, 2).of(amount);
        // Without the advice, the rest of the hold stays.
        check_after(
            &[tells(stay.clone(), &[Asked(Hold)])],
            &[
                tells(capture.clone(), &[Asked(Instalment)]),
                tells(capture.again(220), &[Approved(Instalment, amount), Ended]),
                tells(stay.quoted_by(420, 3), &[Undone(Hold)]),
            ],
        );
    }
}

#[test]
fn an_increment_with_its_advice_and_its_reversal() {
    let stay = Wire::new(100, 1, 3_000);
    for amount in [2_000, 8_000] {
        let increment = stay.quoted_by(100, 2).of(amount);
        for (code, fact) in [("00", Approved(Increment, amount)), ("91", Undone(Increment))] {
            let rest = [
                tells(increment.clone(), &[Asked(Increment)]),
                tells(increment.again(120).with(39, code), &[fact]),
                tells(stay.quoted_by(220, 4).of(11_000), &[Approved(Debit, 11_000), Ended]),
                tells(increment.quoted_by(420, 3), &[Undone(Increment)]),
            ];
            // A network adds only to a hold that was approved, by us or by itself.
            check_after(&[tells(stay.clone(), &[Asked(Hold)])], &rest);
            for advice in [stay.again(120), stay.quoted_by(120, 5)] {
                let advice = tells(advice, &[Approved(Hold, 3_000)]);
                check_after(std::slice::from_ref(&advice), &rest);
                check(&[&[advice], &rest[..3]].concat());
            }
        }
    }
}

#[test]
fn an_increment_with_an_advice_that_quotes_it_and_a_reversal_of_each() {
    let stay = Wire::new(100, 1, 3_000);
    for amount in [2_000, 8_000] {
        let increment = stay.quoted_by(100, 2).of(amount);
        let advice = increment.quoted_by(120, 3);
        let first = [tells(stay.clone(), &[Asked(Hold)]), tells(increment.clone(), &[Asked(Increment)])];
        let rest = [
            tells(advice.clone(), &[Approved(Increment, amount)]),
            tells(advice.quoted_by(420, 4), &[]).and_with(2, Undone(Increment)),
            tells(increment.quoted_by(420, 5), &[Undone(Increment)]),
        ];
        check_after(&first, &rest);
    }
}

#[test]
fn a_completion_that_quotes_an_increment_or_its_advice() {
    let stay = Wire::new(100, 1, 3_000);
    let increment = stay.quoted_by(100, 2).of(2_000);
    let (asked, advised) = ([Asked(Increment)], [Approved(Increment, 2_000)]);
    let [request, advice] = [tells(increment.clone(), &asked), tells(increment.again(120), &advised)];
    let of_its_own_name = tells(increment.quoted_by(120, 3), &advised);
    for increments in [vec![request.clone()], vec![advice], vec![request, of_its_own_name]] {
        let completion = increments.last().unwrap().wire.quoted_by(220, 4).of(4_000);
        let instalment = increments.last().unwrap().wire.quoted_by(220, 5).of(900).with(60, "PARTIAL");
        let first = [vec![tells(stay.clone(), &[Asked(Hold)])], increments].concat();
        let rest = [
            tells(completion, &[Approved(Debit, 4_000), Ended]),
            tells(instalment, &[Approved(Instalment, 900)]),
        ];
        check_after(&first, &rest);
    }
}

#[test]
fn a_completion_that_overtakes_the_increment_which_it_quotes() {
    let stay = Wire::new(100, 1, 3_000);
    let hold = tells(stay.clone(), &[Asked(Hold)]);
    for amount in [2_000, 8_000] {
        let increment = stay.quoted_by(100, 2).of(amount);
        let request = tells(increment.clone(), &[Asked(Increment)]);
        let advice = tells(increment.again(120), &[Approved(Increment, amount)]);
        let completion =
            tells(increment.quoted_by(220, 3).of(5_000), &[Approved(Debit, 5_000)]).and_with(1, Ended);
        for quoted in [&request, &advice] {
            check_after(std::slice::from_ref(&hold), &[quoted.clone(), completion.clone()]);
        }
        check_after(&[], &[hold.clone(), request, completion]);
    }
}

#[test]
fn an_instalment_that_overtakes_the_increment_which_it_quotes() {
    let stay = Wire::new(100, 1, 3_000);
    for message_type in [100, 120] {
        let (mut bank, increment) = (Bank::new(), stay.quoted_by(message_type, 2).of(2_000));
        let instalment = increment.quoted_by(220, 3).of(900).with(60, "PARTIAL");
        [&stay, &instalment, &increment, &instalment].into_iter().for_each(|wire| _ = bank.ask(wire));
        assert_eq!(bank.books().held, 4_100);
    }
}

#[test]
fn a_partial_reversal_that_leaves_more_than_the_hold_had_before_its_increment() {
    let stay = Wire::new(100, 1, 3_000);
    check(&[
        tells(stay.again(120), &[Approved(Hold, 3_000)]),
        tells(stay.quoted_by(120, 2).of(2_000), &[Approved(Increment, 2_000)]),
        tells(stay.quoted_by(420, 3).of(5_000).leaving(4_500), &[Reduced(Hold, 4_500)]),
    ]);
}

#[test]
fn a_partial_reversal_that_counts_an_increment() {
    let stay = Wire::new(100, 1, 3_000);
    let increment = stay.quoted_by(100, 2).of(2_000);
    for total in [2_500, 3_000, 4_500] {
        check_after(
            &[tells(stay.clone(), &[Asked(Hold)])],
            &[
                tells(increment.clone(), &[Asked(Increment)]),
                tells(increment.again(120), &[Approved(Increment, 2_000)]),
                tells(stay.quoted_by(420, 3).of(5_000).leaving(total), &[Reduced(Hold, total)]),
                tells(stay.quoted_by(420, 4).of(5_000).leaving(total - 200), &[Reduced(Hold, total - 200)]),
            ],
        );
    }
}

#[test]
fn a_partial_reversal_that_overtakes_a_hold_and_the_increment_that_it_counts() {
    let cases = [2_500, 3_000, 4_500].into_iter().flat_map(|total| [(total, 100), (total, 120)]);
    for ((total, message_type), fee) in cases.flat_map(|it| [(it, 0), (it, 200)]) {
        for has_archive in [false, true] {
            let (mut bank, stay) = (Bank::new(), Wire::new(100, 1, 3_000).with(28, &format!("D{fee:08}")));
            bank.has_archive = has_archive;
            bank.ask(&stay.quoted_by(420, 3).of(5_000).leaving(total));
            if has_archive {
                bank.forget();
            }
            bank.ask(&stay);
            bank.restart();
            assert_eq!(bank.code(&stay.quoted_by(message_type, 2).of(2_000)), "00");
            assert_eq!(bank.books().held, total + fee);
        }
    }
}

#[test]
fn a_hold_with_a_fee_and_partial_reversals_that_repeat_it_or_leave_it_out() {
    let cash = Wire::new(100, 1, 3_000).with(28, "D00000200");
    for advice in [cash.again(120), cash.quoted_by(120, 4).with(28, "D00000200")] {
        check(&[
            tells(cash.clone(), &[Asked(Hold)]),
            tells(advice, &[Approved(Hold, 3_200)]),
            tells(cash.quoted_by(420, 2).leaving(2_000).with(28, "D00000200"), &[Reduced(Hold, 2_200)]),
            tells(cash.quoted_by(420, 3).leaving(1_000), &[Reduced(Hold, 1_200)]),
        ]);
    }
}

#[test]
fn a_refund_with_its_advices_and_its_reversal() {
    let pending = Wire::new(100, 1, 500).with(3, REFUND);
    for advice in [pending.again(120), pending.quoted_by(120, 2)] {
        for (code, fact) in [("00", Approved(PendingRefund, 500)), ("91", Undone(PendingRefund))] {
            for (quoted, needs) in [(&pending, 2), (&advice, 1)] {
                let needs = if advice.has_name_of(&pending) { 2 } else { needs };
                let credit = quoted.quoted_by(220, 3);
                check(&[
                    tells(pending.clone(), &[Asked(PendingRefund)]),
                    tells(advice.clone().with(39, code), &[fact]),
                    tells(credit.clone(), &[Approved(Credit, 500)]).and_with(needs, Ended),
                    tells(credit.quoted_by(420, 4), &[Undone(Credit)]),
                ]);
            }
        }
    }
}

#[test]
fn a_refund_that_is_asked_for_with_its_advice_and_its_reversal() {
    let refund = Wire::new(200, 1, 4_000).with(3, REFUND);
    for (code, fact) in [("00", Approved(Credit, 4_000)), ("91", Undone(Credit))] {
        check(&[
            tells(refund.clone(), &[Asked(Credit)]),
            tells(refund.again(220).with(39, code), &[fact]),
            tells(refund.quoted_by(420, 2), &[Undone(Credit)]),
        ]);
    }
}
