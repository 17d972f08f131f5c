# Are the changed tests as strict as before?

2027-01-09, at 9353d33e. A reader who wrote none of the changes compared each with its earlier form. **None demands less about money or data. One lost a demand, and one lost a stage.**
The scenarios, the models and the Rust tests were only read. The scripts marked "run" held. [An earlier list](../bugs/weakened-tests.md) has the older reviews, and [the last section](#from-release-04-to-ffc15ef6) the newest.

## Since 15e03a38

| Test | Verdict |
| --- | --- |
| Two scripts (run) and two end-to-end tests of a dismissal that follows its card | As strict about money, and the scripts now check the balance and the list too. **Weaker** in that none demanded `resolved` of a sender that names the account. That demand holds after the second dismissal, so `expect_dismissed_on_its_card` can make it there. |
| Five tests of the older feed in `command_line/feed.rs` | The same demands. One **no longer stages** an admission during a restart. The scenarios `displaced-replica-erases-the-last-feed` and `restarted-member-forgets-who-has-the-feed` still do. |
| `black_holed_successor_evicts_the_sound_replica.py` (run) | As strict, with the same limit and verdict. `drain_stops_payments_beside_a_wrong_mtu.py` has the earlier fault, with a plain drain. |
| `dropped_recruit_ignores_its_own_retired_witness.py` (run) | Unchanged, but CI skips it. Its scenario must now pass. |
| `voter_with_a_false_clock_erases_other_voters_receipts.py` and `alert_ends_or_never_fires_for_an_open_exception.py` (run) | As strict. Only their set-up changed. |
| The two scripts that now read the manual (run), `power_cuts_lose_nothing.py` and `run.py` | Stricter. |
| The case of `ClockworkSiteVital` in `alerts.test.yml` (run) | Stricter. It expects the same three alerts, and one of them now needs a voter that does not serve to be left out. |
| `backlog-looks-slow`, `slow-ledger-looks-silent`, two of Rule 18, and `witnesses-churn-after-a-zone-is-lost` | Stricter: the default timing, a slower ledger, planted bugs and a longer watch. |
| `half-full-log-checkpoints-past-the-witness` and `recruit-outlives-the-only-feed-of-an-interim-epoch` | As strict. They have more load, the same demands and the same planted bug. Their old workload is not kept. |
| `witness-without-room-misses-its-successor` | As strict. Its steps are unchanged, and a copy has the planted bug. No planted bug shows that its `forbid throttling` can fail. |
| `silent-spares-are-recruited-again` | As strict. The larger witness removes a sound change of epoch, and the planted bug still fails it. |
| `dropped-recruit-costs-answers-that-the-witness-has` | As strict. Its planted bug now shows as a stall, and no longer as a loss. |
| The model of leaps, and the simulator's weighing of a drain | Stricter. The model excuses fewer leaps and has a step back, and the weighing gets the routers' view. |
| `command_line/disasters.rs` and `outside/_common.py` | As strict. Lines were only moved or wrapped. |

## From 33a85660 to 15e03a38

These are the changes that the earlier list does not name.

| Test | Verdict |
| --- | --- |
| `rule-5-small-leaps-add-up` | It lost its planted bug, which `rule-5-small-jumps-of-both-clocks-add-up` catches. Its steps are unchanged. |
| Four scenarios of Rule 10 and one of Rule 19, with a damaged or old disk for an empty one | As strict. An empty disk now makes the shard wait anyway, which would hide their planted bugs. |
| Four scenarios with witnesses of 3 MiB, `copier-waits-for-a-lost-feed-file`, `copy-outlasts-its-sources-log`, and three that now restart a replica | The same demands and planted bugs, on a changed stage. |
| Eight scenarios of Rules 20 and 21, and `replaced-replica-gives-its-last-copy` | The same demands. They rest for 200 ms before the fault, so they no longer crash a replica just after its last answer. |
| `rule-13-router-sleeps-through-a-split` | The same demand. A second router runs during the splits, and is killed before the first wakes. |
| `witness-without-room-misses-every-log` | The same demands, but the spare's disk must now be full too, and the alarm is another. |
| The chaos scenario in which gateways fall back from datagrams | As strict. It repeats a round in which none fell back, and demands no disturbance in each. |
| The other lost lines in the command-line tests, the chaos scenarios, the audit and the simulator's checker | As strict. They follow changed options and wording. |

We did not read that span's changes to the tests of the ledger, the storage, the voters and the fuzzer, to the models, or to most end-to-end tests.

## The remaining stalls

[Three](remaining-stalls-of-0.3.md) of them break a promise, and now have scripts that are expected to fail: [a wrong card key](../bugs/migrated-cluster-takes-a-wrong-card-key.md), [a full witness](../bugs/full-witness-stops-payments-after-one-crash.md) and
[a cluster without routers](../bugs/gateways-cannot-reach-the-only-replica.md). The refusals after the loss of a site with a billion accounts stay unexplained, and are now a known issue.
The rest are delays, refusals under more load than a host carries, or refusals that a promise or its conditions state.

## After 9353d33e

Three independent testers read the later changes. They ran the scripts, and only read the simulator's tests.

| Test | Verdict |
| --- | --- |
| The five scenarios that lost their stage to the second commit, and its model | As strict or stricter. Each keeps its planted bug. |
| The operator's `accept-time` for a shard that began with old clocks, the wait for a joiner in calm runs, and the check of old releases' entries | **Weaker** as first written. c3b07ba9 narrowed all three. A fourth reader found them still weaker than before: one look at a throttling joiner can excuse a miss, and an earlier epoch's unreadable folder is skipped. |
| `restart_cannot_cure_a_wrong_mtu.py` | **Weaker** as first changed. It has its demands again, but for going back with the command of 0.3. |
| The scripts of dismissals and of the migrated card key | As strict or stricter. The model of `clear` never sends the new `KeepForAll`. |
| The tests of the edge's flood, the voters' receipts, hung archivers and `rejoin-doubles-the-backlog` | As strict or stricter. The model of changes never explores the consent that waits for every member. |
| The simulated operator who gives up folders | As strict, by another reader. Those runs no longer have a consent that is given while a sound member restarts. |

## From release 0.4 to ffc15ef6

2027-01-10. A reader who wrote none of the changes went through what lost lines since 68c2bb2c. **Four checks had become weaker than the two changed promises allow, and are strict again. One of them now fails.**

**What was read.** The whole diffs of the simulator's checker, its random scenarios and its changed scenarios, of the chaos scenarios, and of the regression scripts, moved ones included. In `testing/check` and the audit, every file that lost a line, but for a lock file.
Also the simulator's `clocks.rs`, `operator.rs`, `nemesis.rs`, `upgrades.rs`, `run.rs` and `campaign.rs`. `excuses.rs` is unchanged.

| What was weaker | Now | Result |
| --- | --- | --- |
| The audit dated an outage from when the machines went, even if a survivor served on. | It counts from the shard's last answer. | **`clocks_of_a_survivor_need_a_second_2x1` failed**, as told below. `swap_answered_late_3x1` passed. |
| The audit had held each answer's slot to 250 ms of the true time. Since slots tell no date, the feed could be 5 s ahead, and behind by any amount, unless a hold showed it. | `ledger_time_is_true` holds each change in the feed to that lead, and to the promised lag. It has two forgeries. | Four scenarios with a feed passed, two of them with wrong clocks. The 250 ms of lag do not come back, as a short shared outage may now cause more. |
| The chaos runs excused late holds after any silence of 4 s. | Half of a shard's machines must have been killed or frozen in it. | Five scenarios passed. So did two temporary ones, with all processes or only the replicas down for 12 s. |
| `going_back_loses_an_approved_payment.py`, `one_request_makes_old_and_new_replicas_disagree.py` and `refused_payment_is_debited_by_an_upgrade.py` moved from 0.2 to 0.4, which decides their odd request as this release does. | Each also sends a transfer, which 0.4 calls invalid. | All three held. No bug was planted. |

**The failure.** It came in that scenario's only run, on a host with a load of about 50. The shard was silent for 5.05 s. Ledger time was then 5.26 s behind for 2.63 s of serving, and half of the silence is 2.53 s.
Before the silence, the survivor had served for 4.8 s on its last reading of the voters' clocks, and the feed shows ledger time falling behind by 0.23 s meanwhile. By reading, that is because such a reading is carried forward by `AwakeClock`, which counts two slots of any stall.
The ledger adds that lag to the gap, so holds wait longer by half of it. The promise holds if an outage's length is the time for which the machines were away, which was 9.8 s. The guarantee could be read either way.

**What we chose.** The stricter check stays, and the miss is [an open bug](../bugs/starved-survivor-makes-holds-wait-longer.md).

**The old scenarios were run too.** We played the old steps of 61 changed or deleted scenarios on today's simulator, with four seeds and without their planted bugs. 52 passed, among them every one whose stage was changed to take out luck.

| Of the nine that failed | Why |
| --- | --- |
| Five expect a shard to stall or refuse for a wall clock. | It now serves, by the second changed promise. They still run on version 16. |
| `rule-5-voters-clock-from-before-a-suspension` finds ledger time 70 s behind. | Half of the machines were suspended, so the first changed promise allows it. Without `forbid lag` it passes on version 17, but the suite runs it only on version 16. |
| Three of the six `-before-finalizing` scenarios | They needed version 15, which no longer serves. One awaits an alarm that only it raised. The other two have successors with the same planted bugs at lower rates. |

**What stays looser than before.**

- Four scripts demanded `resolved` for a dismissed row after its card was linked or the key had changed. The row is now listed once more and moves no money, and they or their successors demand just that. The changelog says so, though not among its two promises. So it does for `time` falling between shards in the feed.
- Five expected failures now pass with another expectation: `refused_dismissal_binds_the_other_shards.py`, `dismissal_under_an_old_card_id_misses_an_edges_link.py`, `expired_resolution_of_0_3_binds_only_clear.py`, `row_overtakes_the_dismissals_of_a_restored_0_3.py` and `early_partial_reversal_is_lost_across_finalizing.py`. Each takes a refusal or a listing where it had asked for the ideal answer.
- The chaos runs' excuse still covers every shard, and lasts 5 s longer than half of the outage.
- `split_loses_a_replica_of_each_half` injects its fault again if it has killed both of the parent's members.
- The planted bug `FloodSilentWitness` went with its code, and its scenario catches `UnpacedWitnesses`. The simulator's allowances for transfers touch no older kind of request.

One later change was read and not run: `feed-takes-only-what-is-committed` (b9ed1d23) demands the same check as the search that it replaces, and of every seed.

**What was not read.** Of the 23 deleted scripts, we read only the descriptions. 22 are about clearing, and we compared them with the names of the tests in `test_versions_of_rows.py`, not with their code. The other needed nodes of 0.3.
We did not read the new scenarios and scripts, the checks of transfers in the audit, the fixtures, the rest of the simulator's world and its script player, the models, the fuzz targets, the crates' own tests or the end-to-end tests.

## From ffc15ef6 to a7da0eae

2027-01-10. A reader who wrote none of it read the changes that [took luck out of the tests](../decisions/tests-without-luck.md), and the product's changes but for the cardholder's history. Nothing was built. **Two scripts had become weaker, and are strict again. The product has one small bug, in a log.**

| Test | Verdict |
| --- | --- |
| `one_lost_host_name_keeps_every_new_client_out.py` and `edge_is_not_ready_while_one_shard_is_down.py` (run) | **Weaker** as changed. Starting an edge now waits up to 60 s, and that came before their limits of 15 s and 12 s. They start it without that wait again, and both held. |
| The scripts with a `PatientWire` | No guarded bug showed as `unavailable` or `unknown`. Most use it only for their stage. In the four of `one_gateway_*`, in `small_burst_*` and in `expired_holds_*` it carries the verdict, whose symptom is `overloaded` or `ledger_full`. Five of those no longer fail for a passing `unavailable`, whatever caused it. |
| `rebuild_forgets_a_cancelled_splits_number.py` (run) | As strict. In one run of each form, the logs show the killed recruit waiting until the rebuild. |
| The three scripts with `fail_over`, those whose stage waits for a state, and the two that read `/readyz` once | As strict. The retired witness's script now tolerates evictions during its writes, which were never its subject. |
| The lost replica in `disasters.rs` | The same demands. It no longer wipes a replica that is still a member, which other tests of that file do. |
| The two searches for planted bugs, the archive's guide, and the calm timing for a wrong replica | The same checks. |
| Schemathesis | The same checks, but a request may take 90 s and not 10 s. |
| `probe-crowds-out-a-clock` | It watches for longer, and its clocks no longer drift. |

**The bug.** With several shards, each voter logged "the cluster's record names the voters" five times in 10 s, and before the mark never. `Store::handle` compares each changed state with the earlier record of the request's chain, and a mark that comes with a shard's request changes the cluster's chain.

**What else was read.** We found no loss, wrong answer, deadlock or panic in the voters' mark, the call list, the router's ceiling, the skimming of stored responses, the archiver's batches and allocator, the checkpoint's pace, the waking of I/O threads, or the joiner's patience and loans. No mark is sent before an upgrade is finalized.
One limit is [in the journal](../decisions/slot-mark.md) and not in the guarantees: from 32 shards on, members tell the mark less often, so it can be over 4 s behind although the voters run.
