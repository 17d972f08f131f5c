//! The archive's exceptions, with their copies grouped, and which of them are open.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use archive::{Archive, ArchiveError};
use edge::Order;
use types::feed::{Change, Detail};
use types::{
    AccountId, Annotations, CardId, Choice, Event, EventClass, Exception, ExceptionKey, Instruction, Outcome,
    RequestId, Step, UnixTime,
};

use super::Sent;
use super::unknown_cards::accounts_of;
use crate::bulk::{Sender, patiently};

/// How many records are looked up at once.
pub(super) const BATCH_KEYS: usize = 16_384;

/// An account, and an ID on it.
pub(super) type Name = (AccountId, RequestId);

/// One exception, with all its copies.
#[derive(Clone, Debug)]
pub struct Case {
    /// Its name.
    pub key: ExceptionKey,
    /// The latest copy. One whose sender was not allowed to send it counts only if there is no other.
    pub sent: Sent,
    /// How many there are.
    pub copies: u64,
    /// The ledger time of the first.
    pub first_seen: UnixTime,
    /// That of the latest.
    pub last_seen: UnixTime,
    /// What a person has chosen.
    pub resolution: Option<Choice>,
    /// Its own account, or the one that its card leads to now.
    pub account: Option<AccountId>,
    /// Whether it still needs a person: to choose, or to finish what was chosen.
    pub is_open: bool,
    /// The exception that its resolution has become, if that has failed.
    pub(super) successor: Option<ExceptionKey>,
}

/// The request that closes a case.
#[derive(Debug)]
pub(super) struct Remedy {
    pub order: Order,
    /// The exception that it becomes if it fails too.
    pub sent: Sent,
}

impl Case {
    /// Whether it is a row of a purchase that began under the last release.
    pub(super) fn is_earlier_row(&self) -> bool {
        let Exception { event, reason, .. } = self.sent.exception;
        event.class == EventClass::Row && [Outcome::BEFORE_UPGRADE, Outcome::NO_PURCHASE_ID].contains(&reason)
    }

    /// The ID under which it is posted, if not as an event of a purchase that exists.
    pub(super) fn posting_id(&self) -> RequestId {
        RequestId::new(self.first_seen.millis(), self.key.0.into())
    }

    /// What a resolution calls for, or without one, the event as it was sent. `None` if that is nothing, or it has no account.
    pub(super) fn remedy(&self, resolution: Option<Choice>) -> Option<Remedy> {
        let Sent { purchase: own, exception: Exception { event, reason, .. }, .. } = self.sent;
        let (purchase, step) = match resolution {
            None => (own, event.step),
            Some(Choice::Dismiss) => return None,
            Some(Choice::Purchase(purchase, step)) => (purchase, step),
            Some(Choice::New(purchase) | Choice::Earlier(purchase)) => (purchase, Step::P01),
        };
        // A part's digest only stands in for its step.
        let digest = if event.step == Step::UNNUMBERED && step != event.step { 0 } else { event.digest };
        let (account, exception) = (self.account?, Exception::new(Event { step, digest, ..event }, reason));
        let sent = Sent { account, purchase, exception, annotations: self.sent.annotations.clone() };
        // An earlier hold has no record, and no event is taken in the minute after the upgrade.
        let order = match resolution {
            Some(Choice::Earlier(_)) => plain_posting(&sent, Some(own), false),
            // A row with an ID is its hold's, which must take no plain posting after it. Other rows only quote a name.
            Some(Choice::New(_)) if self.is_earlier_row() => {
                plain_posting(&sent, (reason == Outcome::BEFORE_UPGRADE).then_some(own), true)
            }
            _ => sent.order(),
        };
        Some(Remedy { order, sent })
    }
}

fn plain_posting(sent: &Sent, hold: Option<RequestId>, is_vouched: bool) -> Order {
    let Event { amount, is_refund, is_final, .. } = sent.exception.event;
    let instruction = match amount.unsigned_abs() {
        amount if is_refund => Instruction::PostRefund { amount, pending: hold },
        amount => Instruction::Post { amount, hold, is_final: is_final || hold.is_none() },
    };
    let annotations = Annotations { is_row: hold.is_some(), is_vouched, ..sent.reference() };
    Order::instruct(sent.account, sent.purchase, instruction).annotated(&annotations)
}

impl Remedy {
    pub fn is_among(&self, changes: &[Change]) -> bool {
        let request = self.order.request();
        let mut own = changes.iter().filter(|it| it.id == request.id && it.kind == request.kind.base());
        own.any(|change| match change.fact() {
            Some(fact) => fact.event == self.sent.exception.event && self.has_currency_of(change),
            None => change.outcome == Outcome::OK,
        })
    }

    fn has_currency_of(&self, change: &Change) -> bool {
        self.sent.currency().zip(change.annotations().currency).is_none_or(|(ours, its)| ours == its)
    }
}

/// Every exception that the archive has.
#[derive(Debug)]
pub struct Cases(pub(super) BTreeMap<ExceptionKey, Case>);

impl Cases {
    /// It asks for a way to the cluster only if some exception has a card that was unknown.
    pub fn read(archive: &Archive, connect: impl FnOnce() -> anyhow::Result<Sender>) -> anyhow::Result<Self> {
        let mut cases = Self::gather(archive)?;
        cases.find_accounts(connect)?;
        cases.close(archive)?;
        Ok(cases)
    }

