# Finalizing dropped the dismissals of an archive that the cluster file did not name

Severity: wrong money. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of stored data, on real processes.

**How it showed.** Under release 0.3 the archive was given by `--to` and `--archive`, and an advice was dismissed. After the migration, `upgrade --finalize` exited with 0 and no warning. The advice's repeat was then debited.

**Cause.** The command took a cluster file without `archive` for a cluster that had never had a choice, and lifted the fence.

**Fix.** It asks the ledger, which [counts such choices](finalizing-strands-open-holds.md). Without an archive it lifts the fence only if there is none. Otherwise it fails, the fence stays, and `--archive` names the place, as for the other commands.

**Tests.** `upgrading/finalizing_drops_dismissals_of_an_archive_given_by_option.py`.

**Cost.** Such a cluster's finalizing needs the option. The version is raised either way.
