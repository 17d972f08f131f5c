# Two critical alerts counted a voter that was cut off

Severity: false report. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the runbook, with a real Prometheus.

**How it showed.** With one of three voters behind a firewall, `status` named two vital sites, but `ClockworkSiteVital` and `ClockworkVotersFew` were silent.

**Cause.** Both rules counted every voter that could be scraped.

**Fix.** Both count `clockwork:serving_voter`, which leaves out a voter that is cut off or that some record does not name.

**Tests.** `manual/site_vital_counts_a_voter_that_is_cut_off.py`, and a fifth voter in the case for sites in `deploy/alerts.test.yml`. Both failed first.

**Cost.** None.
