# The simulator's tests without luck

**Question.** How can a change pass or fail the simulator's tests on its own merits?
**Answer.** Each part of the world draws from its own random stream, the campaigns run fixed seeds, and scripts reach the probes. That removes the luck of coverage. It does not remove the luck of an open bug, which only its fix does.
**Date.** 2027-01-10. **Standing.** It stands.

## The problem, and how we knew

Fresh seeds failed 3 times in 6,000 at 8a37d734, and the campaigns ran at least 1,400. One generator served everything, so one more datagram made every seed a new run. A change to the protocol thus met an unrelated failure about half the time.

The campaigns also ran on until every probe was reached, so the set of seeds depended on the rarest probe and on the host's threads. At 848149f2 one of the first 1,000 seeds reached `ledger_time_jumped` and two `unhealthy_clock`, and none of the first 400 with spares reached `sealed_for_slowness`.

## Options

| Option | Gain | Why or why not |
| --- | --- | --- |
| Do nothing | | Every change to the protocol is a lottery. |
| Pick a range that passes | A green test | It hides the bugs that it steps over. |
| Fewer seeds | Fewer unrelated failures | And fewer related ones. |
| A stream for each draw's place in the code | The most stable | Every draw needs a name, and one link's traffic still moves another's. |
| **A stream for the storm, each link, disk and machine** | A seed keeps its cluster, and its storm's times, victims and kinds | Chosen. A fault's size still comes from one stream, in the order in which faults strike. |
| Record a storm and replay it | The same, exactly | Faults that wait for a cue would have to be left out. |

We did not measure how many seeds now keep their verdict through a change. The cluster still meets each fault in another state, so a failing seed remains no regression test.

For the probes, we first let a program pick the fewest scripts that reach them all with four seeds. It chose scripts that reach a probe by accident, such as a lost swap in one about backlogs, which is the same luck again. So each probe went to a script whose subject it is, and new scripts took those that had none. The campaigns must still reach all but six.

The ceiling on runs that end early is twice the usual rate, plus four. Without spares 5 and 4 of 1,000 ended early before and after the change, and with them 0 and 1 of 400.

## What the new streams broke

Six of about 480 scenarios failed, and so had been passing by luck or by a tuned number.

| Scenario | Cause | What changed |
| --- | --- | --- |
| `failover-takes-a-few-slots`, `sites-2-ms-apart-fail-in-turn` | [Two bugs of the gateway](../bugs/gateway-is-slow-to-leave-a-silent-router.md) | The gateway |
| `bad-steering-is-no-excuse` | The seed's clock error and the script's step together counted as a fault, which excused the planted bug. | `exact-clocks` |
| `unlisted-replica-misses-the-member-with-the-gap` | A member noticed its loss before the script needed it. | The script waits for the copy. |
| `recruit-outlasts-its-sources-log` | It showed its planted bug through [the long wait for a joiner](../bugs/check-forbids-the-wait-for-a-joiner.md). | It forbids a second copy too. |
| `slow-checkpoints-on-both-replicas` | With one more part in a checkpoint, a log filled wholly. Its replica then held up every commit, and was rightly left out. | It waits until the logs are 81% full. It fails if the rule that it guards is taken out. |

## One loop

The server and the simulator each had a copy of the iteration and of the operator's orders. Both now implement `router::Driver`. The shared loop is a dozen lines between seven steps of the driver, because the simulator must be able to stop a process between any two outputs. Most of the gain is in `router::Input` and the orders, which had differed: the simulator's split named no epoch, and its drain could not be refused.

They still differ in two ways. The simulator ends a process on any error of its disk, where the server may drop one member, and it never raises budgets. Its backup makes the real calls, but has a policy of its own for choosing a source.

Our first script for the backup passed even when a replica served uncommitted entries, as those lasted for less time than there was between two reads. It now keeps them for 300 ms.

## Where the CPU goes

The scenarios took 4,710 s of CPU in the dev profile, on a 32-core machine at a load of 100 to 500. `perf` found three wastes, and otherwise no function above a few percent but copying and checksums.

| Waste | Share, where it was seen | Fix |
| --- | --- | --- |
| `await whole-feed` read up to 1 MiB of the feed every 50 µs. | 19% of a sample of 30 s | It looks every 2 ms. |
| A start computed two checksums for each blank sector of the log. | 10% of that sample | One comparison |
| `forbid misses` went through all attempts at every look. | 61% of `recruit-outlasts-its-sources-log` | It keeps its place. |

The 4,710 s were measured after the first two fixes. The machine was too busy for a total before them.
