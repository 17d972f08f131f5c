//! Backing a cluster up under load, and what a restore makes of it.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use check::{Class, HistoryFile, Record};
use client::{Client, Decision, Endpoints, Options, Reply, Role};
use config::Cluster;
use harness::Layout;
use harness::rig::Harness;
use net::Link;
use protocol::BackupReadRequest;
use server::{PEER_TERMS, PeerCall, PeerReply};
use types::{AccountId, ClusterId, Grid, Kind, Request, RequestId, Slot, UnixTime};
use zerocopy::IntoBytes;

use crate::support::{Background, CommandLine, PAIR, R0S0, R1S0, clockwork, decide, eventually};

const ACCOUNTS: u64 = 4_000;
const OPENING_BALANCE: i64 = 100_000;
pub const LEDGER: &str = "--accounts 4000 --opening-balance 100000 --limit 0";
pub const TRAFFIC: &str = "--profile-bytes 300 --gateways 4 --rate 4000";
pub const SMALL: &str = "--set account_memory=64MiB --set id_memory=64MiB --set log_bytes=32MiB";
/// It is outside the load's accounts.
const CARD: &str = "--account 4111111111111111";

/// A cluster that takes a checkpoint every few thousand requests, in many parts.
fn restless(grid: Grid) -> Harness {
    Harness::started(&Layout::small(grid).set("checkpoint_every", "64KiB").set("part_bytes", "16KiB"))
}

/// Sends the requests some hundreds at a time, each until it is decided.
fn decide_all(cluster: &Cluster, requests: &[Request]) -> Vec<Decision> {
    let addresses = cluster.gateway_addresses();
    let endpoints =
        Endpoints::resolve(cluster.credentials_for(Role::Issuer).unwrap(), cluster.grid, addresses);
    let client = Client::connect(endpoints.unwrap(), Options::default()).unwrap();
    let decided = |reply| if let Reply::Decided(decision) = reply { Some(decision) } else { None };
    let mut decisions = Vec::new();
    for batch in requests.chunks(500) {
        let pending: Vec<_> = batch.iter().map(|&request| client.send(request)).collect();
        decisions.extend(pending.into_iter().zip(batch).map(|(pending, &request)| {
            let again = || eventually("a decision", || decided(client.send(request).wait()));
            decided(pending.wait()).unwrap_or_else(again)
        }));
    }
    decisions
}

fn retry_of(record: &Record) -> Request<'static> {
    let (kind, id, account) = (Kind(record.kind.0), RequestId(record.id()), AccountId(record.account));
    Request { kind, id, account, amount: record.amount, payload: &[] }
}

/// Compares a restored cluster with the changes that it should have, which are in order.
pub fn assert_remembers(within: &[&Record], cluster: &Cluster) {
    let retries: Vec<_> = within.iter().map(|record| retry_of(record)).collect();
    for (retry, first) in decide_all(cluster, &retries).into_iter().zip(within) {
        assert_eq!(
            (retry.outcome.0, retry.position.slot.0, retry.position.place, retry.balance),
            (first.outcome.0, first.slot, first.place, first.balance)
        );
    }

    let mut balances: BTreeMap<u64, i64> = (1..=ACCOUNTS).map(|account| (account, OPENING_BALANCE)).collect();
    within.iter().for_each(|record| _ = balances.entry(record.account).and_modify(|it| *it = record.balance));
    let read = |&account| retry_of(&Record { kind: check::Kind::READ, account, ..Record::default() });
    let reads = decide_all(cluster, &balances.keys().map(read).collect::<Vec<_>>());
    assert!(
        reads.iter().map(|read| &read.balance).eq(balances.values()),
        "the balances at the backup's slot"
    );
}

/// The replica that `backup` copies `shard` from. That is the one with the older checkpoint, so under load it may be either.
fn source_of(backup: &mut Background, shard: u16) -> String {
    eventually("the backup's source", || {
        let output = backup.wait_for("copying the checkpoint");
        (0..2).map(|it| format!("r{it}s{shard}")).find(|it| output.contains(&format!("from {it}")))
    })
}

