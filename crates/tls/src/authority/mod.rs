//! The built-in authority: it issues and revokes certificates by writing files, and never runs as a process.
//!
//! Its folder contains `signers.pem`, its keys with the newest last, `issued.pem`, every certificate that it has made, and
//! its own `revoked.pem`, in case the shared one is damaged. Once another cluster has taken this one's place, `successor` names it.
//! It has more than one key only while one replaces another. Authorities and lists that an operator
//! has added to the shared files are left as they are.

mod signer;
mod succession;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, PrivateKeyDer, ServerName};
use types::{ClusterId, Grid};

use self::signer::{CERTIFICATE, REVOCATION_LIST, Signer};
pub(crate) use self::succession::Succession;
use crate::files::{PemFile, Readers, replace, section};
use crate::identity::DOMAIN;
use crate::revocations::{FIRST_LINE, LAST_LINE, NEVER_EMPTY, check_signatures};
use crate::{Certificate, Folder, Identity, Role, Serial, TrustError, signatures};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// How long a certificate lasts unless somebody says otherwise.
pub const DEFAULT_LIFETIME: Duration = DAY.saturating_mul(365);

const SIGNERS: &str = "signers.pem";
const ISSUED: &str = "issued.pem";
const REVOKED: &str = "revoked.pem";

/// A certificate that the authority has made.
#[derive(Clone, Debug)]
pub struct Issued {
    /// What it says.
    pub certificate: Certificate,
    /// Whether it is on the revocation list.
    pub is_revoked: bool,
    /// Whether its holder has been given a later one that is not revoked.
    pub is_superseded: bool,
}

impl Issued {
    /// Whether it is the one that its holder should be using, or would be had it not expired.
    pub fn is_current(&self) -> bool {
        !self.is_revoked && !self.is_superseded
    }
}

/// The built-in authority, open for changes. A second one on the same folder waits until this is dropped.
pub struct Authority {
    folder: Folder,
    cluster: ClusterId,
    signers: Vec<Signer>,
    /// In the order in which they were made or inherited.
    issued: Vec<(Certificate, CertificateDer<'static>)>,
    revoked: BTreeSet<Serial>,
    /// The lists of other authorities, as PEM.
    other_lists: String,
    _lock: File,
}

impl Authority {
    /// Makes a new cluster's authority, and a certificate for each node, each router and each other role.
    pub fn create(folder: &Folder, cluster: ClusterId, grid: Grid) -> Result<Self, TrustError> {
        if folder.authorities().exists() {
            return Err(TrustError::Exists(folder.0.clone()));
        }
        let own = folder.authority();
        let made =
            durable::create_folder(&folder.0, 0o777).and_then(|()| durable::create_folder(&own, 0o700));
        made.map_err(|error| TrustError::Write(own, error))?;
        let mut authority = Self::lock(folder, cluster)?;
        replace(&folder.authorities(), "", Readers::Anyone)?;
        authority.add_signer()?;
        authority.rule_out_an_empty_list()?;

        let nodes = grid.processes().iter().map(|node| Identity::node(cluster, grid, node));
        let others =
            [Role::Arbiter, Role::Operator, Role::Issuer, Role::Gateway, Role::Backup, Role::Settlement];
        let holders: Vec<_> = nodes.chain(others.map(|role| Identity::named_after(cluster, role))).collect();
        authority.issue(&holders, SystemTime::now() + DEFAULT_LIFETIME)?;
        Ok(authority)
    }

    /// Opens the authority that [`create`](Self::create) made.
    pub fn open(folder: &Folder, cluster: ClusterId) -> Result<Self, TrustError> {
        let mut authority = Self::lock(folder, cluster)?;
        authority.signers = read_signers(&authority.own_file(SIGNERS))?;
        authority.read_issued()?;
        authority.read_lists()?;
        Ok(authority)
    }

