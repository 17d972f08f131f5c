//! An archive whose cluster gives up changes. `testing/end_to_end` has the tests of everything else about it.

use std::path::Path;
use std::process::Command;

use config::Cluster;
use harness::Layout;
use harness::rig::Harness;
use rustix::process::Signal;
use types::feed::FeedPosition;
use types::{Configuration, Grid, NodeSet, ShardId};

use crate::support::{
    Background, CommandLine, PAIR, R0S0, R1S0, clockwork, command, decide, eventually, status_when,
};

pub const SIZES: &str =
    "--set log_bytes=16MiB --set account_memory=16MiB --set id_memory=32MiB --set feed_bytes=4MiB";

/// The only advice that is right wherever two histories have parted.
const READ_AGAIN: &str = "has given up; read again from the oldest position, and compare";

pub fn serving_with_a_feed() -> Harness {
    let harness = Harness::started(&Layout::small(PAIR).with_feed());
    harness.decide("open --account 1 --balance 1000").exits(0);
    harness
}

/// Waits until account 1 has changes of just these amounts, newest first.
pub fn wait_for_amounts(folder: &Path, expected: &[i64]) {
    eventually("the archive", || {
        let ran = clockwork(folder, "lookup --archive out --account 1 --json");
        let page = (ran.code == Some(0)).then(|| ran.json())?;
        page["changes"].as_array()?.iter().map(|change| &change["amount"]).eq(expected).then_some(())
    });
}

pub fn count_lost_files(folder: &Path) -> usize {
    folder.join("out/lost").read_dir().map_or(0, Iterator::count)
}

#[test]
fn what_an_accepted_loss_gives_up_leaves_the_archive_whether_or_not_the_archiver_is_running() {
    for is_running in [true, false] {
        let mut harness = serving_with_a_feed();
        let mut archiver = Background::start(harness.path(), "archive --to out");
        harness.decide("authorize --account 1 --amount 1").exits(0);
        harness.wait_until_in_service(PAIR.nodes()).unwrap();
        harness.kill_and_fail_over(&["r0s0"]).unwrap();
        harness.decide("authorize --account 1 --amount 2").exits(0);
        wait_for_amounts(harness.path(), &[2, 1, 1000]);
        if !is_running {
            archiver.end_with(Signal::KILL);
        }
        harness.kill(R1S0);
        harness.start(R0S0).unwrap();
        status_when(harness.path(), "the cold start to wait", |it| it.to_string().contains("waits for r1s0"));
        harness.run("recover accept-loss --shard 0 --lose-acknowledged-answers").exits(0);
        harness.wait_until_in_service(NodeSet::only(R0S0)).unwrap();
        harness.decide("authorize --account 1 --amount 3").exits(0);
        if !is_running {
            archiver = Background::start(harness.path(), "archive --to out");
        }
        wait_for_amounts(harness.path(), &[3, 1, 1000]);
        assert_eq!(count_lost_files(harness.path()), 1);
        assert!(archiver.end_with(Signal::TERM).success());
    }
}

/// Opens new accounts until one is in the given shard. Returns that, and its position.
fn opener() -> impl FnMut(&Harness, u16) -> (u64, String) {
    let mut opened = 0;
    move |harness, shard| {
        eventually("an account of that shard", || {
            opened += 1;
            let answer = harness.decide(&format!("open --account {opened} --balance 1")).exits(0).json();
            let position = format!("{}.{}", answer["slot"], answer["place"]);
            (position.parse::<FeedPosition>().unwrap().shard() == ShardId(shard))
                .then_some((opened, position))
        })
    }
}

/// The bookmark of the feed's last record.
fn last_bookmark(harness: &Harness) -> String {
    harness.run("feed --from start --until-now").exits(0).json()["bookmark"].as_str().unwrap().to_owned()
}

/// Has shard 0 of two lose an account that the archive has. Returns that, and the bookmark of a later change of shard 1.
fn lose_an_archived_account() -> (Harness, u64, String) {
    lose_an_archived_account_of(&Layout::small(Grid::new(2, 2)).with_feed())
}

