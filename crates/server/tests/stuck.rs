//! A node whose core thread alone stands still. A node takes over its process, so this test has one to itself.

use std::io::{self, Write};
use std::net::TcpStream;
use std::path::Path;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use config::Address;
use harness::{Layout, LocalCluster};
use types::{Grid, NodeId, NodeSet};

const NODE: NodeId = NodeId(0);
/// Reached only if something hangs.
const LONG: Duration = Duration::from_secs(60);

fn get(address: &Address, path: &str) -> io::Result<String> {
    let mut stream = TcpStream::connect(address)?;
    stream.set_read_timeout(Some(LONG))?;
    stream.write_all(format!("GET {path} HTTP/1.1\r\n\r\n").as_bytes())?;
    io::read_to_string(stream)
}

#[track_caller]
fn await_page(address: &Address, path: &str, status: u16, ending: &str) {
    let (began, head) = (Instant::now(), format!("HTTP/1.1 {status} "));
    loop {
        match get(address, path) {
            Ok(page) if page.starts_with(&head) && page.ends_with(ending) => return,
            other => assert!(began.elapsed() < LONG, "{path} keeps giving {other:?}"),
        }
        thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn health_fails_while_the_core_thread_is_stuck_and_not_while_the_node_only_waits() {
    // The core thread asks in every iteration whether it should stop, so whoever holds this holds that thread.
    static TURNSTILE: Mutex<()> = Mutex::new(());

    let folder = tempfile::tempdir().unwrap();
    let layout = Layout::small(Grid::new(1, 1));
    let local = LocalCluster::create(Path::new("never-started"), folder.path(), &layout).unwrap();
    let (cluster, metrics) = (local.cluster().clone(), &local.cluster().node(NODE).metrics);
    thread::spawn(move || {
        clockwork_server::run(&cluster, NodeSet::only(NODE), Default::default(), || TURNSTILE.lock().is_err())
            .unwrap()
    });

    // There is no arbiter, so it never serves.
    await_page(metrics, "/healthz", 200, "joining\n");
    await_page(metrics, "/readyz", 503, "joining\n");

    let stuck = TURNSTILE.lock().unwrap();
    for path in ["/healthz", "/readyz", "/metrics"] {
        await_page(metrics, path, 503, "stuck\n");
    }
    await_page(metrics, "/grid.json", 200, "}");

    drop(stuck);
    await_page(metrics, "/healthz", 200, "joining\n");
}
