# A cold start did not wait for a standby that was still reading its disk

Severity: lost data. Status: fixed.

After a power cut one replica came back with an old disk and the other with an empty one. The standby's disk showed a later commit, but took a second to read. The shard went on from the old disk. The same happened
if a retired replica had that evidence. Both were staged in the simulator.

**Cause.** A cold start waited 300 ms for the standbys, whether or not it heard them, and not at all for a replica that was no member.

**Fix.** It waits for every node that it hears reading its disk, until that disk counts as hung, and for at most `replace_after`. A node that is silent still holds it up for only 300 ms.

**Test.** The scenarios `rule-10-standby-is-slow-to-read-its-disk` and `rule-10-retired-replica-is-slow-to-read-its-disk`. `rule-10-hung-standby-holds-up-no-cold-start` shows that the wait ends.

**Cost.** A cold start takes as long as the slowest disk that is heard, and 5 s longer if that one hangs.