    /// Gives each of `holders` a new key and certificate, in place of the file that it had. Earlier certificates
    /// stay valid, so that whoever uses one has time to change. An edge keeps its hosts.
    pub fn issue(&mut self, holders: &[Identity], expires: SystemTime) -> Result<(), TrustError> {
        let hosts = |holder: &Identity| {
            let newest = self.issued.iter().rfind(|(certificate, _)| certificate.identity == *holder);
            newest.map(|(certificate, _)| certificate.hosts.clone()).unwrap_or_default()
        };
        self.certify(holders.iter().map(|holder| (holder, hosts(holder))).collect(), expires)
    }

    /// The same for one holder, whose certificate also names the `hosts` at which it serves as an edge.
    pub fn issue_for_hosts(
        &mut self,
        holder: &Identity,
        hosts: &[String],
        expires: SystemTime,
    ) -> Result<(), TrustError> {
        match hosts.iter().find(|host| !is_plain_host(host)) {
            Some(host) => Err(TrustError::BadHost(host.clone())),
            None => self.certify(vec![(holder, hosts.to_vec())], expires),
        }
    }

    fn certify(
        &mut self,
        holders: Vec<(&Identity, Vec<String>)>,
        expires: SystemTime,
    ) -> Result<(), TrustError> {
        let mut files = Vec::new();
        for (holder, hosts) in holders {
            if let Some(namesake) = self.holder(holder.name()).ok().filter(|namesake| namesake != holder) {
                return Err(TrustError::NameTaken(namesake));
            }
            let (der, text) = self.newest_signer().certify(holder, &hosts, expires)?;
            self.issued.push((Certificate::parse(&der).expect("it was made with one identity"), der));
            files.push((self.folder.holder(holder.name()), text));
        }
        // First, so that no certificate exists that could not be revoked.
        self.write_issued()?;
        files.iter().try_for_each(|(path, text)| replace(path, text, Readers::Owner))
    }

    /// Who has been given certificates in this name.
    pub fn holder(&self, name: &str) -> Result<Identity, TrustError> {
        let mut holders = self.issued.iter().map(|(certificate, _)| &certificate.identity);
        holders
            .find(|holder| holder.name() == name)
            .cloned()
            .ok_or_else(|| TrustError::NoSuchName(name.into()))
    }

    /// Every certificate of the keys that have not been retired, oldest first.
    pub fn issued(&self) -> Vec<Issued> {
        // Only the newest key signs, and inherited keys count as older than the cluster's own. So a certificate's key says more of
        // its age than its place in the file, or a date from some host's clock.
        let mut by_age = Vec::from_iter(self.issued.iter().map(|(it, _)| it));
        by_age.sort_by_key(|it| self.signers.iter().position(|signer| signer.name == it.signer));
        let mut later = BTreeSet::new();
        let newest_first = by_age.into_iter().rev().map(|certificate| {
            let (name, is_revoked) =
                (certificate.identity.name(), self.revoked.contains(&certificate.serial));
            let is_superseded = later.contains(name);
            later.extend((!is_revoked).then_some(name));
            Issued { certificate: certificate.clone(), is_revoked, is_superseded }
        });
        let mut issued: Vec<_> = newest_first.collect();
        issued.reverse();
        issued
    }

    /// Revokes the certificates that `chosen` picks, and returns how many were not revoked before.
    pub fn revoke(&mut self, chosen: impl Fn(&Issued) -> bool) -> Result<usize, TrustError> {
        let before = self.revoked.len();
        self.revoked.extend(self.issued().into_iter().filter(chosen).map(|issued| issued.certificate.serial));
        self.write_lists()?;
        if !self.revoked.is_empty() {
            self.rule_out_an_empty_list()?;
        }
        Ok(self.revoked.len() - before)
    }

    /// Guards what an earlier release has revoked against a damaged list, as each revocation does. Returns whether that has changed any file.
    pub fn guard_earlier_revocations(&mut self) -> Result<bool, TrustError> {
        let is_due =
            !self.revoked.is_empty() && !PemFile::read(&self.folder.authorities())?.has_line(NEVER_EMPTY);
        if is_due {
            self.revoke(|_| false)?;
        }
        Ok(is_due)
    }

