//! The command that resolves an exception, and the table of its choices. Its races are searched in `testing/purchases`.

use clockwork_ledger::{PartKey, RESOLUTION_BYTES};
use types::EventClass::{Advice, Request, Reversal, Row};
use types::feed::Detail;
use types::{
    AccountId, Branch, Choice, Currency, Event, Exception, ExceptionKey, Instruction, Kind, LateStep,
    Outcome, RequestId, Resolution, Resolving, ResolvingMode, RulesVersion, Settings, ShardId, Step,
    UnixTime,
};

use crate::clearing::forget;
use crate::purchases::{event_of, migrated, send_late};
use crate::resharding::{reshard, restore};
use crate::support::{Ask, START_MILLIS, Shard, tiny};

const EUROS: u16 = 978;
const KEY: ExceptionKey = ExceptionKey(77);

fn id(number: u128) -> RequestId {
    RequestId::new(START_MILLIS, number << 40)
}

fn row(amount: i64) -> Event {
    Event { is_final: true, ..Event::new(Step::P01, Row, amount).digesting(&amount.to_string()) }
}

/// These accounts have 100 euros each.
fn shard(settings: Settings, accounts: u64) -> Shard {
    shard_under(RulesVersion::CURRENT, settings, accounts)
}

/// The same if they were opened under these `rules`.
fn shard_under(rules: RulesVersion, settings: Settings, accounts: u64) -> Shard {
    let mut shard = Shard { rules, ..Shard::new(settings) };
    let openings =
        (1..=accounts).map(|account| Ask::open(account, id(99), 100, 0, &[]).annotated(EUROS, false));
    shard.apply_frames(&[&Vec::from_iter(openings)]);
    shard.ledger.leave_trails();
    shard
}

pub fn choose(account: u64, purchase: RequestId, event: Event, choice: Choice) -> Ask {
    choose_for(account, purchase, &Exception::new(event, Outcome::BEFORE_UPGRADE), choice)
}

fn choose_for(account: u64, purchase: RequestId, exception: &Exception, choice: Choice) -> Ask {
    let command = Resolving::new(ResolvingMode::Apply, Resolution { key: KEY, choice }, purchase, exception);
    Ask::from(command.request(AccountId(account), id(98), &mut Vec::new())).annotated(EUROS, false)
}

#[test]
fn the_feed_has_the_remedy_and_then_the_choice_each_with_the_balance() {
    let shard = &mut shard(Settings::default(), 1);
    let (choice, exception) = (Choice::New(id(2)), Exception::new(row(7), Outcome::TOO_OLD));
    let asks = [
        choose(1, id(1), row(7), choice),
        choose(1, id(1), row(7), choice),
        choose(1, id(1), row(7), Choice::Dismiss),
        event_of(1, id(1), row(7), 0),
        exception.request(AccountId(1), id(1), &mut Vec::new()).into(),
    ];
    let outcomes = Vec::from_iter(shard.apply_frames(&[&asks]).iter().map(|reply| reply.outcome));
    assert_eq!(
        outcomes,
        [Outcome::OK, Outcome::OK, Outcome::ALREADY_RESOLVED, Outcome::RESOLVED, Outcome::RESOLVED]
    );
    let [remedy, told @ ..] = &shard.take_changes()[..] else { panic!("the feed is empty") };
    assert_eq!((remedy.kind, remedy.id, remedy.posted_change, told.len()), (Kind::EVENT, id(2), -7, 2));
    for it in told {
        let detail = Some(Box::new(Detail::Resolved(Resolution { key: KEY, choice })));
        assert_eq!((it.kind, it.balance, it.posted_change, &it.detail), (Kind::RESOLVE, 93, 0, &detail));
    }
}

#[test]
fn a_listed_choice_can_be_kept_by_another_account_and_the_list_leaves_nothing_in_the_feed() {
    let shard = &mut shard(Settings::default(), 2);
    shard.ask(&choose(1, id(1), row(7), Choice::Dismiss));
    shard.take_changes();
    let [first, second] = [0, 1].map(|number| {
        let list = Resolving::list(number).request(AccountId(1), id(97), &mut Vec::new()).into();
        Resolving::in_listing(&shard.ask(&list).payload)
    });
    let (currency, command) = first.unwrap();
    assert_eq!((currency, second, shard.take_changes().len()), (Currency::new(EUROS), None, 0));
    shard.ask(&Ask::from(command.request(AccountId(2), id(97), &mut Vec::new())).annotated(EUROS, false));
    assert_eq!(shard.ask(&event_of(2, id(1), row(7), EUROS)).outcome, Outcome::RESOLVED);
}

