# Catching up over a network

## The problem

A blank replica of 2 × 8 served after 235 s, against a target of 180. Its copies took 106 to 146 s, and catching up 18 to 89 s.
On the slowest link a call for 2 MiB of log took 52 ms, with no core or disk busy: it is read, decoded, encrypted, sent and taken
apart in turn. That is 38 MB/s, against a log that grows by 13 to 20. Calls of 8 MiB had gained nothing.

## The options

The joiner cannot ask for the next stretch early, as it begins where this one ends. Only the last was built.

| | |
| --- | --- |
| The source pushes a stream | It would need state and flow control for each joiner, and a second way through a change of epoch. |
| The joiner guesses ranges of slots | A range may hold nothing or far too much, so gaps and bounds need rules of their own. |
| **Each reply names the starts of the next few stretches** | The source still keeps nothing. The joiner uses a reply only if it was asked for from the very end of its log, so Rule 9 and the model see what they saw before. |

Calls ahead are paced, because frames share the link. At first they could *fetch* `copy_bytes_per_s`. A shard at 3.4 million a second
logs nearly twice that, so now they may *gain* that much; this was changed before any run.

On two machines, with 10 million accounts of 750 B at 375,000 a second, a blank node copied 8.5 GB, loaded it, and was at its log after
98 s. It then fetched 2.08 GB in 19 s, which is its pace, and served after 117 s. The full size is in
[the report](../runs/first-design-machines.md).

## A joiner that was ready, and then was not

At 2 to 4 million a second on one shard, a joiner missed its admission seven times in a row. Sealed members wait for a joiner that is
ready, twice as long after each miss, but here never over 23 ms. By the code, each stretch leaves over 1 MiB to apply for a few milliseconds, the
joiner said "not ready" meanwhile, and one such word ends the wait. It now stays ready for at least 50 slots after it was last level and had
applied that. In the one run since, it was admitted at the first try.

## The local wipe that took 62.8 s

Its copy ran at 403 MB/s, where the runs of 52 to 57 s had 450 to 499, under the same pace. For 16.4 GB that is 4 to 8 s, so the disk
explains most of it. One change in the code may add to it: since `131d0cf` checkpoints come half as often, which leaves up to 240 MB
more log to each shard, or 1.5 s. This is arithmetic; the run was not repeated.

## Sixteen joiners at once

Two replicas of 3 × 8 were frozen for 5 s at 3 million a second, twice in each run. Losing them cost 161 to 196 ms, but their return cost
more. The nodes caught up 50 to 100 ms apart, each got an epoch of its own, and few of those lasted until their first answer.

| | Changes of epoch at each return | Longest wait | Worst steal of a node |
| --- | --- | --- | --- |
| `e3a9671` | 10, 13 | 624, 781 ms, with 3,296 refusals | 103% |
| Those who sealed for a joiner wait 200 slots before the next | 9, 12 | 290, 423 ms | 80% |
| So does everyone whose epoch has new members | **3, 3** | **121, 191 ms** | 38% |

The first try failed because the nodes just admitted had not sealed, and so called in the next. Its shorter waits were probably the quieter
hosts'. The last run had quieter hosts still, but the count of epochs does not depend on them. A replica is now whole up to 0.3 s later.

An earlier run showed a starved joiner missing its admission nine times in a second, with no back-off. By the code, a miss counted only if the
joiner still seemed due as the next epoch began, and none does once any member has moved on. It now counts against the joiners that the seal
named. No run since has had so starved a joiner.
