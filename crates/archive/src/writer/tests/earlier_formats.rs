//! Archives that earlier releases wrote.
//!
//! In that of format 2, two accounts were opened, and the first paid twice. That of format 4 has two shards, four accounts and ten payments in small
//! files, some of which are merged. A payment whose ID was 90 s old is a straggler, and its reversal is in a recent run, as the archiver was killed.

use super::*;

const SAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/samples");

fn balances(archive: &Archive) -> Vec<i64> {
    all_pages(archive, AccountId(1), None, None, 2).iter().map(|change| change.balance).collect()
}

/// Opens a copy of a sample, as if the cluster went on from there.
fn rig_of(sample: &str) -> Rig {
    let (folder, original) = (TempDir::new().unwrap(), Place::at(SAMPLES).unwrap());
    for name in original.list(sample).unwrap() {
        place_at(folder.path())
            .write(&name[sample.len() + 1..], &original.read(&name).unwrap().unwrap())
            .unwrap();
    }
    let (archive, mut expected) = (Archive::at(place_at(folder.path())), Vec::new());
    archive
        .read(|view| view.for_each_change(UnixTime(0)..UnixTime(u64::MAX), |it| expected.push(it.clone())))
        .unwrap();
    let manifest = archive.commits.expect_latest().unwrap();
    let rig = Rig::in_folder(folder, manifest.cluster, 40, 150);
    rig.edit(|manifest| manifest.tracks.resize(2, manifest.tracks[0]));
    Rig { slots: [manifest.progress().slot.0; 2], expected, ages: SOME_LATE, ..rig }
}

#[test]
fn lookups_read_an_archive_of_format_2_or_4_as_it_is() {
    let [second, fourth] =
        [2, 4].map(|it| Archive::at(Place::at(&format!("{SAMPLES}/format-{it}")).unwrap()));
    assert_eq!(balances(&second), [8_700, 9_000, 10_000]);
    assert_eq!(balances(&fourth), [7_000, 6_993, 7_993, 8_793, 9_393, 9_793, 9_993, 10_000]);
    let payment = all_pages(&second, AccountId(1), None, None, 2).remove(1);
    assert_eq!(second.history(AccountId(1), payment.id).unwrap().changes, [payment]);
    let reversal = all_pages(&fourth, AccountId(1), None, None, 2).remove(0);
    let history = fourth.history(AccountId(1), reversal.id).unwrap();
    assert!(history.original().is_some_and(|it| it.amount == 7) && history.is_reversed());
}

#[test]
fn a_writer_goes_on_with_either_through_merges_and_a_loss_that_reaches_back_into_it() {
    for (sample, changes) in [("format-2", 4), ("format-4", 16)] {
        for loses in [false, true] {
            let mut rig = rig_of(sample);
            assert_eq!(rig.expected.len(), changes);
            assert!(
                matches!(manifest::read_earlier(&rig.place()), Err(ArchiveError::NoManifest(_))),
                "it is marked"
            );
            let (earlier, kept) = (std::mem::take(&mut rig.expected), Slot(rig.slots[0]));
            (0..40).for_each(|_| rig.feed(1));
            rig.expected.extend(sorted(earlier));
            if loses {
                let lost =
                    rig.give_up(None, rig.expected[rig.expected.len() - changes / 2].position.slot.min(kept));
                rig.restart();
                assert!(rig.files_of("lost") == lost);
            }
            rig.check_closed();
        }
    }
}
