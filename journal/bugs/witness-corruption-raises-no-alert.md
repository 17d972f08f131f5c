# Corruption on a witness's disk raised no alert

Severity: missing alert. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the runbook. Release 0.3 has it too.

**How it showed.** A byte of a witness's manifest flipped. The spare logged it, but had no `corruption_found_total`, so `ClockworkCorruptionFound` could not fire.

**Cause.** The metric had only the replica's counter.

**Fix.** Every process with a disk has the metric, which adds up its replica and its witnesses.

**Tests.** `replays/corruption_on_a_witness_raises_no_alert.py`.

**Cost.** None.
