//! Histories: what each request got back, and when.

use client::Completion;
use types::{AccountId, Class, Kind, NodeId, Outcome, Position, Posting, Request, Statement, UnixTime};
use xxhash_rust::xxh3::xxh3_64;

use crate::trace::Arrival;
use crate::traffic::HOTTEST_ACCOUNTS;

/// Why a request was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// It was in the trace or the generated traffic.
    Load = 0,
    /// It repeats a request whose outcome is unknown.
    Settling = 1,
    /// It reads an account after everything else has ended.
    FinalRead = 2,
    /// It reads an account before the load, for a check that has no earlier history.
    FirstRead = 3,
}

/// One request and its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exchange {
    /// The request, in Unix time.
    pub arrival: Arrival,
    /// Before the first attempt left.
    pub sent: UnixTime,
    /// After the answer arrived, or the client gave up.
    pub answered: UnixTime,
    /// Zero unless it was decided.
    pub position: Position,
    /// Zero unless it was decided.
    pub balance: i64,
    /// One figure of the answer's payload, up to 2^32-1: the amount that it names, unless `check/src/record.rs` gives another.
    pub moved: u32,
    /// Who answered. It means nothing unless the request was decided.
    pub node: NodeId,
    /// How it ended.
    pub outcome: Outcome,
    /// Why it was sent.
    pub phase: Phase,
}

/// A request on its way.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Attempt {
    pub arrival: Arrival,
    pub sent: UnixTime,
    pub phase: Phase,
}

impl Attempt {
    #[inline]
    pub fn request(self, payload: &[u8]) -> Request<'_> {
        let Arrival { kind, id, account, amount, .. } = self.arrival;
        Request { kind, id, account, amount, payload }
    }

    /// An end that no node had a part in.
    pub fn undecided(self, answered: UnixTime, outcome: Outcome) -> Exchange {
        let (Self { arrival, sent, phase }, (position, balance, moved, node)) = (self, Default::default());
        Exchange { arrival, sent, answered, position, balance, moved, node, outcome, phase }
    }

    #[inline]
    pub fn completed<T>(self, answered: UnixTime, completion: &Completion<T>) -> Exchange {
        let Completion { outcome, position, balance, node, .. } = *completion;
        let moved = if completion.payload.is_empty() { 0 } else { moved(self.arrival.kind, completion) };
        Exchange {
            position,
            balance,
            moved,
            node: node.unwrap_or_default(),
            ..self.undecided(answered, outcome)
        }
    }
}

fn moved<T>(kind: Kind, Completion { balance, payload, .. }: &Completion<T>) -> u32 {
    let statement = || Statement::decode(payload).ok();
    let amount = match kind {
        Kind::READ_PROFILE => None,
        Kind::READ_SUMMARY => statement().map(|it| it.posted.abs_diff(*balance)),
        Kind::READ_STATEMENT => {
            statement().map(|it| it.holds.iter().fold(0, |sum: u64, hold| sum.saturating_add(hold.remaining)))
        }
        Kind::READ_FULL_SUMMARY => statement().map(|it| it.arrears),
        Kind::READ_FULL_STATEMENT => statement().map(|it| it.pending_refunds),
        kind if kind.is_forced() => {
            Posting::decode(payload).map(|it| it.to_arrears.saturating_add(it.from_hold))
        }
        _ => payload.first_chunk().copied().map(u64::from_le_bytes),
    };
    amount.unwrap_or(0).try_into().unwrap_or(u32::MAX)
}

impl Exchange {
    /// The size of a history record.
    pub const BYTES: usize = 96;

    /// The history record.
    #[inline]
    pub fn encode(&self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        bytes[..48].copy_from_slice(&self.arrival.encode());
        bytes[48..56].copy_from_slice(&self.sent.0.to_le_bytes());
        bytes[56..64].copy_from_slice(&self.answered.0.to_le_bytes());
        bytes[64..72].copy_from_slice(&self.position.slot.0.to_le_bytes());
        bytes[72..80].copy_from_slice(&self.position.place.to_le_bytes());
        bytes[80..88].copy_from_slice(&self.balance.to_le_bytes());
        bytes[88..90].copy_from_slice(&self.node.0.to_le_bytes());
        bytes[90] = self.outcome.0;
        bytes[91] = self.phase as u8;
        bytes[92..].copy_from_slice(&self.moved.to_le_bytes());
        bytes
    }

    /// Whether the request must be sent again to learn what became of it. While it is being settled, a refusal
    /// speaks only of the latest attempt, so it ends the matter only if every later one would get it too.
    #[inline]
    pub(crate) fn needs_settling(&self) -> bool {
        match self.outcome.class() {
            Class::Decided => false,
            Class::Unknown => true,
            Class::Refused => self.phase == Phase::Settling && !is_final_refusal(self.outcome),
        }
    }
}

/// Whether trying again is pointless.
fn is_final_refusal(outcome: Outcome) -> bool {
    matches!(outcome, Outcome::TOO_OLD | Outcome::ID_CONFLICT | Outcome::INVALID)
}

/// The accounts whose requests a history records. The choice depends on nothing but the account's number, so
/// the histories of several runs with the same share can be checked together.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Share {
    highest_hash: u64,
    /// Accounts up to this are recorded whatever their hash.
    hottest: u64,
}

impl Share {
    pub fn new(share: f64) -> Self {
        Self { highest_hash: (share * u64::MAX as f64) as u64, hottest: HOTTEST_ACCOUNTS }
    }

    pub fn with_hottest(self, records_them: bool) -> Self {
        Self { hottest: if records_them { HOTTEST_ACCOUNTS } else { 0 }, ..self }
    }

    #[inline]
    pub fn includes(self, account: AccountId) -> bool {
        self.highest_hash == u64::MAX
            || account.0 <= self.hottest
            || xxh3_64(&account.0.to_le_bytes()) <= self.highest_hash
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use types::Slot;

    use super::*;
    use crate::trace::tests::arrival;

    pub fn exchange(arrival: Arrival, latency_ns: u64, outcome: Outcome) -> Exchange {
        Exchange {
            arrival,
            sent: UnixTime(arrival.at_ns),
            answered: UnixTime(arrival.at_ns + latency_ns),
            position: Position { slot: Slot(11), place: 12 },
            balance: -13,
            moved: 0,
            node: NodeId(2),
            outcome,
            phase: Phase::Load,
        }
    }

    #[test]
    fn a_history_record_has_the_documented_layout() {
        let exchange =
            Exchange { phase: Phase::Settling, ..exchange(arrival(2_000_000), 5, Outcome::OVERFLOW) };
        let bytes = exchange.encode();
        let words: Vec<_> = bytes.as_chunks().0.iter().map(|&word| i64::from_le_bytes(word)).collect();
        let (request, answer) = words.split_at(6);
        assert_eq!(request, [2_000_000, 7, 2 << 16, 3, 250, 1 | 1 << 32]);
        assert_eq!(answer, [2_000_000, 2_000_005, 11, 12, -13, 2 | 6 << 16 | 1 << 24]);
    }

    #[test]
    fn a_share_takes_its_part_of_the_accounts_and_always_the_hottest() {
        let count = |share, last| (1..=last).filter(|&n| Share::new(share).includes(AccountId(n))).count();
        assert!((9_500..10_500).contains(&count(0.1, 100_000)));
        assert_eq!(count(1.0, 100_000), 100_000);
        assert_eq!(count(0.0, 100_000), HOTTEST_ACCOUNTS as usize);
    }
}
