//! `clockwork migrate` on clusters that the old program wrote, and what they answer afterwards.

use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;

use config::{Draft, Override};
use harness::rig::Harness;
use serde_json::Value;
use tempfile::TempDir;
use tls::{Authority, Folder};
use types::{ClusterId, Grid};

use crate::feed::with_bare_numbers;
use crate::support::{Background, CommandLine, clockwork, eventually};

fn sample(name: &str) -> (TempDir, Value) {
    unpack(format!("{}/../admin/samples/folders/{name}.tar.xz", env!("CARGO_MANIFEST_DIR")).as_ref())
}

/// A stopped cluster, with certificates that are valid today, and what it must answer.
pub fn unpack(archive: &Path) -> (TempDir, Value) {
    let folder = TempDir::new().unwrap();
    assert!(Command::new("tar").arg("-xJf").arg(archive).current_dir(&folder).status().unwrap().success());
    let read = |name| fs::read_to_string(folder.path().join(name)).unwrap();
    let file: toml::Table = read("cluster.toml").parse().unwrap();
    let number = |key: &str| file[key].as_integer().unwrap();
    let spares = file["spares"].as_table().unwrap().len() as u16;
    let grid = Grid { spares, ..Grid::new(number("replicas") as u8, number("shards") as u16) };
    let id = ClusterId(u64::from_str_radix(file["id"].as_str().unwrap(), 16).unwrap());
    Authority::create(&Folder(folder.path().join("certificates")), id, grid).unwrap();
    let expected = serde_json::from_str(&read("expected.json")).unwrap();
    (folder, expected)
}

/// Whether `found` has all the fields of `expected` but those that are `passed_over`.
#[track_caller]
fn assert_agrees(found: &Value, expected: &Value, passed_over: &[&str]) {
    for (key, value) in
        expected.as_object().unwrap().iter().filter(|(key, _)| !passed_over.contains(&key.as_str()))
    {
        assert_eq!(&found[key], value, "{key} of {found}");
    }
}

fn goes_on_as_the_old_program_would(folder: &Path, expected: &Value) {
    let harness = Harness::restored(folder);
    for first in expected["answers"].as_array().unwrap() {
        assert_agrees(&harness.decide(first["retry"].as_str().unwrap()).json(), first, &["retry"]);
    }
    // The holds have expired by now or will, which changes these.
    let timely = ["holds", "pending_refunds", "spent_today", "arrears"];
    for (account, statement) in expected["statements"].as_object().unwrap() {
        assert_agrees(
            &harness.decide(&format!("statement --account {account}")).json()["statement"],
            statement,
            &timely,
        );
    }
    let show = format!("card show --card {} --json", "cd".repeat(16));
    let card =
        eventually("the card", || Some(harness.run(&show).json()).filter(|it| it["class"] == "decided"));
    assert_eq!((&card["account"], &card["blocked"]), (&102.into(), &true.into()));
    let paid = harness.decide("authorize --account 101 --amount 1").exits(0).json();

    let is_lasting = |change: &Value| !change["kind"].as_str().unwrap().contains("expir");
    let feed = expected["feed"].as_array().unwrap();
    let bookmarks = expected["bookmarks"]
        .as_array()
        .unwrap()
        .iter()
        .map(|it| (it[0].as_u64().unwrap() as usize, it[1].as_str().unwrap()));
    let lasting = bookmarks.filter(|&(index, _)| is_lasting(&feed[index]));
    let starts = lasting.map(|(index, bookmark)| (index + 1, format!("--after {bookmark}")));
    for (skipped, start) in starts.chain([(0, "--from start".into())]) {
        let lines = with_bare_numbers(&harness.run(&format!("feed {start} --until-now")).exits(0).stdout);
        let mut read: Vec<Value> =
            lines.lines().map(|line| serde_json::from_str(line).unwrap()).filter(is_lasting).collect();
        assert_eq!(read.pop().unwrap()["id"], paid["id"]);
        let before: Vec<_> = feed[skipped..].iter().filter(|it| is_lasting(it)).collect();
        assert_eq!(read.len(), before.len());
        read.iter().zip(before).for_each(|(found, expected)| assert_agrees(found, expected, &[]));
    }
}

fn migrates(name: &str) {
    let (folder, expected) = sample(name);
    clockwork(folder.path(), "migrate").exits(0).says("Migrated cluster");
    clockwork(folder.path(), "migrate").exits(0).says("migrated already");
    goes_on_as_the_old_program_would(folder.path(), &expected);
}

