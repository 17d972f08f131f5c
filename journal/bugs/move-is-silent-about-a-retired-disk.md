# `move` took a retired replica's disk away without a word

Severity: lost data. Status: fixed.

A replica that was catching up, or had been drained, was moved at once, and nothing told the operator to keep its disk. That disk was the second copy of the state, so one failure could then lose the shard.

**Cause.** `move` looked only at the members.

**Fix.** It refuses a retired replica that runs, unless it is given `--drain-first`. It says to keep any disk that a shard still counts on, a witness's too. For a like reason, `recover give-up` refuses
a node that is still reading its disk, which no test shows.

**Test.** `a_move_of_a_retired_replica_does_not_lose_its_disk_in_silence`.

**Cost.** Such a move waits for the replica to catch up.
