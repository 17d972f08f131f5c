//! Applying large entries on another thread.
//!
//! The ledger is over half of a busy replica's work, and whatever arrives while it runs has to wait: frames, confirmations,
//! other shards' answers, and the next tick. So the replica *lends* it to the driver, with a run of entries, and gets it back with
//! their results. Nothing is shared, and the simulator can make a loan last for any time.
//!
//! Meanwhile the replica knows only what the ledger showed as it left. That is never ahead of the truth, and to everybody else
//! it looks as if the entries had yet to be applied. Whatever needs the ledger itself waits for its return.

use ledger::{Calendar, Ledger, Stats};
use types::{Entry, Epoch, HashKey, Lineage, Point, ReplicaId, Slot};

use crate::ordering::pending_results::ResultsOf;

/// Entries that follow each other, and that are applied at one go.
pub struct Run {
    pub entries: Vec<Entry>,
    /// If not, they are applied speculatively.
    pub is_committed: bool,
    /// The sequencer that needs its results themselves, and not only their digest.
    pub own: ReplicaId,
}

impl Run {
    pub fn bytes(&self) -> usize {
        self.entries.iter().map(|entry| entry.body.len()).sum()
    }

    /// Applies them while `has_time`, but not past a checkpoint that is due. Returns the results, each with its entry's epoch.
    pub fn apply(&self, ledger: &mut Ledger, mut has_time: impl FnMut() -> bool) -> Vec<(Epoch, ResultsOf)> {
        let mut all = Vec::new();
        for entry in &self.entries {
            if ledger.lacks_buckets_of(entry) {
                break;
            }
            let note = |sequencer, results: &[u8]| {
                all.push((
                    entry.epoch,
                    ResultsOf::new(sequencer, entry.point, results, sequencer == self.own),
                ))
            };
            if self.is_committed {
                ledger.apply_while(entry, &mut has_time, note);
            } else {
                ledger.apply_speculatively_while(entry, &mut has_time, note);
            }
            if ledger.is_within_entry() || (self.is_committed && ledger.checkpoint_is_due()) {
                break;
            }
        }
        all
    }
}

/// A ledger that is away from its replica, with the entries that it is to apply.
pub struct Loan {
    ledger: Box<Ledger>,
    run: Run,
}

/// The same ledger on its way back.
pub struct Applied {
    pub(crate) ledger: Box<Ledger>,
    pub(crate) results: Vec<(Epoch, ResultsOf)>,
}

impl Loan {
    /// Entries of this size take about as long as lending them does. Larger ones would make the core thread late with
    /// frames and answers (journal/decisions/runs-of-authorizations.md).
    pub const WORTHWHILE_BYTES: usize = 16 * 1024;

    /// The ledger, as yet without the entries.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// Applies them while `has_time`, so that the first results need not wait for long. The replica sees to the rest.
    pub fn apply(mut self, has_time: impl FnMut() -> bool) -> Applied {
        Applied { results: self.run.apply(&mut self.ledger, has_time), ledger: self.ledger }
    }
}

impl Applied {
    /// The ledger, with as much of the entries as there was time for.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }
}

/// Where a replica has its ledger.
pub enum LedgerSeat {
    Here(Box<Ledger>),
    Lent(Box<Receipt>),
}

/// What a ledger showed as it left, and which entries it took.
pub struct Receipt {
    applied: Point,
    lineage: Lineage,
    hash_key: HashKey,
    stats: Stats,
    calendar: Option<Calendar>,
    id_refusals: u64,
    trail_bytes: usize,
    differs_at: Option<Slot>,
    pub first: Slot,
    pub last: Slot,
}

/// Each is the [`Ledger`]'s method of that name.
macro_rules! shown {
    ($($name:ident: $type:ty),*) => {$(
        pub fn $name(&self) -> $type {
            match self {
                Self::Here(ledger) => ledger.$name(),
                Self::Lent(receipt) => receipt.$name.clone(),
            }
        }
    )*};
}

impl LedgerSeat {
    shown!(applied: Point, lineage: Lineage, hash_key: HashKey, stats: Stats, id_refusals: u64, trail_bytes: usize);
    shown!(differs_at: Option<Slot>, calendar: Option<Calendar>);

    pub fn here(&self) -> Option<&Ledger> {
        if let Self::Here(ledger) = self { Some(ledger) } else { None }
    }

    pub fn here_mut(&mut self) -> Option<&mut Ledger> {
        if let Self::Here(ledger) = self { Some(ledger) } else { None }
    }

    pub fn lend(&mut self, run: Run) -> Loan {
        let receipt = Receipt {
            applied: self.applied(),
            lineage: self.lineage(),
            hash_key: self.hash_key(),
            stats: self.stats(),
            calendar: self.calendar(),
            id_refusals: self.id_refusals(),
            trail_bytes: self.trail_bytes(),
            differs_at: self.differs_at(),
            first: run.entries[0].point.slot,
            last: run.entries[run.entries.len() - 1].point.slot,
        };
        let Self::Here(ledger) = std::mem::replace(self, Self::Lent(Box::new(receipt))) else {
            unreachable!("a ledger is lent once at a time")
        };
        Loan { ledger, run }
    }
}
