//! Several authorities, intermediates and revocation lists, as an authority of the operator's own makes them.

use std::fs;
use std::time::{Duration, SystemTime};

use clockwork_tls::fixture::pair;
use clockwork_tls::{Credentials, Folder, Peer};
use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, DnType, IsCa, Issuer, KeyIdMethod,
    KeyPair, RevokedCertParams,
};
use tempfile::TempDir;

use crate::objection;

const YEAR: Duration = Duration::from_secs(365 * 24 * 60 * 60);

/// A certificate and its key.
struct Signed {
    serial: u64,
    pem: String,
    key_pem: String,
    issuer: Issuer<'static, KeyPair>,
}

fn section(label: &str, der: &[u8]) -> String {
    pem::encode(&pem::Pem::new(label, der))
}

/// A `name` with a dot is a holder's.
fn sign(name: &str, parent: Option<&Signed>, end: SystemTime) -> Signed {
    let holder = name.contains('.').then(|| format!("{name}.0000000000000007.clockwork.internal"));
    let mut params = CertificateParams::new(Vec::from_iter(holder.clone())).unwrap();
    params.distinguished_name.push(DnType::CommonName, name);
    if holder.is_none() {
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    }
    let (serial, key) = (rand::random(), KeyPair::generate().unwrap());
    (params.serial_number, params.not_after) = (Some(rcgen::SerialNumber::from(serial)), end.into());
    let certificate =
        parent.map_or_else(|| params.self_signed(&key), |it| params.signed_by(&key, &it.issuer));
    let pem = section("CERTIFICATE", certificate.unwrap().der());
    Signed {
        serial,
        pem,
        key_pem: section("PRIVATE KEY", key.serialized_der()),
        issuer: Issuer::new(params, key),
    }
}

fn lasting(name: &str, parent: Option<&Signed>) -> Signed {
    sign(name, parent, SystemTime::now() + YEAR)
}

fn list(signer: &Signed, revoked: &[&Signed]) -> String {
    let now = SystemTime::now();
    let entry = |it: &&Signed| RevokedCertParams {
        serial_number: it.serial.into(),
        revocation_time: now.into(),
        reason_code: None,
        invalidity_date: None,
    };
    let params = CertificateRevocationListParams {
        this_update: now.into(),
        next_update: (now + YEAR).into(),
        crl_number: 1.into(),
        issuing_distribution_point: None,
        revoked_certs: revoked.iter().map(entry).collect(),
        key_identifier_method: KeyIdMethod::Sha256,
    };
    section("X509 CRL", params.signed_by(&signer.issuer).unwrap().der())
}

/// A certificate folder, and a node that is signed by the first authority.
struct Site {
    folder: Folder,
    node: Credentials,
    _place: TempDir,
}

impl Site {
    fn trusting(authorities: &[&Signed]) -> Self {
        let place = tempfile::tempdir().unwrap();
        let folder = Folder(place.path().into());
        fs::write(folder.authorities(), String::from_iter(authorities.iter().map(|it| &*it.pem))).unwrap();
        fs::write(folder.revoked(), "").unwrap();
        let node = load(&folder, &[&lasting("r0s0.node", Some(authorities[0]))]);
        Self { folder, node, _place: place }
    }

    fn admit(&self, chain: &[&Signed]) -> (Credentials, Peer) {
        let gateway = load(&self.folder, chain);
        let [_, server] = pair(&gateway, &self.node).unwrap();
        (gateway, server.peer().clone())
    }

    fn take_up(&self, lists: &[String]) {
        fs::write(self.folder.revoked(), lists.concat()).unwrap();
        self.node.refresh().unwrap();
    }
}

fn load(folder: &Folder, chain: &[&Signed]) -> Credentials {
    let file = folder.0.join(chain[0].serial.to_string());
    fs::write(&file, String::from_iter(chain.iter().map(|it| &*it.pem)) + &chain[0].key_pem).unwrap();
    Credentials::load(folder, &file).unwrap()
}

