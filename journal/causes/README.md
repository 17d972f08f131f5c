# The root causes of our bugs

Of the 779 [bugs](../bugs/README.md) that had files on 2027-01-10, 736 come from 27 causes. The other 43 share none with several others.
The grouping is model-labelled, from each bug's title and the first lines of its cause, and puts a bug under one cause even if it had two. A bug's own file says whether it is fixed.

| Cause | Bugs |
| --- | --- |
| [A message did not say which purchase it belonged to](unnamed-purchases.md) | 99 |
| [The arbiter could go back to an earlier state](forgetful-arbiter.md) | 61 |
| [The plan for the next epoch lacked a case](next-epoch.md) | 48 |
| [Each command had its own idea of a safe change](commands.md) | 47 |
| [A slot was taken to name one history](two-histories.md) | 39 |
| [Health was judged by something other than the work](signs-of-health.md) | 36 |
| [Wall clocks steered the slots](wall-clocks.md) | 34 |
| [Silence or emptiness was taken for an answer](absence-as-evidence.md) | 29 |
| [One rule about money was worked out in two places](written-twice.md) | 28 |
| [Nothing firm said which payment a clearing row was](unnamed-rows.md) | 26 |
| [The feed was not counted as a part of a copy](feed-is-a-copy.md) | 26 |
| [A decision was kept apart from the money that it governed](decided-elsewhere.md) | 23 |
| [One fixed time limit covered work of any size](fixed-limits.md) | 23 |
| [All senders shared one limit, first come, first served](first-come-first-served.md) | 23 |
| [We misjudged what a disk promises](trusting-the-disk.md) | 22 |
| [A new release changed the meaning of what an old one had stored](earlier-releases.md) | 19 |
| [Ambiguous input was read as if it were clear](lenient-input.md) | 19 |
| [A certificate or a file was trusted too far](trust.md) | 18 |
| [A busy system was taken for a faulty one](slow-or-busy.md) | 17 |
| [A bucket has no locks and no transactions](several-writers.md) | 16 |
| [One part's trouble stopped the others](one-stops-all.md) | 15 |
| [The test was wrong](tests.md) | 15 |
| [Something took space that no budget counted](uncounted-space.md) | 14 |
| [An alert did not cover the state that it was named for](quiet-alerts.md) | 12 |
| [A state was one replica's word](one-replicas-word.md) | 11 |
| [Nothing showed that a card key was the right one](card-key.md) | 10 |
| [A voter judged by its own view alone](seats.md) | 6 |

Look at the counts before fixing a bug by itself. Where they are highest, fixes kept causing new bugs until a design replaced them all: unnamed purchases and rows, the forgetful arbiter, and the wall clocks.
