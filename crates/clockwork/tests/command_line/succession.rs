//! Which of the old cluster's certificates count in a restored one.

use std::path::Path;

use client::Role;
use config::Cluster;
use harness::rig::Harness;
use net::Link;
use server::{PEER_TERMS, PeerCall, PeerReply};
use tls::Credentials;

use crate::archive::SIZES;
use crate::support::{CommandLine, R0S0, clockwork, eventually};

/// Whether `cluster` decides a read from the holder of this file.
fn serves(cluster: &Harness, holder: &Path) -> bool {
    cluster.run(&format!("balance --account 1 --identity {}", holder.display())).code == Some(0)
}

#[test]
fn gateways_and_issuers_keep_their_certificates_only_if_the_old_cluster_is_gone() {
    let mut old = Harness::serving();
    for name in ["till", "stolen"] {
        old.run(&format!("certificate issue {name} --role gateway")).exits(0);
    }
    old.run("certificate revoke stolen").exits(0);
    old.run("backup --to saved").exits(0);
    let restore = |name| format!("restore --from saved --dir {name} {SIZES}");
    let replace = format!("{} --old-cluster-is-gone cluster.toml", restore("heir"));
    old.run(&replace).fails_with("the old cluster is not gone");
    old.run(&restore("drill")).exits(0);
    old.kill_everything();
    old.run(&replace.replace("gone cluster.toml", "gone drill/cluster.toml"))
        .fails_with("the backup is of cluster");
    old.run(&replace).exits(0);

    let holder = |name| old.cluster().certificates.folder.holder(name);
    assert!(!serves(&Harness::restored(&old.path().join("drill")), &holder("till")));
    let mut heir = Harness::restored(&old.path().join("heir"));
    for name in ["till", "issuer"] {
        eventually("an answer", || serves(&heir, &holder(name)).then_some(()));
    }
    assert!(!serves(&heir, &holder("stolen")));

    // An old node has the right role, and an authority that is trusted.
    let call_as = |cluster: &Cluster, holder: &Path| {
        let credentials = Credentials::load(&cluster.certificates.folder, holder).unwrap();
        let mut link = Link::new(
            cluster.node(R0S0).transfer.clone(),
            cluster.identity_of(R0S0),
            PEER_TERMS,
            credentials,
        );
        let call = PeerCall::BackupRead(types::ShardId(0), protocol::BackupReadRequest::HashKey);
        link.connect().map(|()| link.call::<PeerReply>(&call).is_ok()).ok()
    };
    let own = heir.cluster().certificates.folder.holder(Role::Backup.name());
    eventually("a reply", || (call_as(heir.cluster(), &own) == Some(true)).then_some(()));
    for name in ["r1s0", "backup"] {
        assert_eq!(call_as(heir.cluster(), &holder(name)), None, "{name}");
    }

    // They last through a second disaster, and are revoked like any other.
    heir.run("backup --to saved").exits(0);
    heir.kill_everything();
    heir.run(&restore("next")).exits(0);
    for _ in 0..2 {
        let inherit = "restore --from ../saved --old-cluster-is-gone ../cluster.toml";
        clockwork(&heir.path().join("next"), inherit).exits(0).says("keep their certificates");
    }
    let mut next = Harness::restored(&heir.path().join("next"));
    eventually("an answer", || serves(&next, &holder("till")).then_some(()));
    assert!(!serves(&next, &holder("stolen")));
    next.run("certificate revoke till").exits(0);
    eventually("the revocation", || (!serves(&next, &holder("till"))).then_some(()));
    eventually("an answer", || serves(&next, &holder("issuer")).then_some(()));

    // Going back to the first backup takes the revocations of the cluster that served last.
    next.kill_everything();
    let again = format!("{} --old-cluster-is-gone", restore("again"));
    for earlier in ["cluster.toml", "heir/cluster.toml"] {
        old.run(&format!("{again} {earlier}")).fails_with("has taken that cluster's place since");
    }
    old.run(&format!("{again} heir/next/cluster.toml")).exits(0);
    let again = Harness::restored(&old.path().join("again"));
    eventually("an answer", || serves(&again, &holder("issuer")).then_some(()));
    assert!(!serves(&again, &holder("till")) && !serves(&again, &holder("stolen")));
}
