//! A machine's own clocks go wrong, and stay wrong. Ledger time does not follow them, and service goes on (Rule 5).

use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use protocol::State;
use types::UnixTime;

use crate::chaos::setup::grid;
use crate::rig::Harness;

const EIGHT_DAYS: Duration = Duration::from_secs(8 * 86_400);
/// What Rule 5 allows.
const MAX_LEAD: Duration = Duration::from_secs(5);

scenarios! {
    /// A machine's clocks jump eight days ahead: just after a rejoin, and again when it is the lone survivor.
    monotonic_clock_jumps(harness: grid(2, 1).with_cards()) {
        harness.kill_and_fail_over(&["r1s0"])?;
        harness.start("r1s0")?;
        harness.wait_until_all_serve()?;
        harness.break_clock_source("r0s0", EIGHT_DAYS, 0)?;
        expect_service_on_time(harness, "r1s0")?;
        harness.kill_and_fail_over(&["r1s0"])?;
        harness.break_clock_source("r0s0", EIGHT_DAYS, 0)?;
        expect_service_on_time(harness, "r0s0")
    }

    /// A lone survivor's clocks run half as fast again as they should, and it has only the voters' clocks to go by.
    voters_keep_a_drifting_survivor_on_time(harness: grid(2, 1).with_cards()) {
        harness.kill_and_fail_over(&["r1s0"])?;
        harness.break_clock_source("r0s0", Duration::ZERO, 500_000)?;
        harness.let_run(12_000)?;
        expect_service_on_time(harness, "r0s0")
    }

    /// A lone survivor stops without the voters, which give it its lease and its second clock.
    lone_survivor_needs_a_second_clock(trial: grid(2, 1)) {
        trial.kill_and_fail_over(&["r1s0"])?;
        trial.expect_service()?;
        trial.kill("arbiter");
        trial.wait_until("r0s0", "stops", |status| status.state == State::Stalled)?;
        trial.expect_no_service("r0s0")?;
        trial.start("arbiter")?;
        trial.expect_service()?;
        trial.start("r1s0")?;
        trial.wait_until_all_serve()
    }
}

fn expect_service_on_time(harness: &mut Harness, node: &str) -> Result<()> {
    harness.let_run(1_000)?;
    harness.expect_service()?;
    let lead = harness.status(node)?.ledger_time - (UnixTime(0) + SystemTime::UNIX_EPOCH.elapsed()?);
    harness.note(format_args!("ledger time is {lead:.1?} ahead"));
    ensure!(lead <= MAX_LEAD, "ledger time is {lead:?} ahead of the true time");
    Ok(())
}
