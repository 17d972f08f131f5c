//! Unauthenticated callers, thieves and eavesdroppers, and changing certificates and keys under load.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use client::{AccountId, Client, Outcome, Reply};
use net::{Connection, NetError};
use server::admin::{self, DatagramStats};
use tls::{Credentials, DEFAULT_LIFETIME};
use types::{ArbiterRequest, ClusterId, Configuration, NodeId};

use crate::chaos::setup::{Because, grid};
use crate::rig::Harness;

/// One of the load's accounts, so that the check of its history would find any change.
const ACCOUNT: AccountId = AccountId(1);
/// What a caller sees whose handshake was sound, and whose name was not.
const HUNG_UP: &str = "peer closed connection";
const CROWD: usize = 5_000;
const PROCESSES: [&str; 3] = ["arbiter", "r0s0", "r1s0"];

scenarios! {
    /// A caller with no certificate is turned away at every port.
    no_certificate(harness: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        let before = harness.calm()?;
        harness.expect_turned_away(None, "CertificateRequired")?;
        harness.expect_undisturbed(before)
    }

    /// So is one from another authority with the right names, and one from ours for another cluster.
    another_clusters_certificate(harness: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        let impostors = harness.certify_impostors()?;
        expect_all_turned_away(harness, &impostors, "UnknownCA")?;
        let other = ClusterId(!harness.cluster().id.0);
        let neighbours = harness.certify_intruders(other, SystemTime::now() + DEFAULT_LIFETIME)?;
        expect_all_turned_away(harness, &neighbours, HUNG_UP)
    }

    /// So is one whose certificate has expired.
    expired_certificate(harness: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        let expired = harness.certify_intruders(harness.cluster().id, SystemTime::now() - Duration::from_secs(60))?;
        expect_all_turned_away(harness, &expired, "CertificateExpired")
    }

    /// A revoked certificate loses the sessions that it has, and gets no new ones. Nothing is restarted.
    revoked_certificate(harness: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        let before = harness.calm()?;
        let stolen = harness.certify_intruders(harness.cluster().id, SystemTime::now() + DEFAULT_LIFETIME)?;
        let thief = harness.connect(credentials(harness, "other-issuer")?)?;
        harness.wait("the thief is served", |_| Ok(is_served(&thief)))?;
        change_certificates(harness, &["revoke", "other-issuer", "other-operator", "other-node"])?;
        harness.wait("the thief is cut off", |_| Ok(!is_served(&thief)))?;
        let credit = thief.credit(ACCOUNT, thief.new_id(), 1).wait();
        ensure!(!matches!(credit, Reply::Decided(_)), "the thief's credit got {credit:?}");
        expect_all_turned_away(harness, &stolen, "CertificateRevoked")?;
        harness.expect_undisturbed(before)
    }

    /// A revoked node is heard no more and is left out. With a new certificate it comes back by itself.
    revoked_node(harness: grid(2, 1).relaxed(Because::EvictionIsTheEvidence)) {
        change_certificates(harness, &["revoke", "r1s0"])?;
        harness.wait_until_left_out("r1s0")?;
        harness.expect_service()?;
        change_certificates(harness, &["renew", "r1s0"])?;
        harness.wait_until_all_serve()?;
        harness.prove_alone("r1s0")
    }

    /// Each role is refused whatever belongs to another.
    wrong_role(harness: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        let before = harness.calm()?;
        harness.operate(&["certificate", "issue", "till-7"])?;
        expect_only_payments(harness, "till-7")?;
        for name in ["operator", "r1s0", "arbiter"] {
            let refusal = harness.connect(credentials(harness, name)?).err().map(|error| error.to_string());
            ensure!(refusal.is_some_and(|it| it.contains("may not send requests")), "{name} reached a router");
        }
        ["till-7", "issuer", "r1s0", "arbiter"].iter().try_for_each(|name| expect_no_operator(harness, name))?;
        ["till-7", "issuer", "operator", "arbiter"].iter().try_for_each(|name| expect_no_node(harness, name))?;
        // The voters' own key may propose any record, as they finish the rounds that others leave.
        ["till-7", "issuer", "r1s0"].iter().try_for_each(|name| expect_no_rebuild(harness, name))?;
        ["till-7", "issuer", "operator"].iter().try_for_each(|name| expect_no_swap(harness, name))?;
        harness.expect_undisturbed(before)
    }

    /// No altered, forged, replayed or reflected frame reaches the protocol, even after a restart.
    tampered_frames(harness: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        harness.kill("r0s0");
        harness.wait_until_left_out("r0s0")?;
        let start = datagrams(harness, "r1s0")?;
        let wiretap = harness.start_tapped("r0s0", "r1s0")?;
        harness.wait_until_all_serve()?;
        harness.expect_service()?;
        let before = harness.calm()?;
        let first = wiretap.findings().passed_on;
        harness.wait("a thousand of each are dropped", |harness| {
            let (receiver, sender) = (datagrams(harness, "r1s0")?, datagrams(harness, "r0s0")?);
            Ok(receiver.forged.min(receiver.replayed).min(sender.from_strangers) >= first + 1_000)
        })?;
        harness.expect_undisturbed(before)?;
        let (end, sent) = (datagrams(harness, "r1s0")?, wiretap.findings().passed_on);
        ensure!(end.received - start.received <= sent && end.malformed == 0, "of {sent} datagrams came {end:?}");
        ensure!(!wiretap.findings().saw_plaintext, "a frame could be read");

        harness.kill("r1s0");
        harness.start("r1s0")?;
        harness.wait_until_all_serve()?;
        let (before, start) = (harness.calm()?, datagrams(harness, "r1s0")?);
        wiretap.replay_the_oldest()?;
        harness.wait("the old frames are dropped", |harness| {
            Ok(datagrams(harness, "r1s0")?.from_strangers >= start.from_strangers + 100)
        })?;
        harness.expect_undisturbed(before)?;
        // The wiretap ends with the scenario, so the node must come back with the true cluster file.
        harness.kill("r0s0");
        Ok(())
    }

    /// 5,000 idle connections at a port keep out no gateway, operator, joiner or failover.
    idle_connections(harness: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        let (before, node) = (harness.calm()?, harness.cluster().node(NodeId(0)).clone());
        let crowd = harness.crowd(&node.gateways, CROWD)?;
        let gateway = harness.connect(credentials(harness, "gateway")?)?;
        harness.wait("r0s0 serves a new gateway", |_| {
            Ok(matches!(gateway.balance(ACCOUNT).wait(), Reply::Decided(it) if it.node == NodeId(0)))
        })?;
        drop(crowd);
        let crowd = harness.crowd(&node.admin, CROWD)?;
        harness.expect_undisturbed(before)?;
        drop(crowd);
        let crowd = harness.crowd(&harness.cluster().voters[0].address.clone(), CROWD)?;
        harness.wipe("r1s0")?;
        harness.expect_service()?;
        drop(crowd);
        let _crowd = harness.crowd(&node.transfer, CROWD)?;
        harness.start("r1s0")?;
        harness.wait_until_all_serve()
    }

    /// Every certificate and the authority itself are replaced, and nothing is refused, lost or restarted.
    replace_the_authority(harness: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        let before = harness.calm()?;
        let old = [harness.cluster().certificates.folder.holder("old")];
        fs::copy(harness.cluster().certificates.folder.holder("issuer"), &old[0])?;
        change_certificates(harness, &["add-authority"])?;
        harness.expect_service()?;
        let keys = datagrams(harness, "r0s0")?.keys;
        change_certificates(harness, &["renew", "--all"])?;
        harness.wait("both nodes have asked for new keys", |harness| Ok(datagrams(harness, "r0s0")?.keys >= keys + 2))?;
        change_certificates(harness, &["retire-authority"])?;
        expect_all_turned_away(harness, &old, "UnknownCA")?;
        harness.expect_undisturbed(before)?;
        harness.prove_alone("r1s0")
    }

    /// Keys that wear out at once are replaced many times a second, and no frame is lost to it.
    worn_frame_keys(harness: grid(2, 1).relaxed(Because::NothingMayBeDisturbed).set("frame_key_bytes", "1 KiB")) {
        let before = harness.calm()?;
        let dropped = |it: DatagramStats| (it.unsent, it.from_strangers, it.forged, it.replayed);
        let start = datagrams(harness, "r0s0")?;
        harness.wait("keys have changed 50 times", |harness| Ok(datagrams(harness, "r0s0")?.keys >= start.keys + 50))?;
        let end = datagrams(harness, "r0s0")?;
        ensure!(dropped(end) == dropped(start), "frames were lost: {start:?} became {end:?}");
        harness.expect_undisturbed(before)
    }
}

