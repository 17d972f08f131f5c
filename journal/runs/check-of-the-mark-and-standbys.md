# An independent test of the voters' mark, the call list and a starved replica

Date: 2027-01-10. It tests [the mark](../decisions/slot-mark.md) (`dc60d984`, `4eed843f`), [the call list](../bugs/standbys-swamp-their-caller.md) (`b50ccca6`) and the limits for a starved last replica (`1484171b`).
The tester wrote none of them. **It found two bugs.** Neither loses money or an answer.

All ran on real processes of a test build, on loopback, with folders in memory. The host had 32 cores and a load of 100 to 145, so the times show only large differences. Each run was made once.

## The record

[Clients](../data/check-of-the-mark-and-standbys/recorder.py) sent reads, payments and retries to every node or router, and kept all that they sent and got back. They never repeated a request that had only been refused. In the end they settled every unknown one.

| Promise | Check |
| --- | --- |
| Positions follow real time across shards. | Each decision lies after all that were answered before it was first sent. |
| An answer survives, a request is applied at most once, and a refusal has no effect. | Every balance follows exactly from the decided requests, in the order of their positions. |
| A retry gets its first answer. | One ID has one position, outcome and balance. |
| No shard stalls. | After each fault, every running shard decides a new read. The time is noted. |

Each run that held also had three forgeries of its record noticed. A build from before the mark failed the first check within 20 s, by 3,966 slots.

## The two bugs

**A paused shard takes no notice of the mark.** Both replicas of shard 1 are paused. Shard 0 makes a cold start, guesses 10 s on, answers, and stops again. Shard 1 wakes, and answers 9,791 slots too low.
In a longer run it went on so for 7 s, until shard 0 was back. The voters ran throughout and had the mark, no clock was wrong, and no link was cut. So the guarantees do not excuse it.
Release 0.4 holds, and a build of 0.5 from before the mark fails too. It holds if shard 0 still runs at the waking. By our reading, `Timekeeper::guess` ignores the mark once a node has met a member, and a member that wakes listens only for running members.
[The script](../../testing/regressions/time/paused_shard_reuses_slots.py) showed it in a few seconds, and it has since been [fixed](../bugs/paused-shard-reuses-slots.md).

**Spares whose disks hang keep their places on the call list.** They answer the call, and never become ready. After the first second one place changes hands each second, although requests wait. These are seconds from a replica's failure to the next decision, with 24 spares and the default timing:

| The spares that hang | One zone, before the list | One zone | Three zones |
| --- | --- | --- | --- |
| The first 8 | 0.07 to 0.28 | **0.53 and 4.3** | 0.02 to 0.05 |
| The first 12 | 0.07 and 0.17 | **0.98 and 5.2** | 0.04 and 0.07 |
| The first 16 or 20 | 0.15 to 0.37 | **5.2 to 5.8** | 0.03 to 0.57 |
| Requests refused, of 135,000 | 0 | **47,984** | 0 |

One zone is what `init` makes unless it is told more. With `crash_after` 200 and 20 or 23 hung at random it took 4.1 to 5.4 s, and up to 15 s with `hung_after` 3,000. `crowd.py PROGRAM PORT 5 45 disks first usual` repeats the table's run. It has since been [fixed](../bugs/hung-standbys-keep-their-places.md).

## What held

[`mark.py`](../data/check-of-the-mark-and-standbys/mark.py) stops all running shards or one, often with the voters, and starts a random few. There were three shards and three voters, and `crash_after` was 600. A shard served at most 3.4 s after its start.

| Seed and modes | What else happened | Outages | Decisions |
| --- | --- | --- | --- |
| 1, `wipe deaf` | Voters lost their disks, one at a time. Shards ran for up to 12 s without any. | 18 | 37,756 |
| 2 and 8, `clocks wipe` | All wall clocks moved to between 30 minutes behind and eight days ahead. | 93 | 48,787 |
| 4, `split clocks wipe` | The same after a split, with the child among those that stay down. | 24 | 20,213 |
| 1, `replace` | All three voters were replaced while every shard was down. A shard that had missed four cold starts came back first. | 5 | 1,369 |
| 5, `restore` and `restore later` | A restored shard first started after three cold starts of another. The old cluster made up to twelve more after its backup. | Over 17 | 8,572 |
| 3 and 9, `upgrade` | Release 0.4 made the folders. Outages with a random mix of programs, the upgrade, going back, the upgrade again and finalizing. Seed 9 added lost voters' disks and a split. | 51 | 67,826 |

No voter's folder had a mark before finalizing, and 0.4 started on what the new voters had written.

[`crowd.py`](../data/check-of-the-mark-and-standbys/crowd.py) kills or pauses up to 23 of 24 spares together with f replicas, beside 3,000 requests a second. It often destroys the survivor's disk a second later, and wakes a paused replica. So the witness alone had the last answers.
`clockwork load --audit` and `clockwork check` judged that load too. The first three rows had `suspect_after` 60.

| Seed and modes | Failover, in seconds | Decisions recorded |
| --- | --- | --- |
| 1, `zones` | 0.07 to 0.32 | 51,150 |
| 2, `sites`, often with one useful spare left | 0.12 to 0.26 | 75,499 |
| 4, `old zones`: about 60% of the spares ran 0.4 | 0.07 to 0.35 | 55,686 |
| 6, `three usual`: two of three replicas fail | 0.08 to 0.22 | 39,270 |

With `starve` (seeds 3 and 7) the last replica ran for a thirteenth of the time, beside a witness, under 50,000 requests a second and bursts of 2,000. The clients recorded 1.1 million decisions, 224,000 unknowns, 117,000 `unavailable` and 3,211 `overloaded`.
The load got 303,000 more `overloaded`. Every check held, and the shard decided a new read at most 0.23 s after each spell.

## Changed fault tests

They were read. The simulator and the Rust tests were not run.

| Change | Verdict |
| --- | --- |
| `dc60d984`: two scenarios of Rule 14 lose their `revert` | As strict. Their steps are unchanged, and each twin demands the same check at the same step for the same planted bug. The suite plays four seeds of each. |
| `b50ccca6`: a scenario loses `expect-failure` | Stricter. Its limit stands. |
| `7aa0159d`: new commands and options | As strict. The defaults are the old constants, and an uplink that is not narrowed adds no delay and draws no random number. |
| `e8811694`: transfers after a loss and in upgrades | Its checks are stricter, since all that it excuses was skipped before. One state is no longer simulated: a router on its own that has not heard of finalizing after the shards have. A node's router still lags. |
| `b62c089c`: who may call a transfer invalid | Stricter. The audit passed with it from release 0.4, over 302,426 attempts, a split and three restores. |
| `22f52c89`: transfers from a seed | As strict in each run, with the same distribution and checks. All runs now draw the same traffic, and `CLOCKWORK_SEED` does not change it. |

## Not tried

Narrow links, which the real collapse needed, and the peak load. Delay between sites, real disks and power cuts. Many shards that call the same spares, five voters with the mark, and wall clocks that differ between machines or go back while the voters are down.
