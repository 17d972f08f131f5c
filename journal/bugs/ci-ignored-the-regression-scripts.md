# CI ignored the regression scripts

Severity: tests. Status: fixed. Date: 2027-01-09.

**Who found it.** A review of the tests.

**How it showed.** CI ran only the scripts of open bugs, and ignored their verdicts. So a bug could return, or a script lose its stage, and CI still passed.

**Cause.** Some scripts depend on speed, and nothing told those from the others.

**Fix.** CI rests on every script that `not_in_ci.txt` does not list with a reason. A script that cannot set its stage fails, and so does an open bug's script that holds. A machine that lacks what a script needs skips it, and says so.

We expected a busy machine to sort the scripts for us. It did not: all 412 did as expected on 23 cores with a load average of up to 130. So the list comes from reading each script's limits and reasons to give up.

**Tests.** CI's 366 scripts ran again with only the fetched programs, and the machine's own copies hidden. Two had assumed too much of a machine. `alert_ends_or_never_fires_for_an_open_exception.py` relied on Prometheus's default paths, and Debian's build has others.
`voter_with_a_false_clock_erases_other_voters_receipts.py` hid its own interpreter if `target` lay in `/dev/shm`.

**Cost.** CI runs about 4,500 s of scripts, 16 at a time on 32 cores, and builds one more old release. To win some time back, the simulator's tests now run while the binary and the old releases are built. No cluster runs beside either.
