//! Times the calls that a failover makes, to real processes of both backends.
//!
//!     cargo build --release
//!     cargo run --release -p clockwork-harness --example arbiter_speed -- target/release/clockwork

use std::error::Error;
use std::path::{Path, PathBuf};
use std::sync::Barrier;
use std::thread;
use std::time::{Duration, Instant};

use arbiter::Arbiter;
use clockwork_harness::{ArbiterKind, Layout, LocalCluster};
use types::{ArbiterRequest, Configuration, Grid, NodeId};

const CALLS: usize = 300;
const CROWD: u16 = 256;
const FAULTS: usize = 25;
/// Lets the members find each other, and the caller's streams grow warm.
const REST: Duration = Duration::from_millis(1_200);
/// How long nodes take to miss a replica.
const CRASH_AFTER: Duration = Duration::from_millis(50);

fn main() -> Result<(), Box<dyn Error>> {
    let binary: PathBuf = std::env::args_os().nth(1).ok_or("name the clockwork binary")?.into();
    for arbiter_kind in [ArbiterKind::BuiltIn, ArbiterKind::OwnEtcd] {
        measure_crowd(&binary, arbiter_kind.clone())?;
        measure(&binary, arbiter_kind)?;
    }
    Ok(())
}

/// Every shard swaps at the same moment, as when a zone is lost.
fn measure_crowd(binary: &Path, arbiter_kind: ArbiterKind) -> Result<(), Box<dyn Error>> {
    let (folder, grid) = (tempfile::tempdir()?, Grid::new(1, CROWD));
    let mut local =
        LocalCluster::create(binary, folder.path(), &Layout::small(grid).with_arbiter(arbiter_kind.clone()))?;
    local.arbiters().try_for_each(|process| local.start(process))?;
    let (cluster, together) = (local.cluster(), &Barrier::new(CROWD.into()));
    let swaps_of = |node: NodeId| {
        let credentials = cluster.credentials_of(&cluster.identity_of(node)).expect("it was issued");
        let caller = &mut *arbiter::connect(cluster, credentials);
        caller.keep_warm().expect("there are threads to spare");
        let mut configuration = ask(caller, &ArbiterRequest::Read(grid.shard_of(node)));
        [(); 10].map(|()| {
            thread::sleep(REST);
            together.wait();
            time(|| swap(caller, &mut configuration))
        })
    };
    thread::scope(|scope| {
        let shards: Vec<_> = grid.nodes().iter().map(|node| scope.spawn(move || swaps_of(node))).collect();
        let times = shards.into_iter().flat_map(|shard| shard.join().expect("a swap does not panic"));
        show(&format!("{arbiter_kind:?}, {CROWD} shards swap at once"), times);
    });
    Ok(())
}

fn measure(binary: &Path, arbiter_kind: ArbiterKind) -> Result<(), Box<dyn Error>> {
    println!("{arbiter_kind:?}");
    let (folder, layout) = (tempfile::tempdir()?, Layout::small(Grid::new(1, 1)).with_arbiter(arbiter_kind));
    let mut local = LocalCluster::create(binary, folder.path(), &layout)?;
    local.arbiters().try_for_each(|process| local.start(process))?;
    let cluster = local.cluster().clone();
    let credentials = cluster.credentials_of(&cluster.identity_of(NodeId(0)))?;
    let connect = || arbiter::connect(&cluster, credentials.clone());
    let caller = &mut *connect();
    caller.keep_warm()?;
    let mut configuration = read(caller);
    thread::sleep(REST);

    show("first read", (0..CALLS).map(|_| time(|| read(&mut *connect()))));
    show("read", (0..CALLS).map(|_| time(|| read(caller))));
    show("swap", (0..CALLS).map(|_| time(|| swap(caller, &mut configuration))));
    for (name, is_silent) in [("leader killed", false), ("leader silent", true)] {
        let mut times = Vec::new();
        for _ in 0..FAULTS {
            let Some(leader) = local.etcd_leader() else { continue };
            times.push(time(|| {
                if is_silent {
                    local.pause(leader)
                } else {
                    local.kill(leader)
                }
                thread::sleep(CRASH_AFTER);
                read(caller);
                swap(caller, &mut configuration);
            }));
            local.restart(leader)?;
            thread::sleep(REST);
        }
        show(&format!("{name}, 50 ms, read and swap"), times.into_iter());
    }
    Ok(())
}

fn ask(caller: &mut dyn Arbiter, request: &ArbiterRequest) -> Configuration {
    loop {
        let Ok(report) = caller.ask(request) else { continue };
        let configuration = report.configuration.expect("the configuration was created");
        match report.doubt {
            Some(doubt) => _ = caller.ask(&ArbiterRequest::CatchUp(doubt, configuration)),
            None => return configuration,
        }
    }
}

fn read(caller: &mut dyn Arbiter) -> Configuration {
    ask(caller, &ArbiterRequest::Read(types::ShardId(0)))
}

fn swap(caller: &mut dyn Arbiter, configuration: &mut Configuration) {
    *configuration = ask(
        caller,
        &ArbiterRequest::Swap(Configuration { epoch: configuration.epoch.next(), ..configuration.clone() }),
    );
}

fn time<T>(work: impl FnOnce() -> T) -> Duration {
    let began = Instant::now();
    work();
    began.elapsed()
}

fn show(what: &str, times: impl Iterator<Item = Duration>) {
    let mut times: Vec<_> = times.collect();
    times.sort_unstable();
    if let Some(longest) = times.last() {
        let [p50, p90] = [50, 90].map(|percent| times[times.len() * percent / 100]);
        println!("  {what}: {} times, p50 {p50:.1?}, p90 {p90:.1?}, longest {longest:.1?}", times.len());
    }
}
