//! From findings to settings, with the reasons in words. `journal/decisions/doctor.md` has the trials behind the rules.

use std::time::Duration;

use protocol::Timing;
use serde::Serialize;
use types::Tuning;

use crate::doctor::{Findings, LinkFindings};

/// A short measurement misses the worst of a day, so a limit is this many times the worst that was seen.
const MARGIN: u64 = 2;
/// Beyond this a slot costs more waiting than it can save.
const LONGEST_SLOT_MICROS: u64 = 8_000;
/// A wake-up or a sync that often takes this long leaves nothing of a wait of 10 ms.
const SLOW_MICROS: u64 = 5_000;
/// No medium syncs this fast.
const IMPLAUSIBLE_SYNC_MICROS: u64 = 15;

/// What would be chosen without measuring, and what is set now.
#[derive(Clone, Copy, Debug)]
pub struct Baseline {
    /// The slot that suits the grid on healthy hosts.
    pub slot: Duration,
    /// The silence that marks a node as crashed on healthy hosts.
    pub crashed_after: Duration,
    /// The slot that the cluster has.
    pub present_slot: Duration,
    /// Its other timing.
    pub tuning: Tuning,
    /// The `mtu` of its file.
    pub mtu: Option<usize>,
    /// Whether the host is for a router on its own, which syncs nothing.
    pub is_router: bool,
    /// Whether it is for a spare, which closes no slots.
    pub is_spare: bool,
}

/// The settings that suit one host.
#[derive(Clone, Debug, Serialize)]
pub struct Advice {
    /// For a new cluster.
    pub slot_micros: u64,
    /// In those slots.
    pub crash_after: u64,
    /// For a cluster that keeps the slot that it has.
    pub crash_after_for_present_slot: u64,
    /// How far slot clocks may differ, which every answer waits out.
    pub skew_bound_micros: u64,
    /// Why.
    pub reasons: Vec<String>,
    /// What should be put right.
    pub warnings: Vec<String>,
}

impl Advice {
    /// The advice for a host with these findings.
    pub fn new(findings: &Findings, baseline: &Baseline) -> Self {
        if findings.wake_up.p50_micros > SLOW_MICROS {
            return Self::for_starved_host(findings, baseline);
        }
        let (slot_micros, why_slot) = choose_slot(findings, baseline);
        let (silence_micros, why_silence) = choose_silence(findings, baseline);
        let slots = |slot| silence_micros.div_ceil(slot).max(u64::from(baseline.tuning.loss_bound) + 1);
        let (skew_bound_micros, why_skew) = choose_skew_bound(findings, baseline);
        let mut advice = Self {
            slot_micros,
            crash_after: slots(slot_micros),
            crash_after_for_present_slot: slots(baseline.present_slot.as_micros() as u64),
            skew_bound_micros,
            reasons: vec![why_slot, why_silence, why_skew],
            warnings: host_warnings(findings, baseline),
        };
        if advice.crash_after_for_present_slot > baseline.tuning.crash_after.into()
            && silence_micros > baseline.crashed_after.as_micros() as u64
        {
            advice.warnings.push(format!(
                "With crash_after = {}, healthy nodes risk being evicted. With slot_micros = {}, make it {}.",
                baseline.tuning.crash_after,
                baseline.present_slot.as_micros(),
                advice.crash_after_for_present_slot
            ));
        }
        advice.warnings.extend(skew_warning(skew_bound_micros, findings, baseline));
        advice.warnings.extend(findings.links.iter().flat_map(|link| link_warnings(link, baseline)));
        advice
    }

    /// A longer timeout would keep such a node in the cluster, where its shard's requests wait for it. Its other figures mean
    /// nothing, since they include the wait for a core.
    fn for_starved_host(findings: &Findings, baseline: &Baseline) -> Self {
        let slots = |slot: Duration| baseline.crashed_after.as_micros().div_ceil(slot.as_micros()) as u64;
        Self {
            slot_micros: baseline.slot.as_micros() as u64,
            crash_after: slots(baseline.slot),
            crash_after_for_present_slot: slots(baseline.present_slot),
            skew_bound_micros: Tuning::default().skew_bound_micros.into(),
            reasons: vec![
                "These are the usual values. With longer ones its shard would wait for this host instead of going \
                 on without it."
                    .into(),
            ],
            warnings: vec![format!(
                "DO NOT RUN A NODE HERE: the host is starved, and a wake-up is usually {} late. Give it cores of its \
                 own, without a CPU quota, and run all the doctors again.",
                millis(findings.wake_up.p50_micros)
            )],
        }
    }
}

