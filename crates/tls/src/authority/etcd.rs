//! The authority that is etcd's alone.

use std::time::SystemTime;

use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};

use super::signer::{CERTIFICATE, Signer};
use super::{Authority, read_signers};
use crate::TrustError;
use crate::files::{Readers, replace, section};

const SIGNER: &str = "etcd-signer.pem";

impl Authority {
    /// Gives etcd's members on each of `hosts` new keys and certificates. The key that signs
    /// them is made the first time, and signs nothing else.
    pub fn certify_etcd(&self, hosts: &[&str], expires: SystemTime) -> Result<(), TrustError> {
        let path = self.own_file(SIGNER);
        if !path.exists() {
            replace(&path, &Signer::generate(self.cluster)?.encode(), Readers::Owner)?;
        }
        let signer = read_signers(&path)?.pop().expect("a file of signers has one");
        replace(
            &self.folder.etcd_client().authorities,
            &section(CERTIFICATE, &signer.certificate),
            Readers::Anyone,
        )?;
        hosts.iter().try_for_each(|host| {
            // A member is a client too: of the other members, and of itself behind its JSON gateway.
            let (_, text) =
                signer.sign("member", vec![host.to_string()], vec![ClientAuth, ServerAuth], expires)?;
            replace(&self.folder.etcd_member(host).key, &text, Readers::Owner)
        })
    }
}