/// Backs up into `saved` while the replicas that it copies from are killed. Loads follow each other from before it
/// until after it, and it returns when it began and their checked history.
fn back_up_through_a_kill(harness: &mut Harness) -> (u64, Vec<Record>) {
    let folder = &harness.path().to_owned();
    let load = |round| {
        clockwork(folder, &format!("load {LEDGER} {TRAFFIC} --seconds 2 --history h{round}")).exits(0);
        format!("h{round}")
    };
    let mut histories = vec![load(0)];
    let began_ns = UNIX_EPOCH.elapsed().unwrap().as_nanos() as u64;
    thread::scope(|scope| {
        let backup = scope.spawn(|| {
            let mut backup = Background::start(folder, "backup --to saved --rate 256KiB");
            let sources = [0, 1].map(|shard| source_of(&mut backup, shard));
            println!("the backup copies from {sources:?}");
            eventually("some parts", || {
                (fs::read_dir(folder.join("saved")).unwrap().count() > 20).then_some(())
            });
            let kill = |harness: &mut Harness| {
                harness.kill_together(sources.iter().map(String::as_str));
                assert!(!folder.join("saved/manifest").exists(), "the source dies during the backup");
                Ok(())
            };
            harness.fail_over(&sources, kill).unwrap();
            backup.wait_for("backup --verify saved");
        });
        while !backup.is_finished() {
            histories.push(load(histories.len()));
        }
    });
    histories.push(load(histories.len()));
    clockwork(folder, &format!("check {} {LEDGER}", histories.join(" "))).exits(0);
    let records = |name| HistoryFile::open(&folder.join(name)).unwrap().records().to_vec();
    (began_ns, histories.iter().flat_map(records).collect())
}

#[test]
fn a_backup_under_load_outlives_its_source_and_restores_to_any_number_of_shards() {
    let mut harness = restless(Grid::new(2, 2));
    harness.decide(&format!("open {CARD} --balance 1000")).exits(0);
    harness.decide(&format!("hold place {CARD} --amount 300")).exits(0);
    harness.decide(&format!("control freeze {CARD}")).exits(0);
    let statement = harness.decide(&format!("statement {CARD}")).exits(0).json();
    let (began_ns, mut history) = back_up_through_a_kill(&mut harness);
    harness.kill_everything();

    let slot = harness.run("backup --verify saved --json").exits(0).json()["slot"].as_u64().unwrap();
    history.retain(|record| record.class() == Class::Decided);
    history.sort_by_key(Record::position);
    let (within, after) = history.split_at(history.partition_point(|record| record.slot <= slot));
    assert!(after.iter().all(|record| record.answered_ns > began_ns), "what was answered before is in it");
    fs::write(harness.path().join("within"), within.as_bytes()).unwrap();
    let is_change = |record: &&Record| record.kind != check::Kind::READ;
    let lost = after.iter().rfind(is_change).expect("the load goes on after the backup");

    for shards in 1..=3 {
        let options = format!("--shards {shards} {SMALL} --set checkpoint_every=64KiB");
        harness.run(&format!("restore --from saved --dir new{shards} {options}")).exits(0);
        let folder = &harness.path().join(format!("new{shards}"));
        let restored = Harness::restored(folder);
        assert_remembers(&within.iter().filter(is_change).collect::<Vec<_>>(), restored.cluster());
        let now = decide(folder, &format!("statement {CARD}")).exits(0).json();
        assert_eq!(now["statement"], statement["statement"]);

        // The old history up to the slot, and the new one, are the history of one ledger.
        clockwork(folder, &format!("load {LEDGER} {TRAFFIC} --seconds 1 --verify-profiles all --history h"))
            .exits(0);
        clockwork(folder, &format!("check ../within h {LEDGER}")).exits(0);
        let twice = decide_all(restored.cluster(), &[retry_of(lost); 2]);
        assert!(twice[0].position == twice[1].position && twice[0].position.slot.0 > lost.slot);
    }
}

