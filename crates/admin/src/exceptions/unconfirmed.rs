//! Postings that a message has made and no row has confirmed.

use std::collections::BTreeMap;
use std::ops::Range;

use archive::{Archive, ArchiveError, View};
use types::feed::Change;
use types::{AccountId, EncodedAnnotations, Event, EventClass, Facts, RequestId, Step, UnixTime};

use super::cases::{BATCH_KEYS, records};
use crate::bulk::patiently;

/// One presentment that stands without its row.
#[derive(Clone, Debug)]
pub struct Unconfirmed {
    /// Whose it is.
    pub account: AccountId,
    /// Its life-cycle ID.
    pub purchase: RequestId,
    /// Its step.
    pub step: Step,
    /// What it has added to the posted balance.
    pub posted_change: i64,
    /// When it was first posted.
    pub time: UnixTime,
    /// Its currency and reference.
    pub annotations: EncodedAnnotations,
}

type Name = (AccountId, RequestId, Step);

/// Those that were truly posted at these `times`, whatever ledger time said, oldest first. It reads all the archive's changes of those times.
pub fn unconfirmed(archive: &Archive, times: Range<UnixTime>) -> anyhow::Result<Vec<Unconfirmed>> {
    let gather = |view: &View| {
        let (mut found, mut batch, mut result) = (BTreeMap::new(), Vec::new(), Ok(()));
        view.for_each_change(view.earliest_beside(times.start)..times.end, |change| {
            let event = change.fact().map(|fact| fact.event).filter(|it| it.class != EventClass::Row);
            let posting =
                event.filter(|_| change.posted_change != 0 && times.contains(&view.date_of(change)));
            batch.extend(posting.map(|it| (change.account, change.id, it.step)));
            if batch.len() == BATCH_KEYS {
                let batch = std::mem::take(&mut batch);
                result = std::mem::replace(&mut result, Ok(()))
                    .and_then(|()| examine(archive, view, &batch, &mut found));
            }
        })?;
        result.and_then(|()| examine(archive, view, &batch, &mut found)).map(|()| found)
    };
    let mut found = Vec::from_iter(patiently(|| archive.read(gather))?.into_values());
    found.sort_by_key(|posting| posting.time);
    Ok(found)
}

fn examine(
    archive: &Archive,
    view: &View,
    names: &[Name],
    found: &mut BTreeMap<Name, Unconfirmed>,
) -> Result<(), ArchiveError> {
    let records = records(archive, names.iter().map(|&(account, id, _)| (account, id)))?;
    let standing = |name: Name| standing(view, name, records.get(&(name.0, name.1))?);
    found.extend(names.iter().filter_map(|&name| Some((name, standing(name)?))));
    Ok(())
}

/// A step stands at what its events say. What they have moved adds up to that only if none has expired from the archive.
/// A plain authorization or reversal counts as an event.
fn standing(view: &View, (account, purchase, step): Name, record: &[Change]) -> Option<Unconfirmed> {
    let event_of = |change: &Change| change.fact().map(|fact| fact.event).or(Event::of_plain(change.kind, 0));
    let events = record.iter().filter(|it| it.id == purchase).filter_map(|it| Some((event_of(it)?, it)));
    let own: Vec<_> = events.filter(|(event, _)| event.step == step).collect();
    let facts = cards::Record::new(Facts::of(purchase, record));
    let (_, amount) = facts.unconfirmed().find(|it| it.0 == step)?;
    let posted_change = if facts.is_refund() == Some(true) { amount } else { -amount } as i64;
    let (_, first) = own.iter().find(|(_, change)| change.posted_change != 0)?;
    let (time, annotations) = (view.date_of(first), first.annotations.clone());
    Some(Unconfirmed { account, purchase, step, posted_change, time, annotations })
}
