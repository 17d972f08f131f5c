//! The stories themselves.

use types::EventClass::{Advice, Request, Reversal, Row};
use types::{Event, Part, RowName, Step};

use crate::story::{Ask, Story};

fn authorization(number: u8) -> Step {
    Step::authorization(number).expect("it is below 100")
}

fn presentment(number: u8) -> Step {
    Step::presentment(number).expect("it is below 100")
}

/// Every way for one purchase to begin, followed by every way for it to end.
pub fn purchases() -> Vec<Story> {
    let asked = || Story::default().send("0100", Step::A01, Request, 30);
    let mut all = vec![
        asked().heard(0),
        asked().send("0120 declined", Step::A01, Advice, 0).closing(),
        asked().send("0420", Step::A01, Reversal, 0).closing(),
    ];
    let mut open = vec![Story::default()];
    for first in [
        asked().heard(30).authorizes(30),
        asked().heard(25).authorizes(25),
        asked().send("0120", Step::A01, Advice, 30).authorizes(30),
        asked().send("0120 for less", Step::A01, Advice, 29).authorizes(29),
    ] {
        for story in with_increments(&first) {
            open.push(story.clone().send("hold's partial 0420", authorization(3), Advice, -4).authorizes(-4));
            open.push(story);
        }
    }
    all.extend(open.iter().flat_map(endings));
    all.into_iter().map(Story::done).collect()
}

/// The increment has the hold's own amount, so that only its step tells the two apart.
fn with_increments(first: &Story) -> [Story; 6] {
    let second = authorization(2);
    let asked = || first.clone().send("increment", second, Request, 30);
    [
        first.clone(),
        asked().heard(30).authorizes(30),
        asked().heard(0),
        asked().send("increment's 0120", second, Advice, 30).authorizes(30),
        asked().send("increment's 0120 declined", second, Advice, 0),
        asked().send("increment's 0420", second, Reversal, 0),
    ]
}

fn endings(open: &Story) -> Vec<Story> {
    let (one, two, open) = (Step::P01, presentment(2), || open.clone());
    let sale = || open().send("0200", one, Request, 20);
    let advice = || open().send("0220", one, Advice, 20).closing();
    let shipment = || open().send("0220 PARTIAL", one, Advice, 9);
    let reversed_twice =
        sale().heard(20).send("partial 0420", one, Reversal, 13).send("partial 0420", one, Reversal, 11);
    let mut all = vec![
        open().row(one, 20).closing(),
        open().row(one, 70).closing(),
        advice().row(one, 20).closing(),
        advice().row(one, 23).closing(),
        advice().send("0220's 0420", one, Reversal, 0),
        advice().send("0220's 0420", one, Reversal, 0).row(one, 20).closing(),
        sale().heard(0),
        sale().heard(20).row(one, 20).closing(),
        reversed_twice.row(one, 11).closing(),
        sale().send("0200's 0420", one, Reversal, 0),
        sale().send("0220 declined", one, Advice, 0),
        sale().send("0220 for less", one, Advice, 17).closing().row(one, 17).closing(),
        (sale().send("0200's 0420", one, Reversal, 0).send("second 0200", two, Request, 20).heard(20))
            .row(two, 20)
            .closing(),
        shipment().row(one, 9),
        shipment().send("second 0220", two, Advice, 9).closing().row(one, 9).row(two, 9).closing(),
    ];
    if open().authorized > 0 {
        let reversed = || open().send("0420", Step::A01, Reversal, 0).closing();
        all.extend([open(), reversed(), reversed().row(one, 20).closing()]);
    }
    all
}

/// A partial reversal names what is to stand without the fee, and leaves the fee of the network's last word.
pub fn with_fees() -> Vec<Story> {
    let mut all = Vec::new();
    for fee in [3, -3] {
        let send = |story: Story, label, class, amount, fee| {
            story.send(label, Step::P01, class, amount + fee).with(|it| it.fee = fee)
        };
        let sale = || send(Story::default(), "0200", Request, 20, fee);
        let heard = sale().heard((20 + fee).cast_unsigned());
        for (story, fee) in
            [(heard, fee), (send(sale(), "0220 with another fee", Advice, 20, 2 * fee), 2 * fee)]
        {
            let mut reversed = story.send("partial 0420", Step::P01, Reversal, 13);
            reversed.payments[0].extend([13 + fee, 13 + fee / 2]);
            // The reversal's money depends on the message that has the fee.
            reversed.messages.iter_mut().rev().take(2).for_each(|message| message.is_last_word = true);
            all.push(reversed.clone().row(Step::P01, 13 + fee).closing());
            all.push(reversed.clone().send("0420", Step::P01, Reversal, 0));
            all.push(Story { paid: 13 + fee, ..reversed });
        }
    }
    all
}

