# `--deadline-ms` did not cover connecting

Severity: stall. Status: fixed.

**How it showed.** With a deadline of 100 ms, `authorize` waited 6 s for paused nodes, and then paid.

**Cause.** Connecting had ten seconds of its own, and the deadline began after it.

**Fix.** Connecting and all of a command's requests share the deadline. A request that was not sent by then is `unavailable`.

**Test.** `command_line/requests.rs`.

**Cost.** By default a command now gives up on a cluster that is down after 2 s, and not after 10.