fn lose_an_archived_account_of(layout: &Layout) -> (Harness, u64, String) {
    let mut harness = Harness::started(layout);
    let mut open_in = opener();
    open_in(&harness, 0);
    let mut found = None;
    harness.lose_what(|harness| {
        let (account, _) = open_in(harness, 0);
        open_in(harness, 1);
        found = Some((account, last_bookmark(harness)));
        harness.run("archive --to out --until-now").exits(0);
    });
    open_in(&harness, 0);
    let (account, position) = found.unwrap();
    (harness, account, position)
}

#[test]
fn a_reader_that_stopped_at_one_shards_change_is_told_of_what_another_has_given_up() {
    let (harness, _, position) = lose_an_archived_account();
    for option in ["after", "from"] {
        harness
            .run(&format!("feed --{option} {position} --until-now"))
            .fails_with("shard 0 may have given up");
    }
    let slot = position.split('.').next().unwrap();
    let records = harness.run(&format!("feed --from {slot} --until-now")).exits(0).stdout;
    let last: serde_json::Value = serde_json::from_str(records.lines().last().unwrap()).unwrap();
    harness.run(&format!("feed --after {} --until-now", last["position"].as_str().unwrap())).exits(0);
}

#[test]
fn a_lookup_that_reaches_the_cluster_shows_nothing_that_was_given_up() {
    let (harness, account, _) = lose_an_archived_account();
    let lookup = format!("lookup --archive out --account {account}");
    harness.run(&lookup).fails_with("see that the archiver runs");
    harness.run("archive --to out --until-now").exits(0);
    harness.run(&lookup).exits(0).says("Found nothing");
}

#[test]
fn until_now_checks_the_history_although_the_archive_is_past_the_shards_present_slots() {
    let (harness, account, _) = lose_an_archived_account();
    // As if the clocks of the lost history had been ahead, by as many slots as pass in this pause.
    let slot = |it: String| it.split('.').next().unwrap().parse::<u64>().unwrap();
    let (before, place) = (slot(last_bookmark(&harness)), harness.path().join("out"));
    std::thread::sleep(std::time::Duration::from_secs(2));
    let now = harness.decide("open --account 9000 --balance 1").exits(0).json()["slot"].as_u64().unwrap();
    let place = archive::Place::at(place.to_str().unwrap()).unwrap();
    let time = archive::Archive::at(place.clone()).status().unwrap().shards[&ShardId(0)].through.time;
    let writer = archive::Writer::open(place, harness.cluster().id, archive::Limits::default()).unwrap();
    writer
        .append(Vec::new(), client::feed::Progress { slot: types::Slot(now + (now - before)), time })
        .unwrap();

    harness.run("archive --to out --until-now").exits(0);
    assert_eq!(count_lost_files(harness.path()), 1);
    harness.run(&format!("lookup --archive out --account {account}")).exits(0).says("Found nothing");
}

/// A cluster whose file does not name the archive cannot leave a notice there.
#[test]
fn a_lookup_in_the_files_alone_says_up_to_when_its_answer_is_known_to_hold() {
    let (harness, account, _) = lose_an_archived_account();
    let lookup = format!("lookup --archive out --account {account}");
    let alone = format!("{lookup} --cluster absent.toml");
    harness.run(&alone).exits(0).says("open").says("known to hold only up to");
    let until =
        harness.run(&format!("{alone} --json")).exits(0).json()["archive"]["known_to_hold_until"].clone();
    let after_the_loss = harness.run("feed --from start --until-now").exits(0).json()["time_micros"].as_u64();
    assert!(archive::parse_time(until.as_str().unwrap()).unwrap().0 / 1_000 < after_the_loss.unwrap());
    harness.run("archive --to out --until-now").exits(0);
    assert!(
        harness.run(&format!("{lookup} --json")).exits(0).json()["archive"]["known_to_hold_until"].is_null()
    );
}

/// Whether a query over `changes/*/*.parquet` can succeed.
fn are_all_parquet(archive: &Path) -> bool {
    let folders = archive.join("changes").read_dir().unwrap();
    let mut files = folders.flat_map(|folder| folder.unwrap().path().read_dir().unwrap());
    files.all(|file| std::fs::read(file.unwrap().path()).unwrap().starts_with(b"PAR1"))
}

