//! Proving that the books balance: that no transfer has only one side, and that the archive's changes sum to a backup's accounts.
//!
//! Every slot is a consistent cut, so both are judged at one slot: the backup's, or else the last of which the archive has every shard.
//! A change names one account, and its kind implies the other side: the issuer, the card network, or the money in transit.

mod accounts;
mod transfers;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use archive::{Archive, ArchiveError, Change, Coverage, View, format_time};
use types::{Currency, Kind, Outcome, Slot, Transfer, UnixTime};

pub use self::accounts::{Difference, Money};
use self::accounts::{Holdings, Sums};
use self::transfers::Pairing;
pub use self::transfers::Steps;
use crate::backup::Backup;

const BETWEEN_REPORTS: Duration = Duration::from_secs(5);
/// A continuous backup is usually a second ahead of the archive.
const TIME_TO_CATCH_UP: Duration = Duration::from_secs(10);

/// What was found.
#[derive(Debug, Default)]
pub struct Findings {
    /// The slot at which all of it is true.
    pub slot: Slot,
    /// How many changes were read.
    pub changes: u64,
    /// How many transfers had left their payers, and neither arrived nor come back.
    pub in_transit: u64,
    /// The transfers that have made or lost money, oldest first.
    pub one_sided: Vec<OneSided>,
    /// How many accounts were compared.
    pub accounts: u64,
    /// Those that differ, by their numbers.
    pub differences: Vec<Difference>,
    /// By currency, if accounts were compared.
    pub trial_balances: BTreeMap<Option<Currency>, TrialBalance>,
}

/// A transfer whose steps do not sum to nothing, and never will.
#[derive(Clone, Copy, Debug)]
pub struct OneSided {
    /// Its terms.
    pub transfer: Transfer,
    /// What the archive has of it.
    pub steps: Steps,
    /// Whether its other steps may only be missing from the archive, which begins late or has a gap.
    pub may_be_cut_off: bool,
}

/// Where one currency's money has come from, and where it is, in minor units.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TrialBalance {
    /// What the earlier backup had in its accounts and in transit.
    pub opening: i128,
    /// What the issuer has put in, with opening balances and credits, and by giving a currency to an account that a transfer had paid.
    pub issuer: i128,
    /// Refunds and reversals, less payments.
    pub network: i128,
    /// What transfers with one side have made, less what they have lost.
    pub one_sided: i128,
    /// The posted balances of the backup's accounts.
    pub accounts: i128,
    /// What transfers have taken from those, and will give back.
    pub in_transit: i128,
}

impl TrialBalance {
    /// The money that the backup has, and nothing in the archive explains.
    pub fn unexplained(&self) -> i128 {
        self.accounts + self.in_transit - self.opening - self.issuer - self.network - self.one_sided
    }
}

impl Findings {
    /// Whether there is nothing for a person to look into.
    pub fn is_clean(&self) -> bool {
        self.one_sided.is_empty()
            && self.differences.is_empty()
            && self.trial_balances.values().all(|it| it.unexplained() == 0)
    }
}

/// Checks every transfer that has a step `from` this time on, and perhaps some earlier ones.
pub fn check_transfers(archive: &Archive, from: Option<UnixTime>) -> anyhow::Result<(Findings, Coverage)> {
    Ok(archive.read(|view| {
        let coverage = view.coverage()?;
        let first = from.map_or(Ok(Slot(0)), |from| view.first_slot_from(from))?;
        let (mut pairing, slot) = (Pairing::default(), coverage.through.slot);
        let note = |pairing: &mut Pairing, change: &Change| {
            Steps::of(change).into_iter().for_each(|(transfer, steps)| pairing.add(transfer, steps));
        };
        let changes = scan(view, first..=slot, note, |more| pairing.add_all(more))?;
        let earlier = steps_before(view, first, pairing.unfinished())?;
        earlier.into_iter().for_each(|(transfer, steps)| pairing.add(transfer, steps));
        let mut findings = Findings { slot, changes, ..Findings::default() };
        for (transfer, steps) in pairing.unbalanced() {
            let may_be_cut_off = coverage.begins_too_late_for(transfer.id);
            if steps.is_in_transit() && !may_be_cut_off {
                findings.in_transit += 1;
            } else if !may_be_cut_off || from.is_none_or(|from| from.millis() <= transfer.id.millis()) {
                findings.one_sided.push(OneSided { transfer, steps, may_be_cut_off });
            }
        }
        Ok((findings, coverage))
    })?)
}

