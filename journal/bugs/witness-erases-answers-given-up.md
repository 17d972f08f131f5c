# A woken witness erased the answers that were given up

Severity: lost data. Status: fixed.

After `accept-loss`, a witness that came back found that its log was not the shard's, and cleared its folder. That log was the last record of the lost answers, which the operator had been told to keep.

**Cause.** A replica stops in that case, but a witness has other shards to serve, so it started afresh. If it did not know its last entries to be committed, it simply trimmed them.

**Fix.** The configuration marks an epoch that ended in a loss. A witness with any entry past such a cut first renames its log to `log.given-up-SLOT`, beside a copy of the manifest. `clockwork inspect` reads that file.
A replica that was given up trimmed such last entries too. It now stops, as it does for any other answer that was given up.

**Test.** `a_loss_names_the_silent_witness_and_its_log_is_kept` and `a_replica_that_was_given_up_keeps_even_its_last_answer` in `crates/clockwork/tests/command_line/losses.rs`.

**Cost.** The file takes `witness_bytes` of the spare's disk until the operator removes it.
