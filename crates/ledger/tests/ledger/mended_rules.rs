//! The decisions that rules 9 mend. Each story is played under rules 8 too, which must keep their wrong answer.

use clockwork_ledger::HOLD_BYTES;
use types::EventClass::{Advice, Request, Reversal, Row};
use types::{
    Event, Instruction, Kind, LateStep, Lineage, Outcome, RequestId, RulesVersion, Settings, Step, UnixTime,
};

use crate::clearing::forget;
use crate::purchases::{
    event_of, final_row, instruct, migrated, place_hold, send, send_late, shard, statement,
};
use crate::support::{Ask, HASH_KEY, Shard, tiny};

/// What the story comes to under rules 8 and under rules 9.
pub fn before_and_after<T>(settings: Settings, story: impl Fn(&mut Shard) -> T) -> [T; 2] {
    [RulesVersion::SPLITS, RulesVersion::CHECKED].map(|rules| story(&mut Shard { rules, ..shard(settings) }))
}

fn spent_after(story: impl Fn(&mut Shard, RequestId)) -> [u64; 2] {
    before_and_after(Settings::default(), |shard| {
        instruct(shard, Instruction::SetDailyCap { cap: Some(80), day_starts: 0 });
        let purchase = shard.new_id();
        story(shard, purchase);
        statement(shard).spent_today
    })
}

#[test]
fn the_fall_of_what_an_advice_has_added_leaves_the_daily_count_alone() {
    let spent = spent_after(|shard, purchase| {
        for (class, amount) in [(Request, 20), (Advice, 30), (Row, 18)] {
            send(shard, purchase, "P01", class, amount);
        }
    });
    assert_eq!(spent, [8, 18]);
}

#[test]
fn what_closing_a_hold_has_taken_off_the_daily_count_is_not_taken_off_again() {
    let spent = spent_after(|shard, purchase| {
        send(shard, purchase, "A01", Request, 10);
        instruct(shard, Instruction::CloseHold(purchase));
        shard.send_new(Kind::AUTHORIZE, 1, 20);
        send(shard, purchase, "P01", Advice, 10);
        send(shard, purchase, "P01", Reversal, 0);
    });
    assert_eq!(spent, [10, 20]);
}

#[test]
fn closing_what_an_advice_has_held_leaves_the_daily_count_alone() {
    let spent = spent_after(|shard, purchase| {
        for (step, class, amount) in [("A01", Request, 30), ("A02", Advice, 20), ("P01", Advice, 25)] {
            send(shard, purchase, step, class, amount);
        }
        instruct(shard, Instruction::CloseHold(purchase));
    });
    assert_eq!(spent, [5, 25]);
}

#[test]
fn a_partial_reversal_that_overtakes_the_opening_counts_unless_earlier_rules_have_decided_it() {
    for is_late in [false, true] {
        let balances = before_and_after(tiny(), |shard| {
            *shard = Shard { rules: shard.rules, ..Shard::new(tiny()) };
            shard.ledger.leave_trails();
            let (id, feed) = (shard.new_id(), &mut Vec::new());
            assert_eq!(shard.send(Kind::REVERSE_PART, 1, id, 3).0, Outcome::UNKNOWN_ACCOUNT);
            shard.open(1, 50, 0, &[]);
            if is_late {
                forget(shard, id);
            }
            let paid = send_late(shard, feed, &Ask::new(Kind::AUTHORIZE, 1, id, 10)).balance;
            shard.rules = RulesVersion::CHECKED;
            (paid, send_late(shard, feed, &Ask::new(Kind::REVERSE, 1, id, 0)).balance)
        });
        // Today's sender has a late payment declined beside a reversal that does not count, under any rules.
        assert_eq!(balances, [(if is_late { 50 } else { 40 }, 50), (47, 50)]);
    }
}

/// The outcome and the payload that a retry gets from the ledger, and from an archive.
fn prompt_and_late(shard: &mut Shard, retry: &Ask) -> [(Outcome, Vec<u8>); 2] {
    let (mut feed, prompt) = (shard.take_changes(), shard.ask(retry));
    types::ProfileKey::of(&HASH_KEY, retry.request().account).reveal(&retry.request(), &mut feed);
    let currency = Lineage::currency_in(shard.ask(&Lineage::request(retry.request().account).into()).balance);
    let late =
        match LateStep::on_account_in(currency, &retry.request(), &feed, UnixTime(0), Default::default()) {
            LateStep::Answered { change, payload } => (change.outcome, payload),
            LateStep::Conflict => (Outcome::ID_CONFLICT, Vec::new()),
            LateStep::Send(_) => panic!("the archive lacks it"),
        };
    [(prompt.outcome, prompt.payload), late]
}

