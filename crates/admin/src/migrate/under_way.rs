//! Plain requests that meet purchases which the previous release had cleared, or whose debits its advices had changed.
//!
//! That release wrote `samples/purchases-under-way`. Each account began with 10,000, and has one story.

use ledger::Ledger;
use place::Place;
use types::{
    AccountId, Annotations, Entry, Instruction, Kind, Outcome, Position, ReplicaId, Request, RequestId,
    Results, ShardId, UnixTime,
};

use crate::backup::Backup;

/// The time in the ID of each account's hold of 6,000, or pending refund of 2,000.
const HOLDS_MILLIS: u64 = 1_799_417_231_514;

fn hold_of(account: u64) -> RequestId {
    RequestId::new(HOLDS_MILLIS, account.into())
}

fn post(account: u64, amount: u64, is_final: bool) -> Instruction {
    Instruction::Post { amount, hold: Some(hold_of(account)), is_final }
}

struct Upgraded(Ledger, UnixTime);

impl Upgraded {
    fn new() -> Self {
        let place = Place::at(concat!(env!("CARGO_MANIFEST_DIR"), "/samples/purchases-under-way")).unwrap();
        let backup = Backup::open(place).unwrap();
        Self(backup.replay(ShardId(0)).unwrap(), backup.summary().time)
    }

    /// The outcome and the balance.
    fn send(&mut self, request: Request) -> (Outcome, i64) {
        let (mut command, mut body, mut answer, last) = (Vec::new(), Vec::new(), None, self.0.applied());
        request.encode(&mut command);
        Entry::push_frame(&mut body, ReplicaId(0), &command);
        let entry = Entry::new(last.digest, self.0.applied_epoch(), last.slot.next(), self.1, body.into());
        self.0.apply(&entry, |_, results| {
            answer =
                Results::new(Position::default(), results).take().ok().map(|it| (it.outcome, it.balance));
        });
        answer.unwrap()
    }

    fn instruct(&mut self, account: u64, instruction: Instruction, is_row: bool) -> Outcome {
        self.instruct_with(account, instruction, &Annotations { is_row, ..Annotations::default() })
    }

    fn instruct_with(
        &mut self,
        account: u64,
        instruction: Instruction,
        annotations: &Annotations,
    ) -> Outcome {
        let (id, buffer) = (RequestId::new(self.1.millis(), self.0.applied().slot.0.into()), &mut [0; _]);
        let request = instruction.request(AccountId(account), id, buffer);
        self.send(request.annotate(annotations, &mut Vec::new())).0
    }
}

#[test]
fn what_an_earlier_row_has_posted_is_not_posted_again() {
    let ledger = &mut Upgraded::new();
    // They have had a final row, a partial one, and a refund's.
    let repeats = [
        (1, post(1, 4_200, true)),
        (2, Instruction::Capture(hold_of(2), 3_000)),
        (3, Instruction::PostRefund { amount: 2_000, pending: Some(hold_of(3)) }),
    ];
    assert_eq!(
        repeats.map(|(account, it)| ledger.instruct(account, it, false)),
        [Outcome::BEFORE_UPGRADE; 3]
    );
    // These have had no row. The first hold is untouched, the second was closed, and the third has a capture.
    let others = [(5, post(5, 1, true)), (7, post(7, 1, true)), (8, Instruction::Capture(hold_of(8), 1_000))];
    assert_eq!(others.map(|(account, it)| ledger.instruct(account, it, false)), [Outcome::OK; 3]);
}

#[test]
fn a_resolved_row_and_a_plain_posting_of_an_earlier_hold_exclude_each_other() {
    let ledger = &mut Upgraded::new();
    for (account, is_final) in [(5, true), (6, false)] {
        let outcomes =
            [true, false].map(|is_row| ledger.instruct(account, post(account, 3_000, is_final), is_row));
        assert_eq!(outcomes, [Outcome::OK, Outcome::BEFORE_UPGRADE]);
    }
    assert_eq!(ledger.instruct(8, post(8, 1_000, true), true), Outcome::MAY_BE_CAPTURED);
}

#[test]
fn a_row_that_a_person_vouches_for_is_posted_beside_a_capture_or_without_its_hold_and_only_once() {
    let (ledger, vouched) =
        (&mut Upgraded::new(), Annotations { is_row: true, is_vouched: true, ..Annotations::default() });
    for account in [7, 8] {
        assert_eq!(ledger.instruct_with(account, post(account, 500, false), &vouched), Outcome::OK);
        assert_eq!(ledger.instruct(account, post(account, 500, false), false), Outcome::BEFORE_UPGRADE);
    }
}

#[test]
fn a_reversal_gives_back_what_stands_of_an_earlier_debit() {
    let ledger = &mut Upgraded::new();
    // Advices have lowered the first 0200, raised the second, and posted the third, which was declined. The last is partly reversed.
    let debits = [
        (10, 0x01a2f5a00250e2f79fa9eab07aec947c),
        (11, 0x01a2f5a0025005fa41f5277b81264ec9),
        (12, 0x01a2f5a0025041860894b65280076d7a),
        (13, 0x01a2f5a0025095f38a3a3a801bd50b82),
    ];
    let answers = debits.map(|(account, id)| {
        let (account, id) = (AccountId(account), RequestId(id));
        ledger.send(Request { kind: Kind::REVERSE, id, account, amount: 0, payload: &[] })
    });
    assert_eq!(answers, [(Outcome::OK, 10_000); 4]);
}
