# A member of etcd with an old folder did not catch up

Severity: stall. Status: fixed.

**How it showed.** The member ended as it started, with `tocommit(45) is out of range`, and did so at every restart. One more failure then stopped every change of epoch.

**Cause.** etcd's leader remembers what that member had confirmed, and the member takes the difference for damage. A folder from before the member last rejoined ends too, as its ID has been removed.

**Fix.** While the others may have a leader, `clockwork arbiter` first runs etcd on trial, until it has caught up or has logged one of those two reasons (`etcd/old_folder.rs`). It then has the member removed and
added again. Only once a majority of the others has granted that does it move the old files aside, and it erases nothing.

Rejoining at every start was rejected, since a second failure during it would stop an etcd that the intact folder could have kept going. So was staying on as etcd's parent, since signals would no longer reach etcd.

**Test.** `a_member_with_an_old_folder_keeps_that_aside_and_joins_the_others_as_a_new_one`, and `dependencies/etcd_member_with_an_old_folder_never_rejoins.py`.

**Cost.** A member that joins a running etcd starts twice. One that starts while another's port is closed has no trial. If it then ends, it rejoins when its service starts it again.