#[test]
fn the_ledger_and_an_archive_give_a_retry_one_answer_in_any_currency() {
    const CURRENCIES: [u16; 4] = [0, 978, 840, 392];
    let pairs = CURRENCIES.into_iter().flat_map(|first| CURRENCIES.map(|second| (first, second)));
    let mut disagreements = [0; 2];
    for ((first, second), case) in pairs.flat_map(|pair| (0..7).map(move |case| (pair, case))) {
        let answers = before_and_after(tiny(), |shard| {
            let id = shard.new_id();
            let ask = match case {
                0 => Ask::new(Kind::AUTHORIZE, 7, id, 10),
                1 => Ask::open(1, id, 5, 0, &[]),
                2 => Ask::open(7, id, 5, 0, &[]),
                3 => Ask::instruct(1, id, Instruction::Freeze),
                4 => Ask::new(Kind::REVERSE_PART, 1, id, 5),
                _ => Ask::new(Kind::AUTHORIZE, 1, id, 10),
            };
            if case == 6 {
                shard.send(Kind::REVERSE, 1, id, 0);
            }
            shard.ask(&ask.annotated(first, false));
            prompt_and_late(shard, &ask.annotated(second, false))
        });
        for ([prompt, late], count) in answers.iter().zip(&mut disagreements) {
            *count += usize::from(prompt != late);
            assert!(first != second || (prompt == late && late.0 != Outcome::ID_CONFLICT));
        }
    }
    assert!(disagreements[0] > 0 && disagreements[1] == 0, "{disagreements:?}");
}

#[test]
fn a_reversal_beside_events_names_one_amount_in_time_and_late() {
    for (kind, is_overtaken, expected) in [
        (Kind::AUTHORIZE_UP_TO, false, [[0, 8], [8, 8]]),
        (Kind::AUTHORIZE, false, [[0; 2]; 2]),
        (Kind::AUTHORIZE, true, [[8; 2]; 2]),
    ] {
        let lengths = before_and_after(tiny(), |shard| {
            let id = shard.new_id();
            let (payment, reversal) = (Ask::new(kind, 1, id, 10), Ask::new(Kind::REVERSE, 1, id, 0));
            if !is_overtaken {
                shard.ask(&payment);
            }
            send(shard, id, "P01", Advice, 15);
            assert_eq!(shard.ask(&reversal).balance, 100);
            shard.ask(&payment);
            prompt_and_late(shard, &reversal).map(|(_, payload)| payload.len())
        });
        assert_eq!(lengths, expected, "{kind:?}");
    }
}

#[test]
fn a_late_reversal_of_a_hold_beside_a_declined_payment_names_one_amount_to_its_retry() {
    let shard = &mut shard(tiny());
    let (id, feed) = (shard.new_id(), &mut Vec::new());
    assert_eq!(shard.send(Kind::AUTHORIZE, 1, id, 500).0, Outcome::INSUFFICIENT_FUNDS);
    send(shard, id, "A01", Request, 15);
    forget(shard, id);
    let reversal = Ask::new(Kind::REVERSE, 1, id, 0);
    let first = send_late(shard, feed, &reversal);
    assert_eq!((first.outcome, first.balance), (Outcome::OK, 100));
    feed.extend(shard.take_changes());
    let retry = LateStep::of(&reversal.request(), feed, UnixTime(0), Default::default());
    let LateStep::Answered { payload, .. } = retry else { panic!("the archive lacks it") };
    assert_eq!(payload, first.payload);
}