#[test]
fn the_files_of_an_archive_that_the_cluster_names_refuse_every_reader_from_a_loss_to_its_repair() {
    let layout = Layout::small(Grid::new(2, 2)).with_feed().set("archive", "out");
    let (harness, account, _) = lose_an_archived_account_of(&layout);
    let lookup = format!("lookup --archive out --account {account} --cluster absent.toml");
    harness.run(&lookup).fails_with("may have given up changes");
    assert!(!are_all_parquet(&harness.path().join("out")));
    harness.run("archive --to out --until-now").exits(0);
    harness.run(&lookup).exits(0).says("Found nothing");
    assert!(are_all_parquet(&harness.path().join("out")));
}

#[test]
fn a_loss_that_no_archiver_saw_before_the_cluster_was_restored_is_taken_out_by_its_notice() {
    let layout = Layout::small(Grid::new(2, 2)).with_feed().set("archive", "out");
    let (old, lost, _) = lose_an_archived_account_of(&layout);
    old.run("backup --to saved").exits(0);
    old.run(&format!("restore --from saved --dir new {SIZES} --archive out")).exits(0);
    let new = &old.path().join("new");
    let _restored = Harness::restored(new);
    clockwork(new, "archive --to ../out --until-now --after-restore").exits(0);
    clockwork(new, &format!("lookup --archive ../out --account {lost}")).exits(0).says("Found nothing");
    clockwork(new, "lookup --archive ../out --account 1").exits(0).says("open");
}

#[test]
fn a_running_archiver_lets_readers_in_again_only_once_it_has_taken_the_loss_out() {
    let mut harness = Harness::started(&Layout::small(PAIR).with_feed().set("archive", "out"));
    let _archiver = Background::start(harness.path(), "archive --to out");
    harness.decide("open --account 1 --balance 1000").exits(0);
    harness.lose_what(|harness| {
        harness.decide("authorize --account 1 --amount 2").exits(0);
        wait_for_amounts(harness.path(), &[2, 1000]);
    });
    let first_page = eventually("a lookup", || {
        let ran = harness.run("lookup --archive out --account 1 --cluster absent.toml --json");
        (ran.code == Some(0)).then(|| ran.json())
    });
    assert_eq!(first_page["changes"].as_array().unwrap().len(), 1, "{first_page}");
}

#[test]
fn no_loss_is_accepted_behind_the_back_of_an_archive_that_is_out_of_reach_unless_that_is_asked_for() {
    let mut harness = Harness::started(&Layout::small(PAIR).with_feed().set("archive", "elsewhere"));
    harness.kill_and_fail_over(&["r0s0"]).unwrap();
    harness.decide("open --account 1 --balance 1000").exits(0);
    harness.kill(R1S0);
    harness.start(R0S0).unwrap();
    status_when(harness.path(), "the cold start to wait", |it| it.to_string().contains("waits for r1s0"));
    let accept = "recover accept-loss --shard 0 --lose-acknowledged-answers";
    eventually("the refusal", || harness.run(accept).stderr.contains("--without-archive").then_some(()));
    harness.run(&format!("{accept} --without-archive")).exits(0);
}

#[test]
fn a_restore_that_names_the_archive_stops_its_readers_until_the_new_clusters_archiver_has_run() {
    let old = serving_with_a_feed();
    old.run("backup --to saved").exits(0);
    old.decide("authorize --account 1 --amount 2").exits(0);
    old.run("archive --to out --until-now").exits(0);
    old.run(&format!("restore --from saved --dir new {SIZES} --set archive=../out")).exits(0);
    old.run("archive --to out --until-now").exits(0);
    let lookup = "lookup --archive out --account 1 --cluster absent.toml";
    old.run(lookup).fails_with("may have given up changes").fails_with("if that restore was called off");

    let new = &old.path().join("new");
    let _restored = Harness::restored(new);
    clockwork(new, "archive --to ../out --until-now --after-restore").exits(0);
    assert!(are_all_parquet(&old.path().join("out")));
    wait_for_amounts(old.path(), &[1000]);
}

