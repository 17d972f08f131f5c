# Finalizing stopped every old edge that the cluster file did not list

Severity: stall. Status: fixed.

An edge stops when a node's greeting tells of a version that it lacks. The survey saw only the edges of the cluster file, and listing them is optional. On 2027-01-08 we ran one old, unlisted edge:
`upgrade --check` and `--finalize` both succeeded, and the edge had exited 8 s later. With every edge forgotten, that would stop all payments, after a step that cannot be taken back.

Whatever finalizing would stop must be seen by the survey. A node now reads the edge's own greeting too, and notes an older one as it notes readers. An edge greets every 2 s, twice in the time for which it is remembered.
One that cannot reach the `transfer` ports is neither seen nor stopped.

**Test.** `an_old_edge_that_the_cluster_file_does_not_list_holds_up_the_finalizing`.
