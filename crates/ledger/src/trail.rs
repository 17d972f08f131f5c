//! What applying an entry leaves behind for the feed.
//!
//! The ledger's thread has no time to spare, so it keeps only the answers that it has made anyway, and notes the
//! little that they do not tell. Another thread joins those to the entry's commands.

use types::feed::{BlockHeader, BlockWriter, Change, FeedPosition};
use types::{
    AccountId, Class, Entry, Instruction, Kind, Outcome, Point, Position, Request, RequestId, Requests,
    Results, ShardId, Slot,
};

/// A hold that time has ended.
#[derive(Clone, Copy, Debug)]
pub struct Expiry {
    pub account: AccountId,
    pub hold: RequestId,
    pub given_back: u64,
    pub balance: i64,
}

/// What a request added to an account's two balances.
#[derive(Clone, Copy, Debug, Default)]
pub struct Effect {
    pub available: i64,
    pub posted: i64,
}

/// What one entry's answers do not tell.
#[derive(Debug, Default)]
pub struct Notes {
    pub expiries: Vec<Expiry>,
    /// One for each request that was carried out, but for those of kind `authorize`.
    pub effects: Vec<Effect>,
}

/// An entry, and what the ledger made of it.
#[derive(Debug)]
pub struct Trail {
    pub(crate) shard: ShardId,
    pub(crate) after: Point,
    pub(crate) entry: Entry,
    /// Every frame's, joined.
    pub(crate) results: Vec<u8>,
    pub(crate) notes: Notes,
}

impl Trail {
    /// The slot of the entry before.
    pub fn after(&self) -> Slot {
        self.after.slot
    }

    /// The entry's slot.
    pub fn slot(&self) -> Slot {
        self.entry.point.slot
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.entry.body.len() + self.results.len()
    }

    /// Appends the entry's block of the feed to `out`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let Entry { epoch, point, time, .. } = self.entry;
        let mut block = BlockWriter::new(BlockHeader { after: self.after, point, epoch, time }, out);
        // An account gives back its expired holds before it does anything else, and ledger time stands still
        // within an entry. So wherever in the entry an expiry was noticed, it may as well have come first.
        self.expiries().for_each(|change| block.push(&change));
        self.for_each_decision(|change| block.push(&change));
        block.finish();
    }

    fn expiries(&self) -> impl Iterator<Item = Change> {
        self.notes.expiries.iter().enumerate().map(|(index, expiry)| Change {
            position: FeedPosition::of_expiry(self.slot(), self.shard, index),
            time: self.entry.time,
            account: expiry.account,
            id: expiry.hold,
            kind: Change::EXPIRY,
            outcome: Outcome::OK,
            amount: expiry.given_back.cast_signed(),
            available_change: expiry.given_back.cast_signed(),
            posted_change: 0,
            balance: expiry.balance,
            hold: Some(expiry.hold),
        })
    }

    fn for_each_decision(&self, mut sink: impl FnMut(Change)) {
        let (mut rest, mut effects) = (&self.results[..], self.notes.effects.iter().copied());
        for (sequencer, commands) in self.entry.frames() {
            let position = |index| Position::new(self.slot(), self.shard, sequencer, index);
            let mut results = Results::new(position(0), rest);
            for (request, index) in Requests::new(commands).zip(0..) {
                let answer = results.take().expect("every command has its answer");
                let is_first = answer.outcome.class() == Class::Decided && answer.position == position(index);
                if !is_first || request.kind.is_read() {
                    continue;
                }
                let Request { kind, id, account, .. } = request;
                let asked = request.amount.cast_signed();
                let effect = match (answer.outcome, kind) {
                    (Outcome::OK, Kind::AUTHORIZE) => Effect { available: -asked, posted: -asked },
                    (Outcome::OK, _) => effects.next().unwrap_or_default(),
                    _ => Effect::default(),
                };
                sink(Change {
                    position: answer.position.into(),
                    time: self.entry.time,
                    account,
                    id,
                    kind,
                    outcome: answer.outcome,
                    amount: if matches!(kind, Kind::REVERSE | Kind::CLOSE_HOLD) {
                        effect.available
                    } else {
                        asked
                    },
                    available_change: effect.available,
                    posted_change: effect.posted,
                    balance: answer.balance,
                    hold: if kind == Kind::AUTHORIZE { None } else { hold_of(&request) },
                });
            }
            rest = results.rest();
        }
    }
}

fn hold_of(request: &Request) -> Option<RequestId> {
    match Instruction::parse(request)? {
        Instruction::PlaceHold { .. } => Some(request.id),
        Instruction::IncreaseHold(hold, _)
        | Instruction::Capture(hold, _)
        | Instruction::Release(hold, _)
        | Instruction::CloseHold(hold) => Some(hold),
        _ => None,
    }
}
