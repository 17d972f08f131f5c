//! The feed, the archive, backups and `clear`, while shards are split under load.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;
use std::process::Command;
use std::time::Duration;
use std::{env, fs, thread};

use archive::{Archive, Change, Place};
use check::{Class, HistoryFile, Record};
use client::Role;
use client::feed::Sources;
use harness::Layout;
use harness::rig::{Harness, Release};
use rustix::process::Signal;
use types::{Buckets, Grid, ShardId, Slot, UnixTime};
use zerocopy::IntoBytes;

use crate::backup::{LEDGER, SMALL, TRAFFIC, assert_remembers};
use crate::clear::{NEW, OLD, sales, taken};
use crate::feed::{Line, assert_equals_history, follow_through, lines, read, resumption};
use crate::support::{BINARY, Background, CommandLine, PAIR, clockwork, eventually};

const ALWAYS: Range<UnixTime> = UnixTime(0)..UnixTime(u64::MAX);

/// One shard, with spares for so many splits.
pub fn layout(splits: u16) -> Layout {
    Layout::small(Grid { spares: 2 * splits + 1, ..PAIR }).set("feed_bytes", "64MiB")
}

pub fn started(layout: &Layout) -> Harness {
    let mut harness = Harness::started(layout);
    harness.wait_until_all_serve().unwrap();
    harness
}

pub fn split(harness: &Harness, shard: u16) {
    harness.run("wait --seconds 90").exits(0);
    harness.run(&format!("shard split --shard {shard}")).exits(0);
}

/// The first account that the first split `moves`, or does not.
fn account_that(moves: bool, harness: &Harness) -> u64 {
    let map = eventually("the voters", || harness.configuration()).shard_map();
    let is_in_upper_half = |account| Some(map.bucket_for(account)) >= Buckets::ALL.middle();
    map.accounts_of(ShardId(0), 1).find(|&it| is_in_upper_half(it) == moves).unwrap().0
}

/// The processes that have the replicas of `shard`.
fn replicas_of(harness: &Harness, shard: u16) -> Vec<String> {
    let configuration = eventually("the voters", || harness.configuration_of(ShardId(shard)));
    let grid = harness.cluster().grid;
    grid.nodes_of(ShardId(shard), configuration.roster(grid.replicas))
        .iter()
        .map(|it| grid.name(it))
        .collect()
}

/// Loads follow each other from before `work` until after it. Returns their checked history, which is also left in the file `history`.
pub fn under_load(harness: &mut Harness, work: impl FnOnce(&mut Harness) + Send) -> Vec<Record> {
    let folder = &harness.path().to_owned();
    let load = || {
        clockwork(folder, &format!("load {LEDGER} {TRAFFIC} --seconds 2 --settle-seconds 90 --history last"))
            .exits(0);
        let records = HistoryFile::open(&folder.join("last")).unwrap().records().to_vec();
        fs::remove_file(folder.join("last")).map(|()| records).unwrap()
    };
    let mut history = load();
    thread::scope(|scope| {
        let work = scope.spawn(|| work(harness));
        while !work.is_finished() {
            history.extend(load());
        }
    });
    history.extend(load());
    fs::write(folder.join("history"), history.as_bytes()).unwrap();
    clockwork(folder, &format!("check history {LEDGER}")).exits(0);
    history
}

pub fn archive_at(path: &Path) -> Archive {
    Archive::at(Place::at(path.to_str().unwrap()).unwrap())
}

/// The slot up to which the archive calls itself complete, and the positions that it has up to there.
pub fn archived(archive: &Archive) -> Option<(Slot, Vec<(u64, i64)>)> {
    let read = archive.read(|view| {
        let (end, mut positions) = (view.coverage()?.through.slot, Vec::new());
        view.for_each_change(ALWAYS, |&Change { position, .. }| {
            positions.push((position.slot.0, position.place))
        })?;
        positions.retain(|&(slot, _)| slot <= end.0);
        positions.sort_unstable();
        Ok((end, positions))
    });
    read.ok()
}

pub fn positions_through(end: Slot, feed: &[Line]) -> Vec<(u64, i64)> {
    feed.iter().map(|it| (it.slot, it.place)).filter(|&(slot, _)| slot <= end.0).collect()
}