#[test]
fn a_young_purchase_keeps_its_record_when_its_older_posting_is_forgotten() {
    let answers = before_and_after(tiny(), |shard| {
        let (purchase, older) = (shard.new_id(), RequestId::new(shard.now_millis - 90, 1));
        let first = send(shard, purchase, "A01", Request, 60);
        shard.ask(&Ask::instruct(
            1,
            older,
            Instruction::Post { amount: 45, hold: Some(purchase), is_final: true },
        ));
        shard.send(Kind::REVERSE_PART, 1, older, 42);
        (0..25).for_each(|it| _ = shard.send(Kind::CREDIT, 2, RequestId(older.0 + 1 + it), 1));
        shard.now_millis += 90;
        while shard.ledger.stats().horizon_millis <= older.millis() {
            assert_eq!(shard.send_new(Kind::CREDIT, 2, 1).0, Outcome::UNKNOWN_ACCOUNT);
        }
        let row = shard.ask(&final_row(purchase, 42));
        (send(shard, purchase, "A01", Request, 60) == first, row.outcome, row.balance)
    });
    assert_eq!(answers, [(false, Outcome::TOO_OLD, 0), (true, Outcome::OK, 58)]);
}

#[test]
fn a_fresh_capture_needs_no_archive_unless_a_row_or_a_message_may_have_posted_it() {
    let outcomes = before_and_after(Settings { account_memory: 4 * 2 * HOLD_BYTES, ..tiny() }, |shard| {
        let [open, ended] = [(); 2].map(|()| shard.new_id());
        send(shard, open, "A01", Request, 30);
        send(shard, ended, "A01", Request, 30);
        shard.ask(&final_row(ended, 30));
        forget(shard, ended);
        [open, ended].map(|hold| instruct(shard, Instruction::Capture(hold, 5)).1.outcome)
    });
    assert_eq!(outcomes, [[Outcome::TOO_OLD; 2], [Outcome::OK, Outcome::UNKNOWN_HOLD]]);
}

#[test]
fn no_hold_is_declined_for_the_sake_of_expired_ones() {
    for (most, at_first) in [(2_000, Outcome::OK), (40_000, Outcome::OVERLOADED)] {
        let settings = Settings { account_memory: 4 * most * HOLD_BYTES, ..Settings::default() };
        let outcomes = before_and_after(settings, |shard| {
            let hold = |shard: &mut Shard, account, author| {
                let hold = Instruction::PlaceHold { amount: 1, lifetime_millis: 10, up_to: false };
                Ask::from(
                    Ask::instruct(account, shard.new_id(), hold).request().sent_by(author, &mut Vec::new()),
                )
            };
            for number in 0..most / 10 + most / 80 {
                shard.open(10 + number, 100, 0, &[]);
                let asks =
                    [(); 10].map(|()| hold(shard, 10 + number, if number < most / 10 { "a" } else { "b" }));
                assert!(shard.apply_frames(&[&asks]).iter().all(|reply| reply.outcome == Outcome::OK));
            }
            shard.now_millis += 10;
            let last = hold(shard, 1, "a");
            [(); 2].map(|()| shard.ask(&last).outcome)
        });
        assert_eq!(outcomes, [[Outcome::LEDGER_FULL; 2], [at_first, Outcome::OK]]);
    }
}

#[test]
fn a_posting_for_a_hold_from_the_future_is_not_posted_again_by_its_row() {
    let ends = before_and_after(Settings::default(), |shard| {
        let hold = RequestId::new(shard.now_millis + 60_001, 1);
        let (_, posted) = instruct(shard, Instruction::Post { amount: 42, hold: Some(hold), is_final: true });
        shard.now_millis += 1;
        (posted.outcome, shard.ask(&final_row(hold, 42)).balance)
    });
    assert_eq!(ends, [(Outcome::OK, 16), (Outcome::INVALID, 58)]);
}

#[test]
fn a_retry_from_a_clock_that_was_ahead_at_the_migration_may_name_any_currency() {
    let outcomes = before_and_after(Settings::default(), |shard| {
        *shard = Shard { rules: shard.rules, ..migrated().0 };
        let payment = Ask::new(Kind::AUTHORIZE, 1, RequestId::new(shard.now_millis + 500, 1), 10);
        shard.ask(&payment);
        shard.ask(&payment.annotated(840, false)).outcome
    });
    assert_eq!(outcomes, [Outcome::ID_CONFLICT, Outcome::OK]);
}

#[test]
fn the_next_event_does_not_hold_a_reversed_capture_again() {
    for captured in [40, 60] {
        let balances = before_and_after(Settings::default(), |shard| {
            let purchase = shard.new_id();
            send(shard, purchase, "A01", Request, 60);
            let (capture, _) = instruct(shard, Instruction::Capture(purchase, captured));
            shard.send(Kind::REVERSE, 1, capture, 0);
            send(shard, purchase, "A02", Request, 5);
            send(shard, purchase, "A03", Advice, -1).balance.cast_unsigned()
        });
        assert_eq!(balances, [36, 36 + captured]);
    }
}

