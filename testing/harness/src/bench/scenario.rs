//! What happens to the cluster, and what that shows.

use std::fmt;
use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use load::{Figures, Latency};
use serde::Serialize;
use server::admin;
use types::NodeSet;

use crate::Process;
use crate::bench::comeback::Comeback;
use crate::bench::history::History;
use crate::bench::measurement::{Measurement, Run};
use crate::bench::overload::Overload;
use crate::bench::setup::{OVERTIME, Setup};
use crate::bench::units::{Bytes, Count, Seconds, ratio};
use crate::bench::upgrade::{Upgrade, UpgradeStep};
use crate::bench::usage::Usage;

const FAULT_AT: f64 = 1.0 / 3.0;
/// Requests that were due this long before an event, or this long after it, may have waited for it.
const BEFORE: Duration = Duration::from_millis(100);
const AFTER: Duration = Duration::from_millis(500);
/// A killed replica set stays down this long, so that its return and its death are measured apart.
const DOWN_FOR: Duration = Duration::from_secs(1);
/// A node that has handed over may take some seconds more to free its memory.
const DRAIN_LIMIT: Duration = Duration::from_secs(30);
/// The load goes on at least this long after the replica set is back.
const BACK_FOR: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Scenario {
    /// No fault
    #[default]
    Steady,
    /// SIGKILL
    Kill,
    /// SIGTERM, at which a node hands over
    Drain,
    /// SIGSTOP, for good
    Freeze,
    /// SIGSTOP, and SIGCONT after --pause-ms
    Pause,
    /// Every node loses --loss of its datagrams
    Loss,
    /// SIGKILL, and a restart with the disk
    Restart,
    /// SIGKILL, and a restart with an empty disk. At the end that replica set alone must know every balance
    Wipe,
    /// SIGKILL and an empty disk, for good. Spares replace the replica set, and at the end they alone must know every balance
    Replace,
    /// `shard split --all`, which doubles the shards
    Split,
    /// From the release at --previous: half the cluster is upgraded and taken back, then all is upgraded and finalized
    Upgrade,
    /// --rate, then --overload-rate, then --rate again
    Overload,
    /// No load, once the accounts are open and have been used
    Idle,
    /// SIGKILL when the log is long, and a restart after the load
    Replay,
}

impl Scenario {
    pub fn takes_a_replica(self) -> bool {
        !matches!(self, Self::Steady | Self::Loss | Self::Split | Self::Overload | Self::Idle)
    }

    pub fn overtime(self) -> Duration {
        if matches!(self, Self::Restart | Self::Wipe | Self::Replace | Self::Split | Self::Upgrade) {
            OVERTIME
        } else {
            Duration::ZERO
        }
    }
}

impl fmt::Display for Scenario {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.to_possible_value().expect("every scenario has a name").get_name())
    }
}

/// What only this scenario shows.
#[derive(Clone, Debug, Serialize)]
#[serde(untagged)]
#[expect(clippy::large_enum_variant, reason = "a run has one")]
pub(crate) enum Finding {
    Nothing,
    Gone {
        around_fault: Figures,
        afterwards: Figures,
    },
    Paused {
        paused_s: f64,
        around_fault: Figures,
        comeback: Comeback,
    },
    Lossy {
        lost_share: f64,
        retransmissions_sent: u64,
        meanwhile: Figures,
    },
    Returned {
        around_fault: Figures,
        while_copying: Option<Figures>,
        while_away: Figures,
        around_admission: Figures,
        comeback: Comeback,
        /// When the measured load ended, from its start.
        #[serde(skip)]
        measured_until: Duration,
    },
    /// An operator has changed the cluster.
    Changed {
        change: Scenario,
        seconds: f64,
        #[serde(skip_serializing_if = "Vec::is_empty")]
        steps: Vec<UpgradeStep>,
        beforehand: Figures,
        meanwhile: Figures,
        afterwards: Figures,
        #[serde(skip)]
        measured_until: Duration,
    },
    Overloaded(Overload),
    Idle {
        cores_per_node: f64,
        usage: Box<Usage>,
    },
    Replayed {
        comeback: Comeback,
    },
}