#[test]
fn a_backup_has_every_answer_though_the_shards_clocks_are_far_apart() {
    let harness = Harness::with_clocks_apart(Layout::small(Grid::new(2, 2)));
    let opened = harness.open_until_positions_run_backward();
    harness.run("backup --to saved").exits(0);
    let verified = harness.run("backup --verify saved --json").exits(0).json();
    let accounts = verified["rebuilt"].as_array().unwrap().iter().map(|it| it["accounts"].as_u64().unwrap());
    assert_eq!(accounts.sum::<u64>(), opened as u64);
}

#[test]
fn verifying_finds_every_file_that_is_altered_missing_or_swapped() {
    let harness = restless(PAIR);
    harness.run(&format!("load {LEDGER} --profile-bytes 20 --gateways 2 --rate 2000 --seconds 1")).exits(0);
    harness.run("backup --to saved").exits(0);
    harness.run("backup --to saved").fails_with("not empty");
    harness.run("backup --verify saved").exits(0).says("4,000");

    let saved = harness.path().join("saved");
    let files: Vec<_> = fs::read_dir(&saved).unwrap().map(|file| file.unwrap().path()).collect();
    let mode = |path: &Path| fs::metadata(path).unwrap().permissions().mode() & 0o777;
    assert!(files.len() > 4 && mode(&saved) == 0o700 && files.iter().all(|file| mode(file) == 0o600));
    // The claim only keeps a second backup out of the place.
    let files: Vec<_> = files.iter().filter(|file| !file.ends_with("claim")).collect();
    for (file, other) in files.iter().zip(files.iter().cycle().skip(1)) {
        let whole = fs::read(file).unwrap();
        let mut flipped = whole.clone();
        flipped[whole.len() / 2] ^= 4;
        for altered in [flipped, fs::read(other).unwrap()] {
            fs::write(file, altered).unwrap();
            harness.run("backup --verify saved").fails_with("damaged");
        }
        fs::remove_file(file).unwrap();
        let words = if file.ends_with("manifest") { "never finished" } else { "is missing" };
        harness.run("backup --verify saved").fails_with(words);
        harness.run(&format!("restore --from saved --dir new {SMALL}")).fails_with(words);
        fs::write(file, whole).unwrap();
    }
    harness.run("backup --verify saved").exits(0);
}

#[test]
fn a_manifest_that_is_whole_but_untrue_does_not_verify() {
    let harness = restless(PAIR);
    harness.run(&format!("load {LEDGER} --gateways 2 --rate 2000 --seconds 1")).exits(0);
    harness.run("backup --to saved").exits(0);
    let path = harness.path().join("saved/manifest");
    let honest = admin::backup::Manifest::decode(&fs::read(&path).unwrap()).unwrap();
    let verify = |edit: fn(&mut admin::backup::ShardFiles)| {
        let mut manifest = honest.clone();
        edit(&mut manifest.shards[0]);
        fs::write(&path, manifest.encode()).unwrap();
        harness.run("backup --verify saved")
    };
    verify(|shard| shard.segments.clear()).fails_with("does not end where it did");
    verify(|shard| shard.segments.extend_from_within(..)).fails_with("has a gap");
    verify(|shard| shard.witness = Some(shard.end)).fails_with("the state that the cluster had");
}

