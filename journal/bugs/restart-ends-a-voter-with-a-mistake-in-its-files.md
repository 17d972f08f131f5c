# `restart` ended a voter whose files had a mistake

Severity: crash. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the operator's tools.

**How it showed.** With a damaged certificate or an unknown key in its cluster file, the voter executed itself and exited. The command blamed a refused connection.

**Cause.** Nodes checked their files before a restart, in their own code, and voters had no such check.

**Fix.** The check is now `Cluster::check_restart`, which both call. A voter therefore also refuses a changed `data_dir`, and a file that no longer lists it.

**Tests.** `a_voter_that_would_not_start_again_refuses_to_restart`, and `operator/restart_ends_a_voter_whose_files_have_a_mistake.py`.

**Cost.** A voter has a new reply. An older command cannot read it and fails, which is the right outcome. A voter that still runs 0.3 has no check.
