//! How to run a member of an etcd that serves one cluster alone.

use std::ffi::OsString;
use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::process::Command;
use std::time::{Duration, Instant};
use std::{env, thread};

use config::{Address, Cluster, EtcdMember, EtcdUrl};
use tls::{EtcdFiles, MemberCredentials};

use super::empty_folder::{is_empty, wait_to_start};
use crate::ArbiterError;

/// A replica and etcd's leader may fail together, and then payments wait for the election. It ends 50 to 100 ms
/// after the last heartbeat, by when the nodes have only just missed the replica. With a pre-vote, a member that
/// was paused or cut off does not depose a healthy leader when it returns.
const TIMING: [&str; 3] = ["--heartbeat-interval=10", "--election-timeout=50", "--pre-vote"];

/// Only the newest configuration matters, and by default etcd keeps every one until its disk is full.
const HOUSEKEEPING: [&str; 3] = ["--auto-compaction-retention=1h", "--logger=zap", "--log-level=warn"];

/// The guard of a member that has just been killed may hold its port for a moment.
const TIME_TO_FREE_A_PORT: Duration = Duration::from_secs(2);

/// All that is needed to run one member.
pub struct MemberStart {
    /// etcd itself.
    pub etcd: Command,
    /// The member's port, for its [`Guard`](super::Guard), and where etcd listens instead.
    pub guarded: Option<(TcpListener, SocketAddr)>,
}

impl MemberStart {
    /// For the member that has this place in the cluster file's list. If its folder is empty, this waits until it may start.
    /// `flags` are the operator's, who thereby takes over what they decide.
    pub fn prepare(cluster: &Cluster, index: usize, flags: &[OsString]) -> Result<Self, ArbiterError> {
        let (member, files) = own_member(cluster, index)?;
        let is_set = |name: &str| {
            flags.iter().any(|flag| flag.to_string_lossy().trim_start_matches('-').starts_with(name))
        };
        let mut etcd = command(cluster, member, &files)?;
        let guard = (cluster.own_etcd().is_some() && !is_set("listen-client-urls")).then_some(&member.url);
        // The guard would end on files that it cannot read, and leave etcd running out of reach.
        guard.map(|_| MemberCredentials::for_holders(&files, &cluster.certificates.folder)).transpose()?;
        if is_empty(&member.data_dir) && !["initial-cluster", "data-dir", "wal-dir"].into_iter().any(is_set) {
            etcd.arg(format!("--initial-cluster-state={}", wait_to_start(cluster, index)?));
        }
        let guarded =
            guard.map(|url| Ok::<_, ArbiterError>((listen(url)?, inner_address(url, index)?))).transpose()?;
        etcd.args(guarded.iter().map(|(_, inner)| format!("--listen-client-urls=https://{inner}")))
            .args(flags);
        Ok(Self { etcd, guarded })
    }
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
    let members = cluster.arbiter.etcd().map_or(&[][..], |etcd| &etcd.members);
    let EtcdMember { name, url, data_dir } = member;
    let peers = members.iter().map(|member| Ok(format!("{}={}", member.name, peer_url(member)?)));
    let peers = peers.collect::<Result<Vec<_>, ArbiterError>>()?;

    let mut etcd = Command::new(env::var_os(config::ETCD_VARIABLE).unwrap_or_else(|| "etcd".into()));
    etcd.args(TIMING).args(HOUSEKEEPING).args(["--name", name, "--data-dir"]).arg(data_dir);
    etcd.arg(format!("--initial-cluster={}", peers.join(",")));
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

pub(super) fn peer_url(member: &EtcdMember) -> Result<EtcdUrl, ArbiterError> {
    let clients = member.url.address();
    Ok(EtcdUrl::secure(Address::new(clients.host(), clients.port().wrapping_add(1))?))
}
