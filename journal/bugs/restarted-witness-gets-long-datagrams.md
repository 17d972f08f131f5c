# A witness that restarts is sent long datagrams again

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the cure for a wrong MTU](restart-cannot-cure-a-wrong-mtu.md).

**How it showed.** Only the spare had the lower `mtu`, and `wait` passed. A replica was killed, and the spare then restarted as its witness. After about one such restart in four, no payment was approved until the replica was back.

**Cause.** By reading, a replica forgets the shorter length when the spare restarts, and the spare can be named again before it has sent a probe.

**Fix.** A replica keeps the length of each spare's last probe [across that spare's restarts](../decisions/ranking-paths.md), and sends it nothing longer.

**Tests.** `network/restarted_witness_is_sent_long_datagrams_again.py`. CI skips it, as it is a race.
