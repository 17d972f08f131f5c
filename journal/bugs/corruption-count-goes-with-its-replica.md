# The count of corruption went with the replica that had found it

Severity: missing alert. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the alerts' fixes.

**How it showed.** A node started with a damaged folder after a spare had taken its place. `clockwork_corruption_found_total` was 0 again within 0.1 s, before any scrape.

**Cause.** The metric summed the counters of the members that the process had at that moment.

**Fix.** The process keeps the count of each member that closes or fails.

**Tests.** `operating/damaged_folder_of_a_replaced_node_raises_no_alert.py`.

**Cost.** None.
