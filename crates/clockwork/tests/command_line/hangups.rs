//! SIGHUP.

use rustix::process::Signal;

use crate::support::{Background, decide, eventually, signal, status_when};

#[test]
fn every_service_says_that_it_got_the_signal_and_serves_on() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let sizes = "--set log_bytes=16MiB --set account_memory=16MiB --set id_memory=16MiB";
    let mut dev = Background::start(folder, &format!("dev --dir . --shards 1 --routers 1 {sizes}"));
    let output = dev.wait_for("Every node is serving");
    decide(folder, "open --account 7 --balance 70").exits(0);
    let table = output.lines().skip_while(|line| !line.starts_with("PROCESS")).skip(1);
    let processes: Vec<(&str, u64)> = table
        .map_while(|line| {
            let mut cells = line.split_whitespace();
            cells.next().zip(cells.next()?.parse().ok())
        })
        .collect();
    for kind in ["r0s0", "router", "spare", "arbiter", "edge", "archive"] {
        assert!(processes.iter().any(|(name, _)| name.starts_with(kind)), "no {kind} in {output}");
    }

    dev.signal(Signal::HUP);
    dev.wait_for("got SIGHUP");
    for &(name, pid) in &processes {
        signal(pid, Signal::HUP);
        let log = std::fs::read_link(format!("/proc/{pid}/fd/2")).unwrap();
        eventually(name, || std::fs::read_to_string(&log).unwrap().contains("got SIGHUP").then_some(()));
    }
    assert_eq!(decide(folder, "authorize --account 7 --amount 1").exits(0).json()["balance"], 69);
    status_when(folder, "service", |status| status["serving"] == true);
    assert!(!dev.output().contains("has ended"), "{}", dev.output());
}
