# A restart ran the old release again when a link had been changed

Severity: false report. Status: fixed on 2027-01-08, in release 0.3.

In [a rehearsal](../runs/billion-accounts.md) we installed a release by pointing a symbolic link at it. `clockwork restart` then took all 16 processes in turn, and each came back with the old release. Finalizing was refused, as it should be.

A process asked the kernel for its own file, which gives the path with every link resolved. It now executes the path by which it was started.
The test is `a_restart_takes_up_a_release_that_was_installed_by_changing_a_link`.
