# An archiver of release 0.5 moves a payment between two closed days

Severity: wrong answer. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of that day's fixes, on real processes.

**How it shows.** Before finalizing, two shards came back from an outage at different times across midnight, and a new archiver closed both days rightly. After one commit by an archiver of 0.5, the query gave a payment of 200 for the earlier day, and still did with the new archiver.

**Cause.** Release 0.5 drops [each shard's gaps](../decisions/gaps-of-each-shard.md) from the manifest. Those records then get [that release's wrong dates](one-shards-gap-dates-all-shards.md).

**Why it is open.** These ways were reasoned, and none was built.

| Option | Verdict |
| --- | --- |
| Keep the gaps in a file that 0.5 leaves alone | That release still writes the coverage that the query reads, so the days would change twice. |
| Raise the archive's format | The archivers could not go back, and payments would stop once the feed was full. |
| Use each shard's gaps only once the cluster is finalized | No day would change, but such payments would always get the wrong one. The feed's blocks do not tell the version. |
| Undo the fix | Every such outage would misdate payments, also after finalizing. |

It takes such an outage and a step back within one upgrade. Days that were settled before the step back were right.

**Test.** `time/closed_day_changes_when_an_archiver_of_0_5_commits.py`, which is expected to fail.