#[test]
fn after_a_restore_the_archive_goes_on_from_the_backup_and_only_when_told() {
    let old = serving_with_a_feed();
    old.decide("authorize --account 1 --amount 1").exits(0);
    old.run("backup --to saved").exits(0);
    old.decide("authorize --account 1 --amount 2").exits(0);
    old.run("archive --to out --until-now").exits(0);
    wait_for_amounts(old.path(), &[2, 1, 1000]);

    old.run(&format!("restore --from saved --dir new --shards 2 {SIZES}")).exits(0);
    let new = &old.path().join("new");
    let _restored = Harness::restored(new);
    decide(new, "authorize --account 1 --amount 3").exits(0);
    clockwork(new, "archive --to ../out --until-now").fails_with("--after-restore");
    clockwork(new, "lookup --archive ../out --account 1").fails_with("--after-restore");
    clockwork(new, "archive --to ../out --until-now --after-restore").exits(0);
    wait_for_amounts(old.path(), &[3, 1, 1000]);
    assert_eq!(count_lost_files(old.path()), 1);
    let page = old.run("lookup --archive out --account 1 --json").json();
    assert!(page["archive"]["gapless_since"].is_null(), "{page}");

    decide(new, "authorize --account 1 --amount 4").exits(0);
    clockwork(new, "archive --to ../out --until-now").exits(0);
    wait_for_amounts(old.path(), &[4, 3, 1, 1000]);
    old.run("archive --to out --until-now").fails_with("is the archive of cluster");
}

#[test]
fn a_backup_with_changes_that_were_given_up_before_the_archive_saw_them_leaves_a_gap() {
    let mut old = serving_with_a_feed();
    old.lose_what(pay_and_back_up);
    expect_gap_after_restore(&old);
}

/// Archives what the cluster has now, and then restores its backup `saved`.
fn expect_gap_after_restore(old: &Harness) {
    old.decide("authorize --account 1 --amount 3").exits(0);
    old.run("archive --to out --until-now").exits(0);

    old.run(&format!("restore --from saved --dir new {SIZES}")).exits(0);
    let new = &old.path().join("new");
    let _restored = Harness::restored(new);
    clockwork(new, "archive --to ../out --until-now --after-restore").exits(0);
    let page = clockwork(new, "lookup --archive ../out --account 1 --json").json();
    assert!(page["archive"]["gapless_since"].is_string(), "it lacks the payment of 2: {page}");
}

/// Has shard 0 go on without what `work` did, from old copies of its disks and with a rebuilt configuration. That leaves no record of a loss.
fn lose_without_a_record(harness: &mut Harness, work: impl FnOnce(&Harness)) {
    while_stopped(harness, "mkdir old && cp -a r?s0 old");
    work(harness);
    harness.kill_everything();
    let put_back =
        Command::new("sh").args(["-c", "rm -r r?s0 && mv old/* ."]).current_dir(harness.path()).status();
    assert!(put_back.unwrap().success());
    harness.wipe("arbiter").unwrap();
    harness.start_all().unwrap();
    harness.rebuild_configuration().unwrap();
    harness.wait_until_in_service(harness.cluster().grid.nodes()).unwrap();
}

/// Has shard 0 go on without what `work` did, by `--risk-lost-answers-without`.
pub fn lose_at_a_risk(harness: &mut Harness, work: impl FnOnce(&Harness)) {
    let (nodes, emptied) = (harness.cluster().grid.nodes(), harness.named(&["r1s0"]));
    harness.wait_until_in_service(nodes).unwrap();
    harness.kill_and_fail_over(&["r0s0"]).unwrap();
    work(harness);
    harness.kill_everything();
    ["arbiter", "r1s0"].iter().for_each(|name| harness.wipe(name).unwrap());
    harness.start("arbiter").unwrap();
    (nodes - emptied).iter().for_each(|node| harness.start(node).unwrap());
    let rebuild = "recover rebuild-configuration --risk-lost-answers-without r1s0";
    eventually("the rebuilding", || harness.run(rebuild).code.filter(|&code| code == 0));
    harness.start("r1s0").unwrap();
    harness.wait_until_all_serve_without_folders_of(emptied).unwrap();
}

