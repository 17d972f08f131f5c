//! Commands that must not report success before their work is safe.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use harness::Layout;
use harness::rig::Harness;

use crate::backup::SMALL;
use crate::clear::{sales, started};
use crate::support::{CommandLine, PAIR, clockwork_with, command};

/// A test cannot cut the power, but each sync of a name is logged.
#[test]
fn commands_sync_the_names_of_the_files_and_folders_that_they_make() {
    let (harness, _archiver) = started(Layout::small(PAIR), 1);
    harness.run("backup --to backup").exits(0);
    fs::write(harness.path().join("day.csv"), sales(0..1, 1, Duration::ZERO)).unwrap();
    fs::write(harness.path().join("cards.csv"), "card,account\n").unwrap();
    fs::create_dir(harness.path().join("new")).unwrap();
    let init = "init --cluster new/cluster.toml --hosts 192.0.2.1,192.0.2.2 --no-archive --spares 192.0.2.4";
    for (line, names) in [
        (init, &["new/cluster.toml", "new/certificates", "new/certificates/holders", "new/card.key"][..]),
        ("card new-key card.key", &["card.key"]),
        // Whoever wrote the key may have died before it synced.
        ("card import cards.csv --card-key card.key", &["card.key"]),
        ("clear day.csv", &["day.csv.report"]),
        (
            &format!("restore --from backup --dir deep/restored {SMALL} --without-archive"),
            &["deep", "deep/restored"],
        ),
    ] {
        let log = clockwork_with(harness.path(), line, &[("CLOCKWORK_LOG", "debug")]).exits(0).stderr;
        for name in names {
            let is_synced = |line: &str| line.contains("synced the name of") && line.ends_with(name);
            assert!(log.lines().any(is_synced), "{name} in {log}");
        }
    }
}

#[test]
fn a_feed_that_could_not_be_written_to_its_end_is_a_failure() {
    let harness = Harness::started(&Layout::small(PAIR).set("feed_bytes", "4MiB"));
    harness.decide("open --account 1 --balance 1").exits(0);
    for (options, code) in [("--until-now", 1), ("", 0)] {
        // The reading end is closed at once.
        let (_, writer) = std::io::pipe().unwrap();
        let mut feed = command(harness.path(), &format!("feed --from start {options}"), &[]);
        let mut feed = feed.stdout(writer).stderr(Stdio::null()).spawn().unwrap();
        assert_eq!(feed.wait().unwrap().code(), Some(code), "{options}");
    }
}
