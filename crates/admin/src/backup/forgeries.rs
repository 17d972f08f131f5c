//! Whoever can write where a backup is kept can give any bytes the right checksums. No size in them is taken on trust.

use std::fs::{self, File};
use std::path::Path;

use storage::PartId;
use tempfile::TempDir;
use types::{Digest, Entry, Epoch, Slot, UnixTime};

use crate::backup::{Backup, BackupError, Manifest, Place, decode_segment};

/// A hole in a file takes no disk.
const HUGE: u64 = 1 << 40;

/// A copy of the newest sample.
struct Forgery {
    folder: TempDir,
    manifest: Manifest,
}

impl Forgery {
    fn new() -> Self {
        let sample =
            Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("samples/format-{}", super::manifest::FORMAT));
        let folder = TempDir::new().unwrap();
        for file in fs::read_dir(&sample).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), folder.path().join(file.file_name())).unwrap();
        }
        Self { folder, manifest: Manifest::decode(&fs::read(sample.join("manifest")).unwrap()).unwrap() }
    }

    fn set_length(&self, name: &str, bytes: u64) {
        let file = File::options().create(true).append(true).open(self.folder.path().join(name));
        file.unwrap().set_len(bytes).unwrap();
    }

    fn open(&self) -> Result<Backup, BackupError> {
        Backup::open(Place::at(self.folder.path().to_str().unwrap()).unwrap())
    }

    fn refusal(&self) -> String {
        self.open().and_then(|backup| backup.verify()).unwrap_err().to_string()
    }
}

#[test]
fn a_manifest_of_any_length_is_an_error() {
    let forgery = Forgery::new();
    forgery.set_length("manifest", HUGE);
    assert!(forgery.refusal().contains("manifest"));
}

#[test]
fn a_file_that_is_longer_than_its_name_says_is_not_read() {
    let forgery = Forgery::new();
    forgery.set_length(&format!("s0-{}", forgery.manifest.shards[0].checkpoint.parts[0]), HUGE);
    assert!(forgery.refusal().contains("has been altered"));
}

#[test]
fn nor_is_one_whose_name_says_more_than_any_backup_has() {
    let mut forgery = Forgery::new();
    let id: PartId = postcard::from_bytes(&postcard::to_stdvec(&([0u8; 16], HUGE)).unwrap()).unwrap();
    forgery.manifest.shards[0].segments = vec![id];
    fs::write(forgery.folder.path().join("manifest"), forgery.manifest.encode()).unwrap();
    forgery.set_length(&format!("s0-{id}"), HUGE);
    assert!(forgery.refusal().contains("larger than any"));
}

/// Each takes ten times as much in memory as in the file.
#[test]
fn a_segment_of_very_many_entries_is_not_decoded() {
    let entry = Entry::new(Digest::default(), Epoch(1), Slot(1), UnixTime(0), [][..].into());
    assert!(decode_segment(&postcard::to_stdvec(&vec![entry; 300_000]).unwrap()).is_err());
}

#[test]
fn a_backup_that_needs_more_memory_than_there_is_ends_with_an_error() {
    let forgery = Forgery::new();
    let mut backup = forgery.open().unwrap();
    // The files fit, and what the process makes of them does not.
    backup.most_memory = forgery.manifest.bytes();
    assert!(matches!(backup.verify(), Err(BackupError::TooLittleMemory(..))));
}
