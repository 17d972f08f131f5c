//! Gateways' datagrams are lost, blocked and tampered with. No request may notice.

use anyhow::{Result, ensure};
use server::admin::NodeReport;

use crate::chaos::setup::{Because, grid};
use crate::rig::{Detour, Harness, Meddling};

const CLEAR: Meddling = Meddling::Lose(0.0);
const BLACK: Meddling = Meddling::Lose(1.0);

scenarios! {
    /// Gateways whose datagrams never get through are served on their streams.
    gateway_datagrams_blocked(harness: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        harness.divert_load("r0s0", BLACK)?;
        let before = harness.calm()?;
        wait_for(harness, 300, "writes to streams", |report| report.router.writes)?;
        harness.expect_undisturbed(before)
    }

    /// One in twenty of the gateways' datagrams is lost, and each is retransmitted.
    gateway_datagrams_lost(harness: grid(2, 2).relaxed(Because::NothingMayBeDisturbed)) {
        harness.divert_load("r0s0", Meddling::Lose(0.05))?;
        let before = harness.calm()?;
        wait_for(harness, 100, "retransmissions", |report| report.router.retransmissions)?;
        harness.expect_undisturbed(before)
    }

    /// A path that swallows all datagrams in mid-run is left, and is used again when it has healed.
    gateway_datagrams_black_holed(harness: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        let detour = harness.divert_load("r0s0", CLEAR)?;
        let before = harness.calm()?;
        wait_for(harness, 300, "datagrams", |report| report.router.datagrams_received)?;
        // If the host holds up the detour, the gateways fall back before the hole opens. That round shows nothing, so another follows.
        harness.wait("a gateway falls back", |harness| {
            let fallbacks = harness.report("r0s0")?.router.fallbacks;
            harness.meddle(&detour, BLACK);
            wait_until_only_probes_are_lost(harness, &detour)?;
            let has_fallen_back = harness.report("r0s0")?.router.fallbacks > fallbacks;
            harness.expect_undisturbed(before)?;
            harness.meddle(&detour, CLEAR);
            wait_for(harness, 300, "datagrams", |report| report.router.datagrams_received)?;
            Ok(has_fallen_back)
        })?;
        harness.expect_undisturbed(before)
    }

    /// A gateway's datagram cannot be read, altered, forged or replayed, nor aim the node at a bystander.
    tampered_gateway_datagrams(harness: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)) {
        let detour = harness.divert_load("r0s0", Meddling::Tamper)?;
        let before = harness.calm()?;
        wait_for(harness, 5_000, "dropped datagrams", |report| report.router.datagrams_dropped)?;
        harness.expect_undisturbed(before)?;
        ensure!(harness.report("r0s0")?.router.turned_away == 0, "a false datagram cost a gateway its connection");
        ensure!(!detour.saw_plaintext(), "a datagram could be read");
        ensure!(!detour.bystander_was_hit()?, "the node sent a datagram to a bystander");
        Ok(())
    }
}

fn wait_until_only_probes_are_lost(harness: &mut Harness, detour: &Detour) -> Result<()> {
    harness.wait("every gateway has left the path", |harness| {
        let lost = detour.lost();
        wait_for(harness, 300, "writes to streams", |report| report.router.writes)?;
        Ok(detour.lost() - lost < 30)
    })
}

fn wait_for(harness: &mut Harness, more: u64, what: &str, count: fn(&NodeReport) -> u64) -> Result<()> {
    let enough = count(&harness.report("r0s0")?) + more;
    harness.wait(&format!("r0s0 counts {more} more {what}"), |harness| {
        Ok(count(&harness.report("r0s0")?) >= enough)
    })
}
