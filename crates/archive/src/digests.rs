//! The SHA-256 of each published file, by which a query tells a sound file from a damaged one. No query engine knows our own checksums.
//!
//! A digest is the *name* of a small file: `_digests/date=DAY/FILE.parquet.SHA256`. So a query gets them all from one listing. A repair
//! adds one more and replaces none, so no frozen writer can put a wrong one back. A file has a digest only once its own checksums were right.

use std::collections::BTreeSet;

use aws_lc_rs::digest::{SHA256, digest};
use bytes::Bytes;
use place::Place;

use crate::error::damaged;
use crate::{Result, published, table};

const FOLDER: &str = "_digests";

/// Records that the published file with this `name` may have these `bytes`, unless they are damaged.
pub fn record(place: &Place, name: &str, bytes: &Bytes) -> Result<()> {
    table::check_file(bytes).map_err(damaged(name))?;
    let (within, sum) = (name.trim_start_matches(published::FOLDER), hex::encode(digest(&SHA256, bytes)));
    // Only its name counts, so one that is there already will do.
    _ = place.create(&format!("{FOLDER}{within}.{sum}"), &format!("{sum}  {name}\n").into())?;
    Ok(())
}

/// The name of each digest, with that of its file.
pub fn list(place: &Place) -> Result<impl Iterator<Item = (String, String)> + use<>> {
    Ok(place.list(FOLDER)?.into_iter().filter_map(|name| {
        let file = format!("{}{}", published::FOLDER, name.strip_prefix(FOLDER)?.rsplit_once('.')?.0);
        Some((name, file))
    }))
}

/// The files that have one. They may have been taken away since.
pub fn files(place: &Place) -> Result<BTreeSet<String>> {
    Ok(list(place)?.map(|(_, file)| file).collect())
}
