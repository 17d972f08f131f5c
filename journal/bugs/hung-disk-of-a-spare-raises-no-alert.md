# The hung disk of one of two spares raised no alert

Severity: false report. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the runbook, with a real Prometheus.

**How it showed.** `status` named the hung disk, but `clockwork_unhealthy` was 0, and `wait` exited with 0.

**Cause.** The metric passed on only one reason of a witness, `unsaved`. `wait` asked only that each shard have one fit standby.

**Fix.** The metric gives every reason of a witness but `full`. `wait` fails while the disk of any witness is hung.

**Tests.** `operating/dead_disk_of_one_of_two_spares_raises_no_alert.py`, which failed first. The reasons `clock`, `path` and `arbiter` were not staged on a spare.

**Cost.** None.
