//! How to run a member of an etcd that serves one cluster alone.

use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::process::Command;
use std::time::{Duration, Instant};
use std::{env, thread};

use config::{Address, Cluster, EtcdMember, EtcdUrl};
use tls::{EtcdFiles, MemberCredentials};

use super::empty_folder::{is_empty, rejoin, wait_to_start};
use super::member::Member;
use super::old_folder;
use crate::ArbiterError;

/// A replica and etcd's leader may fail together, and then payments wait for the election. It ends 50 to 100 ms
/// after the last heartbeat, by when the nodes have only just missed the replica. With a pre-vote, a member that
/// was paused or cut off does not depose a healthy leader when it returns.
const TIMING: [&str; 3] = ["--heartbeat-interval=10", "--election-timeout=50", "--pre-vote"];

/// Only the newest configuration matters, and by default etcd keeps every one until its disk is full.
const HOUSEKEEPING: [&str; 3] = ["--auto-compaction-retention=1h", "--logger=zap", "--log-level=warn"];

/// The guard of a member that has just been killed may hold its port for a moment.
const TIME_TO_FREE_A_PORT: Duration = Duration::from_secs(2);

/// A trial is mostly over sooner. Until then the member has no guard, so that no caller relies on a process that is about to end.
const UNGUARDED_TRIAL: Duration = Duration::from_secs(2);

/// All that is needed to run one member.
pub struct MemberStart<'a> {
    cluster: &'a Cluster,
    index: usize,
    flags: &'a [OsString],
}

impl<'a> MemberStart<'a> {
    /// For the member that has this place in the cluster file's list. `flags` are the operator's, who thereby takes over what they decide.
    pub fn new(cluster: &'a Cluster, index: usize, flags: &'a [OsString]) -> Self {
        Self { cluster, index, flags }
    }

    /// Returns etcd's command once the member may start, which may take long if its folder is empty or old.
    ///
    /// `as_child` gives the same command for a process that ends with this one. `start_guard` is given the member's port, for its
    /// [`Guard`](super::Guard), and where etcd listens instead.
    pub fn prepare(
        &self,
        as_child: impl FnOnce(&Command) -> io::Result<Command>,
        start_guard: impl FnOnce(TcpListener, SocketAddr) -> io::Result<()>,
    ) -> Result<Command, ArbiterError> {
        let (member, files) = own_member(self.cluster, self.index)?;
        let is_guarded = self.cluster.own_etcd().is_some() && !self.sets("listen-client-urls");
        if is_guarded {
            // The guard would end on files that it cannot read, and leave etcd running out of reach.
            MemberCredentials::for_holders(&files, &self.cluster.certificates.folder)?;
        }
        let inner = inner_address(&member.url, self.index)?;
        let mut start_guard = Some(start_guard).filter(|_| is_guarded);
        let mut guard = || match start_guard.take() {
            Some(start) => {
                start(listen(&member.url)?, inner).map_err(|it| ArbiterError::Start("its guard", it))
            }
            None => Ok(()),
        };
        let mut etcd = command(self.cluster, member, &files)?;
        if !["initial-cluster", "data-dir", "wal-dir"].into_iter().any(|name| self.sets(name)) {
            self.replace_old_folder(inner, as_child, &mut guard)?;
            if is_empty(&member.data_dir) {
                etcd.args(wait_to_start(self.cluster, self.index)?);
            }
        }
        guard()?;
        etcd.args(is_guarded.then(|| listening_at(inner))).args(self.flags);
        Ok(etcd)
    }

    fn sets(&self, name: &str) -> bool {
        self.flags.iter().any(|flag| flag.to_string_lossy().trim_start_matches('-').starts_with(name))
    }

    /// Empties a folder that etcd finds [too old](old_folder), once the others have made a new place for the member.
    fn replace_old_folder(
        &self,
        inner: SocketAddr,
        as_child: impl FnOnce(&Command) -> io::Result<Command>,
        mut guard: impl FnMut() -> Result<(), ArbiterError>,
    ) -> Result<(), ArbiterError> {
        let (member, files) = own_member(self.cluster, self.index)?;
        let others: Vec<_> = members(self.cluster).iter().filter(|it| it.url != member.url).collect();
        let is_forced = self.sets("force-new-cluster");
        if is_empty(&member.data_dir) || is_forced || !old_folder::may_have_leader(&others) {
            return Ok(());
        }
        let (mut etcd, began, mut guarded) = (command(self.cluster, member, &files)?, Instant::now(), Ok(()));
        etcd.args(self.flags).arg(listening_at(inner));
        let guard_a_long_trial = || {
            if began.elapsed() >= UNGUARDED_TRIAL && guarded.is_ok() {
                guarded = guard();
            }
        };
        let on_trial = Member::at(inner, &member.url, &files);
        let is_too_old = as_child(&etcd)
            .and_then(|mut etcd| old_folder::is_too_old(&mut etcd, &on_trial, guard_a_long_trial))
            .map_err(|error| ArbiterError::Start("a trial", error))?;
        guarded?;
        if is_too_old {
            rejoin(self.cluster, self.index)?;
            old_folder::set_aside(&member.data_dir)
                .map_err(|it| ArbiterError::Disk(member.data_dir.clone(), it))?;
        }
        Ok(())
    }
}

