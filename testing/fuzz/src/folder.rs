//! Edits to a data folder that its checksums do not give away. `docs/internals/storage.md` has the layouts.

use arbitrary::Arbitrary;
use storage::{Access, Disk, DiskFile, MemoryDisk};
use types::feed::Block;
use xxhash_rust::xxh3::xxh3_64;

use crate::edit::{Edit, edited};
use crate::feed::PREFIX_BYTES;

const SECTOR: usize = 512;

#[derive(Arbitrary, Clone, Copy, Debug)]
pub enum File {
    Identity,
    Manifest,
    Log { sector: u8 },
}

pub fn forge(disk: &MemoryDisk, file: File, edits: &[Edit]) {
    match file {
        File::Identity => rewrite(disk, "identity", |bytes| edit_in_place(bytes, bytes.len(), edits)),
        File::Manifest => rewrite(disk, "manifest", |bytes| {
            let (checksum, rest) = bytes.split_at_mut(size_of::<u64>());
            edit_in_place(rest, used(rest), edits);
            checksum.copy_from_slice(&xxh3_64(rest).to_le_bytes());
        }),
        File::Log { sector } => rewrite(disk, "log", |bytes| {
            let sectors = bytes.as_chunks_mut::<SECTOR>().0.iter_mut();
            let is_unused =
                |sector: &[u8]| [0, u8::MAX].iter().any(|byte| sector[4..].iter().all(|it| it == byte));
            let mut written: Vec<_> = sectors.filter(|sector| !is_unused(*sector)).collect();
            let count = written.len().max(1);
            if let Some(sector) = written.get_mut(usize::from(sector) % count) {
                forge_sector(sector, edits);
            }
        }),
    }
}

/// Edits one block of one of the feed's segments.
pub fn forge_feed(disk: &MemoryDisk, segment: u8, block: u8, edits: &[Edit]) {
    let segments = disk.list("feed").unwrap_or_default();
    let Some(name) = segments.iter().cycle().nth(segment.into()) else { return };
    rewrite(disk, &format!("feed/{name}"), |mut rest| {
        let mut blocks = Vec::new();
        while let Some(length) = Block::claimed_bytes(rest).filter(|&length| length > PREFIX_BYTES)
            && let Some(block) = rest.split_off_mut(..length)
        {
            blocks.push(block);
        }
        let count = blocks.len().max(1);
        if let Some(block) = blocks.get_mut(usize::from(block) % count) {
            let (prefix, contents) = block.split_at_mut(PREFIX_BYTES);
            edit_in_place(contents, contents.len(), edits);
            prefix[size_of::<u32>()..].copy_from_slice(&xxh3_64(contents).to_le_bytes());
        }
    });
}

/// The log's salt is whatever the old checksum has beyond the old contents' CRC.
fn forge_sector(sector: &mut [u8; SECTOR], edits: &[Edit]) {
    let (checksum, rest) = sector.split_first_chunk_mut().expect("a sector starts with its checksum");
    let salt = u32::from_le_bytes(*checksum) ^ crc_fast::crc32_iscsi(rest);
    edit_in_place(rest, used(rest), edits);
    *checksum = (crc_fast::crc32_iscsi(rest) ^ salt).to_le_bytes();
}

/// Edits are aimed at what comes before the padding, and a word more.
fn used(bytes: &[u8]) -> usize {
    bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1 + size_of::<u64>()).min(bytes.len())
}

fn edit_in_place(bytes: &mut [u8], used: usize, edits: &[Edit]) {
    let mut new = edited(&bytes[..used], edits);
    new.resize(bytes.len(), 0);
    bytes.copy_from_slice(&new);
}

fn rewrite(disk: &MemoryDisk, name: &str, change: impl FnOnce(&mut [u8])) {
    let Ok(file) = disk.open(name, Access::Buffered) else { return };
    let mut bytes = vec![0; file.bytes().expect("the disk is sound") as usize];
    file.read_at(0, &mut bytes).expect("the disk is sound");
    change(&mut bytes);
    file.write_at(0, &bytes).and_then(|()| file.sync()).expect("the disk is sound");
}
