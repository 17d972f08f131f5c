# A process that restarted beside an older list forgot revocations

Severity: security. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of this round's guards.

**How it showed.** An older `revoked.pem` was copied back. The node logged that, but `status` and `restart` succeeded, and the revoked holder then paid. After a first fix, which made both commands fail, a kill had the same effect.

**Cause.** An old list is sound by itself. Only the running process knew better, and it kept that in memory.

**Fix.** Nodes, spares, voters, routers and edges keep every revocation that they have seen in a file of their own, with what the last sound list had. They read it before they listen. So the holder stays out after a crash,
and `status` and `restart` go on failing until the list is mended. A thread of its own writes the file, since a disk that hangs must not delay a revocation.

Routers and edges had no folder. Their units now give them one, and without systemd it is beside the cluster file. A key in that file would have been refused by the older releases.
We also thought of having them learn the revocations from the nodes. That needs a new call, and leaves a gap whenever they start before a node.

**Tests.** `a_process_that_starts_beside_an_older_list_has_what_its_earlier_lives_saw`, `test_a_process_that_is_killed_beside_an_older_list_keeps_a_revoked_holder_out` and
`test_status_and_restart_fail_for_each_process_whose_revocation_list_has_gone_back`. The scripts are `security/killed_node_forgets_revocations_of_a_stale_list.py`, `security/restart_forgets_revocations_of_a_stale_list.py` and
`operating/status_passes_a_node_that_lacks_its_revocations.py`.

**Cost.** Each process has one more thread, and one more file once anybody is revoked. A restart no longer takes back a mistaken list: that file must be removed too. A process whose folder is new or cannot be written still has only its list to go by,
as a new host does. So have gateways and tools, which let nobody in.