#[test]
fn an_event_that_was_dismissed_on_one_card_is_left_to_a_person_when_it_comes_another_way() {
    for event in [row(7), Event::new(Step::P01, Advice, 7)] {
        let (shard, as_sent) = (&mut shard(Settings::default(), 1), Choice::Purchase(id(1), Step::P01));
        let on = |card: u128, reason, choice| {
            let exception =
                Exception { card: Some(types::CardId(card << 80)), ..Exception::new(event, reason) };
            choose_for(1, id(1), &exception, choice)
        };
        for (ask, outcome) in [
            (on(1, Outcome::UNKNOWN_CARD, Choice::Dismiss), Outcome::OK),
            (event_of(1, id(1), event, EUROS), Outcome::ID_CONFLICT),
            (on(1, Outcome::ID_CONFLICT, as_sent), Outcome::ALREADY_RESOLVED),
            (on(2, Outcome::UNKNOWN_CARD, as_sent), Outcome::POSTED_OTHERWISE),
            (on(2, Outcome::ID_CONFLICT, as_sent), Outcome::OK),
        ] {
            assert_eq!(shard.ask(&ask).outcome, outcome);
        }
        let repeat = shard.ask(&event_of(1, id(1), event, EUROS));
        assert_eq!((repeat.outcome, repeat.balance), (Outcome::OK, 93));
    }
}

#[test]
fn a_dismissal_binds_before_its_account_exists_but_neither_a_corrected_currency_nor_another_note() {
    let shard = &mut shard(Settings::default(), 0);
    let unread = Exception { note: "0220".into(), ..Exception::new(row(9), Outcome::UNREADABLE) };
    shard.apply_frames(&[&[
        choose(1, id(1), row(7), Choice::Dismiss),
        choose(1, id(2), row(8), Choice::Dismiss).annotated(840, false),
        choose_for(1, id(3), &unread, Choice::Dismiss),
        Ask::open(1, id(4), 100, 0, &[]),
        Ask::instruct(1, id(5), Instruction::SetCurrency(Currency::new(EUROS).unwrap())),
    ]]);
    let outcomes =
        [(1, 7), (2, 8), (3, 9)].map(|(it, amount)| shard.ask(&event_of(1, id(it), row(amount), 0)).outcome);
    assert_eq!(outcomes, [Outcome::RESOLVED, Outcome::OK, Outcome::OK]);
}

#[test]
fn a_resolved_refund_under_a_sales_id_casts_no_doubt_on_the_row_of_the_sales_step() {
    let (shard, refund) = (&mut shard(Settings::default(), 1), Event { is_refund: true, ..row(2) });
    shard.ask(&event_of(1, id(1), Event::new(Step::P01, Advice, 7), EUROS));
    let (exception, choice) = (Exception::new(refund, Outcome::ID_CONFLICT), Choice::New(id(2)));
    assert_eq!(shard.ask(&choose_for(1, id(1), &exception, choice)).balance, 95);
    let sale = shard.ask(&event_of(1, id(1), row(7), EUROS));
    assert_eq!((sale.outcome, sale.balance), (Outcome::OK, 95));
}

#[test]
fn a_row_that_was_posted_elsewhere_casts_doubt_on_another_of_its_step() {
    let shard = &mut shard(Settings::default(), 1);
    shard.ask(&event_of(1, id(1), Event::new(Step::A01, Request, 5), EUROS));
    assert_eq!(shard.ask(&choose(1, id(1), row(5), Choice::New(id(2)))).outcome, Outcome::OK);
    assert_eq!(shard.ask(&event_of(1, id(1), row(6), EUROS)).outcome, Outcome::ID_CONFLICT);
}

