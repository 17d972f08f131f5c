//! The thread to which a busy replica lends its ledger.
//!
//! An entry is usually applied before it is synced, and its results may not leave until then. So the ledger's return wakes the
//! core thread only if that has said that it waits for nothing else.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, fence};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, bounded};
use net::Wakeup;
use net::host::Priority;
use protocol::{Applied, Loan};

use crate::members::Life;
use crate::{NodeError, threads};

/// A replica has one loan at a time. The others could only be those of its earlier lives.
const MOST_LOANS: usize = 8;
/// Results, the feed and checkpoints wait for the ledger. But it stands idle for about 0.1 ms between two loans.
const LONGEST_LOAN: Duration = Duration::from_millis(2);

/// The core thread's end.
pub(crate) struct LedgerThread {
    loans: mpsc::SyncSender<(Life, Loan)>,
    returns: Receiver<(Life, Applied, Duration)>,
    is_awaited: Arc<AtomicBool>,
}

impl LedgerThread {
    /// The thread has the priority of its caller.
    pub(crate) fn start(core: Arc<Wakeup>) -> Result<Self, NodeError> {
        let (loans, lent) = mpsc::sync_channel::<(Life, Loan)>(MOST_LOANS);
        let ((give_back, returns), is_awaited) = (bounded(MOST_LOANS), Arc::<AtomicBool>::default());
        let end = Self { loans, returns, is_awaited: Arc::clone(&is_awaited) };
        threads::spawn("ledger", Priority::Normal, move || {
            for (life, loan) in lent {
                let started = Instant::now();
                let applied = loan.apply(|| started.elapsed() < LONGEST_LOAN);
                _ = give_back.send((life, applied, started.elapsed()));
                fence(SeqCst);
                if is_awaited.load(SeqCst) {
                    core.ring();
                }
            }
        })?;
        Ok(end)
    }

    pub(crate) fn lend(&self, life: Life, loan: Loan) {
        assert!(self.loans.try_send((life, loan)).is_ok(), "a replica has one loan at a time");
    }

    /// A ledger that has returned, and how long it was at work.
    pub(crate) fn take_back(&self) -> Option<(Life, Applied, Duration)> {
        self.returns.try_recv().ok()
    }

    /// Says whether a ledger's return is to wake the core thread. False if so, and it has returned already.
    pub(crate) fn allows_sleep(&self, is_awaited: bool) -> bool {
        self.is_awaited.store(is_awaited, SeqCst);
        fence(SeqCst);
        !is_awaited || self.returns.is_empty()
    }
}
