//! A pause looks like a crash. Whether or not it is taken for one, only one side goes on.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use server::admin::Line;
use types::{Settings, Tuning};

use crate::chaos::setup::{Because, grid};
use crate::rig::Harness;

scenarios! {
    /// A pause well within `crash_after` disturbs nothing.
    short_pause(harness: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        let before = harness.calm()?;
        for node in &harness.nodes() {
            harness.pause(node, 40);
            harness.expect_undisturbed(before)?;
        }
        Ok(())
    }

    /// At the default settings with no spare, a pause of 40 ms is waited out.
    pause_40_ms_is_waited_out(harness: grid(2, 1)) {
        let mut fair = 0;
        for (tries, node) in harness.nodes().iter().cycle().take(200).enumerate() {
            let wanted = if tries < 20 { 4 } else { 1 };
            fair += usize::from(fair < wanted && pause_under_watch(harness, node)?);
        }
        ensure!(fair > 0, "the host stretched every one of 200 pauses, so none could be judged");
        harness.note(format_args!("{fair} pauses were short enough to judge"));
        Ok(())
    }

    /// With a spare, that pause may evict. No request is refused for it, and the replica comes back by itself.
    pause_40_ms_refuses_nothing(harness: grid(2, 1).with_spares(1)) {
        for node in ["r0s0", "r1s0", "r1s0", "r0s0"] {
            pause_until_evicted(harness, node, 100)?;
        }
        harness.wait_until_all_serve()?;
        harness.expect_service()?;
        let counts = harness.counts();
        ensure!(counts.refused + counts.unknown == 0, "a short pause cost requests: {counts:?}");
        Ok(())
    }

    /// With `crash_after = 4`, a pause of 40 ms is taken for a crash, and the two never both act as the survivor.
    pause_40_ms_looks_like_a_crash(harness: grid(2, 1).strict_timing()) {
        for node in &harness.nodes() {
            pause_until_evicted(harness, node, 40)?;
            harness.wait_until_all_serve()?;
            harness.expect_service()?;
        }
        Ok(())
    }

    /// A node that is frozen for good keeps its connections open, and gateways leave it all the same.
    frozen_for_good(harness: grid(2, 2)) {
        harness.freeze_and_fail_over("r0s1")?;
        harness.expect_service()
    }

    /// The survivor of a false eviction is killed. The shard waits for it, and fails over once both are members again.
    kill_after_a_false_eviction(harness: grid(2, 1)) {
        let attempts = Cell::new(0);
        harness.fail_over(&["r1s0"], |harness| {
            if attempts.replace(attempts.get() + 1) == 0 {
                harness.freeze_and_fail_over("r0s0")?;
            }
            harness.kill("r1s0");
            harness.thaw("r0s0");
            Ok(())
        })?;
        ensure!(attempts.get() > 1, "the evicted replica took over");
        harness.prove_alone("r0s0")
    }

    /// Every process is frozen for longer than `crash_after`, as when their host is suspended.
    everything_pauses(harness: grid(2, 1)) {
        ["arbiter", "r0s0", "r1s0"].into_iter().for_each(|process| harness.freeze(process));
        harness.let_run(1_000)
    }
}

/// Pauses the node for 40 ms, and demands that nobody suspects it. Returns false, and demands nothing, if the host
/// may have stretched that or any other silence to `crash_after`.
///
/// A node's status comes from the thread that sends its frames, so the frames of an iteration leave between one roll call
/// and the next, and no silence outlasts three of them.
fn pause_under_watch(harness: &mut Harness, node: &str) -> Result<bool> {
    harness.wait_until_all_serve()?;
    let suspicions = |harness: &Harness| {
        harness.nodes().iter().map(|it| harness.count_in_log(it, "no frames from")).sum::<usize>()
    };
    let (mut lines, mut roll_calls) = (harness.lines()?, Vec::new());
    call_the_roll(&mut lines, &mut roll_calls);
    let before = suspicions(harness);
    call_the_roll(&mut lines, &mut roll_calls);
    harness.pause(node, 40);
    call_the_roll(&mut lines, &mut roll_calls);
    let after = suspicions(harness);
    call_the_roll(&mut lines, &mut roll_calls);

    let silence = roll_calls.windows(4).map(|calls| calls[3] - calls[0]).max().context("no node answers")?;
    // The last frame before the silence may be a slot old, and the first after it a slot away.
    let is_fair = silence < Settings::default().slot() * (Tuning::default().crash_after - 2);
    harness.note(format_args!("no node was silent for over {silence:.1?}"));
    ensure!(!is_fair || after == before, "a silence of at most {silence:?} was taken for a crash");
    Ok(is_fair)
}

/// Asks every node for its status again and again for a while, and notes the end of each round that all answered.
fn call_the_roll(lines: &mut [Line], ended: &mut Vec<Instant>) {
    let started = Instant::now();
    for round in 0.. {
        if round >= 4 && started.elapsed() > Duration::from_millis(60) {
            break;
        }
        if lines.iter_mut().all(|line| line.status().is_ok()) {
            ended.push(Instant::now());
        }
    }
}

/// The survivor of a busy host may not get to act within one pause, so this pauses until it does.
/// A limit that follows the jitter learns to wait out pauses that recur, so each is longer than the last, up to `longest_ms`.
fn pause_until_evicted(harness: &mut Harness, node: &str, longest_ms: u64) -> Result<()> {
    let evictions = harness.status(node)?.counters.evictions;
    let mut millis = 40;
    harness.wait("a pause leads to an eviction", |harness| {
        harness.wait_until_all_serve()?;
        harness.pause(node, millis);
        millis = longest_ms.min(millis + 5);
        harness.let_run(200)?;
        Ok(harness.status(node)?.counters.evictions > evictions)
    })
}
