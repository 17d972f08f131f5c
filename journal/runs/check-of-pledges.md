# A check of pledges, and of the fault tests that changed beside them

Date: 2027-01-10. This is an independent test of [pledges](../decisions/pledges.md). It read the code before that entry, and ran real processes of a debug build of 37f9b1d7 on one busy machine. No later fix was run.

**[A faulty replay could outlive its pledge](../bugs/replay-outlives-its-pledge.md), and then give wrong money.** [`inspect --accounts` is not held to pledges](../bugs/inspect-is-not-held-to-pledges.md) either. Without faulty memory, no answer was lost or changed. No search of Rule 4's model with two entries has finished since pledges.

## Replays on faulty memory

The stage holds one replica's log writes, so that a payment is answered and its record is not committed. Both replicas are then killed, and a balance is changed in the middle of a replay. Slots are 50 ms long, so that a pledge goes with its entry.

| Case | What happened |
| --- | --- |
| The other replica comes back, and the faulty one's log is under half full. | The faulty one stopped alone, and joined after a restart. The balance and the feed were right. |
| The other has lost its disk, and the loss is accepted. | The faulty one stopped before it answered. After a restart, the retry got the first answer. `accept-loss` named a slot beyond that answer. |
| **The log is over half full, and the other replica comes some seconds later.** | The faulty one published a checkpoint while it waited. It stopped once, and then joined without an alarm. Its feed had 111,524,522 where 44,415,658 was answered. After a failover it approved more than the account had. |
| **`inspect --accounts` reads a folder that has the pledge and no record.** | It listed the wrong balance, and exited with 0. On the folder with the record it exited with 1. |
| A serving replica has the fault, pledges a wrong result, and both restart. | Nothing was answered before the restart, and the retry was right, for each of the four pairs of faulty replica and sequencer. |

In the third case, `check_results` judges pledges only in an open epoch, while `note_checked` stores unchecked results once a checkpoint has waited for `hung`. The two bugs' scripts are `replays/replay_that_waits_for_its_peer_outlives_its_pledge.py` and `replays/inspect_is_not_held_to_pledges.py`.

Reading found no hole in the waivers, in trims, in pledges that a fetch brings, or in the rule for pledges that differ.

## Faults under load

Three clients sent payments and credits for 40 accounts, kept every request and answer, and repeated their latest requests after each fault. Each fault was made by the client that had just read an answer.

| Cluster | Faults and checks | Answers | Retries compared |
| --- | --- | --- | --- |
| One shard and a spare | 3 kills of one replica and 3 of all nodes and the spare, 1 wiped disk, 3 accepted losses, 3 drains, 1 kill of a replica with its witness; 4 feeds, 1 backup | 299,067 | 2,158 |
| Two shards and a spare | 2 and 3 such kills, 1 wiped disk, 3 accepted losses, 3 drains, 3 kills with the witness, 4 pauses; 6 feeds, 2 backups | 272,765 | 2,613 |
| Two runs with a split | 4 kills of all nodes and spares during or just after it, and 6 later; 6 feeds | 119,657 | 660 |

| Promise | Check | Result |
| --- | --- | --- |
| No answer is lost or changed. | Retries are equal, positions are unique, and their order explains every balance and the final ones. | Held. No alarm was logged. |
| `feed --until-now` has all that was answered. | Each earlier approval is there once, with its ID and balance. | Held, also straight after 15 answers of an idle cluster. |
| A backup has all that was answered. | It verifies, and its slot is not before the last answer's. None was restored. | Held. |
| A stopped cluster has all that was answered. | Two signals follow an answer. Both folders list its balance, and the retry is equal. | Held 4 times. |
| A record follows within 50 ms. | 50 ms after an idle cluster's answer, the first replica's log has a later entry. That shows no commit. | Held 50 times, half of them beside a witness. |
| 0.4 reads what an unfinalized cluster writes. | Everything is killed at an answer. Release 0.4 verifies the folders, starts, and repeats the answer. | Held 4 times, also after a witness served, and after a copy to 0.4. |
| A power cut loses nothing. | `power/cuts_in_a_replicas_writes_lose_nothing.py` | Held for 9 cuts and 53,502 answers. |

A forged retry and a forged balance in the feed were noticed. We did not stage a faulty replay behind a witness or in a split, sites, or shared processes.

## Changed tests and checkers since a8b35684

| Change | Verdict |
| --- | --- |
| `agree` in the simulator's recovery (eab637f5) | As strict. A ledger within an entry counts as disagreeing, so the wait goes on, and the states are still compared. |
| The `rule-4-*` scenarios | The five older ones are unchanged. All nine pass, and fail with their reverts. |
| **The model of Rule 4** (8b94aec6, f7b4dee4) | **Weaker in its bounds.** It had two entries, and the suite now has one, so no finished search covers how differing pledges excuse later entries. Our own search of two was stopped after about 3 minutes of CPU. A node also hears all that waits for it at once. It has more faults and mutants, but no checkpoint and no feed. |
| `gateways-cannot-reach-the-only-replica` (67774171) | Its calm went from 5 s to 4 s, which still exceeds the 3 s in question, and its deadline from 10 s to 4 s. The first version passes too. |
| The ranking of paths | It removes only expected failures. |
| Shared processes (d24393e5) | As strict. The simulator's checks of answers have moved, and the new faults come only with the new profile. |
| The simulated backup, `ledger/runs.rs`, `faulty_memory.rs` and the storage tests | As strict, or stricter. But `runs.rs` no longer asserts that its second ledger avoids the short way. |
| The outside audit (ca4d44b8) | It drops the date of a slot and one ledger time for all shards, as the documents have. Its new allowances have forgeries. |
| **The outside audit's late holds** (c82c5999, 0478abb3) | **Looser than the guarantee.** It adds 250 ms to half of an outage, counts later silences of 50 ms as outage, and dates an outage from when the machines went, even if a survivor served on. |
| The audit's `id_memory` of 4 MiB instead of 6 (3adb32b3) | It changes the stage so that IDs are forgotten, and no check. |

## Changes after these findings

These were read, and not run.

| Change | Verdict |
| --- | --- |
| The fix (5ae3392d) | It covers all three ways to store unchecked results, and records in the tail too. A sound replica whose own pledge is wrong, and whose log is out of space, may now be unable to make room for the record. No test stages that. |
| The model's suite (ef2e2e68) | It has two entries again, but nobody has seen that search end. |
| The audit's late holds (a4f4b141) | The 250 ms and the short silences are gone. An outage is still dated from when the machines went. |
| Two `rolled-back-*` scenarios wait 10 ms before their crash (8f2f2aa7) | That restores their premise, that the evicted replica reaches the cut. Their checks and reverts are unchanged. No successor has the earlier timing, and we did not see how that had failed. |
| `rule-5-short-jumps-are-no-time` (0803e681) | Its run is unchanged, and its revert has moved to a new scenario with the looser bound. That is as strict. |
| `slow-checkpoint-throttles-alone` (d8056b9c) | Stricter: 6 s instead of 10. |
| The audit's smaller witness (652d0428), and two tests of card numbers (256c4ba5) | As strict. The tests keep their lines, and add others. |