fn credentials(harness: &Harness, name: &str) -> Result<Credentials> {
    let folder = &harness.cluster().certificates.folder;
    Ok(Credentials::load(folder, &folder.holder(name))?)
}

fn datagrams(harness: &mut Harness, name: &str) -> Result<DatagramStats> {
    Ok(harness.report(name)?.datagrams)
}

fn is_served(client: &Client) -> bool {
    matches!(client.balance(ACCOUNT).wait(), Reply::Decided(_))
}

fn expect_all_turned_away(harness: &mut Harness, holders: &[PathBuf], alert: &str) -> Result<()> {
    let before = harness.calm()?;
    holders.iter().try_for_each(|holder| harness.expect_turned_away(Some(holder), alert))?;
    harness.expect_undisturbed(before)
}

/// Runs `clockwork certificate`, and waits until the processes whose files it changed have taken them up.
fn change_certificates(harness: &mut Harness, words: &[&str]) -> Result<()> {
    const RELOADED: &str = "has taken up changed certificate files";
    let folder = harness.cluster().certificates.folder.clone();
    let files =
        |name| [folder.holder(name), folder.authorities(), folder.revoked()].map(|it| fs::read(it).ok());
    let before = PROCESSES.map(|name| (name, files(name), harness.count_in_log(name, RELOADED)));
    harness.operate(&[&["certificate"], words].concat())?;
    for (name, _, count) in before.into_iter().filter(|(name, old, _)| files(name) != *old) {
        harness.wait(&format!("{name} {RELOADED}"), |harness| {
            Ok(harness.count_in_log(name, RELOADED) > count)
        })?;
    }
    Ok(())
}

