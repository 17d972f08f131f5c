# `rebuild-configuration` named an option that was not enough

Severity: false report. Status: fixed.

A spare had replaced `r1s0`. Everything restarted, and the spare's disk was gone. The command asked for `--risk-lost-answers-without spare0`, and with that option for `--risk-lost-answers-without r1s0`.
It gave no reason, and said that `r1s0` must stay stopped, although that ran with its disk as it was. The runbook then had its folder moved aside, with the logs that it keeps as a witness of other shards.

**Cause.** Without the word of a member, every process that could have been recruited must be heard too. The command looked at those only once that member was excused. A replaced node has erased its
replica's folder, so after a restart it cannot vouch.

**Fix.** The first refusal names them all, and says of each why it cannot vouch. The command accepts and refuses just what it did before. The runbook says to leave such a node running.

**Test.** `the_option_that_a_refused_rebuild_names_is_enough_after_a_replacement` in `crates/clockwork/tests/command_line/spares.rs`.

**Cost.** The refusal may name a process that need not be started if the missing member is.
