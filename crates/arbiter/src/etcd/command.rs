//! How to run a member of an etcd that serves one cluster alone.

use std::env;
use std::process::Command;

use config::{Address, Cluster, EtcdMember, EtcdUrl};
use tls::EtcdFiles;

use crate::ArbiterError;

/// A replica and etcd's leader may fail together, and then payments wait for the election. It ends 50 to 100 ms
/// after the last heartbeat, by when the nodes have only just missed the replica. With a pre-vote, a member that
/// was paused or cut off does not depose a healthy leader when it returns.
const TIMING: [&str; 3] = ["--heartbeat-interval=10", "--election-timeout=50", "--pre-vote"];

/// Only the newest configuration matters, and by default etcd keeps every one until its disk is full.
const HOUSEKEEPING: [&str; 3] = ["--auto-compaction-retention=1h", "--logger=zap", "--log-level=warn"];

/// The command that runs the member of the cluster's etcd that has this place in its list. Members talk to each
/// other on the port after the one in their URL.
pub fn member_command(cluster: &Cluster, index: usize) -> Result<Command, ArbiterError> {
    let members = cluster.arbiter.etcd().map_or(&[][..], |etcd| &etcd.members);
    let member = members.get(index).filter(|member| member.url.is_secure());
    let member @ EtcdMember { name, url, data_dir } = member.ok_or(ArbiterError::NoSuchMember(index))?;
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
    let EtcdFiles { authorities, certificate, key } =
        cluster.certificates.folder.etcd_member(url.address().host());
    for side in ["", "peer-"] {
        etcd.arg(format!("--{side}client-cert-auth"))
            .arg(format!("--{side}trusted-ca-file"))
            .arg(&authorities);
        etcd.arg(format!("--{side}cert-file")).arg(&certificate).arg(format!("--{side}key-file")).arg(&key);
    }
    Ok(etcd)
}

fn peer_url(member: &EtcdMember) -> Result<EtcdUrl, ArbiterError> {
    let clients = member.url.address();
    Ok(EtcdUrl::secure(Address::new(clients.host(), clients.port().wrapping_add(1))?))
}
