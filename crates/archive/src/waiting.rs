//! Waiting until the archive has come far enough to answer, which a position in the log decides.

use std::thread::sleep;
use std::time::{Duration, Instant, UNIX_EPOCH};

use client::feed::{Change, FeedPosition};
use types::{AccountId, Kind, Slot, UnixTime};

use crate::manifest::Track;
use crate::timing::{BETWEEN_LOOKS, TIME_TO_ARCHIVE};
use crate::{Archive, ArchiveError, Coverage, Query, Result, View, format_time};

impl Archive {
    /// Fails unless it has every change of every shard through this `slot` before its `patience` is over.
    pub fn wait_for(&self, slot: Slot, patience: Duration) -> Result<()> {
        until(Instant::now() + patience, || self.expect_reached(slot))
    }

    fn expect_reached(&self, slot: Slot) -> Result<()> {
        let reached = self.progress()?;
        if reached.slot >= slot { Ok(()) } else { Err(ArchiveError::NotYet(format_time(reached.time))) }
    }

    /// Waits a few seconds at most, until it has all that an answer with this `slot` has done to `account`, or else to any.
    ///
    /// A transfer's answer has the slot of its debit, and its other steps come later. Finding those transfers reads the runs with that slot.
    pub fn wait_for_answer(&self, slot: Slot, account: Option<AccountId>) -> Result<()> {
        let deadline = Instant::now() + TIME_TO_ARCHIVE;
        let now = UnixTime(0) + UNIX_EPOCH.elapsed().unwrap_or_default();
        let has_all_shards = until(deadline, || match (self.expect_reached(slot), account) {
            (Err(ArchiveError::NotYet(_)), Some(account))
                if self.read(|view| is_current_for(view, account, slot, now))? =>
            {
                Ok(false)
            }
            (reached, _) => reached.map(|()| true),
        })?;
        if !has_all_shards {
            return Ok(());
        }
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

/// Whether `account` has a change in `slot`, and its shard is archived up to `now` by the wall clocks. A shard that is down then holds up nothing.
fn is_current_for(view: &View, account: AccountId, slot: Slot, now: UnixTime) -> Result<bool> {
    let manifest = view.manifest;
    let is_current = |track: &Track| track.slot >= slot && track.wall() >= now;
    if !manifest.tracks.iter().any(is_current) {
        return Ok(false);
    }
    let query =
        Query::new(None, None, Some(FeedPosition::start_of(slot.next())), Some(1)).expect("one is allowed");
    let newest = view.transactions(account, &query, Coverage::default())?.changes.pop();
    Ok(newest.map(|it| it.position).filter(|it| it.slot == slot).is_some_and(|position| {
        let may_have_moved = manifest.splits.iter().any(|it| it.parent == position.shard() && it.cut >= slot);
        !may_have_moved && manifest.track(position.shard()).is_some_and(is_current)
    }))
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

fn until<T>(deadline: Instant, look: impl Fn() -> Result<T>) -> Result<T> {
    loop {
        match look() {
            Err(error) if !error.is_lasting() && Instant::now() < deadline => sleep(BETWEEN_LOOKS),
            seen => return seen,
        }
    }
}