/// A slot that is shorter than the usual sync or wake-up gains nothing: entries queue for those instead.
fn choose_slot(Findings { wake_up, sync, .. }: &Findings, baseline: &Baseline) -> (u64, String) {
    let usual = baseline.slot.as_micros() as u64;
    let needed = wake_up.p50_micros.max(if baseline.is_router { 0 } else { sync.p50_micros });
    let slot = (usual * needed.div_ceil(usual).next_power_of_two()).min(LONGEST_SLOT_MICROS);
    let verdict = if slot == usual {
        "Both fit the usual slot, and a longer one would only add to every wait."
    } else {
        "Shorter slots than this would queue behind that, and cost more packets for no shorter waits."
    };
    let [slot_text, sync, wake_up] = [slot, sync.p50_micros, wake_up.p50_micros].map(millis);
    (
        slot,
        format!(
            "A slot of {slot_text}: a sync usually takes {sync}, and a wake-up is usually {wake_up} late. {verdict}"
        ),
    )
}

fn choose_silence(findings: &Findings, baseline: &Baseline) -> (u64, String) {
    let own = (findings.wake_up.max_micros, "this host once kept the thread waiting for".to_owned());
    let links = findings.links.iter().filter_map(|link| {
        Some((link.traffic?.longest_silence_micros, format!("{} was once silent for", link.name)))
    });
    let (worst, cause) = links.fold(own, Ord::max);
    let usual = baseline.crashed_after.as_micros() as u64;
    let silence = usual.max((MARGIN * worst).next_multiple_of(10_000));
    let verdict = if silence == usual {
        "That is under half of the usual limit, which also waits out a pause of 40 ms."
    } else {
        "The limit is twice that, as a short measurement misses the worst. A real crash stalls its shard for as long."
    };
    (silence, format!("Crashed after {}: {cause} {}. {verdict}", millis(silence), millis(worst)))
}

/// A clock is read across a link, and nobody can tell how a round trip divides between its two directions. So a slot clock
/// may be half a round trip from the one that it follows, and two of them a whole one from each other.
///
/// A spare may be far away, and its distance must not be added to every answer.
fn choose_skew_bound(findings: &Findings, baseline: &Baseline) -> (u64, String) {
    let usual = u64::from(Tuning::default().skew_bound_micros);
    let links = findings.links.iter().filter(|link| !baseline.is_spare && !link.is_to_spare());
    let round_trips = links.filter_map(|link| Some(link.traffic?.round_trip.p50_micros));
    let longest = round_trips.max();
    let bound = longest.unwrap_or(0).next_multiple_of(100).max(usual);
    let cause = longest.map_or("no link between slot clocks was measured".into(), |longest| {
        format!("clocks may differ by a round trip, and the longest usually takes {}", millis(longest))
    });
    (
        bound,
        format!("A skew bound of {}: {cause}. Every answer waits that long after its slot.", millis(bound)),
    )
}

fn skew_warning(advised: u64, findings: &Findings, baseline: &Baseline) -> Option<String> {
    // A link that was not measured may need any bound.
    let has_all_links = findings.links.iter().all(|link| link.is_to_spare() || link.traffic.is_some());
    let present = u64::from(baseline.tuning.skew_bound_micros);
    let harm = if present < advised {
        "positions on different shards may not follow real time"
    } else if present > MARGIN * advised && !baseline.is_spare && has_all_links {
        "every answer waits longer than these links need"
    } else {
        return None;
    };
    Some(format!(
        "With skew_bound_micros = {present}, {harm}. Make it {advised}, or the most that another host needs."
    ))
}

