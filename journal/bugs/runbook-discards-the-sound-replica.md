# After a replacement, the runbook discarded the sound replica

Severity: wrong money. Status: fixed.

Replicas disagreed, and the sound one was on a spare. `inspect` failed on the spare's `data_dir`, and the runbook took a folder that cannot be replayed for the wrong one.

**Cause.** A replica that has another's place lives in `members/sN-replica`, which no command and no guide named.

**Fix.** `inspect` finds the replica below a `data_dir`, and `status --json` gives `replica_dir`. The runbook names that folder and the spare's unit, and blames a folder only if it is damaged.

**Test.** `inspect_finds_a_replica_that_has_anothers_place` in `crates/clockwork/tests/command_line/losses.rs`. The fix costs nothing.
