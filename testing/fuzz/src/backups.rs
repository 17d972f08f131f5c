//! A backup's own files. What a ledger makes of the parts and entries in them is in `ledgers`.

use std::path::Path;

use admin::backup::{Manifest, ShardFiles, decode_segment};
use arbitrary::Arbitrary;
use config::Cluster;
use ledger::{Loader, Memory};
use storage::{Checkpoint, PartId};
use types::{ClusterId, Digest, Entry, Epoch, Point, Settings, ShardId, Slot};

use crate::cluster::START;
use crate::edit::{Edit, edited, edited_message};
use crate::files::CLUSTER_FILE;

const OLD_MANIFESTS: [&[u8]; 3] = [
    include_bytes!("../../../crates/admin/samples/format-1/manifest"),
    include_bytes!("../../../crates/admin/samples/format-4/manifest"),
    include_bytes!("../../../crates/admin/samples/format-8/manifest"),
];

#[derive(Arbitrary, Debug)]
pub enum File {
    /// Edits under a checksum that is put right, and edits to the whole file.
    Manifest(Vec<Edit>, Vec<Edit>),
    Segment(Vec<Edit>),
    /// Edits to the manifest of a sample of an earlier format, under a checksum that is put right.
    OldManifest(u8, Vec<Edit>),
}

pub fn read(file: File) {
    let entry = Entry::new(Digest::default(), Epoch(1), Slot(5), START, vec![0; 40].into());
    match file {
        File::Manifest(inner, outer) => {
            let segments = vec![PartId::of(b"entries")];
            let witness = Some(entry.point);
            let shards = vec![ShardFiles {
                checkpoint: Checkpoint::empty(),
                segments,
                end: entry.point,
                witness,
                last_records: Vec::new(),
            }];
            let settings = Settings::default();
            let honest = Manifest {
                has_archive: false,
                splits: Vec::new(),
                cluster: ClusterId(1),
                settings,
                slot: Slot(6),
                time: START,
                shards,
                hash_key: crate::cluster::HASH_KEY,
            };
            let file = edited_message(&honest, &inner).map(|manifest| edited(&manifest.encode(), &outer));
            if let Some(Ok(manifest)) = file.map(|file| Manifest::decode(&file)) {
                believe(&manifest);
            }
        }
        File::OldManifest(which, edits) => {
            let rest =
                edited(&OLD_MANIFESTS[usize::from(which) % OLD_MANIFESTS.len()][size_of::<u64>()..], &edits);
            let file = [&Digest::default().then(&rest).0.to_le_bytes(), &rest[..]].concat();
            if let Some(backup) = legacy::Backup::decode(&file) {
                assert!(backup.slot < Slot::NEVER.0, "its {} bytes end far from an overflow", backup.bytes());
            }
        }
        File::Segment(edits) => {
            let honest = postcard::to_stdvec(std::slice::from_ref(&entry)).expect("entries can be encoded");
            for found in decode_segment(&edited(&honest, &edits)).unwrap_or_default() {
                assert!(found == entry || !found.follows(Point::default()), "the chain covers every field");
            }
        }
    }
}

fn believe(manifest: &Manifest) {
    manifest.bytes();
    let cluster = Cluster::parse(CLUSTER_FILE, Path::new("/ledger/cluster.toml")).expect("it is valid");
    assert!(
        manifest
            .summary()
            .configurations_for(&cluster)
            .iter()
            .flatten()
            .all(|configuration| configuration.is_plausible())
    );
    let image = &manifest.shards[0].checkpoint.image;
    _ = Loader::new(ShardId(0), &manifest.settings, manifest.hash_key, &Memory::default(), image)
        .and_then(Loader::finish);
}
