//! How a member of the cluster's own etcd starts when its folder is empty.
//!
//! etcd would take that for a first start, and the member would vote again with no memory of what it has acknowledged. So it
//! first finds out which it is. If the others serve, it has itself removed and added again, and they send it all that they have.
//! If *all* the others are empty too, they begin a new etcd together. Otherwise it waits.
//!
//! Empty members find each other on the port for peers, which etcd has yet to open.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};
use std::{fs, thread};

use config::{Cluster, EtcdMember, EtcdUrl};
use net::{NetError, TimedStream};
use serde_json::{Value, json};
use tls::{EtcdCredentials, EtcdFiles, MemberCredentials};

use super::MemberError;
use super::command::{initial_cluster, listen, members, own_member, peer_url};
use super::member::Member;
use crate::ArbiterError;

const TIME_FOR_A_CALL: Duration = Duration::from_secs(2);
const BETWEEN_LOOKS: Duration = Duration::from_millis(20);
const COMPLAIN_EVERY: Duration = Duration::from_secs(5);
const MOST_CALLERS: usize = 64;
/// The line that each of two empty members sends, with its number. To a real etcd it is a malformed request.
const EMPTY: &[u8; 5] = b"empty";

/// Whether etcd would find no log in `folder`.
pub fn is_empty(folder: &Path) -> bool {
    let mut files = fs::read_dir(folder.join("member/wal")).into_iter().flatten().flatten();
    !files.any(|file| file.path().extension().is_some_and(|it| it == "wal"))
}

/// Waits until the empty member with this number may start. Returns the flags that tell etcd what it joins.
pub fn wait_to_start(cluster: &Cluster, index: usize) -> Result<Vec<String>, ArbiterError> {
    let (own, _) = own_member(cluster, index)?;
    let meeting = Arc::new(Meeting::new(cluster, index)?);
    let (listener, credentials) =
        (listen(&meeting.peers[index])?, MemberCredentials::for_members(&meeting.files)?);
    listener.set_nonblocking(true).map_err(|error| ArbiterError::Listen(own.url.address().clone(), error))?;
    for (other, member) in members(cluster).iter().cloned().enumerate().filter(|&(other, _)| other != index) {
        let meeting = Arc::clone(&meeting);
        thread::spawn(move || meeting.keep_calling(other, &member));
    }
    let mut complained_at = Instant::now();
    loop {
        meeting.take_callers(&listener, &credentials);
        if meeting.has_met_all() {
            return Ok(vec!["--initial-cluster-state=new".into()]);
        }
        if let Some(listed) = meeting.joins.get().filter(|_| !meeting.has_met_all()) {
            let listed = listed.iter().map(|&index| &members(cluster)[index]);
            return Ok(vec!["--initial-cluster-state=existing".into(), initial_cluster(listed)?]);
        }
        if complained_at.elapsed() >= COMPLAIN_EVERY {
            complained_at = Instant::now();
            tracing::warn!(
                "{} is empty, so this member waits until most of the others serve, or until all of them are empty too; \
                 if most members have lost their folders, empty the others' as well",
                own.data_dir.display()
            );
        }
        thread::sleep(BETWEEN_LOOKS);
    }
}

/// Waits until the others, who must serve without it, have given the member with this number a new place.
pub fn rejoin(cluster: &Cluster, index: usize) -> Result<(), ArbiterError> {
    tracing::warn!("this member's folder is too old for etcd, so it asks the other members for a new place");
    let meeting = Meeting::new(cluster, index)?;
    let others = members(cluster).iter().enumerate().filter(|&(other, _)| other != index);
    let others: Vec<_> = others.map(|(_, member)| Member::new(&member.url, &meeting.files)).collect();
    while !others.iter().any(|other| meeting.rejoin(other).unwrap_or(false)) {
        thread::sleep(BETWEEN_LOOKS * 5);
    }
    Ok(())
}

struct Meeting {
    index: usize,
    files: EtcdFiles,
    /// Each member's URL for its peers.
    peers: Vec<EtcdUrl>,
    /// The members that are known to be empty, and that know it of this one.
    met: Mutex<BTreeSet<usize>>,
    /// The members of the etcd that has made a place for this one. Others that are rejoining too may be missing.
    joins: OnceLock<Vec<usize>>,
}

