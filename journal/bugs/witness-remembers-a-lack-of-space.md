# A witness called its log full just after its base had moved

Severity: stall. Status: fixed.

**How it showed.** In a simulated run (seed 541 at 9ced97c) a witness raised the alarm with its log 45% full. That verdict stands until the base moves again.

**Cause.** It went by the last entry or write that had found no space, although the base had moved since.

**Fix.** A move of the base clears that.

**Test.** `a_log_whose_base_has_moved_is_no_longer_out_of_space` in `protocol/src/ordering/witness.rs`. Scripted scenarios did not reach it.

**Cost.** None.
