# Scripts, not seeds, for past bugs

The simulator kept the seed of each past failure, but any change to the code gives a seed other faults, so those seeds no longer met their bugs.
Each bug that the simulator can reach is now a short script of outside events, and the tests run it with and without its fix. The fixes outside
the simulator were reverted by hand once, which found four that no test held any longer.

## The problem

[The audit](../runs/audit.md) had noted three times that a line in `past-failures.txt` passed without its fix. The second design rewrites much of the
protocol, and needs tests that say what must still hold, in terms that outlast the code.

## The options

| Option | Why, or why not |
| --- | --- |
| Find a fresh failing seed for each bug | It is stale after the next change. Some bugs took 30,000 seeds to meet once. |
| A story in Rust for each bug, over many seeds | We had four. They reach into the simulator, have no transcript, and need up to 200 seeds each. |
| Deliver every message by hand, as etcd's raft does | A node sends a frame in every millisecond, so a script would be thousands of lines, and tied to the messages. |
| **A text script of outside events, with a transcript** | About 15 lines for each bug. It names no message and no type, and changing it needs no build. |

## The decision

[The guide](../../testing/sim/scenarios/README.md) describes the scripts, and [bugs.md](../bugs/early-bugs.md#what-pins-each-bug) lists them.

- A fix is reverted by a planted bug, which release builds do not contain. So the test also fails on the day that a script stops reaching its bug.
  The price is one more condition in the protocol's code for each fix.
- Four seeds must give the same transcript, and all must catch the planted bug. Each script was also tried once with 25 seeds.
- Of these scripts, all but four have one shard. Three need a node that no epoch can do without, and one needs many joiners.

## What failed, and our wrong guesses

- Two scripts first caught their bugs with most seeds, but not all. One depended on where in a slot a checkpoint ended, and now tries several disk
  speeds. In the other a copy only just outlasted its source's log, and now does so by a wide margin.
- That script also met a limit. A joiner can slow its shard to one frame in 64 slots and no further, so a log of 256 KiB lasts about 4 s at most.
  With that log and a copy at 32 KiB/s, the joiner had not returned after 60 s, with the fix in place. By the same sum the default log of 256 MiB
  lasts about an hour with one sequencer and small frames. We left that limit alone.
- We expected the existing tests to hold their fixes. Four did not. Two saved inputs of the fuzzer no longer reach the checks that they were saved
  for, and two unit tests had sizes at which later changes hid the bug. A saved input goes stale as a seed does.
- The simulator charges nothing for processor time. Bugs that came from a busy node are scripted with pauses in its place.

## Prior work

etcd's raft keeps [interaction tests](https://github.com/etcd-io/raft/tree/main/testdata) as commands with their expected output, after CockroachDB's
`datadriven`. Planting a fault to test a test is mutation testing.
