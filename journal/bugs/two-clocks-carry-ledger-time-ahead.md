# Two wrong clocks carried ledger time ahead, although a third contradicted them

Severity: wrong money. Status: fixed.

**How it showed.** Both replicas' clocks jumped eight days, and the arbiter's stayed right. Holds expired, and with the clocks set right the shard would have waited eight days.

**Cause.** Rule 5 went by the majority alone.

**Fix.** A leap of over 10 s takes every clock that is heard, unless that clock is behind the ledger ([Rule 5](../../docs/internals/protocol.md#time)). The shard refuses meanwhile, and `status` and the log
name the clock.

**What failed.** Measuring a leap from the last commit is wrong both ways. Steps of a few seconds each leave the right clock behind the last commit, and so take away its say. And an idle shard's
first request would be a leap, which one slow clock could forbid. So leaps are measured from a *steady time*, which runs on by itself and follows a commit only as far as every clock agrees.

**Test.** The scenarios `rule-5-*`, each with the part of the rule that it needs planted out. `clock-set-back-behind-closed-slots` now steps the arbiter's clock too, as two no longer reach its bug.

**Cost.** After an outage of over 10 s, one clock that is over 10 s behind, but not behind the last entry, stops the shard until it is set right. After such an outage with the arbiter down, service
resumes 3 s later. A heartbeat has two more bytes.

**What no rule can tell.** If every clock that is heard jumps, that is just what an outage looks like. If most drift ahead with no step, that is just what one slow clock looks like. A shard with no entry has
no time to compare with.
