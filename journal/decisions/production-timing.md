# Chaos with production timing, and a timeout for every test

Nearly all chaos scenarios ran with a failure timeout of 700 ms, so they said little about a cluster that runs with 50 ms. Now 58 of 95 run
with production timing, and each of the other 37 states why it cannot. They stay true on a busy host because a fault that needs a
particular membership checks the arbiter's record afterwards, and is injected again if a false eviction came first.

## The problem

An outside review counted 3 of 92 named scenarios with production timing. The long timeout hid everything that happens only when
epochs change quickly. It was there for a reason ([chaos.md](chaos.md)): a busy host gets healthy nodes evicted, and a scenario
that then kills the only member left waits in vain, or, if it wipes that member's disk, loses answers by its own doing.

## Options

| Option | Verdict |
| --- | --- |
| Run a failed scenario again if its logs show a false eviction | Hides real races, which false evictions also provoke. Not tried. |
| Wait until all nodes serve, then inject the fault | An eviction can come between the two. Not tried. |
| Freeze the victim, read the record, then kill it | Turns every crash into a pause and a crash. Not tried. |
| Inject the fault, then read the record; if only the victims are members, end the fault and inject it again | **Chosen.** A dead or frozen victim evicts nobody, so the record settles one way or the other. No failed check is retried, and the history of every attempt is checked. |

Where the arbiter dies too, its record cannot be read. But a node seals its epoch before it proposes the next, so if all nodes still
serve after the arbiter's death, the record names them all.

Relaxed timing remains where a scenario demands that nothing is disturbed (31), where a false eviction would pass for the eviction
that it demands (3), where a node must be back before it is missed (4), and for sixteen nodes on two cores (1).

`expect_no_service` watched a shard for twice the failure timeout. That would have shrunk to 100 ms, so it now watches for at least the
1.4 s that it did before.

## Measured

One run of each scenario with production timing, on a shared machine of 32 cores at a load average of 20 to 200.

| Conditions | Result |
| --- | --- |
| Four at a time | 57 of 57 passed. |
| On two cores | 57 of 57 passed. |
| On two cores shared with four spinning processes | 56 of 57 passed. In `pause_40_ms_is_waited_out`, which has not changed, the host stretched all 200 pauses beyond 48 ms, so none could be judged. |
| Those that freeze no node for long, with a random node paused for 80 ms about every 0.7 s | 44 of 45 passed; `old_disk` failed. |

No answer was wrong in any run. None of them had to repeat a fault, so `kill_after_a_false_eviction` forces that case.

## Wrong guesses

`old_disk` took its log of 1 MiB to have wrapped once 1 MiB of commands had been logged. But the log stores a payment in about half its
size. The padding of many small writes had made up the difference, and on a slow host the writes were few and large. The node rightly
caught up from the log, and the scenario waited in vain for a whole copy. It now waits for 4 MiB, and demands the same.

## Timeouts

`cargo test` cannot end a test that hangs, so `cargo xtask test` uses cargo-nextest, which runs each test in a process of its own. The
Python tests use pytest-timeout, and the audit an alarm signal for each scenario.
