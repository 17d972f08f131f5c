# `accept-loss` did not name a stopped spare that had the missing log

Severity: lost data. Status: fixed.

A witness crashed and another stood in. After the survivor was destroyed, `accept-loss` advised going on from the retired replica, and never mentioned the first spare. Starting it would have lost nothing.

**Cause.** The command named silent nodes only when a cold start waited for them.

**Fix.** It names every member, retired node and holder of a place that gives no testimony, with what it is known to have, and after a replacement any silent process that may have kept a folder.

**Test.** `a_loss_names_the_silent_witness_and_its_log_is_kept` in `crates/clockwork/tests/command_line/losses.rs`. The fix costs nothing.
