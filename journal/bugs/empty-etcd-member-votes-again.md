# A member of etcd with an empty folder voted again

Severity: wrong money. Status: fixed.

**How it showed.** A member lost its folder, and its service started it again. While the others did not answer, it came up as if for the first time, helped to elect a member that had missed a swap, and the shard forked.

**Cause.** `clockwork arbiter --member` left etcd its default, `--initial-cluster-state=new`.

**Fix.** An empty member first finds out which case it is in (`etcd/empty_folder.rs`). It rejoins a serving etcd as a new member, begins a new one only with all the others empty too, and otherwise waits.
A marker file was rejected, because it is lost with the disk. So was a flag for the first start, because it stays in the service's unit.

**Test.** `a_member_with_an_empty_folder_waits_for_the_others_and_then_joins_them_as_a_new_one`.

**Cost.** The first start waits for all members. If most members lose their folders, the operator has to empty the rest too.
