//! What an archive's readers see when a loss or a restore comes at an awkward moment.

use std::cell::Cell;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use archive::{Limits, Notice, Options, Place, Writer};
use client::feed::Sources;
use harness::Layout;
use harness::rig::Harness;
use tls::Role;
use types::{Grid, ShardId, Slot};

use crate::archive::{SIZES, count_lost_files, lose_at_a_risk, serving_with_a_feed, wait_for_amounts};
use crate::support::{CommandLine, PAIR, R0S0, R1S0, clockwork, status_when};

fn serving_with_a_named_archive() -> Harness {
    let harness = Harness::started(&Layout::small(PAIR).with_feed().set("archive", "out"));
    harness.decide("open --account 1 --balance 1000").exits(0);
    harness
}

fn place_of(harness: &Harness) -> Place {
    Place::at(harness.path().join("out").to_str().unwrap()).unwrap()
}

/// Starts an archiver that fetches the feed, and then stalls. The result lets it commit that, a slot at a time, and end.
fn stalled_archiver(harness: &Harness) -> impl FnOnce() + use<> {
    let cluster = harness.cluster();
    let credentials = cluster.credentials_for(Role::Settlement).unwrap().watch().unwrap();
    let (id, sources) = (cluster.id, Sources::follow(credentials, cluster.follow_feed()).unwrap());
    let writer = Writer::open(place_of(harness), id, Limits { records: 1, ..Limits::default() }).unwrap();
    let ((stall, stalled), (wake, woken)) = (mpsc::channel(), mpsc::channel());
    let archiver = thread::spawn(move || {
        let has_stalled = Cell::new(false);
        let is_stopped = || {
            if !has_stalled.get() {
                // Nothing shows when the reader's threads have fetched. If they are slower, there is less to commit.
                thread::sleep(Duration::from_secs(1));
                stall.send(()).unwrap();
                woken.recv().unwrap()
            }
            has_stalled.replace(true)
        };
        archive::follow(writer, id, &sources, Options::default(), is_stopped)
    });
    stalled.recv().unwrap();
    move || {
        wake.send(()).unwrap();
        archiver.join().unwrap().unwrap();
    }
}

#[test]
fn an_archiver_that_stalls_through_a_loss_keeps_the_notice_while_it_commits_what_it_had_fetched() {
    let (mut harness, mut go_on) = (serving_with_a_named_archive(), None);
    harness.lose_what(|harness| {
        harness.decide("authorize --account 1 --amount 2").exits(0);
        go_on = Some(stalled_archiver(harness));
    });
    go_on.unwrap()();
    harness
        .run("lookup --archive out --account 1 --cluster absent.toml")
        .fails_with("may have given up changes");
    harness.run("archive --to out --until-now").exits(0);
    wait_for_amounts(harness.path(), &[1000]);
}

/// Backs the cluster up, restores it, and has the new one go on with the archive.
fn restore_and_archive(old: &Harness) {
    old.run("backup --to saved").exits(0);
    old.run(&format!("restore --from saved --dir new {SIZES} --archive out")).exits(0);
    let new = &old.path().join("new");
    let _restored = Harness::restored(new);
    clockwork(new, "archive --to ../out --until-now --after-restore").exits(0);
}

/// Leaves payments of 1 and 2 in the ledger and the archive, and a notice that the second may be lost.
fn announce_a_loss_that_never_comes(old: &mut Harness) {
    let kept = Slot(old.decide("authorize --account 1 --amount 1").exits(0).json()["slot"].as_u64().unwrap());
    old.kill_and_fail_over(&["r0s0"]).unwrap();
    old.decide("authorize --account 1 --amount 2").exits(0);
    old.run("archive --to out --until-now").exits(0);
    old.kill(R1S0);
    old.start(R0S0).unwrap();
    status_when(old.path(), "the cold start to wait", |it| it.to_string().contains("waits for r1s0"));
    // As `accept-loss` leaves things if it fails before it has told a node.
    Notice::Loss { shard: ShardId(0), kept }.post(&place_of(old)).unwrap();
    old.start(R1S0).unwrap();
    old.wait_until_in_service(PAIR.nodes()).unwrap();
}

#[test]
fn a_restore_takes_nothing_out_for_a_loss_that_was_announced_and_never_came() {
    let mut old = serving_with_a_named_archive();
    announce_a_loss_that_never_comes(&mut old);
    restore_and_archive(&old);
    assert_eq!(count_lost_files(old.path()), 0);
    wait_for_amounts(old.path(), &[2, 1, 1000]);
}

