# `wait` outlasted its `--seconds` while the nodes read their feed

Severity: operating. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of replacements.

**How it showed.** `wait --seconds 40` still ran after 120 s.

**Cause.** The time was checked only between looks, and one look has each replica read its whole feed.

**Fix.** That look is given up after `--seconds`, or after 10 s if that is more. Without the option it may still finish, since a long feed takes more than the default.
At first the message named `--seconds` even if it had waited those 10 s. An independent test noticed that, and it now gives the time that has passed. The 10 s stay, or `--seconds 0` could never succeed.

**Tests.** `a_wait_gives_up_while_the_nodes_read_a_long_feed`, and `operating/wait_outlasts_its_seconds_while_it_reads_the_feed.py`.

**Cost.** A script whose `--seconds` is shorter than that reading now fails, and must give more.