#[test]
fn each_node_is_restored_by_itself_and_only_from_the_backup_of_the_configuration() {
    let old = Harness::serving();
    old.run("backup --to first").exits(0);
    old.decide("credit --account 1 --amount 5").exits(0);
    old.run("backup --to second").exits(0);
    old.run("restore --from first --name r0s0").fails_with("this very cluster");

    for (chosen, other, balance) in [("first", "second", 1_000), ("second", "first", 1_005)] {
        let mut new = Harness::laid_out(&Layout::small(PAIR).without_configuration());
        let restore = |new: &Harness, backup: &str, task: &str| {
            new.run(&format!("restore --from {} {task}", old.path().join(backup).display()))
        };
        restore(&new, chosen, "--name r0s0").exits(0);
        restore(&new, other, "--name r0s0").fails_with("already holds a shard");
        restore(&new, other, "--name r1s0").exits(0);
        new.start_all().unwrap();
        eventually("the configuration", || {
            (restore(&new, chosen, "--configuration").code == Some(0)).then_some(())
        });
        // A folder from an earlier backup is copied over. One from a later backup is kept for the operator.
        if other == "second" {
            let end = eventually("the other backup's node to stop", || new.look_for_deaths().err());
            assert!(end.to_string().starts_with("r1s0 ended by itself"), "{end}");
            new.wipe(R1S0).unwrap();
            new.start(R1S0).unwrap();
        }
        new.wait_until_in_service(PAIR.nodes()).unwrap();
        new.kill_and_fail_over(&["r0s0"]).unwrap();
        assert_eq!(new.balance(), balance);
        restore(&new, chosen, "--configuration").fails_with("this cluster is not new");
    }
}

#[test]
fn a_shard_that_is_restored_into_one_folder_answers_only_once_two_replicas_have_it() {
    let old = Harness::serving();
    let accounts = "--accounts 10000 --profile-bytes 500 --opening-balance 1000 --limit 0";
    old.run(&format!("load {accounts} --gateways 1 --rate 10 --seconds 1")).exits(0);
    old.run("backup --to backup").exits(0);
    let layout = Layout::small(Grid { spares: 1, ..PAIR }).set("copy_bytes_per_s", "1MiB");
    let mut new = Harness::laid_out(&layout.without_configuration());
    let restore = |new: &Harness, task: &str| {
        new.run(&format!("restore --from {} {task}", old.path().join("backup").display()))
    };
    restore(&new, "--name r0s0").exits(0);
    new.start_all().unwrap();
    eventually("the configuration", || (restore(&new, "--configuration").code == Some(0)).then_some(()));
    let credit = eventually("an answer", || {
        Some(new.run("credit --account 1 --amount 5 --json")).filter(|it| it.code == Some(0))
    });

    new.kill(R0S0);
    new.wipe(R0S0).unwrap();
    new.start(R0S0).unwrap();
    assert_eq!(new.balance(), credit.json()["balance"]);
}

#[test]
fn a_restored_feed_refuses_a_position_that_the_old_cluster_gave_after_the_backup() {
    let old = Harness::serving();
    old.run("backup --to saved").exits(0);
    let slot = old.run("backup --verify saved --json").exits(0).json()["slot"].as_u64().unwrap();
    old.run(&format!("restore --from saved --dir new --shards 2 {SMALL} --set feed_bytes=64MiB")).exits(0);
    let new = &old.path().join("new");
    let _restored = Harness::restored(new);
    assert_eq!(clockwork(new, "feed --from start --until-now").exits(0).stdout, "");
    decide(new, "credit --account 1 --amount 5").exits(0);
    assert_eq!(
        clockwork(new, "feed --from start --until-now").exits(0).says("credit").stdout.lines().count(),
        1
    );

    for lost in [slot + 1, slot + 1_000] {
        for start in [format!("--after {lost}.0@0123456789"), format!("--from {}", lost + 1)] {
            clockwork(new, &format!("feed {start} --until-now"))
                .fails_with(&format!("restored from a backup at slot {slot};"));
        }
    }
    clockwork(new, "feed --from oldest --until-now").exits(0).says("credit");
    clockwork(new, "feed --from now --until-now").exits(0);
}

#[test]
fn a_reader_that_had_not_reached_the_backup_is_told_what_it_lacks() {
    let old = crate::archive::serving_with_a_feed();
    let read = old.run("feed --from start --until-now").exits(0).json();
    old.decide("authorize --account 1 --amount 300").exits(0);
    let slot = old.run("backup --to saved --json").exits(0).json()["slot"].as_u64().unwrap();
    old.run(&format!("restore --from saved --dir new {SMALL} --set feed_bytes=4MiB")).exits(0);
    let new = Harness::restored(&old.path().join("new"));
    new.run(&format!("feed --after {} --until-now", read["bookmark"].as_str().unwrap()))
        .fails_with("lacks any changes in between")
        .fails_with(&format!("go on from slot {}", slot + 1));
    new.run(&format!("feed --from {} --until-now", slot + 1)).exits(0);
    assert!(
        new.run("feed --from oldest --until-now")
            .exits(0)
            .stderr
            .contains(&format!("none up to slot {slot}"))
    );
}