#[test]
fn a_remedy_that_would_do_nothing_keeps_no_choice() {
    let shard = &mut shard(Settings::default(), 1);
    let (advice, reversal) = (Event::new(Step::P01, Advice, 5), Event::new(Step::P01, Reversal, 40));
    shard.ask(&event_of(1, id(1), Event::new(Step::A01, Request, 90), EUROS));
    shard.ask(&event_of(1, id(2), advice, EUROS));
    let mut give = |event, purchase, step: &str| {
        let exception =
            Exception { note: "no field 62".into(), ..Exception::new(event, Outcome::NO_PURCHASE_ID) };
        let reply = shard.ask(&choose_for(
            1,
            RequestId(0),
            &exception,
            Choice::Purchase(purchase, step.parse().unwrap()),
        ));
        (reply.outcome, reply.balance)
    };
    assert_eq!(give(advice, id(2), "P01"), (Outcome::ALREADY_POSTED, 5));
    assert_eq!(give(reversal, id(1), "A02"), (Outcome::NOTHING_TO_REVERSE, 5));
    assert_eq!(give(reversal, id(1), "A01"), (Outcome::OK, 55));
    assert_eq!(give(advice, id(2), "P02"), (Outcome::OK, 50));
}

#[test]
fn no_rule_credits_a_pending_refund_from_after_the_upgrade() {
    let shard = &mut shard(Settings::default(), 1);
    shard.ask(&Ask::instruct(1, id(1), Instruction::AuthorizeRefund { amount: 500, lifetime_millis: 1_000 }));
    for note in ["", "quoted"] {
        let refund = Exception::new(Event { is_refund: true, ..row(500) }, Outcome::BEFORE_UPGRADE);
        let reply = shard.ask(&choose_for(
            1,
            id(1),
            &Exception { note: note.into(), ..refund },
            Choice::Earlier(id(2)),
        ));
        assert_eq!((reply.outcome, reply.balance), (Outcome::UNKNOWN_HOLD, 100));
    }
}

#[test]
fn the_rule_credits_up_to_a_pending_refund_from_before_the_upgrade_and_only_once() {
    let shard = &mut migrated().0;
    shard.ask(&Ask::instruct(1, id(1), Instruction::AuthorizeRefund { amount: 500, lifetime_millis: 1_000 }));
    let balances = [501, 500, 500, 499].map(|amount| {
        let posting = Choice::Earlier(shard.new_id());
        shard.ask(&choose(1, id(1), Event { is_refund: true, ..row(amount) }, posting)).balance
    });
    assert_eq!(balances, [40, 540, 540, 540]);
}

#[test]
fn a_final_row_that_a_choice_posts_ends_its_hold_and_a_partial_one_does_not() {
    for (is_final, balance) in [(true, 58), (false, 40)] {
        let event = Event { is_final, ..row(42) };
        let (ref mut earlier, hold) = migrated();
        assert_eq!(earlier.ask(&choose(1, hold, event, Choice::Earlier(id(2)))).balance, balance);

        let shard = &mut shard(Settings::default(), 1);
        shard.ask(&event_of(1, id(1), Event::new(Step::A01, Request, 60), EUROS));
        let exception = Exception { note: "no ID".into(), ..Exception::new(event, Outcome::NO_PURCHASE_ID) };
        let choice = choose_for(1, RequestId(0), &exception, Choice::Purchase(id(1), Step::P01));
        assert_eq!(shard.ask(&choice).balance, balance);
    }
}

#[test]
fn the_first_choice_under_a_key_stands_and_a_copy_beside_an_account_is_invalid() {
    let shard = &mut shard(Settings::default(), 1);
    let other = Choice::Earlier(id(1));
    let asks = [(None, Choice::Dismiss), (None, other), (None, Choice::Dismiss), (Some(AccountId(1)), other)];
    let outcomes = asks.map(|(account, choice)| {
        let ask = Resolution { key: KEY, choice }.request(account, shard.new_id(), &mut Vec::new()).into();
        shard.ask(&ask).outcome
    });
    assert_eq!(outcomes, [Outcome::OK, Outcome::ALREADY_RESOLVED, Outcome::OK, Outcome::INVALID]);
}

