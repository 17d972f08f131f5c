//! Transfers within one ledger, with the test as its courier. `model` has several.

mod model;

use types::feed::Change;
use types::{
    AccountHash, AccountId, Buckets, Class, Currency, Debt, Errand, Instruction, Kind, LateStep, Outcome,
    Reader, RequestId, RulesVersion, Settings, Settled, Slot, UnixTime,
};

use crate::support::{Ask, HASH_KEY, Reply, Shard, tiny};

fn transfer(payer: u64, id: RequestId, payee: u64, amount: u64) -> Ask {
    Ask::instruct(payer, id, Instruction::Transfer { to: AccountId(payee), amount })
}

fn errand(errand: Errand) -> Ask {
    errand.request(&mut Vec::new()).into()
}

/// Accounts 1 and 2 have 100 each, and may go down to -10.
fn shard_with(settings: Settings) -> Shard {
    let mut shard = Shard::new(settings);
    shard.ledger.leave_trails();
    (1..=2).for_each(|account| _ = shard.open(account, 100, -10, &[]));
    shard
}

impl Shard {
    fn instruct(&mut self, account: u64, instruction: Instruction) -> Outcome {
        let id = self.new_id();
        self.ask(&Ask::instruct(account, id, instruction)).outcome
    }

    fn debts(&self) -> Vec<Debt> {
        self.ledger.transfers().debts(Slot(0), Slot::NEVER).collect()
    }

    fn carry_debts(&mut self) {
        let debts = self.debts();
        let deliveries =
            Vec::from_iter(debts.iter().map(|it| errand(Errand::Deliver(it.transfer, it.currency))));
        let settle = |(debt, reply): (&Debt, Reply)| {
            errand(Errand::Settle {
                transfer: debt.transfer,
                verdict: reply.outcome,
                after: reply.position.slot,
            })
        };
        let settlings = Vec::from_iter(debts.iter().zip(self.apply_frames(&[&deliveries])).map(settle));
        self.apply_frames(&[&settlings]);
    }

    /// How a new transfer ends, and the balances of accounts 1 and 2 afterwards.
    fn transfer(&mut self, payer: u64, payee: u64, amount: u64) -> (Outcome, [i64; 2]) {
        let ask = transfer(payer, self.new_id(), payee, amount);
        self.ask(&ask);
        self.carry_debts();
        (self.ask(&ask).outcome, self.balances())
    }

    fn balances(&mut self) -> [i64; 2] {
        [1, 2].map(|account| self.send_new(Kind::READ, account, 0).1)
    }

    /// Fills the idempotency table until it has forgotten every ID so far.
    fn pass_horizon(&mut self) {
        let newest = self.now_millis;
        while self.ledger.stats().horizon_millis <= newest {
            self.now_millis += 10;
            self.send_new(Kind::CREDIT, 99, 1);
        }
    }
}

#[test]
fn a_transfer_is_in_transit_until_it_is_settled_and_then_has_the_answer_of_its_debit() {
    let shard = &mut shard_with(Settings::default());
    let ask = transfer(1, shard.new_id(), 2, 110);
    shard.take_changes();
    assert_eq!([(); 2].map(|()| shard.ask(&ask).outcome), [Outcome::IN_TRANSIT; 2]);
    assert_eq!(shard.balances(), [-10, 100]);
    shard.carry_debts();
    let (answer, changes) = (shard.ask(&ask), shard.take_changes());
    assert_eq!(
        (answer.outcome, answer.balance, answer.position.into()),
        (Outcome::OK, -10, changes[0].position)
    );
    let told = |it: &Change| (it.kind_name(), it.account.0, it.posted_change, it.balance);
    assert_eq!(
        Vec::from_iter(changes.iter().map(told)),
        [("transfer", 1, -110, -10), ("transfer_in", 2, 110, 210), ("transfer_end", 1, 0, -10)]
    );
    assert_eq!(shard.ask(&transfer(1, ask.id, 3, 110)).outcome, Outcome::ID_CONFLICT);
    assert_eq!(shard.send(Kind::REVERSE, 1, ask.id, 0).0, Outcome::NOTHING_TO_REVERSE);
    assert_eq!(shard.send(Kind::REVERSE, 2, ask.id, 0).0, Outcome::NOTHING_TO_REVERSE);
    assert_eq!((shard.ask(&ask), shard.balances()), (answer, [-10, 210]));
}

