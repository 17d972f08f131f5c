# Two drains at once took both routers

Severity: stall. Status: fixed.

Each command saw that the other router served, and both exited with 0.

**Cause.** The check and the order were two steps, with no lock.

**Fix.** A command first notes on its routers that they are leaving, and then looks at the others. Two that meet step back, and try again after a random time.

**Test.** `of_two_drains_at_once_one_leaves_its_router` in `crates/clockwork/tests/command_line/procedures.rs`.

**Cost.** A command that is killed halfway can hold up the drain of the last other router for 20 s. A signal still drains any router, as a supervisor expects.
