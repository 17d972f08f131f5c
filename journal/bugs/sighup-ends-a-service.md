# SIGHUP ended a node, and systemd did not start it again

Severity: stall. Status: fixed on 2027-01-08.

**How it showed.** An operator who sent SIGHUP after renewing a certificate ended the node, the spare or the router, with no line in its log. For systemd that is a clean end, so `Restart=on-failure` left it down.

**Cause.** Nothing handled the signal. The processes watch their files, so we had seen no need for a way to ask for a reload.

**Fix.** Every service blocks the signal, and one thread waits for it and logs it. A handler would have done too, but it interrupts whichever thread's call it meets. `dev` still stops if its terminal has been closed,
or closing a window would leave a cluster running for good.

**Test.** `every_service_says_that_it_got_the_signal_and_serves_on`.