/// Compares each account of `backup` with the sum of its changes: since the cluster began, or since the `opening` backup.
pub fn check_books(archive: &Archive, backup: &Backup, opening: Option<&Backup>) -> anyhow::Result<Findings> {
    expect_all_between(archive, opening, backup)?;
    let slot = backup.summary().slot;
    let first = opening.map_or(Slot(0), |it| it.summary().slot.next());
    let opening = opening.map(|it| holdings_of(it, archive)).transpose()?.unwrap_or_default();
    let closing = holdings_of(backup, archive)?;
    Ok(archive.read(|view| {
        let (sums, mut all) = (Sums::beside(&closing), Tally::default());
        for row in &opening.accounts {
            all.trial_balances.entry(sums.add(row.account, row.money)).or_default().opening +=
                i128::from(row.money.posted);
        }
        for (transfer, steps) in opening.transfers.unbalanced() {
            all.trial_balances.entry(closing.currency_of(transfer)).or_default().opening -= steps.posted;
        }
        all.transfers = opening.transfers.clone();
        let changes =
            scan(view, first..=slot, |tally: &mut Tally, it| tally.note(it, &sums), |it| all.add(it))?;

        let (accounts, differences) = (closing.accounts.len() as u64, sums.differences());
        let mut findings = Findings { slot, changes, accounts, differences, ..Findings::default() };
        for row in &closing.accounts {
            all.trial_balances.entry(row.currency).or_default().accounts += i128::from(row.money.posted);
        }
        // What the backup will still deliver is its own word, and no sum of the archive's.
        for (transfer, steps) in closing.transfers.unbalanced() {
            all.trial_balances.entry(closing.currency_of(transfer)).or_default().in_transit -= steps.posted;
            findings.in_transit += 1;
        }
        for (transfer, steps) in all.transfers.unbalanced().filter(|(_, it)| !it.is_in_transit()) {
            all.trial_balances.entry(closing.currency_of(transfer)).or_default().one_sided += steps.posted;
            findings.one_sided.push(OneSided { transfer, steps, may_be_cut_off: false });
        }
        Ok(Findings { trial_balances: all.trial_balances, ..findings })
    })?)
}

/// A debt outlives its receipt if an accepted loss takes its end. Only the archive then knows that the payee has the money.
fn holdings_of(backup: &Backup, archive: &Archive) -> anyhow::Result<Holdings> {
    let mut holdings = Holdings::of(backup)?;
    let undelivered = || holdings.transfers.unbalanced().map(|(transfer, _)| transfer);
    let steps = archive.read(|view| steps_before(view, backup.summary().slot.next(), undelivered()))?;
    for (transfer, credit) in steps.into_iter().filter(|(_, it)| it.delivery == Some(Outcome::OK)) {
        holdings.transfers.add(transfer, credit);
    }
    Ok(holdings)
}

/// The steps that these `transfers` have before the slot `end`. It reads the changes from the oldest debit on.
fn steps_before(
    view: &View,
    end: Slot,
    transfers: impl Iterator<Item = Transfer>,
) -> Result<Vec<(Transfer, Steps)>, ArchiveError> {
    let (wanted, mut found) = (BTreeSet::from_iter(transfers.filter(|it| it.debited < end)), Vec::new());
    if let Some(first) = wanted.iter().map(|transfer| transfer.debited).min() {
        let note = |some: &mut Vec<_>, change: &Change| {
            some.extend(Steps::of(change).filter(|(transfer, _)| wanted.contains(transfer)));
        };
        scan(view, first..=Slot(end.0 - 1), note, |some| found.extend(some))?;
    }
    Ok(found)
}

