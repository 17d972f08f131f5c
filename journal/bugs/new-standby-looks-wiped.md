# An empty arbiter waited for an operator because a new standby looked wiped

Severity: stall. Status: fixed.

**How it showed.** The simulator's seeds 810140046 and 810140286 of `old-arbiter`. The arbiter's machine came back blank, with a spare that had a place in one shard. That is one failure. A replaced node of another shard
returned during the doubt, and the shard stayed stopped although every process ran.

**Cause.** That node began to stand by for this shard, and could get no configuration from an arbiter in doubt. It thus counted as blank, and [two blank machines could have answered alone](empty-arbiter-and-a-blank-last-member.md).

**Fix.** Only processes that a cluster file gives the shard, or that its newest configuration has announced, count as blank for that test.

**Test.** The scenario `rule-21-new-standby-has-lost-no-disk`.

**Cost.** A shard's only listed replica may name such a node without announcing it first. If both of those and the arbiter then lose their disks, which is beyond f, the loss may go unreported.
