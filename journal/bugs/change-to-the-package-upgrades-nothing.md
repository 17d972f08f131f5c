# A change to the package upgrades nothing, and every step succeeds

Severity: false report. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of the package and its host, on real processes.

**How it showed.** Release 0.4 ran from `/usr/local/bin`, and the package of 0.5 was installed. `restart` and `upgrade --check` exited with 0, though the cluster still ran the old release. The next reboot would have started the new one.

**Cause.** The old program comes first on the PATH, so it checks the cluster against itself. `restart` also has each process execute its old path.

**Proposed fix, untried.** Have `postinst` name a program that hides the package's, and give the step in the changelog.

**Tests.** `package/change_to_the_package_upgrades_nothing_and_every_step_succeeds.py` is expected to fail.
