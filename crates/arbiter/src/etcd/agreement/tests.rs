//! What a caller makes of members that each show a fixed value.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::sync::Arc;
use std::thread;

use config::{Address, Backend, Cluster, Draft, EtcdMember, Override};
use serde_json::{Value, json};
use types::{ClusterId, Configuration, Epoch, Grid, HashKey, Settings, ShardId};

use crate::etcd::run::Run;
use crate::etcd::stamp::Stamp;
use crate::etcd::{Etcd, Key, find_strays, survey};
use crate::{Arbiter, ArbiterError, Report};

const TERM: u64 = 2;

/// A member that has the configuration of `epoch`, which was written while the members that began at second 1 ran.
#[derive(Clone, Copy)]
struct Scripted {
    epoch: u64,
    began_at: u64,
}

fn member(epoch: u64, began_at: u64) -> Option<Scripted> {
    Some(Scripted { epoch, began_at })
}

/// A member that began at second 0 hangs up on those who ask.
fn metrics(began_at: u64) -> String {
    if began_at == 0 {
        return String::new();
    }
    format!("# TYPE process_start_time_seconds gauge\nprocess_start_time_seconds {began_at}\n")
}

fn reply(cluster: ClusterId, number: usize, epoch: u64) -> Value {
    let first = Configuration::genesis(cluster, ShardId(0), Settings::default(), HashKey::new([1; 16]));
    let sure = Stamp { term: TERM, runs: Vec::from_iter(Run::in_metrics(metrics(1).as_bytes())) };
    let swap =
        Key::of(cluster, ShardId(0)).replace(None, &Configuration { epoch: Epoch(epoch), ..first }, &sure);
    let found = |value: &Value| json!({ "response_range": { "kvs": [{ "value": value }] } });
    let [number, term, revision] = [number as u64, TERM, epoch].map(|it| it.to_string());
    json!({
        "header": { "cluster_id": "7", "member_id": number, "raft_term": term, "revision": revision },
        "leader": "1",
        "responses": [found(&"Nw==".into()), {}, found(&swap["success"][2]["request_put"]["value"])],
    })
}

fn serve(mut socket: &TcpStream, reply: &str, metrics: &str) -> io::Result<()> {
    let mut requests = BufReader::new(socket);
    loop {
        let head: Vec<_> =
            (&mut requests).lines().map_while(Result::ok).take_while(|it| !it.is_empty()).collect();
        let Some(first) = head.first() else { return Ok(()) };
        let length = head.iter().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
        requests.read_exact(&mut vec![0; length.unwrap_or(0)])?;
        let body = if first.starts_with("GET /metrics ") { metrics } else { reply };
        if body.is_empty() {
            return Ok(());
        }
        let head = "HTTP/1.1 200 OK\r\nDate: Thu, 01 Jan 1970 00:00:07 GMT";
        socket.write_all(format!("{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len()).as_bytes())?;
    }
}

/// A member that is `None` hangs up on every caller.
fn cluster_with(members: [Option<Scripted>; 3]) -> Cluster {
    let at = |port| Address::new("127.0.0.1", port).unwrap();
    let draft = Draft::new(Grid::new(1, 1), &at(9), |_| [1, 2, 3, 4, 5].map(at));
    let mut cluster =
        draft.with(&[Override::new("min_copies", 1)]).check(Path::new("/cluster.toml")).unwrap();
    let start = |(number, scripted): (usize, Option<Scripted>)| {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
        let texts = scripted
            .map(|it| Arc::new((reply(cluster.id, number, it.epoch).to_string(), metrics(it.began_at))));
        thread::spawn(move || {
            for socket in listener.incoming().flatten() {
                let texts = texts.clone();
                thread::spawn(move || texts.map(|it| serve(&socket, &it.0, &it.1)));
            }
        });
        EtcdMember { name: format!("etcd{number}"), url, data_dir: "/".into() }
    };
    let members = members.into_iter().enumerate().map(start).collect();
    let files = cluster.certificates.folder.etcd_member("127.0.0.1");
    cluster.arbiter.backend = Backend::Etcd(config::Etcd { members, files });
    cluster
}

/// A new caller's reads. On a busy machine a member may miss the timeout.
fn reads(members: [Option<Scripted>; 3]) -> impl Iterator<Item = Result<Report, ArbiterError>> {
    let cluster = cluster_with(members);
    (0..20).map(move |_| Etcd::new(&cluster, cluster.arbiter.etcd().unwrap()).report(ShardId(0)))
}

#[test]
fn a_value_counts_only_if_most_members_show_it() {
    for stray in 0..3 {
        let members = [0, 1, 2].map(|number| member(if number == stray { 1 } else { 3 }, 1));
        let report = reads(members).find_map(Result::ok).unwrap();
        assert_eq!((report.configuration.unwrap().epoch, report.doubt), (Epoch(3), None));
    }
    assert!(reads([member(1, 1), member(3, 1), None]).take(2).all(|it| it.is_err()));
    assert!(reads([member(1, 1), None, None]).take(2).all(|it| it.is_err()));
    assert!(reads([None, member(3, 1), member(3, 1)]).any(|it| it.is_ok()));
}

#[test]
fn a_value_of_this_term_is_sure_only_while_most_members_have_kept_running() {
    let is_sure = |members| reads(members).flatten().map(|it| it.doubt.is_none());
    assert_eq!(is_sure([member(3, 9); 3]).next(), Some(false));
    assert_eq!(is_sure([member(3, 9), member(3, 9), None]).next(), Some(false));
    // The first is a leader that was frozen, and the second follows it with an old folder.
    assert_eq!(is_sure([member(3, 1), member(3, 9), None]).next(), Some(false));
    assert!(is_sure([member(3, 9), member(3, 1), member(3, 1)]).any(|it| it));
}

#[test]
fn members_that_give_no_metrics_can_still_be_read() {
    assert!(reads([member(3, 0); 3]).any(|it| it.is_ok()));
}

#[test]
fn a_member_that_does_not_tell_its_run_has_not_kept_running() {
    assert!(reads([member(3, 1), member(3, 0), None]).find_map(Result::ok).unwrap().doubt.is_some());
}

#[test]
fn a_write_keeps_the_runs_that_its_caller_does_not_know() {
    let cluster = cluster_with([member(3, 9); 3]);
    let mut caller = Etcd::new(&cluster, cluster.arbiter.etcd().unwrap());
    (0..20).find_map(|_| caller.report(ShardId(0)).ok()).unwrap();
    let named = caller.watches[&ShardId(0)].stamp(TERM).runs;
    assert!([1, 9].iter().all(|&it| named.contains(&Run::in_metrics(metrics(it).as_bytes()).unwrap())));
}

#[test]
fn a_member_with_other_contents_is_found() {
    let strays = |epochs: [u64; 3], expected: [bool; 3]| {
        let cluster = cluster_with(epochs.map(|epoch| member(epoch, 1)));
        let etcd = cluster.arbiter.etcd().unwrap();
        (0..20).any(|_| {
            let mut statuses = survey(etcd);
            find_strays(cluster.id, etcd, &mut statuses);
            statuses.iter().flatten().map(|it| it.is_stray).eq(expected)
        })
    };
    assert!(strays([1, 3, 3], [true, false, false]));
    assert!(strays([3, 3, 5], [false, false, true]));
    assert!(strays([3, 3, 3], [false; 3]));
}