    /// Makes a new key that is trusted beside the old ones, and signs everything from now on.
    pub fn add_signer(&mut self) -> Result<(), TrustError> {
        self.signers.push(Signer::generate(self.cluster)?);
        let mut trusted = PemFile::read(&self.folder.authorities())?.all()?;
        trusted.push(self.newest_signer().certificate.clone());
        self.write_authorities(&trusted)?;
        self.write_signers()?;
        self.write_lists()
    }

    /// Stops trusting every key but the newest, unless somebody may still depend on one. An inherited holder does until it is renewed
    /// or revoked, even if this cluster had made a certificate in its name before.
    pub fn retire_old_signers(&mut self) -> Result<(), TrustError> {
        let newest = self.newest_signer().name.clone();
        let valid = self.issued.iter().map(|(it, _)| it).filter(|it| !self.revoked.contains(&it.serial));
        let mut seen = BTreeSet::new();
        if let Some(left) = valid.rev().find(|it| seen.insert(it.identity.name()) && it.signer != newest) {
            return Err(TrustError::NotRenewed(left.identity.clone()));
        }
        let retired: Vec<_> = self.signers.drain(..self.signers.len() - 1).collect();
        let mut trusted = PemFile::read(&self.folder.authorities())?.all()?;
        trusted.retain(|certificate| retired.iter().all(|signer| signer.certificate != *certificate));
        self.write_authorities(&trusted)?;
        self.issued.retain(|(certificate, _)| certificate.signer == newest);
        self.write_lists()?;
        self.write_issued()?;
        self.write_signers()
    }

    fn lock(folder: &Folder, cluster: ClusterId) -> Result<Self, TrustError> {
        let locked = durable::lock(&folder.authority());
        let lock = locked.map_err(|error: io::Error| match error.kind() {
            ErrorKind::NotFound => TrustError::NoAuthority(folder.authority()),
            _ => TrustError::Read(folder.authority(), error),
        })?;
        let (signers, issued, revoked, other_lists) = Default::default();
        Ok(Self { folder: folder.clone(), cluster, signers, issued, revoked, other_lists, _lock: lock })
    }

    fn newest_signer(&self) -> &Signer {
        self.signers.last().expect("an open authority has a key")
    }

    fn own_file(&self, name: &str) -> PathBuf {
        self.folder.authority().join(name)
    }

    fn read_issued(&mut self) -> Result<(), TrustError> {
        let path = self.own_file(ISSUED);
        let file = PemFile::read(&path)?;
        let succession = Succession::of(&PemFile::read(&self.folder.authorities())?);
        for (der, number) in file.nothing_but::<CertificateDer>("certificate")?.into_iter().zip(1..) {
            let is_sound = |it: &Certificate| {
                let signer = self.signers.iter().find(|signer| signer.name == it.signer);
                signer.is_some_and(|signer| signatures::has_signed(&signer.certificate, &der))
            };
            let Some(certificate) = succession.read(&der).filter(is_sound) else {
                return Err(TrustError::DamagedRecord(path, number));
            };
            if certificate.identity.cluster() != self.cluster {
                return Err(TrustError::OtherCluster(path, certificate.identity.cluster()));
            }
            self.issued.push((certificate, der));
        }
        Ok(())
    }

    /// A damaged list may have lost somebody, so it is signed anew only if the other copy is whole.
    fn read_lists(&mut self) -> Result<(), TrustError> {
        let (shared, own) = (PemFile::read(&self.folder.revoked())?, self.own_file(REVOKED));
        let own = own.exists().then(|| PemFile::read(&own)).transpose()?;
        let authorities = PemFile::read(&self.folder.authorities())?;
        let (mut has_whole_copy, mut damage) = (false, Ok(()));
        for file in own.into_iter().chain((!shared.is_blank()).then_some(shared)) {
            let has_own_list = self.read_list(&file)?;
            match check_signatures(&file, &authorities) {
                Ok(()) => has_whole_copy |= has_own_list,
                Err(error) => damage = Err(error),
            }
        }
        if has_whole_copy { Ok(()) } else { damage }
    }

