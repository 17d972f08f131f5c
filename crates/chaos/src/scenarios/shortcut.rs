//! Gateways' datagrams are lost, blocked and tampered with. No request may notice.

use anyhow::{Result, ensure};
use node::admin::NodeReport;

use crate::setup::{Because, grid};
use crate::trial::{Meddling, Trial};

const CLEAR: Meddling = Meddling::Lose(0.0);
const BLACK: Meddling = Meddling::Lose(1.0);

stories! {
    /// Gateways whose datagrams never get through are served on their streams.
    gateway_datagrams_blocked(trial: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        trial.divert_load("r0s0", BLACK)?;
        let before = trial.calm()?;
        wait_for(trial, 300, "writes to streams", |report| report.door.writes)?;
        trial.expect_undisturbed(before)
    }

    /// One in twenty of the gateways' datagrams is lost, and each is repaired.
    gateway_datagrams_lost(trial: grid(2, 2).relaxed(Because::NothingMayBeDisturbed)) {
        trial.divert_load("r0s0", Meddling::Lose(0.05))?;
        let before = trial.calm()?;
        wait_for(trial, 100, "repairs", |report| report.door.repairs)?;
        trial.expect_undisturbed(before)
    }

    /// A path that swallows all datagrams in mid-run is left, and is used again when it has healed.
    gateway_datagrams_black_holed(trial: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        let detour = trial.divert_load("r0s0", CLEAR)?;
        let before = trial.calm()?;
        wait_for(trial, 300, "datagrams", |report| report.door.datagrams_received)?;
        let fallbacks = trial.report("r0s0")?.door.fallbacks;
        trial.meddle(&detour, BLACK);
        trial.wait("a gateway falls back", |trial| Ok(trial.report("r0s0")?.door.fallbacks > fallbacks))?;
        wait_for(trial, 300, "writes to streams", |report| report.door.writes)?;
        trial.expect_undisturbed(before)?;
        trial.meddle(&detour, CLEAR);
        wait_for(trial, 300, "datagrams", |report| report.door.datagrams_received)?;
        trial.expect_undisturbed(before)
    }

    /// A gateway's datagram cannot be read, altered, forged or replayed, nor aim the node at a bystander.
    tampered_gateway_datagrams(trial: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        let detour = trial.divert_load("r0s0", Meddling::Tamper)?;
        let before = trial.calm()?;
        wait_for(trial, 5_000, "dropped datagrams", |report| report.door.datagrams_dropped)?;
        trial.expect_undisturbed(before)?;
        ensure!(trial.report("r0s0")?.door.turned_away == 0, "a false datagram cost a gateway its connection");
        ensure!(!detour.saw_plaintext(), "a datagram could be read");
        ensure!(!detour.bystander_was_hit()?, "the node sent a datagram to a bystander");
        Ok(())
    }
}

fn wait_for(trial: &mut Trial, more: u64, what: &str, count: fn(&NodeReport) -> u64) -> Result<()> {
    let enough = count(&trial.report("r0s0")?) + more;
    trial
        .wait(&format!("r0s0 counts {more} more {what}"), |trial| Ok(count(&trial.report("r0s0")?) >= enough))
}