#[test]
fn a_cluster_whose_logs_end_differently_goes_on() {
    migrates("killed");
}

#[test]
fn so_does_one_in_which_a_witness_stands_in() {
    migrates("witness");
}

#[test]
fn so_does_one_in_which_a_spare_has_replaced_a_node() {
    migrates("replaced");
}

#[test]
fn so_does_one_whose_arbiter_was_an_etcd() {
    migrates("etcd");
}

#[test]
fn the_new_program_names_migrate_for_an_old_file_or_folder_and_dev_resumes_afterwards() {
    let (folder, _) = sample("killed");
    let (path, read) = (folder.path(), |name| fs::read(folder.path().join(name)).unwrap());
    clockwork(path, "dev --dir .").fails_with("clockwork migrate");
    let old = ["r1s0/identity", "r1s0/manifest", "r1s0/log"].map(|name| (name, read(name)));
    clockwork(path, "inspect r1s0").fails_with("clockwork migrate");
    clockwork(path, "migrate").exits(0);
    let mut dev = Background::start(path, "dev --dir .");
    dev.wait_for("Every node is serving");
    clockwork(path, "migrate").fails_with("the cluster is running");
    dev.end_with(rustix::process::Signal::TERM);

    let harness = Harness::resume(Path::new(crate::support::BINARY), path).unwrap();
    old.iter().for_each(|(name, contents)| fs::write(path.join(name), contents).unwrap());
    harness.run("node --name r1s0").fails_with("clockwork migrate");
    assert!(old.iter().all(|(name, contents)| read(name) == *contents));
}

#[test]
fn folders_that_are_gathered_from_several_machines_are_migrated_once_no_process_listens() {
    let (folder, expected) = sample("witness");
    let (path, names) = (folder.path(), ["r0s0", "r1s0", "spare0"]);
    let (file, gathered) = (path.join("cluster.toml"), path.join("gathered"));
    fs::create_dir(&gathered).unwrap();
    names.iter().for_each(|name| fs::rename(path.join(name), gathered.join(name)).unwrap());
    // The sample's own ports may be another test's by now. No other test uses this address.
    let listeners = names.map(|_| TcpListener::bind("127.0.13.14:0").unwrap());
    let admin = |(name, listener): (&&str, &TcpListener)| {
        (format!("{}.admin", config::table_of(name)), listener.local_addr().unwrap())
    };
    let mut text = fs::read_to_string(&file).unwrap();
    let old: toml::Table = text.parse().unwrap();
    let mut back = Vec::new();
    for (key, address) in names.iter().zip(&listeners).map(admin) {
        let was = key
            .split('.')
            .skip(1)
            .fold(&old[key.split('.').next().unwrap()], |table, key| &table[key])
            .as_str()
            .unwrap();
        text = text.replace(was, &address.to_string());
        back.push(Override::new(&key, was));
    }
    fs::write(&file, &text).unwrap();

    clockwork(path, "migrate --gathered gathered").fails_with("the cluster is running");
    drop(listeners);
    clockwork(path, "migrate").fails_with("no folder has anything of shard 0");
    assert_eq!(fs::read_to_string(&file).unwrap(), text);
    clockwork(path, "migrate --gathered gathered").exits(0).says("gathered/arbiter2");
    for moved in fs::read_dir(&gathered).unwrap().map(Result::unwrap) {
        fs::rename(moved.path(), path.join(moved.file_name())).unwrap();
    }
    Draft::read(&file).unwrap().with(&back).write(&file).unwrap();
    goes_on_as_the_old_program_would(path, &expected);
}

#[test]
fn a_migration_or_a_restore_gives_a_currency_only_to_the_accounts_that_have_none() {
    let currency_in = |harness: &Harness, account| {
        harness.decide(&format!("statement --account {account}")).json()["statement"]["currency"].clone()
    };
    let (folder, _) = sample("etcd");
    clockwork(folder.path(), "migrate --currency 392").exits(0);
    clockwork(folder.path(), "migrate --currency 840").fails_with("without that --currency");
    let migrated = Harness::restored(folder.path());
    assert_eq!([101, 102].map(|account| currency_in(&migrated, account)), [978, 392]);

    migrated.decide("open --account 7000 --balance 1").exits(0);
    migrated.run("backup --to saved").exits(0);
    migrated.run("restore --from saved --dir new --shards 2 --currency 840").exits(0);
    drop(migrated);
    let restored = Harness::restored(&folder.path().join("new"));
    assert_eq!([101, 102, 7000].map(|account| currency_in(&restored, account)), [978, 392, 840]);
}
