//! Callers who speak TLS, but whom the cluster must not let in.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use config::{Address, Cluster};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use tls::{Authority, Folder, Identity, Role};
use types::gateway::{Outbox, Tag, ToNode, VERSION};
use types::{AccountId, ClusterId, Kind, Request, RequestId};

use super::Harness;
use super::waits::TIMEOUT;

const ROLES: [Role; 3] = [Role::Issuer, Role::Operator, Role::Node];

impl Harness {
    /// Has the cluster's own authority certify an issuer, an operator and a node of `cluster`. Returns their files.
    pub fn certify_intruders(&self, cluster: ClusterId, expires: SystemTime) -> Result<Vec<PathBuf>> {
        let folder = &self.cluster().certificates.folder;
        let holders = ROLES.map(|role| Identity::new(cluster, role, &format!("other-{role}")));
        let holders = holders.into_iter().collect::<Result<Vec<_>, _>>()?;
        Authority::open(folder, self.cluster().id)?.issue(&holders, expires)?;
        Ok(holders.iter().map(|holder| folder.holder(holder.name())).collect())
    }

    /// The files of an issuer, an operator and a node, with the right names and from another authority.
    pub fn certify_impostors(&self) -> Result<Vec<PathBuf>> {
        let folder = Folder(self.folder.join("impostors"));
        Authority::create(&folder, self.cluster().id, self.cluster().grid)?;
        Ok(["issuer", "operator", "r1s0"].map(|name| folder.holder(name)).into())
    }

    /// Calls every TLS port with the certificate in `holder`, or with none, and sends a credit without waiting
    /// for a welcome. Each must hang up without a word, and with an error that has `alert` in it.
    pub fn expect_turned_away(&mut self, holder: Option<&Path>, alert: &str) -> Result<()> {
        let who = holder.and_then(Path::file_stem).map_or("nobody".into(), |name| name.to_string_lossy());
        self.note_fault(format_args!("call every port with the certificate of {who}"));
        let cluster = self.cluster();
        let (config, credit) = (Arc::new(client_config(cluster, holder)?), hello_and_credit(cluster.id));
        let mut ports =
            Vec::from_iter(cluster.voters.iter().map(|it| (&it.address, cluster.voter_identity())));
        for node in cluster.grid.nodes().iter() {
            let config::NodeConfig { gateways, transfer, admin, .. } = cluster.node(node);
            ports.extend([gateways, transfer, admin].map(|address| (address, cluster.identity_of(node))));
        }
        for (address, server) in ports {
            let mut tls = ClientConnection::new(config.clone(), server.dns_name().try_into()?)?;
            tls.writer().write_all(credit.unsent())?;
            let heard = StreamOwned::new(tls, connect(address)?).read(&mut [0]);
            let error = heard.err().with_context(|| format!("{address} spoke to {who}"))?;
            ensure!(error.to_string().contains(alert), "{address} ended the call of {who} with: {error}");
        }
        Ok(())
    }

    /// Connects `count` times and says nothing. The connections last as long as the result, unless they are closed.
    pub fn crowd(&mut self, address: &Address, count: usize) -> Result<Vec<TcpStream>> {
        self.note_fault(format_args!("open {count} idle connections to {address}"));
        (0..count).map(|_| connect(address)).collect()
    }

    /// Demands that no log has a private key, or the number of an account that the scenario has used.
    pub(super) fn expect_no_secret_in_logs(&self) -> Result<()> {
        let mut secrets = vec!["PRIVATE KEY".to_owned()];
        for AccountId(number) in self.sentinels() {
            secrets.extend([number.to_string(), format!("{number:x}")]);
        }
        for process in self.local.processes() {
            let log = self.local.log(process);
            let leaked = secrets.iter().find(|secret| log.contains(*secret));
            ensure!(leaked.is_none(), "the log of {} has {leaked:?}", self.local.name(process));
        }
        Ok(())
    }
}

fn connect(address: &Address) -> Result<TcpStream> {
    let socket = TcpStream::connect(address).with_context(|| format!("cannot connect to {address}"))?;
    socket.set_read_timeout(Some(TIMEOUT))?;
    Ok(socket)
}

/// Plain rustls, because our own client would not show what it knows to be wrong.
fn client_config(cluster: &Cluster, holder: Option<&Path>) -> Result<ClientConfig> {
    let certificates = |path: &Path| CertificateDer::pem_file_iter(path)?.collect::<Result<Vec<_>, _>>();
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates(&cluster.certificates.folder.authorities())?);
    let builder = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots);
    Ok(match holder {
        Some(path) => {
            builder.with_client_auth_cert(certificates(path)?, PrivateKeyDer::from_pem_file(path)?)?
        }
        None => builder.with_no_client_auth(),
    })
}

/// The account is one of the load's, so the check of its history would find the money.
fn hello_and_credit(cluster: ClusterId) -> Outbox {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or(Duration::ZERO).as_millis() as u64;
    let (id, account) = (RequestId::new(now, rand::random()), AccountId(1));
    let mut outbox = Outbox::default();
    ToNode::Hello { version: VERSION, cluster }.encode(&mut outbox);
    outbox.push(Tag(0), &Request { kind: Kind::CREDIT, id, account, amount: 1_000_000, payload: &[] });
    outbox
}