#[test]
fn a_configuration_that_is_rebuilt_at_a_risk_stops_the_archives_readers_too() {
    let mut harness = Harness::started(&Layout::small(PAIR).with_feed().set("archive", "out"));
    harness.decide("open --account 1 --balance 1000").exits(0);
    lose_at_a_risk(&mut harness, |harness| {
        harness.decide("authorize --account 1 --amount 2").exits(0);
        harness.run("archive --to out --until-now").exits(0);
    });
    harness
        .run("lookup --archive out --account 1 --cluster absent.toml")
        .fails_with("may have given up changes");
    harness.run("archive --to out --until-now").exits(0);
    wait_for_amounts(harness.path(), &[1000]);
}

fn pay_and_back_up(old: &Harness) {
    old.decide("authorize --account 1 --amount 2").exits(0);
    old.run("backup --to saved").exits(0);
}

#[test]
fn a_backup_with_changes_that_were_lost_at_a_risk_leaves_a_gap_too() {
    let mut old = serving_with_a_feed();
    lose_at_a_risk(&mut old, pay_and_back_up);
    expect_gap_after_restore(&old);
}

#[test]
fn a_backup_with_changes_that_were_lost_without_a_record_leaves_a_gap_too() {
    let mut old = serving_with_a_feed();
    lose_without_a_record(&mut old, pay_and_back_up);
    expect_gap_after_restore(&old);
}

/// Stops the cluster, keeps its disks under the name `save`, and starts it from those that were kept as `load`.
fn switch_disks(harness: &mut Harness, save: &str, load: &str) {
    while_stopped(harness, &format!("mkdir {save} && mv arbiter? r?s? {save} && cp -a {load}/* ."));
}

/// Stops the cluster, runs a shell `script` in its folder, and starts it again.
fn while_stopped(harness: &mut Harness, script: &str) {
    harness.kill_everything();
    assert!(Command::new("sh").args(["-c", script]).current_dir(harness.path()).status().unwrap().success());
    harness.start_all().unwrap();
    harness.wait_until_in_service(harness.cluster().grid.nodes()).unwrap();
}

/// Two histories part from one set of disks, and use the same epochs. The one that counts in the end has its payment in an earlier
/// slot than the other, as a replica has that logged it and died.
#[test]
fn a_change_that_another_history_has_in_slots_that_the_archive_has_passed_is_read_after_all() {
    let mut harness = Harness::started(&Layout::small(Grid::new(2, 2)).with_feed());
    harness.decide("open --account 1 --balance 1000").exits(0);
    switch_disks(&mut harness, "common", "common");
    let kept = harness.decide("authorize --account 1 --amount 5").exits(0).json()["slot"].as_u64();
    switch_disks(&mut harness, "kept", "common");
    // Both lives begin at about the same slot.
    eventually("a later slot", || {
        (harness.decide("balance --account 1").exits(0).json()["slot"].as_u64() > kept).then_some(())
    });
    harness.decide("authorize --account 1 --amount 2").exits(0);
    let lost = last_bookmark(&harness);
    harness.run("archive --to out --until-now").exits(0);
    wait_for_amounts(harness.path(), &[2, 1000]);

    switch_disks(&mut harness, "given-up", "kept");
    harness.decide("authorize --account 1 --amount 3").exits(0);
    harness.run(&format!("feed --after {lost} --until-now")).fails_with(READ_AGAIN);
    harness.run("archive --to out --until-now").exits(0);
    wait_for_amounts(harness.path(), &[3, 5, 1000]);
    assert_eq!(count_lost_files(harness.path()), 1);
}

#[test]
fn a_position_of_another_history_is_refused_wherever_it_lies() {
    let mut harness = serving_with_a_feed();
    switch_disks(&mut harness, "common", "common");
    let lost = harness.decide("authorize --account 1 --amount 2").exits(0).json();
    switch_disks(&mut harness, "given-up", "common");
    let ran = harness.run(&format!("feed --from {}.{} --until-now", lost["slot"], lost["place"]));
    assert_ne!(ran.code, Some(0), "it goes on from another history");
}

