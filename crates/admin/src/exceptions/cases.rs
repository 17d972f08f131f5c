//! The archive's exceptions, with their copies grouped, and which of them are open.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use archive::{Archive, ArchiveError};
use edge::Order;
use types::feed::{Change, Detail, FeedPosition};
use types::{
    AccountId, Annotations, CardId, Choice, EventClass, Exception, ExceptionKey, Outcome, RequestId, Slot,
    UnixTime,
};

use super::Sent;
use super::reasons::is_lasting;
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
    /// The same by the wall clocks, for people.
    pub first_wall: UnixTime,
    /// That of the latest.
    pub last_seen: UnixTime,
    /// No change up to this slot closes it, since the ledger may have lost those, and has refused it since.
    pub(super) doubted_through: Slot,
    /// Whether it has ever been listed as `id_conflict`.
    pub(super) was_in_conflict: bool,
    /// Whether it has ever been listed as `no_such_hold`.
    pub(super) has_lacked_its_hold: bool,
    /// What a person has chosen.
    pub resolution: Option<Choice>,
    /// Whether the shard of its account has done as chosen, and keeps the choice.
    pub(super) is_bound: bool,
    /// Its own account, or the one that its card leads to now.
    pub account: Option<AccountId>,
    /// Whether it still needs a person: to choose, or to finish what was chosen.
    pub is_open: bool,
    /// The exception that its resolution has become, if that has failed.
    pub(super) successor: Option<ExceptionKey>,
    /// The [twin](super::twins) that stands for it in the list.
    pub(super) listed_as: Option<ExceptionKey>,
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
        let Exception { event, reason, ref note, .. } = self.sent.exception;
        let is_earlier =
            [Outcome::BEFORE_UPGRADE, Outcome::NO_PURCHASE_ID].contains(&reason) || !note.is_empty();
        event.class == EventClass::Row && (is_earlier || matches!(self.resolution, Some(Choice::Earlier(_))))
    }

    /// Whether it may have been closed without the shard of its account saying so.
    pub(super) fn is_unbound(&self) -> bool {
        (self.resolution.is_some() || self.sent.exception.card.is_some()) && !self.is_bound
    }

    /// Whether it is the row of a plain hold, which its account must have had. The feed does not say so, but only such a row can
    /// be `no_such_hold`, or come from a file without a currency.
    pub(super) fn names_hold(&self) -> bool {
        let is_row =
            self.sent.exception.event.class == EventClass::Row && self.sent.exception.note.is_empty();
        is_row && (self.has_lacked_its_hold || self.sent.currency().is_none())
    }

    /// Whether only its purchase's record shows this choice to be safe: that it has not been applied, and that nothing else has
    /// paid it or has its reference.
    pub(super) fn needs_its_record(&self, choice: Choice) -> bool {
        match choice {
            Choice::Dismiss => false,
            _ if self.sent.exception.event.class == EventClass::Row && !self.is_earlier_row() => true,
            Choice::New(_) => false,
            _ => !is_lasting(self.sent.exception.reason),
        }
    }

    /// Whether the ledger may have refused it for its currency. An event that has named none has the account's, and so is not this one.
    fn may_be_foreign(&self) -> bool {
        let is_conflict =
            [Outcome::ID_CONFLICT, Outcome::OTHER_CURRENCY].contains(&self.sent.exception.reason);
        is_conflict && self.resolution.is_none() && self.sent.currency().is_some()
    }

    /// The choice to apply it just as it was sent.
    pub(super) fn own_choice(&self) -> Choice {
        Choice::Purchase(self.sent.purchase, self.sent.exception.event.step)
    }

    /// The ID under which release 0.3 posted it, if not as an event of a purchase that exists.
    pub(super) fn posting_id(&self) -> RequestId {
        RequestId::new(self.first_seen.millis(), self.key.0.into())
    }

    /// What a resolution calls for, or without one, the event as it was sent. `None` if that is nothing, or it has no account.
    pub(super) fn remedy(&self, resolution: Option<Choice>) -> Option<Remedy> {
        let Sent { purchase: own, exception: Exception { event, reason, .. }, .. } = self.sent;
        let (purchase, event) = resolution.unwrap_or(self.own_choice()).remedy(event)?;
        let (account, exception) = (self.account?, Exception::new(event, reason));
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
    let instruction = sent.exception.event.as_posting(hold);
    let annotations = Annotations { is_row: hold.is_some(), is_vouched, ..sent.reference() };
    Order::instruct(sent.account, sent.purchase, instruction).annotated(&annotations)
}

