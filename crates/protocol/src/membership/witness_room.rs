//! Whether a witness's log will last until the replica that it stands in for has been replaced.
//!
//! `witness_bytes` is sized for a planned load, and the real one may be many times that. A witness that fills stops its shard. So a
//! replica watches how fast the log fills, and waits no longer for an absent peer than leaves time for a copy. If the copy is
//! late all the same, the frames shrink as the log runs out. Routers then share out what the shard still takes as in any overload,
//! which refuses those who send the most.

use std::time::Duration;

use types::planted::Bug;
use types::{Moment, Version};

use crate::context::Context;
use crate::membership::failure_detector::Evidence;
use crate::ordering::replica::{MAX_THROTTLE, THROTTLE_FROM};
use crate::ordering::witness::FULL;
use crate::recovery::join::slowest_copy;
use crate::transport::datagram::Report;

/// The speed at which a log fills is taken over this share of it, so that a burst counts for little.
const STEP: f64 = 1.0 / 32.0;

#[derive(Default)]
pub struct WitnessRoom {
    /// When the present step began, and how full the log was then.
    step: Option<(Moment, f64)>,
    /// How long the step before it took.
    last_step: Option<Duration>,
}

impl WitnessRoom {
    /// Once a slot: whether a copy of `state_bytes` must begin now, to end before the shard has to slow down.
    pub fn is_running_out(&mut self, cx: &Context, evidence: Evidence<'_>, state_bytes: u64) -> bool {
        let Some(used) = fullest(evidence) else { return false };
        let (began, before) = *self.step.get_or_insert((cx.awake, used));
        if used < before || used >= before + STEP {
            self.last_step = (used > before).then(|| cx.since(began).mul_f64(STEP / (used - before)));
            self.step = Some((cx.awake, used));
        }
        let steps_left = (THROTTLE_FROM - used) / STEP;
        // Loading the copy and catching up take half as long again.
        let needed = slowest_copy(cx, state_bytes).mul_f64(1.5) + cx.timing.recruiting;
        let so_far = self.step.map_or(Duration::ZERO, |(began, _)| cx.since(began));
        let is_short = steps_left <= 0.0
            || self.last_step.is_some_and(|last| last.max(so_far).mul_f64(steps_left) < needed);
        is_short && !Bug::WitnessFillsBeforeRecruit.is_planted()
    }
}

/// How many times the sequencers should halve their frames, so that the last witness lasts until a recruit has caught up.
///
/// Without a recruit no end is in sight, and with another standby there is no need.
pub fn throttle(evidence @ Evidence { configuration, peers, .. }: Evidence<'_>) -> u8 {
    // A recruit of an earlier release would go on fetching the older feed, however slow the shard had become.
    if configuration.recruits.is_empty()
        || configuration.version < Version::RELEASE_0_6
        || Bug::FloodFillsWitness.is_planted()
    {
        return 0;
    }
    let can_stand_in = |it: &Report| it.unhealthy.is_none() && !it.has_place && !it.is_draining;
    let standbys = peers.alive().witnesses() - configuration.listed();
    let has_standby = standbys.iter().any(|it| peers.heard(it).is_some_and(|it| can_stand_in(&it.report)));
    fullest(evidence).filter(|_| !has_standby).map_or(0, throttle_at)
}

/// Whether the witness with this `report` has so little of its log left that the shard may have to slow down for it.
pub fn is_nearly_used_up(report: &Report) -> bool {
    throttle_at(report.share_of_log_used()) > 0
}

fn throttle_at(used: f64) -> u8 {
    let excess = (used - THROTTLE_FROM) / (FULL - THROTTLE_FROM);
    (excess.clamp(0.0, 1.0) * f64::from(MAX_THROTTLE)) as u8
}

/// The largest share of its log that a member witness has used, if one has reported in this epoch.
fn fullest(Evidence { configuration, peers, .. }: Evidence<'_>) -> Option<f64> {
    let witnesses = configuration.member_set().witnesses();
    let reports = witnesses.iter().filter_map(|it| peers.report(it, configuration.epoch));
    reports.map(Report::share_of_log_used).reduce(f64::max)
}
