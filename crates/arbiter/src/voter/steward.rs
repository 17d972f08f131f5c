//! The thread that drives a voter's steward, and follows the cluster file.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use config::Cluster;
use register::{Seat, Steward, tolerance};
use tls::Credentials;
use types::Grid;

use crate::links::{Links, Transport};
use crate::message::directory_of;
use crate::timing::{FOLLOW_EVERY, now};

/// What that thread tells the others.
pub(super) struct Outlook {
    grid: Mutex<Grid>,
    is_cut_off: AtomicBool,
}

impl Outlook {
    pub fn new(cluster: &Cluster) -> Self {
        Self { grid: Mutex::new(cluster.grid), is_cut_off: AtomicBool::new(false) }
    }

    /// As the cluster file lately had it.
    pub fn grid(&self) -> Grid {
        *self.locked_grid()
    }

    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off.load(Ordering::SeqCst)
    }

    fn locked_grid(&self) -> MutexGuard<'_, Grid> {
        self.grid.lock().expect("nothing panics while it has this lock")
    }
}

pub(super) fn run(cluster: &Cluster, seat: Seat, credentials: Credentials, outlook: &Outlook) -> ! {
    let (mut links, mut follower) = (Links::new(cluster, credentials), cluster.follow());
    let f_of = |cluster: &Cluster| tolerance(cluster.voters.len(), cluster.grid.replicas);
    let replace_after = Duration::from_millis(cluster.tuning.replace_after_millis.into());
    let mut steward = Steward::new(seat, directory_of(cluster), f_of(cluster), replace_after);
    let mut follow_at = now() + FOLLOW_EVERY;
    loop {
        if now() >= follow_at {
            let cluster = follower.look();
            steward.set_directory(directory_of(cluster));
            steward.set_f(f_of(cluster));
            *outlook.locked_grid() = cluster.grid;
            follow_at = now() + FOLLOW_EVERY;
        }
        steward.tick(now());
        outlook.is_cut_off.store(steward.is_cut_off(), Ordering::SeqCst);
        while let Some((peer, request)) = steward.poll_request() {
            links.send(peer, request);
        }
        for reply in links.receive(steward.deadline().unwrap_or(follow_at)) {
            steward.handle(now(), reply);
        }
    }
}
