# A folder that was found damaged at a start raised no alert

Severity: false report. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the runbook, with a real Prometheus.

**How it showed.** A node started with a flipped byte in its manifest, and copied its shard again. `ClockworkCorruptionFound` was silent.

**Cause.** Only the scrubs and reads of a running node were counted. Counting was not enough either: `increase` sees nothing in a counter that is 1 at its first scrape.

**Fix.** Recovery counts a damaged folder. The rule also fires for any count of a process that is less than an hour old.

**Tests.** `operating/folder_found_damaged_at_a_start_raises_no_alert.py`, and a case in `deploy/alerts.test.yml`. Both failed first.

**Cost.** None.
