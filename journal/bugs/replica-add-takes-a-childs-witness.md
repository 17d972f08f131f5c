# `replica add` took a child's only witness for a replica

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of splits.

**How it showed.** With three spares and one split, the command succeeded, and one crash then stopped the child.

**Cause.** The check compared the children's replicas with all spares. It counted no witnesses, and counted `witness_only` spares as replicas.

**Fix.** The children's replicas must fit on the spares that can be replicas, and a child must keep as many machines for witnesses as it needed before.

**Tests.** `a_childs_only_witness_is_not_taken_for_a_further_replica`, and `splits/replica_add_leaves_a_child_without_a_witness.py`.

**Cost.** None.
