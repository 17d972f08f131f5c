# Losses and a pause, each within its bound, ended a request as `unknown`

Severity: stall. Status: fixed.

**How it showed.** Seed 11003067 of the simulator at e3b3163, without spares.

**Cause.** A router insisted only after half of its timeout. Losses could hide a replica for that long, and a pause then used up the rest.

**Fix.** It insists after K+3 slots and a round trip, and its timeout is K+1 slots longer.

**Test.** `a_router_insists_soon_and_allows_for_losses_before_a_pause` in `router/src/forwarding/mod.rs`.

**Cost.** A router leaves a silent replica 4 ms later, unless it hears of a new epoch first. It repeats its heartbeats sooner.

**What failed.** A scripted scenario showed the bug with only two seeds in three, so it was not kept.
