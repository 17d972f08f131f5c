//! A process's certificate and whom it trusts, kept up to date with their files.

use std::path::{Path, PathBuf};
use std::sync::{Arc, RwLock, Weak};
use std::time::Duration;
use std::{fmt, thread};

use crate::peer::PeerRegistry;
use crate::policy::{Policy, Sources};
use crate::{Certificate, Folder, Identity, TrustError, files};

/// The files are small, and comparing their bytes works on every file system and however they are replaced.
const LOOK_EVERY: Duration = Duration::from_millis(250);

const NEVER_POISONED: &str = "nothing panics while it holds the policy";

/// What one holder needs to make sessions. Clones share everything.
#[derive(Clone)]
pub struct Credentials(Arc<Shared>);

struct Shared {
    folder: Folder,
    holder: PathBuf,
    identity: Identity,
    policy: RwLock<Arc<Policy>>,
    roll: PeerRegistry,
}

impl Credentials {
    /// Reads the `holder`'s certificate and key, and the authorities and revocations of `folder`.
    ///
    /// That is enough for one call. Whatever runs for longer must also [`watch`](Self::watch).
    pub fn load(folder: &Folder, holder: &Path) -> Result<Self, TrustError> {
        let policy = Policy::new(Sources::read(folder, holder)?, 0)?;
        files::warn_unless_private(holder);
        Ok(Self(Arc::new(Shared {
            folder: folder.clone(),
            holder: holder.into(),
            identity: policy.own.identity.clone(),
            policy: RwLock::new(Arc::new(policy)),
            roll: PeerRegistry::default(),
        })))
    }

    /// Starts a thread that calls [`refresh`](Self::refresh) four times a second, until the last clone is dropped.
    pub fn watch(self) -> Result<Self, TrustError> {
        let shared = Arc::downgrade(&self.0);
        let watcher = thread::Builder::new().name("certificates".into());
        watcher.spawn(move || keep_fresh(&shared)).map_err(TrustError::Thread)?;
        Ok(self)
    }

    /// Takes up whatever has changed in the files, and dismisses the peers that are no longer trusted.
    /// After an error the earlier files stay in force.
    pub fn refresh(&self) -> Result<(), TrustError> {
        loop {
            let reloaded = self.reload();
            if self.0.roll.review(&self.policy()) {
                return reloaded;
            }
        }
    }

    /// Who this is. No renewal changes that.
    pub fn identity(&self) -> &Identity {
        &self.0.identity
    }

    /// The file with its certificate and key.
    pub fn holders_file(&self) -> &Path {
        &self.0.holder
    }

    /// The certificate that new sessions show.
    pub fn certificate(&self) -> Certificate {
        self.policy().own.clone()
    }

    pub(crate) fn policy(&self) -> Arc<Policy> {
        Arc::clone(&self.0.policy.read().expect(NEVER_POISONED))
    }

    pub(crate) fn roll(&self) -> &PeerRegistry {
        &self.0.roll
    }

    fn reload(&self) -> Result<(), TrustError> {
        let Shared { folder, holder, identity, .. } = &*self.0;
        let (sources, current) = (Sources::read(folder, holder)?, self.policy());
        if sources == current.sources {
            return Ok(());
        }
        let policy = Policy::new(sources, current.edition + 1)?;
        if policy.own.identity != *identity {
            return Err(TrustError::OtherHolder(holder.clone(), policy.own.identity, identity.clone()));
        }
        let serial = policy.own.serial.clone();
        *self.0.policy.write().expect(NEVER_POISONED) = Arc::new(policy);
        tracing::info!("{identity} has taken up changed certificate files; its own certificate is {serial}");
        Ok(())
    }
}

fn keep_fresh(shared: &Weak<Shared>) {
    let mut last_complaint = None;
    loop {
        thread::sleep(LOOK_EVERY);
        let Some(credentials) = shared.upgrade().map(Credentials) else { return };
        let complaint = credentials.refresh().err().map(|error| error.to_string());
        if let Some(text) = complaint.as_ref().filter(|_| complaint != last_complaint) {
            tracing::warn!("the earlier certificate files stay in force: {text}");
        }
        last_complaint = complaint;
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Credentials").field(self.identity()).finish()
    }
}
