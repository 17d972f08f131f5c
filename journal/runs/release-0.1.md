# Release 0.1

**Release 0.1 is commit `a2ba552`.** It is the last of the first design, in which every slot waits for every node, and it has the fixes for all that the outside audit of `54921b7` found.
The second design is measured against it.

## What it passed

On one machine with 32 cores, on 5 January 2027. Other work kept the load average between 60 and 350.

| Suite | Result |
| --- | --- |
| `.ci/run`: the unit tests, the simulator's scenarios and campaign, the model, chaos, the command line and the end-to-end tests | 878 passed and none failed, in 6 minutes. One was skipped. |
| The audit, a release build with seed 2019986655 | 135 of 135 passed, with 21,808,345 decided requests. |
| The simulator, 3,000 seeds from 5727814207, at `ebc566b`, which has the same product code | None failed. |

This is the repetition that [finding 32](audit.md#the-repetition-at-ebc566b) asked for. That attempt, at a load average of up to 1,460, had ten failures, and no product code has changed since.
A pass does not prove that starvation caused them. The changes of findings 30 and 31 have been reviewed by someone who did not write them, and are right and as strict.

## What is known to be wrong in it

Neither loses data or gives a wrong answer.

- A node that has drained or rejoined keeps its source's log pinned for a while. If that log is nearly full, the shard refuses requests until the pin lapses. This was found afterwards, with a log of 4 MiB.
- The bound of 250 ms on the gap that a burst causes rests on each command's estimated cost. Reads that each met many of 800,000 expired holds came to 208 ms.