#[test]
fn a_full_ledger_neither_keeps_the_choice_nor_moves_its_money() {
    let shard = &mut shard(Settings { account_memory: 40 * RESOLUTION_BYTES, ..Settings::default() }, 1);
    let replies =
        Vec::from_iter((1..50).map(|it| shard.ask(&choose(1, id(it), row(1), Choice::New(id(it + 100))))));
    let kept = replies.iter().take_while(|reply| reply.outcome == Outcome::OK).count();
    assert!(
        replies[kept..]
            .iter()
            .all(|it| (it.outcome, it.balance) == (Outcome::LEDGER_FULL, 100 - kept as i64))
    );
    assert!((1..40).contains(&kept), "{kept}");
}

#[test]
fn an_events_own_choice_needs_no_memory() {
    let shard = &mut shard(Settings { account_memory: 40 * RESOLUTION_BYTES, ..Settings::default() }, 1);
    let mut dismissals = (1..50).map(|it| shard.ask(&choose(1, id(it), row(1), Choice::Dismiss)).outcome);
    assert!(dismissals.any(|outcome| outcome == Outcome::LEDGER_FULL));
    let own = choose(1, id(60), row(7), Choice::Purchase(id(60), Step::P01));
    assert_eq!([(); 2].map(|()| shard.ask(&own)).map(|it| (it.outcome, it.balance)), [(Outcome::OK, 93); 2]);
}

#[test]
fn choices_last_through_an_undo_a_checkpoint_a_split_during_that_and_a_restore() {
    const ACCOUNTS: u64 = 40;
    let dismissals =
        |purchase| Vec::from_iter((1..=ACCOUNTS).map(|it| choose(it, id(purchase), row(7), Choice::Dismiss)));
    let is_resolved = |shard: &mut Shard, account, purchase| {
        shard.ask(&event_of(account, id(purchase), row(7), EUROS)).outcome == Outcome::RESOLVED
    };
    let mut halves = [false, true].map(|is_child| {
        let mut shard = shard(Settings::default(), ACCOUNTS);
        shard.apply_frames(&[&dismissals(1)]);
        let (digest, applied) = (shard.ledger.state_digest(), shard.ledger.applied());
        shard.apply_speculatively(&shard.entry_after(applied, &[&dismissals(2)]));
        assert_ne!(shard.ledger.state_digest(), digest);
        shard.ledger.undo_after(applied.slot);

        shard.ledger.begin_snapshot(512);
        shard.apply_frames(&[&dismissals(3)]);
        shard.split(ShardId(9), is_child);
        shard.apply_frames(&[]);
        assert!(shard.finish_snapshot().contains(&PartKey::Resolutions(2)));
        assert_eq!(shard.load().unwrap().state_digest(), digest);
        shard
    });
    let bytes: u64 = halves.iter().map(|half| half.ledger.stats().account_bytes).sum();
    let whole = &mut reshard(0, Settings::default(), &mut halves, |_| true).unwrap();
    assert_eq!(whole.ledger.stats().account_bytes, bytes);
    for account in 1..=ACCOUNTS {
        assert_eq!([1, 2, 3].map(|purchase| is_resolved(whole, account, purchase)), [true, false, true]);
    }
}

