# Raising `disk_budget` kept a node from starting

Severity: crash. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test that followed the operator's manual.

**How it showed.** The runbook and two alarms say to raise `disk_budget`. The node then ended at every start, with a list of settings in which that key was not.

**Cause.** `init` wrote no `log_bytes`, so the budget set the log, and the log set the fixed `checkpoint_every`.

**Fix.** `init` always writes `log_bytes`. All of a raise then goes to checkpoints and backlogs, which is what the alarms want. A mismatch of fixed settings now says
which keys to set, and to what.

**Rejected.** Deriving the log in another way would change the settings of existing files, whose folders would then not open. Taking the fixed settings from the folder
fails for a blank node while the voters are away, and two thirds of a raise would still go to the log.

**Tests.** `raising_the_disk_budget_of_a_new_cluster_changes_no_fixed_setting`, and `manual/raised_disk_budget_keeps_a_node_from_starting.py`.

**Cost.** A file that an earlier `init` wrote opens unchanged, but needs `log_bytes` before its budget is raised. The changelog has that step, and both `restart` and the
node give the line to add.
