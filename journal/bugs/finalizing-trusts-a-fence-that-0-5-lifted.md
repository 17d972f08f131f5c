# Finalizing trusted a fence that release 0.5 had lifted without proof

Severity: wrong money. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of that day's fixes, on real processes.

**How it showed.** Release 0.3 dismissed an advice, with an archive that the cluster file did not name. Release 0.5 migrated and finalized the cluster. This release's finalizing then succeeded without `--archive`, and the advice's repeat was debited.

**Cause.** [The fix for such archives](finalizing-drops-dismissals-without-an-archive.md) let a shard that was bound pass. But release 0.5 had ended the binding by that very bug.

**Fix.** Without an archive, finalizing succeeds only if the ledger counts no choice by key. Otherwise it asks for `--archive`, and then gives the shards the choices.

**Tests.** `upgrading/fence_that_0_5_lifted_lets_a_dismissed_advice_be_posted.py`.

**Cost.** A cluster with such choices needs its archive at every finalizing, even if they are bound.

**What remains.** Until that finalizing, the cluster is as exposed as it was under release 0.5. By our reading of the code, a choice that has expired from the archive by then stays unbound, since a bound shard takes no floor. Nobody has tried that case.