#[test]
fn the_dismissal_of_an_unknown_card_is_a_conflict_on_every_account_after_a_split_and_a_restore() {
    const ACCOUNTS: u64 = 40;
    let for_all = |purchase, card| {
        let exception = Exception { card, ..Exception::new(row(7), Outcome::UNKNOWN_CARD) };
        let resolution = Resolution { key: ExceptionKey(0), choice: Choice::Dismiss };
        let command = Resolving::new(ResolvingMode::KeepForAll, resolution, id(purchase), &exception);
        Ask::from(command.request(AccountId(1), id(98), &mut Vec::new())).annotated(EUROS, false)
    };
    let card = Some(types::CardId(1 << 80));
    let mut halves = [false, true].map(|is_child| {
        let mut shard = shard(Settings::default(), ACCOUNTS);
        let outcomes =
            [(1, card), (1, card), (2, None)].map(|(it, card)| shard.ask(&for_all(it, card)).outcome);
        assert_eq!((outcomes, shard.take_changes().len()), ([Outcome::OK, Outcome::OK, Outcome::INVALID], 0));
        shard.split(ShardId(9), is_child);
        shard.apply_frames(&[]);
        let outcomes =
            Vec::from_iter((1..=ACCOUNTS).map(|it| shard.ask(&event_of(it, id(1), row(7), EUROS)).outcome));
        assert!(outcomes.contains(&Outcome::ID_CONFLICT) && !outcomes.contains(&Outcome::OK), "{outcomes:?}");
        shard
    });
    let bytes: u64 = halves.iter().map(|half| half.ledger.stats().account_bytes).sum();
    let whole = &mut reshard(0, Settings::default(), &mut halves, |_| true).unwrap();
    assert_eq!(whole.ledger.stats().account_bytes, bytes - RESOLUTION_BYTES);
    for account in 1..=ACCOUNTS {
        let outcomes = [1, 2].map(|it| whole.ask(&event_of(account, id(it), row(7), EUROS)).outcome);
        assert_eq!(outcomes, [Outcome::ID_CONFLICT, Outcome::OK]);
    }
    let conflict = Exception::new(row(7), Outcome::ID_CONFLICT);
    assert_eq!(whole.ask(&choose_for(2, id(1), &conflict, Choice::Purchase(id(1), Step::P01))).balance, 86);
}

#[test]
fn a_reference_is_posted_once_whatever_its_step_and_amount_and_whoever_chooses() {
    let version = |step, amount| {
        Event { step: Step::presentment(step).unwrap(), is_final: false, ..row(amount) }.digesting("75")
    };
    let choose = |event, choice| choose_for(1, id(1), &Exception::new(event, Outcome::ID_CONFLICT), choice);
    for first in [event_of(1, id(1), version(2, 7), EUROS), choose(version(1, 7), Choice::New(id(2)))] {
        let shard = &mut shard(Settings::default(), 1);
        shard.ask(&event_of(1, id(1), Event { is_final: false, ..row(10) }.digesting("74"), EUROS));
        assert_eq!(shard.ask(&first).balance, 83);
        for again in [
            event_of(1, id(1), version(3, 7), EUROS),
            choose(version(3, 7), Choice::Purchase(id(1), version(3, 7).step)),
            choose(version(1, 8), Choice::Purchase(id(1), version(4, 8).step)),
            choose(version(1, 8), Choice::New(id(3))),
        ] {
            assert_eq!(shard.ask(&again).outcome, Outcome::ID_CONFLICT);
        }
        assert_eq!(shard.ask(&choose(version(1, 8), Choice::Dismiss)).outcome, Outcome::OK);
        assert_eq!(shard.ask(&event_of(1, id(1), version(3, 7).digesting("76"), EUROS)).balance, 76);
    }
}

#[test]
fn a_stored_row_without_a_reference_keeps_its_answer_and_no_new_one_is_taken() {
    let (shard, vague) =
        (&mut shard_under(RulesVersion::CHECKED, Settings::default(), 1), row(7).digesting(""));
    let first = shard.ask(&event_of(1, id(1), vague, EUROS));
    shard.rules = RulesVersion::CURRENT;
    assert_eq!((first.balance, shard.ask(&event_of(1, id(1), vague, EUROS))), (93, first));
    let with_columns = Event { step: Step::presentment(2).unwrap(), ..row(7) };
    for (ask, outcome) in [
        (event_of(1, id(1), with_columns, EUROS), Outcome::ID_CONFLICT),
        (event_of(1, id(2), vague, EUROS), Outcome::INVALID),
        (event_of(1, id(2), Event { step: Step::UNNUMBERED, ..row(7) }, EUROS), Outcome::INVALID),
        (choose(1, id(2), vague, Choice::New(id(3))), Outcome::INVALID),
        (choose(1, id(2), vague, Choice::Dismiss), Outcome::OK),
        (event_of(1, id(2), row(7), EUROS), Outcome::ID_CONFLICT),
    ] {
        assert_eq!(shard.ask(&ask).outcome, outcome);
    }
}