#[test]
fn a_restore_takes_out_what_was_lost_at_a_risk_although_no_archiver_saw_that() {
    let mut old = serving_with_a_named_archive();
    lose_at_a_risk(&mut old, |old| {
        old.decide("authorize --account 1 --amount 2").exits(0);
        old.run("archive --to out --until-now").exits(0);
    });
    restore_and_archive(&old);
    assert_eq!(count_lost_files(old.path()), 1);
    wait_for_amounts(old.path(), &[1000]);
}

#[test]
fn an_archiver_that_is_not_told_what_the_backup_has_does_not_guess() {
    let mut old = serving_with_a_named_archive();
    announce_a_loss_that_never_comes(&mut old);
    old.run("backup --to saved").exits(0);
    old.run(&format!("restore --from saved --dir new {SIZES} --without-archive")).exits(0);
    let new = &old.path().join("new");
    let _restored = Harness::restored(new);
    let archive = "archive --to ../out --until-now --after-restore";
    clockwork(new, archive).fails_with("add --backup");
    clockwork(new, &format!("{archive} --backup ../saved")).exits(0);
    assert_eq!(count_lost_files(old.path()), 0);
    wait_for_amounts(old.path(), &[2, 1, 1000]);
}

/// Whether the archive has a gap once the cluster in the folder `new` has gone on with it.
fn has_gap_in(old: &Harness, new: &str, options: &str) -> bool {
    let new = &old.path().join(new);
    let _restored = Harness::restored(new);
    clockwork(new, &format!("archive --to ../out --until-now --after-restore {options}")).exits(0);
    let page = clockwork(new, "lookup --archive ../out --account 1 --json").exits(0).json();
    !page["archive"]["gapless_since"].is_null()
}

fn is_all_confirmed(old: &Harness) -> bool {
    let place = place_of(old);
    let manifest = place.read(place.list("_commits").unwrap().last().unwrap()).unwrap().unwrap();
    let manifest: serde_json::Value =
        serde_json::from_str(str::from_utf8(&manifest).unwrap().lines().next().unwrap()).unwrap();
    manifest["tracks"].as_array().unwrap().iter().all(|track| track["unconfirmed_through"] == 0)
}

#[test]
fn an_archiver_that_caught_up_and_stopped_before_the_backup_leaves_no_gap() {
    for (of_restore, of_archiver) in [("--archive out", ""), ("", "--backup ../saved")] {
        let old = Harness::started(&Layout::small(Grid::new(2, 2)).with_feed());
        old.decide("open --account 1 --balance 1000").exits(0);
        old.run("archive --to out --until-now").exits(0);
        old.run("backup --to saved").exits(0);
        old.run(&format!("restore --from saved --dir new {SIZES} {of_restore}")).exits(0);
        assert!(!has_gap_in(&old, "new", of_archiver) && is_all_confirmed(&old));
    }
}

#[test]
fn a_change_between_the_archivers_end_and_the_backup_is_added_from_its_log() {
    for (of_restore, of_archiver) in [("--archive out", ""), ("", "--backup ../saved")] {
        let old = serving_with_a_feed();
        old.run("archive --to out --until-now").exits(0);
        old.decide("authorize --account 1 --amount 2").exits(0);
        old.run("backup --to saved").exits(0);
        old.run(&format!("restore --from saved --dir new {SIZES} {of_restore}")).exits(0);
        assert!(!has_gap_in(&old, "new", of_archiver) && is_all_confirmed(&old));
        wait_for_amounts(old.path(), &[2, 1000]);
    }
}

#[test]
fn a_change_that_only_a_backups_checkpoint_has_is_a_gap_unless_the_old_cluster_closes_it() {
    for is_closed in [false, true] {
        let mut old = Harness::started(&Layout::small(PAIR).with_feed().set("checkpoint_every", "64KiB"));
        old.decide("open --account 9000 --balance 1000").exits(0);
        old.run("archive --to out --until-now").exits(0);
        let end = archive::end_of(&place_of(&old), old.cluster().id).unwrap().unwrap();
        let ledger = "--accounts 2000 --opening-balance 1000 --limit 0 --profile-bytes 300";
        old.run(&format!("load {ledger} --gateways 2 --rate 4000 --seconds 1")).exits(0);
        for node in ["r0s0", "r1s0"] {
            old.wait_until(node, "has a checkpoint", |it| it.checkpoint.is_some_and(|it| it.slot > end))
                .unwrap();
        }
        old.run("backup --to saved").exits(0);
        let ran = old.run(&format!("restore --from saved --dir new {SIZES} --archive out")).exits(0);
        assert!(ran.stderr.contains("the backup may have later changes"), "{}", ran.stderr);
        if is_closed {
            old.run("archive --to out --until-now").exits(0);
        }
        assert_eq!(has_gap_in(&old, "new", ""), !is_closed);
    }
}