fn listening_at(inner: SocketAddr) -> String {
    format!("--listen-client-urls=https://{inner}")
}

pub(super) fn members(cluster: &Cluster) -> &[EtcdMember] {
    cluster.arbiter.etcd().map_or(&[], |etcd| &etcd.members)
}

/// The member that has this place in the list, and its files.
pub(super) fn own_member(cluster: &Cluster, index: usize) -> Result<(&EtcdMember, EtcdFiles), ArbiterError> {
    let member = cluster.arbiter.etcd().and_then(|etcd| etcd.members.get(index));
    let member = member.filter(|member| member.url.is_secure()).ok_or(ArbiterError::NoSuchMember(index))?;
    Ok((member, cluster.certificates.folder.etcd_member(member.url.address().host())))
}

pub(super) fn listen(url: &EtcdUrl) -> Result<TcpListener, ArbiterError> {
    let deadline = Instant::now() + TIME_TO_FREE_A_PORT;
    loop {
        match url.address().listen_on().and_then(TcpListener::bind) {
            Err(error) if error.kind() == ErrorKind::AddrInUse && Instant::now() < deadline => {
                thread::sleep(Duration::from_millis(10))
            }
            bound => return bound.map_err(|error| ArbiterError::Listen(url.address().clone(), error)),
        }
    }
}

/// A free port on an address of loopback that no outgoing connection uses, so that it is still free when etcd opens it.
fn inner_address(url: &EtcdUrl, index: usize) -> Result<SocketAddr, ArbiterError> {
    let [high, low] = url.address().port().to_be_bytes();
    let free = TcpListener::bind((Ipv4Addr::new(127, 128 | index as u8, high, low), 0));
    free.and_then(|free| free.local_addr())
        .map_err(|error| ArbiterError::Listen(url.address().clone(), error))
}

/// Members talk to each other on the port after the one in their URL.
fn command(cluster: &Cluster, member: &EtcdMember, files: &EtcdFiles) -> Result<Command, ArbiterError> {
    let EtcdMember { name, url, data_dir } = member;
    let mut etcd = Command::new(env::var_os(config::ETCD_VARIABLE).unwrap_or_else(|| "etcd".into()));
    etcd.args(TIMING).args(HOUSEKEEPING).args(["--name", name, "--data-dir"]).arg(data_dir);
    etcd.arg(initial_cluster(members(cluster))?);
    etcd.arg(format!("--initial-cluster-token=clockwork-{}", cluster.id));
    let sides = [("client", "advertise", url), ("peer", "initial-advertise", &peer_url(member)?)];
    for (side, advertise, url) in sides {
        let listen = url.address().listen_on();
        let listen = listen.map_err(|error| ArbiterError::Listen(url.address().clone(), error))?;
        etcd.args([
            format!("--listen-{side}-urls=https://{listen}"),
            format!("--{advertise}-{side}-urls={url}"),
        ]);
    }
    let EtcdFiles { authorities, certificate, key } = files;
    for side in ["", "peer-"] {
        etcd.arg(format!("--{side}client-cert-auth"))
            .arg(format!("--{side}trusted-ca-file"))
            .arg(authorities);
        etcd.arg(format!("--{side}cert-file")).arg(certificate).arg(format!("--{side}key-file")).arg(key);
    }
    Ok(etcd)
}

pub(super) fn initial_cluster<'a>(
    members: impl IntoIterator<Item = &'a EtcdMember>,
) -> Result<String, ArbiterError> {
    let peers = members.into_iter().map(|member| Ok(format!("{}={}", member.name, peer_url(member)?)));
    Ok(format!("--initial-cluster={}", peers.collect::<Result<Vec<_>, ArbiterError>>()?.join(",")))
}

pub(super) fn peer_url(member: &EtcdMember) -> Result<EtcdUrl, ArbiterError> {
    let clients = member.url.address();
    Ok(EtcdUrl::secure(Address::new(clients.host(), clients.port().wrapping_add(1))?))
}