#[test]
fn an_exception_that_was_dismissed_for_all_is_resolved_on_its_card_alone_whoever_records_it() {
    let shard = &mut shard(Settings::default(), 1);
    for note in ["", "0220"] {
        let on = |card: u128| Exception {
            card: Some(types::CardId(card << 80 | 5)),
            note: note.into(),
            ..Exception::new(row(7), Outcome::UNKNOWN_CARD)
        };
        let resolution = Resolution { key: KEY, choice: Choice::Dismiss };
        let command = Resolving::new(ResolvingMode::KeepForAll, resolution, id(1), &on(1));
        shard.ask(&Ask::from(command.request(AccountId(1), id(98), &mut Vec::new())).annotated(EUROS, false));
        let outcomes = [(1, 0), (1, 5), (2, 5)].map(|(card, account)| {
            let record = Ask::from(on(card).request(AccountId(account), id(1), &mut Vec::new()));
            shard.ask(&record.annotated(EUROS, false)).outcome
        });
        assert_eq!(outcomes, [Outcome::RESOLVED, Outcome::RESOLVED, Outcome::OK]);
    }
}

fn fence_after(shard: &mut Shard, mode: ResolvingMode, millis: u64) -> Option<types::FenceState> {
    let account = (1..).find(|&it| shard.has(it)).unwrap();
    let command = Resolving::without_exception(mode, millis);
    types::FenceState::parse(
        &shard.ask(&command.request(AccountId(account), id(98), &mut Vec::new()).into()).payload,
    )
}

fn about_the_fence(shard: &mut Shard, mode: ResolvingMode, millis: u64) -> Option<bool> {
    fence_after(shard, mode, millis).map(|it| it.is_bound)
}

#[test]
fn a_floor_of_rules_10_can_be_lifted_only_under_rules_11() {
    let shard = &mut shard_under(RulesVersion::CHECKED, Settings::default(), 1);
    shard.rules = RulesVersion::RELEASE_0_5;
    fence_after(shard, ResolvingMode::EndBinding, START_MILLIS + 1);
    for (rules, outcome) in
        [(RulesVersion::RELEASE_0_5, Outcome::TOO_OLD), (RulesVersion::RELEASE_0_6, Outcome::OK)]
    {
        shard.rules = rules;
        fence_after(shard, ResolvingMode::LiftFloor, 0);
        assert_eq!(shard.ask(&event_of(1, id(1), row(7), EUROS)).outcome, outcome);
    }
}

#[test]
fn a_shard_counts_its_own_choices_by_key_through_a_checkpoint_and_a_split() {
    let count = |shard: &mut Shard| fence_after(shard, ResolvingMode::AskIfBound, 0).unwrap().choices_by_key;
    let shard = &mut shard(Settings::default(), 40);
    for key in 100..140 {
        let resolution = Resolution { key: ExceptionKey(key), choice: Choice::Dismiss };
        assert_eq!(
            shard.ask(&resolution.request(None, id(key.into()), &mut Vec::new()).into()).outcome,
            Outcome::OK
        );
    }
    shard.snapshot(4096);
    shard.ledger = shard.load().unwrap();
    assert_eq!(count(shard), 40);
    shard.split(ShardId(9), true);
    shard.apply_frames(&[]);
    assert_eq!(count(shard), (100..140).filter(|&it| shard.has(it)).count() as u64);
}

#[test]
fn only_a_shard_with_accounts_from_before_rules_10_needs_binding_and_only_once() {
    let is_bound = |shard: &mut Shard| about_the_fence(shard, ResolvingMode::AskIfBound, 0);
    let old = &mut shard_under(RulesVersion::CHECKED, Settings::default(), 1);
    assert_eq!(is_bound(old), None);
    old.rules = RulesVersion::CURRENT;
    assert_eq!((is_bound(old), old.ask(&event_of(1, id(1), row(7), EUROS)).balance), (Some(false), 93));
    about_the_fence(old, ResolvingMode::EndBinding, 0);
    for shard in [old, &mut shard(Settings::default(), 1)] {
        shard.take_changes();
        about_the_fence(shard, ResolvingMode::EndBinding, START_MILLIS + 1);
        assert_eq!((is_bound(shard), shard.take_changes().len()), (Some(true), 0));
        assert_eq!(shard.ask(&event_of(1, id(2), row(7), EUROS)).outcome, Outcome::OK);
    }
}