#[test]
fn clusters_restored_from_one_backup_refuse_each_others_positions() {
    let old = Harness::serving();
    old.run("backup --to saved").exits(0);
    let restored = ["first", "second"].map(|name| {
        old.run(&format!("restore --from saved --dir {name} {SMALL} --set feed_bytes=4MiB")).exits(0);
        let folder = old.path().join(name);
        let running = Harness::restored(&folder);
        decide(&folder, "credit --account 1 --amount 5").exits(0);
        let change = clockwork(&folder, "feed --from oldest --until-now").exits(0).json();
        (folder, change, running)
    });
    // One of the two positions lies among the slots that the other cluster skipped, and one beyond its end.
    for ((folder, own, _), (_, foreign, _)) in restored.iter().zip(restored.iter().rev()) {
        for (option, field) in
            [("after", "position"), ("from", "position"), ("after", "bookmark"), ("from", "bookmark")]
        {
            let resume = |change: &serde_json::Value| {
                clockwork(folder, &format!("feed --until-now --{option} {}", change[field].as_str().unwrap()))
            };
            resume(own).exits(0);
            resume(foreign).fails_with("that position is not this cluster's");
        }
    }
}

#[test]
fn restored_clusters_whose_slots_happen_to_overlap_refuse_each_others_positions() {
    let old = Harness::serving();
    old.run("backup --to saved").exits(0);
    let mut starts: Vec<_> =
        (0xc << 60..).take(1 << 22).map(|id| (Slot(0).first_after_restore(ClusterId(id)).0, id)).collect();
    starts.sort_unstable();
    let closest = starts.windows(2).min_by_key(|pair| pair[1].0 - pair[0].0).unwrap();
    let [(one, _one), (other, _other)] = [closest[0].1, closest[1].1].map(|id| {
        let id = format!("{id:016x}");
        old.run(&format!("restore --from saved --dir {id} {SMALL} --set feed_bytes=4MiB --set id={id}"))
            .exits(0);
        (old.path().join(&id), Harness::restored(&old.path().join(&id)))
    });
    let slot_after = |folder: &Path, earlier| {
        eventually("a later slot", || {
            let answer = decide(folder, "credit --account 1 --amount 5").exits(0).json();
            answer["slot"].as_u64().filter(|&slot| slot > earlier)
        })
    };
    let foreign = slot_after(&other, slot_after(&one, 0));
    slot_after(&one, foreign);
    clockwork(&one, &format!("feed --until-now --from {foreign}.0")).fails_with("give the record's bookmark");
    let read = clockwork(&other, "feed --until-now --from start").exits(0).json();
    clockwork(&one, &format!("feed --until-now --from {}", read["bookmark"].as_str().unwrap())).exits(1);
}

/// Adds an entry to a backup of one shard, in which its ledger accepts that it is this `time`.
fn advance_backup(saved: &std::path::Path, time: UnixTime) {
    use admin::backup::{Manifest, decode_segment, encode_segment};
    use types::{Clocks, Entry};

    let mut manifest = Manifest::decode(&fs::read(saved.join("manifest")).unwrap()).unwrap();
    let (files, path_of) = (&mut manifest.shards[0], |id| saved.join(format!("s0-{id}")));
    let last =
        decode_segment(&fs::read(path_of(*files.segments.last().unwrap())).unwrap()).unwrap().pop().unwrap();
    let mut body = Vec::new();
    last.scope().iter().for_each(|scope| Entry::push_scope(&mut body, scope));
    Entry::push_clocks(&mut body, &Clocks::accepted(time));
    let entry = Entry::new(last.point.digest, last.epoch, manifest.slot.next(), last.slot_time, body.into());
    (files.end, manifest.slot, manifest.time) = (entry.point, entry.point.slot, time);
    let segment = encode_segment(&[entry]);
    files.segments.push(storage::PartId::of(&segment));
    fs::write(path_of(storage::PartId::of(&segment)), segment).unwrap();
    fs::write(saved.join("manifest"), manifest.encode()).unwrap();
}

