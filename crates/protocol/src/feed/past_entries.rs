//! Fetching old, committed entries from whichever witness has them, in its log or [saved](super::Saver).
//!
//! No report says who has saved what. So a replica asks them all, and then keeps to the one that had the entries.

use std::collections::BTreeMap;

use types::{Configuration, Entry, Epoch, Moment, Point, ReplicaId, ReplicaSet, Slot};

use crate::context::{Context, Pace};
use crate::membership::trim::{Mark, still_counts};
use crate::{CallId, CopyReply, CopyRequest, LogRange};

/// Whom a replica may ask, and under which configuration.
#[derive(Clone, Copy)]
pub struct Witnesses<'a> {
    pub nodes: ReplicaSet,
    pub configuration: &'a Configuration,
}

#[derive(Default)]
pub struct PastEntries {
    /// The entry whose successors the calls ask for.
    has: Point,
    epoch: Epoch,
    calls: BTreeMap<CallId, (ReplicaId, Moment)>,
    arrived: Option<(ReplicaId, Vec<Entry>)>,
    /// The witness that had the last entries.
    source: Option<ReplicaId>,
    /// Those that have said in `epoch` that they lack the next.
    lacking: ReplicaSet,
    pace: Pace,
}

impl PastEntries {
    /// Whether all these witnesses have said that they lack the entry after `has`. One that is silent may have it.
    pub fn is_exhausted(&self, has: Point, witnesses: ReplicaSet) -> bool {
        self.has == has && (witnesses - self.lacking).is_empty()
    }

    /// Once a slot. Returns the entries after `has` and up to the slot `needs` that have come.
    pub fn advance(&mut self, cx: &mut Context, witnesses: Witnesses, has: Point, needs: Slot) -> Vec<Entry> {
        if has != self.has {
            *self =
                Self { has, source: self.source, pace: std::mem::take(&mut self.pace), ..Self::default() };
        }
        if std::mem::replace(&mut self.epoch, witnesses.configuration.epoch) != self.epoch {
            self.lacking = ReplicaSet::EMPTY;
        }
        let entries = self.take_arrived(cx, witnesses.configuration, needs);
        self.calls.retain(|call, (_, made)| cx.silence_of(*call, *made) <= cx.timing.hung * 5);
        if entries.is_empty() && self.pace.allows(cx.awake) {
            self.ask(cx, witnesses);
        }
        entries
    }

    fn ask(&mut self, cx: &mut Context, Witnesses { nodes, configuration }: Witnesses) {
        let request = CopyRequest::PastEntries { epoch: configuration.epoch, after: self.has.slot };
        // A call to a machine that was down may never end.
        let recent =
            self.calls.iter().filter(|&(&call, &(_, made))| cx.silence_of(call, made) < cx.timing.hung);
        let awaited: ReplicaSet = recent.map(|(_, &(witness, _))| witness).collect();
        for witness in (self.source.take().map_or(nodes, ReplicaSet::only) - self.lacking - awaited).iter() {
            self.calls.insert(cx.call(witness, request.clone()), (witness, cx.awake));
        }
        self.pace.rest_until(cx.awake + cx.timing.rest);
    }

    fn take_arrived(&mut self, cx: &Context, configuration: &Configuration, needs: Slot) -> Vec<Entry> {
        let Some((witness, entries)) = self.arrived.take() else { return Vec::new() };
        let mut end = self.has;
        let is_next = |entry: &Entry| {
            entry.point.slot <= needs
                && still_counts(configuration, Mark::of(entry))
                && entry.follows(std::mem::replace(&mut end, entry.point))
        };
        let entries: Vec<_> = entries.into_iter().take_while(is_next).collect();
        if entries.is_empty() {
            self.lacking = self.lacking.with(witness);
        } else {
            let bytes = entries.iter().map(|entry| entry.body.len() as u64).sum();
            (self.source, self.pace) = (Some(witness), Pace::default());
            self.pace.spend(cx.awake, bytes, cx.config.tuning.copy_bytes_per_s);
        }
        entries
    }

    /// Takes the reply to any call.
    pub fn handle_reply(&mut self, call: CallId, reply: Option<&CopyReply>) {
        let Some((witness, _)) = self.calls.remove(&call) else { return };
        let entries = match reply {
            Some(CopyReply::Entries(LogRange { entries, committed, .. })) => {
                &entries[..entries.partition_point(|entry| entry.point.slot <= *committed)]
            }
            Some(CopyReply::Committed { entries, .. }) => entries,
            Some(CopyReply::Gone) => return self.lacking = self.lacking.with(witness),
            _ => return,
        };
        self.arrived.get_or_insert_with(|| (witness, entries.to_vec()));
    }
}
