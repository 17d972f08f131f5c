//! Positions in the log, and the sectors that vouch for them.
//!
//! A disk writes a sector wholly or not at all, so a checksum for each sector tells a write that was torn
//! from one that has rotted; a checksum for each batch could not. Each sector also says where in the log it
//! belongs, which tells this lap from the last, and which batch it is part of, and how far the log was synced when that began.
//!
//! A batch is only ever written over such sectors, which in the first lap are blank ones. So no torn write leaves zeros.

use std::fmt;
use std::ops::{Add, Range, Sub};
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

use crate::buffer::PAGE;
use crate::disk::SECTOR;

/// `checksum u32 | sector number u64 | index in the batch u32 | pages in the batch u16 | unsynced pages before it u16`
pub(super) const HEADER: usize = 20;
pub(super) const PAYLOAD: usize = SECTOR - HEADER;
pub(super) type Sector = [u8; SECTOR];

/// How many bytes the log had taken before some place in it. It only grows, however often the ring wraps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogPosition(pub(crate) u64);

impl fmt::Display for LogPosition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl Add<u64> for LogPosition {
    type Output = Self;

    fn add(self, bytes: u64) -> Self {
        Self(self.0 + bytes)
    }
}

/// The bytes between two positions.
impl Sub for LogPosition {
    type Output = u64;

    fn sub(self, earlier: Self) -> u64 {
        self.0.checked_sub(earlier.0).expect("positions are in order")
    }
}

/// Rounds down to whole pages, but to one at least.
pub(super) fn whole_pages(bytes: u64) -> u64 {
    (bytes / PAGE as u64).max(1) * PAGE as u64
}

/// What every sector of a batch says about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Place {
    pub start: LogPosition,
    pub end: LogPosition,
    /// The log was durable up to here when the batch began. That is its start, unless the one before was still in flight.
    pub synced_to: LogPosition,
}

/// What a sector turns out to be, when read for some position.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Found {
    /// Written for that position, as part of this batch.
    Current(Place),
    /// Blank, erased, or left from an earlier lap.
    Stale,
    /// Written in a later lap.
    Overwritten,
    /// No write of this log can have left it so. That includes zeros.
    Garbled,
}

/// What follows the checksum of a [blank](Ring::blank) sector.
const BLANK: [u8; SECTOR - 4] = [u8::MAX; _];
static BLANK_CRC: LazyLock<u32> = LazyLock::new(|| crc_fast::crc32_iscsi(&BLANK));

/// The shape of one log, fixed when it is made.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Ring {
    bytes: u64,
    /// Goes into every checksum, so that another log's sectors are garbled in this one.
    salt: u32,
}

impl Ring {
    const SIZES: Range<u64> = 32 << 10..1 << 48;

    pub fn new(bytes: u64, salt: u32) -> Self {
        assert!(Self::SIZES.contains(&bytes), "a log cannot have {bytes} bytes");
        Self { bytes: whole_pages(bytes), salt }
    }

    /// Whether a ring and a position that were read from a file make sense.
    pub fn admits(self, position: LogPosition) -> bool {
        Self::SIZES.contains(&self.bytes)
            && (self.bytes | position.0).is_multiple_of(PAGE as u64)
            && position.0 < 1 << 62
    }

    pub fn bytes(self) -> u64 {
        self.bytes
    }

    /// The first position that is still there once the log has reached `head`.
    pub(super) fn oldest_beside(self, head: LogPosition) -> LogPosition {
        LogPosition(head.0.saturating_sub(self.bytes))
    }

    /// The offset in the file, and how many of `bytes` fit before the ring wraps.
    pub(super) fn locate(self, position: LogPosition, bytes: usize) -> (u64, usize) {
        let offset = position.0 % self.bytes;
        (offset, bytes.min((self.bytes - offset) as usize))
    }

    fn checksum(self, sector: &Sector) -> [u8; 4] {
        (crc_fast::crc32_iscsi(&sector[4..]) ^ self.salt).to_le_bytes()
    }

    /// Fills in the headers of a batch that starts at `start`, so many bytes after the end of what is synced.
    pub(super) fn stamp(self, start: LogPosition, unsynced_bytes: u64, sectors: &mut [Sector]) {
        let pages =
            |bytes: u64| u16::try_from(bytes / PAGE as u64).expect("no batch is that long").to_le_bytes();
        let counts = [pages(size_of_val(sectors) as u64), pages(unsynced_bytes)];
        for (sector, index) in sectors.iter_mut().zip(0u32..) {
            let number = start.0 / SECTOR as u64 + u64::from(index);
            sector[4..12].copy_from_slice(&number.to_le_bytes());
            sector[12..16].copy_from_slice(&index.to_le_bytes());
            sector[16..HEADER].copy_from_slice(counts.as_flattened());
            let checksum = self.checksum(sector);
            sector[..4].copy_from_slice(&checksum);
        }
    }

    /// Makes `pages` ones that have nothing, and that are stale when they are read from `start` on.
    pub(super) fn erase(self, start: LogPosition, pages: &mut [u8]) {
        // No batch has these bytes, so a read of an earlier lap fails, and does not take a page for an empty batch.
        pages.fill(u8::MAX);
        let blank = self.blank();
        for (page, position) in pages.chunks_mut(PAGE).zip((start.0..).step_by(PAGE)) {
            let sectors = page.as_chunks_mut().0;
            match position.checked_sub(self.bytes) {
                Some(lap_before) => self.stamp(LogPosition(lap_before), 0, sectors),
                None => sectors.fill(blank),
            }
        }
    }

    /// What a sector has before its first batch: a checksum, and a number that no position has.
    pub(super) fn blank(self) -> Sector {
        let mut sector = [u8::MAX; SECTOR];
        let checksum = self.checksum(&sector);
        sector[..4].copy_from_slice(&checksum);
        sector
    }

    pub(super) fn examine(self, position: LogPosition, sector: &Sector) -> Found {
        // A start reads the whole ring, most of which is often blank.
        if sector[4..] == BLANK && sector[..4] == (*BLANK_CRC ^ self.salt).to_le_bytes() {
            return Found::Stale;
        }
        match self.claim(sector) {
            Some((own, batch)) if own == position => Found::Current(batch),
            Some((own, _)) if own.0 % self.bytes != position.0 % self.bytes => Found::Garbled,
            Some((own, _)) if own < position => Found::Stale,
            Some(_) => Found::Overwritten,
            None => Found::Garbled,
        }
    }

    /// Where an intact sector says that it and its batch belong.
    fn claim(self, sector: &Sector) -> Option<(LogPosition, Place)> {
        let mut header = types::Reader::new(sector);
        if header.array() != Ok(self.checksum(sector)) {
            return None;
        }
        let own = header.u64().ok()?.checked_mul(SECTOR as u64)?;
        let before = u64::from(header.u32().ok()?) * SECTOR as u64;
        let length = u64::from(header.u16().ok()?) * PAGE as u64;
        let unsynced = u64::from(header.u16().ok()?) * PAGE as u64;
        let start = own.checked_sub(before)?;
        let [end, synced_to] = [start.checked_add(length)?, start.checked_sub(unsynced)?].map(LogPosition);
        let batch = Place { start: LogPosition(start), end, synced_to };
        (before < length && start.is_multiple_of(PAGE as u64)).then_some((LogPosition(own), batch))
    }
}
