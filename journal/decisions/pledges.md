# Can an answer take one sync and one round trip, and still bind every replay?

**Answer.** Yes. Each member syncs the digest of an entry's results in its own log, as a *pledge*, and the entry's write waits up to half a slot for it. Records go on as before, but no answer waits for one.
Decided on 2027-01-10. It stands from version 17 on, and replaces the wait for a second commit that [a fix in 0.4](../bugs/replays-and-the-feed-go-unchecked.md) brought.

## The problem, and how we knew

Something that depends on a result must be synced before that result leaves, or a faulty replay cannot be told from a power cut. Release 0.4 synced the digest in a later entry, so every answer took two commits.
Timing each stage at `68c2bb2c` put 2.2 of the median's 8.4 ms there, more than in any other stage but the send window. Between sites 20 ms apart, the median had gone from 21.5 to 43.8 ms.

## When to write the pledge

A pledge cannot be written before the ledger has run, so the choice is between a later write and a second one. Commit `cb60be78` has every option, and `d146ea52` removes the losers. We measured that change before the ledger got faster and a machine's shards came to share a process.
[The runs](../data/pledges.txt) are at 3 million a second. The host took from 1 to 77 core-seconds of each, which moved the median more than any option did. So the table has the two stages that the choice affects, sync and agreement together, for the runs that lost under 17.

| Option | Mean of those stages in ms (core-seconds stolen) |
| --- | --- |
| No pledges | 3.41 (4.5), 4.64 (14.3) |
| **With the entry, which waits up to half a slot** | 2.14 (7.5), 2.82 (14.7) |
| The same, up to four slots | 1.53 (0.8), 2.46 (11.1) |
| In a second write | 2.18 (5.4), 3.55 (16.4) |
| With the next entry | 2.33 (2.3), 3.08 (11.4) |

At like theft, pledges gain 1.3 to 1.8 ms by themselves, and the median fell from 13.2 to 11.3 ms in the closest pair. The gain at p99 is within the noise.
Waiting for the next entry costs about 0.6 ms. A second write is no faster, and takes twice the syncs and a page more of the log for each entry. The two waits cannot be told apart, and the shorter one holds a confirmation back less when a ledger stalls.

An earlier trial had only the timing, and no recovery. Its medians were 8.4 ms unchanged, 7.5 with the entry, 7.1 in a second write, 7.3 with the next, and 6.9 with no digest synced at all. Two of those runs lost 2 s to the host. So the second write may yet win on a quiet machine, by a few tenths.

## Between sites

| 20 ms apart, medians of three runs in ms | No pledges | Pledges |
| --- | --- | --- |
| Two replicas | 44.6, 44.3, 44.3 | 22.3, 22.2, 22.3 |
| One is killed after a third of the run, and a witness takes over | 23.5, 23.5, 23.5 | 30.4 (a busy host), 22.3, 22.3 |

A lone replica applies an entry before it sends the frame, so one datagram brings the witness both, and one write syncs them. Two replicas beside a witness should take a round trip and a half, as the witness pledges only what they have matched. That was not measured.

## What keeps it safe

A record is matched before it is written, and is part of the log. A pledge is neither, and each difference needed a rule.

**A copy may lack it.** A fetch brings each entry's pledge, and both go into one batch. But an entry can be durable before it is applied. To hold such an entry back from a standby would make a failover wait for the ledger. So the source gives it, and tells the others that it has waived its pledge. That answer then waits for its record.
The results before a cut were not pledged in the new epoch, so they are treated the same way.

**It may be wrong.** A replica with bad memory pledges a wrong digest, and its sound replay after a restart then differs from that. It must not stop, as the runbook mends such a fault by restarting. Only members of an entry's epoch make its pledges, and an answered entry's are all equal. So two that differ prove that nothing from there on was answered, and replicas exchange theirs as an epoch begins.

`cargo xtask model --only "Rule 4"` runs the shipped rules with fetches, cuts, torn batches, restarts, a destroyed disk and ledgers that decide either way. One entry through three epochs holds in all 1,816,341 states. The search of two entries through two epochs had found nothing when it was stopped after 12 minutes of CPU. Those were the bounds of the model before it had disks, so they stay in the suite, and have yet to be run to the end.
Trying only one digest for an entry's first result cuts the search of one entry to 1,185,628 states. With that, two entries had not ended after about 4 minutes on four threads of a busy machine. The mutants have not been run with it, and a pledge that outlives a trim breaks its symmetry.
Its tests break seven parts of the rule in turn, and each is caught. Four `rule-4-*` scenarios with `pledge` in their names stage the same on the real log, and `answer-takes-one-round-trip` keeps the gain.

## Options that were only reasoned about

| Option | Why not |
| --- | --- |
| A pledge only ever in its entry's batch, as a field of the entry | It needs no waiver. But whenever the ledger is behind, an answer would fall back on its record, and those are the slowest answers already. |
| Holding a replay to the other members' pledges too | One wrong pledge would stop the sound replicas. |
| Taking a missing pledge as proof that nothing was answered | A disk that has lost its last batch would then excuse a faulty replay. |
| Letting a record wait up to 50 ms for commands | It would halve the entries of sparse traffic, but delay the feed. Records still get the next slot. |

## Wrong guesses

- We expected a witness to gain as much as a replica. But a lone replica has nobody to match with, so it already recorded in the very next slot, and its pledge saves only that slot.
- We took it that only an open epoch need judge pledges. But a replica that waits for one [stored its faulty replay meanwhile](../bugs/replay-outlives-its-pledge.md).
- A first scenario demanded one round trip of a new cluster's first answers, and they took one and a half. A ledger's first entry sets its scope, which cannot be undone, so it is applied only after its commit. The same holds for any entry of a replica with a backlog.
- The simulator compared the replicas' states once the last answer was out. A record now follows that answer, and two of about 1,800 fresh seeds caught a ledger in the middle of it. The comparison waits until no ledger is within an entry.

## What reads only up to records

The feed, checkpoints and backups do, as before, and so trail an answer by a commit. If the epoch ends first, the next one makes the record. Drains, splits and `accept-loss` go by entries, and an answered entry is on every member's disk.

## What is left

- A replica whose pledge is wrong stops alone if no other member has a pledge to set against it. That takes bad memory and a crash at once. It joins once another has recorded the entry, or on the operator's word.
- Entries that come from a witness's saved files, or that a displaced replica fetches for the feed, come without pledges. That matters only if no epoch has recorded those entries since.
