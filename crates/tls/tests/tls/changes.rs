//! What the authority writes, and how running processes take it up.

use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, SystemTime};
use std::{fs, thread};

use clockwork_tls::fixture::{CLUSTER, Fixture, GRID, pair};
use clockwork_tls::{Authority, Credentials, DEFAULT_LIFETIME, Folder, SessionError, TrustError};

use crate::objection;

fn renew(fixture: &Fixture, name: &str, lifetime: Duration) {
    let mut authority = fixture.authority();
    authority.issue(&[authority.holder(name).unwrap()], SystemTime::now() + lifetime).unwrap();
}

#[test]
fn keys_are_private_to_their_owner_and_never_overwritten_by_a_new_cluster() {
    let fixture = Fixture::default();
    let folder = fixture.folder();
    for path in [folder.holder("r0s0"), folder.authority(), folder.authority().join("signers.pem")] {
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o077, 0, "{path:?}");
    }
    assert!(matches!(Authority::create(&folder, CLUSTER, GRID), Err(TrustError::Exists(_))));
}

#[test]
fn revoking_what_is_superseded_ends_only_the_old_certificates_sessions() {
    let fixture = Fixture::default();
    let (node, old) = (fixture.credentials("r0s0"), fixture.credentials("gateway"));
    renew(&fixture, "gateway", DEFAULT_LIFETIME);
    let new = fixture.credentials("gateway");
    let ([_, mut with_old], [_, mut with_new]) = (pair(&old, &node).unwrap(), pair(&new, &node).unwrap());

    assert_eq!(fixture.authority().revoke(|issued| issued.is_superseded).unwrap(), 1);
    node.refresh().unwrap();
    assert!(matches!(with_old.receive(&[], |_| ()), Err(SessionError::Dismissed)));
    assert!(matches!(with_old.send(b"a", &mut Vec::new()), Err(SessionError::Dismissed)));
    with_new.receive(&[], |_| ()).unwrap();
    assert!(objection(&old, &node).contains("revoked"));
    old.refresh().unwrap();
    pair(&old, &node).unwrap();
}

#[test]
fn a_revocation_outlasts_later_changes_and_binds_clients_too() {
    let fixture = Fixture::default();
    let revoked = fixture.credentials("r0s0");
    for name in ["r0s0", "operator"] {
        fixture.authority().revoke(|issued| issued.certificate.identity.name() == name).unwrap();
    }
    fixture.authority().add_signer().unwrap();
    assert!(objection(&fixture.credentials("gateway"), &revoked).contains("its certificate is revoked"));
}

#[test]
fn a_session_ends_when_its_certificate_expires() {
    let fixture = Fixture::default();
    let node = fixture.credentials("r0s0").watch().unwrap();
    // On a busy machine a short life can be over before the handshake.
    let session = (1..).find_map(|seconds| {
        renew(&fixture, "gateway", Duration::from_secs(seconds));
        pair(&fixture.credentials("gateway"), &node).ok()
    });
    let [_, server] = session.unwrap();
    while !server.peer().is_dismissed() {
        thread::sleep(Duration::from_millis(20));
    }
    assert!(objection(&fixture.credentials("gateway"), &node).contains("expired"));
}

#[test]
fn a_mistake_in_the_files_is_reported_and_changes_nothing() {
    let (fixture, other) = (Fixture::default(), Fixture::default());
    let (folder, read) = (fixture.folder(), |path| fs::read(path).unwrap());
    let (node, gateway) = (fixture.credentials("r0s0"), fixture.credentials("gateway"));
    let [_, server] = pair(&gateway, &node).unwrap();
    for (path, mistake) in [
        (folder.holder("r0s0"), read(folder.holder("r0s0"))[..700].to_vec()),
        (folder.holder("r0s0"), read(folder.holder("r1s0"))),
        (folder.holder("r0s0"), read(other.folder().holder("r0s0"))),
        (folder.authorities(), read(other.folder().authorities())),
        (folder.authorities(), Vec::new()),
        (folder.revoked(), b"0\x82 a list that is not PEM".to_vec()),
    ] {
        let good = read(path.clone());
        fs::write(&path, mistake).unwrap();
        assert!(node.refresh().is_err(), "{path:?}");
        assert!(!server.peer().is_dismissed() && pair(&gateway, &node).is_ok());
        fs::write(&path, good).unwrap();
    }
    fs::remove_file(folder.revoked()).unwrap();
    assert!(matches!(Credentials::load(&folder, &folder.holder("r0s0")), Err(TrustError::Read(..))));
}

fn revoke(fixture: &Fixture, name: &str) {
    fixture.authority().revoke(|issued| issued.certificate.identity.name() == name).unwrap();
}

#[test]
fn a_revocation_counts_while_another_file_is_damaged_or_missing() {
    for (is_own, is_missing) in [(true, true), (true, false), (false, true), (false, false)] {
        let fixture = Fixture::default();
        let (node, gateway) = (fixture.credentials("r0s0"), fixture.credentials("gateway"));
        let [_, server] = pair(&gateway, &node).unwrap();
        revoke(&fixture, "gateway");
        let path = if is_own { fixture.folder().holder("r0s0") } else { fixture.folder().authorities() };
        if is_missing { fs::remove_file(path) } else { fs::write(path, "-----BEG") }.unwrap();
        assert!(node.refresh().is_err() && !node.lacks_revocation_list());
        assert!(server.peer().is_dismissed() && objection(&gateway, &node).contains("revoked"));
    }
}

