//! Keeping a program out of a cluster whose version it does not speak (Rule U2), and taking up a newer version (Rule U4).
//!
//! A process with a disk hears of the version in every reply of the voters. Routers and edges do not call the voters, so they
//! read it from the nodes' greetings.

use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::Duration;
use std::{fs, thread};

use config::Cluster;
use net::host::Priority;
use net::{Connection, Terms};
use rand::seq::IteratorRandom;
use tls::Credentials;
use types::{Admission, NodeId, Version, Versions, WrongRelease};

use crate::inbox::{Inbox, Input};
use crate::{NodeError, PEER_TERMS, threads};

/// In a process's `data_dir`. It has the version in use as a decimal number, once an older program could misread the folder.
const MARK: &str = "version";
/// The same again. Older programs read the mark as a bare number, so it can have no checksum.
const COPY_OF_MARK: &str = "version-copy";

/// How often a router or an edge greets one node. The nodes must not forget an edge if one greeting fails.
const GREET_EVERY: Duration = Duration::from_secs(2);
/// The same until it has learned the version in use, without which a router admits only what every version has.
const GREET_AT_FIRST_EVERY: Duration = Duration::from_millis(250);
/// How long a greeting may take.
const GREETING_TIMEOUT: Duration = Duration::from_millis(500);
/// So many are greeted at once by a program that starts, as some may be down.
const GREETED_AT_START: usize = 3;

/// Fails if this program cannot work in the folder of `me`, or in its cluster. It comes before anything is written.
pub(crate) fn check_at_start(
    cluster: &Cluster,
    me: NodeId,
    credentials: &Credentials,
) -> Result<(), NodeError> {
    if me.is_router() {
        return Ok(check_version(cluster, credentials)?);
    }
    // Only the voters know whether a cluster of an earlier version has been migrated.
    let mark = read_mark(&cluster.node(me).data_dir).filter(|&it| it >= Version::OLDEST);
    mark.map_or(Ok(()), net::versions::take_up)?;
    Ok(arbiter::check_release(cluster, credentials)?)
}

/// A mark that differs from its copy is damaged or half written, and counts as none. The first reply of the voters has it written again.
fn read_mark(folder: &Path) -> Option<Version> {
    let [mark, copy] =
        [MARK, COPY_OF_MARK].map(|name| fs::read_to_string(folder.join(name)).ok()?.trim().parse().ok());
    mark.filter(|_| mark == copy).map(Version)
}

/// Stands between the voters and the members of one process.
pub(crate) struct Gate {
    admission: Admission,
    folder: PathBuf,
    /// What the folder is known to be marked with. The version in use may have been learned by a neighbour.
    mark: Option<Version>,
}

impl Gate {
    pub(crate) fn new(cluster: &Cluster, me: NodeId) -> Self {
        let folder = cluster.node(me).data_dir.clone();
        Self { admission: Admission::new(Versions::CURRENT), folder, mark: None }
    }

    /// A member may see `report` only after this. So the folder is marked before anything of a newer version gets into it.
    pub(crate) fn pass(&mut self, report: &arbiter::Report) -> Result<(), NodeError> {
        static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
        self.admission.join(report.versions)?;
        let _turn = ONE_AT_A_TIME.lock().expect("a panic stops the process");
        let Some(version) =
            report.version_in_use().max(net::versions::in_use()).filter(|&it| Some(it) > self.mark)
        else {
            return Ok(());
        };
        Versions::CURRENT.expect(version)?;
        if version > Versions::CURRENT.oldest && read_mark(&self.folder) < Some(version) {
            for path in [MARK, COPY_OF_MARK].map(|name| self.folder.join(name)) {
                durable::replace(&path, format!("{version}\n").as_bytes(), 0o600)
                    .map_err(|cause| NodeError::VersionFile { path, cause })?;
            }
            tracing::info!(
                "the cluster uses version {version}, so this process cannot go back to a release that lacks it"
            );
        }
        self.mark = Some(version);
        Ok(net::versions::take_up(version)?)
    }
}

/// Has a router end once it is of the wrong release.
pub(crate) fn start_watch(cluster: Cluster, credentials: Credentials, inbox: Inbox) -> Result<(), NodeError> {
    let watch = move || inbox.post(Input::Failed(watch_version(&cluster, &credentials).into()));
    threads::spawn("version", Priority::Normal, watch)
}

/// For a router or an edge. It returns only if the cluster uses a version that this program does not speak.
pub fn watch_version(cluster: &Cluster, credentials: &Credentials) -> WrongRelease {
    let mut follower = cluster.follow();
    loop {
        thread::sleep(if net::versions::in_use().is_some() { GREET_EVERY } else { GREET_AT_FIRST_EVERY });
        if let Err(why) = greet_some(1, follower.look(), credentials) {
            return why;
        }
    }
}

/// For a program that does not call the voters, as it starts. It passes if no node tells the version in use.
pub fn check_version(cluster: &Cluster, credentials: &Credentials) -> Result<(), WrongRelease> {
    greet_some(GREETED_AT_START, cluster, credentials)
}

/// Goes by the first of so many nodes to tell the version in use.
fn greet_some(count: usize, cluster: &Cluster, credentials: &Credentials) -> Result<(), WrongRelease> {
    let terms = Terms { timeout: GREETING_TIMEOUT, ..PEER_TERMS };
    let greetings =
        cluster.grid.with_disks().iter().choose_multiple(&mut rand::rng(), count).into_iter().map(|node| {
            let (address, identity) = (cluster.node(node).transfer.clone(), cluster.identity_of(node));
            let credentials = credentials.clone();
            move || {
                Connection::greeting_of(address.resolve().ok()?, &identity, terms, &credentials).ok()?.in_use
            }
        });
    let told = net::first_answer(greetings, GREETING_TIMEOUT);
    // A node that has been away may tell of an earlier version than is known.
    told.max(net::versions::in_use()).map_or(Ok(()), net::versions::take_up)
}
