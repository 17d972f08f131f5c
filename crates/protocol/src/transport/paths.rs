//! The datagrams that a node sends each of its peers, and whether full-sized ones get there.
//!
//! Behind a wrong MTU, short datagrams pass and long ones vanish. The sender then looks alive while its commands
//! never arrive, and the link alone cannot show which of its ends is at fault. So a node whose retransmissions keep
//! being lost doubts all its paths: it pads every heartbeat to full size until the receiver says that it got one. A bad
//! sender thus falls silent, a bad receiver hears nobody, and the ordinary failure detector handles both.
//!
//! Between a replica and a standby there is no link to show that. So each end [tries](super::Trial) the path with a *probe*, a padded
//! heartbeat after an ordinary one, and with a call. The receipt says which of the two heartbeats was the last to arrive.
//! Every choice of a witness or a source prefers the paths that pass, and rules out none.

use std::collections::BTreeMap;

use types::planted::Bug;
use types::{Epoch, Moment, ReplicaId, ReplicaSet, Slot};

use super::MIN_DATAGRAM_BYTES;
use super::trial::{MOST_LOSSES, Trial};
use crate::context::Context;
use crate::{CallId, CopyRequest};

/// A stream makes up for losses by itself. But the first call may have gone to one that had been closed.
const LOSSES_FOR_A_CALL: u32 = MOST_LOSSES / 2;

#[derive(Clone, Copy, Default)]
struct Path {
    sent: u64,
    frame_ended_at: Moment,
    /// The number of the first padded datagram, until the receiver has seen one.
    doubted_from: Option<u64>,
    trials: Trials,
}

#[derive(Clone, Copy, Default)]
struct Trials {
    datagrams: Trial,
    /// The number of the probe that awaits its receipt, and whether the heartbeat before it has had one.
    probe: Option<(u64, bool)>,
    calls: Trial,
    /// The call that awaits its reply, and when it was made.
    call: Option<(CallId, Moment)>,
}

#[derive(Default)]
pub struct Paths {
    paths: BTreeMap<ReplicaId, Path>,
    /// The length of the last probe from each spare, in whichever of its lives.
    probe_bytes: BTreeMap<ReplicaId, usize>,
    /// The nodes that are due a frame.
    pub due: ReplicaSet,
    /// The node that is due a probe, before any other datagram.
    pub probe_due: Option<ReplicaId>,
}

impl Paths {
    /// Numbers the next datagram to `node`.
    pub fn next_number(&mut self, node: ReplicaId) -> u64 {
        let path = self.paths.entry(node).or_default();
        path.sent += 1;
        path.sent
    }

    /// Notes that `node` has had the frame which it was due.
    pub fn end_frame(&mut self, cx: &Context, node: ReplicaId) {
        self.due = self.due.without(node);
        self.paths.entry(node).or_default().frame_ended_at = cx.awake;
    }

    /// Whether a path at this `pace` is due a frame in this slot.
    pub fn is_heartbeat_due(&self, cx: &Context, node: ReplicaId, pace: u8) -> bool {
        let is_recent = |path: &Path| cx.since(path.frame_ended_at) < cx.timing.slot * pace.into();
        pace == 1 || !self.paths.get(&node).is_some_and(is_recent)
    }

    pub fn doubt_all(&mut self) {
        self.paths.values_mut().for_each(|path| _ = path.doubted_from.get_or_insert(path.sent + 1));
    }

    pub fn is_doubted(&self, node: ReplicaId) -> bool {
        self.paths.get(&node).is_some_and(|path| path.doubted_from.is_some())
    }

