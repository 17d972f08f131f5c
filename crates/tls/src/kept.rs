//! The file in which a process keeps the revocations that it has seen. An old list is sound by itself, so without this file a
//! process that starts could not tell that its list has gone back.
//!
//! The file is `digest u64 | tagged fields`. It only ever adds to `revoked.pem`, so a process goes on without one that it cannot use.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::{fmt, fs};

use serde::{Deserialize, Serialize};
use types::{ClusterId, Digest, tagged};

use crate::revocations::Revocations;

#[derive(Serialize, Deserialize)]
pub(crate) struct Kept {
    /// Every revocation that the process has seen.
    pub known: Revocations,
    /// What `revoked.pem` had when it was last sound.
    pub listed: Revocations,
}

#[derive(Clone)]
pub(crate) struct KeptFile(PathBuf);

impl KeptFile {
    /// A router's or an edge's folder may outlive its cluster.
    pub(crate) fn new(folder: &Path, cluster: ClusterId) -> Self {
        Self(folder.join(format!("revocations-{cluster}")))
    }

    pub(crate) fn read(&self) -> io::Result<Option<Kept>> {
        let bytes = match fs::read(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read?,
        };
        match bytes.split_first_chunk() {
            Some((digest, fields)) if *digest == digest_of(fields) => {
                tagged::decode(fields).map(Some).map_err(io::Error::other)
            }
            _ => Err(io::Error::other("it is damaged")),
        }
    }

    pub(crate) fn write(&self, kept: &Kept) -> io::Result<()> {
        let fields = tagged::encode(kept);
        durable::create_folder(durable::folder_of(&self.0), 0o700)?;
        durable::replace(&self.0, &[&digest_of(&fields)[..], &fields].concat(), 0o600)
    }
}

fn digest_of(fields: &[u8]) -> [u8; 8] {
    Digest(0).then(fields).0.to_le_bytes()
}

impl fmt::Display for KeptFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.display().fmt(f)
    }
}