impl Remedy {
    pub fn is_among<'a>(&self, changes: impl IntoIterator<Item = &'a Change>) -> bool {
        let request = self.order.request();
        let mut own = changes.into_iter().filter(|it| it.id == request.id && it.kind == request.kind.base());
        own.any(|change| match change.fact() {
            Some(fact) => {
                fact.is_same_event(&types::Fact::of(self.sent.exception.event))
                    && self.has_currency_of(change)
            }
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
        cases.find_accounts(|case| !case.is_bound && case.resolution != Some(Choice::Dismiss), connect)?;
        cases.close(|_| true, archive)?;
        Ok(cases)
    }

    /// How many are open by the archive alone, in bounded memory. It stops counting at some tens of thousands. That of an unknown card
    /// counts until a command that can read the card has [seen it closed](super::tell_of_linked_cards).
    pub fn count_open(archive: &Archive) -> anyhow::Result<usize> {
        const AT_ONCE: usize = 50_000;
        let (mut count, mut after) = (0, None);
        loop {
            let mut cases = Self::gather_some(archive, after, AT_ONCE)?;
            cases.close(|_| true, archive)?;
            (count, after) = (count + cases.open().len(), cases.0.keys().next_back().copied());
            if cases.0.len() < AT_ONCE || count >= AT_ONCE / 2 {
                return Ok(count);
            }
        }
    }

    /// Whether [`Self::count_open`] counts some that are closed.
    pub fn has_closed_unseen(&self) -> bool {
        self.0
            .values()
            .any(|it| it.sent.exception.card.is_some() && it.account.is_some() && !it.is_open && !it.is_bound)
    }

    /// Those that need a person, oldest first.
    pub fn open(&self) -> Vec<&Case> {
        let mut open: Vec<_> =
            self.0.values().filter(|case| case.is_open && case.listed_as.is_none()).collect();
        open.sort_by_key(|case| case.first_seen);
        open
    }

    /// Whether the exception is closed, and so is whatever its resolution has become.
    pub(super) fn is_finished(&self, key: ExceptionKey) -> bool {
        let chain = std::iter::successors(self.0.get(&key), |case| self.0.get(&case.successor?));
        chain.take(self.0.len()).last().is_some_and(|last| !last.is_open && last.successor.is_none())
    }

    /// None of them is closed yet, and none has its card's account.
    pub(super) fn gather(archive: &Archive) -> anyhow::Result<Self> {
        Self::gather_some(archive, None, usize::MAX)
    }

    /// The same for the `most` that have the lowest keys `after` this one.
    fn gather_some(archive: &Archive, after: Option<ExceptionKey>, most: usize) -> anyhow::Result<Self> {
        let gather = |view: &archive::View| {
            let mut cases = Self(BTreeMap::new());
            view.for_each_exception(|change| {
                if change.exception_key() > after {
                    cases.add(change, view.unconfirmed_through());
                }
                if cases.0.len() > most {
                    cases.0.pop_last();
                }
            })?;
            Ok(cases)
        };
        let mut cases = patiently(|| archive.read(gather))?;
        cases.take_choices(&resolutions(archive)?);
        Ok(cases)
    }

    fn take_choices(&mut self, resolutions: &BTreeMap<ExceptionKey, Standing>) {
        for (case, found) in
            self.0.values_mut().filter_map(|case| resolutions.get(&case.key).map(|it| (case, it)))
        {
            if found.bound_on.is_none() || found.slot > case.doubted_through {
                (case.resolution, case.is_bound) = (Some(found.choice), found.bound_on.is_some());
                case.account = found.bound_on.or(case.account);
            }
        }
    }

    fn add(&mut self, change: &Change, unconfirmed_through: Slot) {
        let Some(sent) = Sent::of(change) else { return };
        let (key, time) = (sent.key(), change.time);
        let case = self.0.entry(key).or_insert_with(|| Case {
            key,
            sent: sent.clone(),
            copies: 0,
            first_seen: time,
            first_wall: change.wall,
            last_seen: time,
            doubted_through: Slot(0),
            was_in_conflict: false,
            has_lacked_its_hold: false,
            resolution: None,
            is_bound: false,
            account: sent.exception.card.is_none().then_some(sent.account),
            is_open: true,
            successor: None,
            listed_as: None,
        });
        case.copies += 1;
        (case.first_seen, case.first_wall) = (case.first_seen, case.first_wall).min((time, change.wall));
        let is_allowed = |sent: &Sent| sent.exception.reason != Outcome::FORBIDDEN;
        if is_allowed(&sent) {
            case.doubted_through = case.doubted_through.max(unconfirmed_through.min(change.position.slot));
        }
        case.was_in_conflict |= sent.exception.reason == Outcome::ID_CONFLICT;
        case.has_lacked_its_hold |= sent.exception.reason == Outcome::NO_SUCH_HOLD;
        if (is_allowed(&sent), time) > (is_allowed(&case.sent), case.last_seen) {
            (case.sent, case.last_seen) = (sent, time);
        }
    }

    pub(super) fn find_accounts(
        &mut self,
        is_wanted: fn(&Case) -> bool,
        connect: impl FnOnce() -> anyhow::Result<Sender>,
    ) -> anyhow::Result<()> {
        let cases = self.0.values_mut().filter(|case| is_wanted(case));
        let (cards, cases): (Vec<CardId>, Vec<_>) =
            cases.filter_map(|it| Some((it.sent.exception.card?, it))).unzip();
        if !cards.is_empty() {
            let accounts = accounts_of(&mut connect()?, &cards)?;
            cases.into_iter().zip(accounts).for_each(|(case, account)| case.account = account);
        }
        Ok(())
    }

    /// A remedy that has become an exception itself is that one's business.
    pub(super) fn close(&mut self, is_wanted: fn(&Case) -> bool, archive: &Archive) -> anyhow::Result<()> {
        let keys = Vec::from_iter(self.0.values().filter(|case| is_wanted(case)).map(|case| case.key));
        for keys in keys.chunks(BATCH_KEYS) {
            let cases = keys.iter().map(|key| &self.0[key]);
            let remedies = Vec::from_iter(cases.filter_map(|it| Some((it.key, it.remedy(it.resolution)?))));
            let unbound = remedies.iter().filter(|(key, _)| !self.0[key].is_bound);
            let records = records(archive, unbound.map(|(_, it)| it.sent.name()))?;
            for (key, remedy) in &remedies {
                let record = records.get(&remedy.sent.name());
                let successor = Some(remedy.sent.key()).filter(|it| it != key && self.0.contains_key(it));
                let case = self.0.get_mut(key).expect("the key is the case's own");
                let may_be_it = |it: &&Change| {
                    it.position.slot > case.doubted_through
                        && (!case.may_be_foreign() || it.annotations().currency.is_some())
                };
                case.is_open =
                    successor.is_none() && !remedy.is_among(record.into_iter().flatten().filter(may_be_it));
                case.successor = successor;
            }
        }
        let done = self.0.values_mut().filter(|it| it.is_bound || it.resolution == Some(Choice::Dismiss));
        done.for_each(|case| case.is_open = false);
        self.join_twins();
        Ok(())
    }
}

/// The choice that stands for an exception.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Standing {
    pub choice: Choice,
    /// The account whose shard has done as chosen, and keeps the choice.
    pub bound_on: Option<AccountId>,
    slot: Slot,
}

