//! A process's certificate and whom it trusts, kept up to date with their files.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock, RwLock, Weak};
use std::time::Duration;
use std::{fmt, thread};

use crate::files::PemFile;
use crate::kept::KeptFile;
use crate::peer::PeerRegistry;
use crate::policy::{Policy, Sources};
use crate::revocations::Lists;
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
    /// Whoever reads the files has this lock until the policy is replaced.
    lists: Mutex<Lists>,
    lacks_list: AtomicBool,
    /// The thread that saves the revocations.
    keeper: OnceLock<thread::Thread>,
    roll: PeerRegistry,
}

impl Credentials {
    /// Reads the `holder`'s certificate and key, and the authorities and revocations of `folder`.
    ///
    /// That is enough for one call. Whatever runs for longer must also [`watch`](Self::watch).
    pub fn load(folder: &Folder, holder: &Path) -> Result<Self, TrustError> {
        // The holder's file is read first, since a new authority is added before its certificates are issued.
        let sources =
            Sources { holder: PemFile::read(holder)?, authorities: PemFile::read(&folder.authorities())? };
        let mut lists = Lists::default();
        lists.take_up(PemFile::read(&folder.revoked())?, &sources.authorities)?;
        let policy = Policy::new(sources, Arc::clone(&lists.known), 0)?;
        files::warn_unless_private(holder);
        Ok(Self(Arc::new(Shared {
            folder: folder.clone(),
            holder: holder.into(),
            identity: policy.own.identity.clone(),
            policy: RwLock::new(Arc::new(policy)),
            lists: Mutex::new(lists),
            lacks_list: false.into(),
            keeper: OnceLock::new(),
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

    /// Takes up the revocations that earlier lives of this process have kept in `folder`, and keeps all further ones there.
    /// Whoever lets holders in calls this once, before it listens.
    pub fn keep_revocations_in(&self, folder: &Path) -> Result<(), TrustError> {
        let (file, shared) = (KeptFile::new(folder, self.identity().cluster()), Arc::downgrade(&self.0));
        self.0.lists.lock().expect(NEVER_POISONED).recall(&file);
        // Whoever watches the files reports their faults.
        self.refresh_each();
        // It has a thread of its own, so that a disk that hangs delays no revocation.
        let keeper = thread::Builder::new().name("revocations".into());
        let keeper = keeper.spawn(move || keep_saved(&shared, &file)).map_err(TrustError::Thread)?;
        _ = self.0.keeper.set(keeper.thread().clone());
        Ok(())
    }

    /// Takes up whatever has changed in the files, and dismisses the peers that are no longer trusted.
    /// For a file that cannot be used, its earlier contents stay in force, and the other files are taken up all the same.
    pub fn refresh(&self) -> Result<(), TrustError> {
        self.refresh_each().into_iter().next().map_or(Ok(()), Err)
    }

    /// Whether `revoked.pem` could not be used when it was last read. A holder that has been revoked may then be let in.
    pub fn lacks_revocation_list(&self) -> bool {
        self.0.lacks_list.load(Relaxed)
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

    /// Returns what is wrong with the files.
    fn refresh_each(&self) -> Vec<TrustError> {
        loop {
            let faults = self.reload();
            if self.0.roll.review(&self.policy()) {
                return faults;
            }
        }
    }

    fn reload(&self) -> Vec<TrustError> {
        let Shared { folder, holder, lists, lacks_list, keeper, .. } = &*self.0;
        let mut lists = lists.lock().expect(NEVER_POISONED);
        let current = self.policy();
        let old = &current.sources;
        let listed = PemFile::read(&folder.revoked()).and_then(|file| lists.take_up(file, &old.authorities));
        lacks_list.store(listed.is_err(), Relaxed);
        keeper.get().inspect(|it| it.unpark());
        let mut faults = Vec::from_iter(listed.err());
        let mut read = |path: &Path, old: &PemFile| {
            let new = PemFile::read(path).map_err(|error| faults.push(error)).ok().filter(|new| new != old);
            Vec::from_iter(new.into_iter().chain([old.clone()]))
        };
        let (holders, authorities) =
            (read(holder, &old.holder), read(&folder.authorities(), &old.authorities));
        // Either of the two may be at fault. The last pair is the one in force, which can always take the new revocations.
        let pairs = authorities.iter().flat_map(|authorities| {
            holders.iter().map(|holder| Sources { holder: holder.clone(), authorities: authorities.clone() })
        });
        let misfits = Vec::from_iter(pairs.map_while(|sources| self.adopt(sources, &lists, &current).err()));
        faults.extend(misfits.into_iter().next());
        faults
    }

    fn adopt(&self, sources: Sources, lists: &Lists, current: &Policy) -> Result<(), TrustError> {
        let Shared { holder, identity, .. } = &*self.0;
        if sources == current.sources && Arc::ptr_eq(&lists.known, &current.verifier.revocations) {
            return Ok(());
        }
        let policy = Policy::new(sources, Arc::clone(&lists.known), current.edition + 1)?;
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
    let mut last_complaints = Vec::new();
    loop {
        thread::sleep(LOOK_EVERY);
        let Some(credentials) = shared.upgrade().map(Credentials) else { return };
        let complaints = Vec::from_iter(credentials.refresh_each().iter().map(TrustError::to_string));
        for text in complaints.iter().filter(|text| !last_complaints.contains(*text)) {
            tracing::warn!("the earlier certificate files stay in force: {text}");
        }
        last_complaints = complaints;
    }
}

fn keep_saved(shared: &Weak<Shared>, file: &KeptFile) {
    let (mut saved, mut has_failed) = (0, false);
    while let Some(shared) = shared.upgrade() {
        let lists = shared.lists.lock().expect(NEVER_POISONED);
        let (edition, news) = (lists.edition, (lists.edition > saved).then(|| lists.to_keep()).flatten());
        drop(lists);
        drop(shared);
        let written = news.map_or(Ok(()), |it| file.write(&it));
        match &written {
            Ok(()) => saved = edition,
            Err(_) if has_failed => {}
            Err(error) => tracing::warn!(
                "a start beside an old revoked.pem would forget revocations, as {file} cannot be written: {error}"
            ),
        }
        has_failed = written.is_err();
        thread::park_timeout(LOOK_EVERY);
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Credentials").field(self.identity()).finish()
    }
}
