//! A flipped bit in a file never lets a revoked holder in.

use std::fs;
use std::path::Path;

use clockwork_tls::fixture::{CLUSTER, Fixture, pair};
use clockwork_tls::{Authority, Credentials, Issued};

fn is_gateways(issued: &Issued) -> bool {
    issued.certificate.identity.name() == "gateway"
}

/// Calls `check` with a bit flipped in every seventh byte of the file in turn, from the byte `first`. A serial, a name and a boundary are longer.
fn with_each_flip(path: &Path, first: usize, check: impl Fn(usize)) {
    let sound = fs::read(path).unwrap();
    for place in (first..sound.len()).step_by(7) {
        let mut damaged = sound.clone();
        damaged[place] ^= 1;
        fs::write(path, damaged).unwrap();
        check(place);
    }
    fs::write(path, sound).unwrap();
}

#[test]
fn an_authority_opens_only_if_it_knows_each_certificate_as_it_signed_it() {
    let fixture = Fixture::default();
    let certificates = |it: Authority| Vec::from_iter(it.issued().into_iter().map(|it| it.certificate));
    let (sound, path) = (certificates(fixture.authority()), fixture.folder().authority().join("issued.pem"));
    let last = fs::read_to_string(&path).unwrap().rfind("-----BEGIN").unwrap();
    with_each_flip(&path, last, |place| {
        let opened = Authority::open(&fixture.folder(), CLUSTER).map(certificates);
        assert!(opened.ok().is_none_or(|it| it == sound), "{place}");
    });
}

#[test]
fn a_process_starts_only_with_a_list_that_has_lost_nobody() {
    for has_two_lists in [false, true] {
        let fixture = Fixture::default();
        let (folder, gateway) = (fixture.folder(), fixture.credentials("gateway"));
        fixture.authority().revoke(is_gateways).unwrap();
        if has_two_lists {
            fixture.authority().add_signer().unwrap();
        }
        with_each_flip(&folder.revoked(), 0, |place| {
            let node = Credentials::load(&folder, &folder.holder("r0s0"));
            assert!(node.ok().is_none_or(|node| pair(&gateway, &node).is_err()), "{place}");
        });
    }
}

#[test]
fn the_authority_replaces_a_list_in_which_its_name_has_changed() {
    let fixture = Fixture::default();
    let (folder, gateway) = (fixture.folder(), fixture.credentials("gateway"));
    fixture.authority().revoke(is_gateways).unwrap();
    let list = pem::parse(fs::read(folder.revoked()).unwrap()).unwrap();
    let mut der = list.contents().to_vec();
    let name = der.windows(9).position(|it| it == b"Clockwork").unwrap();
    der[name] ^= 1;
    fs::write(folder.revoked(), pem::encode(&pem::Pem::new(list.tag(), der))).unwrap();
    let refusal = Credentials::load(&folder, &folder.holder("r0s0")).unwrap_err();
    assert!(refusal.to_string().contains("has changed since it was signed"), "{refusal}");
    fixture.authority().revoke(is_gateways).unwrap();
    assert!(crate::objection(&gateway, &fixture.credentials("r0s0")).contains("revoked"));
}

#[test]
fn an_authority_with_one_copy_of_its_list_opens_only_if_that_has_lost_nobody() {
    let fixture = Fixture::default();
    let folder = fixture.folder();
    fixture.authority().revoke(is_gateways).unwrap();
    fs::remove_file(folder.authority().join("revoked.pem")).unwrap();
    let has_revoked = |it: Authority| it.issued().iter().any(|it| it.is_revoked && is_gateways(it));
    with_each_flip(&folder.revoked(), 0, |place| {
        assert!(Authority::open(&folder, CLUSTER).ok().is_none_or(has_revoked), "{place}");
    });
    assert!(has_revoked(fixture.authority()));
}
