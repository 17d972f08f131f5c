# A medium error stopped a node at every start

Severity: crash. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of storage, by reading how Linux reports errors of direct I/O.

**How it showed.** A read failed with `ENODATA`. The scrub ended the serving process, and each start failed at the same read, where it should have repaired the folder or
copied the shard.

**Cause.** Only `EIO`, `EBADMSG` and `EUCLEAN` counted as damage. Direct I/O passes on the status of the block layer, which has other numbers for a medium error and for a
failed integrity check.

**Fix.** The list is turned round. Every error number is damage, except those that say what the process lacks, that it asked wrongly, or that the device or the mount has
gone. Those stop the node, and leave its folder alone.

**Elsewhere.** The frozen reader of 0.1 has the short list too. There such an error stops `migrate` before it changes anything, so it stays. A voter stops for any failed
read of its log, and `voter replace` mends that.

**Tests.** `a_bad_sector_that_may_hide_a_batch_is_damage_by_whichever_number_it_is_reported`, `what_the_process_lacks_is_no_damage`, and
`storage/medium_error_stops_a_node_at_every_start.py`. The errors are injected, and no failing device was tried.

**Cost.** None.
