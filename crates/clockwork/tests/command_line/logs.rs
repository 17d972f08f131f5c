//! What the logs say of a change of epoch.

use harness::Layout;
use harness::rig::Harness;
use serde_json::Value;
use types::{Grid, NodeId};

use crate::support::{Background, CommandLine, R1S0, eventually};

const TRIO: Grid = Grid::new(3, 1);
const R2S0: NodeId = NodeId(2);
const JSON: (&str, &str) = ("CLOCKWORK_LOG_FORMAT", "json");

/// Every whole line must be JSON.
fn lines(process: &Background) -> Vec<Value> {
    let output = process.output();
    let whole = output.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    whole.map(|line| serde_json::from_str(line).unwrap_or_else(|error| panic!("{error} in {line}"))).collect()
}

/// Waits until r0s0, which logs JSON, has adopted an epoch for this reason. Returns the line that another node
/// logs as text for the same.
#[track_caller]
fn adoption(r0s0: &Background, members: &str, reason: &str) -> String {
    let is_it =
        |line: &Value| line["event"] == "adopted" && line["reason"].as_str().unwrap().starts_with(reason);
    let line = eventually(reason, || lines(r0s0).into_iter().find(is_it));
    assert_eq!(line["members"], members);
    format!(r#"epoch={} members="{members}" reason={}"#, line["epoch"], line["reason"])
}

#[track_caller]
fn wait_for_line(harness: &Harness, node: NodeId, line: &str) {
    eventually(line, || harness.local().log(node).contains(line).then_some(()));
}

#[test]
fn every_node_logs_the_same_reason_for_an_epoch_even_one_that_slept_through_it() {
    // Only the test's own faults may change the epoch, however busy the machine is.
    let layout = Layout::small(TRIO).set("crash_after", 2_000).set("hung_after", 30_000);
    let mut harness = Harness::laid_out(&layout.set("skew_bound_micros", 1_000_000));
    let r0s0 = Background::start_with_variable(harness.path(), "node --name r0s0", JSON);
    for process in ["arbiter", "r1s0", "r2s0"] {
        harness.start(process).unwrap();
    }
    let began = adoption(&r0s0, "r0s0, r1s0, r2s0", "the cluster started");
    [R1S0, R2S0].into_iter().for_each(|node| wait_for_line(&harness, node, &began));
    // A node logs its epoch before its first heartbeat, and one that is frozen in between "did not begin it". An answer
    // takes a frame from every member.
    harness.decide("open --account 1 --balance 1").exits(0);

    harness.freeze(R2S0);
    let evicted = adoption(&r0s0, "r0s0, r1s0", "no frames from r2s0 (seen by r");
    harness.thaw(R2S0);
    let admitted = adoption(&r0s0, "r0s0, r1s0, r2s0", "r2s0 caught up");
    for node in [R1S0, R2S0] {
        wait_for_line(&harness, node, &evicted);
        wait_for_line(&harness, node, &admitted);
    }

    harness.decide("balance --account 1").exits(0);
    harness.kill(R1S0);
    wait_for_line(&harness, R2S0, &adoption(&r0s0, "r0s0, r2s0", "no frames from r1s0"));
}

#[test]
fn a_json_log_ends_with_the_error_and_an_unknown_format_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let mut node = Background::start_with_variable(folder.path(), "node --name r0s0", JSON);
    node.wait_for("}\n");
    assert_eq!(lines(&node)[0]["level"], "ERROR");
    Background::start_with_variable(folder.path(), "status", (JSON.0, "xml"))
        .wait_for("set it to text or json");
}