/// Replaying a backup takes minutes, so this comes first.
fn expect_all_between(archive: &Archive, opening: Option<&Backup>, backup: &Backup) -> anyhow::Result<()> {
    for summary in opening.into_iter().chain([backup]).map(Backup::summary) {
        let reach = || {
            let reach = archive.read(|view| Ok(view.reach_in(summary.cluster)))?;
            reach.with_context(|| format!("the archive is not that of cluster {}", summary.cluster))
        };
        if reach()? < summary.slot {
            // The next look says how far it has come.
            _ = archive.wait_for(summary.slot, TIME_TO_CATCH_UP);
        }
        let reach = reach()?;
        ensure!(
            summary.slot <= reach,
            "the archive has that cluster's changes only up to slot {reach}, and the backup is of slot {}; run `clockwork archive \
             --until-now`, or take an earlier moment",
            summary.slot
        );
    }
    let opening = opening.map(Backup::summary);
    ensure!(
        opening.is_none_or(|it| it.slot <= backup.summary().slot),
        "the opening backup is the later of the two"
    );
    match archive.read(|view| view.coverage())?.since {
        Some(since) if opening.is_none_or(|it| it.time < since) => anyhow::bail!(
            "the archive is complete only from {}; give a backup from after that as --opening",
            format_time(since)
        ),
        _ => Ok(()),
    }
}

/// What some changes come to.
#[derive(Default)]
struct Tally {
    trial_balances: BTreeMap<Option<Currency>, TrialBalance>,
    transfers: Pairing,
}

impl Tally {
    fn note(&mut self, change: &Change, sums: &Sums) {
        let money = Money { posted: change.posted_change, available: change.available_change };
        let step = Steps::of(change).inspect(|&(transfer, steps)| self.transfers.add(transfer, steps));
        if money != Money::default() || (change.kind, change.outcome) == (Kind::OPEN, Outcome::OK) {
            let posted = i128::from(money.posted);
            let balance = self.trial_balances.entry(sums.add(change.account, money)).or_default();
            match (change.kind, step) {
                // This cancels out, unless the issuer has since given the two accounts different currencies.
                (_, Some((transfer, _))) => {
                    balance.issuer += posted;
                    self.trial_balances.entry(sums.holdings.currency_of(transfer)).or_default().issuer -=
                        posted;
                }
                (Kind::OPEN | Kind::CREDIT, _) => balance.issuer += posted,
                _ => balance.network += posted,
            }
        }
    }

    fn add(&mut self, other: Self) {
        self.transfers.add_all(other.transfers);
        for (currency, more) in other.trial_balances {
            let balance = self.trial_balances.entry(currency).or_default();
            balance.issuer += more.issuer;
            balance.network += more.network;
        }
    }
}

/// As [`View::fold_changes`], with progress shown. Returns how many changes there were.
fn scan<T: Default + Send>(
    view: &View,
    slots: RangeInclusive<Slot>,
    note: impl Fn(&mut T, &Change) + Sync,
    mut take: impl FnMut(T),
) -> Result<u64, ArchiveError> {
    let (mut changes, mut reported) = (0, Instant::now());
    let note_and_count = |(tally, count): &mut (T, u64), change: &Change| {
        note(tally, change);
        *count += 1;
    };
    view.fold_changes(slots, note_and_count, |(tally, count), left| {
        take(tally);
        changes += count;
        if reported.elapsed() >= BETWEEN_REPORTS {
            reported = Instant::now();
            tracing::info!("read {changes} changes of the archive, and at most {left} are left");
        }
    })?;
    Ok(changes)
}
