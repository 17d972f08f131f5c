# A crash loop silenced the alert for a full disk

Severity: false report. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the runbook, with a real Prometheus.

**How it showed.** `ClockworkDiskFilling` did not fire in six minutes of a full disk.

**Cause.** A full disk stops the node, and each failed scrape began the five minutes of the rule again.

**Fix.** Once the alert is pending, a failed scrape keeps it up. It ends when the node reports room, or is no longer a target.

**Tests.** `outside/crash_loop_silences_the_alert_for_a_full_disk.py`, which failed first.

**Cost.** None. The rule still needs one scrape of the full disk. Without that, only `ClockworkNodeDown` names the node.
