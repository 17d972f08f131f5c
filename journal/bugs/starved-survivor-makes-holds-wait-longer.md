# A starved survivor makes holds wait longer after an outage

Severity: other, a late hold. Status: fixed. Date: 2027-01-10.

**Who found it.** The outside audit, once [a review](../runs/review-of-changed-tests.md) had it count an outage from the shard's last answer. `clocks_of_a_survivor_need_a_second_2x1` failed on a busy host.

**How it showed.** The shard was silent for 5.05 s. Ledger time was then 5.26 s behind for 2.63 s of serving, where the guarantee allows 2.53. In the simulator, with stalls of up to 40 ms, it misses the bound by over a second.
No hold expires early, and no money is wrong.

**Cause.** A replica that has lost every other machine serves on for up to 5 s, by their last reading of the time. It carries that forward only by the time for which it has run, as it cannot tell a stall from a jump of its own clocks.
So ledger time falls behind by what the host takes. The calendar adds that to the outage which follows, and waits for half of the sum. By reading, the excess is at most 2.5 s.

**What was tried.** We first took the guarantee to count the time for which the machines were away, which was 9.8 s, and reworded it so. A second reader objected that it most naturally means the time without service, and that a promise must not be reworded because its test has failed. We took that back.
Release 0.5 had no fix. We thought that a survivor which trusted its own clocks would let one machine expire every hold. One that stopped as soon as it had lost time would refuse payments to spare a hold 2.5 s.

**Fix.** That fear was wrong, since no reading is carried forward by more than 5 s, whatever carries it. A survivor whose clocks run fast could always get so far ahead, and the guarantee allows for it.
So a stall of up to 250 ms now counts as time that has passed, while the node's own wall clock is steady. A single jump of its clocks then moves another machine's word by no more than sound clocks differ. A longer stall is a pause, and so an outage in its own right.

A review had proposed to credit half of the stalled time to the calendar's wait. An entry logs the least of its frames' figures, so the credit would be lost as soon as a second replica returned. It would have to be a new rule of the ledger, which we did not build.

**Test.** The scenario `starved-survivor-makes-holds-wait-longer`.

**Cost.** A lone replica whose two clocks make many small jumps together can get up to 5 s ahead, as one with fast clocks can.
