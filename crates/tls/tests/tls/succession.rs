//! What a restored cluster's authority makes of the certificates that it inherits.

use std::fs;
use std::time::SystemTime;

use clockwork_tls::fixture::{GRID, pair};
use clockwork_tls::{Authority, Credentials, DEFAULT_LIFETIME, Folder, TrustError};
use tempfile::TempDir;
use types::ClusterId;

struct Cluster {
    id: ClusterId,
    folder: Folder,
    _place: TempDir,
}

impl Cluster {
    fn new(id: u64) -> Self {
        let place = tempfile::tempdir().unwrap();
        let cluster = Self { id: ClusterId(id), folder: Folder(place.path().into()), _place: place };
        Authority::create(&cluster.folder, cluster.id, GRID).unwrap();
        cluster
    }

    fn authority(&self) -> Authority {
        Authority::open(&self.folder, self.id).unwrap()
    }

    fn succeed(&self, gone: &Self) -> Result<usize, TrustError> {
        let kept = Authority::inherit((&self.folder, self.id), (&gone.folder, gone.id))?;
        Authority::name_successor((&self.folder, self.id), &gone.folder).map(|()| kept)
    }

    /// Whether its node lets in the holder with this name that `maker` has made.
    fn lets_in(&self, name: &str, maker: &Self) -> bool {
        let load = |path| Credentials::load(&self.folder, path).unwrap();
        let (holder, node) = (maker.folder.holder(name), self.folder.holder("r0s0"));
        pair(&load(&holder), &load(&node)).is_ok()
    }
}

#[test]
fn a_clusters_own_certificates_supersede_inherited_ones_wherever_its_file_has_them() {
    for is_reversed in [false, true] {
        let [heir, old] = [2, 1].map(Cluster::new);
        assert_eq!(heir.succeed(&old).unwrap(), 2);
        if is_reversed {
            // Release 0.5 put the inherited ones last.
            let path = heir.folder.authority().join("issued.pem");
            let mut sections = pem::parse_many(fs::read(&path).unwrap()).unwrap();
            sections.reverse();
            fs::write(path, pem::encode_many(&sections)).unwrap();
        }
        assert_eq!(heir.authority().revoke(|it| it.is_superseded).unwrap(), 2);
        for name in ["gateway", "issuer"] {
            assert!(heir.lets_in(name, &heir) && !heir.lets_in(name, &old), "{name}");
        }
    }
}

#[test]
fn a_third_cluster_inherits_from_the_second_and_so_has_its_revocations() {
    let [first, second, third] = [1, 2, 3].map(Cluster::new);
    second.succeed(&first).unwrap();
    second.authority().revoke(|it| it.certificate.identity.name() == "gateway").unwrap();
    assert!(matches!(third.succeed(&first), Err(TrustError::Succeeded(..))));
    assert!(Authority::is_heir_of(&second.folder, first.id).unwrap());
    third.succeed(&second).unwrap();
    assert!(third.lets_in("issuer", &first) && !third.lets_in("gateway", &first));

    fs::remove_file(first.folder.authority().join("successor")).unwrap();
    third.succeed(&first).unwrap();
    assert!(third.lets_in("issuer", &second) && !third.lets_in("gateway", &first));
    assert_eq!(third.authority().revoke(|it| it.is_superseded).unwrap(), 2);
}

#[test]
fn an_inherited_key_is_retired_only_once_its_holders_are_renewed_or_revoked() {
    let [heir, old] = [2, 1].map(Cluster::new);
    heir.succeed(&old).unwrap();
    let is_refused = || matches!(heir.authority().retire_old_signers(), Err(TrustError::NotRenewed(_)));
    assert!(is_refused());
    let gateway = heir.authority().holder("gateway").unwrap();
    heir.authority().issue(&[gateway], SystemTime::now() + DEFAULT_LIFETIME).unwrap();
    assert!(is_refused() && heir.lets_in("issuer", &old));
    heir.authority().revoke(|it| it.is_superseded && it.certificate.identity.name() == "issuer").unwrap();
    heir.authority().retire_old_signers().unwrap();
    assert!(heir.lets_in("gateway", &heir) && heir.lets_in("issuer", &heir));
}