fn host_warnings(findings: &Findings, baseline: &Baseline) -> Vec<String> {
    let Findings { wake_up, sync, may_raise_priority, socket_buffer_bytes, .. } = *findings;
    let slots_for_a_sync = (MARGIN * sync.max_micros).div_ceil(baseline.present_slot.as_micros() as u64);
    let has_disk = !baseline.is_router;
    let warnings = [
        (wake_up.p99_micros > SLOW_MICROS).then(|| {
            format!(
                "One slot in a hundred is over {} late, and every request that needs this host waits for it. No \
                 setting cures that: give it cores of its own, without a CPU quota.",
                millis(wake_up.p99_micros)
            )
        }),
        (has_disk && sync.p99_micros > SLOW_MICROS).then(|| {
            format!(
                "One sync in a hundred takes over {}, and its shard's answers wait for one. Give the node a faster disk, \
                 or one of its own.",
                millis(sync.p99_micros)
            )
        }),
        (has_disk && slots_for_a_sync > baseline.tuning.hung_after.into()).then(|| {
            format!("One sync took {}. Make hung_after at least {slots_for_a_sync}.", millis(sync.max_micros))
        }),
        (has_disk && sync.p50_micros < IMPLAUSIBLE_SYNC_MICROS).then(|| {
            "Syncs are too fast to be real. If this folder is in memory, a power cut loses all of it.".into()
        }),
        (socket_buffer_bytes < net::host::WANTED_BUFFER_BYTES).then(|| {
            format!(
                "Sockets get only {} KiB, which slows a busy link. Set net.core.rmem_max and net.core.wmem_max to {}.",
                socket_buffer_bytes >> 10,
                net::host::WANTED_BUFFER_BYTES
            )
        }),
        (!may_raise_priority).then(|| {
            "This user may not raise a thread's priority. Give the node LimitNICE=-10, as its unit does.".into()
        }),
    ];
    warnings.into_iter().flatten().collect()
}

fn link_warnings(link: &LinkFindings, baseline: &Baseline) -> Vec<String> {
    let name = &link.name;
    let Some(traffic) = link.traffic else {
        return vec![if link.is_heard {
            format!("{name} is heard, but does not hear this host. Open its `transfer` port to UDP.")
        } else {
            format!(
                "The link to {name} was not measured. Run `clockwork doctor --name {name}` there at the same time, \
                 and open the `transfer` ports to UDP."
            )
        }];
    };
    let assumed_mtu = baseline.mtu.or(link.route_mtu).filter(|&assumed| assumed > traffic.mtu);
    // The distance between sites was chosen, so only what comes on top of it is a defect.
    let distance = baseline.tuning.min_sites.map_or(0, |_| traffic.round_trip.p50_micros);
    let warnings = [
        (Duration::from_micros(distance) > Timing::LONGEST_ROUND_TRIP).then(|| {
 format!("A round trip to {name} takes {}. Sites may be at most {:?} apart.", millis(distance), Timing::LONGEST_ROUND_TRIP)
 }),
        assumed_mtu.map(|assumed| {
            format!("A node would send {name} packets of {assumed} bytes, which do not arrive. Set mtu = {}.", traffic.mtu)
        }),
        (traffic.longest_loss > baseline.tuning.loss_bound.into()).then(|| {
            format!(
                "{} packets in a row from {name} were lost, which is beyond loss_bound. Requests wait through such \
                 a burst, so find where they are dropped.",
                traffic.longest_loss
            )
        }),
        (traffic.round_trip.p99_micros > distance + SLOW_MICROS).then(|| {
            format!(
                "One round trip to {name} in a hundred takes over {}, and every answer waits for one.",
                millis(traffic.round_trip.p99_micros)
            )
        }),
    ];
    warnings.into_iter().flatten().collect()
}