#[test]
fn a_restored_cluster_serves_with_clocks_behind_its_backup_and_takes_no_ledger_time_back() {
    let old = Harness::serving();
    old.run("backup --to saved").exits(0);
    let now = || UnixTime(0) + UNIX_EPOCH.elapsed().unwrap();
    let time = now() + Duration::from_secs(20);
    advance_backup(&old.path().join("saved"), time);
    old.run(&format!("restore --from saved --dir new {SMALL}")).exits(0);
    let mut restored = Harness::restored(&old.path().join("new"));
    let credentials = restored.cluster().credentials_for(Role::Operator).unwrap();
    let record = arbiter::connect(restored.cluster(), credentials)
        .report(types::ShardId(0))
        .unwrap()
        .configuration
        .unwrap();
    assert!(record.schedule().time_of(record.first_slot) > time, "the slots ran backward");
    decide(&old.path().join("new"), "authorize --account 1 --amount 1");
    let calendar = restored.status("r0s0").unwrap().ledger.unwrap().calendar.unwrap();
    assert!(calendar.time.millis() >= time.millis(), "ledger time ran backward");
    assert!(calendar.wall <= now(), "the entry has not the time of the wall clocks");
}

#[test]
fn a_backup_that_the_log_keeps_overtaking_gives_up_and_is_no_backup() {
    let mut harness =
        Harness::laid_out(&Layout::small(PAIR).set("log_bytes", "2MiB").set("part_bytes", "16KiB"));
    harness.start_all().unwrap();
    let mut load = Background::start(harness.path(), &format!("load {LEDGER} {TRAFFIC} --seconds 600"));
    load.wait_for("load started");
    harness.run("backup --to saved --rate 32KiB").fails_with("raise --rate");
    harness.run("backup --verify saved").fails_with("never finished");
}

#[test]
fn a_restore_that_does_not_fit_says_so_and_leaves_nothing() {
    let harness = restless(PAIR);
    harness.run(&format!("load {LEDGER} --profile-bytes 300 --gateways 2 --rate 100 --seconds 1")).exits(0);
    harness.run("backup --to saved").exits(0);
    let restore = format!("restore --from saved --dir new {SMALL} --set account_memory=1MiB");
    harness.run(&restore).fails_with("do not fit in account_memory");
    harness.run(&format!("{restore} --shards 2")).exits(0);
}

#[test]
fn only_a_backups_certificate_borrows_a_shard_and_it_changes_nothing() {
    let harness = Harness::serving();
    let cluster = harness.cluster();
    for holder in ["backup", "operator", "issuer", "gateway", "r1s0"] {
        let path = cluster.certificates.folder.holder(holder);
        let credentials = cluster.clone().speaking_as(Some(path)).credentials_for(Role::Backup).unwrap();
        let address = cluster.node(R0S0).transfer.clone();
        let mut link = Link::new(address, cluster.identity_of(R0S0), PEER_TERMS, credentials);
        let reply =
            link.call::<PeerReply>(&PeerCall::BackupRead(types::ShardId(0), BackupReadRequest::Checkpoint));
        assert_eq!(reply.is_ok(), holder == "backup", "{holder}");
        assert!(holder == "r1s0" || link.call::<PeerReply>(&PeerCall::FrameKeys).is_err(), "{holder}");
    }
    harness.run("backup --to saved --identity certificates/holders/operator.pem").fails_with("may not copy");
    harness
        .run("authorize --account 1 --amount 1 --identity certificates/holders/backup.pem")
        .says("forbidden");
}