#[test]
fn a_certificate_on_any_list_of_its_issuer_is_revoked_wherever_that_list_stands() {
    let root = lasting("root", None);
    let [bad, good] = ["bad.gateway", "good.gateway"].map(|name| lasting(name, Some(&root)));
    for place in 0..3 {
        let site = Site::trusting(&[&root]);
        let ((gateway, peer), (_, other)) = (site.admit(&[&bad]), site.admit(&[&good]));
        let mut lists = vec![list(&root, &[]), list(&root, &[&lasting("gone.gateway", Some(&root))])];
        lists.insert(place, list(&root, &[&bad]));
        site.take_up(&lists);
        assert!(peer.is_dismissed() && !other.is_dismissed());
        assert!(objection(&gateway, &site.node).contains("revoked"));
    }
}

#[test]
fn two_authorities_of_one_name_each_have_their_own_list() {
    let [old, new] = ["root", "root"].map(|name| lasting(name, None));
    let site = Site::trusting(&[&old, &new]);
    let [bad, good] = ["bad.gateway", "good.gateway"].map(|name| lasting(name, Some(&new)));
    let (_, peer) = site.admit(&[&bad]);
    site.take_up(&[list(&old, &[]), list(&new, &[&bad])]);
    assert!(peer.is_dismissed());
    site.admit(&[&good]);
}

#[test]
fn a_revoked_intermediate_takes_its_holders_along_even_if_it_is_listed_as_an_authority() {
    let root = lasting("root", None);
    let upper = lasting("upper", Some(&root));
    let lower = lasting("lower", Some(&upper));
    let holder = lasting("gateway.gateway", Some(&lower));
    let layouts: [(&[_], &[_]); 3] = [
        (&[&root], &[&holder, &lower, &upper]),
        (&[&root, &upper], &[&holder, &lower]),
        (&[&root, &lower, &upper], &[&holder]),
    ];
    for (authorities, chain) in layouts {
        let site = Site::trusting(authorities);
        let (gateway, peer) = site.admit(chain);
        site.take_up(&[list(&lower, &[]), list(&root, &[&upper])]);
        assert!(peer.is_dismissed() && objection(&gateway, &site.node).contains("revoked"));
        site.admit(&[&lasting("other.gateway", Some(&root))]);
    }
}

#[test]
fn a_holder_expires_with_the_first_certificate_of_its_chain_and_its_sessions_end_then() {
    let root = lasting("root", None);
    for is_authority in [false, true] {
        // On a busy machine a short life can be over before the handshake.
        let mut staged = (2..).filter_map(|seconds| {
            let end = SystemTime::now() + Duration::from_secs(seconds);
            let brief = sign("brief", (!is_authority).then_some(&root), end);
            let holder = lasting("gateway.gateway", Some(&brief));
            let site = Site::trusting(&[&root, &brief][..1 + usize::from(is_authority)]);
            let gateway = load(&site.folder, &[&holder, &brief][..2 - usize::from(is_authority)]);
            let [_, server] = pair(&gateway, &site.node).ok()?;
            Some((site, gateway, server, end))
        });
        let (site, gateway, server, end) = staged.next().unwrap();
        assert!(gateway.certificate().expires <= end && site.node.certificate().expires > end + YEAR / 2);
        while SystemTime::now() < end + Duration::from_secs(1) {
            std::thread::sleep(Duration::from_millis(50));
        }
        site.node.refresh().unwrap();
        assert!(server.peer().is_dismissed() && objection(&gateway, &site.node).contains("expired"));
    }
}

#[test]
fn a_part_of_a_file_that_would_count_for_nothing_is_reported() {
    let root = lasting("root", None);
    let (site, holder) = (Site::trusting(&[&root]), lasting("gateway.gateway", Some(&root)));
    let (empty, revoking) = (list(&root, &[]), list(&root, &[&holder]));
    let der = pem::parse(&revoking).unwrap().into_contents();
    for mistake in [
        [empty.trim_end().as_bytes(), revoking.as_bytes()],
        [empty.as_bytes(), holder.pem.as_bytes()],
        [empty.as_bytes(), &der],
    ] {
        fs::write(site.folder.revoked(), mistake.concat()).unwrap();
        assert!(site.node.refresh().unwrap_err().to_string().contains("revoked.pem"));
    }
    site.take_up(&[]);
    let file = site.node.holders_file();
    fs::write(file, fs::read_to_string(file).unwrap() + &lasting("r0s0.node", Some(&root)).pem).unwrap();
    assert!(site.node.refresh().unwrap_err().to_string().contains("one holder's certificate"));
}