#[test]
fn a_bookmark_is_refused_if_any_shard_has_another_history_up_to_it() {
    let mut harness = Harness::started(&Layout::small(Grid::new(2, 2)).with_feed());
    let last_record = |harness: &Harness| harness.run("feed --from start --until-now").exits(0).json();
    let resume = |harness: &Harness, option, record: &serde_json::Value| {
        harness.run(&format!("feed --{option} {} --until-now", record["bookmark"].as_str().unwrap()))
    };
    harness.decide("open --account 1 --balance 1000").exits(0);
    let common = last_record(&harness);
    switch_disks(&mut harness, "common", "common");
    harness.decide("authorize --account 1 --amount 2").exits(0);
    let lost = last_record(&harness);
    switch_disks(&mut harness, "given-up", "common");
    harness.decide("authorize --account 1 --amount 3").exits(0);
    let kept = last_record(&harness);

    assert_eq!(resume(&harness, "after", &common).exits(0).json(), kept);
    assert_eq!(resume(&harness, "from", &kept).exits(0).json(), kept);
    assert_eq!(resume(&harness, "after", &kept).exits(0).stdout, "");
    resume(&harness, "after", &lost).fails_with(READ_AGAIN);
    // Either life may have got further, so the lost change may lie before the kept one, at its very position, or beyond the log's end.
    let (_, history) = lost["bookmark"].as_str().unwrap().split_once('@').unwrap();
    let slot = kept["slot"].as_u64().unwrap();
    for slot in [slot - 1, slot, slot + 1, slot + 3_600_000] {
        harness
            .run(&format!("feed --after {slot}.{}@{history} --until-now", kept["place"]))
            .fails_with(READ_AGAIN);
    }
}

#[test]
fn after_a_loss_records_of_both_forms_name_their_history_and_a_position_alone_is_refused() {
    let (harness, ..) = lose_an_archived_account();
    let last = harness.run("feed --from start --until-now").exits(0).json();
    let bare = format!("{}.{}", last["slot"], last["place"]);
    for option in ["after", "from"] {
        harness.run(&format!("feed --{option} {bare} --until-now")).fails_with("give the record's bookmark");
    }
    let binary =
        command(harness.path(), "feed --from start --until-now --format binary", &[]).output().unwrap();
    let history = hex::encode(binary.stdout.last_chunk::<5>().unwrap());
    assert_eq!([&last["position"], &last["bookmark"]], [&format!("{bare}@{history}"); 2]);
}

/// Restarts a replica of shard 0 until that shard no longer lists the present epoch.
fn outlive_the_listed_epochs(harness: &mut Harness) {
    let epoch =
        |harness: &Harness| harness.run("status --json").json()["shards"][0]["epoch"].as_u64().unwrap();
    let nodes = harness.cluster().grid.nodes();
    harness.wait_until_in_service(nodes).unwrap();
    let goal = epoch(harness) + Configuration::ENDED_KEPT as u64;
    while epoch(harness) <= goal {
        harness.restart("r1s0").unwrap();
        harness.wait_until_in_service(nodes).unwrap();
    }
}

#[test]
fn a_bookmark_is_judged_alike_however_many_epochs_ago_a_loss_was_accepted() {
    let mut harness = Harness::started(&Layout::small(Grid::new(2, 2)).with_feed());
    let mut open_in = opener();
    // Shard 0 is idle, so this lies between two of its epochs.
    open_in(&harness, 1);
    let between_epochs = last_bookmark(&harness);
    harness.restart("r1s0").unwrap();
    harness.wait_until_in_service(harness.cluster().grid.nodes()).unwrap();
    open_in(&harness, 0);
    let (kept, mut lost) = (last_bookmark(&harness), String::new());
    harness.lose_what(|harness| {
        open_in(harness, 0);
        open_in(harness, 1);
        lost = last_bookmark(harness);
    });
    let (_, answered_since) = open_in(&harness, 0);
    let read_since = last_bookmark(&harness);

    let expect_right_verdicts = |harness: &Harness| {
        let resume = |position| harness.run(&format!("feed --after {position} --until-now"));
        let records = harness.run("feed --from start --until-now").exits(0).stdout;
        let read_now = records.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
        let read_now: Vec<_> = read_now.map(|it| it["position"].as_str().unwrap().to_owned()).collect();
        for position in [&between_epochs, &kept, &read_since].into_iter().chain(&read_now) {
            resume(position).exits(0);
        }
        resume(&lost).fails_with("given up");
        // A lost history whose clocks were ahead may have used it too.
        resume(&answered_since).fails_with("give the record's bookmark");
    };
    expect_right_verdicts(&harness);
    harness.wipe("r1s0").unwrap();
    harness.start("r1s0").unwrap();
    // A replica serves before it has fetched the older feed, and this one is about to be alone.
    harness.run("wait --seconds 90").exits(0);

    let mut lost_again = String::new();
    harness.lose_what(|harness| {
        open_in(harness, 0);
        open_in(harness, 1);
        lost_again = last_bookmark(harness);
    });
    // Until the shard has an entry after the loss, each new epoch waits out the old members' lease again.
    open_in(&harness, 0);
    harness.wipe("r1s0").unwrap();
    harness.start("r1s0").unwrap();
    outlive_the_listed_epochs(&mut harness);
    expect_right_verdicts(&harness);
    let (alone, _) = lost_again.split_once('@').unwrap();
    for (position, refusal) in [(alone, "give the record's bookmark"), (&lost_again, "has given up")] {
        harness.run(&format!("feed --after {position} --until-now")).fails_with(refusal);
    }
}

