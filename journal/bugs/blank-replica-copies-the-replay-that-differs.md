# A blank replica copied the replay that differs

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the runbook.

**How it showed.** One replica was started with `--trust-replay-through`, and its peer on an empty folder. The peer then stopped with "the replay differs" at every start.

**Cause.** The trusted replica takes a checkpoint after the slot that differs, but offered its old one until that was published.

**Fix.** It offers none until it has replayed its log and published that checkpoint. A shard that is short of copies is excepted, as it may need the copier to finish one.

**Tests.** `a_blank_replica_copies_no_checkpoint_from_before_a_trusted_replay`, and `replays/blank_replica_copies_the_replay_that_differs.py`.

**Cost.** That copy begins one checkpoint later.
