//! Files that are written whole and check themselves: `contents | XXH3-64 of that u64`.
//!
//! Entries are in postcard, as on the wire. Anything else is [`tagged`].

use serde::Serialize;
use serde::de::DeserializeOwned;
use types::{Entry, tagged};
use xxhash_rust::xxh3::xxh3_64;

use crate::buffer::Buffer;
use crate::error::ReadError;
use crate::folder::Folder;
use crate::{Access, Disk};

pub(crate) fn encode(contents: &impl Serialize) -> Vec<u8> {
    with_checksum(tagged::encode(contents))
}

pub(crate) fn encode_entries(entries: &[Entry]) -> Vec<u8> {
    with_checksum(postcard::to_stdvec(entries).expect("entries can be encoded"))
}

fn with_checksum(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes
}

pub(crate) fn read<D: Disk, T: DeserializeOwned>(folder: &Folder<D>, name: &str) -> Result<T, ReadError> {
    read_with(folder, name, |contents| tagged::decode(contents).ok())
}

pub(crate) fn read_entries<D: Disk>(folder: &Folder<D>, name: &str) -> Result<Vec<Entry>, ReadError> {
    read_with(folder, name, |contents| postcard::from_bytes(contents).ok())
}

fn read_with<D: Disk, T>(
    folder: &Folder<D>,
    name: &str,
    decode: impl FnOnce(&[u8]) -> Option<T>,
) -> Result<T, ReadError> {
    let mut buffer = Buffer::default();
    let length = folder.read(name, Access::Buffered, u64::MAX, &mut buffer)?;
    let checked =
        buffer[..length].split_last_chunk().filter(|(rest, sum)| xxh3_64(rest).to_le_bytes() == **sum);
    let contents = checked.and_then(|(contents, _)| decode(contents));
    contents.ok_or_else(|| ReadError::Damage(format!("{name} is corrupt")))
}
