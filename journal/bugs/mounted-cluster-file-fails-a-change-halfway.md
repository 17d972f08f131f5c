# A change stopped processes, and then could not replace the cluster file

Severity: operating. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent reading of the check that a cluster file can be replaced.

**How it showed.** The file was mounted by itself, as is usual in a container. `routers remove` drained a router, revoked its certificate, and ended with "Device or resource busy".

**Cause.** The check made an empty successor beside the file. It tried neither to fill that nor to rename it.

**Fix.** It fills and syncs the successor, which finds a full disk. It has the kernel judge the right to take the name, which finds an immutable file or a sticky folder. It refuses a file that is a mount point.
We did not have it rename a copy over the file, as a command that is then refused must change nothing.

**Tests.** `test_a_change_stops_nothing_if_the_cluster_file_is_mounted_by_itself`.

**Cost.** One more sync for each change.
