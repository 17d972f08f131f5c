# `replica remove` could strand a spare

Severity: stall. Status: fixed.

The new cluster file took longer than `replace_after_millis` to reach the hosts, so a spare took the drained replica's place. When the file came, the spare exited with 0. Started again, it was a joiner for ever, and `wait` never ended.

**Cause.** The configuration kept the holders of replica sets that no longer existed.

**Fix.** A plan drops such a place once its holder is back and no member. A process that drains for this reason, and is still in the file, executes its program again instead of exiting.

**Test.** The scenario `removed-place-keeps-its-spare`. The fix costs nothing.
