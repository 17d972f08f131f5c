# `restart` and `status` passed a process that would forget revocations

Severity: security. Status: fixed in part. Date: 2027-01-09.

**Who found it.** An independent test of this round's guards.

**How it showed.** An older `revoked.pem` was copied back. The node logged that, but `status` and `restart` succeeded, and the revoked holder then paid.

**Cause.** The check before a restart read the files afresh, and an old list is sound by itself. Only the running process knew better, and it told only its log.

**Fix.** Nodes, spares, routers, voters and edges report it, and `status` fails. The check before a restart asks the running credentials too. A process that is
killed still starts with the older list, as it keeps no copy. That is open, and nothing was tried: in `found/killed_node_forgets_revocations_of_a_stale_list.py`, which is expected to fail, the revoked holder pays.

**Tests.** `test_status_and_restart_fail_for_each_process_whose_revocation_list_has_gone_back`, `found/restart_forgets_revocations_of_a_stale_list.py` and
`found/status_passes_a_node_that_lacks_its_revocations.py`.

**Cost.** None.
