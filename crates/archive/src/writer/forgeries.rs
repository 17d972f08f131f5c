//! Whoever can write an archive must not reach, through the archiver, anything else on its host.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::time::Duration;

use place::Place;
use tempfile::TempDir;
use types::{AccountId, ClusterId, Kind, Outcome, Slot, UnixTime};

use super::{Limits, Writer};
use crate::manifest::{self, Entry, Extent, Manifest, PRIVATE, Role, Span, Walk};
use crate::table::{self, blank};
use crate::{Archive, ArchiveError, Change, Query};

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

    fn forge_staged_run(&self, staged_as: &str, name: &str) {
        let staged_as = Some(staged_as.into());
        let mut forged = Manifest::new(ClusterId(1));
        forged.entries.push(Entry {
            name: name.into(),
            role: Role::Published,
            staged_as,
            extent: EXTENT,
            losses: Vec::new(),
        });
        forged.swap(&self.place(), None).unwrap();
    }

    fn expect_archiver_to_leave_the_key(&self) {
        let opened =
            Writer::open(self.place(), ClusterId(1), Limits { records: 10, age: Duration::from_secs(1) });
        assert_eq!(fs::read_to_string(self.path("keys/key.pem")).ok().as_deref(), Some("secret"));
        assert!(opened.is_err());
    }
}

#[test]
fn a_forged_manifest_moves_no_file_into_the_archive_or_out_of_it() {
    let host = Host::new();
    host.place().write("_lookup/own", &"forged".into()).unwrap();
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
    let (host, losses) = (Host::new(), Vec::new());
    let page = Entry {
        name: "_lookup/loop.page".into(),
        role: Role::Page(1),
        staged_as: None,
        extent: EXTENT,
        losses,
    };
    let written = Entry::of_page(&host.place(), 1, std::slice::from_ref(&page)).unwrap();
    host.place().rename(&written.name, &page.name).unwrap();
    assert!(Walk::default().read_page(&host.place(), &page).is_err());
    assert!(manifest::runs(&host.place(), &[page], |_| true).next().unwrap().is_err());
}

/// A few small files would otherwise list more runs than anybody can go through.
#[test]
fn pages_that_list_each_other_many_times_are_damaged() {
    let host = Host::new();
    let run =
        Entry { name: "run".into(), role: Role::Merged, staged_as: None, extent: EXTENT, losses: vec![] };
    let list_twice =
        |below: Entry, level| Entry::of_page(&host.place(), level, &[below.clone(), below]).unwrap();
    let top = (1..8).fold(run, list_twice);
    assert!(manifest::runs(&host.place(), &[top], |_| true).any(|run| run.is_err()));
}

#[test]
fn a_manifest_of_any_length_or_with_any_number_is_an_error() {
    let host = Host::new();
    let mut forged = Manifest::new(ClusterId(1));
    forged.complete_slot = Slot(u64::MAX);
    forged.swap(&host.place(), None).unwrap();
    assert!(Manifest::read(&host.place()).is_err());
    // A hole takes no disk.
    fs::File::create(host.path("archive").join(manifest::NAME)).unwrap().set_len(1 << 40).unwrap();
    assert!(Manifest::read(&host.place()).is_err());
}

/// One forged run, or forged pages that lead to no run, could take hours. The step ends when the edge's time for it is over.
#[test]
fn a_lookup_is_given_up_in_the_middle_of_a_run_or_between_pages() {
    let (host, staged_as, losses) = (Host::new(), None, Vec::new());
    let change = Change { kind: Kind::AUTHORIZE, outcome: Outcome::OK, ..blank() };
    host.place().write("run", &table::encode(&[change])).unwrap();
    let run = Entry { name: "run".into(), role: Role::Merged, staged_as, extent: EXTENT, losses };
    let never = Extent { times: Span(UnixTime(u64::MAX), UnixTime(u64::MAX)), ..EXTENT };
    let page = Entry::of_page(&host.place(), 1, &[Entry { extent: never, ..run.clone() }]).unwrap();
    for entry in [run, Entry { extent: EXTENT, ..page }] {
        let mut forged = Manifest::new(ClusterId(1));
        (forged.entries, forged.complete_time, forged.gapless_since) =
            (vec![entry], UnixTime(1), Some(UnixTime(0)));
        forged.swap(&host.place(), None).unwrap();
        let mut archive = Archive::at(host.place()).with_patience(Duration::ZERO);
        let query = Query::new(None, None, None, None).unwrap();
        archive.transactions(AccountId(0), &query).unwrap();
        archive.grace = Duration::ZERO;
        assert!(matches!(archive.transactions(AccountId(0), &query), Err(ArchiveError::TooSlow)));
    }
}
