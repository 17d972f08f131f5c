//! Fetching one file of the feed from whichever replica brings it first.
//!
//! A source whose link is slow may be the only one, or the slow link may be this node's own, so a reply that keeps coming is
//! never given up. But another source may be much faster. So once a file is late the others are asked for it too.

use std::time::Duration;

use types::{Moment, ReplicaId, ReplicaSet, Slot};

use super::fetch::{Fetch, Fetched};
use crate::context::Context;
use crate::{CallId, CopyReply, CopyRequest};

/// The source that was the first of several to bring a file.
#[derive(Clone, Copy)]
pub struct Winner {
    pub source: ReplicaId,
    took: Duration,
}

pub struct Race {
    /// The file is the one with this entry.
    slot: Slot,
    /// Each with its beginning.
    fetches: Vec<(Fetch, Moment)>,
    /// Those that have the entry too, and are asked when it is late.
    rivals: ReplicaSet,
    late_at: Moment,
    is_contested: bool,
}

impl Race {
    /// The last `winner` has shown that no other is faster, unless it now takes far longer than it did.
    pub fn new(
        cx: &mut Context,
        slot: Slot,
        source: ReplicaId,
        rivals: ReplicaSet,
        winner: Option<Winner>,
    ) -> Self {
        let earned = winner.filter(|it| it.source == source).map_or(Duration::ZERO, |it| it.took * 2);
        let late_at = cx.awake + earned.max(cx.timing.hung * 5);
        let mut race = Self { slot, fetches: Vec::new(), rivals, late_at, is_contested: false };
        race.ask(cx, source);
        race
    }

    fn ask(&mut self, cx: &mut Context, source: ReplicaId) {
        self.fetches.push((Fetch::new(cx, source, CopyRequest::Feed(self.slot)), cx.awake));
    }

    /// Whether every call has failed or has long stood still.
    pub fn is_lost(&self, cx: &Context) -> bool {
        self.fetches.iter().all(|(fetch, _)| fetch.is_overdue(cx))
    }

    pub fn advance(&mut self, cx: &mut Context) {
        if cx.awake > self.late_at {
            for rival in std::mem::take(&mut self.rivals).iter() {
                self.ask(cx, rival);
                self.is_contested = true;
            }
        }
    }

    /// Takes the reply to any call. Returns a source and its outcome, if that ends its fetch.
    pub fn handle_reply(
        &mut self,
        cx: &mut Context,
        call: CallId,
        reply: Option<&CopyReply>,
        winner: &mut Option<Winner>,
    ) -> Option<(ReplicaId, Fetched)> {
        let mut fetches = self.fetches.iter_mut().enumerate();
        let (index, fetched) =
            fetches.find_map(|(index, (fetch, _))| Some((index, fetch.handle_reply(cx, call, reply)?)))?;
        let (Fetch { source, .. }, began) = self.fetches.remove(index);
        if self.is_contested && matches!(fetched, Fetched::Blocks(_)) {
            *winner = Some(Winner { source, took: cx.since(began) });
        }
        Some((source, fetched))
    }
}
