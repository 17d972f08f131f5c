//! Commands whose output cannot be written.

use std::fs::File;
use std::process::Stdio;

use harness::rig::Harness;

use crate::support::{CommandLine, command, eventually};

#[test]
fn a_command_whose_output_is_lost_does_not_succeed_unless_its_reader_has_left() {
    let harness = Harness::serving();
    let run = |line, out: Stdio| command(harness.path(), line, &[]).stdout(out).output().unwrap();
    let full = || File::create("/dev/full").unwrap().into();

    let lost = run("wait --seconds 90", full());
    assert_eq!(lost.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&lost.stderr).contains("cannot write its output"));
    assert!(run("wait --seconds 90", std::io::pipe().unwrap().1.into()).status.success());
    // An error would suggest that nothing was paid.
    let unless_refused =
        || Some(run("authorize --account 1 --amount 5", full())).filter(|it| it.status.code() != Some(4));
    let paid = eventually("a payment", unless_refused);
    assert_eq!(paid.status.code(), Some(5));
    assert!(String::from_utf8_lossy(&paid.stderr).contains(r#""id":""#));
}
