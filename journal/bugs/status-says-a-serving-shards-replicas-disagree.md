# `status` said that a serving shard's replicas disagree

Severity: operating. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the fix for a recruit whose replay differs](diverged-recruit-stops-its-shard.md).

**How it showed.** That spare was also the witness. `status` said that no epoch could begin, and named "Replicas disagree", whose steps restart the only serving replica.

**Cause.** `status` asked whether the spare's process was a member, which its witness made it. And the silent replica still reported why it could plan no epoch.

**Fix.** `status` asks whether its replica is a member, and a silent replica reports no such reason. The runbook of the alert points to the right steps too.

**Tests.** `status_names_the_differing_replay_of_a_spare_that_is_also_the_witness`, and `operating/status_says_a_serving_shards_replicas_disagree.py`.

**Cost.** None.

**What is left.** A recruit is ready by its log, so it can be admitted just before its replay differs, and is then evicted. Until the operator acts, the shard recruits each spare in turn, and [silent ones again](silent-spares-are-recruited-again.md), at two epochs for each `replace_after`. The alert and the status page's headline still say that replicas disagree.
