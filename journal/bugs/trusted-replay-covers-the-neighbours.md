# Trusting one node's replay switched off its neighbours' check

Severity: wrong answer. Status: fixed. Date: 2027-01-10.

**Who found it.** A review of the design, by reading. An independent test then staged it on real processes.

**How it showed.** Faulty memory had changed a balance in each of two shards. The shared process stopped and named one of them. With `--trust-replay-through` for that slot, as the runbook says,
the other node passed its own differing slot and joined. The next payment from that account stopped its whole shard as `diverged`.

**Cause.** The option went into the tuning of the whole process, and all shards share one numbering of slots. It was older than shared processes.

**Fix.** A slot is trusted for one node. A process with several nodes refuses a bare slot, and takes `NODE=SLOT` once for each. No other option of `node` belongs to a single node.

**Tests.** `replays/trusting_one_replay_switches_off_its_neighbours_check.py`. The first script of that name gave the bare slot and waited for the node to stop or join, so it lost its stage to the refusal.

**Cost.** An operator of a shared process must add the node's name. The refusal shows how.