/// The holder is served, but may not open, credit or touch a profile.
fn expect_only_payments(harness: &mut Harness, name: &str) -> Result<()> {
    let client = harness.connect(credentials(harness, name)?)?.with_timeout(Duration::from_secs(60));
    ensure!(is_served(&client), "{name} cannot read a balance");
    for pending in [
        client.credit(ACCOUNT, client.new_id(), 1),
        client.open(AccountId(u64::MAX), client.new_id(), 1, 0, &[]),
        client.write_profile(ACCOUNT, client.new_id(), &[0; 64]),
        client.read_profile(ACCOUNT),
    ] {
        let reply = pending.wait();
        ensure!(reply == Reply::Refused(Outcome::FORBIDDEN), "{name} got {reply:?}");
    }
    Ok(())
}

/// The holder cannot inject a fault.
fn expect_no_operator(harness: &mut Harness, name: &str) -> Result<()> {
    let cluster =
        harness.cluster().clone().speaking_as(Some(harness.cluster().certificates.folder.holder(name)));
    harness.wait(&format!("{name} is refused a fault"), |_| {
        let outcome = admin::set_disk_fault(&cluster, NodeId(0), storage::DiskFault::FailSync);
        ensure!(outcome.is_err(), "{name} injected a fault");
        Ok(matches!(outcome, Err(admin::AdminError::Unreachable { cause: NetError::WrongRole(_), .. })))
    })
}

fn expect_no_rebuild(harness: &mut Harness, name: &str) -> Result<()> {
    let stored = configuration(harness)?;
    let forged = Configuration { epoch: stored.epoch.next(), ..stored };
    let created = arbiter::connect(harness.cluster(), credentials(harness, name)?).rebuild(&[forged]);
    ensure!(created.is_err(), "the arbiter took a configuration from {name}");
    Ok(())
}

/// The holder cannot call a node for keys or state.
fn expect_no_node(harness: &mut Harness, name: &str) -> Result<()> {
    let (cluster, holder) = (harness.cluster().clone(), credentials(harness, name)?);
    let (address, server) = (cluster.node(NodeId(0)).transfer.resolve()?, cluster.identity_of(NodeId(0)));
    let dialled = Connection::dial(address, &server, server::PEER_TERMS, &holder);
    ensure!(matches!(dialled, Err(NetError::WrongRole(_))), "{name} called a node: {dialled:?}");
    Ok(())
}

fn expect_no_swap(harness: &mut Harness, name: &str) -> Result<()> {
    let stored = configuration(harness)?;
    let next = Configuration { epoch: stored.epoch.next(), lineage: stored.next_lineage(), ..stored.clone() };
    ensure!(next.succeeds(&stored), "a swap that could not win is only a read");
    let swap = ArbiterRequest::Swap(next);
    let reply = arbiter::connect(harness.cluster(), credentials(harness, name)?).ask(&swap);
    ensure!(reply.is_err() && configuration(harness)? == stored, "{name} swapped the configuration");
    Ok(())
}

fn configuration(harness: &mut Harness) -> Result<Configuration> {
    harness.wait_for("the arbiter shows its configuration", |harness| Ok(harness.configuration()))
}
