# `status` reported a lost quorum on a busy machine

Severity: false report. Status: fixed. Date: 2027-01-10.

**Who found it.** A run of the command line's tests at a load average of over 100.

**How it showed.** `status` listed all three voters as serving, said that they had no quorum, and exited with 1.

**Cause.** Probably its only read of the records ran out of time, as its 500 ms include dialling the voters. It was seen once, and not reproduced.

**Fix.** If that read fails although most voters say that they serve, `status` reads again. Voters that are down cost no more time.

**Test.** None stages it. `operating::status_fails_exactly_while…` is the test that met it.