/// Plays the setup's scenario on a measurement whose load has begun.
pub(crate) fn play(measurement: &mut Measurement<'_>, history: &History) -> Result<(Run, Finding)> {
    match measurement.setup.scenario {
        Scenario::Steady => Ok((measurement.finish()?, Finding::Nothing)),
        Scenario::Kill | Scenario::Drain | Scenario::Freeze => take_away(measurement),
        Scenario::Pause => pause(measurement),
        Scenario::Loss => lose_datagrams(measurement),
        Scenario::Restart | Scenario::Wipe | Scenario::Replace => kill_and_bring_back(measurement),
        Scenario::Split => change(measurement, |it| double(it).map(|()| None)),
        Scenario::Upgrade => change(measurement, |it| Upgrade::play(it).map(Some)),
        Scenario::Overload => {
            let run = measurement.finish()?;
            let overload = Overload::of(measurement.setup, &run, history.read()?.records());
            Ok((run, Finding::Overloaded(overload)))
        }
        Scenario::Idle => idle(measurement),
        Scenario::Replay => replay(measurement),
    }
}

fn around(run: &Run, event: Range<Instant>) -> Figures {
    run.span(event.start - BEFORE..event.end + AFTER).figures
}

fn until_the_end(measurement: &Measurement<'_>, run: &Run, from: Instant) -> Range<Instant> {
    from..run.instants(&measurement.setup.steps[0].measured).end
}

fn take_away(measurement: &mut Measurement<'_>) -> Result<(Run, Finding)> {
    measurement.sleep_until(measurement.instant_at(FAULT_AT))?;
    let Setup { with_voter, grid, voters, .. } = *measurement.setup;
    let voter = with_voter.then_some(Process::Voter(grid.replicas.min(voters) - 1));
    let victims = voter.into_iter().chain(measurement.setup.victims().iter().map(Process::Node));
    if measurement.setup.scenario == Scenario::Freeze {
        measurement.sampler().spare(measurement.setup.victims());
    }
    let at = Instant::now();
    if let Ok(path) = std::env::var("X_AT") { std::fs::write(path, std::time::UNIX_EPOCH.elapsed()?.as_millis().to_string())?; }
    match measurement.setup.scenario {
        _ if std::env::var("X_ROUTER").is_ok() => {
            let router = types::NodeId::router(0);
            measurement.harness.kill_together([Process::Node(router)]);
            measurement.sleep_until(at + std::time::Duration::from_millis(1500))?;
            measurement.start_nodes(NodeSet::default().with(router))?;
        }
        Scenario::Freeze => victims.for_each(|process| measurement.harness.freeze(process)),
        Scenario::Drain => drain(measurement, victims.collect())?,
        _ => measurement.harness.kill_together(victims),
    }
    let run = measurement.finish()?;
    let afterwards = run.span(until_the_end(measurement, &run, at + AFTER)).figures;
    let finding = Finding::Gone { around_fault: around(&run, at..at), afterwards };
    Ok((run, finding))
}

fn drain(measurement: &mut Measurement<'_>, victims: Vec<Process>) -> Result<()> {
    for &process in &victims {
        // A second signal would end the process at once.
        if measurement.harness.local().with_neighbours(process)[0] == process {
            measurement.harness.terminate(process);
        }
    }
    let began = Instant::now();
    while victims.iter().any(|&process| measurement.harness.exit_status(process).is_none()) {
        ensure!(began.elapsed() < DRAIN_LIMIT, "the replica does not drain");
        thread::sleep(AFTER);
    }
    for process in victims {
        let exit = measurement.harness.exit_status(process).expect("every victim has ended");
        ensure!(exit.success(), measurement.harness.local().ending(process, exit));
    }
    measurement.harness.look_for_deaths()
}

