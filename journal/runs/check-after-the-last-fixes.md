# The check after the last fixes

Date: 2027-01-10. An independent test on real processes, and a review of the last changes.

**Verdict.** No promise that was checked was broken in 605,378 decided attempts. The outside audit itself has fallen behind 0.5, and reading found one narrow fault and one loose checker, which were then changed.

## What ran

Real processes on one busy machine, with their folders in memory. The audit's probe asked every node and spare, beside the load tool. The build of 0.5 lacked the two fixes for a failed write of the feed, which were only read.

| Run | Load a second | Decided | Refused | Unknown |
| --- | --- | --- | --- | --- |
| Two replicas, three spares and three voters start on 0.4, and are upgraded and finalized. Then come steps of the wall clocks, a split, a backup, a kill of everything, and a restore into three shards. Random kills and pauses of 40 ms to 1.1 s fall between these. | 1,500 | 104,294 | 32,606 | 157 |
| The same with another seed. | 5,000 | 243,798 | 30,077 | 172 |
| Two shards of three replicas, with steps, kills and pauses. Two disks of one shard are destroyed, and everything is down for 7 s. | 1,500 | 63,652 | 18,720 | 250 |
| The audit's `upkeep_of_every_kind_2x2`, with its forgeries. | 3,000 | 193,634 | 2,949 | 285 |

One wall clock went an hour ahead, then all did, and then all went two minutes back, each for a few seconds.

## The promises

| Promise | Result |
| --- | --- |
| One total order, which follows real time, across shards too. Replicas end alike. | Held. |
| Answers survive f crashes, and a restart of everything. Reads are linearizable. | Held. |
| An ID is applied at most once, a retry gets the first answer, and a refusal has no effect. | Held. |
| No balance goes below its limit, and no capture exceeds its hold. | Held. |
| Broken timing only delays or refuses. A restarted replica serves nothing until it has caught up. | Held: no answer was stale. |
| No step of the wall clocks stops a shard. Ledger time never falls, and is at most 5 s ahead. | Held. |
| A hold is at most 5 s late, but for G/2 after an outage. | Held. Ledger time was 7.4 s behind just after the outage of 7 s. That run ended before the gap was due to close. |
| The feed has every change once, in order, and sums to the balances. | Held. |
| An upgrade or a split loses nothing. A backup is one slot, and a restore applies no ID again. | Held. |
| Sites, presentments, late retries from the archive, faulty memory, accepted losses, card keys, the continuous backup, lost packets, power cuts and speed. | Not checked. |

## What failed

All four runs were reported as failed at first. Each complaint was traced to one of these assumptions of the audit, which the documents do not make:

- All shards share one ledger time, and the merged feed's times never fall. The promise holds within a shard. One was 0.3 s behind the other after a pause.
- Ledger time is never over 5 s behind, even after an outage.
- A slot is a Unix millisecond. Slots were up to 4.8 s ahead after a restart of every node.
- JSON has numbers of 2^53 or more as numbers.
- An ID that is an hour ahead is `invalid`. While all wall clocks were an hour ahead too, 69 such attempts were decided, as Rule 12 allows. The last came 1.4 s after the clocks were told to go back, of which the stepping library's cache accounts for at least 1 s.

A copy of the audit was corrected for the first four, and the same records were judged again, with no run repeated. Only the fifth complaint remained. The copy noticed every forgery of the upkeep scenario. `testing/audit` needs the same corrections.

## The changed tests and the fixes, by reading

| Change | Verdict |
| --- | --- |
| `outages.rs` | It allowed the sum of all outages throughout a history. Its successor allows it only until G/2 and 5 s after each. That is still looser than the promise: it holds for every shard, and for any silence of over 4 s, whoever shared it. Runs without such a silence lose nothing. |
| `bad_gateways.rs` | As strict. The oldest version now has merchants' names, so the test needs a request of rules 10. |
| The scripts for a young event's retry and a declined payment's merchant | As strict. Their rows gained what rules 10 demand, and they assert the same. |
| The idle shard's test | Nearly as strict as the calendar's entries allow. It overlooks entries within 100 slots of the last, but not steady writing. |
| The settlement test across days | Only its data changed. |
| No allowance for a reading that cannot be timed | Sound. Windows without a timed trip still count toward trust, so the first timed one, if it was delayed, could put a reading up to 100 ms ahead until a quicker one comes. This was not staged. |
| The quiet end of a job after a failed write of the feed | Sound, but a sync of the feed still succeeded without its file, so a checkpoint could pass unsynced blocks. That is fixed, and the fix reads right. |

## The first full run of CI on 0.5

It took 25.5 minutes on 32 cores in a fresh clone, and had four failures.

| Failure | What was done |
| --- | --- |
| The search for a run that shows the planted bug `ForgetWithoutHorizon` did not end, and was stopped. | It tries the same 600 seeds, but begins at 596, which shows the bug. With the bug, many runs seem to spin: one sample of the stack was in `move_horizon`, whose callers repeat until the horizon has moved. Ending the repetition in `forget_spent` did not help. No run without the bug hung. The cause was found later. The bug left the horizon where it was, so IDs went into buckets that were already forgotten, and no move of the horizon could free them. It now lets the horizon move and ignores it, the search begins at 0 again, and a move that frees nothing stops the process. |
| A random account of an end-to-end test had a right check digit, and was refused as a card's number. That happens to one in ten. | The tests' numbers now always have a wrong one. |
| The expected failure of [the shared leap](../bugs/shared-leap-refuses-payments-later.md) could not set its stage. | It runs outside CI. |
| The Raft baseline was not formatted, and no longer compiled. | Both are fixed. |
