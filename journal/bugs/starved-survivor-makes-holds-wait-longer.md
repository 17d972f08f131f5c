# A starved survivor makes holds wait longer after an outage

Severity: other, a late hold. Status: open. Date: 2027-01-10.

**Who found it.** The outside audit, once [a review](../runs/review-of-changed-tests.md) had it count an outage from the shard's last answer. `clocks_of_a_survivor_need_a_second_2x1` failed on a busy host.

**How it showed.** The shard was silent for 5.05 s. Ledger time was then 5.26 s behind for 2.63 s of serving, where the guarantee allows 2.53. In the simulator, with stalls of up to 40 ms, it misses the bound by over a second.
No hold expires early, and no money is wrong.

**Cause.** A replica that has lost every other machine serves on for up to 5 s, by their last reading of the time. It carries that forward only by the time for which it has run, as it cannot tell a stall from a jump of its own clocks.
So ledger time falls behind by what the host takes. The calendar adds that to the outage which follows, and waits for half of the sum. By reading, the excess is at most 2.5 s.

**What was tried.** We first took the guarantee to count the time for which the machines were away, which was 9.8 s, and reworded it so. A second reader objected that it most naturally means the time without service, and that a promise must not be reworded because its test has failed. We took that back.
No fix was built. A survivor that trusted its own clocks would let one machine expire every hold. One that stopped as soon as it had lost time would refuse payments to spare a hold 2.5 s.

**Test.** The scenario `starved-survivor-makes-holds-wait-longer` is expected to fail. Without its line `starve` it keeps the bound.