#[test]
fn the_feed_and_its_bookmarks_go_on_through_splits_and_the_loss_of_a_childs_disks() {
    let (mut harness, mut feed) = (started(&layout(2)), Vec::new());
    under_load(&mut harness, |harness| {
        follow_through(harness, &mut feed, |harness| split(harness, 0));
        // No reader runs during this one.
        split(harness, 1);
        follow_through(harness, &mut feed, |harness| {
            let child = replicas_of(harness, 2);
            harness.kill_together(child.iter().map(String::as_str));
            child.iter().for_each(|name| harness.start(name.as_str()).unwrap());
        });
    });
    feed.extend(read(&harness, &resumption(&feed)));
    assert_equals_history(harness.path(), &feed);

    for child in [1, 2] {
        let first =
            feed.iter().position(|line| line.place >> 32 == child).expect("the load reaches each child");
        for length in [first / 2, first, first + 1] {
            assert!(read(&harness, &resumption(&feed[..length])) == feed[length..], "after {length} records");
        }
    }
    for name in replicas_of(&harness, 2) {
        harness.run("wait --seconds 90").exits(0);
        harness.wipe(name.as_str()).and_then(|()| harness.start(name.as_str())).unwrap();
    }
    harness.run("wait --seconds 90").exits(0);
    assert!(["start", "oldest"].iter().all(|from| read(&harness, &format!("--from {from}")) == feed));

    let reach = harness.run("feed --reach --json").exits(0).json();
    let oldest = reach["nodes"].as_array().unwrap().iter().map(|node| node["oldest_slot"].as_u64().unwrap());
    let splits = harness.configuration_of(ShardId(2)).unwrap().splits;
    assert_eq!(BTreeSet::from_iter(oldest), [1, splits[0].cut.0 + 1, splits[1].cut.0 + 1].into());
}

