//! An archiver between two terms. It runs in the test's own process, so that one of its calls can be held up.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::{fs, thread};

use archive::{Limits, Options, Place, Writer};
use client::feed::Sources;
use serde_json::Value;

use crate::archive::{serving_with_a_feed, wait_for_amounts};
use crate::support::{Background, CommandLine, eventually};

/// Holds up the listing with which a term's sweep begins.
#[derive(Debug, Default)]
struct SlowSweep {
    has_begun: AtomicBool,
    may_end: OnceLock<()>,
}

impl place::Faults for SlowSweep {
    fn fails(&self) -> bool {
        false
    }

    fn omit(&self, names: &mut Vec<String>) {
        if names.iter().any(|name| name.starts_with("_lookup/")) {
            self.has_begun.store(true, Ordering::Relaxed);
            self.may_end.wait();
        }
    }
}

#[test]
fn an_archiver_whose_last_term_winds_down_shows_that_it_runs_but_not_for_ever() {
    let harness = serving_with_a_feed();
    harness.run("archive --to out --until-now").exits(0);
    wait_for_amounts(harness.path(), &[1000]);
    let (cluster, folder, sweep) =
        (harness.cluster(), harness.path().join("out"), Arc::<SlowSweep>::default());
    let place = Place::at(folder.to_str().unwrap()).unwrap().with_faults(sweep.clone());
    let writer = Writer::open(place, cluster.id, Limits::default()).unwrap();
    let sources =
        Sources::follow(cluster.credentials_of_archiver().unwrap().watch().unwrap(), cluster.follow_feed())
            .unwrap();
    let (id, stop) = (cluster.id, sweep.clone());
    let is_stopped = move || stop.may_end.get().is_some();
    let archiver =
        thread::spawn(move || archive::follow(writer, id, &sources, Options::default(), is_stopped));
    eventually("the sweep", || sweep.has_begun.load(Ordering::Relaxed).then_some(()));

    // This ends the term.
    harness.run("archive expire --yes --archive out --before 2000-01-01").exits(0);
    let commits = || {
        let texts = fs::read_dir(folder.join("_commits"))
            .unwrap()
            .flatten()
            .flat_map(|it| fs::read_to_string(it.path()));
        Vec::<Value>::from_iter(texts.filter_map(|text| serde_json::from_str(text.lines().next()?).ok()))
    };
    let term = commits().iter().map(|it| it["term"].as_u64()).max().unwrap();
    let is_heartbeat = |it: &&Value| it["term"].as_u64() == term && it["writer"] == it["archivers"][0]["id"];
    eventually("two heartbeats", || commits().iter().filter(is_heartbeat).nth(1).map(drop));
    Background::start(harness.path(), "archive --to out").wait_for("is silent, and others take its shards");
    sweep.may_end.set(()).unwrap();
    archiver.join().unwrap().unwrap();
}