/// A gateway's plain requests, and the rows that name their IDs.
pub fn plain() -> Vec<Story> {
    let hold = || Story::default().ask("place_hold", Ask::PlaceHold(60), None).heard(60).authorizes(60);
    let capture = |story: Story, payment, amount: i64| {
        story.ask("capture", Ask::Capture(amount.cast_unsigned()), Some((payment, amount)))
    };
    let captured = || capture(hold(), 1, 42);
    let posted = || hold().ask("post", Ask::Post(42), Some((1, 42)));
    let reversed = |story: Story| {
        let mut story = story.ask("reverse", Ask::Reverse(1), None);
        story.messages[2].waits_for |= 1 << 1;
        story
    };
    let unnumbered =
        |story: Story, digest| story.with(|row| (row.step, row.digest) = (Step::UNNUMBERED, digest));
    let shipments = |second| capture(capture(hold(), 1, 20), 2, second);
    let sale = || Story::default().ask("authorize", Ask::Authorize(30), Some((1, 30)));
    let completed = Story::default().send("0100", Step::A01, Request, 60).heard(60).authorizes(60);
    let clear = [
        hold().row(Step::P01, 42).closing(),
        captured().row(Step::P01, 42).closing(),
        captured().ask("close_hold", Ask::CloseHold, None).row(Step::P01, 42).closing(),
        posted().row(Step::P01, 42).closing(),
        reversed(captured()).row(Step::P01, 42).closing(),
        reversed(posted()).row(Step::P01, 42).closing(),
        shipments(20).row(Step::P01, 20).row(presentment(2), 20).closing(),
        unnumbered(unnumbered(shipments(20).row(Step::P01, 20), 1).row(presentment(2), 20), 2).closing(),
        capture(completed.clone(), 1, 42).row(Step::P01, 42).closing(),
        completed.ask("close_hold", Ask::CloseHold, None).closing().send(
            "0120",
            authorization(2),
            Advice,
            30,
        ),
        sale().row(Step::P01, 33).closing(),
        sale().ask("reverse_part", Ask::ReverseLeaving(11), Some((1, 11))).row(Step::P01, 11).closing(),
        sale().ask("reverse", Ask::ReverseLeaving(0), None).row(Step::P01, 30).closing(),
    ];
    let ambiguous = [
        captured().row(Step::P01, 45).closing(),
        posted().row(Step::P01, 45).closing(),
        shipments(22).row(Step::P01, 20).row(presentment(2), 22).closing(),
    ];
    let ambiguous = ambiguous.map(|story| Story { is_ambiguous: true, ..story });
    clear.into_iter().chain(ambiguous).map(Story::done).collect()
}

/// A plain hold's rows without a step, with their copies and corrections, as releases 0.4 and 0.3 send them.
pub fn without_steps() -> Vec<Story> {
    use RowName::{File, Reference};
    // Each is its payment's number, its amount, whether it is final, its name unless release 0.3 sends it, and its former group.
    let part = |payment, name| (payment, 20, false, Some(name), 1);
    let last = |payment, name| (payment, 20, true, Some(name), 1);
    let earlier = (1, 20, false, None, 1);
    let clear = [
        vec![part(1, Reference(1)), part(2, Reference(2)), last(3, Reference(3))],
        vec![part(1, File(1)), part(2, File(1)), last(3, File(1))],
        vec![earlier, part(1, Reference(1))],
    ];
    let ambiguous = [
        vec![part(1, Reference(1)), (1, 22, false, Some(Reference(1)), 2), last(1, Reference(1))],
        vec![part(1, File(1)), (1, 22, false, Some(File(2)), 2), last(1, RowName::None)],
        vec![part(1, File(1)), part(1, File(2)), part(1, Reference(3))],
        vec![part(1, File(1)), part(2, File(2))],
        vec![earlier, (1, 20, false, Some(Reference(1)), 2), last(1, Reference(1))],
    ];
    let with_row =
        |mut story: Story, &(payment, amount, is_final, name, group): &(usize, _, _, Option<RowName>, _)| {
            let former = Part { group, has_final: false, ordinal: payment as u32 }.digest();
            let digest = name.map_or(former, |name| name.digest(former as u32));
            let step = if is_final { Step::P01 } else { Step::UNNUMBERED };
            story.paid += if story.payments.len() < payment { amount } else { 0 };
            let row = Event { is_final, digest, ..Event::new(step, Row, amount) };
            story = story.ask("row without a step", Ask::Event(row), Some((payment, amount)));
            story.messages.last_mut().expect("it has one").former_digest = name.map_or(0, |_| former);
            if is_final { story.closing() } else { story }
        };
    let mut all = Vec::new();
    for (rows, is_ambiguous) in clear.map(|it| (it, false)).into_iter().chain(ambiguous.map(|it| (it, true)))
    {
        let hold = Story::default().ask("place_hold", Ask::PlaceHold(70), None).heard(70).authorizes(70);
        let story = Story { is_ambiguous, ..rows.iter().fold(hold, with_row) }.done();
        if !is_ambiguous {
            all.push(story.clone().ask("capture", Ask::Capture(20), Some((1, 20))));
        }
        all.push(story);
    }
    all
}
