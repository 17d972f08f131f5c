//! The index: a second copy of every change, in files that are sorted by ID.
//!
//! A Parquet file spreads one change over two dozen pages, and reading those takes hundreds of microseconds. Here a change is one short row in a
//! block of about 2 KB, which the file's directory leads to.
//!
//! An ID begins with its time, so changes that come on time arrive nearly sorted, and their files hardly overlap. A late change, such as a
//! clearing row, would make its file overlap all others. So those go to a list of their own, where files are merged into a few
//! sequences of files that do not overlap. A lookup reads one block of each sequence, and one of each timely file whose IDs span its own.

mod file;
mod merge;
mod row;

use std::ops::{Range, RangeInclusive};

use client::feed::Change;
use types::{AccountId, Kind, RequestId, UnixTime};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::file::{Builder, IndexFile, Store};
pub use self::merge::merge;
use self::row::{Head, Row};
use crate::Result;
use crate::entry::Entry;
use crate::manifest::List;

/// A timely ID is at most this much older than the newest change that is indexed with it. That bounds how many timely files overlap.
const TIMELY_MILLIS: u64 = 3_000;
/// A sender's clock may be a little ahead.
const EARLY_MILLIS: u64 = 500;

/// What rows are sorted by: the millisecond of an ID, and 16 bits of a hash of the ID and its account. Few rows share one, however IDs are made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key(u64);

impl Key {
    pub fn of(account: AccountId, id: RequestId) -> Self {
        Self(id.millis() << 16 | xxh3_64_with_seed(&id.0.to_le_bytes(), account.0) >> 48)
    }

    /// The keys of all IDs of this one's millisecond, whatever their accounts.
    pub fn all_near(id: RequestId) -> RangeInclusive<Self> {
        Self(id.millis() << 16)..=Self(id.millis() << 16 | u64::from(u16::MAX))
    }

    pub fn millis(self) -> u64 {
        self.0 >> 16
    }
}

/// Whether `change` is part of any record. Exceptions and their resolutions are not.
pub fn is_recorded(change: &Change) -> bool {
    !matches!(change.kind, Kind::EXCEPTION | Kind::RESOLVE)
}

/// The IDs whose records `change` is part of.
pub fn ids_of(change: &Change) -> impl Iterator<Item = RequestId> + use<> {
    [change.id].into_iter().chain(change.hold.filter(|&hold| hold != change.id))
}

/// Its rows in the index.
pub fn rows_of(change: &Change) -> impl Iterator<Item = (Key, &Change)> {
    ids_of(change)
        .take(if is_recorded(change) { 2 } else { 1 })
        .map(move |id| (Key::of(change.account, id), change))
}

/// Writes the index of some changes, of which the newest has this time. Returns each list's new files, which do not overlap.
pub fn write<'a>(
    store: &impl Store,
    changes: impl Iterator<Item = &'a Change>,
    newest: UnixTime,
) -> Result<Vec<(List, Vec<Entry>)>> {
    write_rows(store, changes.flat_map(rows_of), newest)
}

/// The same for some of their rows.
pub fn write_rows<'a>(
    store: &impl Store,
    rows: impl Iterator<Item = (Key, &'a Change)>,
    newest: UnixTime,
) -> Result<Vec<(List, Vec<Entry>)>> {
    let timely_millis = newest.millis().saturating_sub(TIMELY_MILLIS)..=newest.millis() + EARLY_MILLIS;
    let mut lists = [List::Timely, List::Late, List::Exceptions].map(|list| (list, Vec::new()));
    // The bodies are made in the order in which the changes lie in memory, so that sorting costs one cache miss for each.
    let mut bodies = Vec::new();
    for (key, change) in rows {
        let [(_, timely), (_, late), (_, exceptions)] = &mut lists;
        let rows = match is_recorded(change) {
            true if timely_millis.contains(&key.millis()) => timely,
            true => late,
            false => exceptions,
        };
        let start = bodies.len();
        let head = Head::of(key, change, &mut bodies);
        rows.push((head, start..bodies.len()));
    }
    let write_list = |(list, mut rows): (List, Vec<(Head, Range<usize>)>)| {
        rows.sort_unstable_by_key(|(head, _)| head.key);
        let mut builder = Builder::new(store);
        rows.into_iter().try_for_each(|(head, body)| builder.push(Row { head, body: &bodies[body] }))?;
        Ok((list, builder.finish()?))
    };
    lists.into_iter().filter(|(_, rows)| !rows.is_empty()).map(write_list).collect()
}
