//! More requests than a cluster can decide.

use crate::setup::grid;

stories! {
    /// After a freeze, impatient gateways retry faster than a lane decides. A quiet one is served, and the storm ends.
    retry_storm(trial: grid(2, 1).set("frame_bytes", "1 KiB").set("checkpoint_every", "4 MiB")) {
        // Such frames carry under 30,000 requests a second, however fast the machine is.
        let mut storm = trial.gather_storm()?;
        trial.freeze("r0s0");
        trial.freeze("r1s0");
        trial.blow_until(&mut storm, 80_000)?;
        trial.thaw("r0s0");
        trial.thaw("r1s0");
        // A door that took all of this in would have a queue of ten seconds.
        trial.blow_until(&mut storm, 600_000)?;
        trial.expect_quiet_gateway_served(&mut storm)?;
        trial.expect_storm_to_end(storm)
    }
}
