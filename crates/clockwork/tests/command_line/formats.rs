//! The samples in `testing/formats`, by which an accidental change of a released format fails. `cargo xtask samples` writes them.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use harness::Layout;
use harness::rig::Harness;
use serde_json::{Value, json};
use types::{Grid, Version};

use crate::backup::SMALL;
use crate::feed::with_bare_numbers;
use crate::migration::unpack;
use crate::support::{CommandLine, PAIR, clockwork, eventually, new_id};

/// The crates whose serialized types are all messages or files. Those of the others face users, and have tests of their own.
const CRATES: [&str; 12] = [
    "admin", "arbiter", "archive", "ledger", "net", "protocol", "register", "router", "server", "storage",
    "types", "volumes",
];

/// Each is sent for one account before the last checkpoint, and for another after it.
const REQUESTS: [&str; 5] = [
    "open --balance 1000 --currency 978",
    "authorize --amount 10",
    "authorize --amount 5000",
    "credit --amount 3",
    "post --amount 2000",
];

fn folder_of(version: Version) -> PathBuf {
    format!("{}/../../testing/formats/{version}", env!("CARGO_MANIFEST_DIR")).into()
}

fn is_writing() -> bool {
    env::var_os("CLOCKWORK_WRITE_SAMPLES").is_some()
}

/// Bytes would show only the variants that a run happens to send. The declarations show every name, and every field's place.
#[test]
fn every_message_and_file_is_declared_as_its_version_was() {
    let mut declared = BTreeSet::new();
    for name in CRATES {
        let source = place::Place::at(&format!("{}/../{name}", env!("CARGO_MANIFEST_DIR"))).unwrap();
        for file in source.list("src").unwrap().iter().filter(|it| it.ends_with(".rs")) {
            let text = source.read(file).unwrap().unwrap();
            declared.extend(declarations(str::from_utf8(&text).unwrap()).map(|it| format!("{name}: {it}")));
        }
    }
    let path = folder_of(Version::CURRENT).join("types.txt");
    if is_writing() {
        fs::write(&path, declared.iter().flat_map(|line| [line, "\n"]).collect::<String>()).unwrap();
    }
    let sampled: BTreeSet<_> = fs::read_to_string(path).unwrap().lines().map(String::from).collect();
    let [gone, new] = [&sampled - &declared, &declared - &sampled];
    assert!(
        sampled == declared,
        "see \"Changing a format\" in CONTRIBUTING.md, as {gone:#?} became {new:#?}"
    );
}

/// Each type at the top of a formatted file that can be deserialized, on one line and without its comments.
fn declarations(source: &str) -> impl Iterator<Item = String> {
    source.split("\n#[derive(").skip(1).filter_map(|item| {
        let (_, rest) = item.split_once(")]\n").filter(|(derived, _)| derived.contains("Deserialize"))?;
        let length = rest.lines().position(|line| !line.starts_with(' ') && line.ends_with(['}', ';']))?;
        let (mut words, mut is_in_attribute) = (Vec::new(), false);
        for line in rest.lines().take(length + 1).map(str::trim).filter(|it| !it.starts_with("//")) {
            is_in_attribute |= line.starts_with("#[") && !line.starts_with("#[serde");
            let is_visibility = |word: &str| word == "pub" || word.starts_with("pub(");
            words.extend(line.split(' ').filter(|word| !is_in_attribute && !is_visibility(word)));
            is_in_attribute &= !line.ends_with(']');
        }
        Some(words.join(" "))
    })
}