#[test]
fn the_fence_lasts_through_an_undo_a_split_and_a_second_restore_and_stops_no_repeat_and_no_request() {
    const ACCOUNTS: u64 = 40;
    let mut old = shard_under(RulesVersion::CHECKED, Settings::default(), ACCOUNTS);
    old.apply_frames(&[&Vec::from_iter((1..=ACCOUNTS).map(|it| event_of(it, id(1), row(7), EUROS)))]);
    let outcomes = |shard: &mut Shard| {
        let account = (1..).find(|&it| shard.has(it)).unwrap();
        shard.now_millis += 2 * RequestId::MOST_MILLIS_AHEAD / 3;
        let later = RequestId::new(shard.now_millis + RequestId::MOST_MILLIS_AHEAD, 1);
        [(id(1), row(7)), (id(2), Event::new(Step::A01, Request, 1)), (later, row(1)), (id(3), row(7))]
            .map(|(purchase, event)| shard.ask(&event_of(account, purchase, event, EUROS)).outcome)
    };
    let only_the_last = |refusal| [Outcome::OK, Outcome::OK, Outcome::OK, refusal];
    let mut new = restore(old);
    let (digest, applied) = (new.ledger.state_digest(), new.ledger.applied());
    let end = Resolving::without_exception(ResolvingMode::EndBinding, 0);
    let end = Ask::from(end.request(AccountId(1), id(98), &mut Vec::new()));
    new.apply_speculatively(&new.entry_after(applied, &[&[end]]));
    new.ledger.undo_after(applied.slot);
    assert_eq!(new.ledger.state_digest(), digest);

    new.split(ShardId(9), true);
    new.apply_frames(&[]);
    assert_eq!(outcomes(&mut new), only_the_last(Outcome::ARCHIVE_BEHIND));
    about_the_fence(&mut new, ResolvingMode::EndBinding, START_MILLIS + 1);
    assert_eq!(outcomes(&mut new), only_the_last(Outcome::TOO_OLD));
    let account = (1..).find(|&it| new.has(it)).unwrap();
    let again = &mut restore(new);
    assert_eq!(again.ask(&event_of(account, id(3), row(7), EUROS)).outcome, Outcome::TOO_OLD);
}

#[test]
fn a_new_debit_is_declined_after_a_partial_reversal_that_found_no_account_before_rules_9() {
    for is_late in [false, true] {
        let shard = &mut shard_under(RulesVersion::SPLITS, tiny(), 0);
        let payment = shard.new_id();
        assert_eq!(shard.send(Kind::REVERSE_PART, 1, payment, 30).0, Outcome::UNKNOWN_ACCOUNT);
        shard.open(1, 100, 0, &[]);
        shard.rules = RulesVersion::CURRENT;
        let debit = Ask::new(Kind::AUTHORIZE, 1, payment, 70);
        is_late.then(|| forget(shard, payment));
        let reply = if is_late { send_late(shard, &mut Vec::new(), &debit) } else { shard.ask(&debit) };
        assert_eq!((reply.outcome, reply.balance), (Outcome::ALREADY_REVERSED, 100));
    }
}

#[test]
fn a_shard_that_is_migrated_from_rules_8_waits_for_binding_through_a_checkpoint_and_never_again() {
    let shard = &mut shard_under(RulesVersion::SPLITS, Settings::default(), 1);
    let scope = types::Scope {
        had_unheeded_choices: true,
        ..types::Scope::new(shard.id, types::Buckets::ALL, Vec::new())
    };
    (shard.rules, shard.scope) = (RulesVersion::CURRENT, Some(scope));
    for is_bound in [false, true] {
        shard.apply_frames(&[]);
        shard.snapshot(4096);
        shard.ledger = shard.load().unwrap();
        let outcome = shard.ask(&event_of(1, id(1), row(7), EUROS)).outcome;
        assert_eq!(outcome, if is_bound { Outcome::OK } else { Outcome::ARCHIVE_BEHIND });
        about_the_fence(shard, ResolvingMode::EndBinding, 0);
    }
}

/// The digest of the first has the mark of a file's name.
const REFERENCES: [&str; 2] = ["74000007005123454316645", "74000007005123400000001"];