fn pause(measurement: &mut Measurement<'_>) -> Result<(Run, Finding)> {
    measurement.sleep_until(measurement.instant_at(FAULT_AT))?;
    let victims = measurement.setup.victims();
    let before: Vec<_> = victims
        .iter()
        .map(|node| admin::status(measurement.harness.cluster(), node))
        .collect::<Result<_, _>>()?;
    measurement.sampler().spare(victims);
if let Ok(path) = std::env::var("X_AT") { std::fs::write(path, std::time::UNIX_EPOCH.elapsed()?.as_millis().to_string())?; }
    let stopped = Instant::now();
    victims.iter().for_each(|node| measurement.harness.freeze(node));
    thread::sleep(measurement.setup.pause.saturating_sub(stopped.elapsed()));
    victims.iter().for_each(|node| measurement.harness.thaw(node));
    let woken = Instant::now();
    measurement.sampler().spare(NodeSet::default());
    let comeback = Comeback::watch(measurement, woken, &before)?;

    let run = measurement.finish()?;
    let around_fault = around(&run, stopped..comeback.admission.end);
    Ok((run, Finding::Paused { paused_s: (woken - stopped).as_secs_f64(), around_fault, comeback }))
}

fn lose_datagrams(measurement: &mut Measurement<'_>) -> Result<(Run, Finding)> {
    measurement.sleep_until(measurement.instant_at(FAULT_AT))?;
    for node in measurement.setup.grid.nodes().iter() {
        let mut faults = admin::status(measurement.harness.cluster(), node)?.faults;
        faults.network.loss_percent = measurement.setup.loss_percent;
        admin::set_faults(measurement.harness.cluster(), node, faults)?;
    }
    let at = Instant::now();
    let run = measurement.finish()?;
    let span = until_the_end(measurement, &run, at);
    let Usage { datagrams_sent, datagrams_lost, retransmissions_sent, .. } = run.usage(span.clone());
    let lost_share = ratio(datagrams_lost as f64, datagrams_sent as f64);
    let meanwhile = run.span(span).figures;
    Ok((run, Finding::Lossy { lost_share, retransmissions_sent, meanwhile }))
}

fn kill_and_bring_back(measurement: &mut Measurement<'_>) -> Result<(Run, Finding)> {
    if let Ok(variants) = std::env::var("X_VARIANTS") {
        measurement.sleep_until(measurement.instant_at(0.0))?;
        let (victims, mut seen) = (measurement.setup.victims(), Vec::new());
        for variant in variants.split(' ') {
            if Instant::now() > measurement.instant_at(1.0) { break }
            std::fs::write("/dev/shm/x-rejoin/sw", variant)?;
            let killed = Instant::now();
            measurement.harness.kill_together(victims.iter());
            victims.iter().try_for_each(|node| measurement.harness.wipe(node))?;
            measurement.sleep_until(killed + DOWN_FOR)?;
            let (started, at) = (Instant::now(), std::time::UNIX_EPOCH.elapsed()?.as_millis());
            let steal = || std::fs::read_to_string("/proc/stat").unwrap().split_whitespace().nth(8).unwrap().parse::<u64>().unwrap();
            let before = steal();
            measurement.start_nodes(victims)?;
            let comeback = Comeback::watch(measurement, started, &[])?;
            eprintln!("X {variant} {at} {} {}", (steal() - before) / 100, serde_json::to_string(&comeback)?);
            seen.push((killed, started, comeback));
            measurement.sleep_until(Instant::now() + std::time::Duration::from_secs(3))?;
        }
        let end = Instant::now();
        measurement.harness.kill_together((measurement.setup.grid.nodes() - victims).iter());
        measurement.harness.ask_load_to_stop();
        let run = measurement.finish()?;
        for (killed, started, it) in &seen {
            let copying = it.copying.clone().unwrap();
            eprintln!("Y {}", serde_json::to_string(&[*killed..*started, copying.clone(), copying.end..it.admission.end].map(|it| run.span(it).figures))?);
        }
        let (killed, started, comeback) = seen.pop().unwrap();
        let finding = Finding::Returned {
            around_fault: around(&run, killed..killed),
            while_copying: None,
            while_away: run.span(started..comeback.admission.start).figures,
            around_admission: around(&run, comeback.admission.clone()),
            comeback,
            measured_until: end - run.origin,
        };
        return Ok((run, finding));
    }
    measurement.sleep_until(measurement.instant_at(FAULT_AT))?;
    let (victims, scenario, killed) =
        (measurement.setup.victims(), measurement.setup.scenario, Instant::now());
if let Ok(path) = std::env::var("X_AT") { std::fs::write(path, std::time::UNIX_EPOCH.elapsed()?.as_millis().to_string())?; }
    let wipes = scenario != Scenario::Restart;
    measurement.harness.kill_together(victims.iter());
    if wipes {
        victims.iter().try_for_each(|node| measurement.harness.wipe(node))?;
    }
if let Ok(path) = std::env::var("X_AT") { std::fs::write(path + "2", std::time::UNIX_EPOCH.elapsed()?.as_millis().to_string())?; }
    measurement.sleep_until(killed + DOWN_FOR)?;
    let (started, comeback) = if scenario == Scenario::Replace {
        wait_for_replacements(measurement)?
    } else {
        let started = Instant::now();
        measurement.start_nodes(victims)?;
        (started, Comeback::watch(measurement, started, &[])?)
    };

    let end = measurement.instant_at(1.0).max(Instant::now() + BACK_FOR);
    measurement.sleep_until(end + AFTER)?;
    if wipes {
        // The last requests, the final reads and the profiles now have only the wiped replica set to come from.
        measurement.harness.kill_together((measurement.setup.grid.nodes() - victims).iter());
    }
    measurement.harness.ask_load_to_stop();
    let run = measurement.finish()?;
    let finding = Finding::Returned {
        around_fault: around(&run, killed..killed),
        while_copying: comeback.copying.clone().map(|copying| run.span(copying).figures),
        while_away: run.span(started..comeback.admission.start).figures,
        around_admission: around(&run, comeback.admission.clone()),
        comeback,
        measured_until: end - run.origin,
    };
    Ok((run, finding))
}

