//! A checkpoint is loaded while it is copied.

use std::sync::Arc;

use bytes::Bytes;
use ledger::Part;
use storage::{Checkpoint, CopyAttempt, Disk, Job, MemoryDisk, PartId, Recovery, Store};

use crate::rig::{LOG_BYTES, Rig, configuration, entry_after, intact, open, recovery, snapshot};

/// A checkpoint after so many `entries`, and its parts in the image's order.
fn checkpoint_after(entries: usize) -> (Arc<Checkpoint>, Vec<Bytes>) {
    let (_, mut source) = Rig::new();
    let ledger = &mut source.state.ledger;
    for _ in 0..entries {
        ledger.apply(&entry_after(ledger.applied(), 1, 1_000), |_, _| {});
    }
    let (checkpoint, mut parts) = snapshot(ledger, &Checkpoint::empty());
    parts.sort_by_key(|part| part.key);
    assert!(parts.len() > 3);
    (checkpoint, parts.into_iter().map(|Part { bytes, .. }| bytes.into()).collect())
}

fn attempt_at(checkpoint: &Arc<Checkpoint>, present: &[Bytes]) -> Arc<CopyAttempt> {
    let present = present.iter().map(|bytes| PartId::of(bytes)).collect();
    Arc::new(CopyAttempt { checkpoint: checkpoint.clone(), configuration: configuration(1), present })
}

fn store_all<'a>(
    store: &Store<MemoryDisk>,
    attempt: Option<&Arc<CopyAttempt>>,
    parts: impl IntoIterator<Item = &'a Bytes>,
) {
    for bytes in parts {
        let (id, bytes, attempt) = (PartId::of(bytes), bytes.clone(), attempt.cloned());
        store.run(Job::StorePart { id, bytes, attempt }).unwrap();
    }
}

fn install(store: &Store<MemoryDisk>, checkpoint: &Arc<Checkpoint>) -> Recovery {
    recovery(
        store.run(Job::Install { checkpoint: checkpoint.clone(), configuration: configuration(3) }).unwrap(),
    )
}

fn blank() -> (MemoryDisk, Store<MemoryDisk>) {
    let disk = MemoryDisk::new(0);
    (disk.clone(), open(disk, LOG_BYTES).unwrap())
}

#[test]
fn nothing_is_read_back_after_a_copy_whatever_the_order_and_whatever_was_there_before() {
    let (checkpoint, parts) = checkpoint_after(3);
    for (present, is_reversed) in [(0, false), (0, true), (2, false), (2, true)] {
        let ((disk, store), (present, fetched)) = (blank(), parts.split_at(present));
        let mut fetched = Vec::from_iter(fetched);
        if is_reversed {
            fetched.reverse();
        }
        store_all(&store, None, present);
        store_all(&store, Some(&attempt_at(&checkpoint, present)), fetched);
        checkpoint.parts.iter().for_each(|id| disk.remove(&format!("parts/{id}")).unwrap());
        assert_eq!(intact(install(&store, &checkpoint)).ledger.applied(), checkpoint.image.applied);
    }
}

#[test]
fn recovery_reads_what_the_copy_has_not_loaded() {
    let ((checkpoint, parts), (_, store)) = (checkpoint_after(3), blank());
    store_all(&store, Some(&attempt_at(&checkpoint, &[])), &parts[..2]);
    store_all(&store, None, &parts[2..]);
    assert_eq!(intact(install(&store, &checkpoint)).ledger.applied(), checkpoint.image.applied);
}

#[test]
fn what_was_loaded_of_one_checkpoint_is_not_taken_for_another() {
    let ((old, old_parts), (new, new_parts)) = (checkpoint_after(3), checkpoint_after(4));
    for attempt in [None, Some(attempt_at(&new, &[]))] {
        let (_, store) = blank();
        store_all(&store, Some(&attempt_at(&old, &[])), &old_parts);
        store_all(&store, attempt.as_ref(), &new_parts);
        assert_eq!(intact(install(&store, &new)).ledger.applied(), new.image.applied);
    }
}

#[test]
fn a_part_that_has_rotted_before_its_turn_is_reported_by_recovery() {
    let ((checkpoint, parts), (disk, store)) = (checkpoint_after(3), blank());
    store_all(&store, None, &parts[..1]);
    disk.corrupt(&format!("parts/{}", checkpoint.parts[0]), 0..1, |byte| !byte);
    store_all(&store, Some(&attempt_at(&checkpoint, &parts[..1])), &parts[1..]);
    assert!(matches!(install(&store, &checkpoint), Recovery::Damaged { .. }));
}