#[test]
fn a_reference_that_looks_like_a_name_is_posted_and_resolved_like_any_other() {
    let shipment = |step: u8, reference| {
        Event::new(Step::presentment(step).unwrap(), Row, step.into()).digesting(reference)
    };
    assert!(shipment(1, REFERENCES[0]).has_a_name());
    for [first, second] in [REFERENCES, [REFERENCES[1], REFERENCES[0]]] {
        let first = Event { is_final: true, ..shipment(1, first) };
        let as_sent = Choice::Purchase(id(1), shipment(2, second).step);
        for (ask, is_late) in [
            (event_of(1, id(1), shipment(2, second), EUROS), false),
            (event_of(1, id(1), shipment(2, second), EUROS), true),
            (choose(1, id(1), shipment(2, second), as_sent), false),
            (choose(1, id(1), shipment(2, second), Choice::New(id(2))), false),
        ] {
            let shard = &mut shard(tiny(), 1);
            shard.ask(&event_of(1, id(1), first, EUROS));
            is_late.then(|| forget(shard, id(1)));
            let reply = if is_late { send_late(shard, &mut Vec::new(), &ask) } else { shard.ask(&ask) };
            assert_eq!((reply.outcome, reply.balance), (Outcome::OK, 97));
            let corrected = event_of(1, id(1), shipment(3, second), EUROS);
            assert!(is_late || shard.ask(&corrected).outcome == Outcome::ID_CONFLICT);
        }
    }
}

#[test]
fn a_padded_reference_that_release_0_4_has_stored_is_repeated_and_never_posted_again() {
    let padded = |step, text| {
        let row = Event::new(Step::presentment(step).unwrap(), Row, 7);
        Ask::from(row.request_digesting(text, AccountId(1), id(1), &mut Vec::new())).annotated(EUROS, false)
    };
    let stored = Event { digest: Event::digest_of(&[b"74  "]), ..Event::new(Step::P01, Row, 7) };
    for is_late in [false, true] {
        let (shard, archive) = (&mut shard_under(RulesVersion::CHECKED, tiny(), 1), &mut Vec::new());
        let first = shard.ask(&event_of(1, id(1), stored, EUROS));
        shard.rules = RulesVersion::CURRENT;
        is_late.then(|| forget(shard, id(1)));
        let mut send =
            |shard: &mut Shard, ask| if is_late { send_late(shard, archive, &ask) } else { shard.ask(&ask) };
        assert!(is_late || send(shard, padded(1, "74  ")) == first);
        assert_eq!(send(shard, padded(3, "75  ")).balance, 86);
        assert_eq!(send(shard, padded(4, "75")).outcome, Outcome::ID_CONFLICT);
        assert_eq!(send(shard, padded(2, "74  ")).outcome, Outcome::ID_CONFLICT);
        // Whoever resolves that must meet the stored reference too.
        archive.extend(shard.take_changes());
        let listed = archive.iter().rfind(|it| it.kind == Kind::EXCEPTION).unwrap();
        assert!(
            matches!(listed.detail.as_deref(), Some(Detail::Exception(it)) if it.event.digest == stored.digest)
        );
        let step = LateStep::of(&padded(1, "74  ").request(), archive, UnixTime(0), Branch::default());
        assert!(matches!(step, LateStep::Answered { change, .. } if change.balance == first.balance));
    }
}

#[test]
fn an_authorization_under_the_id_of_a_moved_row_pays_nothing_by_any_way() {
    for (kind, before) in [(Kind::AUTHORIZE, 0), (Kind::AUTHORIZE, 40), (Kind::AUTHORIZE_UP_TO, 0)] {
        let shard = &mut shard(Settings::default(), 2);
        assert_eq!(shard.ask(&choose(1, id(1), row(7), Choice::New(id(2)))).balance, 93);
        let others = (0..before).map(|number| Ask::new(Kind::AUTHORIZE, 2, id(100 + number), 1));
        let asks = Vec::from_iter(others.chain([Ask::new(kind, 1, id(1), 7)]));
        assert_eq!(shard.apply_frames(&[&asks]).last().unwrap().outcome, Outcome::ID_CONFLICT);
        assert_eq!(shard.send(Kind::AUTHORIZE, 1, id(3), 1), (Outcome::OK, 92));
    }
}