#[test]
fn a_bookmark_is_refused_if_it_lies_after_what_a_risky_rebuilding_has_kept() {
    let mut harness = Harness::started(&Layout::small(Grid::new(2, 2)).with_feed());
    let mut open_in = opener();
    open_in(&harness, 0);
    let (mut lost, kept) = (String::new(), last_bookmark(&harness));
    lose_at_a_risk(&mut harness, |harness| {
        open_in(harness, 0);
        open_in(harness, 1);
        lost = last_bookmark(harness);
    });
    let resume = |position: &str| harness.run(&format!("feed --after {position} --until-now"));
    resume(&lost).fails_with("shard 0 may have given up");
    open_in(&harness, 0);
    let last = resume(&kept).exits(0).json();
    resume(last["position"].as_str().unwrap()).exits(0);
}

#[test]
fn neither_a_position_nor_a_bookmark_passes_although_the_cluster_has_no_record_of_the_loss() {
    let mut harness = Harness::started(&Layout::small(Grid::new(2, 2)).with_feed());
    let mut open_in = opener();
    open_in(&harness, 0);
    let mut read = Vec::new();
    lose_without_a_record(&mut harness, |harness| {
        open_in(harness, 0);
        read = vec![open_in(harness, 1).1, last_bookmark(harness)];
    });
    for (position, refusal) in read.iter().zip(["give the record's bookmark", "has given up"]) {
        harness.run(&format!("feed --after {position} --until-now")).fails_with(refusal);
    }
}

#[test]
fn init_and_dev_name_the_archiver_of_a_cluster_that_has_an_archive() {
    let archiver_in = |folder: &Path| Cluster::load(&folder.join("cluster.toml")).unwrap().archiver;
    let folder = tempfile::tempdir().unwrap();
    let layout = "--hosts 192.0.2.1,192.0.2.2 --spares 192.0.2.3 --arbiter 192.0.2.7,192.0.2.8,192.0.2.9";
    clockwork(folder.path(), &format!("init {layout} --archive")).exits(0);
    assert_eq!(archiver_in(folder.path()).as_deref(), Some("archiver"));
    assert!(folder.path().join("certificates/holders/archiver.pem").exists());

    let folder = tempfile::tempdir().unwrap();
    let sizes = "--set log_bytes=16MiB --set account_memory=16MiB --set id_memory=16MiB";
    let mut dev = Background::start(folder.path(), &format!("dev --dir . --shards 1 --archive {sizes}"));
    dev.wait_for("Every node is serving");
    assert_eq!(archiver_in(folder.path()).as_deref(), Some("settlement"));
}

#[test]
fn dev_begins_an_archive_late_and_where_the_cluster_file_says() {
    let mut harness = Harness::started(&Layout::small(PAIR).set("feed_bytes", "1MiB").set("archive", "out"));
    load_until_the_feed_drops_its_start(&harness);
    harness.kill_everything();
    let folder = tempfile::tempdir().unwrap();
    let copy = Command::new("cp").arg("-a").arg(harness.path().join(".")).arg(folder.path()).status();
    assert!(copy.unwrap().success());

    let mut dev = Background::start(folder.path(), "dev --dir . --archive");
    dev.wait_for("Every node is serving");
    decide(folder.path(), "open --account 5000 --balance 1").exits(0);
    eventually("the archive", || {
        clockwork(folder.path(), "lookup --archive out --account 5000").stdout.contains("open").then_some(())
    });
}

