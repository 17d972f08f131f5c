# No alert named a witness that could not save its entries

Severity: false report. Status: fixed.

**How it showed.** The runbook has the cure for `unsaved` under `ClockworkNodeUnhealthy`. But a spare's metrics had no `clockwork_unhealthy`, so that alert could not fire for it.

**Cause.** That metric was made from a replica's status alone, and only a witness can have this reason.

**Fix.** Every node and spare has the metric. It gives the replica's reason, or else `unsaved` if one of the process's witnesses has that.

**Test.** `the_metrics_and_status_show_a_witness_that_cannot_save_its_entries`.

**Cost.** None.