#[test]
fn a_payer_is_held_to_its_limit_and_its_freeze_but_not_to_its_caps() {
    let shard = &mut shard_with(Settings::default());
    assert_eq!(shard.transfer(1, 2, 111), (Outcome::INSUFFICIENT_FUNDS, [100, 100]));
    assert_eq!(shard.transfer(3, 2, 1).0, Outcome::UNKNOWN_ACCOUNT);
    shard.instruct(1, Instruction::SetPaymentCap(Some(5)));
    shard.instruct(1, Instruction::SetDailyCap { cap: Some(5), day_starts: 0 });
    shard.instruct(2, Instruction::Freeze);
    assert_eq!(shard.transfer(1, 2, 50), (Outcome::OK, [50, 150]));
    assert_eq!(shard.send_new(Kind::AUTHORIZE, 1, 5), (Outcome::OK, 45));
    assert_eq!(shard.transfer(2, 1, 1), (Outcome::FROZEN, [45, 150]));
    shard.instruct(1, Instruction::PlaceHold { amount: 1, lifetime_millis: 1, up_to: false });
    shard.send_new(Kind::POST, 1, 60);
    assert_eq!(shard.transfer(1, 2, 1).0, Outcome::IN_ARREARS);
}

#[test]
fn a_payee_that_declines_leaves_the_payer_its_money() {
    let shard = &mut shard_with(Settings::default());
    assert_eq!(shard.transfer(1, 3, 5), (Outcome::UNKNOWN_PAYEE, [100, 100]));
    shard.open(4, i64::MAX - 4, 0, &[]);
    assert_eq!(shard.transfer(1, 4, 5), (Outcome::PAYEE_OVERFLOW, [100, 100]));
    shard.instruct(2, Instruction::SetCurrency(Currency::new(978).unwrap()));
    assert_eq!(
        [shard.transfer(1, 2, 5), shard.transfer(2, 1, 5)],
        [(Outcome::PAYEE_CURRENCY, [100, 100]); 2]
    );
    shard.instruct(1, Instruction::SetCurrency(Currency::new(978).unwrap()));
    let in_dollars = transfer(1, shard.new_id(), 2, 5).annotated(840, false);
    assert_eq!(shard.ask(&in_dollars).outcome, Outcome::WRONG_CURRENCY);
    assert_eq!(shard.transfer(1, 2, 5), (Outcome::OK, [95, 105]));
    shard.instruct(2, Instruction::CloseAccount);
    assert_eq!(shard.transfer(1, 2, 5), (Outcome::PAYEE_CLOSED, [95, 105]));
}

#[test]
fn a_transfer_needs_two_accounts_an_amount_and_rules_10() {
    let shard = &mut shard_with(Settings::default());
    for (payee, amount) in [(1, 5), (2, 0), (2, 1 << 63)] {
        assert_eq!(shard.transfer(1, payee, amount), (Outcome::INVALID, [100, 100]));
    }
    shard.rules = RulesVersion::CHECKED;
    assert_eq!(shard.transfer(1, 2, 5), (Outcome::INVALID, [100, 100]));
}

#[test]
fn a_payee_with_an_overdue_debt_is_refused_more_while_others_are_served() {
    let shard = &mut shard_with(Settings::default());
    let bucket = |account| AccountHash::of(&HASH_KEY, AccountId(account)).bucket();
    assert_ne!(bucket(2), bucket(3));
    let [first, second, third] = [2, 2, 3].map(|payee| transfer(1, shard.new_id(), payee, 1));
    shard.ask(&first);
    (0..1_000).for_each(|_| _ = shard.apply_frames(&[]));
    let outcomes = [&first, &second, &third].map(|ask| shard.ask(ask).outcome);
    assert_eq!(outcomes, [Outcome::IN_TRANSIT, Outcome::OVERLOADED, Outcome::IN_TRANSIT]);
    shard.carry_debts();
    assert_eq!(shard.ask(&second).outcome, Outcome::IN_TRANSIT);
}

#[test]
fn a_debt_whose_receipt_may_be_gone_ends_without_moving_money_and_is_never_answered() {
    let shard = &mut shard_with(Settings::default());
    let ask = transfer(1, shard.new_id(), 2, 5);
    shard.ask(&ask);
    // That is what a shard would have said in a history that it has since given up.
    let after = shard.ledger.applied().slot;
    let settled = Settled { payers: Buckets::ALL, payees: Buckets::ALL, before: after.next() };
    shard.ask(&errand(Errand::Forget { payee: AccountId(2), settled, after }));
    shard.take_changes();
    shard.carry_debts();
    let told = Vec::from_iter(shard.take_changes().iter().map(|it| (it.kind, it.outcome)));
    assert_eq!(told, [(Kind::SETTLE, Outcome::VERDICT_LOST)]);
    assert_eq!(
        (shard.ask(&ask).outcome, shard.balances(), shard.debts()),
        (Outcome::UNKNOWN, [95, 100], vec![])
    );
}

