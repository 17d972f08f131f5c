//! `clockwork demo`.

use std::fs;
use std::path::Path;

use rustix::process::Signal;

use crate::support::{Background, clockwork};

fn has_leftovers(folder: &Path) -> bool {
    fs::read_dir(folder).unwrap().any(|entry| entry.unwrap().path().is_dir())
}

#[test]
fn the_demo_tells_its_whole_scenario_and_cleans_up() {
    let folder = tempfile::tempdir().unwrap();
    let ran = clockwork(folder.path(), "demo").exits(0);
    ran.says("approved").says("declined: insufficient_funds").says("serving again").says("Done in");
    assert!(!has_leftovers(folder.path()));
}

#[test]
fn an_interrupted_demo_cleans_up_too() {
    let folder = tempfile::tempdir().unwrap();
    let mut demo = Background::start(folder.path(), "demo");
    demo.wait_for("3. Send");
    assert!(has_leftovers(folder.path()));
    assert_eq!(demo.end_with(Signal::INT).code(), Some(130));
    assert!(!has_leftovers(folder.path()));
}
