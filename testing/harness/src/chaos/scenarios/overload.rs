//! More requests than a cluster can decide.

use types::{Kind, Outcome, Request};

use crate::chaos::setup::{Because, grid};

scenarios! {
    /// After a freeze, impatient gateways retry faster than a sequencer decides. A quiet one is served, and the storm ends.
    retry_storm(harness: grid(2, 1).set("frame_bytes", "1 KiB").set("checkpoint_every", "4 MiB")) {
        // Such frames carry under 30,000 requests a second, however fast the machine is.
        let mut storm = harness.connect_storm()?;
        harness.freeze("r0s0");
        harness.freeze("r1s0");
        harness.send_retries_until(&mut storm, 80_000)?;
        harness.thaw("r0s0");
        harness.thaw("r1s0");
        // A router that took all of this in would have a queue of ten seconds.
        harness.send_retries_until(&mut storm, 600_000)?;
        harness.expect_quiet_gateway_served(&mut storm)?;
        harness.expect_storm_to_end(storm)
    }

    /// One caller floods with short reads whose answers are long. No node is taken for dead, and nobody else is refused.
    flood_of_long_answers(harness: grid(2, 2).relaxed(Because::NothingMayBeDisturbed).long_profiles().set("sequencer_bytes", "2 MiB")) {
        let before = harness.calm()?;
        harness.flood(500_000, Kind::READ_PROFILE, &[], Outcome::OK)?;
        harness.expect_undisturbed(before)
    }

    /// One caller floods with long requests, invalid and then valid. Nobody else is refused.
    flood_of_long_requests(harness: grid(2, 1).relaxed(Because::NothingMayBeDisturbed)
        .set("sequencer_bytes", "2 MiB").set("frame_bytes", "16 KiB"))
    {
        let (before, payload) = (harness.calm()?, [0; Request::MAX_PROFILE_BYTES]);
        harness.flood(50_000, Kind::AUTHORIZE, &payload, Outcome::INVALID)?;
        // The account's profile has another size, so these are logged and declined, and change nothing.
        harness.flood(50_000, Kind::WRITE_PROFILE, &payload, Outcome::WRONG_PROFILE_SIZE)?;
        harness.expect_undisturbed(before)
    }
}
