# The journal

One file for each decision: the problem and how we knew, the options with their numbers, the choice, and our wrong guesses. Entries tell
what was true when they were written; [docs/](../docs/) says what is true now. For a first look, read [arbiter](arbiter.md),
[peak](peak.md) and [bugs](bugs.md). [main-job](main-job.md) says what "the peak" and "Kestrel" are. A grid of 2x4 is two replicas of four shards.

A figure with no commit beside it is from the code as it stood when the figure was written down, which `git blame` shows. Where both
sides of a trade-off were committed, the entry names the commit that has both and the one that removed the loser.

## The protocol

| | |
| --- | --- |
| [main-job](main-job.md) | What is measured, and what each word of it rules out. |
| [slot-schedule](slot-schedule.md) | One order without a leader or a vote, whatever the clocks do. |
| [arbiter](arbiter.md) | Why two replicas need a third process. |
| [recover](recover.md) | The operator's two dangerous steps, under the model and without a sleep. |
| [etcd](etcd.md) | Keeping the record where it outlives a machine. |
| [loss-handling](loss-handling.md) | What happens at the fourth lost packet. |
| [masking-losses](masking-losses.md) | Repair on request, against repeats ahead of need. |
| [when-to-apply](when-to-apply.md) | After the commit, against on arrival with undo. |
| [pauses](pauses.md) | Waiting out 40 ms, against evicting at once. |
| [slot-length](slot-length.md) | Short slots and turns, against long ones. |
| [news-at-once](news-at-once.md) | What need not wait for a slot boundary. |

## State

| | |
| --- | --- |
| [remembering-requests](remembering-requests.md) | 360 million IDs in bounded memory. |
| [keyed-hashes](keyed-hashes.md) | Why callers cannot choose IDs or accounts that collide. |
| [ids-from-the-future](ids-from-the-future.md) | How one fast clock filled a shard. |
| [ledger-time](ledger-time.md) | Why no one machine's clocks can move ledger time, and why an epoch that is learned of late does not begin in the past. |
| [holds](holds.md) | Holds and card controls, at no cost to the main job. |
| [log-format](log-format.md) | Telling a torn tail from corruption. |
| [checkpoint-snapshots](checkpoint-snapshots.md) | An exact snapshot with no stop and no second copy. |
| [coming-back](coming-back.md) | Copying a shard under load. |
| [catching-up](catching-up.md) | Replaying the log over a real network. |

## Gateways

| | |
| --- | --- |
| [gateway-link](gateway-link.md) | Batches, turns and standbys. |
| [gateway-datagrams](gateway-datagrams.md) | Datagrams beside the stream. |
| [rations](rations.md) | Fair refusals, and one slow shard. |
| [bursts](bursts.md) | A cost for each request, and a time limit on the work between two frames. |
| [slow-home](slow-home.md) | Leaving a node that is slow but not silent. |
| [two-of-three](two-of-three.md) | Losing two replicas at once. |
| [encryption](encryption.md) | TLS and sealed frames, and their cost. |
| [edge](edge.md) | HTTP and ISO 8583. |
| [python](python.md) | Wrapping the client. |

## Speed

| | |
| --- | --- |
| [baseline](baseline.md) | The first whole version. |
| [peak](peak.md) | The bottleneck as it moved, and every long run on one machine. |
| [node-threads](node-threads.md) | What the core thread may wait for. |
| [apply-speed](apply-speed.md) | How fast one shard applies. |
| [disk-tails](disk-tails.md) | Where the slow syncs come from. |
| [peak-faults](peak-faults.md) | Failover, a hot account and overload at the peak. |
| [separate-machines](separate-machines.md) | What broke only at scale. |
| [overloaded-links](overloaded-links.md) | Why a shard that was offered too much did less. |
| [peers](peers.md) | Raft, etcd and PostgreSQL on the same job. |

## Operating

| | |
| --- | --- |
| [monitoring](monitoring.md) | Metrics, alerts and the status page. |
| [doctor](doctor.md) | Examining a host. |
| [backup](backup.md) | One slot across shards, and restoring to other shards. |
| [feed](feed.md) | Where settlement's outcomes come from. |
| [feed-integrity](feed-integrity.md) | Where the feed ends, whose a position is, and corruption in its files. |
| [changing](changing.md) | Drains, moves and the number of replicas. |
| [import](import.md) | Resuming after IDs are forgotten. |
| [settings](settings.md) | Which settings an operator sees, what `dev` takes, and the production build. |
| [shipping](shipping.md) | The units, under a real systemd. |
| [runbook](runbook.md) | Every alert and procedure, followed by a newcomer. |
| [new-user](new-user.md) | The README and every guide, followed by another. |

## Evidence

| | |
| --- | --- |
| [bugs](bugs.md) | Every real bug, and how it was found. |
| [audit](audit.md) | The promises, checked by outsiders; reviews of changed fault tests. |
| [release-0.1](release-0.1.md) | Which commit it is, and what it passed. |
| [production-timing](production-timing.md) | Chaos scenarios that stay true through false evictions, and a timeout for every test. |
| [one-harness](one-harness.md) | One way for chaos runs, benchmarks and tests to start a real cluster. |
| [campaigns](campaigns.md) | The long runs of the simulator, chaos and the fuzzer. |
| [scripted-scenarios](scripted-scenarios.md) | Why past bugs are scripts and not seeds. |
| [simulator](simulator.md), [model-check](model-check.md), [chaos](chaos.md), [fuzzing](fuzzing.md) | How each of those was made able to fail. |
| [assertions](assertions.md) | Invariants and overflow checks in release builds, and their cost. |
| [checker](checker.md) | Judging a history with none of the ledger's code. |
| [load-tool](load-tool.md), [many-machines-load](many-machines-load.md), [benchmark-tool](benchmark-tool.md) | Load that does not flatter the cluster. |