#[test]
fn a_snapshot_of_many_steps_is_exact_although_its_debts_and_receipts_come_and_go() {
    let shard = &mut shard_with(Settings::default());
    shard.send_new(Kind::CREDIT, 1, 1_000_000);
    let burst = |shard: &mut Shard| {
        let asks = Vec::from_iter((0..1_500).map(|_| transfer(1, shard.new_id(), 2, 1)));
        shard.apply_frames(&[&asks]);
    };
    burst(shard);
    shard.carry_debts();
    burst(shard);
    for steps in 0..16 {
        let (digest, stats) = (shard.ledger.state_digest(), shard.ledger.stats().transfers);
        shard.ledger.begin_snapshot(4_096);
        let is_done = (0..steps * 3).any(|_| shard.poll().is_some());
        let asked = shard.ask(&errand(Errand::Ask { payer: AccountId(1), payees: Buckets::ALL }));
        let settled = Settled::decode(&mut Reader::new(&asked.payload)).unwrap();
        shard.ask(&errand(Errand::Forget { payee: AccountId(2), settled, after: asked.position.slot }));
        shard.carry_debts();
        burst(shard);
        if !is_done {
            shard.finish_snapshot();
        }
        let loaded = shard.load().unwrap();
        assert_eq!((loaded.state_digest(), loaded.stats().transfers), (digest, stats));
        assert_eq!((stats.debts, stats.receipts), (1_500, 1_500));
    }
}

/// As an edge does it, with all changes so far for its archive.
fn ask_late(shard: &mut Shard, ask: &Ask, archive: &mut Vec<Change>) -> Outcome {
    archive.extend(shard.take_changes());
    let own = Vec::from_iter(archive.iter().filter(|it| it.account.0 == ask.account).cloned());
    let (time, branch) = (UnixTime(shard.now_millis * 1_000_000), shard.ledger.lineage().newest().unwrap());
    match LateStep::of(&ask.request(), &own, time, branch) {
        LateStep::Answered { change, .. } => change.outcome,
        LateStep::Conflict => Outcome::ID_CONFLICT,
        LateStep::Send(late) => shard.ask(&ask.late(late)).outcome,
    }
}

#[test]
fn behind_the_horizon_only_the_record_of_its_end_answers_a_transfer() {
    for (payee, end, balances) in [(2, Outcome::OK, [95, 105]), (3, Outcome::UNKNOWN_PAYEE, [100, 100])] {
        for is_sent_in_time in [false, true] {
            let (shard, archive) =
                (&mut shard_with(Settings { id_memory: 16_384, ..tiny() }), &mut Vec::new());
            let ask = transfer(1, shard.new_id(), payee, 5);
            if is_sent_in_time {
                shard.ask(&ask);
            }
            shard.pass_horizon();
            assert_eq!(shard.ask(&ask).outcome, Outcome::TOO_OLD);
            for _ in 0..2 {
                assert_ne!(ask_late(shard, &ask, archive).class(), Class::Decided);
            }
            shard.carry_debts();
            // An archive that lacks the end may say nothing, even if it lacks the debit too.
            let lacking = shard.take_changes();
            assert_eq!(ask_late(shard, &ask, archive), Outcome::ARCHIVE_BEHIND);
            if !is_sent_in_time {
                assert_eq!(ask_late(shard, &ask, &mut Vec::new()), Outcome::ARCHIVE_BEHIND);
            }
            archive.extend(lacking);
            assert_eq!((ask_late(shard, &ask, archive), shard.balances()), (end, balances));
        }
    }
}

#[test]
fn a_transfer_from_before_an_accepted_loss_needs_the_word_that_its_payee_is_unpaid() {
    let mut shard = shard_with(Settings::default());
    let (kept, lost) = (transfer(1, shard.new_id(), 2, 5), transfer(1, shard.new_id(), 2, 7));
    shard.ask(&kept);
    shard.carry_debts();
    let before = shard.ledger.applied().slot;
    let scope = types::Scope::new(shard.id, Buckets::ALL, Vec::new());
    shard.scope = Some(types::Scope { last_loss: Some(shard.epoch), ..scope });
    (shard.epoch, shard.now_millis) = (types::Epoch(2), shard.now_millis + 10);
    shard.apply_frames(&[]);
    shard.now_millis += 1;
    shard.snapshot(4096);
    shard.ledger = shard.load().unwrap();
    let branch = shard.ledger.lineage().newest().unwrap();
    let word = |unpaid_through| lost.late(types::Late { branch, unpaid_through, ..types::Late::default() });
    for (ask, outcome) in [
        (kept, Outcome::OK),
        (lost.clone(), Outcome::TOO_OLD),
        (word(Slot(0)), Outcome::UNKNOWN),
        (word(before), Outcome::ARCHIVE_BEHIND),
    ] {
        assert_eq!(shard.ask(&ask).outcome, outcome);
    }
    assert_eq!(shard.transfer(1, 2, 1), (Outcome::OK, [94, 106]));
    assert_eq!(shard.ask(&word(before.next())).outcome, Outcome::IN_TRANSIT);
    shard.carry_debts();
    assert_eq!((shard.ask(&lost).outcome, shard.balances()), (Outcome::OK, [87, 113]));

    let never_debited = transfer(1, RequestId::new(crate::support::START_MILLIS, 99), 2, 7);
    assert_eq!(crate::resharding::restore(shard).ask(&never_debited).outcome, Outcome::TOO_OLD);
}
