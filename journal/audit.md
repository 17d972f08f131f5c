# The outside audit

The auditor wrote none of the system. The tool ([audit/](../audit/README.md)) was written from the project's brief and the
public documents, and uses none of the project's checking code.

**Result, at commit 20fd3d6: 32 of 32 stories pass, and no promise was found broken within f failures.** Two promises about
what happens beyond f were false as written, and the documents have been corrected.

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
| A shard with fewer than `min_copies` refuses. | `too_few_copies` |
| Faults within the bounds cause no refusal and no eviction. | `faults_within_the_bounds` |
| Once faults end every node comes back, every unknown can be settled, and each request gets one answer. | The end of every story; `every_doubt_is_settled`, `nothing_else_went_wrong` |
| Only gateways and issuers are let in, each within its role, until revoked. | `strangers` |

`tamper.py` plants 19 faults in a real record in each run, at least one for each check. All are noticed.

**Promised, and not checked here:** throughput, waits and failover time; 60 GB of state and 2,000 gateways; the true 120 s
window; power cuts (a killed process keeps its unsynced writes); faults of the wall clock; diverged copies (Rule 4); the
scrub; disk and memory budgets; the Rust client's timing; and in SECURITY.md the other ports, frame encryption, renewal
and floods. Stories that need certain members use `crash_after` 600, because the machine was busy.

## Runs

The machine's load average was 60 or more whenever it was looked at.

| Commit | Background rate | Seed | Stories passed | Decided | Refused | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| f908ee7, before TLS | 10,000 | 447970498 | 30 of 31 (`strangers` needs TLS) | 2,988,317 | 318,238 | 39,205 |
| TLS, before it was merged | 50,000 | 1176101423 | 7 of 9 (finding 3) | 5,466,956 | 1,208,105 | 91,302 |
| a9c721f | 10,000 | 3385386955 | 32 of 32 | 2,899,605 | 486,768 | 29,488 |
| edeae21 | 10,000 | 1790592868 | 32 of 32 | 2,982,824 | 238,451 | 30,524 |
| e6ffdef | 30,000 | 2021271531 | 32 of 32 | 8,061,031 | 1,605,183 | 93,992 |
| 20fd3d6 | 10,000 | 2252874117 | 32 of 32 | 3,105,122 | 327,288 | 31,097 |

## Findings

1. **A rolled-back arbiter can split the cluster.** guarantees.md said that nodes notice. Only those that saw the newer
   record do. On 2x1: save the arbiter's folder, cut r1s0 off from everybody, let r0s0 go on, restore the folder, and let
   r1s0 reach the arbiter. It wins the same epoch again. With r0s0 dead, its answers were lost. With r0s0 alive both served,
   240 retries got a different answer, and `status` said "2 of 2 nodes serving" above two digests for one slot. The document
   now says so; the behaviour stands.
2. guarantees.md said that after a node dies while the arbiter is down, service resumes when *either* returns. With only the
   node back there was none in 30 s. Corrected.
3. A reversal that meets `unknown_account` still stops its authorization if the account is opened in between. That is right,
   but gateways.md does not say it. The audit's model had guessed otherwise, and failed two stories. It now demands
   `already_reversed` there, and the two kept records pass. Nobody else had reviewed that change when this was written.
4. No test on real processes makes a storm of retries any more (see below).
5. storage.md gave the format as 1 when it was 3. Corrected.

## Fault tests that their authors changed

| Test | Verdict |
| --- | --- |
| Storage's model, `put_behind_checkpoint` | **Right and as strict.** Replay starts at the log's head only if no live entry follows the checkpoint, so only void entries are skipped. The model still predicts exact states. The test failed when its condition was narrowed, when it was widened, and when the store was made to skip a live batch. |
| `rebuild_the_record` | **Right, and stricter about safety.** A healthy node reads the record only when there is trouble, so the old demand was never a promise. The new one adds that nothing is served. It drops early warning by the nodes, which the arbiter's alarm replaces. |
| The load tool settling 8,192 unknowns at a time (chaos seed 5003) | **Not as strict.** The seed no longer makes the storm that it failed on. The node was fixed too, and that fix works, but only a unit test holds it. With the old load tool at 200,000 a second, a 30 ms deadline, and both nodes on two cores and frozen for 4 s: before the fix, timely answers fell back to 0 for 7 s and stayed under 90,000; after it they were at 200,000 from the first whole second. One run each. |
| The simulator's black hole on a whole replica | It had been taken out, and is back as it was. |
| The simulator's proofs sent without a rest (seed 301) | Right: `too_old` is the promised answer to an ID older than the window. The demand is unchanged. |
| `garbage_at_every_port`, and the door's and net's tests under TLS | As strict. The garbage must now be shown to reach the decoder. |
| `revoked_node` waiting for readmission | Right and as strict. A node that is cut off from everybody still reports `serving` in its old epoch, and the story had killed the only member on that word. It adds a demand and drops none. |
| `pause_40_ms_is_waited_out` | Its demand is unchanged, but it passes if *no* pause was short enough to judge, as may happen on a busy host. |

The first versions of the first two were never committed, so they were judged by their authors' descriptions.
