//! Which certificate each process and command speaks with.

use std::env;
use std::path::PathBuf;

use tls::{Credentials, Folder, Identity, Role, TrustError};
use types::NodeId;

use crate::Cluster;

/// Where a cluster's certificates are.
#[derive(Clone, Debug, PartialEq)]
pub struct Certificates {
    /// The folder that the cluster file names. The path is absolute.
    pub folder: Folder,
    /// A holder's file to use in place of the folder's. It comes from the command line, not the cluster file.
    pub(crate) chosen: Option<PathBuf>,
}

impl Cluster {
    /// The same cluster, spoken to with the certificate and key in `holder` if one is given.
    #[must_use]
    pub fn speaking_as(mut self, holder: Option<PathBuf>) -> Self {
        self.certificates.chosen = holder;
        self
    }

    /// What the certificate of `node` must say.
    pub fn identity_of(&self, node: NodeId) -> Identity {
        Identity::node(self.id, self.grid, node)
    }

    /// What the certificate of a voter must say. All voters have the same one.
    pub fn voter_identity(&self) -> Identity {
        Identity::named_after(self.id, Role::Arbiter)
    }

    /// The credentials of a node, a router or a voter, which can speak only as itself. They follow their files.
    pub fn credentials_of(&self, process: &Identity) -> Result<Credentials, TrustError> {
        let (path, credentials) = self.load_credentials(process.name())?;
        if credentials.identity() != process {
            return Err(TrustError::OtherHolder(path, credentials.identity().clone(), process.clone()));
        }
        credentials.watch()
    }

    /// Where a router or an edge keeps its revocations, as it has no `data_dir`: the folder that systemd has made for it, or else
    /// one beside the cluster file.
    pub fn state_folder_of(&self, holder: &Identity) -> PathBuf {
        let given = env::var_os("STATE_DIRECTORY").filter(|it| !it.is_empty());
        given.and_then(|it| env::split_paths(&it).next()).unwrap_or_else(|| {
            let beside = self.file.as_ref().unwrap_or(&self.certificates.folder.0);
            beside.with_file_name("state").join(holder.name())
        })
    }

    /// The credentials of a command that needs `role`. Whether a chosen certificate has it is for the cluster
    /// to say.
    pub fn credentials_for(&self, role: Role) -> Result<Credentials, TrustError> {
        Ok(self.load_credentials(role.name())?.1)
    }

    /// The credentials of `clockwork archive`. Unless others are chosen, they are those that the nodes keep the feed for.
    pub fn credentials_of_archiver(&self) -> Result<Credentials, TrustError> {
        Ok(self.load_credentials(self.archiver.as_deref().unwrap_or(Role::Settlement.name()))?.1)
    }

    fn load_credentials(&self, usual_name: &str) -> Result<(PathBuf, Credentials), TrustError> {
        let Certificates { folder, chosen } = &self.certificates;
        let path = chosen.clone().unwrap_or_else(|| folder.holder(usual_name));
        let credentials = Credentials::load(folder, &path)?;
        match credentials.identity().cluster() {
            ours if ours == self.id => Ok((path, credentials)),
            other => Err(TrustError::OtherCluster(path, other)),
        }
    }
}