/// That of each exception that has one. It is the one that its account's shard has last told of, or else the first that was copied there, or else
/// the one under its key.
pub(crate) fn resolutions(archive: &Archive) -> anyhow::Result<BTreeMap<ExceptionKey, Standing>> {
    let gather = |view: &archive::View| {
        let mut found = Vec::new();
        view.for_each_exception(|change| found.extend(ranked_choice(change)))?;
        Ok(found)
    };
    Ok(standing(patiently(|| archive.read(gather))?))
}

/// A choice for an exception. Of several, that with the highest rank stands.
type RankedChoice = ((Option<Slot>, bool, Reverse<FeedPosition>), ExceptionKey, Standing);

fn ranked_choice(change: &Change) -> Option<RankedChoice> {
    let (it, bound_on) = match (change.detail.as_deref()?, change.outcome) {
        (Detail::Resolved(it), _) => (it, Some(change.account)),
        (Detail::Resolution(it), Outcome::OK) => (it, None),
        _ => return None,
    };
    let rank =
        (bound_on.and(Some(change.position.slot)), change.account.0 != it.key.0, Reverse(change.position));
    Some((rank, it.key, Standing { choice: it.choice, bound_on, slot: change.position.slot }))
}

fn standing(mut choices: Vec<RankedChoice>) -> BTreeMap<ExceptionKey, Standing> {
    choices.sort_by_key(|&(rank, ..)| rank);
    choices.into_iter().map(|(_, key, standing)| (key, standing)).collect()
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
