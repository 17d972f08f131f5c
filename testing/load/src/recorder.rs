//! Takes every answer from the senders: into the figures, the history and the audit.

use std::collections::BTreeSet;
use std::{io, thread};

use types::{AccountId, Outcome};

use crate::audit::{Audit, Audited};
use crate::batch_queue::{Loader, Unloader, batch_queue};
use crate::dispatcher::DispatchProgress;
use crate::history::{Exchange, Phase, Share};
use crate::progress::Control;
use crate::statistics::Statistics;

/// Batches of answers that may wait for each of the two stages: a third of a second at peak.
pub(crate) const QUEUED_BATCHES: usize = 1024;

/// Where records go.
pub(crate) trait History {
    fn append(&mut self, exchange: &Exchange) -> io::Result<()>;
}

/// The accounts that a history names and that may exist.
struct Named {
    opened: u64,
    /// A bit for each account up to `opened`.
    bits: Vec<u64>,
    /// Accounts that the run did not open, and has not been told are unknown.
    others: BTreeSet<AccountId>,
}

impl Named {
    fn was_opened(&self, account: AccountId) -> bool {
        (1..=self.opened).contains(&account.0)
    }

    #[inline]
    fn note(&mut self, account: AccountId, outcome: Outcome) {
        if self.was_opened(account) {
            self.bits[(account.0 / 64) as usize] |= 1 << (account.0 % 64);
        } else if outcome != Outcome::UNKNOWN_ACCOUNT {
            self.others.insert(account);
        }
    }

    fn contains(&self, account: AccountId) -> bool {
        if self.was_opened(account) {
            self.bits[(account.0 / 64) as usize] >> (account.0 % 64) & 1 == 1
        } else {
            self.others.contains(&account)
        }
    }
}

/// Takes each batch into the figures, and passes it on.
fn count(
    senders: &Unloader<Exchange>,
    onward: &Loader<Exchange>,
    dispatch_progress: &DispatchProgress,
    control: &Control,
) -> Option<Statistics> {
    let (mut batch, mut statistics) = (Vec::new(), None);
    while senders.receive(&mut batch).is_ok() {
        let start = *dispatch_progress.start.wait();
        let statistics = statistics.get_or_insert_with(|| Statistics::new(start));
        batch.iter().for_each(|exchange| statistics.note(exchange));
        onward.send(&mut batch).expect("the recorder takes every batch");
        let mut progress = control.progress();
        progress.counts = statistics.counts();
        progress.done = progress.counts.offered;
    }
    statistics.or_else(|| dispatch_progress.start.get().map(|&start| Statistics::new(start)))
}

pub(crate) struct Recorder<H> {
    history: Option<H>,
    share: Share,
    named: Named,
    audit: Option<Audit>,
}

impl<H: History> Recorder<H> {
    pub fn new(accounts: u32, history: Option<H>, share: Share, audit: Option<Audit>) -> Self {
        let bits = vec![0; accounts as usize / 64 + 1];
        Self {
            history,
            share,
            named: Named { opened: accounts.into(), bits, others: BTreeSet::new() },
            audit,
        }
    }

    /// Runs until every sender has finished. A history that cannot be written stops the load. Returns `None` if
    /// it never started.
    pub fn follow(
        &mut self,
        senders: &Unloader<Exchange>,
        dispatch_progress: &DispatchProgress,
        control: &Control,
    ) -> Option<Statistics> {
        let (onward, counted) = batch_queue(QUEUED_BATCHES);
        thread::scope(|scope| {
            let counter = thread::Builder::new()
                .name("load-figures".into())
                .spawn_scoped(scope, move || count(senders, &onward, dispatch_progress, control))
                .expect("a process that has started its senders can start one more thread");
            self.record(&counted, control);
            counter.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }

    fn record(&mut self, counted: &Unloader<Exchange>, control: &Control) {
        let mut batch = Vec::new();
        while counted.receive(&mut batch).is_ok() {
            // One pass for each job, so that the cache misses of neighbouring records overlap.
            if let Some(audit) = &mut self.audit {
                audit.note_all(&batch);
            }
            if batch.iter().try_for_each(|exchange| self.write(exchange)).is_err() {
                control.stop();
            }
        }
    }

    #[inline]
    pub fn write(&mut self, exchange: &Exchange) -> io::Result<()> {
        let account = exchange.arrival.account;
        let Some(history) = self.history.as_mut().filter(|_| self.share.includes(account)) else {
            return Ok(());
        };
        self.named.note(account, exchange.outcome);
        history.append(exchange)
    }

    /// The accounts that the history or the audit needs a final read of.
    pub fn accounts_to_read(&self) -> Vec<AccountId> {
        let opened = (1..=self.named.opened).map(AccountId);
        let needed = opened.filter(|&account| self.audit.is_some() || self.named.contains(account));
        needed.chain(self.named.others.iter().copied()).collect()
    }

    pub fn note_final_read(&mut self, read: &Exchange) {
        debug_assert_eq!(read.phase, Phase::FinalRead);
        if let Some(audit) = &mut self.audit {
            audit.compare(read);
        }
        let account = read.arrival.account;
        // An account that was opened is recorded even if it has vanished: that is for the checker to see.
        let should_exist = self.named.was_opened(account) || read.outcome != Outcome::UNKNOWN_ACCOUNT;
        if should_exist && self.named.contains(account) {
            // A failure is told when the history is finished.
            let _ = self.write(read);
        }
    }

    pub fn finish(self) -> (Option<H>, Option<Audited>) {
        (self.history, self.audit.map(Audit::finish))
    }
}
