//! Whoever can write an archive must not reach, through the archiver, anything else on its host.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use place::Place;
use tempfile::TempDir;
use types::{AccountId, ClusterId, Kind, Outcome, Slot, UnixTime};

use super::work::Work;
use super::{Limits, Writer};
use crate::commits::{self, Commits};
use crate::deadline::Deadline;
use crate::entry::{Entry, Extent, Role, Span, walk};
use crate::manifest::{Manifest, PRIVATE, Track, to_json};
use crate::table::{self, blank};
use crate::{Archive, ArchiveError, Change, Coverage, Query, View};

const EXTENT: Extent = Extent {
    records: 1,
    slots: Span(Slot(1), Slot(1)),
    times: Span(UnixTime(1), UnixTime(1)),
    id_millis: None,
};

/// A host with an `archive` folder, and a key in `keys/key.pem`.
struct Host(TempDir);

impl Host {
    fn new() -> Self {
        let host = Self(TempDir::new().unwrap());
        ["keys", "archive"].into_iter().for_each(|name| fs::create_dir(host.path(name)).unwrap());
        fs::write(host.path("keys/key.pem"), "secret").unwrap();
        host
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn place(&self) -> Place {
        Place::at(self.path("archive").to_str().unwrap()).unwrap()
    }

    fn forge(&self, edit: impl FnOnce(&mut Manifest)) {
        let mut forged = Manifest::new(ClusterId(1));
        forged.number = 1;
        edit(&mut forged);
        self.place().write(&commits::name_of(1), &to_json(&forged)).unwrap();
    }

    fn forge_staged_run(&self, staged_as: &str, name: &str) {
        _ = fs::remove_dir_all(self.path("archive").join(commits::FOLDER));
        let run = Entry { staged_as: Some(staged_as.into()), ..entry(name, Role::Published) };
        self.forge(|forged| forged.runs.push(run));
    }

    fn forge_page(&self, level: u8, entries: &[Entry]) -> Entry {
        let page = entry(&format!("_lookup/{level}.page"), Role::Page(level));
        self.place().write(&page.name, &to_json(&entries)).map(|()| page).unwrap()
    }

    fn expect_archiver_to_leave_the_key(&self) {
        let archived = Writer::open(self.place(), ClusterId(1), Limits::default()).and_then(|writer| {
            writer.join(ClusterId(1))?;
            writer.tidy().and(Work::new(&writer, writer.head()).sweep())
        });
        assert_eq!(fs::read_to_string(self.path("keys/key.pem")).ok().as_deref(), Some("secret"));
        assert!(archived.is_err() && !self.path("archive/changes/loot").exists());
    }
}

fn entry(name: &str, role: Role) -> Entry {
    Entry::new(name.into(), role, EXTENT, 0)
}

#[test]
fn a_forged_manifest_moves_no_file_into_the_archive_or_out_of_it() {
    let host = Host::new();
    host.place()
        .write(
            "_lookup/own",
            &table::encode(&[Change { kind: Kind::AUTHORIZE, outcome: Outcome::OK, ..blank() }], true),
        )
        .unwrap();
    for key in ["../keys/key.pem", "_lookup/../../keys/key.pem", host.path("keys/key.pem").to_str().unwrap()]
    {
        for (from, to) in [(key, "changes/loot"), ("_lookup/own", key)] {
            host.forge_staged_run(from, to);
            host.expect_archiver_to_leave_the_key();
        }
    }
}

#[test]
fn a_link_in_the_archive_is_not_followed() {
    let host = Host::new();
    symlink(host.path("keys"), host.path("archive").join(PRIVATE)).unwrap();
    host.expect_archiver_to_leave_the_key();
    host.forge_staged_run("_lookup/key.pem", "changes/loot");
    host.expect_archiver_to_leave_the_key();
    symlink(host.path("keys/key.pem"), host.path("archive/link")).unwrap();
    assert!(host.place().read("link").is_err());
}

#[test]
fn a_page_that_lists_itself_is_damaged() {
    let host = Host::new();
    let page = host.forge_page(1, &[entry("_lookup/1.page", Role::Page(1))]);
    assert!(walk(&host.place(), &[page]).next().unwrap().is_err());
}

/// A few small files would otherwise list more runs than anybody can go through.
#[test]
fn pages_that_list_each_other_many_times_are_damaged() {
    let host = Host::new();
    let top = (1..8)
        .fold(entry("run", Role::Merged), |below, level| host.forge_page(level, &[below.clone(), below]));
    assert!(walk(&host.place(), &[top]).any(|run| run.is_err()));
}

#[test]
fn a_manifest_of_any_length_or_with_any_number_is_an_error() {
    let host = Host::new();
    host.forge(|forged| forged.tracks = vec![Track { slot: Slot(u64::MAX), ..Track::default() }]);
    assert!(Commits::at(host.place()).latest().is_err());
    // A hole takes no disk.
    fs::File::create(host.path("archive").join(commits::name_of(1))).unwrap().set_len(1 << 40).unwrap();
    assert!(Commits::at(host.place()).latest().is_err());
}

/// One forged run, or forged pages that lead to no run, could take hours. The step ends when the edge's time for it is over.
#[test]
fn a_lookup_is_given_up_in_the_middle_of_a_run_or_between_pages() {
    let host = Host::new();
    let change = Change { kind: Kind::AUTHORIZE, outcome: Outcome::OK, ..blank() };
    host.place().write("run", &table::encode(&[change], true)).unwrap();
    let never = Extent { times: Span(UnixTime(u64::MAX), UnixTime(u64::MAX)), ..EXTENT };
    let page = host.forge_page(1, &[Entry { extent: never, ..entry("run", Role::Merged) }]);
    for entry in [entry("run", Role::Merged), page] {
        host.forge(|forged| forged.runs.push(entry));
        let archive = &Archive::at(host.place());
        let manifest: Arc<Manifest> = archive.commits.expect_latest().unwrap();
        let look = |deadline| {
            let (query, coverage) = (Query::new(None, None, None, None), Coverage::default());
            View { archive, manifest: &manifest, deadline }.transactions(
                AccountId(0),
                &query.unwrap(),
                coverage,
            )
        };
        look(Deadline::NEVER).unwrap();
        assert!(matches!(look(Deadline::after(Duration::ZERO)), Err(ArchiveError::TooSlow)));
    }
}
