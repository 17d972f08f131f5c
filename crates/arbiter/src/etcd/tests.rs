//! What a caller makes of members whose replies are scripted.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::Command;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use config::{Address, Backend, Draft, EtcdMember, Override};
use serde_json::json;
use types::Grid;

use super::*;

/// A cluster whose etcd has three members. Each gives its status, in which the leader is `leader(its number, how often it has replied)`.
fn cluster_with(leader: fn(usize, usize) -> usize) -> Cluster {
    let at = |port| Address::new("127.0.0.1", port).unwrap();
    let draft = Draft::new(Grid::new(1, 1), &at(9), |_| [1, 2, 3, 4, 5].map(at));
    let mut cluster =
        draft.with(&[Override::new("min_copies", 1)]).check(Path::new("/cluster.toml")).unwrap();
    let member = |number: usize| {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
        thread::spawn(move || {
            let replies = Arc::new(AtomicUsize::new(0));
            for socket in listener.incoming().flatten() {
                let replies = Arc::clone(&replies);
                thread::spawn(move || {
                    serve(&socket, number, || leader(number, replies.fetch_add(1, SeqCst)))
                });
            }
        });
        EtcdMember { name: format!("etcd{number}"), url, data_dir: "/".into() }
    };
    let files = cluster.certificates.folder.etcd_member("127.0.0.1");
    cluster.arbiter.backend = Backend::Etcd(config::Etcd { members: (0..3).map(member).collect(), files });
    cluster
}

fn serve(mut socket: &TcpStream, number: usize, leader: impl Fn() -> usize) -> io::Result<()> {
    let mut requests = BufReader::new(socket);
    loop {
        (&mut requests).lines().map_while(Result::ok).find(String::is_empty);
        requests.read_exact(&mut [0; "{}".len()])?;
        let header = json!({ "cluster_id": "7", "member_id": number.to_string() });
        let body = json!({ "header": header, "leader": leader().to_string() }).to_string();
        let head = "HTTP/1.1 200 OK\r\nDate: Thu, 01 Jan 1970 00:00:07 GMT";
        socket.write_all(format!("{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len()).as_bytes())?;
    }
}

#[test]
fn two_leaders_are_shown_only_if_they_outlast_an_election() {
    let leaders = |leader| {
        let statuses = survey_past_election(cluster_with(leader).arbiter.etcd().unwrap());
        // On a busy machine a member may miss the timeout.
        statuses
            .iter()
            .all(Result::is_ok)
            .then(|| statuses.iter().flatten().filter(|it| it.is_leader).count())
    };
    let deposed_just_now = |number, replies| usize::from(number > 0 || replies > 0);
    let split = |number, _| usize::from(number > 0);
    assert_eq!((0..20).find_map(|_| leaders(deposed_just_now)), Some(1));
    assert_eq!((0..20).find_map(|_| leaders(split)), Some(2));
}

#[test]
fn the_first_reply_has_the_clock_of_a_member_that_is_far_away() {
    let cluster = cluster_with(|number, _| {
        thread::sleep(Duration::from_millis(if number == 2 { 100 } else { 0 }));
        0
    });
    let clocks_at_first = || {
        let (mut etcd, began) = (Etcd::new(&cluster, cluster.arbiter.etcd().unwrap()), Instant::now());
        etcd.keep_warm().unwrap();
        let clocks = etcd.clocks(0, UnixTime(0)).len();
        (began.elapsed() < CALL_TIMEOUT).then_some(clocks)
    };
    assert_eq!((0..20).find_map(|_| clocks_at_first()), Some(3));
}

#[test]
fn a_sign_of_age_in_the_log_counts_only_if_the_trial_ends_by_itself() {
    let cluster = cluster_with(|_, _| {
        thread::sleep(Duration::from_millis(100));
        0
    });
    let etcd = cluster.arbiter.etcd().unwrap();
    let is_too_old = |then: &str, url: &config::EtcdUrl| {
        let mut trial = Command::new("sh");
        trial.arg("-c").arg(format!("echo 'it has been permanently removed' >&2; {then}"));
        old_folder::is_too_old(&mut trial, &Member::new(url, &etcd.files), || ()).unwrap()
    };
    assert!(is_too_old("exit 1", &"http://127.0.0.1:1".parse().unwrap()));
    assert!(!is_too_old("exec sleep 600", &etcd.members[0].url));
}
