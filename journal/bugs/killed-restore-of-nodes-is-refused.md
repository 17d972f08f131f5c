# A killed restore of nodes cannot be repeated

Severity: needless refusal. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test that restored random moments of a continuous backup, and killed the commands at random times.

**How it showed.** `restore --name r0s0,r0s1,r1s0,r1s1` was killed when it had filled `r0s0`, and no node of the second shard. The same command then said that `r0s0` "already holds a shard" and to "restore only into a new cluster", and filled no other folder.
Nothing is lost, and naming the remaining nodes works, but the message does not say so. A command for one node is refused in the same way if it was killed just before its end.

**Cause.** The restore refuses any folder that holds a shard, even one that it has filled from this very moment and that has never served.

**Fix.** A folder with the restore's own first configuration and no later entry is left as it is, if its state has the digest of the one that was just rebuilt. Any other is still refused.

**Test.** `backup/killed_restore_of_several_nodes_is_refused.py`.
