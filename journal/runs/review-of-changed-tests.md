# Are the changed tests as strict as before?

2027-01-09, at 9353d33e. A reader who wrote none of the changes compared each with its earlier form. **None demands less about money or data. One lost a demand, and one lost a stage.**
The scenarios, the models and the Rust tests were only read. The scripts marked "run" held. [An earlier list](../bugs/weakened-tests.md) has the older reviews.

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
