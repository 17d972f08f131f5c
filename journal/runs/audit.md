# The outside audit

The auditor wrote none of the system. The tool ([testing/audit/](../../testing/audit/README.md)) was written from the requirements and the
public documents, and uses none of the project's checking code.

**The latest result is [at 6e9e13c](#the-whole-audit-at-6e9e13c): 191 of 191 scenarios passed. One of 3,000 simulated storms failed, and that is finding 44, which is open.** The rest of this page is in the order of events.

**Result, at 9a3e172: no answer was lost, doubled or contradicted.** The whole audit was run once on that commit, with fresh seeds.

| Where | Result |
| --- | --- |
| One machine | 121 of 121 stories passed, with 17,914,584 decided answers. |
| Separate machines, two replicas of two shards | Every check passed, on 2,531,415 attempts. |
| Separate machines, three replicas and etcd | Every check passed, on 2,208,162 attempts. |

Two mistakes of an operator can still fork a shard, and guarantees.md names both: rolling back the arbiter (finding 1), and accepting the loss of
a copy that runs but does not answer (finding 26). Backups, the feed, drains, moves, changes of replicas, imports and readiness have been audited
on one machine only. The audit does not judge speed or scale; what else it leaves out is listed at the end of the next section.

[The audit before release 0.1](#the-audit-before-release-01), at 269c785, found no wrong answer either. [Its repetition](#the-repetition-at-ebc566b) did not pass, on an
overloaded machine. A third, on the same code, passed, and that commit is [release 0.1](release-0.1.md). [The second design](#the-audit-of-the-second-design) has an audit of its own.

## The promises, and how each was checked

Every check runs on the whole record of every story: the probe's raw attempts and the load tool's history together.
Checks are in `promises.py`, and stories in `stories.py`.

| Promise | Check, and the stories aimed at it |
| --- | --- |
| An acknowledged command has the same position on every replica that rejoins. | `positions_are_unique`, `copies_end_alike`. After a rejoin the other copies are killed, and old requests are retried on the rejoined one alone. |
| Its effect survives f crashes, and a restart of everything. | `one_order_explains_every_answer` replays each account by position. `stale_replica_alone`, `everything_dies`, `random_blows` |
| Reads are linearizable, and positions follow real time across accounts. | The replay, and `order_follows_real_time`. Reads wait in the sockets of frozen nodes. `pauses`, `frozen_replica_wakes_alone` |
| No balance goes below its limit, and arithmetic is checked. | `no_balance_is_below_its_limit`, and the replay, with amounts near 2^63. |
| An ID is applied at most once, and a retry gets the first answer. | `retries_get_the_first_answer`, with retries through every node. |
| An ID is remembered for the retry window, and is `too_old` once forgotten. | `refusals_have_their_reasons`; `forgetting`, with a window of 4 s. |
| `invalid` and `id_conflict` are given when, and only when, they are due. | `refusals_have_their_reasons`, `retries_get_the_first_answer` |
| A refusal had no effect. | The replay would find its money, and the real-time check its early position. |
| A reversal gives back at most once, stops a later authorization, and leaves credits alone. | The replay. |
| Any `u64` is an account; it is opened once; its profile reads back. | The replay, on six sparse accounts. |
| Broken timing only delays or refuses, and two sides never both survive. | `pauses` (15 ms to 2.5 s, with `crash_after` 20), `broken_timing`, `partitions` |
| A restarted replica serves nothing until it has caught up. | `nodes_that_cannot_know_stay_silent`; `stale_replica_alone`, `source_dies_during_a_copy` |
| An empty, damaged or too old disk is never the truth, and is repaired from another. | `rejoin_with_bad_disks`, `everything_dies`, `survivor_loses_its_disk` |
| A failed sync ends the process, and a hung disk is left out. | `disks_fail` |
| Service goes on without the arbiter, failover does not, and a lost record can be rebuilt. | `arbiter_fails` |
| `accept-loss` loses nothing if another member has a good disk. | `one_copy_never_returns` |
| `accept-loss` refuses while the awaited copy serves, and leaves no consent behind. | `loss_of_a_serving_copy_is_refused` |
| A shard with fewer than `min_copies` refuses. | `too_few_copies` |
| Faults within the bounds cause no refusal and no eviction. | `faults_within_the_bounds` |
| Once faults end every node comes back, every unknown can be settled, and each request gets one answer. | The end of every story; `every_doubt_is_settled`, `nothing_else_went_wrong` |
| Only gateways and issuers are let in, each within its role, until revoked. | `strangers` |

Another auditor added these, from the documents and before reading any source. The stories are in `card_stories.py`.

| Promise | Check, and the stories aimed at it |
| --- | --- |
| Holds, partial approvals, caps and freezes follow gateways.md, and survive like balances. A capture never exceeds its hold. | The replay (`account.py`), down to every field of a statement, with a midnight in each story. All 22 new stories; `cards_...` |
| A hold expires once, on time, and stays expired through failovers. | The replay keeps one ledger time for all accounts, at most 5 s behind and 250 ms ahead. `etcd_survivor_returns_late` |
| A gateway's lost, doubled, late, replayed or altered datagrams cost no answer, and change none. | `lost_datagrams_cost_no_answer`, on the Rust client behind `relay.py`. The doors must count datagrams, drops, repairs and fallbacks. `datagrams_...` |
| With etcd, three replicas survive any two, and etcd's leader with them. | `etcd_any_two_die`, `etcd_random_blows` |
| Without most of etcd, service goes on and failover does not. A stale leader revives nobody. | `etcd_loses_its_majority`, `etcd_old_leader_wakes_alone` |
| What was applied ahead and then cut off leaves no trace. | `applied_and_then_cut_off`, `applied_and_never_synced`. A build that never undoes failed 4 of their 6. |
| A flooding gateway is refused, to no effect, and the others are served. | `flood`. It does not judge how fair the ration is. |

A third auditor added these, from the documents and the client's rustdoc alone. In the `doors_` stories and on separate machines, all
the checks above also judge what came through the Rust client, HTTP and ISO 8583.

| Promise | Check, and the stories aimed at it |
| --- | --- |
| All doors lead to one ledger. A request is applied once and gets its first answer, whichever door, edge or machine repeats it. | The checks above. Every ID is made from a name of ISO 8583 by the documented hash, and keys are spelled all three ways. `retries_crossed_every_pair_of_doors` |
| The client, and so an edge, never reports a refusal if an attempt may have landed. | The replay and the real-time check. `doors_through_an_outage`, `doors_random_blows` |
| Each status, class, response code and `Reply` says what the documents say, in batches too. | `doors_word_their_answers_as_documented`; fields 4, 54 and 63 and HTTP's statements go into the replay. |
| Every call of the client ends, once, by its deadline. | `the_client_ends_calls_by_their_deadline`, which allows 5 s for 2. |
| The client and the edges fail over by themselves. An edge keeps nothing, and may die at any time. | `every_door_serves_when_it_must`, `no_door_decides_in_an_outage`; `doors_lose_their_edges` |
| A caller of an edge has only its own role. Strangers are kept out, and a revocation ends open connections. | `refusals_have_their_reasons`; `doors_keep_strangers_out` |
| A malformed call, a batch with one, or a call with an `Origin` has no effect. No log holds an account number. | `doors_refuse_bad_calls` |
| By ISO 8583 a hold is reversed at any age, and a reversal that comes first has its original declined. | `doors_reverse_holds`, `doors_late_reversal_overtakes` |
| An ID is remembered for the true 120 s. | `refusals_have_their_reasons`, on separate machines: 1,513 were `too_old`, none early. |
| Answers survive power cuts, of all machines too, and a machine can be replaced by a blank one. | On separate machines, where the replaced one then answers alone. |
| A wall clock may be stepped. | On separate machines: one node's by an hour, through a failover that left it its shard's only copy. |
| Positions follow real time across machines. | `order_follows_real_time`, beyond the measured error of both clocks. |
| Under more load than can be recorded, money is conserved. | The gateway's ballast: each balance against the count of its approvals. |
| A paused node needs no arbiter. A node refuses a record older than its own. | `pause_without_the_arbiter`, `old_record_is_refused` |
| Ledger time is within 5 s, and `invalid` is only for IDs in the future, after an outage of the arbiter too. | `swap_answered_late`, `swap_answered_after_a_minute` |

A fourth auditor added these, from the documents and `--help` alone. The checks are in `upkeep_promises.py`, and the stories' names begin with
`upkeep_`. All the checks above judge them too. In each, one reader of the feed runs throughout, and another is killed and resumed about once a second.

| Promise | Check, and the stories aimed at it |
| --- | --- |
| The feed has every decided change once, in order, and nothing that was not committed. `--until-now` has all that was answered. | `feed_equals_the_record`, for every reader. `random_blows`, `pauses`, `partitions`, `applied_and_never_synced`, `everything_dies` |
| A reader may stop anywhere, and gets the same from any copy, in any form. Parquet files may be taken away. | `readers_agree`. Parquet is read in `random_blows`. |
| Its changes sum to the available and posted balances. A hold's expiry comes when due, and before the account's next change. | `feed_adds_up` replays it at its own ledger times, so nothing is allowed for clocks. |
| A copy with a new, old or damaged disk, or with the feed off for a while, fetches what it lacks. | That copy is then read alone. `feed_outlives_every_disk`, `feed_rots`, `feed_is_off_for_a_while` |
| Beyond its reach a reader gets an error, never a gap. | `feed_has_a_hole`, `feed_is_trimmed` |
| A backup has all that was answered before it began, also if its source dies or is stale. | `backups_have_all_that_was_answered`; `backup_loses_its_sources`, `backup_beside_a_stale_replica` |
| A restored cluster has exactly that slot's balances, holds and controls. A retry gets its first answer or `too_old`, and a lost request is applied once. | `restored_clusters_keep_every_promise` joins the old record up to the slot to the new one, and runs every check on that. Every account is read, and up to 8,000 requests retried, on a replaced disk too. Shards are merged and split, twice in a row, and the retry window is lengthened (`backup_after_forgetting`). |
| Its positions are 2^40 slots on. Its feed and its time go on from the backup's. | `restored_positions_are_old_or_far_ahead`; the two feeds are joined, and checked as one. |
| In a drain, a rolling restart, a move or a change of replicas, no request ends as refused or unknown. | `drains_cost_no_answer`; `two_operators`, `three_replicas_and_back`, `every_node_moves` |
| Drains at once leave `min_copies`, and the rest go when they can. The last copy is not drained, moved or removed. | `drains_at_once`, `drains_keep_two_copies`, `last_copy_is_not_removed` |
| These changes lose nothing when nodes fail in the midst, or when hosts get the file late. | `sibling_dies_in_a_drain`, `under_random_blows`, `one_host_lags`, `two_moves` |
| A removed or moved copy never counts again. | It wakes with its old files while its siblings are dead, or is added again with its old disk. `removed_replica_returns`, `every_node_moves`, `three_replicas_and_back` |
| An import opens each row once, as written, through kills and failovers, while its accounts take payments. | `every_row_is_opened_once`, and the replay. Its requests' positions are taken from the feed. `import_...` |
| `/readyz` is 200 only on a node that can serve, and `/healthz` is 200 on one that waits. | `only_nodes_that_serve_are_ready`, wherever silence is demanded. It allows 1.5 s to notice. |

`upkeep_tamper.py` plants 30 faults, at least one for each of those checks. What a story demands directly, such as a command's refusal, has no forgery.
Tried once by hand, and right: `--verify` finds a flipped bit in each file of a small backup; folders from another backup than the record's do not serve; and
Parquet refuses another cluster's folder.

`tamper.py` plants 29 faults in real records in each run, and `door_tamper.py` 44, at least one for each check. On separate machines it
also plants, for each pair of recorders, a stale read just beyond their clocks' error, which must be noticed, and one just within it, which
must not. All came out right. The ballast's count and the rules of `door_rules.py` have no forgeries.

**Promised, and not checked here:** throughput, waits and failover time; 60 GB of state and 2,000 gateways; diverged copies (Rule 4); the
scrub; disk and memory budgets, and `ledger_full`; how soon the client fails over, or leaves a slow node; and in SECURITY.md the other
ports, frame encryption, renewal and floods. Of what guarantees.md says beyond f: `accept-loss` from an evicted copy, and the loss of every
disk of a shard. Removing a daily cap, moving its midnight, or increasing a hold under one; and replacing a member of etcd. Of the doors:
Python; profiles and daily caps by HTTP; raw bitmaps, and New Year; the limits on connections, sizes and time. Of upkeep: S3; a restore
on several machines, or with clocks that are behind; any of it with etcd, through the edges, or in a power cut; two releases together; the Rust reader of the feed and
its 32 seats; an import's wrong lines; that a backup or a reader slows nothing; and metrics, alerts and logs. Stories that need certain members use
`crash_after` 600, because the machine was busy.

## Runs

The machine's load average was 60 or more whenever it was looked at up to 463adcb, but for the start of that run (27, rising to 148). It
was about 30 to 50 in the later ones.

| Commit | Background rate | Seed | Stories passed | Decided | Refused | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| f908ee7, before TLS | 10,000 | 447970498 | 30 of 31 (`strangers` needs TLS) | 2,988,317 | 318,238 | 39,205 |
| TLS, before it was merged | 50,000 | 1176101423 | 7 of 9 (finding 3) | 5,466,956 | 1,208,105 | 91,302 |
| a9c721f | 10,000 | 3385386955 | 32 of 32 | 2,899,605 | 486,768 | 29,488 |
| edeae21 | 10,000 | 1790592868 | 32 of 32 | 2,982,824 | 238,451 | 30,524 |
| e6ffdef | 30,000 | 2021271531 | 32 of 32 | 8,061,031 | 1,605,183 | 93,992 |
| 20fd3d6 | 10,000 | 2252874117 | 32 of 32 | 3,105,122 | 327,288 | 31,097 |
| 463adcb | 10,000 | 2898096089 | 32 of 32 | 3,092,174 | 289,552 | 37,355 |
| d4e3b4b, the first 32 | 10,000 | 3857291521 | 32 of 32 | 2,868,400 | 333,834 | 22,147 |
| d4e3b4b, the new ones | 10,000 | 2098720275 | 15 of 22 (finding 7) | 2,261,233 | 172,991 | 12,895 |
| d4e3b4b, those 7, with another seed and the audit mended | 10,000 | 1617001411 | 6 of 7 (finding 7) | 687,884 | 126,423 | 6,115 |
| db8eddd, 11 of the new ones | 30,000 | 3453171653 | 10 of 11 (finding 7) | 3,894,720 | 473,862 | 47,715 |
| db8eddd, that one, with the forgery changed | 30,000 | 3453171653 | 1 of 1 | 339,036 | 201,957 | 1,836 |
| 06aae46 | 10,000 | 518385037 | 53 of 54 (finding 9) | 5,575,903 | 670,843 | 39,295 |
| 06aae46, with the replay tightened | 10,000 | 518385037 | 54 of 54 | 5,572,548 | 653,769 | 37,893 |
| 3ed2e10, the seed that had first failed | 10,000 | 2098720275 | 54 of 54 | 5,526,142 | 609,484 | 38,937 |
| 22a2ae6, the first 12 of the doors | 10,000 | 2333997573 | 12 of 12 | 2,106,027 | 44,207 | 20,617 |
| 8b4afdb, with the client of 22a2ae6 by mistake | 10,000 | 1701 | 72 of 73 (finding 10) | 8,818,690 | 926,393 | 79,003 |
| The same, the doors alone | 10,000 | 1701 | 15 of 16 (finding 10) | 2,804,121 | 205,880 | 44,052 |
| 8b4afdb, the doors, at a load average of 130 | 10,000 | 1701 | 13 of 16 (findings 10, 17) | 3,271,226 | 271,247 | 43,223 |
| 8b4afdb, the two late swaps | 10,000 | 1701 | 0 of 2 (finding 15) | 166,311 | 881,387 | 21,258 |
| 88a8296 | 10,000 | 1701 | 72 of 75 (findings 10, 15) | 8,224,650 | 1,488,425 | 82,514 |
| 3fe05ae, stopped for a newer commit | 10,000 | 2202 | 89 of 94 (findings 15, 19, 23, 24) | 16,767,487 | 2,046,774 | 174,904 |
| b448772 | 10,000 | 2202 | 114 of 117 (findings 19, 25) | 19,798,438 | 2,445,819 | 165,967 |
| 78640bd, those three and seven others, with the audit mended | 10,000 | 2202 | 10 of 10 | 1,639,383 | 220,536 | 13,668 |
| 4d4ef33 | 10,000 | 2743898772 | 121 of 121 | 19,383,692 | 2,340,312 | 172,563 |
| 9a3e172 | 10,000 | 1088057925 | 121 of 121 | 17,914,584 | 2,457,501 | 169,432 |

Before the three with seed 2202, the stories of upkeep ran at 5,000 a second with seed 2201 while they were written (findings 19, 21, 22 and 24). The load average was 70 to 300.
The last two ended at load averages of 67 and 25. Before them, the stories that were new or tightened passed at 4b7176f, 9 of 9, and so did 18 of 18 of upkeep.
With an older build, 6 of those 9 failed, by findings 20 and 26, and because its `wait` did not yet wait for the feed.

The doors' stories also carry a ballast of 50,000 a second, which is not in these counts. One more run was spoiled by a build that replaced
the binary under it: 25 of its 26 stories passed, and in the other the new `status` could not read the old nodes.

### On separate machines

Eleven virtual machines, at 8b4afdb: a node on each of three or four, the arbiter or three of etcd, two edges, and three recorders. The
ballast was 150,000 a second, and about 11,000 a second were recorded. The recorders' clocks were known to within 1.7 ms. One run each.

| Cluster | Faults | Decided by Rust, HTTP, ISO 8583 | All attempts | Ballast approved | Result |
| --- | --- | --- | --- | --- | --- |
| 2x2, 190 s, 29 epochs | Pauses of 24 to 276 ms; partitions, one way too, and of an edge and a recorder; a frozen node that wakes alone; power cuts of a survivor, both edges, and everything; a kill without the arbiter; loss and jitter; a wall clock an hour ahead; a machine replaced | 140,785, 139,651, 108,529 | 2,260,743 | 25,428,300 | Every check passed. |
| 3x1 and etcd, 160 s, 18 epochs | Partitions of two, of all three, and of etcd; two replicas lost, then the third; a frozen edge; a slow disk, then a power cut of all nodes and two of etcd; a machine replaced | 109,163, 110,178, 87,586 | 1,852,942 | 19,738,464 | **Two checks failed:** findings 15 and 18. |

The same faults were then repeated, one run each, with two changes. A partition's losers are cut off from the arbiter first (finding 18). And each run
ends with a bare partition of 10 s, during which nothing is demanded. The clocks were known to within 1.6 ms.

| Commit | Cluster | Seed | Decided by Rust, HTTP, ISO 8583 | All attempts | Ballast approved | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 4d4ef33 | 2x2, 32 epochs | 754311807 | 165,608, 161,199, 126,283 | 2,590,793 | 29,870,249 | Every check passed. |
| 9a3e172 | 3x1 and etcd, 21 epochs | 607723066 | 143,752, 139,734, 109,868 | 2,208,162 | 25,555,099 | Every check passed. |
| 9a3e172 | 2x2, 33 epochs | 3000214113 | 163,183, 158,360, 122,917 | 2,531,415 | 29,155,936 | Every check passed. |

In all three the side with the arbiter won the bare partition, so the race of finding 15 did not recur. Only `swap_answered_late` and its sibling hold that mend.

## Findings

1. **A rolled-back arbiter can split the cluster.** guarantees.md said that nodes notice. Only those that saw the newer
   record do. On 2x1: save the arbiter's folder, cut r1s0 off from everybody, let r0s0 go on, restore the folder, and let
   r1s0 reach the arbiter. It wins the same epoch again. With r0s0 dead, its answers were lost. With r0s0 alive both served,
   240 retries got a different answer, and `status` said "2 of 2 nodes serving" above two digests for one slot. The document
   now says so; the behaviour stands.
   **Closed as far as it goes.** The chaos scenario `record_rolled_back` holds the case that nodes can notice, and passed at
   463adcb. `status` now says when two copies' logs differ, but only if it catches both at the same slot: on this fork, made
   again under load, it did so in **2 calls of 20**. Its silence proves nothing, and no test holds the note.
2. guarantees.md said that after a node dies while the arbiter is down, service resumes when *either* returns. With only the
   node back there was none in 30 s. Corrected.
3. A reversal that meets `unknown_account` still stops its authorization if the account is opened in between. That is right,
   but gateways.md does not say it. The audit's model had guessed otherwise, and failed two stories. It now demands
   `already_reversed` there, and the two kept records pass. **Closed:** gateways.md now says it, and the change has been
   reviewed ([chaos.md](../decisions/chaos.md)).
4. No test on real processes made a storm of retries any more (see below). **Closed:** the chaos scenario `retry_storm` does, and
   passed at 463adcb.
5. storage.md gave the format as 1 when it was 3. Corrected.
6. The simulator's seed 26261 no longer tells the story that it failed on: at 463adcb it runs to its end with other faults.
   So its line in `past-failures.txt` does not hold that mend, and nothing fails if many more runs end early. **Open.**

7. The new stories' first failures were the audit's own. Six never started, as etcd wants a peer's certificate to name the address that
   it calls from. In the seventh the real record passed, but two forged lifetimes went unnoticed: the forgery took the first hold that
   it found, seemingly one that ended in an outage. Its next choice, from the story's end, missed one at 30,000 a second (that
   record was removed before it was studied). It now takes a hold whose account is used just before and just after the expiry.
8. The door's test of roles had failed ever since holds came: its list of kinds was stale, and the door was right. Mended.
9. The audit's replay, rewritten for holds, judged only the first answer at each position, and so missed the forged profile. Every real
   record had passed. It now judges each different answer to a read, and the kept record passes with every forgery noticed.

Somebody else read these changes to the audit. The older stories are judged as strictly as before, and no change excuses the system. The
reason given in finding 7 for the missed forgery is unproven: the audit lets an expiry be 5 s late or 250 ms early, and is blind within that.

### From the audit of the doors

10. **By ISO 8583, a reversal that overtook a hold of over 60 s ago did not stop it.** It got `25`, which says not to repeat it, and the hold
    was then approved for a week. Found by trying the document's sentences at several ages. `doors_late_reversal_overtakes` holds it.
    **Closed** by 9deafc6: the story passes at cf8b429.
11. A *partial* reversal that overtakes its hold gets `25` too, and the hold is then approved in full. The document made no exception.
12. It said that a name is remembered for 120 s from its own field 7. A full reversal is forgotten with its original. And with a retry window
    under 60 s, a hold could not be reversed between the horizon and 60 s.
13. It did not say how a capture is reversed.
14. python.md and the client's rustdoc dialled port 7400, which deploy.md gives to frames. **Findings 11 to 14 are closed** in iso8583.md and python.md.
15. **After a swap that is answered late, requests are decided at a ledger time that is the whole outage behind.** Found on separate
    machines, where a swap won just as a partition began, and its reply came 10 s later. The epoch began with the proposal's time, and holds that had
    expired up to 10 s before still counted. The replay objected on 32 accounts, and with a lag of 10.5 s allowed it explains the whole record, so nothing else was
    wrong. gateways.md says that ledger time "can lag for a moment", and not by how much; load.md gives its error as 5 s.
    `testing/audit/run.py swap_answered` makes it happen on one machine, by freezing the arbiter between a survivor's seal and its proposal. The survivor
    serves for about 215 ms before it seals again for the time. **After 65 s, valid requests, and retries of unknown ones, are refused as `invalid`,**
    which tells a gateway to fix itself, and the load tool leaves those unknowns unsettled.
    **Closed** by 4ece70d: both stories fail at 3fe05ae, and pass unchanged at b448772.
16. In that partition nobody served for its 10 s. The two replicas that had won could not learn it, and the third, which could reach etcd,
    was evicted. guarantees.md allows this, as the members could not reach the arbiter. But "survive the loss of any two machines" (README.md) does not
    warn that one partition can be both an eviction and the loss of the survivors.
17. **The audit's own, and a changed test, since reviewed.** The check of the client's deadline first went by the recorder's times, and failed two
    stories with calls of 7.5 s. In both the recorder itself had stood still for over 5 s: its other connections show the same gap, and the load tool's none.
    The gateway now times each call itself. The limit is still 5 s.
18. **The audit's own, and a change, since reviewed.** Because of finding 16, a demand for service failed. The plan had taken a partition to begin everywhere
    at once, and so to decide who wins. It now cuts the losers off from the arbiter a second earlier, with the same demands. That passed at 9a3e172.

### From the audit of upkeep

19. **Of two `move`s at once, one is lost.** On 2x2, `move r1s0` and `move r1s1` both said that they had written the cluster file and ended with 0, but it had
    only one new host. The other node was drained and revoked, and still had its old address. No answer is lost. `upkeep_two_moves` holds it.
    **Closed** by ba83096: the story passes unchanged at 78640bd.
20. **A reader could go on from a position that a restore had lost.** `feed --after` with the old cluster's last position ended with 0 on the restored one, so
    settlement kept changes that the ledger no longer had. Parquet refused, and the runbook's restore did not mention readers. **Closed** by c3510e1 and 9996a39. Every restore now tries it.
21. `replica remove --seconds 20`, just after the replica froze, failed in 1.3 s with "cannot reach r2s0". That is safe, and it works once the node is evicted. But
    changing.md did not list this refusal, and the error did not say to try again. **Closed:** the document lists it.
22. feed.md says that a node fetches older feed at an eighth of `copy_bytes_per_s`. With 3 MiB, which would make it 17 s, a node had 6.7 MB within 0.65 s
    of serving. Seen in one run. **Closed** in the document, which now says that the pace is kept between whole files.
23. backup.md says that `--rate` must be well above the shard's log. Three times the log was not enough: at 1 MiB/s, with 10,000 requests a second and a log of 4 MiB, a
    backup gave up after ten starts, and said why. It must also outrun what each checkpoint rewrites, which the document now says. Its formula was [tried at one size](runbook.md#the-second-pass).
24. **The audit's own, and changes to new stories, since reviewed.** Each failed in its first form:
    - A story killed every node 0.3 ms after its rolling restart, and 39 requests of the last 20 ms were blamed on the drains. It now waits out a call's deadline first. The window is the same.
    - A restored record left out the old unknown attempts, and so took some requests for sent later than they were. It now keeps those whose requests it inherits.
    - `removed_replica_returns` met finding 21. It still tries at once, and after a refusal must succeed once service is back.
    - `backup_loses_its_sources` met finding 23. The slow backup stays. If it gives up for that reason, one at the usual rate must succeed, and is restored instead.
    - `three_replicas_and_back` added its replica before the load tool had sent anything, and the check said so. Such changes now wait for the load.
    - `backup_after_forgetting` left a shard without any copy, and a restore asked for frames too large for four shards.
    - `feed_has_a_hole` passed without making a hole, because of finding 22. It now removes files, and fails unless the late reader meets an error.
25. **The audit's own, and changes to two older tests, since reviewed.** Both failed at b448772.
    - `source_dies_during_a_copy` took a copy to last over 0.8 s. That checkpoint had only 1,026,294 bytes, and by its log the joiner had caught up 3 ms before its
      source was killed, so it was right to serve. The story now first waits for a checkpoint of over 2 MiB. Its rate, pause and demand are the same.
    - In `forgetting`, a reversal with the ID 0 was unknown once, and then `too_old` 303 times, as promised. `every_doubt_is_settled` now lets `too_old` settle an attempt
      only if its ID had left the retry window before it was sent. The kept record passes. A new forgery shows that a doubt which outlives its ID still fails.

### From the last audit

26. **`accept-loss` still forks a shard if the awaited copy runs but does not answer the operator.** Since fbf4e40 it refuses one that answers:
    `loss_of_a_serving_copy_is_refused` fails on all three grids with a build from before, and passes with it. But tried once with the serving copy frozen for the
    length of the command, it succeeded, and both copies then decided requests for the 10 s that were watched. `status` said that their logs differ. The command and the runbook
    do say to make sure that the copy is off. guarantees.md did not name the consequence, and now does. The behaviour stands.

## Fault tests that their authors changed

| Test | Verdict |
| --- | --- |
| Storage's model, `put_behind_checkpoint` | **Right and as strict.** Replay starts at the log's head only if no live entry follows the checkpoint, so only void entries are skipped. The model still predicts exact states. The test failed when its condition was narrowed, when it was widened, and when the store was made to skip a live batch. |
| `rebuild_the_record` | **Right, and stricter about safety.** A healthy node reads the record only when there is trouble, so the old demand was never a promise. The new one adds that nothing is served. It drops early warning by the nodes, which the arbiter's alarm replaces. |
| The load tool settling 8,192 unknowns at a time (chaos seed 5003) | **Not as strict.** The seed no longer makes the storm that it failed on. The node was fixed too, and that fix works, but only a unit test held it until `retry_storm`. With the old load tool at 200,000 a second, a 30 ms deadline, and both nodes on two cores and frozen for 4 s: before the fix, timely answers fell back to 0 for 7 s and stayed under 90,000; after it they were at 200,000 from the first whole second. One run each. |
| The simulator's black hole on a whole replica | It had been taken out, and is back as it was. |
| The simulator's proofs sent without a rest (seed 301) | Right: `too_old` is the promised answer to an ID older than the window. The demand is unchanged. |
| `garbage_at_every_port`, and the door's and net's tests under TLS | As strict. The garbage must now be shown to reach the decoder. |
| `revoked_node` waiting for readmission | Right and as strict. A node that is cut off from everybody still reports `serving` in its old epoch, and the story had killed the only member on that word. It adds a demand and drops none. |
| `pause_40_ms_is_waited_out` | It used to pass if *no* pause was short enough to judge. **Closed: the new form is right, and stricter.** Its first 20 tries are as before. It then goes on, up to 200, only while none has been judged, and fails if none is. A judged pause that goes wrong fails it at once, so further tries cannot wash that out. A very busy host can now fail it, and it says so. It passed at 463adcb. |
| The simulator going by a disk's first harm (seed 26261) | **Right about that run, but not as strict.** See below. |
| The same, with the first harm forgotten once the node is admitted | **Right and as strict.** See below. |
| The audit's `survivor_loses_its_disk`, starting the node before the arbiter | Stricter: the node must also get through 1.5 s with only its own old record. The demands are unchanged. |

The first versions of the first two were never committed, so they were judged by their authors' descriptions.

### From f224183 on

| Change | Verdict |
| --- | --- |
| The simulator compares states only when the copies are equally far ahead | **As strict.** Copies that never get there fail the wait. Its seed had not been kept. It still failed without the mend, and is kept now. |
| The simulator's allowance for a late expiry | **Right, and a little less keen.** Its eight slots are the protocol's own, and no older check uses it. It is 9 ms at the median and 536 at most in 400 seeds. Holds made to last 60 ms too long failed 10 of 49 seeds with it and 11 of 40 without; at 500 ms, 11 of 26 both ways. Like the older error it is measured on the system, so it would excuse a ledger time that never caught up. `etcd_survivor_returns_late` would not. |
| Rule 5 and the coarse arbiter clock | **Stricter.** The excuse for a lone replica with no second clock is gone. |
| Odd seeds have holds | **Not as strict.** After an unsettled request, such an account's balances were not judged at all: 83,624 of 375,367 answers in 400 seeds. They are now held to the lowest limit, and the test's campaign has 1,000 seeds, so 500 are plain as before. Any other campaign needs twice the seeds for the same search of plain accounts. |
| `plain` in `past-failures.txt` | It keeps the kind of traffic, but **not the faults,** as two draws were added. Two of the three seeds that were added with the allowance above already pass without it. The file now says that a seed does not hold its fix. **Open,** like finding 6. |
| Three tests of the arbiter, now run on both backends | Stricter, but for one loss: nothing showed any more that a node's refused `create` stored nothing, and a timeout passed for a refusal. **Tightened.** |
| `is_err` in the chaos test of strangers | As strict. It is the same condition, and the record is still compared. |
| A load seed draws other requests | As strict: the same distributions, and chaos draws its faults apart. |
| The client's standby, and its spread of standbys | As strict: exact figures, for a new design. |
| The client's 3 connections, where it had 2 | Looser. **Tightened:** only its home, its proper standby and one other. |
| The door's turns shortening | It had stopped looking at the first 8 windows. **Tightened:** all 20 are exact. |
| The door's overloaded lane; its raw gateways staying on version 1 | As strict, with the same limits. Those tests do not reach the shortcut. |
| The model, the planted bugs, the retries in chaos, `dev` with `--shards 1` | As strict, or stricter. |
| `check` taking a first read for the opening balance | Only for the new phase 3, which load.md owns up to. |
| The audit's own replay, rewritten for holds | The same demands of plain accounts, and since finding 9 the 19 old forgeries are noticed. Only its author has checked that. |

### Seed 26261

**That run was beyond f,** by the trace that was kept of its failure. All three copies of shard 0 failed within 45 ms: r1s0's disk
hung, r2s0 was killed, and r0s0 lost a part and then its power. Epoch 5 named r0s0 alone, on the word of its dead process. For a
last member with a damaged disk guarantees.md promises only that the cluster waits, and it did.

**The first mend could not excuse a run within the assumption.** Each run that it newly ended had a shard whose members' disks were
all harmed, and the record and the histories up to that point are still judged. **But it stopped judging runs that had been judged
before,** so a later loss in one of them would have gone unseen. Runs that ended early rose from 569 to 1,070 in 100,000. Among
seeds 26000 to 26999 there were 18, and 8 of them ended only by the new rule. In all 8 the twice-harmed node had been admitted again,
and was serving with the log in its memory.

The second mend counts only harm done since the admitted process started. With it, just those 8 run to their end, and pass; the other
10 end early under the old rule too. All that it still excuses beyond the old rule is a process that started on a harmed disk and has
not been admitted, which the old rule also excused unless a second harm happened to follow. That it ends the original run was only
reasoned (finding 6).

### From 22a2ae6 to 737046b

Found from the diff, by somebody who made none of these changes.

| Change | Verdict |
| --- | --- |
| The simulator's judge of Rule 5 counts the arbiter's clock as last heard (seed 91200626) | **Right, but not as strict. Tightened.** A reading outlived its process, never expired, and raised the bound for the rest of the run even if the record made no use of it. It now counts for that process, for 60 s, and only as far as the record goes. At 20d8047 the seed fails under the old judge and passes under both new ones. In 373 other storms the bound rose by 1.1 ms at most, beside a slack of 250. |
| The simulator draws drains, changes of replicas and the feed | No demand is dropped, and storms are 62% of the seeds instead of 66. But every seed has other faults again, so no seed in `past-failures.txt`, not even that one, is known to hold its fix. **Open,** like finding 6. The disk's allowance grows by just the feed's budget. |
| The client's scripted tests expect a third connection | **Right, for a new design, but not as strict. Tightened.** One only counted dials, and now names the nodes. The other had stopped showing that a gateway with three replicas drops what it no longer needs; a new test does. |
| `bench`'s fair share, by shard and by second | **Right by shard, and more forgiving by second,** which is fair while the figure for the whole stands beside it. Nothing passes or fails by it. Shards and seconds with room count as 100%, and so hide part of an unfairness elsewhere. Figures from before 4903f4d are of another measure. |
| The tests of the door's rations | As strict: moved with the same limits, and one added. |
| `tampered_frames`, with a cluster file for the tapped node | **Right and as strict.** Only the harness was wrong. The story cannot pass unless a thousand frames go through the tap. |
| The backup's test checks the old history up to the slot with the new | **Right, and stricter:** one order must now explain both. The first form was never committed, and was judged by its author's description. |
| SIGTERM drains | No older test ends a node with it. But chaos excused *any* end of a node that had been sent one, and silently left out its disk faults. **Tightened:** it must exit with 0 or by SIGTERM, and its disk is broken as drawn. Eight stories with drains were run once, and pass. |
| The test of the metrics waits for its counters | Right: they are now up to 100 ms old. It asks for more of them. |
| The audit times the client's calls in the gateway (finding 17) | **Right and as strict.** The limit is the same, the time includes the call itself, and a call that never ends is an incident. |
| The audit's checks, widened to doors and machines | The same demands of the older stories. |
| The audit cuts a partition's losers off from the arbiter first (finding 18) | **Right, but not as strict.** The old demand was no promise, but the new plan takes away the race that found finding 15. The audit's README now asks for a bare partition as well. Both passed at 9a3e172. |
| On separate machines, SIGSTOP of two replicas in place of a partition that came staggered | **Right that the old run was beyond f,** as an eviction counts as a failure. **Not as strict:** frozen nodes cannot evict anybody. It shows a freeze, and says nothing of a partition, which is still reported as missed. Judged by its author's description. |

### Findings 17 and 18, read once more

By the fourth auditor, who made neither change, and had formed these verdicts before seeing those above.

| Change | Verdict |
| --- | --- |
| The client's calls are timed in the gateway (finding 17) | **Right, and as strict but for one gap. Tightened.** The clock starts before the call and stops after its reply, and the limit is the same. But a call without a time counted as 0 and passed, so a gateway that stopped timing would have gone unnoticed. That now fails, and has a forgery. |
| The losers are cut off from the arbiter first (finding 18) | **Right that the demand was no promise, but not as strict,** as the two sides no longer race. **Tightened** on one machine by `partition_races_the_swap`: 13 partitions, each followed 0 to 96 ms later by the loss of the arbiter, with every check on the record. It does not show that any of them fell between a swap and its reply; `swap_answered_late` does that. The bare partition on separate machines has since passed. |

### Findings 24 and 25

By a fifth auditor, who made none of these changes. The first forms of those in finding 24 were judged by their author's description.

| Change | Verdict |
| --- | --- |
| `source_dies_during_a_copy` waits for a larger checkpoint | **Right, but not as strict. Tightened.** A joiner that has caught up may serve, so the old demand was no promise. But the old timing, which killed the source 3 ms after a copy ended, was gone. `source_dies_as_a_copy_ends` keeps it, with every check and no demand for silence. And neither form showed that a copy had begun: it now waits for a part too. |
| `too_old` settles a doubt about an ID that was already out of the window | **Right, and as strict wherever there is a promise.** An attempt within the window still needs a decision. One that is excused gets no allowance in the replay, which would find its money. |
| The wait after a calm | **Right and as strict.** The window is the same, and its last requests must still be decided. |
| A restored record keeps the unknown attempts of what it inherits | **Right and as strict.** They are true sendings, and it keeps none of a request that the backup lacks. |
| `replica remove` may refuse at first | **Right, as changing.md lists that refusal, but not as strict. Tightened:** a refusal must leave the cluster file and the revocations as they were. |
| A slow backup that gives up is taken again at the usual rate | **Right, as backup.md lets it give up, but not as strict. Tightened.** The excuse held in every story, and the second backup may meet none of the faults. In both stories that demand a slow backup, one must now end without it. |
| Changes wait for the load; `backup_after_forgetting` keeps a copy; smaller frames in a restore | **Right and as strict.** These stories could not run as they were. No demand changed. |
| `feed_has_a_hole` removes files | **Stricter:** it could pass without a hole. |

## The audit before release 0.1

By a sixth auditor, who made none of the changes since 54921b7. **At 269c785, 130 of 135 stories passed, and none of 26,732,769 decided answers was lost, doubled or
contradicted.** That was one run (seed 1502) of a development build, on one machine with 32 cores at a load average of 50 to 300. Findings 27 to 29 are the five
failures. After bc90c03 and the repairs below, the six stories of clocks and the three stories of findings 28 and 29 were run once, and passed.

| New promise | Checked by |
| --- | --- |
| One machine's clocks cannot carry ledger time over 5 s ahead. A lone survivor needs a second clock. | `clock_stories.py`, and `ledger_time_is_not_ahead` wherever the feed is read |
| `--until-now` has all that was answered before it began. | `feed_end_is_asked_of_an_evicted_replica` |
| The feed is scrubbed and repaired, and a damaged one is never called whole. | `feed_is_scrubbed`, `feed_is_corrupt_on_every_copy` |
| An ISO 8583 message that is not fully understood is declined, with a reason and no effect. | `doors_decline_what_they_do_not_understand`, with 18 messages |
| No burst gets a node evicted or another caller refused. | `costly_bursts`, with long timeouts and short profiles |
| An eighth of an edge's connections is left for gateways. | `doors_keep_connections_for_gateways` |
| `status` exits with 1 unless every shard serves. | Every call of it, and every demand for an outage or for all nodes |

The stories of the feed, of declines, of bursts and of connections all fail at 54921b7. A demand for service now also reads 52 more accounts, since a secret key places
them on the shards. Not audited: a position from another restored cluster, the quotas at a node's own ports, wall clocks that are set back, and separate machines.

The scripts that first showed these defects were run in every mode, and none showed its defect. Ledger time stayed within 25 ms through jumps of 8 days and a drift of 50%.
With default timing, no burst or flood changed the epoch or got another gateway refused, and the longest wait during a flood was 103 ms (289 ms before one, from the host).
The clock script's last step mostly met `overloaded`, rightly, as it fills its 1 MiB for IDs; with 64 MiB it passes. A burst of 11 MB from a caller that reads no answers was hung up on.

27. **A slow spell got light traffic refused** (fixed since; see finding 30). `upkeep_drains_at_once_2x1` and `upkeep_drains_keep_two_copies_3x1` failed with 7,346 and 1,421 requests refused as
    `overloaded`, each 0.6 s into a stall of the busy host. The likely cause: admission's least queue (`LEAST_QUEUE`) is still 8,192, but since 07e21be counts cost and not requests,
    and this traffic's 4% of statement reads cost about 120 each. With that traffic at 10,000 a second and 200 ms added to every link for 3 s, 54921b7 refused nothing, and 985ab0c refused 7,188.
    Neither refused anything with 100 ms added, or in a full stop of up to 1.3 s. The two stories are unchanged, and were not run again.
28. **Quotas of connections were rounded up,** so 11 of 100 were left for gateways, and not an eighth. They are now rounded down.
29. **The audit's own, and changes to two older tests,** reviewed in the next section. `upkeep_feed_is_off_for_a_while` let a reader find the cluster file half written; it now renames the file into place.
    The doors' forgeries needed an approved read of account 1 through each door, and twice there was none; they now take any hot account that has one. The record that was kept passes with that.
    Two new stories failed in their first form by their own mistakes: one asked for doors that it had not started, and one opened an account with a profile of the wrong size.

### Fault tests changed from 54921b7 to 985ab0c

| Change | Verdict |
| --- | --- |
| The simulator's judge of Rule 5 | **Stricter** in judging every proposal and slot, **but it believed the wall clock that a datagram claims. Tightened:** that must be the sender's true reading. After a fault of a monotonic clock, which is new, only the 5 s limit is judged. |
| The simulator's reader catches up to the last decided slot, and copies are scrubbed first | **Stricter.** The end now comes from the history, not from the nodes. Damage to the feed is new, and a separate demand shows that nodes find it unaided. |
| The simulator's accept-loss story waits for the right shard | **Stricter:** the wait is a demand, and the real command must then consent. |
| The simulator spares a single replica's arbiter, and heals wall clocks to a lead that two of them gave | Right for the new Rule 5, and guarantees.md names both cases. |
| The model exempts announced losses, and assumes that a silent member is off | **As strict** without an operator. With one, only entries beyond the announced slot are exempt. The assumption is the runbook's, and finding 26 stands. |
| Scripts replace the seeds of past failures | **Stricter,** as each must fail with its bug planted. |
| Edits to `checkpoints-without-a-gap`, `bad-nodes-take-turns`, `copy-outlasts-its-sources-log` and `starved-node-blames-its-peer` | **Right.** Their first forms still pass with the fix in place, so no edit hides a failure. The first and the third let their planted bug through with one seed of four. |
| The slow copy with a log of 256 KiB at 32 KiB/s | **Changing the workload was no fix, but the failure is gone:** it passes with 24 seeds, as does 16 KiB/s. The limit remains: at 4 KiB/s the joiner had not returned after 300 s. |
| Chaos uses production timing, and repeats a fault after a false eviction | **As strict for a victim that is dead, frozen or cut off. Not for `hung_sync`,** whose victim can evict its peer, which would have been retried. **Restored.** |
| Chaos waits for an eviction before it damages a disk | **Not as strict:** the damaged or empty member no longer came back while still named. **Tightened** by `bad_disk_returns_at_once`. |
| `old_disk` logs four times as much, and a restored cluster's clocks are 20 s behind in place of an hour | Right: the log must really wrap, and that cluster now waits for its clocks. |
| `status_when` ignores the exit code | **Not as strict. Tightened:** the code must agree with `serving`. |
| The doors' tests of ISO 8583 fields, and of a later reader's later expiries | Right for the new promises. The second no longer notices a reader that omits only the last expiries. |

## The repetition at ebc566b

By a seventh auditor, who wrote only the repairs of findings 30 and 31. **It did not pass, and must be repeated on a quiet machine.** It used a development build
on one machine with 32 cores, whose load average was between 250 and 1,460 from other work. No story was run again.

| What was run | Result |
| --- | --- |
| The audit, seed 4140211359 | Of the first 81 of 135 stories, 71 passed and 10 failed (finding 32). The rest had not ended when this was written. |
| The simulator, 3,000 seeds from 5727814207 | None failed, with 5,165,880 decided requests. 18 ended early with no good disk left. |
| `cargo xtask test` | 568 of the libraries' 569 tests passed (finding 31). The binary's 232, chaos among them, had not ended, and the doors' had not begun. |
| The reproduction of finding 27 | Nothing was refused as `overloaded`, against 7,188 before. |
| Floods of long invalid requests, and of profile reads | Another gateway waited at most 54 and 70 ms during them. In the second run it waited 538 ms before the flood, and the epoch went from 1 to 5 just after it. |
| A burst of 65,536 profile reads | **Not shown to be within 250 ms.** The longest gap was 12.1 s at a load average of 1,230. At 630 it was 0.3 s, beside 0.2 s in a cluster without the burst. At dd8c4df and 260 it was 0.1 s. |

30. **The fix of finding 27 switched quotas off in a flood of costly requests.** [bursts.md](../decisions/bursts.md#a-mistake-that-the-audit-found) has the figures and the repair, ebc566b.
    A first run of the audit, at dd8c4df, was stopped for this after 45 stories, all of which had passed. One flood there met a change of epoch, at a load average of 300.
31. **`connections_beyond_the_limit_are_turned_away_until_one_leaves` had failed since finding 28 was fixed.** It filled a node's two connections from one role, which the quotas
    now rightly forbid. It now fills four from two roles, so that only the limit can refuse the fifth. A later review found it right and as strict.
32. **Open: ten stories failed within three minutes, at a load average of 900 to 1,460.** Nine ran out of time, so their records were not judged. In four of them, nodes had not read their
    empty disks after 30 s. In four, nodes called their disks hung or their calls to the arbiter timed out. In one, opening accounts stood still while a checkpoint was slow.
    The tenth, `datagrams_mistreated_2x2`, had requests unanswered for 2 s. No log shows a panic or copies that disagree. Starvation fits all ten, as threads for checkpoints and
    handshakes run at a lower priority, but that is not proof.

Both changes of finding 29 are **right and as strict.** The renamed cluster file has the same contents at the same steps. The forgeries and the checks that must object
are the same, and a record with no suitable account still fails.

## The audit of the second design

By an eighth auditor, who wrote none of the design. **No answer was lost, doubled or contradicted in any run.** All runs were of development builds on one machine with 32 cores,
with the data in memory. A first run on its disk was stopped after 14 failures and no pass: at a load average of 1,300, clusters did not start or recover within 30 s.

| Run | Load average | Result |
| --- | --- | --- |
| The whole audit, seed 1701 | 100 to 1,000 | 151 of 154. Finding 33; a recorder that stalled for 2.9 s; and `routers_lose_a_path_2x2`, whose starved load tool missed its deadline. |
| Two unfinished runs, seeds 1702 and 1703 | about 100 | Over 90 passed in each. Finding 34 in both; a clash of the audit's ports, since mended; and a frozen node that got a SIGHUP from outside. |
| The whole audit after the fix for drains, seed 1704 | 80 to 230 | 153 of 155, with 28,958,352 decided answers. The rest of finding 34, and a busy etcd that did not answer `init`. |
| After the last fix, only the scenarios of drains, moves, rejoins and finding 33 | 150 to 230 | 13 of 14; see finding 36. |

| New promise | Checked by |
| --- | --- |
| Routers may die, freeze, drain or lose a path. That costs no epoch, and no answer while another router is left. | `routers_die`, `routers_freeze`, `routers_drain`, `routers_lose_a_path` |
| A router's refusal had no effect (Rule 13). | The replay and the test of real time; `routers_are_cut_off`, `routers_random_faults` |
| One shard's failure costs no other an epoch or a request. | `trouble_stays_in_its_shard`; `one_shard_fails`, also behind routers |
| Positions follow real time within a shard always, and across shards within the skew bound (Rule 14). | `order_follows_real_time`; `shards_within_...`. `shards_beyond_the_bound` must see an overtaking. |
| A place names its account's shard, and a slot is a Unix millisecond. | `positions_tell_shard_and_time` |
| The feed and backups are whole beside an idle shard, whatever its clock (Rule 15). | `one_shard_is_idle` |
| `status` lists each shard's members, and the routers. | Every demand that everybody serves |

Not audited: an overloaded shard beside others, routers' certificates, a restore from release 0.1, more than three shards under faults, and separate machines.
The scripts that first showed the defects of 54921b7 showed none of them, in 13 of their modes.

33. **With etcd, shards parted by 49 ms although no clock was wrong,** and 2,971 requests were overtaken. A starting node sets its slot clock by etcd's, which is rounded down to a second, and lone
    survivors then caught up each at its own pace. The limit on that pace, which was made meanwhile, mends it. **Open:** ledger time can stay up to 1 s behind for minutes. Starting from the node's own wall
    clock was tried and withdrawn, as one wrong clock then led by 630 ms (seed 1264).
34. **A node that had drained or rejoined still pinned its source's log,** which stalled a shard with a small log for up to 1.7 s ([bugs.md](../bugs/early-bugs.md)). The same code is in release 0.1, and may explain finding 27.
35. **The audit's own changes,** which a ninth auditor has reviewed in the table below. `faults_within_the_bounds` now sets the old default skew bound of 2 ms, and keeps its skew of 1 ms. Scenarios with clock faults declare them. The new check of
    slots first allowed 250 ms, and now a second more with etcd (finding 33). `routers_are_cut_off` passed with long timeouts, under which routers hardly gave up, and now has the default ones.
36. **Drains on two shards took a gateway's home and its standby together** ([bugs.md](../bugs/early-bugs.md)). `upkeep_drains_at_once_2x2` (seed 1704) missed 5,198 requests, 4,263 of them sent after `r1s0` and `r0s1`
    began to drain. All were of the 8 gateways, of 16, whose two connections led to those nodes; the other 8 missed none, on either shard. Two of the 8 were served again after 0.3 and 0.5 s, one after 2.3 s
    and five after 3.5 s, and both survivors logged callers that hung up during the handshake. The record does not show why handshakes were that slow; their thread has a low priority, and the load
    average was 230. With the survivors' handshake threads stopped for 3.5 s, the same drains at 10,000 requests a second missed 6,940 before the fix, and none in two runs after it.
    **Left as it is:** routers on their own know nothing of each other, so draining a gateway's two together still costs it a handshake.
    **Not yet reviewed:** four of the client's tests of connections now name the one further connection, and are as exact as before.

### Fault tests changed for the second design

| Change | Verdict |
| --- | --- |
| The excuse in `check`, and the harness's declaration of it | **Within what the design allows.** It needs different shards and accounts, both moments in the fault, and a gap within the skew. It does not ask which shards were skewed, and a dead node's skew counts until its restart. |
| The simulator's excuse | **Right for each pair, but it believed the nodes' own slot clocks,** so bad steering excused itself, except in `calm` and under `forbid skew`. It was used in 55 of 1,500 runs, and in none of 400 of `failover`. **Tightened** by the ninth auditor: it now needs a recent fault too. The old form excused `IgnoreOtherShardsClocks` in `bad-steering-is-no-excuse`, and the new one catches it. Any such fault still excuses every pair of shards while it lasts. |
| The two tests of divergence | **Stricter:** the card must get no decision, and the other shard must give one. |
| `rejoin_while_slots_keep_filling`; the harness's `calm` and "all serve" | **As strict or stricter.** They count the router's answers too, every shard's epoch, and routers. |
| The arbiter's fixture | **Stricter:** another shard's node and a router must be refused. |
| The model's searches of two shards, and `StartAtTheCut` | **Right,** as a plan now sees one shard. Rule 14's own model covers what shards share. |
| `>=` in the test of an accepted loss | Right, but loose. **Tightened** to equality. |
| Scripts with other steps or sizes | **Right.** Six old forms were run against the new code, three without their transcripts, and pass. Three of them let their planted bug through, which the new forms catch. |
| Two scripts without a `revert` | Right: the code of those bugs is gone. `an-epoch-for-each-joiner` now allows one epoch for each shard, by design. |
| `bystander_dies_during_a_copy` | It no longer changes the joiner's epoch. `epoch_changes_during_a_copy` keeps that. |
| Finding 35: `faults_within_the_bounds` | **Right and as strict.** Bound and skew are the old ones, and `shards_within_the_default_bound` covers the new default. This row and the rest are by the ninth auditor, from reading the changes. |
| Finding 35: declared clock faults | **Within what Rule 14 allows.** Each shard's own order is still checked with no excuse. |
| Finding 35: a second more with etcd | **Right, but it accepts the open part of finding 33.** It applies only with etcd, and only to slots that are early. That lag can reorder shards: in seed 8800100326 every node restarted, and a request was placed before one that another shard had answered 437 ms earlier. guarantees.md now says so. |
| Finding 35: `routers_are_cut_off` | **Stricter:** routers must both refuse and give up. |
| The fix of finding 34 | **Safe.** A pin only spares a joiner a new start: without it the source answers `Gone`, and the joiner copies a checkpoint. An open member fetches no log, and a draining joiner exits. A stale report of `Open` lasts only until the next heartbeat or the failure timeout, and each call pins anew. |
| `drain`; `configuration_rolled_back` | **Right and as strict.** Only the shard's own replica now sees a drain. The epoch compared is that of the only shard, and both nodes must still stay in it. |
| `one_replica_of_two_shards`; `Harness::partition` | **Stricter,** as the other shard must serve. **Right,** as routers would otherwise still reach the node; no scenario that partitions has routers of its own. |
| `replies_held_up`; `test_what_may_have_landed_...` | **Right and as strict.** One paused node no longer holds up every shard. The assertions are the same. |
| The alerts' tests | **As strict or stricter, but for one near miss.** Refusals are now counted by routers, so `ClockworkIdMemoryShort` joins them by job, and the full node without refusals had to move to another job. The alert is coarser: another shard's refusals can now set it off. |
| No check of Rule 5 on proposals | **Right, as a proposal names no time, but nothing checked that. Tightened:** an epoch's first slot must be exactly the one after the cut, or the last epoch's first. |
| Membership, checked at the sequencer | **Right and as strict.** A router may rightly pass on another node's answer, and the counter moves at the very place where a sequencer releases one. |
| `ReopenSlot` | **Right.** Seed 0 catches it with the alarm for commands in a closed slot, which is Rule 2's own. |
| Scripts after 594eafa | **As strict.** One is new. The rest changed only comments and a planted bug's name. |

### The repetition after the last fixes

By a further auditor, who wrote none of it, on the code of `225779b`. Each was run once, on one machine with 32 cores.

| Run | Result |
| --- | --- |
| The whole audit: a release build, a real disk, seed 224193, a load average of 60 to 85 | 155 of 155 passed, with 23,938,704 decided answers. |
| The simulator, 3,000 seeds from 9302112306 | None failed, with 5,679,016 decided requests. Ten ended early with no good disk left. |

The list of promises above still covers README.md and guarantees.md, but for what it names as unchecked. The second design has not been audited on separate machines.

These late changes were each read by someone who had not written them:

| Change | Verdict |
| --- | --- |
| The simulator's excuse also needs a fault | **Stricter.** It only adds a demand. |
| Four tests of the client expect a third connection (finding 36) | **As strict.** They still name the exact set of connections. |
| The test of a fault file's node numbers has the limit of 1,536 in place of 64 | **Stricter,** as it now tries both sides of the limit. |
| A joiner that is setting its clock speaks for its disk | **Safe.** Its word can only raise what `accept-loss` must keep. The model does not have this state, and `accept-loss` may wrongly advise repairing the network during it. |
| Finding 31 | **Right, and as strict.** |

## The audit of spares and of whole purchases

By a tenth auditor, who wrote none of the system. The scenarios are in `spare_scenarios.py` and `purchase_scenarios.py`, and were written from the public documents.
All the earlier checks judge them too, and the probe asks the spares as well. A destroyed machine stays away until service has resumed without it.

| New promise | Checked by |
| --- | --- |
| After any number of false evictions, any f machines may be destroyed. Service resumes by itself, with every acknowledged answer. | The replay, and the demand for service. `spares_outlive_the_survivor`; `spares_lose_the_earlier_stretch`; `spares_outlive_long_evictions`; `spares_outlive_any_two`, with the survivor and each other machine; `..._evictions_then_destruction`, also with etcd; `spares_outlive_cuts_and_bad_disks`. As a control, the random evictions were run once with no spare, and failed. |
| Every answer is on f+1 machines, or else refused. | Silence is demanded of a survivor whose witness is dead or full. |
| A spare that is full, slow, hung, lost, wiped, damaged or rolled back costs time, and never an answer. | `spares_fill_up`, `spares_small_...`, `spares_are_slow_or_hang`, `spares_are_lost_wiped_or_rolled_back`, `spares_return_with_an_old_log` |
| A replica that stays away is replaced. Gateways, routers, backups and the feed's readers find its successor, and its machine returns as a spare. | `spares_replace_every_node`, `spares_are_destroyed_as_recruits`, `spares_random_faults`, `spares_serve_each_shard_apart` |
| A replaced node answers nothing from its old disk. | `spares_leave_a_replaced_node_silent` |
| A partition that spreads slowly does not stop payments. | `spares_end_a_spreading_partition` |
| A slow replica makes way, is taken back, and still counts as a copy. | `spares_stand_in_for_a_slow_replica` |
| Shards that share a spare do not share their failures. | `trouble_stays_in_its_shard`; `spares_one_shard_fails`, `spares_serve_each_shard_apart` |
| The feed outlives false evictions and one destroyed machine. | `spares_feed_...`, `spares_keep_the_feed_of_a_long_eviction`, `spares_keep_the_feed_of_a_copier` (finding 37) |
| A posting is never declined for funds or controls. Arrears stop approvals and are repaid first. A pending refund cannot be spent. | The replay, by `debtor.py`, in every `purchases_` scenario |
| Through an edge with an archive, a retry of any age gets its first answer, and a reversal, whole or partial, gives back once. | `late_requests_are_settled` and the replay. IDs straddle the end of the retry window, and go through two edges at once. `purchases_outlast_the_ledger_memory` stops the archiver for over four windows. |
| A lookup by ID gives the first decision. | `lookups_give_the_first_answer` |
| A clearing file's rows are posted once, through kills and failovers, by two runs at once, and after the retry window. | `every_row_is_posted_once` |
| A block stops every later payment by that card, and no retry. With a card key, no card's number is in a file. | `blocked_cards_pay_nothing`; `card_numbers_stay_out_of_files` searches the first 64 MiB of every log, disk file, backup and archive file, and the feed. It cannot see into compressed blocks. |

`purchase_tamper.py` plants 17 faults in a real record, at least one for each new check.

Not audited: the targets for waits, failover and replacement; real power cuts and separate machines; alarms and metrics; an overloaded shard beside others; S3; lookups by time;
currencies, references, authors and closed accounts; and, under faults, advices by ISO 8583, and clearing rows that name a hold or a card.

37. **Since [fixed](../bugs/early-bugs.md#false-evictions-and-one-destroyed-disk-left-a-hole-in-the-feed): false evictions and one destroyed disk could leave a hole in the feed for good.** A replica is paused until the survivor's log has gone round, and then the witness is paused. The replica
    copies a checkpoint and rejoins, which frees the witness. It fetches the feed that it lacks only afterwards, about 0.5 s later here, and for as long as that takes at full size. The survivor was destroyed in
    that time, and 5 s of changes were on no disk. Every answer survived, and a late reader got an error, not a gap. An archive that was behind would never get those changes. guarantees.md does
    ask that some replica "has kept or refetched its files", but feed.md tells an operator to wait only before a *second* disk. A recruit has the same window. `spares_keep_the_feed_of_a_copier` failed for this.
38. **A verification over HTTP with no body gets status 415,** although http.md lists no body for it, as for a freeze, which needs none. The audit sends a currency. http.md now asks for `{}`.
39. **A posting's `from_hold` includes the rest of the hold that it gives back,** so it can exceed the amount. gateways.md can be read either way. The model follows the system, and http.md and wire.md now say so.
40. **The audit's own mistakes** in its first runs were a wrong option, a file name with a space, spares that were not polled, and, in two scenarios, a second disk destroyed without `clockwork wait`.
    Once, a frozen replica ended without a word in its log, in the second in which the shell that had started the audit ended. That suggests a signal from outside, but its exit code was not kept. It now is.
41. **With three replicas, service did not resume after two machines were destroyed.** Two replicas were evicted in turn, and the second's log went round in between. The survivor and the first witness
    were destroyed. The second replica caught up from the other witness, but the first waited for ever: no log reached back to its end, and it copied no checkpoint from a replica that was not a member.
    Nothing was lost. `spares_outlive_any_two` passed at 10,000 requests a second, and failed in both runs at 30,000 (seeds 11 and 12). `spares_lose_the_earlier_stretch` shows it at the usual rate. **Fixed** in `fd80378`.
42. **A witness that had been full stayed so, and its shard stood still.** It filled while one replica was paused, and the survivor was destroyed. The other replica caught up and began an epoch. The witness
    called itself healthy, and 1 ms later full again, for the 30 s that the audit waited. Nothing was lost. `spares_fill_up` met this in one run of five, at a load average of about 160. Slowing the witness's disk did not provoke it.
    **Fixed** in `6a81081`, and pinned by `witness-stays-full-after-its-base-moves`.

### Fault tests changed for spares and purchases

| Change | Verdict |
| --- | --- |
| `min_copies` in chaos | **Right and as strict.** Rule 16 forbids the eviction that it awaited. It names the reason for the wait, and still demands refusals and silence. |
| `leave_behind` in the simulator | **Right, but loose:** any reason to be stuck passed. **Tightened** to too few copies. |
| `calm` rests between pauses, and `drain` counts witnesses | **Right,** and unchanged without spares. But guarantees.md still said that short pauses never evict. It now names slow replicas. |
| `as_the_archive_takes_it` in `late.rs` | **Right.** archive.md says that lifetimes are not compared. The answer must still be that of the decided hold. It goes unchecked only if lifetimes differ and no gateway knows which won. |
| Scripted scenarios | No script of the last round changed. Four of this round's were rewritten after they failed, and the auditor ran each old form against the new code: see the next three rows. |
| `rule-18-base-moves-with-the-retired-replica` | **The old one was wrong:** two replicas need no witness, so the retired one rightly rejoined. The new one went round the witness's log less often. **Tightened** to 3.5 s. |
| `rule-16-answer-waits-for-the-witness`, `rule-19-wiped-witness-is-no-empty-stretch` | **Right:** the old forms hold, but did not catch their planted bugs at one step for every seed. The new ones dropped the load, and the simultaneous loss. **The old forms are back** beside them, without planted bugs. |
| `resting-witness-looks-hung` | **Right.** The old form holds too, and only the step that caught the bug varied. |
| `one_crash_never_stops_a_shard` | **The old one was wrong** by the documented size of a witness's log, which it found to be wrong itself ([bugs.md](../bugs/early-bugs.md)). **The new one was weaker:** 4,000 requests a second for 10,000, also in `witness_fills`, and three rounds for four. **Both restored.** |
| `every_tool_finds_a_shard_that_has_left_all_its_own_nodes` | Its first form was never committed, so **it cannot be compared.** As it stands it demands exact roles, three changes in the feed and the balance. Its feed is too short to meet finding 37. |
| `retry_earlier_requests` | **As strict.** Only postings differ. Of those it compares the amount, and the sum of the other two numbers, as a history keeps no more. The audit compares all three. |
| `statuses_if_all_serve` | **As strict** without spares. With them it also demands that every witness stands by. |
| `expect_disks_agree` | As strict without spares. With them it passed over any missing folder. **Tightened:** each shard must have a folder for every replica. |
| `Comeback::watch` | **Weaker:** a spare that replaced the victim counted as its comeback. **Tightened.** |
| `test_faults.py`, `test_python_faults.py` | **Right and as strict.** A debit is now a 0200, and an ID has one spelling. |
| `test_feed.py`, the audit's `feed.py` | **Right and as strict,** with the same kills and sizes. They sort within a file, as the archive's format now requires, but not across files. |
| The audit's `api_iso.py`, `shoppers.py`, `api_rust.py` | **Right.** Increments and reductions now go by ISO 8583 too. A reduction's amount is not in its response, but its balance is replayed. Only an empty trailer is stripped. |
| The audit's `api_rules.py` | **Right,** as those messages now have a meaning. Two of them lost their check. **Tightened:** a 0100 of 0 must verify, and a partial reversal must give back its part. |
| `RefilledDiskIsAwaited` and `GiveUpListedDisk` also turn off a later fix | **Right.** Each script is unchanged, and must still fail with its bug planted. |
| `only-spare-left-is-a-retired-witness`; more stragglers in the simulator | **Stricter:** 1 s for 2.5 s, without a replacement, and with a planted bug. The stragglers only add faults. |
| The simulator's excuse for a hole in the feed | **Stricter:** with two copies it takes two harmed disks, and not one. |
| `note_full_logs` in the simulator | **A new excuse, which Rule 16 now documents:** a restarted replica that is released with a nearly full log counts as a failure. It goes by 70% full and any earlier restart, which is wider than the rule. Left as it is. |
| The simulator's profiles that demand service with spares no longer draw a tiny table of IDs | **Right, but narrower.** Such a table refuses requests without any fault. Storms with spares still draw it, and `purchases_outlast_the_ledger_memory` has a small one through a replacement. |

### The whole audit at 6a81081

It was run once after the round's last fixes: a development build on one machine with 32 cores and a real disk, 10,000 background requests a second, and twelve scenarios at a time. No fault test had changed since the table above.

| Commit | Seed | Load average at the end | Scenarios passed | Decided | Refused | Unknown | Failures |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `a190706`, before the last fixes | 31 | 174 | 187 of 191 | 35,871,172 | 3,042,581 | 294,714 | Findings 37, 41 (twice) and 42 |
| **`6a81081`** | 70253365 | 113 | **190 of 191** | 31,345,391 | 2,832,924 | 224,293 | Finding 43 |

**No answer was lost, doubled or contradicted.** The failed scenario was not run again. The runs at 30,000 requests a second were not repeated after the fixes.

43. **Since [fixed](#the-whole-audit-at-6e9e13c): with etcd, a restart of everything put two shards' positions out of real time.** In `shards_restart_by_the_clock_of_etcd_2x2`, both lone survivors and all of etcd were killed and started together.
    Both shards resumed in one slot, about 0.76 s behind the wall clock, and shard 0 did so 11 ms after shard 1. 2,528 requests were placed before an answer that the other shard had already given.
    Each shard's own order was right, and every other check passed. guarantees.md says that such a restart can set the clocks back by up to a second and reorder shards, so this appears to be the open part of finding 33.
    But the scenario allows no excuse, and passed at `a190706`. Either the system must keep this order, or the scenario must declare that restart, in a change that somebody else reviews.

### The whole audit at 6e9e13c

By an eleventh auditor, who wrote none of the system, after the fix of finding 43. The audit was unchanged, and set up as at `6a81081`. Each row was run once, and they shared the machine, at a load average of up to about 130.

| Run | Seeds | Passed | Decided | Refused | Unknown | Failures |
| --- | --- | --- | --- | --- | --- | --- |
| **The whole audit** | 693697201 | **191 of 191** | 33,086,089 | 2,915,146 | 286,299 | None |
| `shards_restart_by_the_clock_of_etcd_2x2` | 2099845265, 3036813276, 3770963040, 2426954164, 1110058906 | 5 of 5 | 908,446 | 5,595 | 347 | None |
| The simulator, `--profile storm` | 1,500 from 1591897735 | **1,499 of 1,500** | 2,843,197 | | | Finding 44 |
| The same with `--spares false` | 1,500 from 8425417928 | 1,500 of 1,500 | 3,140,820 | | | None |

**No answer was lost, doubled or contradicted.** Twelve of the storms ended early with no good disk left.

**Finding 43 is fixed** in `6e9e13c`, in the system and not in the scenario. The old code also passed that scenario at times, so six passes are weak evidence; the fix does remove the cause, and has a unit test.
It has a price, which we read from the code and did not provoke. It is much like the remedy that finding 33 withdrew: a node that starts alone, with a wall clock up to a second ahead, now carries ledger time that far ahead on
its own word. That is within the 5 s of guarantees.md, but beyond the 250 ms that the simulator allows, so a rare seed may fail. None of these did. The audit still allows slots to be a second early with etcd.

44. **Open: after a replacement, two of a shard's three replicas were on one machine, and two destroyed machines would have lost answers.** Replay it with `cargo xtask sim --seed 1591899201 --profile storm`.
    `min_copies` is 3, and `spare1` is on the machine of `r2s0`. All three replicas in turn stayed away for longer than `replace_after_millis`, which is 59 there. `spare1` was recruited for the place of `r1s0`, as the choice of a
    recruit ignores the machine of a lost replica. Then `r2s0` returned to its own place. Epoch 16 has three replicas on two machines, and a witness on a third with only the log from then on. So older answers are on two machines, not three.
    Nothing was lost: the check asks what would survive. The run had more than f losses before, but every place was filled again, so we take it for a fault of the system and not of the check.
    It takes a spare on a replica's machine. We did not find out whether the shard would later mend itself, or run the seed on an earlier commit. The trace does not point to the clocks.

These changed tests were judged by reading them. None was changed again.

| Change | Verdict |
| --- | --- |
| The simulator's excuse for a hole in the feed | **Stricter in one part, and weaker in another.** The verdict above covers only the two harmed disks. `a170312` also excuses a hole once two machines of any shard have ever counted as lost, which needs no harmed disk. spares.md allows a hole only if the second is lost before the feed has been fetched, and the excuse does not ask that. |
| `LossesLookSlow` plants a patience of 5 slots | **The script is as strict, but the planted bug proves less.** It now undoes both the longer patience amid losses and the rise from 5 slots to 12. Nothing shows that a test would fail without the first alone. |
| `RefilledDiskIsAwaited`, `GiveUpListedDisk` | The verdict above stands. Each has the same limit: it undoes two fixes at once, so it does not show that the earlier one is still pinned. |
| The simulator's bound on speculation | **Right and as strict.** The setting changed from a rate to a size. It still draws none, a tight bound and, in half of the runs, the product's 2 MiB, which also capped the old unlimited rate. |
| The test of `ClockworkIdMemoryShort` | **Right and as strict.** The same two nodes must fire. Three near misses became one, as the rule now reads the shard's own counter: a full node of the same job with only other or earlier refusals must stay quiet. That mends the near miss of the second design. |
| Stragglers repeat the first batches of sessions | **Stricter,** as above. The old stragglers remain, and the test of the planted bug keeps its 600 seeds. |
