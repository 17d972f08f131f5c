# Three tests failed by their own fault

Severity: false report. Status: fixed.

**How it showed.** Each failed now and then with a sound system.

**Cause.** `every_node_logs_the_same_reason_for_an_epoch_even_one_that_slept_through_it` could freeze a node before its first heartbeat. The chaos
harness dated its excuse for injected skew by the wall clock, and the history by an anchored monotonic one. In seed 7700000207, simulated gateways
kept 450 late requests going round a shard that answered 55 a second.

**Fix.** The first test has a request decided before each fault. The harness and its loads share one anchored clock. Simulated gateways begin no late
request once traffic has been off for 2,000 slots; each that was sent must still be settled.

**Test.** The same tests, with the same demands. The step of the wall clock was not staged.

**Cost.** None.