/// A time in microseconds, for reading.
pub fn millis(micros: u64) -> String {
    let decimals = if micros.is_multiple_of(1_000) || micros >= 10_000 { 0 } else { 2 };
    format!("{:.decimals$} ms", micros as f64 / 1e3)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::doctor::{Spread, Traffic};

    fn advise(change: impl FnOnce(&mut Findings, &mut Traffic)) -> Advice {
        advise_with(|_| {}, change)
    }

    fn advise_with(set: fn(&mut Baseline), change: impl FnOnce(&mut Findings, &mut Traffic)) -> Advice {
        let quick = Spread { p50_micros: 200, p99_micros: 900, max_micros: 4_000 };
        let socket_buffer_bytes = net::host::WANTED_BUFFER_BYTES;
        let mut findings = Findings {
            wake_up: quick,
            sync: quick,
            may_raise_priority: true,
            socket_buffer_bytes,
            links: Vec::new(),
        };
        let mut traffic = Traffic { round_trip: quick, mtu: 9_000, ..Traffic::default() };
        change(&mut findings, &mut traffic);
        let (name, traffic) = ("r1s0".into(), Some(traffic));
        findings.links.push(LinkFindings { name, route_mtu: Some(9_000), traffic, is_heard: true });
        let (slot, crashed_after) = (Duration::from_millis(1), Duration::from_millis(50));
        let mut baseline = Baseline {
            slot,
            crashed_after,
            present_slot: slot,
            tuning: Tuning::default(),
            mtu: None,
            is_router: false,
            is_spare: false,
        };
        set(&mut baseline);
        Advice::new(&findings, &baseline)
    }

    #[test]
    fn a_healthy_host_keeps_the_usual_timing() {
        let advice = advise(|_, _| {});
        assert_eq!((advice.slot_micros, advice.crash_after, advice.warnings), (1_000, 50, vec![]));
    }

    #[test]
    fn a_slow_disk_lengthens_the_slot_but_not_the_failover() {
        let advice = advise(|findings, _| findings.sync.p50_micros = 1_700);
        assert_eq!(
            (advice.slot_micros, advice.crash_after, advice.crash_after_for_present_slot),
            (2_000, 25, 50)
        );
    }

    #[test]
    fn the_longest_silence_sets_crash_after_and_is_named() {
        let advice = advise(|_, traffic| traffic.longest_silence_micros = 83_000);
        assert_eq!((advice.slot_micros, advice.crash_after), (1_000, 170));
        assert!(advice.reasons[1].contains("r1s0 was once silent for 83 ms"), "{advice:?}");
    }

    #[test]
    fn the_skew_bound_covers_a_round_trip_and_no_more() {
        let far = advise(|_, traffic| traffic.round_trip.p50_micros = 1_240);
        assert_eq!(far.skew_bound_micros, 1_300);
        assert!(matches!(&far.warnings[..], [only] if only.contains("may not follow real time")), "{far:?}");
        let wide = advise_with(|baseline| baseline.tuning.skew_bound_micros = 2_000, |_, _| {});
        assert!(matches!(&wide.warnings[..], [only] if only.contains("Make it 500")), "{wide:?}");
    }

    #[test]
    fn a_link_that_was_not_measured_leaves_a_wide_skew_bound_alone() {
        let silent = LinkFindings { name: "r2s0".into(), route_mtu: None, traffic: None, is_heard: false };
        let advice = advise_with(|it| it.tuning.skew_bound_micros = 2_000, |it, _| it.links.push(silent));
        assert!(advice.warnings.iter().all(|it| !it.contains("skew_bound_micros")), "{advice:?}");
    }

    #[test]
    fn a_distant_spare_does_not_widen_the_skew_bound() {
        let far = Spread { p50_micros: 70_000, p99_micros: 71_000, max_micros: 72_000 };
        let of_node = advise_with(
            |baseline| baseline.tuning.min_sites = Some(2),
            |findings, near| {
                let traffic = Some(Traffic { round_trip: far, ..*near });
                findings.links.push(LinkFindings {
                    name: "spare0".into(),
                    route_mtu: None,
                    traffic,
                    is_heard: true,
                });
            },
        );
        assert_eq!((of_node.skew_bound_micros, of_node.warnings), (500, vec![]));
        let of_spare =
            advise_with(|baseline| baseline.is_spare = true, |_, traffic| traffic.round_trip = far);
        assert_eq!(of_spare.skew_bound_micros, 500);
    }

    #[test]
    fn a_routers_disk_does_not_matter() {
        let slow = Spread { p50_micros: 7_000, p99_micros: 90_000, max_micros: 900_000 };
        let advice = advise_with(|baseline| baseline.is_router = true, |findings, _| findings.sync = slow);
        assert_eq!((advice.slot_micros, advice.warnings), (1_000, vec![]));
    }

    #[test]
    fn a_starved_host_is_not_accommodated() {
        let late = Spread { p50_micros: 28_000, p99_micros: 72_000, max_micros: 83_000 };
        let advice = advise(|findings, _| (findings.wake_up, findings.sync) = (late, late));
        assert_eq!((advice.slot_micros, advice.crash_after), (1_000, 50));
        assert!(matches!(&advice.warnings[..], [only] if only.contains("starved")), "{advice:?}");
    }

    #[test]
    fn each_defect_gets_one_warning_that_says_what_to_do() {
        let warns = |words: &str, change: fn(&mut Findings, &mut Traffic)| {
            let warnings = advise(change).warnings;
            assert!(matches!(&warnings[..], [only] if only.contains(words)), "{words}: {warnings:?}");
        };
        warns("Set mtu = 1450", |_, traffic| traffic.mtu = 1_450);
        warns("beyond loss_bound", |_, traffic| traffic.longest_loss = 4);
        warns("rmem_max", |findings, _| findings.socket_buffer_bytes = 212_992);
        warns("hung_after at least 1400", |findings, _| findings.sync.max_micros = 700_000);
        warns("too fast", |findings, _| findings.sync.p50_micros = 3);
        warns("make it 120", |findings, _| findings.wake_up.max_micros = 60_000);
    }
}