/// Times the spares from the first decision to recruit one. The lost nodes then come back, to be spares in their turn.
fn wait_for_replacements(measurement: &mut Measurement<'_>) -> Result<(Instant, Comeback)> {
    let spares = measurement.setup.grid.spare_ids();
    measurement.wait(|harness| {
        ensure!(
            harness.is_loading(),
            "no spare was recruited; see the spares' logs for whether they have room"
        );
        Ok(spares.iter().any(|spare| admin::status(harness.cluster(), spare).is_ok()))
    })?;
    let recruited = Instant::now();
    let comeback = Comeback::watch_joiners(measurement, spares, recruited, &[])?;
    let victims = measurement.setup.victims();
    measurement.start_nodes(victims)?;
    measurement.harness.wait_until_in_service(victims)?;
    Ok((recruited, comeback))
}

fn double(measurement: &mut Measurement<'_>) -> Result<()> {
    let mut command = measurement.harness.begin_split("--all")?;
    measurement.wait(|harness| {
        ensure!(harness.is_loading(), "the load has ended before the split");
        harness.has_split(&mut command)
    })
}

fn change(
    measurement: &mut Measurement<'_>,
    operate: impl FnOnce(&mut Measurement<'_>) -> Result<Option<Upgrade>>,
) -> Result<(Run, Finding)> {
    measurement.sleep_until(measurement.instant_at(FAULT_AT))?;
    let (start, began) = (measurement.instant_at(0.0), Instant::now());
    let upgrade = operate(measurement)?;
    let ended = Instant::now();
    let end = measurement.instant_at(1.0).max(ended + BACK_FOR);
    measurement.sleep_until(end + AFTER)?;
    measurement.harness.ask_load_to_stop();
    let run = measurement.finish()?;
    let finding = Finding::Changed {
        change: measurement.setup.scenario,
        steps: upgrade.map(|it| it.steps(&run)).unwrap_or_default(),
        seconds: (ended - began).as_secs_f64(),
        beforehand: run.span(start..began).figures,
        meanwhile: around(&run, began..ended),
        afterwards: run.span(ended + AFTER..end).figures,
        measured_until: end - run.origin,
    };
    Ok((run, finding))
}

fn idle(measurement: &mut Measurement<'_>) -> Result<(Run, Finding)> {
    let load = measurement.finish_load()?;
    let from = Instant::now() + Duration::from_secs(measurement.setup.warm_seconds.into());
    let span = from..from + measurement.setup.length();
    measurement.sleep_until(span.end)?;
    let run = measurement.finish_after(load);
    let usage = Box::new(run.usage(span));
    let cores_per_node = usage.node_cores.total() / measurement.setup.grid.size() as f64;
    Ok((run, Finding::Idle { cores_per_node, usage }))
}

/// The log behind the last checkpoint grows and falls like a saw's teeth. The replica set is killed near the tip of
/// one, once it has seen how high they are, or else at the end of the load.
fn replay(measurement: &mut Measurement<'_>) -> Result<(Run, Finding)> {
    const NEAR: f64 = 0.8;
    let victims = measurement.setup.victims();
    let watched = victims.iter().next().expect("a replica has a node");
    measurement.sleep_until(measurement.instant_at(FAULT_AT))?;
    let (mut last, mut tip) = (0.0, f64::INFINITY);
    while last < NEAR * tip && Instant::now() < measurement.instant_at(1.0) {
        measurement.sleep_until(Instant::now() + load::TICK)?;
        let fullness = admin::status(measurement.harness.cluster(), watched)?.status.log_fullness;
        tip = if fullness < last { last } else { tip };
        last = fullness;
    }
    measurement.harness.kill_together(victims.iter());
    let load = measurement.finish_load()?;
    let started = Instant::now();
    measurement.start_nodes(victims)?;
    let comeback = Comeback::watch(measurement, started, &[])?;
    Ok((measurement.finish_after(load), Finding::Replayed { comeback }))
}

/// The highest latency in some span, and the misses if there were any.
pub(crate) struct Longest<'a>(pub &'a Figures);

