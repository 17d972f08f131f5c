//! The manifest of formats 2 to 4, which was one file that its one writer replaced.
//!
//! It is read as commit 0, in which every shard has got equally far. Its files stay as they are. After the first commit a mark takes its
//! place, so that a program of those formats refuses the archive instead of taking an old end for the present one.

use place::Place;
use serde::Deserialize;
use types::{ClusterId, Lineage, Origin, Slot, UnixTime};

use super::{FORMAT, Loss, MOST_BYTES, Manifest, Track, format_of, hexadecimal, parse, to_json};
use crate::entry::{Entry, Span};
use crate::{ArchiveError, Result};

const NAME: &str = "_manifest.jsonl";

#[derive(Default, Deserialize)]
#[serde(default)]
struct Earlier {
    #[serde(with = "hexadecimal")]
    cluster: ClusterId,
    complete_slot: Slot,
    complete_time: UnixTime,
    gapless_since: Option<UnixTime>,
    lineages: Vec<Lineage>,
    origins: Vec<Origin>,
    given_up: Vec<Span<Slot>>,
    unconfirmed_through: Slot,
    /// It counts as a generation does, and published names end in it.
    rewinds: u32,
    /// The losses that files may still have which were away during the repair.
    unrepaired: Vec<(Loss, u32)>,
    /// The one that was being taken out.
    loss: Option<Loss>,
    entries: Vec<Entry>,
    stragglers: Vec<Entry>,
}

/// `None` if the place has no such file.
pub fn read_earlier(place: &Place) -> Result<Option<Manifest>> {
    // What is left of a longer one has the wrong checksum.
    let Some(file) = place.read_tail(NAME, Some(MOST_BYTES))? else { return Ok(None) };
    let earlier: Earlier = match format_of(NAME, &file.bytes)? {
        2..FORMAT => parse(NAME, &file.bytes)?,
        FORMAT => return Err(ArchiveError::NoManifest(place.to_string())),
        other => return Err(ArchiveError::OtherFormat(other)),
    };
    let Earlier { complete_slot: slot, complete_time: time, gapless_since, unconfirmed_through, .. } =
        earlier;
    // Without lineages it does not say how many shards there are, and one track stands for all.
    let lineages = if earlier.lineages.is_empty() { vec![Lineage::default()] } else { earlier.lineages };
    let track =
        |lineage| Track { slot, time, gapless_since, lineage, unconfirmed_through, ..Track::default() };
    let converted = Manifest {
        tracks: lineages.into_iter().map(track).collect(),
        origins: earlier.origins,
        given_up: earlier.given_up,
        generation: earlier.rewinds,
        first_generation: earlier.rewinds,
        repaired: earlier.rewinds,
        losses: earlier.unrepaired,
        runs: earlier.entries,
        stragglers: earlier.stragglers,
        ..Manifest::new(earlier.cluster)
    };
    let mut manifest = converted.checked(NAME)?;
    earlier.loss.into_iter().for_each(|loss| manifest.give_up(loss));
    manifest.checked(NAME).map(Some)
}

/// Leaves the mark. The place must have a commit.
pub fn mark(place: &Place) -> Result<()> {
    Ok(place.write(NAME, &to_json(&serde_json::json!({ "format": FORMAT })))?)
}

/// Returns whether the place has the mark, and fails if it has that of a later format.
pub fn expect_mark(place: &Place) -> Result<bool> {
    let file = place.read_tail(NAME, Some(MOST_BYTES))?;
    match file.map(|file| format_of(NAME, &file.bytes)).transpose()? {
        Some(later) if later > FORMAT => Err(ArchiveError::OtherFormat(later)),
        format => Ok(format == Some(FORMAT)),
    }
}
