# A voter that once ran as root left no receipts

Severity: stall. Status: fixed. Date: 2027-01-10.

**Who found it.** A test of release 0.4 on real processes.

**How it showed.** A voter was first started by hand as root, and then by its unit. When another machine had died, a restart of that voter's process ended the quorum. Nothing had warned of it.

**Cause.** A receipt's name came from the folder alone. Root's files kept that name in `/dev/shm`, where no other user may remove them, and the failure was logged only at the level `debug`.

**Fix.** The name has the user's number too, and a voter warns once if it cannot leave a receipt. A life that cannot see the last receipt counts as restarted, as in a new container, so no rule changes. That includes the first start after an upgrade from 0.4.

**Tests.** `membership/voter_that_once_ran_as_root_leaves_no_receipt.py`.

**Cost.** None.