#[test]
fn a_refund_that_names_a_hold_does_not_end_it() {
    let outcomes = before_and_after(Settings::default(), |shard| {
        let purchase = shard.new_id();
        send(shard, purchase, "A01", Request, 60);
        instruct(shard, Instruction::PostRefund { amount: 1, pending: Some(purchase) });
        assert!(!types::Facts::of(purchase, &shard.take_changes()).is_closed);
        send(shard, purchase, "A02", Request, 5).outcome
    });
    assert_eq!(outcomes, [Outcome::ALREADY_REVERSED, Outcome::OK]);
}

#[test]
fn a_plain_reversal_ends_an_events_hold_whichever_comes_first() {
    let balances = before_and_after(Settings::default(), |shard| {
        let [held, overtaken] = [(); 2].map(|()| shard.new_id());
        send(shard, held, "A01", Request, 60);
        shard.send(Kind::REVERSE, 1, held, 0);
        shard.send(Kind::REVERSE, 1, overtaken, 0);
        let balance = send(shard, overtaken, "A01", Request, 7).balance;
        let [prompt, late] = prompt_and_late(shard, &Ask::new(Kind::REVERSE, 1, held, 0));
        assert_eq!(prompt, late);
        balance
    });
    assert_eq!(balances, [33, 100]);
}

#[test]
fn a_refunds_advice_after_a_plain_reversal_is_left_to_a_person() {
    let outcomes = before_and_after(Settings::default(), |shard| {
        let (refund, advice) =
            (shard.new_id(), Event { is_refund: true, ..Event::new(Step::P01, Advice, 30) });
        shard.send(Kind::REVERSE, 1, refund, 0);
        shard.ask(&event_of(1, refund, advice, 978)).outcome
    });
    assert_eq!(outcomes, [Outcome::OK, Outcome::ID_CONFLICT]);
}

#[test]
fn a_row_with_a_former_digest_is_invalid_before_rules_9_and_then_repeats_that_row() {
    let ends = before_and_after(Settings::default(), |shard| {
        let (purchase, earlier) =
            (shard.new_id(), Event { digest: 7, ..Event::new(Step::UNNUMBERED, Row, 30) });
        shard.ask(&event_of(1, purchase, earlier, 978));
        let named = types::Fact { former_digest: 7, ..types::Fact::of(Event { digest: 1 << 40, ..earlier }) };
        let reply = shard.ask(&named.request(types::AccountId(1), purchase, &mut Vec::new()).into());
        (reply.outcome, statement(shard).posted)
    });
    assert_eq!(ends, [(Outcome::INVALID, 70), (Outcome::OK, 70)]);
}

#[test]
fn a_part_from_before_rules_9_is_known_by_its_reference_in_a_file_that_has_gained_the_final_row() {
    use types::{Fact, Part, RowName};
    let former = |has_final| Part { group: 7, has_final, ordinal: 0 }.digest();
    let outcomes = [RowName::Reference(74), RowName::File(1)].map(|name| {
        before_and_after(Settings::default(), |shard| {
            let (purchase, part) = (shard.new_id(), Event::new(Step::UNNUMBERED, Row, 30));
            shard.ask(&event_of(1, purchase, Event { digest: former(false), ..part }, 978));
            let named =
                Fact { former_digest: former(true), ..Fact::of(Event { digest: name.digest(0), ..part }) };
            let reply = shard.ask(&named.request(types::AccountId(1), purchase, &mut Vec::new()).into());
            (reply.outcome, statement(shard).posted)
        })[1]
    });
    assert_eq!(outcomes, [(Outcome::OK, 70), (Outcome::ID_CONFLICT, 70)]);
}

/// Sends an advice, at once or when the ledger has forgotten its purchase, and returns the balance.
fn advise(shard: &mut Shard, purchase: RequestId, step: &str, amount: i64, is_late: bool) -> i64 {
    let advice = event_of(1, purchase, Event::new(step.parse().unwrap(), Advice, amount), 978);
    if !is_late {
        return shard.ask(&advice).balance;
    }
    forget(shard, purchase);
    assert_eq!(shard.ask(&advice).outcome, Outcome::TOO_OLD);
    send_late(shard, &mut Vec::new(), &advice).balance
}