fn load_until_the_feed_drops_its_start(harness: &Harness) {
    eventually("the feed to drop its start", || {
        harness.run(
            "load --accounts 100 --opening-balance 1000000 --limit 0 --gateways 2 --rate 10000 --seconds 1",
        );
        harness.run("feed --from start --until-now").stderr.contains("no longer reaches back").then_some(())
    });
}

#[test]
fn the_archiver_speaks_with_the_certificate_that_the_nodes_wait_for() {
    let harness = Harness::started(&Layout::small(PAIR).with_feed().set("archiver", "keeper"));
    harness.run("archive --to out --until-now").fails_with("keeper.pem");
    harness.run("certificate issue keeper --role settlement").exits(0);
    harness.decide("open --account 1 --balance 1").exits(0);
    harness.run("archive --to out --until-now").exits(0);
    eventually("the confirmation", || confirmed_slot(&harness, "r0s0").and(confirmed_slot(&harness, "r1s0")));
}

/// How far `node` knows the archive to have got.
fn confirmed_slot(harness: &Harness, node: &str) -> Option<u64> {
    let mut files = std::fs::read_dir(harness.path().join(node).join("feed")).unwrap();
    files.find_map(|file| file.unwrap().file_name().to_str()?.strip_prefix("archived-")?.parse().ok())
}

#[test]
fn neither_a_second_archive_nor_an_emptied_one_lets_the_nodes_drop_what_the_first_lacks() {
    let layout =
        Layout::small(PAIR).set("feed_bytes", "1MiB").set("archiver", "settlement").set("archive", "out");
    let harness = Harness::started(&layout);
    let slot = harness.decide("open --account 5000 --balance 1").exits(0).json()["slot"].as_u64().unwrap();
    harness.run("archive --to second --until-now").exits(0);
    // The nodes only ever raise it, so this shows only if nothing later was confirmed before.
    harness.run(&format!("feed --give-up-through {}", slot - 1)).exits(0);
    assert_eq!(eventually("the confirmation", || confirmed_slot(&harness, "r0s0")), slot - 1);

    // The nodes cannot tell that from an archive's confirmation.
    let mut archiver = Background::start(harness.path(), "archive --to ./out/ --accept-gap");
    load_until_the_feed_drops_its_start(&harness);
    archiver.end_with(Signal::KILL);
    std::fs::rename(harness.path().join("out"), harness.path().join("unmounted")).unwrap();
    harness.run("archive --to out --until-now").fails_with("this archive is new");
    harness.run("archive --to out --until-now --accept-gap").exits(0);
}

#[test]
fn a_restored_cluster_begins_a_new_archive_only_when_told() {
    let old = serving_with_a_feed();
    old.run("backup --to saved").exits(0);
    old.run(&format!("restore --from saved --dir new {SIZES} --set archiver=settlement --without-archive"))
        .exits(0);
    let new = &old.path().join("new");
    let _restored = Harness::restored(new);
    for options in ["", "--after-restore"] {
        clockwork(new, &format!("archive --to out --until-now {options}")).fails_with("this archive is new");
    }
    clockwork(new, "archive --to out --until-now --accept-gap").exits(0);
}

#[test]
fn no_second_archive_is_begun_in_an_empty_mount_point_although_the_feed_is_whole() {
    let harness = Harness::started(&Layout::small(PAIR).with_feed().set("archiver", "settlement"));
    harness.decide("open --account 1 --balance 1").exits(0);
    harness.run("archive --to out --until-now").exits(0);
    eventually("the confirmation", || confirmed_slot(&harness, "r0s0").and(confirmed_slot(&harness, "r1s0")));
    std::fs::rename(harness.path().join("out"), harness.path().join("unmounted")).unwrap();
    harness.run("archive --to out --until-now").fails_with("the nodes know of one");
    harness.run("archive --to out --until-now --accept-gap").exits(0);
}
