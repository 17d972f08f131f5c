# `move` kept the old `machine`, so one host counted as two

Severity: lost data. Status: fixed.

A node was moved onto the spare's host, and kept the name of the machine that it had left. The spare then stood in beside it, and destroying that one host lost payments.

**Cause.** `move` changed only the addresses.

**Fix.** It takes `machine` and `zone` from the processes on the new host, or drops them, says what they now are, and has options for both. In any cluster file, processes on one host share a `machine`, and two names for one host are refused.

**Test.** `a_moved_node_leaves_its_machine_and_its_zone_behind` in `crates/clockwork/tests/command_line/changes.rs`, and `processes_on_one_host_are_on_one_machine_whatever_the_file_says` in `layouts.rs`.

**Cost.** The fix costs nothing.