#[test]
fn a_reversed_capture_of_all_that_an_advice_has_held_is_not_held_again() {
    for is_late in [false, true] {
        let balances = before_and_after(tiny(), |shard| {
            let purchase = shard.new_id();
            send(shard, purchase, "A01", Advice, 60);
            let (capture, _) = instruct(shard, Instruction::Capture(purchase, 60));
            shard.send(Kind::REVERSE_PART, 1, capture, 20);
            advise(shard, purchase, "A02", 5, is_late)
        });
        assert_eq!(balances, [35, 75]);
    }
}

#[test]
fn an_advice_that_found_no_room_is_held_later_and_a_reversed_capture_beside_it_is_not() {
    for reversed in [0, 4] {
        let balances = before_and_after(Settings::default(), |shard| {
            shard.send_new(Kind::CREDIT, 1, 900);
            let purchase = shard.new_id();
            send(shard, purchase, "A01", Request, 10);
            let (capture, _) = instruct(shard, Instruction::Capture(purchase, 10));
            shard.send(Kind::REVERSE_PART, 1, capture, 10 - reversed);
            let others = [(); types::Statement::MOST_HOLDS as usize].map(|()| place_hold(shard, 1));
            assert_eq!(send(shard, purchase, "A02", Advice, 50).outcome, Outcome::TOO_MANY_HOLDS);
            others.into_iter().for_each(|hold| _ = instruct(shard, Instruction::CloseHold(hold)));
            advise(shard, purchase, "A03", 5, false).cast_unsigned()
        });
        assert_eq!(balances, [935, 935 + reversed]);
    }
}

#[test]
fn finalizing_does_not_make_an_earlier_reversal_end_its_hold() {
    for is_late in [false, true] {
        let balances = before_and_after(tiny(), |shard| {
            let purchase = shard.new_id();
            send(shard, purchase, "A01", Request, 60);
            send(shard, purchase, "P01", Advice, 30);
            shard.send(Kind::REVERSE, 1, purchase, 0);
            shard.rules = RulesVersion::CHECKED;
            send(shard, purchase, "P02", Advice, 60);
            advise(shard, purchase, "A02", 5, is_late)
        });
        assert_eq!(balances, [35, 40]);
    }
}

#[test]
fn a_reversed_capture_is_no_part_of_its_holds_total() {
    for is_overtaken in [false, true] {
        let balances = before_and_after(Settings::default(), |shard| {
            let (hold, id) = (place_hold(shard, 100), shard.new_id());
            let mut asks = [
                Ask::instruct(1, id, Instruction::Capture(hold, 60)),
                Ask::new(Kind::REVERSE_PART, 1, id, 10),
            ];
            asks.rotate_left(is_overtaken.into());
            asks.iter().for_each(|ask| _ = shard.ask(ask));
            instruct(shard, Instruction::ReduceHold(hold, 30)).1.balance
        });
        assert_eq!(balances, [90, 70]);
    }
}

#[test]
fn a_verification_is_declined_if_every_payment_would_be() {
    for (bar, decline) in [
        (Instruction::SetPaymentCap(Some(0)), Outcome::OVER_PAYMENT_CAP),
        (Instruction::SetDailyCap { cap: Some(0), day_starts: 0 }, Outcome::OVER_DAILY_CAP),
        (Instruction::AuthorizeUpTo(100), Outcome::INSUFFICIENT_FUNDS),
        (Instruction::AuthorizeUpTo(99), Outcome::OK),
    ] {
        let outcomes = before_and_after(Settings::default(), |shard| {
            instruct(shard, bar);
            instruct(shard, Instruction::Verify).1.outcome
        });
        assert_eq!(outcomes, [Outcome::OK, decline]);
    }
}

#[test]
fn only_the_first_sender_of_a_row_gets_its_tag_back() {
    let tags = before_and_after(Settings::default(), |shard| {
        let (purchase, row) = (place_hold(shard, 60), Event::new(Step::P01, Row, 30));
        [7_u32, 8, 7].map(|tag| {
            let payload = &[&row.payload()[..], &tag.to_le_bytes()].concat();
            let request = types::Request {
                kind: Kind::EVENT,
                id: purchase,
                account: types::AccountId(1),
                amount: 30,
                payload,
            };
            types::Applied::decode(&shard.ask(&request.into()).payload).map(|it| it.approved)
        })
    });
    assert_eq!(tags, [[None; 3], [Some(7), Some(0), Some(7)]]);
}