#[test]
fn a_stopped_cluster_of_each_version_goes_on_with_its_answers_feed_archive_and_backup() {
    if is_writing() {
        write_cluster();
    }
    for version in (Version::FIRST.0..=Version::CURRENT.0).map(Version) {
        let (folder, expected) = unpack(&folder_of(version).join("cluster.tar.xz"));
        clockwork(folder.path(), "backup --verify backup").exits(0);
        assert_eq!(look_up(folder.path()), expected["archive"]);
        // A test cluster would refuse the old IDs although it remembers them.
        let settings = format!("{SMALL} --set enforce_retry_window=false");
        clockwork(folder.path(), &format!("restore --from backup --dir new --without-archive {settings}"))
            .exits(0);
        gives_first_answers(&Harness::restored(&folder.path().join("new")), &expected);
        if version < Version::OLDEST {
            clockwork(folder.path(), "arbiter --name arbiter0").fails_with("`clockwork migrate`");
            clockwork(folder.path(), "migrate").exits(0).says("Migrated arbiter0");
        }
        let harness = Harness::restored(folder.path());
        gives_first_answers(&harness, &expected);
        let earlier = with_bare_numbers(expected["feed"].as_str().unwrap());
        assert!(with_bare_numbers(&feed(&harness)).starts_with(&earlier));
        harness.decide("authorize --account 100 --amount 1").exits(0);
        harness.run("archive --to archive --until-now").exits(0);
        // Ledger time still lags by the age of the sample, unless that has just been written.
        harness.run("recover accept-time --clocks-are-right");
        harness.run("upgrade --finalize --seconds 60").exits(0);
        // A folder that cannot be read would be mended from the others, and so go unnoticed.
        for process in harness.local().processes() {
            assert!(!harness.local().log(process).contains("damaged"), "{process:?}");
        }
    }
}

fn gives_first_answers(harness: &Harness, expected: &Value) {
    for (request, first) in expected["answers"].as_object().unwrap() {
        let again = harness.decide(request).json();
        for key in ["outcome", "slot", "place", "balance"] {
            assert_eq!(again[key], first[key], "{key} of `{request}`");
        }
    }
}

fn feed(harness: &Harness) -> String {
    harness.run("feed --from start --until-now").exits(0).stdout
}

fn look_up(folder: &Path) -> String {
    clockwork(folder, "lookup --archive archive --account 2").exits(0).stdout
}

/// It ends with a retired replica, a witness in its place, and entries after the last checkpoint.
fn write_cluster() {
    let sizes = [
        ("log_bytes", "8 MiB"),
        ("witness_bytes", "8 MiB"),
        ("feed_bytes", "16 MiB"),
        ("checkpoint_every", "16 KiB"),
    ];
    let layout = Layout::small(Grid { spares: 1, ..PAIR }).set("crash_after", 700);
    let mut harness = Harness::started(&sizes.into_iter().fold(layout, |it, (key, size)| it.set(key, size)));
    let mut answers = serde_json::Map::new();
    let mut send = |harness: &Harness, account| {
        for request in REQUESTS.map(|it| format!("{it} --account {account} --id {}", new_id())) {
            let answer = harness.decide(&request).json();
            assert_eq!(answer["class"], "decided");
            answers.insert(request, answer);
        }
    };
    send(&harness, 1);
    harness.decide(&format!("card link --card {} --account 1", "cd".repeat(16))).exits(0);
    let rows: String = (100..1_500).map(|account| format!("{account},5,0\n")).collect();
    fs::write(harness.path().join("accounts.csv"), format!("number,balance,limit\n{rows}")).unwrap();
    harness.run("import accounts.csv").exits(0);
    eventually("a checkpoint", || harness.status("r0s0").ok()?.checkpoint.filter(|it| it.bytes > 0));
    harness.kill("r1s0");
    send(&harness, 2);
    harness.run("archive --to archive --until-now").exits(0);
    harness.run("backup --to backup").exits(0);
    let feed = feed(&harness);
    harness.kill_everything();
    let expected =
        json!({ "answers": Value::Object(answers), "feed": feed, "archive": look_up(harness.path()) });
    fs::write(harness.path().join("expected.json"), format!("{expected:#}\n")).unwrap();
    let mut tar = Command::new("tar");
    tar.current_dir(harness.path()).arg("-cJf").arg(folder_of(Version::CURRENT).join("cluster.tar.xz"));
    assert!(
        tar.args(["--exclude=certificates", "--exclude=*.log", "--exclude=*.csv*", "."])
            .status()
            .unwrap()
            .success()
    );
}
