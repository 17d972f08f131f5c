# Where the feed ends, whose a position is, and corruption in its files

An outside audit found three ways in which the feed gave a wrong answer and reported success, each because something was believed
without evidence. A reader now takes its end from a read that goes through each shard's log, and each restored cluster has slots of its own. The feed's
files are scrubbed and repaired block by block, and the commands that vouch for them have them read first.

## The problems

All were reproduced on `54921b7`, with two replicas of one shard.

- `feed --until-now` asked the first replica that called itself a member for the end of its log. An evicted replica does so until it notices.
- Two clusters restored from one backup both began 2^40 slots after it, so each took the other's positions for its own.
- One flipped bit in a closed file was never found. After the other replica's disk was replaced, 285,000 of 400,001 changes were out of reach.

## Where the feed ends

Only the last option was built.

| Option | For | Against |
| --- | --- | --- |
| Ask every replica, and take the latest | No write. | It cannot tell a replica that is down from the one that went on alone. |
| Trust a replica that heard its peers lately | No write. | Rests on timing: a pause between the check and the answer defeats it. |
| Read the arbiter's record, and ask one of its members | No write, and no timing. | Readers would need the arbiter, which a healthy cluster does not. |
| **Put a read through the log** | No timing. It is the same evidence that every answer has, and it works for each shard alone. | An entry for each shard, and it needs a shard that decides requests: not one below `min_copies`. |

The node makes the read itself, so a settlement certificate still cannot send requests. The reader's end is the *latest* of the shards' slots, and it has
passed that only when a committed entry of that slot has come out of the merge. Neither step compares the positions of different shards with real time.

We looked at every other command that speaks of "now". `--from now` had the same flaw. `backup` already put a read through each log. `wait` asks every
node, and the survivor's answer exposes an evicted one. `status` and `feed --reach` show each node's own word, under its name.

| Fault, five rounds each | Rounds that lacked payments and exited with 0, before | After |
| --- | --- | --- |
| The first replica is cut off | 5 | 0 |
| It is also frozen for 3 s | 5 | 0 |
| It is only frozen | 1 | 0 |

## Whose a position is

A position is `SLOT.PLACE`, and that format is fixed, so it cannot carry the cluster's ID. Starting at a slot taken from the wall clock would not
help two clusters that run at the same time, and each machine must be able to restore its node alone. So the new cluster's random ID adds up to 2^50 slots to the skip.
A foreign position then lies among the skipped slots or beyond the end of the log, and a reader refuses both. This is a matter of chance: one in 400,000
for a cluster that has run for a month. A larger range would soon pass the 53 bits that many JSON parsers keep. The price is that a reader can no longer
start at a slot in the future.

## Corruption

| Choice | Why |
| --- | --- |
| The scrub goes from the newest file to the oldest. | At a million changes a second a feed grows by 21 MB/s, faster than the default scrub. Going forward, it would only ever read files that are about to be dropped. |
| A start reads only the open files, and the first round is faster. | Reading 50 GiB first would delay the node's return by minutes, for files that no answer rests on. |
| `wait`, `--reach`, `move` and `replica remove` have the files read there and then. | A background round takes hours, and the question is whether a disk may be erased *now*. They take 7 minutes for 50 GiB, by the set rate. |
| The sound blocks of a damaged file are kept. | Cutting the file at the first bad block, as before, loses changes when two replicas have different damage in one file. |
| Readers only note damage, and one job repairs it. | A failed sync must stop the process (Rule 11), which a reader's thread does not do. |

The audit's case now ends with all 400,001 changes, whether the disk is replaced at once or after 30 s. In the first case `wait` finds the damage, and in
the second the scrub does. 1,500 fresh seeds of the simulator passed, a third of them with a feed.

## What failed

We first salvaged only the newest open file at a start. The test that cuts the power at each step of a repair showed that an older one can keep its
open name, and lost its sound blocks. Damage in an open file at a start cannot always be told from a torn write, so it shows as a gap and not in `rot_found_total`.

Not measured: what either kind of scrub costs in latency at the peak, and any feed larger than a few MiB.

## Prior work

The barrier is the read through the log of Raft (Ongaro's thesis, section 6.4), which also explains why a leader's own word needs a lease. Keeping what is sound and
repairing the rest from a peer follows "Protocol-Aware Recovery for Consensus-Based Storage" (Alagappan and others, 2018). The scrub is that of ZFS and TigerBeetle.
