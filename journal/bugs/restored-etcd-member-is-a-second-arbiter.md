# A member of etcd that was restored from a snapshot became a second arbiter

Severity: wrong money. Status: fixed.

**How it showed.** One member's folder was put back with `etcdctl snapshot restore`. `status` showed two leaders and exited with 0. In a later partition each side won its swap, and the same 1,000 was paid twice.

**Cause.** The member was now an etcd of its own, and a node took the first reply from any URL.

**Fix.** A caller pins etcd's cluster ID, which is also stored beside each configuration, and discards other replies (`etcd/pin.rs`). The pin moves only when most URLs lead to distinct members of
another etcd, so that a restore of all of etcd is an arbiter with an old disk and no more. `status` fails on two IDs or two leaders.

**Test.** `a_member_that_has_become_an_etcd_of_its_own_is_not_believed`, and those in `pin.rs`.

**Cost.** One more key for each shard. A new process that finds no configuration has to hear most members. `--force-new-cluster` keeps the ID, so only `status` notices that.
