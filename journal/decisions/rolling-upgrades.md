# Rolling upgrades

**Question.** How does a serving cluster move to a release with other messages, files and rules, and go back from halfway?
**Answer.** One version number, kept by the voters and raised in two swaps around a survey. Each shard takes it up with an epoch.
**Date.** 2027-01-08. **Status.** It stands, and has since been [measured from release 0.2](#from-release-02-at-the-peak). A release now [speaks only two versions](one-previous-release.md). [`version.rs`](../../crates/types/src/version.rs) has Rules U1 to U4.

## The problem

Two builds could neither talk nor read each other's folders, so an upgrade took a stop and a restore. Calls were positional, so one more counter in a report broke
`status`. Release 0.2 cannot be changed once it is out, so all that the old side of an upgrade must do had to be built before any new side existed.

## How to finalize

The hard case is a process that goes back to the old program just after it was found to run the new one.

| Option | Result |
| --- | --- |
| Do nothing | Every upgrade stops payments. |
| Survey, then swap | The model finds an old program taking part after the swap. |
| Each process pledges on its disk, then one swap | Only reasoned. A refusal leaves some unable to go back, an old disk forgets its pledge, and routers have none. |
| Two swaps, with a survey at once between them | The model fails it. A chosen record need not be one that a starting process hears of. |
| Two swaps that compare only the versions | The model fails it. One command cancels and begins again under another's survey. |
| **Two swaps with a revision, and a survey once every voter has the first** | Safe in 1,582,210 states with 2 processes and 2 commands, and 135,508 with 3 and 1. |

We first meant each process to read the cluster's record as it starts. That would have put a second quorum in the way of every cold start. So voters put three
numbers of that record in every reply, and nodes make no further call.

A shard could have changed its rules within an epoch, by a command in its log. An epoch is simpler: it names the very incarnations that have reported the new version, so
no old program can be among those that decide it. It costs one change of epoch for each shard and upgrade.

The model takes the cluster's record as one register, with copies that lag, and has every disk count. A process whose disk does not count, and that is paused through
the survey, may wake as an old program. It stops at its next reply from a voter, and Rule U3 keeps it out of the new version. The simulator has that case.

## Formats

Every call now names its fields. Datagrams, log entries and the feed's blocks stay positional. A heartbeat grew by one byte.

- **Unknown fields are skipped, and not kept.** Keeping them would let an old proposer copy a field whose meaning its own change had undone. Instead a field that decides
  anything is used only under a version that the old program refuses. Fingerprints cover a fixed list of numbers.
- **Each message and file has an outer type of its own, but `Configuration` and `Image` are still shared inside them.** A copy for each use would repeat two dozen fields three
  times. `testing/formats` lists every declaration instead, so a change fails a test, and that is the time to part the types.

| What comes next | Before finalizing | Afterwards, 0.2 |
| --- | --- | --- |
| Splits: ranges, a child's record, `moved`, the feed's blocks | `shard split` must refuse | stops at the file `version`, or at a voter's word |
| A continuous backup | The present calls serve it | is turned away in the greeting |
| A standby: leases, a chain, a role, keys of the cluster file | None may be written | names the key and its own release |
| Transfers: a kind and an outbox | Rules 7 must refuse the kind | takes up no such configuration |

## Tests

    cargo xtask model --only "an upgrade"
    cargo xtask sim --profile storm --seeds 600
    clockwork chaos --scenario upgrade
    clockwork chaos --scenario upgrade_interrupted

All 600 seeds passed. Of their 200 upgrades, 161 were finalized amid the faults, and in 35 an old program was refused. The scenario `upgrade` made 24 restarts, and
none of its 386,489 checked requests was refused.

The three simpler protocols fail in 12, 15 and 26 steps.

## What the restarts cost

    CALM=3 GATEWAYS=1000 journal/data/rolling-upgrades/measure.sh target/release/clockwork /dev/shm/run 1500000 36 1000000 \
        --shards 1 --set id_memory=2560MiB --set account_memory=512MiB --set log_bytes=1GiB

Each run of commit 0fc15c49 made 12 restarts, on 12 cores of a shared and very busy machine, with its files in memory. [The raw lines](../data/rolling-upgrades/runs.txt) have every second.

| Requests a second | Refused or unknown | p99 | Longest | p99 in each of the 3 s before any restart |
| --- | --- | --- | --- | --- |
| 500,000, checked | 0 | 48 ms | 174 ms | 33 to 74 ms |
| 1.5 million | 0 | 18 ms | 54 ms | 9 to 14 ms |
| 1.5 million | 0 | 33 ms | 97 ms | 9 to 14 ms |
| 1.5 million | 0 | 27 ms | 91 ms | 9 to 16 ms |

Only the first run kept a history. Its finalizing was rightly refused, as the script had left an old edge running. In the third, the load ended just before finalizing.

**The goals of 50 ms, and of 10 ms at p99, were missed.** The machine missed 10 ms even without restarts, so these runs cannot tell how much is the upgrade's. But at
1.5 million the worst seconds mostly fall while a node restarts and catches up, where it shares its cores with the survivor and the load. The cause was not looked
into.

## From release 0.2, at the peak

    clockwork bench --scenario upgrade --previous OLD_PROGRAM --accounts 10M --rate 3M --seconds 15 --history-share 0.01

This upgrades two voters and a replica set, takes them back, and then upgrades everything and finalizes. We ran it once, with two shards, on a quiet virtual machine of 32 cores and one disk. The 16 restarts and the finalizing took 112 s.
**Nothing was refused or unknown, and the check was clean. The goals for latency were missed:** the longest wait was 213 ms, and the worst 10 s had a p99 of 80 ms. [The raw lines](../data/gentle-splits/peak.txt) have each step.

| Steps | Each took, s | p99, ms | Longest, ms |
| --- | --- | --- | --- |
| Before, on 0.2 | | 12 | 30 |
| 7 restarts of a voter | 1.8 | 17 to 56 | 32 to 82 |
| 6 nodes go to 0.3 | 7 to 20 | 17 to 34 | 44 to 87 |
| 2 nodes go back to 0.2 | 8, 9 | 38, 80 | 140, 213 |
| The spare goes to 0.3 | 2.3 | 33 | 50 |
| Finalizing | 1.2 | 81 | 113 |
| Afterward | | 13 | 24 |

The machine missed 10 ms before and after too. Going back was worst, probably because 0.2 [touches all of `id_memory`](gentle-splits.md) as it starts, beside the nodes that serve. We do not know why finalizing and one voter's restart were slow.

One run at 1.5 million on one shard, on 12 busy cores with the files in memory, refused nothing. Its longest wait during the upgrade was 37 ms, and its p99 18 ms.
