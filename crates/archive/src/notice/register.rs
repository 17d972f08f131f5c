//! The names of the notices, where they can be found without a listing, since a store may leave any file out of every one.
//!
//! `_notices/1`, `_notices/2` and so on each name all the notices of their time, one on a line. Only one writer can create each, and none is
//! removed. So whoever asks for one number after another comes to the latest, and a listing only says where to begin.

use std::collections::BTreeSet;

use place::{Creation, Place};

use super::is_name;
use crate::Result;
use crate::manifest::MOST_BYTES;

const FOLDER: &str = "_notices";

/// The registered notices that are still there.
pub fn read(place: &Place) -> Result<BTreeSet<String>> {
    existing(place, &latest(place)?.1)
}

/// Adds a `new` notice, which must be there already, and drops those that are gone.
pub fn update(place: &Place, new: Option<&str>) -> Result<()> {
    loop {
        let (number, before) = latest(place)?;
        let mut names = existing(place, &before)?;
        names.extend(new.map(String::from));
        let text = Vec::from_iter(names.iter().map(String::as_str)).join("\n") + "\n";
        if names == before || place.create(&name_of(number + 1), &text.into())? == Creation::Made {
            return Ok(());
        }
    }
}

fn latest(place: &Place) -> Result<(u64, BTreeSet<String>)> {
    let number_of = |name: &String| name.strip_prefix(FOLDER)?.strip_prefix('/')?.parse::<u32>().ok();
    let listed = place.list(FOLDER)?.iter().filter_map(number_of).max().unwrap_or(0);
    let (mut number, mut names) = (u64::from(listed.saturating_sub(1)), BTreeSet::new());
    while let Some(file) = place.read_tail(&name_of(number + 1), Some(MOST_BYTES))? {
        let text = String::from_utf8_lossy(&file.bytes);
        (number, names) = (number + 1, text.lines().filter(|it| is_name(it)).map(String::from).collect());
    }
    Ok((number, names))
}

fn existing(place: &Place, names: &BTreeSet<String>) -> Result<BTreeSet<String>> {
    let find = |name: &String| Ok(place.read_within(name, 0)?.map(|_| name.clone()));
    names.iter().filter_map(|name| find(name).transpose()).collect()
}

fn name_of(number: u64) -> String {
    format!("{FOLDER}/{number}")
}