impl Meeting {
    fn new(cluster: &Cluster, index: usize) -> Result<Self, ArbiterError> {
        let (_, files) = own_member(cluster, index)?;
        let peers = members(cluster).iter().map(peer_url).collect::<Result<_, _>>()?;
        Ok(Self { index, files, peers, met: Mutex::new([index].into()), joins: OnceLock::new() })
    }

    /// Returns once all members have been met, or the etcd of the `other` has made a place for this one.
    fn keep_calling(&self, other: usize, member: &EtcdMember) {
        let member = Member::new(&member.url, &self.files);
        while !self.has_met_all() && !self.rejoin(&member).unwrap_or(false) {
            if other < self.index && !self.met().contains(&other) {
                _ = self.call(other);
            }
            thread::sleep(BETWEEN_LOOKS * 5);
        }
    }

    fn call(&self, other: usize) -> Result<(), MemberError> {
        let address = self.peers[other].address();
        let socket = TimedStream::connect(address.resolve()?, Instant::now() + TIME_FOR_A_CALL)?;
        let credentials = EtcdCredentials::load(&self.files)?;
        self.exchange(&mut credentials.secure(address.host(), socket).map_err(NetError::from)?)
    }

    fn take_callers(self: &Arc<Self>, listener: &TcpListener, credentials: &MemberCredentials) {
        while Arc::strong_count(self) < MOST_CALLERS
            && let Ok((socket, _)) = listener.accept()
        {
            let (meeting, credentials) = (Arc::clone(self), credentials.clone());
            thread::spawn(move || _ = meeting.answer(socket, &credentials));
        }
    }

    fn answer(&self, socket: TcpStream, credentials: &MemberCredentials) -> Result<(), MemberError> {
        let socket = TimedStream::new(socket, Instant::now() + TIME_FOR_A_CALL)?;
        self.exchange(&mut credentials.accept(&[], socket).map_err(NetError::from)?)
    }

    fn exchange(&self, stream: &mut (impl Read + Write)) -> Result<(), MemberError> {
        let line = |index: usize| [&EMPTY[..], format!(" {index:03}\n").as_bytes()].concat();
        let mut theirs = line(self.index);
        stream.write_all(&theirs)?;
        stream.flush()?;
        stream.read_exact(&mut theirs)?;
        self.met().extend((0..self.peers.len()).find(|&index| line(index) == theirs));
        Ok(())
    }

    /// Takes one step toward a place in the etcd of `member`. Returns whether it has one that has never been used.
    fn rejoin(&self, member: &Member) -> Result<bool, MemberError> {
        let ask = |what: &str, body: Value| {
            member.post(
                &format!("/v3/cluster/member/{what}"),
                &body.to_string(),
                Instant::now() + TIME_FOR_A_CALL,
            )
        };
        let listed = ask("list", json!({}))?.body;
        let find = |url: &EtcdUrl| {
            listed["members"].as_array()?.iter().find(|it| it["peerURLs"][0] == url.to_string())
        };
        let (own, all) = (&self.peers[self.index], self.peers.len());
        let present: Vec<_> = (0..all).filter(|&index| find(&self.peers[index]).is_some()).collect();
        let others = present.iter().filter(|&&index| index != self.index).count();
        // One that lacks so many was restored on its own, and must not be helped to a majority. A few may be rejoining as well,
        // and etcd adds nobody until each of those has been removed.
        if others + 1 < all && 2 * others <= all {
            return Ok(false);
        }
        match find(own) {
            Some(place) if place.get("clientURLs").is_none() => {
                _ = self.joins.set(present);
                return Ok(true);
            }
            Some(place) => ask("remove", json!({ "ID": place["ID"] }))?,
            // Members take turns, since etcd does not start if another was added after it had read the list.
            None if (0..self.index).any(|earlier| !present.contains(&earlier)) => return Ok(false),
            None => ask("add", json!({ "peerURLs": [own.to_string()] }))?,
        };
        Ok(false)
    }

    fn has_met_all(&self) -> bool {
        self.met().len() == self.peers.len()
    }

    fn met(&self) -> MutexGuard<'_, BTreeSet<usize>> {
        self.met.lock().expect("nothing panics while it holds the members")
    }
}
