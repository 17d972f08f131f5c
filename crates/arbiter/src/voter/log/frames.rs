//! The bytes of a voter's log, and what can be read back from them.
//!
//! A frame is `digest u64 | turn u64 | length u32 | payload`, padded to whole blocks so that a torn write harms no earlier one.
//! The digest covers the rest. A file begins with a [`Snapshot`], and each later frame of the same turn is a list of changes.
//! Frames of earlier turns are left over, and mean nothing.

use register::{ChainState, DiskId, VoterId};
use serde::{Deserialize, Serialize};
use types::{ClusterId, Digest, tagged};

/// The format of the log. The arbiter's folder had formats up to 9 before there were voters.
pub const FORMAT: u32 = 10;

pub(super) const BLOCK_BYTES: usize = 4_096;

/// All that a voter keeps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// [`FORMAT`].
    pub format: u32,
    /// Whose log it is.
    pub cluster: ClusterId,
    /// Whose log it is.
    pub voter: VoterId,
    /// Drawn when the log began empty.
    pub disk: DiskId,
    /// A later state of a chain replaces an earlier one.
    pub states: Vec<ChainState>,
}

/// What every format's first frame has.
#[derive(Deserialize)]
struct Format {
    format: u32,
}

/// What a log's two files hold.
#[derive(Debug, PartialEq, Eq)]
pub enum Contents {
    /// Nothing was ever written whole.
    Empty,
    /// Every write is there, but perhaps for the last, which may have been torn.
    Intact {
        /// The file that was written last.
        file: usize,
        /// Its turn.
        turn: u64,
        /// Its snapshot, with the later changes added.
        snapshot: Snapshot,
    },
    /// A write is unreadable although a later one was made, so it had been synced.
    Damaged,
    /// Another release wrote it.
    OtherFormat(u32),
}

/// The frame that holds `payload`.
pub fn encode(turn: u64, payload: &impl Serialize) -> Vec<u8> {
    let payload = tagged::encode(payload);
    let length = u32::try_from(payload.len()).expect("records and chains are bounded");
    let covered = [&turn.to_le_bytes()[..], &length.to_le_bytes(), &payload].concat();
    let mut frame = [&Digest::default().then(&covered).0.to_le_bytes()[..], &covered].concat();
    frame.resize(frame.len().next_multiple_of(BLOCK_BYTES), 0);
    frame
}

struct Frame<'a> {
    turn: u64,
    start: usize,
    end: usize,
    payload: &'a [u8],
}

fn frame_at(file: &[u8], start: usize) -> Option<Frame<'_>> {
    let (digest, covered) = file[start..].split_first_chunk()?;
    let (turn, rest) = covered.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let payload = rest.get(..u32::from_le_bytes(*length) as usize).filter(|it| !it.is_empty())?;
    let covered = &covered[..turn.len() + length.len() + payload.len()];
    let end = (start + digest.len() + covered.len()).next_multiple_of(BLOCK_BYTES);
    (Digest::default().then(covered).0 == u64::from_le_bytes(*digest)).then(|| Frame {
        turn: u64::from_le_bytes(*turn),
        start,
        end,
        payload,
    })
}

/// Every whole frame, also after a gap.
fn frames_in(file: &[u8]) -> Vec<Frame<'_>> {
    let (mut frames, mut start) = (Vec::new(), 0);
    while start < file.len() {
        let frame = frame_at(file, start);
        start = frame.as_ref().map_or(start + BLOCK_BYTES, |it| it.end);
        frames.extend(frame);
    }
    frames
}

/// Reads back the two `files` of a log.
pub fn decode(files: [&[u8]; 2]) -> Contents {
    let frames = files.map(frames_in);
    let turns =
        frames.iter().enumerate().flat_map(|(file, frames)| frames.iter().map(move |it| (it.turn, file)));
    let Some((turn, file)) = turns.max() else { return Contents::Empty };
    let frames: Vec<_> = frames[file].iter().filter(|it| it.turn == turn).collect();
    if frames[0].start != 0 || frames.windows(2).any(|pair| pair[0].end != pair[1].start) || turn == u64::MAX
    {
        return Contents::Damaged;
    }
    if let Ok(Format { format }) = tagged::decode(frames[0].payload)
        && format != FORMAT
    {
        return Contents::OtherFormat(format);
    }
    let replayed = tagged::decode(frames[0].payload).and_then(|mut snapshot: Snapshot| {
        for frame in &frames[1..] {
            snapshot.states.extend(tagged::decode::<Vec<ChainState>>(frame.payload)?);
        }
        Ok(snapshot)
    });
    replayed.map_or(Contents::Damaged, |snapshot| Contents::Intact { file, turn, snapshot })
}
