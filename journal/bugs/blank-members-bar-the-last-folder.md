# `accept-loss` refused the only sound folder while the members ran blank

Severity: lost data. Status: fixed. Date: 2027-01-09.

An independent test of the known bugs staged it. Both members of a whole shard lost their disks and ran again. A replica that had been replaced earlier still had every answer, but `accept-loss` refused its folder, as the members "may still be answering". Only a restore was left, which loses every shard's answers since the backup.

**Cause.** A whole shard needs no lease, so Rule 20 demands a sign that its members have stopped. A blank node was no such sign, as it may be a new machine that has been given the name.

**Fix.** The configuration has each member's host. If every member has restarted on that very host, the old processes are gone, and the folder is taken. The new members still wait out a lease. A blank node on another host shows nothing, as before.

**Rejected.** Keeping the lease for as long as a replaced folder may exist. A destroyed machine never says that it has erased its folder, so its shard would depend on the voters for good. Taking one such member's word would be enough in logic, but one address is more easily given to a second machine than all are.

**Tests.** The scenario `replaced-replica-outlives-two-blank-members`, `an_unlisted_folder_counts_once_every_members_host_runs_a_blank_node`, and `testing/regressions/known/replaced_replicas_folder_cannot_be_used.py`.

**Cost.** The rule assumes that a host in the cluster file is one machine at a time. An operator who gives every member's address to a new machine while the old ones run on out of reach, and then accepts a loss, forks the shard, as a restore would have. A testimony has one more field, which older releases skip.
