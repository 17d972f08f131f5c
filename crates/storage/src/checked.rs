//! Files that are written whole and check themselves: `contents (postcard) | XXH3-64 of that u64`.

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::buffer::Buffer;
use crate::error::ReadError;
use crate::folder::Folder;
use crate::{Access, Disk};

pub(crate) fn encode(contents: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_stdvec(contents).expect("it can be encoded");
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes
}

pub(crate) fn read<D: Disk, T: DeserializeOwned>(folder: &Folder<D>, name: &str) -> Result<T, ReadError> {
    let mut buffer = Buffer::default();
    let length = folder.read(name, Access::Buffered, u64::MAX, &mut buffer)?;
    let checked =
        buffer[..length].split_last_chunk().filter(|(rest, sum)| xxh3_64(rest).to_le_bytes() == **sum);
    let contents = checked.and_then(|(contents, _)| postcard::from_bytes(contents).ok());
    contents.ok_or_else(|| ReadError::Damage(format!("{name} is corrupt")))
}
