# A sound retired replica was released after its witness had restarted

Severity: lost data. Status: fixed.

A retired witness skipped to an entry that the retired replica had, and then restarted. While that replica was silent, a plan saw the witness's new base beyond the replica's listed end, took the chain for broken, and released the replica.
The shard then counted one copy fewer although no disk had failed. No answer was lost in the run. The simulator's profile `lasting-faults` showed it.

**Cause.** A witness reports the entry that it has skipped to, so that a plan lists the replicas with it. It kept that only in memory.

**Fix.** The entry is in the manifest, with the new base.

**Test.** `a_restart_does_not_forget_why_a_retired_witness_has_skipped`.

**Cost.** A field in the manifest.
