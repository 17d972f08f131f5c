# A node that was reading its disk renewed the lease of members whose loss was accepted

Severity: wrong answer. Status: fixed.

**How it showed.** [The model](../decisions/model-check.md) found it, and the simulator confirmed it. After an accepted loss the old members run on, and stop when their lease ends. A new member restarts where they can hear it,
while the arbiter is out of reach. They serve again.

**Cause.** A process renews a lease by saying that it knows of no later epoch. One that is blank, or has yet to read its disk, says epoch 0.

**Fix.** It counts only once its replica and its witness, whichever it runs, each have a configuration and have read their disks (Rule 20).

**Test.** The scenario `rule-20-restarted-member-renews-no-lease`.

**Cost.** While the arbiter is down, a blank process is as good as a silent one.