impl fmt::Display for Longest<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Figures { max_decided_ms, refused, unknown, .. } = *self.0;
        write!(f, "{}", Latency(max_decided_ms))?;
        if refused + unknown > 0 {
            write!(f, " ({refused} refused, {unknown} unknown)")?;
        }
        Ok(())
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Nothing => Ok(()),
            Self::Gone { around_fault, afterwards } => {
                let (longest, rate, p99) =
                    (Longest(around_fault), Count(afterwards.answered_per_s), Latency(afterwards.p99_ms));
                writeln!(f, "fault     highest latency {longest}; afterwards {rate}/s at p99 {p99}")
            }
            Self::Paused { paused_s, around_fault, comeback } => {
                let (paused, longest, back) =
                    (Latency(paused_s * 1e3), Longest(around_fault), Seconds(comeback.seconds));
                writeln!(
                    f,
                    "fault     paused for {paused}; highest latency {longest}; {} evicted",
                    comeback.evictions
                )?;
                let [copied, fetched] =
                    [comeback.copied_bytes, comeback.fetched_bytes].map(|it| Bytes(it as f64));
                writeln!(
                    f,
                    "back in   {back} from SIGCONT, with {copied} of state copied and {fetched} of log fetched"
                )
            }
            Self::Lossy { lost_share, retransmissions_sent, meanwhile } => {
                write!(
                    f,
                    "fault     {:.2}% of datagrams lost, {retransmissions_sent} repairs; ",
                    100.0 * lost_share
                )?;
                let (p99, p999) = (Latency(meanwhile.p99_ms), Latency(meanwhile.p999_ms));
                writeln!(f, "meanwhile p99 {p99}, p99.9 {p999}, longest {}", Longest(meanwhile))
            }
            Self::Returned {
                around_fault, while_copying, while_away, around_admission, comeback, ..
            } => {
                let (kill, admission) = (Longest(around_fault), Longest(around_admission));
                write!(f, "fault     highest latency {kill} at the kill, {admission} at admission; ")?;
                if let Some(figures) = while_copying {
                    write!(f, "p99 {} while it copied, ", Latency(figures.p99_ms))?;
                }
                write!(f, "p99 {} until it was ready\n{comeback}", Latency(while_away.p99_ms))
            }
            Self::Changed { change, seconds, steps, beforehand, meanwhile, afterwards, .. } => {
                steps.iter().try_for_each(|step| step.fmt(f))?;
                write!(f, "{change:<9} in {}", Seconds(*seconds))?;
                for (when, figures) in
                    [("before", beforehand), ("meanwhile", meanwhile), ("afterwards", afterwards)]
                {
                    write!(f, "; {when} p99 {}, longest {}", Latency(figures.p99_ms), Longest(figures))?;
                }
                writeln!(f)
            }
            Self::Overloaded(overload) => overload.fmt(f),
            Self::Idle { cores_per_node, .. } => writeln!(f, "idle      {cores_per_node:.3} cores a node"),
            Self::Replayed { comeback } => comeback.fmt(f),
        }
    }
}