    /// Takes `node`'s word on the newest heartbeat that reached it.
    pub fn handle_receipt(&mut self, node: ReplicaId, newest_heartbeat: u64) {
        let (path, may_lapse) =
            (self.paths.entry(node).or_default(), !Bug::PathVerdictNeverLapses.is_planted());
        path.doubted_from.take_if(|first| may_lapse && (*first..=path.sent).contains(&newest_heartbeat));
        let Trials { datagrams, probe, .. } = &mut path.trials;
        match probe.take() {
            Some((number, _)) if newest_heartbeat < number => {
                *probe = Some((number, newest_heartbeat == number - 1))
            }
            Some((number, _)) if newest_heartbeat == number => datagrams.pass(),
            Some((_, true)) => datagrams.lose(1),
            // A receipt that skips both heartbeats says nothing.
            _ => {}
        }
    }

    /// Has a probe follow the frame that `node` has just been sent, if it is time for one.
    pub fn try_datagram(&mut self, cx: &Context, node: ReplicaId) {
        let Path { sent, trials, .. } = self.paths.entry(node).or_default();
        if trials.probe.is_none() && trials.datagrams.begin(cx.awake, &cx.timing) {
            (trials.probe, self.probe_due) = (Some((*sent + 1, false)), Some(node));
        }
    }

    /// Takes a probe of so many `bytes` from a standby, whose process may have been given a lower `mtu`. Only a replica goes by this,
    /// so two ends never copy a length from each other.
    pub fn handle_probe(&mut self, standby: ReplicaId, bytes: usize) {
        self.probe_bytes.insert(standby.as_replica(), bytes.max(MIN_DATAGRAM_BYTES));
    }

    /// The length of a datagram to `node`, whose route is said to carry `most`.
    pub fn fit(&self, node: ReplicaId, most: usize) -> usize {
        self.probe_bytes.get(&node.as_replica()).map_or(most, |&bytes| bytes.min(most))
    }

    /// Calls `node`, if it is time to. It asks for an epoch that nobody is in, so the reply costs nothing.
    pub fn try_call(&mut self, cx: &mut Context, node: ReplicaId) {
        let trials = &mut self.paths.entry(node).or_default().trials;
        if trials.call.take_if(|(_, made)| cx.since(*made) > cx.timing.call_overdue).is_some() {
            trials.calls.lose(LOSSES_FOR_A_CALL);
        }
        if trials.call.is_none() && trials.calls.begin(cx.awake, &cx.timing) {
            let request = CopyRequest::Entries { epoch: Epoch(u64::MAX), has: Slot(0), after: Slot(0) };
            trials.call = Some((cx.call(node, request), cx.awake));
        }
    }

    /// Takes the end of any call.
    pub fn handle_reply(&mut self, call: CallId, has_reply: bool) {
        let mut all = self.paths.iter_mut().map(|(&node, path)| (node, &mut path.trials));
        let Some((node, trials)) = all.find(|(_, it)| it.call.is_some_and(|(id, _)| id == call)) else {
            return;
        };
        trials.call = None;
        if !has_reply {
            return trials.calls.lose(LOSSES_FOR_A_CALL);
        }
        if !trials.calls.has_passed() {
            self.due = self.due.with(node);
        }
        trials.calls.pass();
    }

    /// What was shown before a silence or a restart no longer counts.
    pub fn forget_trials(&mut self, node: ReplicaId) {
        self.paths.entry(node).or_default().trials = Trials::default();
    }

    pub fn is_untried(&self, node: ReplicaId) -> bool {
        self.paths
            .get(&node)
            .is_none_or(|it| !it.trials.datagrams.is_open() && !it.trials.datagrams.has_passed())
    }

    pub fn carries_long_datagrams(&self, node: ReplicaId) -> bool {
        self.paths.get(&node).is_some_and(|path| path.trials.datagrams.has_passed())
    }

    /// Whether both trials from this end have passed.
    pub fn has_passed(&self, node: ReplicaId) -> bool {
        self.carries_long_datagrams(node) && self.paths[&node].trials.calls.has_passed()
    }

    /// Whether the last calls to `node` have all failed.
    pub fn loses_calls(&self, node: ReplicaId) -> bool {
        self.paths.get(&node).is_some_and(|path| path.trials.calls.has_failed())
    }
}
