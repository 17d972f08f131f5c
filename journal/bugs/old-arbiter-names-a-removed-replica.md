# After a replica was removed, an old arbiter ended the others

Severity: stall. Status: fixed.

The third replica was removed, and the arbiter then came back with a disk from before that. Every member that had run since then exited, and said that its cluster file was wrong. The simulator's profile `old-arbiter` showed it.

**Cause.** A node stops if a configuration names it beside a node that it does not know. It held an old arbiter's configuration to that too, although it had left that epoch behind.

**Fix.** The check leaves out epochs before the node's own.

**Test.** The scenario `old-arbiter-names-a-removed-replica`.

**Cost.** None.