#[test]
fn a_loss_after_the_archivers_end_leaves_a_gap_only_if_a_backup_with_the_lost_change_is_gone() {
    let mut old = serving_with_a_feed();
    old.run("archive --to out --until-now").exits(0);
    old.lose_what(|old| {
        old.decide("authorize --account 1 --amount 2").exits(0);
        old.run("backup --to earlier").exits(0);
    });
    old.run("backup --to saved").exits(0);
    old.run(&format!("restore --from saved --dir new {SIZES} --archive out")).exits(0);
    assert!(!has_gap_in(&old, "new", "") && is_all_confirmed(&old));
    old.run(&format!("restore --from earlier --dir again {SIZES} --archive out")).exits(0);
    std::fs::rename(old.path().join("earlier"), old.path().join("moved")).unwrap();
    assert!(has_gap_in(&old, "again", "--accept-gap"));
    old.run(&format!("restore --from moved --dir last {SIZES} --archive out")).exits(0);
    assert!(!has_gap_in(&old, "last", ""));
    wait_for_amounts(old.path(), &[2, 1000]);
}

#[test]
fn a_restore_that_tells_the_archive_prints_only_json() {
    let old = serving_with_a_named_archive();
    old.run("archive --to out --until-now").exits(0);
    old.run("backup --to saved").exits(0);
    let ran = old.run(&format!("restore --from saved --dir new {SIZES} --archive out --json")).exits(0);
    serde_json::from_str::<serde_json::Value>(&ran.stdout).unwrap();
}

#[test]
fn an_archiver_refuses_another_backup_than_the_one_that_was_restored() {
    let mut old = serving_with_a_feed();
    old.lose_what(|old| {
        old.decide("authorize --account 1 --amount 2").exits(0);
        old.run("archive --to out --until-now").exits(0);
        old.run("backup --to earlier").exits(0);
    });
    old.run("backup --to saved").exits(0);
    old.run(&format!("restore --from saved --dir new {SIZES}")).exits(0);
    let new = &old.path().join("new");
    let _restored = Harness::restored(new);
    let archive = "archive --to ../out --until-now --after-restore --backup";
    clockwork(new, &format!("{archive} ../earlier")).fails_with("was not restored from");
    clockwork(new, &format!("{archive} ../saved")).exits(0);
    wait_for_amounts(old.path(), &[1000]);
}

#[test]
fn a_lookup_that_reaches_the_cluster_shows_no_lost_change_although_the_shard_is_idle_since() {
    let mut harness = serving_with_a_feed();
    harness.lose_what(|harness| {
        harness.decide("authorize --account 1 --amount 2").exits(0);
        harness.run("archive --to out --until-now").exits(0);
    });
    harness.run("lookup --archive out --account 1").fails_with("see that the archiver runs");
}

#[test]
fn a_lookup_that_reaches_the_cluster_shows_nothing_of_an_earlier_restore_of_the_same_backup() {
    let old = serving_with_a_feed();
    old.run("archive --to out --until-now").exits(0);
    restore_and_archive(&old);
    old.run(&format!("restore --from saved --dir again {SIZES}")).exits(0);
    let again = &old.path().join("again");
    let _restored = Harness::restored(again);
    clockwork(again, "lookup --archive ../out --account 1").fails_with("--after-restore");
}

#[test]
fn a_restore_does_not_pass_over_the_archive_of_the_old_cluster() {
    let old = serving_with_a_named_archive();
    old.run("archive --until-now").exits(0);
    old.run("backup --to saved").exits(0);
    let restore = format!("restore --from saved --dir new {SIZES}");
    old.run(&restore).fails_with("give --archive");
    old.run(&format!("{restore} --archive out")).exits(0);
    old.run("lookup --archive out --account 1 --cluster absent.toml").fails_with("may have given up changes");
}

#[test]
fn a_cluster_that_is_restored_into_a_folder_goes_on_with_the_archive_that_it_was_given() {
    let old = serving_with_a_feed();
    old.run("backup --to saved").exits(0);
    old.run("archive --to out --until-now").exits(0);
    old.run(&format!("restore --from saved --dir new {SIZES} --archive out")).exits(0);
    let new = &old.path().join("new");
    let _restored = Harness::restored(new);
    clockwork(new, "archive --until-now").fails_with("--after-restore");
    clockwork(new, "archive --until-now --after-restore").exits(0);
    wait_for_amounts(old.path(), &[1000]);
}
