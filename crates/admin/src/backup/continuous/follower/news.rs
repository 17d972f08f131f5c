//! Telling a few of the cluster's processes how far the backup has got, for `status`, the status page and the alerts.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use net::Link;
use server::{PEER_TERMS, PeerCall, PeerReply};
use types::ShardId;

use super::Run;

/// The first shard's replicas, and some of those that may take their places.
const MOST_TOLD: usize = 6;
const BETWEEN_CALLS: Duration = Duration::from_millis(250);
const AFTER_A_FAILURE: Duration = Duration::from_secs(2);

/// Each has a thread, so that one which is away delays no other.
pub(super) fn start(run: &Arc<Run>) {
    for place in 0..MOST_TOLD {
        run.spawn("news".into(), move |run| {
            let mut file = run.cluster.follow();
            while !run.is_over() {
                // Processes come and go with the file, and their numbers with them.
                let cluster = file.look();
                if let Some(&process) = cluster.grid.search_order(ShardId(0)).get(place) {
                    let (address, identity) =
                        (cluster.node(process).transfer.clone(), cluster.identity_of(process));
                    let mut link = Link::new(address, identity, PEER_TERMS, run.credentials.clone());
                    let mut tell = |news| link.call::<PeerReply>(&PeerCall::BackupReached(news)).is_ok();
                    while !run.is_over() && run.keeper.reported().is_none_or(&mut tell) {
                        thread::sleep(BETWEEN_CALLS);
                    }
                }
                thread::sleep(AFTER_A_FAILURE);
            }
            Ok(())
        });
    }
}
