# One damaged certificate file had a process ignore every later revocation

Severity: security. Status: fixed. Date: 2027-01-09.

**Found by** an independent test of clients.

**How it showed.** A copy had cut a node's own certificate file short. The node served on, as documented. A gateway that was revoked afterwards went on paying there, on old and new connections, and nothing was logged.

**Cause.** A process took up its three files together or not at all, and logged only the first complaint.

**Fix.** The list is read by itself. Of the holder's file and the authorities, which must fit each other, the process takes both new ones, or else one, or else neither, and each of those pairs gets the new revocations. The list's complaint is logged apart from the others.

**Rejected.** Stopping a process whose own file is damaged would turn one bad copy to all hosts into an outage.

**Test.** `a_revocation_counts_while_another_file_is_damaged_or_missing`, `a_renewal_counts_while_the_other_files_are_damaged`, and `testing/regressions/clients/damaged_own_file_keeps_a_revoked_gateway_in.py`.

**Cost.** None.