    /// Returns whether the file has a list of this authority.
    fn read_list(&mut self, file: &PemFile) -> Result<bool, TrustError> {
        self.other_lists.clear();
        let mut has_own_list = false;
        for der in file.all::<CertificateRevocationListDer>()? {
            let (_, list) = x509_parser::parse_x509_crl(&der).map_err(|error| file.unusable(error))?;
            if self.signers.iter().any(|signer| signatures::is_from(&list, &signer.certificate)) {
                has_own_list = true;
                self.revoked
                    .extend(list.iter_revoked_certificates().map(|it| Serial(it.raw_serial().into())));
            } else {
                self.other_lists += &section(REVOCATION_LIST, &der);
            }
        }
        Ok(has_own_list)
    }

    /// The hosts of a cluster from an earlier release rightly have an empty list, until something is revoked.
    fn rule_out_an_empty_list(&self) -> Result<(), TrustError> {
        let path = self.folder.authorities();
        let text = fs::read_to_string(&path).map_err(|error| TrustError::Read(path.clone(), error))?;
        if text.contains(NEVER_EMPTY) {
            return Ok(());
        }
        replace(&path, &format!("{NEVER_EMPTY}\n{text}"), Readers::Anyone)
    }

    fn write_signers(&self) -> Result<(), TrustError> {
        replace(
            &self.own_file(SIGNERS),
            &self.signers.iter().map(Signer::encode).collect::<String>(),
            Readers::Owner,
        )
    }

    fn write_issued(&self) -> Result<(), TrustError> {
        let text: String = self.issued.iter().map(|(_, der)| section(CERTIFICATE, der)).collect();
        replace(&self.own_file(ISSUED), &text, Readers::Owner)
    }

    fn write_authorities(&self, trusted: &[CertificateDer<'_>]) -> Result<(), TrustError> {
        let path = self.folder.authorities();
        let before = PemFile::read(&path)?;
        replace(
            &path,
            &Self::text_of_authorities(&before, &Succession::of(&before), trusted),
            Readers::Anyone,
        )
    }

    fn text_of_authorities(
        before: &PemFile,
        succession: &Succession,
        trusted: &[CertificateDer<'_>],
    ) -> String {
        let note = before.has_line(NEVER_EMPTY).then(|| format!("{NEVER_EMPTY}\n"));
        let sections = trusted.iter().map(|der| section(CERTIFICATE, der));
        note.into_iter().chain(succession.lines()).chain(sections).collect()
    }

    /// Serials are random, so every key can sign the same list.
    fn write_lists(&self) -> Result<(), TrustError> {
        let mut text = self.other_lists.clone();
        for signer in &self.signers {
            text += &signer.list(&self.revoked)?;
        }
        if self.signers.len() > 1 || !self.other_lists.is_empty() {
            text = format!("{FIRST_LINE}\n{text}{LAST_LINE}\n");
        }
        replace(&self.own_file(REVOKED), &text, Readers::Anyone)?;
        replace(&self.folder.revoked(), &text, Readers::Anyone)
    }
}

/// Whether `host` is one name or address, which nobody could take for an identity.
fn is_plain_host(host: &str) -> bool {
    ServerName::try_from(host).is_ok() && !host.to_ascii_lowercase().contains(DOMAIN)
}

/// At least one, with the newest last.
fn read_signers(path: &Path) -> Result<Vec<Signer>, TrustError> {
    let (file, mut signers) = (PemFile::read(path)?, Vec::new());
    for (certificate, key) in file.all()?.into_iter().zip(file.all::<PrivateKeyDer>()?) {
        signers.push(Signer::decode(certificate, &key).map_err(|error| file.unusable(error))?);
    }
    if signers.is_empty() { Err(file.unusable("it is empty")) } else { Ok(signers) }
}
