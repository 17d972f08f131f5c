//! A tiny benchmark on real processes.

use std::process::Command;

use serde_json::Value;

#[test]
fn a_wiped_replica_is_measured_on_its_way_back_and_then_knows_everything_alone() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_clockwork"))
        .args("bench --scenario wipe --json --shards 1 --accounts 5k --profile-bytes 100".split(' '))
        .args("--gateways 4 --rate 2k --seconds 2 --warm-seconds 0 --set log_bytes=32MiB --dir".split(' '))
        .arg(folder.path())
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));

    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["checked_share"], 1.0);
    assert_eq!(report["audit"]["accounts"], 5_000);
    assert_eq!(report["profiles_verified"], 5_000);
    for figure in ["/check/decided", "/finding/comeback/seconds", "/steps/0/usage/wire_bytes_per_s"] {
        assert!(report.pointer(figure).and_then(Value::as_f64) > Some(0.0), "no {figure} in {report}");
    }
    assert_eq!(folder.path().read_dir().unwrap().count(), 0, "it leaves nothing behind");
}

#[test]
fn an_archiver_is_measured_beside_the_cluster() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_clockwork"))
        .args("bench --archiver --json --shards 1 --accounts 1k --gateways 4 --rate 1k".split(' '))
        .args("--seconds 5 --warm-seconds 0 --set log_bytes=32MiB --dir".split(' '))
        .arg(folder.path())
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));

    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(report["steps"][0]["archiver"]["most_memory_bytes"].as_u64() > Some(0), "{report}");
    assert_eq!(folder.path().read_dir().unwrap().count(), 0, "it leaves no archive behind");
}

#[test]
fn both_listeners_of_an_edge_are_measured_and_their_answers_checked() {
    for listener in ["http", "iso8583"] {
        let output = Command::new(env!("CARGO_BIN_EXE_clockwork"))
            .args("bench-edge --rate 500 --seconds 1 --connections 8 --json --listener".split(' '))
            .arg(listener)
            .output()
            .unwrap();
        assert!(output.status.success(), "{output:?}");
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert!(report["decided_per_s"].as_f64() > Some(0.0), "{report}");
    }
}

#[test]
fn a_small_size_of_the_run_at_scale_weathers_every_fault_and_counts_what_processes_do() {
    let output = Command::new(env!("CARGO_BIN_EXE_clockwork"))
        .args("bench-scale --shards 9 --seconds 1 --set slot_micros=10000 --json --dir".split(' '))
        .arg(env!("CARGO_TARGET_TMPDIR"))
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let figure = |path| report.pointer(path).and_then(Value::as_f64).unwrap();
    assert!(figure("/check/decided") > 0.0 && figure("/idle/nodes/sent/median") > 0.0, "{report}");
    assert_eq!(report["phases"].as_array().unwrap().len(), 10);
    // With a thread for each of its connections a voter would have 40, and a spare over 80 for its witnesses.
    assert!(figure("/idle/voters/threads/median") < 30.0, "{report}");
    assert!(figure("/idle/spares/threads/median") < 70.0, "{report}");
}
