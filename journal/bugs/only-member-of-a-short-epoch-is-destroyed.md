# A shard waits although its retired replicas have every answer

Severity: stall. Status: open.

**How it shows.** The simulator's seed 902734 at 4d04477 wiped the only member of an epoch that answers nothing. The retired replicas had every answer, but the shard waited for an operator to accept a loss.

**Cause.** A cold start needs a member's disk that reaches the last cut, even where the entries before that cut were never answered.

**A fix** would let a cold start go back to the last entry that can have been answered. It was not tried.

**Test.** The scenario `only-member-of-a-short-epoch-is-destroyed`, which is expected to fail.
