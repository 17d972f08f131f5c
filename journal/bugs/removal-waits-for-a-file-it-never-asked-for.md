# `replica remove` waited for a file that it had not asked to be copied

Severity: stall. Status: fixed.

With no spare, a dead replica and a cluster file on each host, the command waited for 15 minutes and then failed. The shard was stopped all that time.

**Cause.** It asked only the removed nodes whether they had the new file.

**Fix.** It asks the others too.

**Test.** `the_removal_of_a_dead_replica_asks_for_the_file_to_be_copied_instead_of_waiting_for_it`.

**Cost.** None.
