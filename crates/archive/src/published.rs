//! The names of the files that queries read: `changes/date=DAY/from-SLOT-to-SLOT-GENERATION-COMMIT.parquet`.
//!
//! A name is chosen in a commit and never used again, so whoever writes that file writes the same bytes. The manifest forgets the names of
//! small files once it has merged them, so a name itself says which losses the file may have. Formats 2 to 4 wrote `from-SLOT[-GENERATION]`.

use std::collections::HashMap;

use place::Place;
use types::{Slot, UnixTime};

use crate::entry::Extent;
use crate::{Result, digests, format_time};

pub const FOLDER: &str = "changes";

/// What the name of a published file says.
#[derive(Debug)]
pub struct Published {
    pub name: String,
    pub first: Slot,
    /// It has nothing after this slot.
    pub last: Slot,
    pub generation: u32,
    /// The number of the commit that named it, or 0 in the earlier formats.
    pub commit: u64,
}

pub fn name_of(extent: &Extent, generation: u32, commit: u64) -> String {
    let (day, first, last) = (day_of(extent.times.0), extent.slots.0.0, extent.slots.1.0);
    format!("{day}/from-{first:020}-to-{last:020}-{generation}-{commit}.parquet")
}

/// The folder for the changes of this time. Folders sort by their days.
pub fn day_of(time: UnixTime) -> String {
    format!("{FOLDER}/date={:.10}", format_time(time))
}

pub fn folder_of(name: &str) -> &str {
    name.rsplit_once('/').map_or("", |(folder, _)| folder)
}

/// All that the place has, by their first slots.
pub fn list(place: &Place) -> Result<Vec<Published>> {
    Ok(in_order(place.list_twice(FOLDER)?))
}

/// The same, and all that have a digest. So it has those that the listings leave out, but also those that were taken away.
pub fn ever(place: &Place) -> Result<Vec<Published>> {
    let mut names = digests::files(place)?;
    names.extend(place.list_twice(FOLDER)?);
    Ok(in_order(names))
}

fn in_order(names: impl IntoIterator<Item = String>) -> Vec<Published> {
    let mut files: Vec<_> = names.into_iter().filter_map(parse).collect();
    files.sort_by_key(|file| file.first);
    // An earlier format's file ends where the next of its generation begins.
    let mut next_first = HashMap::new();
    for file in files.iter_mut().rev().filter(|file| file.commit == 0) {
        file.last = next_first.insert(file.generation, file.first).unwrap_or(Slot::NEVER);
    }
    files
}

pub fn parse(name: String) -> Option<Published> {
    let words: Vec<_> = name.rsplit_once("/from-")?.1.strip_suffix(".parquet")?.split('-').collect();
    let (first, last, generation, commit) = match words[..] {
        [first] => (first, first, "0", "0"),
        [first, generation] => (first, first, generation, "0"),
        [first, "to", last, generation, commit] => (first, last, generation, commit),
        _ => return None,
    };
    let (first, last) = (Slot(first.parse().ok()?), Slot(last.parse().ok()?));
    Some(Published { first, last, generation: generation.parse().ok()?, commit: commit.parse().ok()?, name })
}
