//! A child's track: when it begins, what it promises, and what a restore makes of it.

use types::{Branch, BucketId, Digest, Lineage, Origin, Point, Split};

use super::super::restore::cross_restore;
use super::*;
use crate::BackupHistory;

/// The number before it was reserved for a split that never came.
const CHILD: ShardId = ShardId(3);

fn branch(first: Slot, digest: u64, through: Slot) -> Branch {
    Branch { first: Point { slot: first, digest: Digest(digest) }, through }
}

/// An archive that has read shard 0 past a split, and shard 1 as far. It has read nothing of the child.
fn past_a_split() -> (Rig, Split) {
    let mut rig = Rig::new(10, 60_000);
    rig.add(&SHARDS, 1);
    let cut = Slot(rig.slots[0]);
    rig.edit(|manifest| manifest.tracks[0].lineage = Lineage::from_iter([branch(Slot(1), 1, cut)]));
    let split = Split { parent: SHARDS[0], child: CHILD, first_bucket: BucketId(4_096), cut };
    rig.slots = [cut.0 + 1_000; 2];
    let mut steps = SHARDS.map(|shard| rig.step(shard, 0));
    steps[0].born.push(steps[0].tracks[0].bear(split));
    rig.work().add(stage(&rig.work(), steps)).unwrap();
    (rig, split)
}

#[test]
fn the_archive_is_complete_only_up_to_the_cut_until_it_has_read_the_child() {
    let (rig, split) = past_a_split();
    assert_eq!(rig.archive().progress().unwrap().slot, split.cut);
    assert_eq!(rig.archive().read(|view| view.coverage()).unwrap().through.slot, split.cut);
    assert_eq!(
        Vec::from_iter(rig.archive().status().unwrap().shards.into_keys()),
        [SHARDS[0], SHARDS[1], CHILD]
    );

    let inherited = branch(Slot(1), 1, split.cut);
    let theirs = Lineage::from_iter([inherited, branch(split.cut.next(), 2, split.cut.next())]);
    let confirmed = rig.archive().read(|view| view.confirm_shard(CHILD, &theirs)).unwrap();
    assert_eq!((confirmed.branch, confirmed.coverage.since), (inherited, None));
    assert!(rig.archive().read(|view| view.confirm_shard(ShardId(2), &theirs)).is_err());
}

#[test]
fn a_child_has_a_gap_unless_its_parent_was_read_right_up_to_the_cut() {
    let (rig, split) = past_a_split();
    let at_cut = Track { unconfirmed_through: Slot(7), ..*rig.writer.head().track(CHILD).unwrap() };
    for slot in [Slot(split.cut.0 - 1), split.cut.next()] {
        let expected = Track { slot: split.cut, unconfirmed_through: Slot(7), ..Track::default() };
        assert_eq!(Track { slot, ..at_cut }.bear(split), (split, expected));
    }
}

#[test]
fn the_format_of_the_last_release_is_kept_until_the_first_child() {
    let text = |rig: &Rig| String::from_utf8(manifest::to_json(&*rig.writer.head()).into()).unwrap();
    let before = text(&Rig::new(10, 60_000));
    assert!(before.starts_with(r#"{"format":5,"#) && !before.contains("splits"), "{before}");
    assert!(text(&past_a_split().0).starts_with(r#"{"format":6,"#));
}

#[test]
fn a_restore_finds_the_gap_of_a_child_that_lags_and_takes_out_what_a_child_had_lost() {
    let (rig, Split { cut, .. }) = past_a_split();
    let slot = Slot(cut.0 + 500);
    let origin = Origin { cluster: CLUSTER, slot, settled: cut.next() };
    let mut lagging = Manifest::clone(&rig.writer.head());
    let mut parted = lagging.clone();
    cross_restore(&mut lagging, ClusterId(2), origin, None).unwrap();
    assert_eq!((lagging.shards().count(), lagging.tracks[0].gapless_since), (1, None));

    let lineage = |digest| Lineage::from_iter([branch(Slot(1), 1, cut), branch(cut.next(), digest, slot)]);
    (parted.tracks[2].slot, parted.tracks[2].lineage) = (slot, lineage(2));
    let lineages = vec![parted.tracks[0].lineage, Lineage::default(), lineage(3)];
    let backup = BackupHistory {
        cluster: CLUSTER,
        slot,
        lineages,
        children: vec![CHILD],
        unchanged_after: None,
        place: None,
    };
    cross_restore(&mut parted, ClusterId(2), origin, Some(&backup)).unwrap();
    assert_eq!(parted.losses[0].0, Loss { shard: Some(CHILD), kept: cut });
}

#[test]
fn a_manifest_whose_children_do_not_fit_its_tracks_is_refused() {
    let (rig, split) = past_a_split();
    for splits in [
        vec![split; 4],
        vec![Split { child: SHARDS[1], ..split }],
        vec![Split { child: ShardId(9_999), ..split }],
    ] {
        let mut forged = Manifest::clone(&rig.writer.head());
        forged.splits = splits;
        assert!(Manifest::decode("forged", &manifest::to_json(&forged)).is_err());
    }
}