#[test]
fn a_reader_gets_a_childs_change_while_every_other_shard_is_idle() {
    let harness = started(&Layout::small(Grid { spares: 3, ..Grid::new(2, 2) }).with_feed());
    let mut reader = Background::start(harness.path(), "feed --from start");
    reader.wait_for("reading the feed from");
    split(&harness, 1);
    let map = harness.configuration_of(ShardId(2)).unwrap().shard_map();
    let account = map.accounts_of(ShardId(2), 1).next().unwrap().0;
    harness.decide(&format!("open --account {account} --balance 4321")).exits(0);
    reader.wait_for(r#""balance":4321"#);
    assert_eq!(read(&harness, "--from start").len(), 1);
}

#[test]
fn an_archive_has_all_that_it_claims_at_every_moment_while_shards_split_and_archivers_die() {
    let (mut harness, mut claims) = (started(&layout(2)), Vec::new());
    let archive = archive_at(&harness.path().join("out"));
    let archiver = |harness: &Harness| Background::start(harness.path(), "archive --to out");
    let mut archivers = [archiver(&harness), archiver(&harness)];
    thread::scope(|scope| {
        let work = scope.spawn(|| {
            under_load(&mut harness, |harness| {
                split(harness, 0);
                archivers[1] = archiver(harness);
                archivers.iter().for_each(|it| it.signal(Signal::STOP));
                split(harness, 1);
                // They pass the second cut while that child is down.
                let child = replicas_of(harness, 2);
                thread::sleep(Duration::from_secs(1));
                harness.kill_together(child.iter().map(String::as_str));
                archivers.iter().for_each(|it| it.signal(Signal::CONT));
                eventually("the child's track", || (archive.status().ok()?.shards.len() == 3).then_some(()));
                let (cut, covered) = (
                    harness.configuration_of(ShardId(1)).unwrap().splits[1].cut,
                    archive.status().unwrap().shards[&ShardId(2)],
                );
                assert_eq!((covered.since, covered.through.slot), (None, cut));
                archivers[0] = archiver(harness);
                child.iter().for_each(|name| harness.start(name.as_str()).unwrap());
            })
        });
        while !work.is_finished() {
            claims.extend(archived(&archive).map(|(end, positions)| (end, positions.len())));
            thread::sleep(Duration::from_millis(200));
        }
    });
    let feed = read(&harness, "--from start");
    assert!(claims.len() > 5);
    for (end, count) in claims {
        assert_eq!(count, positions_through(end, &feed).len(), "up to slot {end}");
    }
    for place in ["out", "begun-later"] {
        harness.run(&format!("archive --to {place} --until-now")).exits(0);
        let (_, all) = archived(&archive_at(&harness.path().join(place))).unwrap();
        assert!(all == positions_through(Slot::NEVER, &feed), "{place}");
    }
}

#[test]
fn what_a_child_gives_up_leaves_the_archive_and_what_it_inherited_stays() {
    let mut harness = started(&layout(1).set("archive", "out"));
    let _archiver = Background::start(harness.path(), "archive");
    let card = format!("--account {}", account_that(true, &harness));
    let wait_for_amounts = |harness: &Harness, expected: &[i64]| {
        eventually("the archive", || {
            let ran = Some(harness.run(&format!("lookup --archive out {card} --json")))
                .filter(|it| it.code == Some(0))?;
            ran.json()["changes"].as_array()?.iter().map(|it| &it["amount"]).eq(expected).then_some(())
        })
    };
    harness.decide(&format!("open {card} --balance 1000")).exits(0);
    split(&harness, 0);
    let [first, second]: [String; 2] = replicas_of(&harness, 1).try_into().unwrap();
    harness.kill(first.as_str());
    harness.decide(&format!("authorize {card} --amount 2")).exits(0);
    wait_for_amounts(&harness, &[2, 1000]);
    let bookmark = resumption(&read(&harness, "--from start"));

    harness.kill_together(harness.cluster().grid.spare_ids().iter());
    harness.start(first.as_str()).unwrap();
    eventually("the loss to be accepted", || {
        (harness.run("recover accept-loss --shard 1 --lose-acknowledged-answers").code == Some(0))
            .then_some(())
    });
    harness.wipe(second.as_str()).and_then(|()| harness.start(second.as_str())).unwrap();
    harness.decide(&format!("authorize {card} --amount 3")).exits(0);
    wait_for_amounts(&harness, &[3, 1000]);
    harness.run(&format!("feed {bookmark} --until-now")).fails_with("shard 1 may have given up");
}

#[test]
fn a_backup_during_a_split_restores_to_any_number_of_shards_and_the_archive_goes_on() {
    let mut harness = started(&layout(2).set("checkpoint_every", "256KiB").set("part_bytes", "16KiB"));
    let mut history = under_load(&mut harness, |harness| {
        split(harness, 0);
        let mut backup = Background::start(harness.path(), "backup --to saved --rate 512KiB");
        backup.wait_for("from spare");
        backup.signal(Signal::STOP);
        split(harness, 1);
        backup.signal(Signal::CONT);
        backup.wait_for("backup --verify saved");
    });
    harness.run("archive --to out --until-now").exits(0);
    let feed = read(&harness, "--from start");
    harness.kill_everything();

    let verified = harness.run("backup --verify saved --json").exits(0).json();
    let accounts = verified["rebuilt"].as_array().unwrap().iter().map(|it| it["accounts"].as_u64().unwrap());
    assert_eq!((verified["shards"].as_u64(), accounts.sum::<u64>()), (Some(3), 4_000));
    let slot = Slot(verified["slot"].as_u64().unwrap());
    history.retain(|it| it.class() == Class::Decided && it.slot <= slot.0 && it.kind != check::Kind::READ);
    history.sort_by_key(Record::position);

    for (name, options) in [("one", "--shards 1"), ("same", ""), ("two", "--shards 2 --archive out")] {
        harness
            .run(&format!("restore --from saved --dir {name} {options} {SMALL} --set feed_bytes=4MiB"))
            .exits(0);
        let restored = Harness::restored(&harness.path().join(name));
        assert_remembers(&Vec::from_iter(&history), restored.cluster());
        assert!(name != "same" || restored.cluster().grid.shards == 3);
        if options.contains("--archive") {
            restored.decide("credit --account 1 --amount 5").exits(0);
            restored.run("archive --to ../out --after-restore --until-now").exits(0);
            let (archive, new) = (archive_at(&harness.path().join("out")), read(&restored, "--from start"));
            let expected = [positions_through(slot, &feed), positions_through(Slot::NEVER, &new)].concat();
            assert!(archived(&archive).unwrap().1 == expected);
            assert_eq!(archive.read(|view| view.coverage()).unwrap().since, None, "it has no gap");
        }
    }
}

#[test]
fn a_clearing_file_is_posted_once_though_its_shard_splits_in_the_middle() {
    for age in [NEW, OLD] {
        let (mut harness, _archiver) = crate::clear::started(layout(1), 32);
        harness.wait_until_all_serve().unwrap();
        // The first batch is all for an account that moves, and the second for one that stays.
        let [moved, kept] = [true, false].map(|moves| account_that(moves, &harness));
        let rows = |rows, account| sales(rows, 1, age).replace("\n1,", &format!("\n{account},"));
        let file = rows(0..8_192, moved) + rows(8_192..16_000, kept).split_once('\n').unwrap().1;
        fs::write(harness.path().join("day.csv"), file).unwrap();
        let mut run = Background::start(harness.path(), "clear day.csv --rate 6000 --json");
        eventually("the first rows", || (taken(&harness, moved) > 0).then_some(()));
        run.signal(Signal::STOP);
        split(&harness, 0);
        run.signal(Signal::CONT);
        run.wait_for(r#""done_before":0"#);
        assert_eq!(harness.run("clear day.csv --json").exits(0).json()["done_before"], 16_000);
        assert_eq!([moved, kept].map(|account| taken(&harness, account)), [8_192, 16_000 - 8_192]);
        harness.run("exceptions").exits(0);
    }
}

#[test]
fn a_gap_that_hides_a_split_is_a_gap_in_the_child_too_and_the_child_is_archived_from_there() {
    let harness = started(&layout(1).set("feed_bytes", "1MiB"));
    let load = || harness.run(&format!("load {LEDGER} --gateways 4 --rate 20000 --seconds 1"));
    harness.run("archive --to out --until-now").exits(0);
    load();
    split(&harness, 0);
    let cut = harness.configuration().unwrap().splits[0].cut;
    eventually("both feeds to drop the cut", || {
        load();
        let reach = harness.run("feed --reach --no-scrub --json").json();
        reach["nodes"].as_array()?.iter().all(|it| it["oldest_slot"].as_u64() > Some(cut.0 + 1)).then_some(())
    });
    // A full feed may drop its oldest file at any append. One with room keeps all that it has now.
    let file = fs::read_to_string(harness.local().file()).unwrap();
    let roomy = file.replace("feed_bytes = \"1MiB\"", "feed_bytes = \"64MiB\"");
    assert_ne!(roomy, file);
    fs::write(harness.local().file(), roomy).unwrap();
    harness.run("wait --seconds 90").exits(0);
    harness.run("restart").exits(0);
    harness.run("wait --seconds 90").exits(0);

    let kept = positions_through(Slot::NEVER, &read(&harness, "--from oldest"));
    assert_eq!(BTreeSet::from_iter(kept.iter().map(|(_, place)| place >> 32)), [0, 1].into(), "their shards");
    harness.run("feed --from start").fails_with("no longer reaches back");
    harness.run("archive --to out --until-now").fails_with("--accept-gap");
    for (place, options) in [("out", "--accept-gap"), ("begun-later", "")] {
        harness.run(&format!("archive --to {place} --until-now {options}")).exits(0);
        let archive = archive_at(&harness.path().join(place));
        let has = archived(&archive).unwrap().1;
        let ends = |it: &[(u64, i64)]| (it.first().copied(), it.last().copied());
        assert!(has.ends_with(&kept), "{place} has {:?}, and the feed {:?}", ends(&has), ends(&kept));
        assert!(archive.status().unwrap().shards[&ShardId(1)].since.is_some(), "{place}");
    }
}

#[test]
fn the_last_releases_bookmarks_and_archive_go_on_after_a_split_and_its_readers_stop() {
    let previous = env::var_os("CLOCKWORK_0_5").expect("`cargo xtask test` builds the previous release");
    let layout = layout(1).with_voters(3);
    let mut harness =
        Harness::made_by(previous.as_ref(), BINARY.as_ref(), &env::temp_dir(), &layout).unwrap();
    harness.heal().and_then(|()| harness.wait_until_all_serve()).unwrap();
    harness.kill_everything();
    Vec::from_iter(harness.local().processes()).into_iter().for_each(|it| harness.install(it, Release::New));
    harness.heal().and_then(|()| harness.wait_until_all_serve()).unwrap();

    let old = |line: &str| {
        let mut command = Command::new(&previous);
        command
            .args(line.split(' '))
            .arg("--cluster")
            .arg(harness.local().file())
            .current_dir(harness.path());
        command
    };
    let start_old = |line| Background::spawn(harness.path(), &mut old(line), None);
    let open = |accounts: Range<u64>| {
        accounts.for_each(|it| _ = harness.decide(&format!("open --account {it} --balance 1")).exits(0))
    };
    open(0..4);
    harness.run("archive --to out --until-now").exits(0);
    open(4..8);
    assert!(old("archive --to out --until-now").output().unwrap().status.success());
    let mut feed =
        lines(&String::from_utf8(old("feed --from start --until-now").output().unwrap().stdout).unwrap());
    assert_eq!(feed.len(), 8);

    // They sleep through the finalizing and the split.
    let mut sleepers = [start_old("feed --from now"), start_old("archive --to out")];
    for sleeper in &mut sleepers {
        sleeper.wait_for("the feed");
        sleeper.signal(Signal::STOP);
    }
    eventually("the finalizing", || (harness.run("upgrade --finalize").code == Some(0)).then_some(()));
    split(&harness, 0);
    open(8..24);
    let archive = archive_at(&harness.path().join("out"));
    for sleeper in &mut sleepers {
        sleeper.signal(Signal::CONT);
        assert!(!sleeper.wait_for("but this program speaks only").contains("balance"));
    }
    assert!(archive.progress().unwrap().slot <= harness.configuration().unwrap().splits[0].cut);

    feed.extend(read(&harness, &resumption(&feed)));
    harness.run("archive --to out --until-now").exits(0);
    assert_eq!((feed.len(), archived(&archive).unwrap().1), (24, positions_through(Slot::NEVER, &feed)));
    harness.run("backup --to saved").exits(0);
    let refusal = old("backup --verify saved").output().unwrap();
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("use the release that took it"), "{refusal:?}");
    assert_eq!(refusal.status.code(), Some(1));
}

/// One shard, whose only spare cannot be a replica.
fn layout_without_room() -> Layout {
    layout(0).set("spares.spare0.witness_only", true)
}

fn split_onto_new_spares(harness: &mut Harness) {
    harness.run(&format!("spares add --hosts 127.0.1.1,127.0.1.2 --port {}", harness.first_port())).exits(0);
    harness.reread_cluster_file().unwrap();
    ["spare1", "spare2"].into_iter().for_each(|name| harness.start(name).unwrap());
    split(harness, 0);
}

#[test]
fn an_archiver_that_is_older_than_a_childs_spares_tells_them_how_far_it_has_got() {
    let mut harness = started(&layout_without_room().set("archiver", "settlement").set("archive", "out"));
    let (mut archiver, moved) = (Background::start(harness.path(), "archive"), account_that(true, &harness));
    archiver.wait_for("archiving the feed");
    split_onto_new_spares(&mut harness);

    let opened = harness.decide(&format!("open --account {moved} --balance 1")).exits(0).json();
    let (slot, cluster) = (Slot(opened["slot"].as_u64().unwrap()), harness.cluster());
    let credentials = cluster.credentials_for(Role::Settlement).unwrap().watch().unwrap();
    let sources = Sources::follow(credentials, cluster.follow_feed()).unwrap();
    for spare in cluster.grid.spare_ids().iter().skip(1) {
        eventually("the confirmation", || {
            sources.ranges(ShardId(1), spare).ok().filter(|it| it.archived >= slot)
        });
    }
}

#[test]
fn a_backup_that_is_older_than_a_childs_spares_copies_the_child() {
    let mut harness = started(&layout_without_room());
    harness.run(&format!("load {LEDGER} {TRAFFIC} --seconds 1 --settle-seconds 90")).exits(0);
    let mut backup = Background::start(harness.path(), "backup --to saved --rate 256KiB");
    backup.wait_for("copying the checkpoint");
    backup.signal(Signal::STOP);
    split_onto_new_spares(&mut harness);
    backup.signal(Signal::CONT);
    backup.wait_for("backup --verify saved");
    assert_eq!(harness.run("backup --verify saved --json").exits(0).json()["shards"], 2);
}

#[test]
fn an_import_still_knows_its_own_accounts_when_they_have_moved_and_been_used() {
    let harness = started(&layout(1));
    // The last batch could be told by its IDs, so the account is in an earlier one.
    let (moved, rows) =
        (account_that(true, &harness), String::from_iter((1..=40_000).map(|it| format!("{it},100,0\n"))));
    fs::write(harness.path().join("accounts.csv"), format!("number,balance,limit\n{rows}")).unwrap();
    harness.run("import accounts.csv").exits(0);
    split(&harness, 0);
    harness.decide(&format!("authorize --account {moved} --amount 1")).exits(0);
    assert_eq!(harness.run("import accounts.csv --json").exits(0).json()["done_before"], 40_000);
}

#[test]
fn an_import_knows_its_accounts_when_a_split_has_moved_them_all() {
    let harness = started(&layout(1).set("retry_window_millis", 1_000).set("enforce_retry_window", true));
    let moved = account_that(true, &harness);
    fs::write(harness.path().join("accounts.csv"), format!("number,balance,limit\n{moved},100,0\n")).unwrap();
    harness.run("import accounts.csv").exits(0);
    split(&harness, 0);
    let payment = || format!("authorize --account {moved} --amount 1 --id {}", crate::support::new_id());
    let payment = eventually("a payment", || Some(payment()).filter(|it| harness.run(it).code == Some(0)));
    eventually("the opening to be too old", || {
        harness.run(&payment).stdout.contains("too_old").then_some(())
    });
    assert_eq!(harness.run("import accounts.csv --json").exits(0).json()["done_before"], 1);
}
