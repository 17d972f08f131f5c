# The simulator's campaign dropped a voter only by luck

Severity: a test that fails now and then. Status: fixed. Date: 2027-01-09.

**Who found it.** CI, which refused 9353d33e.

**How it showed.** `a_campaign_with_spares_keeps_every_promise_and_reaches_their_probes` ran all its 2,000 seeds without a failure, but never reached the probe `voter_dropped`.

**Cause.** A voter is dropped after three surveys, which are a second apart. No profile of that campaign kept one away for so long on purpose, so the probe depended on a rare seed, and a change of the protocol shifts every seed.
The product still dropped voters: 9 of 60 runs of `lasting-faults` did, but that profile runs only when it is named.

**Fix.** In one round of four, the profile `replacement` also fails up to f voters, waits until they may have been dropped, and demands service. The campaign's seeds and demands are unchanged.

**Tests.** The probe is reached in 19 of the first 200 seeds of `replacement`, and all 200 pass.

**Cost.** Those runs are a few simulated seconds longer.
