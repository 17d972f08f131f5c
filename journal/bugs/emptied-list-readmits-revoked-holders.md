# A revocation list that a failed copy had emptied let every revoked holder in again

Severity: security. Status: fixed. Date: 2027-01-09.

**Found by** an independent test that followed up a lead about damaged files.

**How it showed.** `cp` failed at its first write. The node took up the empty file, and approved a revoked issuer's credit.

**Cause.** An empty list was the normal state of a new cluster, and each reading replaced the one before. The same held in two more places: a process that started with the empty file knew no better, and
the built-in authority had no other record of its revocations, so its next list would have dropped them all.

**Fix.** A process adds what it reads to what it knows, and forgets nothing. It complains of a file that has lost revocations, unless that has a newer list, and `status` fails while any process cannot use its list. The built-in authority keeps a copy of its lists, and always writes a list, even of nobody.
It says so in a comment in `authorities.pem`, and a process that finds the comment beside an empty file does not start. A cluster of an earlier release gets the comment with its next revocation.

**Rejected.** Refusing every empty file would stop all existing clusters that have revoked nobody. A copy in each data folder would not cover routers, edges or gateways, which have none.

**Test.** `a_list_that_is_emptied_or_goes_back_readmits_nobody_and_is_reported`, `the_lists_of_a_retired_authority_are_not_missed`, `test_status_and_restart_fail_for_each_process_whose_revocation_list_has_gone_back`, and `testing/regressions/leads/emptied_revocation_list_readmits_a_revoked_holder.py`.

**Cost.** An operator's own authority can no longer take a revocation back from a running process.

**What remains.** A process that starts with an old but whole list cannot tell. Nor can one that starts with an empty file on a host whose `authorities.pem` lacks the comment.
