//! Waiting until the archive has come far enough to answer, which a position in the log decides, and no clock.

use std::thread::sleep;
use std::time::{Duration, Instant};

use client::feed::Change;
use types::{AccountId, Kind, Slot};

use crate::timing::{BETWEEN_LOOKS, TIME_TO_ARCHIVE};
use crate::{Archive, ArchiveError, Result, View, format_time};

impl Archive {
    /// Fails unless it has every change of every shard through this `slot` before its `patience` is over.
    pub fn wait_for(&self, slot: Slot, patience: Duration) -> Result<()> {
        until(Instant::now() + patience, || match self.progress()? {
            reached if reached.slot >= slot => Ok(()),
            reached => Err(ArchiveError::NotYet(format_time(reached.time))),
        })
    }

    /// Waits a few seconds at most, until it has all that an answer with this `slot` has done to `account`, or else to any.
    ///
    /// A transfer's answer has the slot of its debit, and its other steps come later. Finding those transfers reads the runs with that slot.
    pub fn wait_for_answer(&self, slot: Slot, account: Option<AccountId>) -> Result<()> {
        let deadline = Instant::now() + TIME_TO_ARCHIVE;
        self.wait_for(slot, TIME_TO_ARCHIVE)?;
        let debits = self.read(|view| debits_in(view, slot, account))?;
        let keys = Vec::from_iter(debits.iter().map(|debit| (debit.account, debit.id)));
        until(deadline, || {
            self.read(|view| {
                // The payee's shard may be archived later than the payer's.
                let (records, reached) = (view.records(&keys)?, view.manifest.progress().slot);
                let mut ends = debits.iter().zip(&records).map(|(debit, record)| debit.end_among(record));
                let have_ended = ends.all(|end| end.is_some_and(|it| it.position.slot <= reached));
                have_ended.then_some(()).ok_or(ArchiveError::InTransit)
            })
        })
    }
}

fn debits_in(view: &View, slot: Slot, account: Option<AccountId>) -> Result<Vec<Change>> {
    let note = |debits: &mut Vec<Change>, change: &Change| {
        let is_party = |account| change.account == account || change.counterparty() == Some(account);
        if change.kind == Kind::TRANSFER && change.posted_change != 0 && account.is_none_or(is_party) {
            debits.push(change.clone());
        }
    };
    let mut debits = Vec::new();
    view.fold_changes(slot..=slot, note, |more, _| debits.extend(more)).map(|()| debits)
}

fn until(deadline: Instant, look: impl Fn() -> Result<()>) -> Result<()> {
    loop {
        match look() {
            Err(error) if !error.is_lasting() && Instant::now() < deadline => sleep(BETWEEN_LOOKS),
            seen => return seen,
        }
    }
}