    /// Those that need a person, oldest first.
    pub fn open(&self) -> Vec<&Case> {
        let mut open: Vec<_> = self.0.values().filter(|case| case.is_open).collect();
        open.sort_by_key(|case| case.first_seen);
        open
    }

    /// Whether the exception is closed, and so is whatever its resolution has become.
    pub(super) fn is_finished(&self, key: ExceptionKey) -> bool {
        let chain = std::iter::successors(self.0.get(&key), |case| self.0.get(&case.successor?));
        chain.take(self.0.len()).last().is_some_and(|last| !last.is_open && last.successor.is_none())
    }

    fn gather(archive: &Archive) -> anyhow::Result<Self> {
        let gather = |view: &archive::View| {
            let mut cases = Self(BTreeMap::new());
            view.for_each_exception(|change| cases.add(change))?;
            Ok(cases)
        };
        let mut cases = patiently(|| archive.read(gather))?;
        let resolutions = resolutions(archive)?;
        cases.0.values_mut().for_each(|case| case.resolution = resolutions.get(&case.key).copied());
        Ok(cases)
    }

    fn add(&mut self, change: &Change) {
        let Some(sent) = Sent::of(change) else { return };
        let (key, time) = (sent.key(), change.time);
        let case = self.0.entry(key).or_insert_with(|| Case {
            key,
            sent: sent.clone(),
            copies: 0,
            first_seen: time,
            last_seen: time,
            resolution: None,
            account: sent.exception.card.is_none().then_some(sent.account),
            is_open: true,
            successor: None,
        });
        case.copies += 1;
        case.first_seen = case.first_seen.min(time);
        let is_allowed = |sent: &Sent| sent.exception.reason != Outcome::FORBIDDEN;
        if (is_allowed(&sent), time) > (is_allowed(&case.sent), case.last_seen) {
            (case.sent, case.last_seen) = (sent, time);
        }
    }

    fn find_accounts(&mut self, connect: impl FnOnce() -> anyhow::Result<Sender>) -> anyhow::Result<()> {
        let may_need_one = |case: &&mut Case| !matches!(case.resolution, Some(Choice::Dismiss));
        let cases = self.0.values_mut().filter(may_need_one);
        let (cards, cases): (Vec<CardId>, Vec<_>) =
            cases.filter_map(|it| Some((it.sent.exception.card?, it))).unzip();
        if !cards.is_empty() {
            let accounts = accounts_of(&mut connect()?, &cards)?;
            cases.into_iter().zip(accounts).for_each(|(case, account)| case.account = account);
        }
        Ok(())
    }

    /// A remedy that has become an exception itself is that one's business.
    fn close(&mut self, archive: &Archive) -> anyhow::Result<()> {
        let keys = Vec::from_iter(self.0.keys().copied());
        for keys in keys.chunks(BATCH_KEYS) {
            let cases = keys.iter().map(|key| &self.0[key]);
            let remedies = Vec::from_iter(cases.filter_map(|it| Some((it.key, it.remedy(it.resolution)?))));
            let records = records(archive, remedies.iter().map(|(_, it)| it.sent.name()))?;
            for (key, remedy) in &remedies {
                let record = records.get(&remedy.sent.name());
                let successor = Some(remedy.sent.key()).filter(|it| it != key && self.0.contains_key(it));
                let case = self.0.get_mut(key).expect("the key is the case's own");
                case.is_open = successor.is_none() && !record.is_some_and(|it| remedy.is_among(it));
                case.successor = successor;
            }
        }
        let dismissed = self.0.values_mut().filter(|it| matches!(it.resolution, Some(Choice::Dismiss)));
        dismissed.for_each(|case| case.is_open = false);
        Ok(())
    }
}

/// The choice that stands for each exception that has one: the first that was copied to its account's shard, or else the first.
pub(crate) fn resolutions(archive: &Archive) -> anyhow::Result<BTreeMap<ExceptionKey, Choice>> {
    let gather = |view: &archive::View| {
        let mut found = Vec::new();
        view.for_each_exception(|change| {
            if let (Some(Detail::Resolution(it)), Outcome::OK) = (change.detail.as_deref(), change.outcome) {
                found.push((change.account.0 != it.key.0, Reverse(change.position), *it));
            }
        })?;
        Ok(found)
    };
    let mut found = patiently(|| archive.read(gather))?;
    found.sort_by_key(|&(is_copy, earliness, _)| (is_copy, earliness));
    Ok(found.into_iter().map(|(.., it)| (it.key, it.choice)).collect())
}

/// The archive's record under each name, read once however often it is named. One that is too long to be read is left out, so
/// that it does not hide the others.
pub(super) fn records(
    archive: &Archive,
    names: impl IntoIterator<Item = Name>,
) -> Result<BTreeMap<Name, Vec<Change>>, ArchiveError> {
    let names = Vec::from_iter(BTreeSet::from_iter(names));
    let (mut records, mut unread) = (BTreeMap::new(), Vec::from_iter(names.chunks(BATCH_KEYS)));
    while let Some(some) = unread.pop() {
        let read = || match archive.read(|view| view.records(some)) {
            Err(ArchiveError::TooMany) => Ok(None),
            found => found.map(Some),
        };
        match patiently(read)? {
            Some(found) => records.extend(some.iter().copied().zip(found)),
            None if some.len() > 1 => unread.extend(some.chunks(some.len().div_ceil(2))),
            None => {}
        }
    }
    Ok(records)
}
