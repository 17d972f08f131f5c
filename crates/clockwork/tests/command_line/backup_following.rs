//! A continuous backup through faults, and the moments that it restores.

use std::io::{self, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;
use std::{env, fs};

use admin::backup::{Backup, Progress, When};
use archive::{Limits, Place, Writer, format_time};
use check::{Class, Record};
use harness::Layout;
use harness::rig::{Harness, Release};
use rustix::process::Signal;
use serde_json::Value;
use types::{Grid, Slot, UnixTime};

use crate::archive::SIZES;
use crate::backup::{LEDGER, SMALL, TRAFFIC, assert_remembers};
use crate::backup_to_s3::Server;
use crate::feed::read;
use crate::split_readers::{archive_at, archived, layout, positions_through, split, started, under_load};
use crate::support::{
    BINARY, Background, CommandLine, PAIR, clockwork, clockwork_with, command, eventually, status_when,
};

const FOLLOW: &str = "backup --to saved --follow";

/// It takes a checkpoint every few thousand requests, and remembers requests for longer than a test takes.
fn restless(layout: Layout) -> Layout {
    layout.set("checkpoint_every", "256KiB").set("part_bytes", "16KiB").set("retry_window_millis", 600_000)
}

fn latest_in(saved: &Path) -> Option<Progress> {
    Progress::read_from(&Place::at(saved.to_str().unwrap()).unwrap()).unwrap()
}

/// Waits until the backup in the folder `saved` has all that has been answered, and returns the slot of a read that came after that.
fn catch_up(harness: &Harness, saved: &Path) -> u64 {
    let slot = harness.decide("balance --account 1").json()["slot"].as_u64().unwrap();
    eventually("the backup", || latest_in(saved).filter(|it| it.slot.0 >= slot));
    slot
}

/// Returns the slot of the payment.
fn pay(harness: &Harness, amount: u64) -> u64 {
    let paid = harness.decide(&format!("authorize --account 1 --amount {amount}")).exits(0);
    paid.json()["slot"].as_u64().unwrap()
}

fn balance_at(harness: &Harness, source: &str) -> Value {
    let name = format!("new-{:x}", rand::random::<u32>());
    harness.run(&format!("restore --from {source} --dir {name} --without-archive {SIZES}")).exits(0);
    Harness::restored(&harness.path().join(name)).balance()
}

fn kept(harness: &Harness) -> Vec<[u64; 2]> {
    let verified = harness.run("backup --verify saved --json").exits(0).json();
    let ranges = verified["kept"].as_array().unwrap().iter();
    ranges.map(|it| ["first", "last"].map(|end| it[end].as_u64().unwrap())).collect()
}

fn files_under(saved: &Path, folder: &str) -> Vec<PathBuf> {
    let names = Place::at(saved.to_str().unwrap()).unwrap().list(folder).unwrap();
    names.into_iter().map(|name| saved.join(name)).collect()
}

fn bases_in(saved: &Path) -> Vec<PathBuf> {
    Vec::from_iter(
        files_under(saved, "index").into_iter().filter(|it| it.to_str().unwrap().contains("index/base-")),
    )
}

/// Follows a loaded cluster into `place`, whose files are in the folder `saved`, through kills of the follower, a failover and a split,
/// until all of it dies. Then it restores the latest moment and two earlier ones.
fn survives_everything(mut harness: Harness, place: &str, saved: &Path, variables: &[(&str, &str)]) {
    let (folder, mut marks) = (&harness.path().to_owned(), Vec::new());
    let follow = || {
        Background::spawn(
            folder,
            &mut command(folder, &format!("backup --to {place} --follow"), variables),
            None,
        )
    };
    let mut history = under_load(&mut harness, |harness| {
        let mut follower = follow();
        // The backup's first moment may come after the read of this call.
        catch_up(harness, saved);
        marks.push(catch_up(harness, saved));
        harness.run("archive --to out --until-now").exits(0);
        follower.end_with(Signal::KILL);
        follower = follow();
        harness.kill("r0s0");
        marks.push(catch_up(harness, saved));
        harness.start("r0s0").unwrap();
        split(harness, 0);
        marks.push(catch_up(harness, saved));
        follower.end_with(Signal::KILL);
        follower = follow();
        marks.push(catch_up(harness, saved));
        harness.kill_everything();
        assert!(follower.end_with(Signal::TERM).success(), "{}", follower.output());
        // The backup never hears of the cluster again. That comes back only so that the load learns what became of its last requests.
        harness.start_all().unwrap();
    });
    let feed = read(&harness, "--from start");
    harness.kill_everything();
    history.retain(|it| it.class() == Class::Decided && it.kind != check::Kind::READ);
    history.sort_by_key(Record::position);

    let run = |line: &str| clockwork_with(folder, line, variables).exits(0).json();
    let verified = run(&format!("backup --verify {place} --json"));
    let latest = verified["slot"].as_u64().unwrap();
    assert!(latest >= marks[3] && verified["shards"] == 2, "{verified}");
    assert_eq!(verified["kept"].as_array().unwrap().len(), 1, "it has no gap");
    let [before_split, around_split] = [0, 1].map(|it| rand::random_range(marks[it]..=marks[it + 1]));
    let moments = [(before_split, "--shards 2"), (around_split, ""), (latest, "--archive out")];
    for (slot, options) in moments {
        println!("restoring slot {slot}");
        let at = if slot == latest { String::new() } else { format!("--at-slot {slot}") };
        let restore = format!(
            "restore --from {place} {at} --dir new{slot} {options} {SMALL} --set feed_bytes=4MiB --json"
        );
        assert_eq!(run(&restore)["slot"], slot);
        let restored = Harness::restored(&folder.join(format!("new{slot}")));
        assert_remembers(&Vec::from_iter(history.iter().filter(|it| it.slot <= slot)), restored.cluster());
        if slot == latest {
            restored.run("archive --to ../out --after-restore --until-now").exits(0);
            let (archive, new) = (archive_at(&folder.join("out")), read(&restored, "--from start"));
            let expected =
                [positions_through(Slot(slot), &feed), positions_through(Slot::NEVER, &new)].concat();
            assert!(archived(&archive).unwrap().1 == expected, "the archive has been filled from the log");
            assert_eq!(archive.read(|view| view.coverage()).unwrap().since, None, "it has no gap");
        }
    }
}

#[test]
fn every_moment_in_a_folder_has_just_its_answers_after_kills_a_failover_a_split_and_the_clusters_end() {
    let harness = started(&restless(layout(1)));
    let saved = &harness.path().join("saved");
    survives_everything(harness, "saved", saved, &[]);
}

#[test]
fn every_moment_in_a_bucket_has_just_its_answers_after_kills_a_failover_a_split_and_the_clusters_end() {
    let harness = started(&restless(layout(1)));
    let (server, saved) = (Server::start(harness.path()), &harness.path().join("buckets/vault/saved"));
    survives_everything(harness, "s3://vault/saved", saved, &server.variables("secret"));
}

#[test]
fn a_time_or_a_slot_chooses_the_moment_and_a_cut_outlives_its_backup() {
    let harness = Harness::started(&Layout::small(Grid::new(2, 2)));
    harness.decide("open --account 1 --balance 1000").exits(0);
    let (mut follower, saved) = (Background::start(harness.path(), FOLLOW), &harness.path().join("saved"));
    catch_up(&harness, saved);
    let first = pay(&harness, 1);
    let between = format_time(UnixTime(0) + UNIX_EPOCH.elapsed().unwrap());
    catch_up(&harness, saved);
    let second = pay(&harness, 20);
    catch_up(&harness, saved);
    assert!(follower.end_with(Signal::TERM).success());

    assert_eq!(balance_at(&harness, &format!("saved --at {between}")), 999);
    assert_eq!(balance_at(&harness, &format!("saved --at-slot {}", second - 1)), 999);
    assert_eq!(balance_at(&harness, &format!("saved --at-slot {second}")), 979);
    let [[oldest, latest]] = kept(&harness)[..] else { panic!("it has no gap") };
    let up_to_latest = format!("a restore is possible up to slot {latest}");
    harness.run("backup --verify saved --at 2100-01-01").fails_with(&up_to_latest);
    harness.run(&format!("backup --verify saved --at-slot {}", latest + 1)).fails_with(&up_to_latest);
    harness
        .run("backup --verify saved --at 2020-01-01")
        .fails_with(&format!("next moment that it has is slot {oldest}"));
    harness.run("restore --from saved --name r0s0").fails_with(&format!("--at-slot {latest}"));

    harness.run(&format!("backup --cut saved --at-slot {first}")).exits(0);
    fs::rename(saved.join(format!("cuts/{first}")), harness.path().join("cut")).unwrap();
    fs::remove_dir_all(saved).unwrap();
    assert_eq!(balance_at(&harness, "cut"), 999);
    harness.run("backup --verify cut --at 2027-01-01").fails_with("no continuous backup");
    harness.run("backup --to cut --follow").fails_with("not empty");
}

#[test]
fn a_missing_or_damaged_file_says_up_to_when_a_restore_is_possible() {
    let harness = Harness::serving();
    let (mut follower, saved) = (Background::start(harness.path(), FOLLOW), &harness.path().join("saved"));
    catch_up(&harness, saved);
    for amount in 1..=4 {
        pay(&harness, amount);
        catch_up(&harness, saved);
    }
    assert!(follower.end_with(Signal::TERM).success());
    let latest = kept(&harness)[0][1];
    let mut segments = files_under(saved, "log");
    let after = |file: &PathBuf| {
        file.file_name().unwrap().to_str().unwrap().split('-').next().unwrap().parse::<u64>().unwrap()
    };
    segments.sort_by_key(after);
    for file in segments[1..].iter().filter(|it| after(it) < latest).take(20) {
        let whole = fs::read(file).unwrap();
        let mut flipped = whole.clone();
        flipped[whole.len() / 2] ^= 4;
        fs::write(file, flipped).unwrap();
        let altered = harness.run("backup --verify saved").fails_with("has been altered").stderr;
        fs::remove_file(file).unwrap();
        let missing = harness
            .run(&format!("restore --from saved --dir new {SIZES}"))
            .fails_with("lacks the log")
            .stderr;
        let offer = |said: &str| said.rsplit("--at-slot ").next().unwrap().trim().parse::<u64>().unwrap();
        assert!(offer(&altered) == offer(&missing) && offer(&missing) <= after(file), "{altered}{missing}");
        harness.run(&format!("backup --verify saved --at-slot {}", offer(&missing))).exits(0);
        harness.run(&format!("backup --verify saved --at-slot {}", offer(&missing) + 1)).exits(1);
        fs::write(file, whole).unwrap();
    }
    assert_eq!(balance_at(&harness, "saved"), 990);
}

#[test]
fn an_accepted_loss_is_never_joined_to_what_it_gave_up() {
    let mut harness = Harness::serving();
    let (mut follower, saved) = (Background::start(harness.path(), FOLLOW), &harness.path().join("saved"));
    catch_up(&harness, saved);
    let mut lost = 0;
    harness.lose_what(|harness| {
        lost = pay(harness, 20);
        catch_up(harness, saved);
    });
    pay(&harness, 300);
    follower.wait_for("a loss was accepted");
    catch_up(&harness, saved);
    assert_eq!(balance_at(&harness, "saved"), 700);
    assert_eq!(balance_at(&harness, &format!("saved --at-slot {lost}")), 980);
}

/// Restores `slot` into a folder of that name, with the archive `out`, and starts it.
fn restore_with_archive(old: &Harness, slot: u64, options: &str) -> Harness {
    old.run(&format!("restore --from saved --at-slot {slot} --dir {slot} --archive out {options} {SIZES}"))
        .exits(0);
    Harness::restored(&old.path().join(slot.to_string()))
}

/// Has the archive go on with the `restored` cluster. It must then have these `amounts` of account 1, newest first, and no gap.
fn expect_whole_archive(restored: &Harness, amounts: &[u64]) {
    restored.run("archive --to ../out --after-restore --until-now").exits(0);
    let page = restored.run("lookup --archive ../out --account 1 --json").exits(0).json();
    let changes = page["changes"].as_array().unwrap().iter();
    let found = changes.map(|it| it["amount"].as_u64().unwrap());
    assert_eq!(Vec::from_iter(found), amounts, "{page}");
    assert!(page["archive"]["gapless_since"].is_null(), "{page}");
}

#[test]
fn the_archive_follows_restores_to_either_side_of_an_accepted_loss_in_any_order() {
    let mut old = Harness::started(&Layout::small(PAIR).with_feed());
    let (_follower, saved) = (Background::start(old.path(), FOLLOW), &old.path().join("saved"));
    old.decide("open --account 1 --balance 1000").exits(0);
    catch_up(&old, saved);
    let (early, mut lost) = (pay(&old, 1), [0; 2]);
    old.lose_what(|old| {
        lost = [20, 30].map(|amount| pay(old, amount));
        catch_up(old, saved);
    });
    pay(&old, 300);
    old.run("archive --to out --until-now").exits(0);
    old.kill_everything();

    let moments = [(lost[0], &[20, 1, 1000][..]), (early, &[1, 1000]), (lost[1], &[30, 20, 1, 1000])];
    for (slot, amounts) in moments {
        let restored = restore_with_archive(&old, slot, "");
        pay(&restored, 4);
        expect_whole_archive(&restored, &[&[4], amounts].concat());
    }
}

#[test]
fn a_later_restore_takes_nothing_from_the_archive_until_it_is_told_and_then_needs_its_backup() {
    let mut old = started(&layout(1));
    let (mut follower, saved) = (Background::start(old.path(), FOLLOW), &old.path().join("saved"));
    old.decide("open --account 1 --balance 1000").exits(0);
    catch_up(&old, saved);
    let early = pay(&old, 1);
    pay(&old, 20);
    split(&old, 0);
    pay(&old, 300);
    let late = catch_up(&old, saved);
    old.run("archive --to out --until-now").exits(0);
    assert!(follower.end_with(Signal::TERM).success());
    old.kill_everything();
    let mistaken = restore_with_archive(&old, early, "--shards 3");
    pay(&mistaken, 4);
    expect_whole_archive(&mistaken, &[4, 1, 1000]);

    let restored = restore_with_archive(&old, late, "");
    let place = Place::at(old.path().join("out").to_str().unwrap()).unwrap();
    assert!(archive::end_of(&place, mistaken.cluster().id).unwrap().is_some(), "it may yet be called off");
    fs::rename(saved, old.path().join("away")).unwrap();
    restored.run("archive --to ../out --after-restore --until-now").fails_with("give --backup");
    fs::rename(old.path().join("away"), saved).unwrap();
    // As if an archiver had been killed between cutting back and filling.
    let backup =
        Backup::open_at(Place::at(saved.to_str().unwrap()).unwrap(), When::Slot(Slot(late))).unwrap();
    let writer = Writer::open(place, mistaken.cluster().id, Limits::default()).unwrap();
    backup.make_room(&writer, restored.cluster().id).unwrap();
    expect_whole_archive(&restored, &[300, 20, 1, 1000]);
}

#[test]
fn a_follower_that_is_overtaken_leaves_a_gap_and_begins_again() {
    let harness = Harness::started(&restless(Layout::small(PAIR)).set("log_bytes", "4MiB"));
    let load = |seconds| {
        harness
            .run(&format!("load {LEDGER} --gateways 4 --rate 20000 --seconds {seconds} --settle-seconds 90"))
            .exits(0)
    };
    load(1);
    let (mut follower, saved) = (Background::start(harness.path(), FOLLOW), &harness.path().join("saved"));
    let before = catch_up(&harness, saved);
    follower.signal(Signal::STOP);
    // Each request takes over 32 bytes of the log.
    let mut decided = 0.0;
    while decided < f64::from(1 << 18) {
        let line = format!("load {LEDGER} --gateways 4 --rate 40000 --seconds 2 --settle-seconds 90 --json");
        decided += 2.0 * harness.run(&line).exits(0).json()["decided_per_s"].as_f64().unwrap();
    }
    follower.signal(Signal::CONT);
    follower.wait_for("the nodes have overwritten their log");
    let after = catch_up(&harness, saved);
    let [[_, end], [start, _]] = kept(&harness)[..] else { panic!("it has one gap") };
    assert!(before <= end && start <= after && latest_in(saved).unwrap().last_gap.is_some());
    let in_gap = harness.run(&format!("backup --verify saved --at-slot {}", end + 1));
    in_gap.fails_with(&format!("possible up to slot {end}")).fails_with(&format!("is slot {start}"));
}

#[test]
fn old_moments_expire_and_a_damaged_base_is_passed_over() {
    let harness = Harness::started(&restless(Layout::small(PAIR)));
    let load = || harness.run(&format!("load {LEDGER} {TRAFFIC} --seconds 2 --settle-seconds 90")).exits(0);
    let follow = |keep| Background::start(harness.path(), &format!("{FOLLOW} --keep {keep}"));
    let (mut follower, saved) = (follow("1d"), &harness.path().join("saved"));
    let first = catch_up(&harness, saved);
    while bases_in(saved).len() < 2 {
        load();
    }
    let second = catch_up(&harness, saved);
    assert!(follower.end_with(Signal::TERM).success());
    let (whole, bases) = (harness.run("backup --verify saved --json").exits(0).json(), bases_in(saved));
    let slot_of =
        |base: &&PathBuf| base.to_str().unwrap().rsplit('-').nth(2).unwrap().parse::<u64>().unwrap();
    let newest = bases.iter().max_by_key(slot_of).unwrap();
    let mut heir = harness.cluster().clone();
    heir.id.0 ^= 1;
    let configurations = || {
        Backup::open(Place::at(saved.to_str().unwrap()).unwrap())
            .unwrap()
            .summary()
            .configurations_for(&heir)
            .unwrap()
    };
    let from_the_newest = configurations();
    fs::write(newest, "damage").unwrap();
    assert_eq!(configurations(), from_the_newest, "machines that use different bases make one cluster");
    let passed_over = harness.run("backup --verify saved --json").exits(0);
    assert!(passed_over.stderr.contains("another base") && passed_over.json()["rebuilt"] == whole["rebuilt"]);
    fs::remove_file(newest).unwrap();

    let (mut follower, old_files) = (follow("2s"), files_under(saved, "log"));
    while old_files
        .iter()
        .map(|file| file.parent().unwrap())
        .chain(bases.iter().map(PathBuf::as_path))
        .any(Path::exists)
    {
        load();
    }
    assert!(follower.end_with(Signal::TERM).success());
    let [[oldest, latest]] = kept(&harness)[..] else { panic!("it has no gap") };
    assert!(second < oldest && latest - oldest >= 2_000, "{oldest} to {latest}");
    harness.run(&format!("backup --verify saved --at-slot {oldest}")).exits(0);
    harness.run(&format!("backup --verify saved --at-slot {first}")).fails_with("no earlier moment");
}

#[test]
fn a_second_follower_takes_over_and_another_cluster_is_refused() {
    let (harness, other) = (Harness::serving(), Harness::serving());
    let (mut first, saved) = (Background::start(harness.path(), FOLLOW), &harness.path().join("saved"));
    catch_up(&harness, saved);
    clockwork(other.path(), &format!("backup --follow --to {}", saved.display()))
        .fails_with("another cluster");
    let _second = Background::start(harness.path(), FOLLOW);
    first.wait_for("another follower has taken over");
    pay(&harness, 7);
    catch_up(&harness, saved);
    assert_eq!((balance_at(&harness, "saved"), kept(&harness).len()), (993.into(), 1));
}

#[test]
fn status_and_the_metrics_show_the_latest_moment_even_after_the_follower_has_died() {
    let harness = Harness::serving();
    assert!(harness.run("status --json").json()["backup"].is_null());
    let mut follower = Background::start(harness.path(), FOLLOW);
    let paid = pay(&harness, 1);
    status_when(harness.path(), "the backup", |status| status["backup"]["slot"].as_u64() >= Some(paid));
    follower.end_with(Signal::KILL);
    let shown = status_when(harness.path(), "service", |it| it["serving"] == true)["backup"]["slot"]
        .as_u64()
        .unwrap();
    harness.run(&format!("backup --verify saved --at-slot {shown}")).exits(0);
    harness.run("status").says("The backup can be restored up to slot");
    let mut stream = TcpStream::connect(harness.cluster().nodes[0].metrics.to_string()).unwrap();
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    assert!(io::read_to_string(stream).unwrap().contains("\nclockwork_backup_restorable_timestamp_seconds "));
}

#[test]
fn the_logs_name_whoever_takes_a_backup_reads_the_feed_or_changes_a_record() {
    let harness = started(&layout(1));
    let count =
        |names: &[&str], text| names.iter().map(|name| harness.count_in_log(name, text)).sum::<usize>();
    let nodes = ["r0s0", "r1s0"];
    for (line, text) in [
        ("backup --to saved", "the backup `backup` at 127.0.0.1 backs the ledger up"),
        ("feed --from start --until-now", "the settlement `settlement` at 127.0.0.1 reads the feed"),
    ] {
        assert_eq!(count(&nodes, text), 0);
        harness.run(line).exits(0);
        eventually("a line", || (count(&nodes, text) > 0).then_some(()));
        assert!(count(&nodes, text) < 10, "one for each stream, and not for each call");
    }
    split(&harness, 0);
    let voters = ["arbiter0", "arbiter1", "arbiter2"];
    eventually("a line", || {
        (count(&voters, "the operator `operator` asks to change the record") > 0).then_some(())
    });
}

#[test]
fn a_follower_goes_on_through_an_upgrade_from_the_last_release() {
    let previous = env::var_os("CLOCKWORK_0_5").expect("`cargo xtask test` builds the previous release");
    let layout = Layout::small(PAIR).with_voters(3);
    let mut harness =
        Harness::made_by(previous.as_ref(), BINARY.as_ref(), &env::temp_dir(), &layout).unwrap();
    harness.heal().and_then(|()| harness.wait_until_all_serve()).unwrap();
    harness.decide("open --account 1 --balance 1000").exits(0);
    let (_follower, saved) = (Background::start(harness.path(), FOLLOW), &harness.path().join("saved"));
    catch_up(&harness, saved);
    let before = pay(&harness, 1);
    let between = format_time(UnixTime(0) + UNIX_EPOCH.elapsed().unwrap());
    for name in Vec::from_iter(harness.local().processes().map(|it| harness.local().name(it).to_owned())) {
        harness.switch(&name, Release::New).unwrap();
    }
    harness.run("upgrade --finalize").exits(0);
    pay(&harness, 20);
    catch_up(&harness, saved);
    assert_eq!(kept(&harness).len(), 1, "it has no gap");
    for (moment, balance) in
        [(format!("--at-slot {before}"), 999), (format!("--at {between}"), 999), ("".into(), 979)]
    {
        assert_eq!(balance_at(&harness, &format!("saved {moment}")), balance);
    }
}

#[test]
fn a_frozen_replica_is_left_and_a_follower_outwaits_the_whole_cluster() {
    let mut harness = Harness::serving();
    let (mut follower, saved) = (Background::start(harness.path(), FOLLOW), &harness.path().join("saved"));
    catch_up(&harness, saved);
    for name in ["r0s0", "r1s0"] {
        harness.freeze_and_fail_over(name).unwrap();
        pay(&harness, 1);
        catch_up(&harness, saved);
        harness.thaw(name);
        harness.wait_until_all_serve().unwrap();
    }
    harness.kill_everything();
    follower.wait_for("shard 0 does not answer");
    harness.start_all().unwrap();
    pay(&harness, 20);
    catch_up(&harness, saved);
    assert_eq!((balance_at(&harness, "saved"), kept(&harness).len()), (978.into(), 1));
}
