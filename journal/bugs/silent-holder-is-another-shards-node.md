# A shard is not shown as short if another shard's node has its older feed, and is down

Severity: false report. Status: open.

**How it shows.** A node is replaced, becomes a spare, and takes a place in another shard. It goes down and loses that place too, with the only copy of that shard's older feed. Then every member that had heard it restarts.
They do not call themselves short until it is back. `status` shows it as down, `wait` fails for that, and it erases nothing.

**Cause.** A member waits to hear each of its shard's own nodes and spares. It never hears a node that serves another shard, so it cannot tell such a node from one that is down.

**A fix** would have the configuration list each displaced replica until it has handed over its feed. That changes the arbiter's format and the model, and was not tried.

**Test.** The scenario `silent-holder-is-another-shards-node`, which is expected to fail.