#[test]
fn a_backup_says_which_shard_it_waits_for_and_waits_only_so_long() {
    let mut harness = Harness::started(&Layout::small(Grid { routers: 1, ..Grid::new(2, 2) }));
    harness.kill("r0s1");
    harness.kill("r1s1");
    let given_up =
        harness.run("backup --to first --wait-seconds 1").fails_with("shard 1 cannot be backed up");
    assert!(!given_up.stderr.contains("shard 0"), "{given_up:#?}");

    let mut backup = Background::start(harness.path(), "backup --to second --wait-seconds 600");
    backup.wait_for("waiting for shard 1");
    harness.heal().unwrap();
    backup.wait_for("The backup has cluster");
}

#[test]
fn a_backup_that_begins_while_no_node_serves_waits_as_long() {
    let mut harness = Harness::started(&Layout::small(Grid::new(2, 1)));
    harness.kill("r0s0");
    harness.kill("r1s0");
    let mut backup = Background::start(harness.path(), "backup --to saved --wait-seconds 600");
    backup.wait_for("waiting for every shard");
    harness.heal().unwrap();
    backup.wait_for("The backup has cluster");
}

#[test]
fn a_backup_has_the_clusters_settings_whatever_its_own_file_says() {
    let harness = Harness::serving();
    let file = fs::read_to_string(harness.path().join("cluster.toml")).unwrap();
    let edit =
        |line| if str::starts_with(line, "account_memory") { "account_memory = \"3MiB\"" } else { line };
    let edited = file.lines().map(edit).collect::<Vec<_>>().join("\n");
    assert!(edited.contains("3MiB"));
    fs::write(harness.path().join("edited.toml"), edited).unwrap();
    harness.run("backup --cluster edited.toml --to saved").exits(0);
    let manifest = admin::backup::Manifest::decode(&fs::read(harness.path().join("saved/manifest")).unwrap());
    assert_eq!(manifest.unwrap().settings.account_memory, harness.cluster().settings.account_memory);
}

#[test]
fn a_backups_last_entry_is_held_to_its_record() {
    let harness = Harness::serving();
    harness.run("backup --to saved").exits(0);
    harness.run("backup --verify saved").exits(0);
    let file = harness.path().join("saved/manifest");
    let mut manifest = admin::backup::Manifest::decode(&fs::read(&file).unwrap()).unwrap();
    // As if that entry had been answered otherwise.
    *manifest.shards[0].last_records.last_mut().expect("its record lies beyond the end") ^= 1;
    fs::write(file, manifest.encode()).unwrap();
    harness
        .run("backup --verify saved")
        .fails_with(&format!("the requests of slot {} otherwise", manifest.slot));
}

#[test]
fn a_backup_gives_up_on_a_shard_whose_clock_is_behind_although_its_log_moves() {
    let harness = Harness::with_clocks_apart(Layout::small(Grid::new(2, 2)));
    // On a busy machine the backup itself may be slower than the clock is behind, or meet a failover.
    eventually("the backup to give up", || {
        let ran = harness.run(&format!("backup --to {} --wait-seconds 0", crate::support::new_id()));
        (ran.code != Some(0) && ran.stderr.contains("its clock is behind")).then_some(())
    });
}

#[test]
fn the_configuration_of_one_backup_is_not_taken_for_that_of_another() {
    let oldest = Harness::serving();
    oldest.run("backup --to saved").exits(0);
    oldest.run("restore --from saved --dir old").exits(0);
    // All backups of a cluster that was itself restored give the same offset.
    let old = Harness::restored(&oldest.path().join("old"));
    for backup in ["first", "second"] {
        old.decide("credit --account 1 --amount 5").exits(0);
        old.run(&format!("backup --to {backup}")).exits(0);
    }
    let mut new = Harness::laid_out(&Layout::small(PAIR).without_configuration());
    new.start("arbiter").unwrap();
    let configure =
        |backup| new.run(&format!("restore --from {} --configuration", old.path().join(backup).display()));
    eventually("the configuration", || (configure("first").code == Some(0)).then_some(()));
    let refusal =
        eventually("a verdict", || Some(configure("second")).filter(|it| !it.stderr.contains("quorum")));
    refusal.fails_with("was not restored from this backup");
}
