//! Times the calls that a failover makes, to real voters.
//!
//!     cargo build --release
//!     cargo run --release -p clockwork-harness --example arbiter_speed -- target/release/clockwork

use std::error::Error;
use std::path::{Path, PathBuf};
use std::sync::Barrier;
use std::thread;
use std::time::{Duration, Instant};

use arbiter::Arbiter;
use clockwork_harness::{Layout, LocalCluster, Process};
use config::Cluster;
use tls::Role;
use types::{ArbiterRequest, Configuration, Grid, NodeId};

const CALLS: usize = 300;
const CROWD: u16 = 256;
const REST: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(60);

type Outcome = Result<(), Box<dyn Error>>;

fn main() -> Outcome {
    let binary: PathBuf = std::env::args_os().nth(1).ok_or("name the clockwork binary")?.into();
    for voters in [1, 3, 5] {
        println!("{voters} voters");
        with_voters(&binary, voters, 1, measure)?;
        with_voters(&binary, voters, CROWD, measure_crowd)?;
    }
    Ok(())
}

fn with_voters(binary: &Path, voters: u8, shards: u16, work: fn(&mut LocalCluster) -> Outcome) -> Outcome {
    let (folder, layout) = (tempfile::tempdir()?, Layout::small(Grid::new(1, shards)).with_voters(voters));
    let mut local = LocalCluster::create(binary, folder.path(), &layout)?;
    let began = Instant::now();
    local.voters().try_for_each(|process| local.start(process))?;
    let mut operator = arbiter::connect(local.cluster(), local.cluster().credentials_for(Role::Operator)?);
    operator.wait_until_named(&Vec::from_iter(0..voters), PATIENCE)?;
    println!("  all start, and are named for {shards} shards: {:.0?}", began.elapsed());
    work(&mut local)
}

fn measure(local: &mut LocalCluster) -> Outcome {
    let (mut caller, mut configuration) = connect(local.cluster(), NodeId(0));
    show("first read", (0..CALLS).map(|_| time(|| connect(local.cluster(), NodeId(0)))));
    show("read", (0..CALLS).map(|_| time(|| ask(&mut caller, &ArbiterRequest::Read(configuration.shard)))));
    show("swap", (0..CALLS).map(|_| time(|| swap(&mut caller, &mut configuration))));
    if local.voters().count() > 1 {
        local.pause(Process::Voter(0));
        show("swap, one voter frozen", (0..CALLS).map(|_| time(|| swap(&mut caller, &mut configuration))));
        local.kill(Process::Voter(0));
        show("swap, one voter dead", (0..CALLS).map(|_| time(|| swap(&mut caller, &mut configuration))));
    }
    Ok(())
}

/// Every shard swaps at the same moment, as when a zone is lost.
fn measure_crowd(local: &mut LocalCluster) -> Outcome {
    let (cluster, together) = (local.cluster(), &Barrier::new(CROWD.into()));
    let swaps_of = |node: NodeId| {
        let (mut caller, mut configuration) = connect(cluster, node);
        [(); 10].map(|()| {
            thread::sleep(REST);
            together.wait();
            time(|| swap(&mut caller, &mut configuration))
        })
    };
    thread::scope(|scope| {
        let shards: Vec<_> =
            cluster.grid.nodes().iter().map(|node| scope.spawn(move || swaps_of(node))).collect();
        let times = shards.into_iter().flat_map(|shard| shard.join().expect("a swap does not panic"));
        show(&format!("{CROWD} shards swap at once"), times);
    });
    Ok(())
}

/// Also returns the configuration of the node's shard.
fn connect(cluster: &Cluster, node: NodeId) -> (Arbiter, Configuration) {
    let (folder, name) = (&cluster.certificates.folder, cluster.grid.name(node));
    let credentials = tls::Credentials::load(folder, &folder.holder(&name)).expect("it was issued");
    // The callers share this process, and should not all parse the cluster file.
    let mut caller = arbiter::connect(&Cluster { file: None, ..cluster.clone() }, credentials);
    caller.keep_warm().expect("there are threads to spare");
    let configuration = ask(&mut caller, &ArbiterRequest::Read(cluster.grid.shard_of(node)));
    (caller, configuration)
}

fn ask(caller: &mut Arbiter, request: &ArbiterRequest) -> Configuration {
    loop {
        if let Ok(report) = caller.ask(request) {
            return report.configuration.expect("the cluster has begun");
        }
    }
}

fn swap(caller: &mut Arbiter, configuration: &mut Configuration) {
    let (epoch, lineage) = (configuration.epoch.next(), configuration.next_lineage());
    *configuration =
        ask(caller, &ArbiterRequest::Swap(Configuration { epoch, lineage, ..configuration.clone() }));
    assert_eq!(configuration.epoch, epoch);
}

fn time<T>(work: impl FnOnce() -> T) -> Duration {
    let began = Instant::now();
    work();
    began.elapsed()
}

fn show(what: &str, times: impl Iterator<Item = Duration>) {
    let mut times: Vec<_> = times.collect();
    times.sort_unstable();
    let [p50, p90, longest] = [50, 90, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    println!("  {what}: {} times, p50 {p50:.1?}, p90 {p90:.1?}, longest {longest:.1?}", times.len());
}