#[test]
fn a_renewal_counts_while_the_other_files_are_damaged() {
    let fixture = Fixture::default();
    let node = fixture.credentials("r0s0");
    let before = node.certificate().serial;
    renew(&fixture, "r0s0", DEFAULT_LIFETIME);
    for path in [fixture.folder().authorities(), fixture.folder().revoked()] {
        fs::write(path, "-----BEG").unwrap();
    }
    assert!(node.refresh().is_err() && node.lacks_revocation_list());
    assert_ne!(node.certificate().serial, before);
}

#[test]
fn a_list_that_is_emptied_or_goes_back_readmits_nobody_and_is_reported() {
    let fixture = Fixture::default();
    let (node, gateway) = (fixture.credentials("r0s0"), fixture.credentials("gateway"));
    let (folder, first) = (fixture.folder(), fs::read(fixture.folder().revoked()).unwrap());
    revoke(&fixture, "gateway");
    node.refresh().unwrap();
    for mistake in [first, Vec::new()] {
        fs::write(folder.revoked(), mistake).unwrap();
        assert!(node.refresh().is_err() && node.lacks_revocation_list());
        assert!(objection(&gateway, &node).contains("revoked"));
    }
    assert!(Credentials::load(&folder, &folder.holder("r0s0")).unwrap_err().to_string().contains("is empty"));
    revoke(&fixture, "issuer");
    assert!(node.refresh().is_ok() && !node.lacks_revocation_list());
    assert!(objection(&gateway, &fixture.credentials("r0s0")).contains("revoked"));
}

#[test]
fn a_process_that_starts_beside_an_older_list_has_what_its_earlier_lives_saw() {
    let (fixture, disk) = (Fixture::default(), tempfile::tempdir().unwrap());
    let (list, kept) = (fixture.folder().revoked(), disk.path().join(format!("revocations-{CLUSTER}")));
    let (gateway, older) = (fixture.credentials("gateway"), fs::read(&list).unwrap());
    let start = || {
        let node = fixture.credentials("r0s0");
        node.keep_revocations_in(disk.path()).unwrap();
        node
    };
    fs::write(&kept, "a damaged file").unwrap();
    let node = start();
    revoke(&fixture, "gateway");
    node.refresh().unwrap();
    while fs::read(&kept).unwrap() == b"a damaged file" {
        thread::sleep(Duration::from_millis(5));
    }
    let newer = fs::read(&list).unwrap();
    for (text, is_stale) in [(&older, true), (&older, true), (&newer, false)] {
        fs::write(&list, text).unwrap();
        let node = start();
        assert!(objection(&gateway, &node).contains("revoked"));
        assert_eq!(node.lacks_revocation_list(), is_stale);
    }
}

#[test]
fn the_lists_of_a_retired_authority_are_not_missed() {
    let fixture = Fixture::default();
    revoke(&fixture, "gateway");
    let (node, mut authority) = (fixture.credentials("r0s0"), fixture.authority());
    let current = authority.issued().into_iter().filter(|it| it.is_current());
    let holders = Vec::from_iter(current.map(|it| it.certificate.identity));
    authority.add_signer().unwrap();
    authority.issue(&holders, SystemTime::now() + DEFAULT_LIFETIME).unwrap();
    node.refresh().unwrap();
    authority.retire_old_signers().unwrap();
    node.refresh().unwrap();
}

#[test]
fn an_authority_is_not_retired_while_a_holder_depends_on_it() {
    let fixture = Fixture::default();
    fixture.authority().add_signer().unwrap();
    renew(&fixture, "r0s0", DEFAULT_LIFETIME);
    pair(&fixture.credentials("gateway"), &fixture.credentials("r0s0")).unwrap();
    assert!(matches!(fixture.authority().retire_old_signers(), Err(TrustError::NotRenewed(_))));
}

/// Leaves the folder as release 0.3 writes it.
fn drop_guards(folder: &Folder) {
    fs::remove_file(folder.authority().join("revoked.pem")).unwrap();
    let text = fs::read_to_string(folder.authorities()).unwrap();
    fs::write(folder.authorities(), text.split_once('\n').unwrap().1).unwrap();
}

#[test]
fn an_earlier_releases_revocations_are_guarded_and_until_then_their_loss_is_reported() {
    for is_guarded in [false, true] {
        let fixture = Fixture::default();
        revoke(&fixture, "gateway");
        drop_guards(&fixture.folder());
        let node = fixture.credentials("r0s0");
        assert!(!is_guarded || fixture.authority().guard_earlier_revocations().unwrap());
        fs::write(fixture.folder().revoked(), "").unwrap();
        // A list's date is in seconds.
        thread::sleep(Duration::from_secs(1));
        revoke(&fixture, "issuer");
        assert_eq!((node.refresh().is_ok(), node.lacks_revocation_list()), (is_guarded, !is_guarded));
    }
}

#[test]
fn no_process_starts_with_a_part_of_the_lists() {
    let fixture = Fixture::default();
    fixture.authority().add_signer().unwrap();
    let folder = fixture.folder();
    let whole = fs::read(folder.revoked()).unwrap();
    for length in 0..=whole.len() {
        fs::write(folder.revoked(), &whole[..length]).unwrap();
        assert_eq!(
            Credentials::load(&folder, &folder.holder("r0s0")).is_ok(),
            length + 1 >= whole.len(),
            "{length}"
        );
    }
}
