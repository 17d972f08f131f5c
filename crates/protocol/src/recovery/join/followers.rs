//! Keeping entries for a retired witness that has no room for a replica.
//!
//! It may not skip what a silent replica needs (Rule 18), and cannot be recruited. So it can stand in again only if some log
//! continues its stretch, however long it has been away. Members therefore keep what it lacks in their [`Backlog`].
//!
//! Nothing rests on that, so it takes only spare disk space, and ends before the shard would slow down for it.

use std::collections::BTreeMap;

use storage::Log;
use types::planted::Bug;
use types::{Configuration, ReplicaId, Slot};

use super::backlog::Backlog;
use crate::context::Context;
use crate::membership::peers::Peers;
use crate::ordering::replica::THROTTLE_FROM;

/// The listed witnesses that last said that they have no room for a replica, each with the last entry that it is known to have.
#[derive(Default)]
pub struct Followers(BTreeMap<ReplicaId, Slot>);

impl Followers {
    /// Once a slot.
    pub fn listen(&mut self, configuration: &Configuration, peers: &Peers) {
        let listed = configuration.listed().witnesses();
        self.0.retain(|&witness, _| listed.contains(witness));
        for witness in listed.iter() {
            let Some(report) = peers.report(witness, configuration.epoch) else { continue };
            if report.can_replace || Bug::NoBacklogForRetiredWitness.is_planted() {
                self.0.remove(&witness);
            } else {
                let synced = report.standing.durable().unwrap_or(report.committed);
                let has = self.0.entry(witness).or_default();
                *has = synced.min(report.committed).slot.max(*has);
            }
        }
    }

    /// The slot after which to keep the entries for those that are retired, if there is one.
    pub fn need(
        &self,
        cx: &Context,
        configuration: &Configuration,
        (log, backlog): (&Log, &Backlog),
    ) -> Option<Slot> {
        let is_out_of_the_way = |&after: &Slot| {
            let position = backlog.position_for(log, after);
            position.is_some_and(|it| log.share_after(it) <= THROTTLE_FROM)
        };
        // Its own ring could not take more.
        let could_log = |&after: &Slot| {
            let first = backlog.pieces_after(after).next();
            first.is_none_or(|it| log.bytes_after(it.position) <= cx.config.tuning.witness_bytes)
        };
        let ends = self.0.iter().filter_map(|(it, &has)| Some(configuration.retired.get(it)?.slot.max(has)));
        ends.filter(is_out_of_the_way).filter(could_log).min()
    }
}
