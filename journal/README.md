# The journal

One file for each decision: the problem and how we knew, the options with their numbers, the choice, and our wrong guesses. Entries tell
what was true when they were written; [docs/](../docs/) says what is true now. For a first look, read [independent-shards](decisions/independent-shards.md), [arbiter](decisions/arbiter.md),
[peak](runs/peak.md) and [the root causes of our bugs](causes/README.md). [main-job](decisions/main-job.md) says what "the peak" and "Kestrel" are. A grid of 2x4 is two replicas of four shards.
Older entries use [older words and paths](#old-words-and-paths).

A figure with no commit beside it is from the code as it stood when the figure was written down, which `git blame` shows. Where both
sides of a trade-off were committed, the entry names the commit that has both and the one that removed the loser.

## The protocol

| | |
| --- | --- |
| [main-job](decisions/main-job.md) | What is measured, and what each word of it rules out. |
| [prior-work](decisions/prior-work.md) | Watchmaker and its relatives, and what we took from each. |
| [slot-schedule](decisions/slot-schedule.md) | One order without a leader or a vote, whatever the clocks do. |
| [independent-shards](decisions/independent-shards.md) | The second design: why no shard waits for another, what that costs, and its two trade-offs. |
| [arbiter](decisions/arbiter.md) | Why two replicas need a third process. |
| [voters](decisions/voters.md) | An arbiter that forgets: what failed, the quorum rule that replaced it, and its cost in availability. [Every run](data/voters.md). |
| [leases](decisions/leases.md) | The shards on a replicated arbiter: who needs a lease, the model and the campaign. |
| [process-identity](decisions/process-identity.md) | Why the processes were not renumbered for splits. |
| [recover](decisions/recover.md) | The operator's two dangerous steps, under the model and without a sleep. |
| [witnesses](decisions/witnesses.md) | Why a false eviction costs no copy, and where the design's rules had to change. |
| [failover](decisions/failover.md) | Power cuts, destroyed machines, the slowest request, replacement, and waiting for a slow replica against standing in. |
| [running-spares](decisions/running-spares.md) | Finding a shard once a name no longer says what a process is. |
| [etcd](decisions/etcd.md) | Keeping the configuration where it outlives a machine. The voters have replaced it. |
| [loss-handling](decisions/loss-handling.md) | What happens at the fourth lost packet. |
| [masking-losses](decisions/masking-losses.md) | Retransmission on request, against repeats ahead of need. |
| [when-to-apply](decisions/when-to-apply.md) | After the commit, against on arrival with undo. |
| [pledges](decisions/pledges.md) | An answer after one sync: each member syncs the digest of the results with the entry. |
| [pauses](decisions/pauses.md) | Waiting out 40 ms, against evicting at once. The next entry has replaced it. |
| [fast-failover](decisions/fast-failover.md) | A count of missed frames that follows the jitter. [Every run](data/fast-failover.md). |
| [sites](decisions/sites.md), [sick-sites](decisions/sick-sites.md) | Surviving the loss of a site, and leaving one that is sick. |
| [remaining-stalls](decisions/remaining-stalls.md) | Which of the known stalls can be fixed. |
| [rolling-upgrades](decisions/rolling-upgrades.md) | One version for a cluster, and finalizing it safely. |
| [slot-length](decisions/slot-length.md) | Short slots and send windows, against long ones. |
| [news-at-once](decisions/news-at-once.md) | What need not wait for a slot boundary. |
| [cheap-epochs](decisions/cheap-epochs.md) | Where does a change of epoch spend its time under load, and what can be removed? |
| [live-splits](decisions/live-splits.md) | How does a shard give half of its accounts to new machines without stopping? |
| [stalls-without-room](decisions/stalls-without-room.md) | What should become of the two stalls that need a disk without room? |
| [tree-of-pacers](decisions/tree-of-pacers.md) | Whom should a node ask for the time in a large cluster? |

## State

| | |
| --- | --- |
| [remembering-requests](decisions/remembering-requests.md) | 360 million IDs in bounded memory. |
| [id-table](decisions/id-table.md) | An ID in 30 bytes. It replaces the index of the entry above. |
| [each-request-once](decisions/each-request-once.md) | Pages of IDs that rest on the log. |
| [accounts-by-bucket](decisions/accounts-by-bucket.md) | Rows inside their hash table, and one applying thread against several. |
| [keyed-hashes](decisions/keyed-hashes.md) | Why callers cannot choose IDs or accounts that collide. |
| [ids-from-the-future](decisions/ids-from-the-future.md) | How one fast clock filled a shard. |
| [ledger-time](decisions/ledger-time.md) | Why no one machine's clocks can move ledger time, and why an epoch that is learned of late does not begin in the past. |
| [one-time-for-all-shards](decisions/one-time-for-all-shards.md) | Keeping slot clocks within the skew bound across shards. |
| [holds](decisions/holds.md) | Holds and card controls, at no cost to the main job. |
| [postings](decisions/postings.md) | Money that cannot be declined, references and cards, at no cost to the main job. |
| [purchases](decisions/purchases.md) | One ID and one record for each purchase, what the guessing cost, and the model. |
| [late-requests](decisions/late-requests.md) | Giving money back exactly once, after its ID has been forgotten. |
| [log-format](decisions/log-format.md) | Telling a torn tail from corruption. |
| [checkpoint-snapshots](decisions/checkpoint-snapshots.md) | An exact snapshot with no stop and no second copy. |
| [runs-of-authorizations](decisions/runs-of-authorizations.md) | Why is the ledger twice as slow in a cluster? Fewer instructions, against a second thread and a ledger in parts. |
| [self-check](decisions/self-check.md) | How does a replica know that its own memory is faulty? |
| [coming-back](decisions/coming-back.md) | Copying a shard under load. |
| [pacing-copies](decisions/pacing-copies.md) | A copy that goes as fast as commits allow. |
| [catching-up](decisions/catching-up.md) | Replaying the log over a real network. |
| [readers-through-splits](decisions/readers-through-splits.md) | How do the feed, the archive and backups learn of a child before they pass its cut? |
| [splitting-a-ledger](decisions/splitting-a-ledger.md) | How does a ledger lose half of its accounts while it serves, and how do routers follow? |

## Gateways

| | |
| --- | --- |
| [gateway-link](decisions/gateway-link.md) | Batches, send windows and standbys. |
| [gateway-datagrams](decisions/gateway-datagrams.md) | Datagrams beside the stream. |
| [rations](decisions/rations.md) | Fair refusals, and one slow shard. |
| [surges](decisions/surges.md) | Sharing an overload from its start. |
| [bursts](decisions/bursts.md) | A cost for each request, and a time limit on the work between two frames. |
| [slow-home](decisions/slow-home.md) | Leaving a node that is slow but not silent. |
| [two-of-three](decisions/two-of-three.md) | Losing two replicas at once. |
| [encryption](decisions/encryption.md) | TLS and encrypted frames, and their cost. |
| [edge](decisions/edge.md) | HTTP and ISO 8583. |
| [card-networks](decisions/card-networks.md) | Holds, advices and partial reversals over ISO 8583, from an edge that keeps nothing. Life-cycle IDs have replaced its matching. |
| [limits-of-a-stolen-key](decisions/limits-of-a-stolen-key.md) | Which of the things that a stolen key can do break a promise. |
| [card-key](decisions/card-key.md) | Keeping card numbers out of the ledger, and changing the key. |
| [python](decisions/python.md) | Wrapping the client. |
| [java](decisions/java.md) | The same for the JVM, and what a call costs there. |

## Speed

| | |
| --- | --- |
| [baseline](runs/baseline.md) | The first whole version. |
| [peak](runs/peak.md) | The bottleneck as it moved, and every long run on one machine. |
| [node-threads](decisions/node-threads.md) | What the core thread may wait for. |
| [speed](decisions/speed.md) | The second design on one machine: what made it faster, datagrams against TLS, and what is left. [Every run](data/speed.md). |
| [apply-speed](decisions/apply-speed.md) | How fast one shard applies. |
| [disk-tails](decisions/disk-tails.md) | Where the slow syncs come from. |
| [peak-faults](runs/peak-faults.md) | Failover, a hot account and overload at the peak. |
| [separate-machines](runs/separate-machines.md) | What broke only at scale. |
| [second-design-machines](data/second-design-machines.md) | Every run of the second design on separate machines, beside 0.1. |
| [second-design-one-machine](data/second-design-one-machine.md) | Every run of the second design on one machine, beside 0.1, and four changes that were not kept. |
| [alternating-machines](data/alternating-machines.md) | Three alternating runs against 0.1 on separate machines, tries at doing better, and storms. |
| [congestion](decisions/congestion.md) | Why bulk loads evicted live replicas, and a window that follows delay. |
| [overloaded-links](decisions/overloaded-links.md) | Why a shard that was offered too much did less. |
| [floor](decisions/floor.md) | Telling the host's noise from ours, and a load tool for 8 million a second. |
| [parcels](decisions/parcels.md) | From the socket to the log, without handling requests one by one. |
| [io-threads](decisions/io-threads.md), [send-windows](decisions/send-windows.md) | Which threads serve gateways, the kernel's cost, and AF_XDP. |
| [whole-cluster-speed](decisions/whole-cluster-speed.md) | Why those gains hardly show in a whole cluster, and what to try next. |
| [long-syncs](decisions/long-syncs.md) | What makes a sync long, and a second one in flight. |
| [overload-evictions](decisions/overload-evictions.md) | Telling an overloaded shard from a slow peer. |
| [edge-speed](decisions/edge-speed.md), [fast-import](decisions/fast-import.md) | The other interfaces. |
| [peers](runs/peers.md) | Raft, etcd and PostgreSQL on the same job. |
| [core-thread](decisions/core-thread.md) | What should the core thread do itself, and where does the peak's time go? |
| [lending-again](decisions/lending-again.md) | Why does a ledger that is behind stand idle? |
| [checkpoint-pace](decisions/checkpoint-pace.md) | What does a checkpoint do to the slowest requests, and what else saves cores? |
| [kernel-time](decisions/kernel-time.md) | Why a gateway's message costs the kernel twice what a probe's does, and what could be saved. |
| [quick-crew](decisions/quick-crew.md) | Should the crew of I/O threads grow slowly? |
| [datagram-budget](decisions/datagram-budget.md) | How do routers and spares keep from drowning a small machine? |
| [gentle-splits](decisions/gentle-splits.md) | Why did a split hurt payments? |
| [grown-load](decisions/grown-load.md) | Why did opening accounts evict healthy replicas, and why does it take 30 s? |
| [steady-peak](decisions/steady-peak.md) | Why did the peak not hold for ten minutes? |

## Operating

| | |
| --- | --- |
| [monitoring](decisions/monitoring.md) | Metrics, alerts and the status page. |
| [doctor](decisions/doctor.md) | Examining a host. |
| [backup](decisions/backup.md) | One slot across shards, and restoring to other shards. |
| [feed](decisions/feed.md) | Where settlement's outcomes come from. |
| [feed-across-shards](decisions/feed-across-shards.md) | How the feed and backups learn how far an independent shard has got. |
| [archive](decisions/archive.md) | Parquet files that can also answer a lookup, and a late reversal. |
| [archive-index](decisions/archive-index.md) | A lookup by ID when half of all changes come late. |
| [archiver-beside-the-peak](decisions/archiver-beside-the-peak.md) | Why an archiver on the same machine delays payments, and what did not help. |
| [several-archivers](decisions/several-archivers.md) | Progress for each shard, and archivers that take over from each other. |
| [buckets](decisions/buckets.md) | What a writer may assume of a bucket or a shared folder. |
| [feed-for-an-outage](decisions/feed-for-an-outage.md) | How long the archive may be away, and why `init` makes the operator choose. |
| [running-voters](decisions/running-voters.md) | Placing, beginning and changing the voters. |
| [migration](decisions/migration.md) | Bringing a stopped cluster of the previous release over, with a frozen reader. |
| [feed-integrity](decisions/feed-integrity.md) | Where the feed ends, whose a position is, and corruption in its files. |
| [changing](decisions/changing.md) | Drains, moves and the number of replicas. |
| [import](decisions/import.md) | Resuming after IDs are forgotten. |
| [clearing](decisions/clearing.md) | Posting a file exactly once, with its progress kept in the ledger. The next entry has replaced it. |
| [clearing-by-events](decisions/clearing-by-events.md) | A `clear` that keeps no state, and exceptions. |
| [rows-without-a-step](decisions/rows-without-a-step.md) | Which row is which, and who may post one that is in doubt. |
| [settings](decisions/settings.md) | Which settings an operator sees, what `dev` takes, and the production build. |
| [shipping](decisions/shipping.md) | The units, under a real systemd. |
| [runbook](runs/runbook.md) | Every alert and procedure, followed by a newcomer. |
| [scaling](runs/scaling.md) | What broke at each size, up to 256 shards. |
| [new-user](runs/new-user.md) | The README and every guide, followed by another. |
| [ordering-a-split](decisions/ordering-a-split.md) | Ordering a split |

## Evidence

| | |
| --- | --- |
| [bugs](bugs/early-bugs.md) | Every real bug up to e3b3163, and how it was found. |
| [bugs/](bugs/README.md) | The bugs since then, one file for each, by severity. |
| [cost-of-the-fixes](runs/cost-of-the-fixes.md) | The main job before and after those were fixed. |
| [audit](runs/audit.md) | The promises, checked by outsiders; reviews of changed fault tests. |
| [changelog-of-0.5](changelog-of-0.5.md) | What release 0.5 changed. |
| [changelog-through-0.4](changelog-through-0.4.md) | What each earlier release changed. |
| [promises-of-0.1](promises-of-0.1.md) | The first list of promises, P1 to P99, and what changed in them up to release 0.4. |
| [promises-of-0.3](promises-of-0.3.md) | What release 0.3 promises, under the numbers that older regression scripts cite. |
| [promises-of-0.5](promises-of-0.5.md) | What release 0.5 promises, under the same numbers and some new ones. |
| [cost-of-the-fixes-since-0.3](runs/cost-of-the-fixes-since-0.3.md) | The peak before and after those fixes. |
| [cost-of-the-fixes-since-0.5](runs/cost-of-the-fixes-since-0.5.md) | The peak before and after the fixes since release 0.5. |
| [check-of-release-0.5](runs/check-of-release-0.5.md) | Three independent tests of release 0.5, and their leads. |
| [check-of-the-fixes-since-0.5](runs/check-of-the-fixes-since-0.5.md) | Four independent tests of the fixes since then, and the tests that are weaker. |
| [review-of-changed-tests](runs/review-of-changed-tests.md) | Whether the tests that changed since release 0.3 are as strict as before. |
| [check-of-tests-memory-names-and-sites](runs/check-of-tests-memory-names-and-sites.md) | Whether a check became weaker in 0.5, and an independent test of faulty memory, host names and lost sites. |
| [check-of-clearing](runs/check-of-clearing.md) | An independent test of clearing and its files in 0.5. |
| [promise-checks](runs/promise-checks.md) | Each run against the list of promises, and a verdict for every one. |
| [release-0.1](runs/release-0.1.md) | Which commit it is, and what it passed. |
| [production-timing](decisions/production-timing.md) | Chaos scenarios that stay true through false evictions, and a timeout for every test. |
| [one-harness](decisions/one-harness.md) | One way for chaos runs, benchmarks and tests to start a real cluster. |
| [campaigns](runs/campaigns.md) | The long runs of the simulator, chaos and the fuzzer. |
| [scripted-scenarios](decisions/scripted-scenarios.md) | Why past bugs are scripts and not seeds. |
| [deterministic-router](decisions/deterministic-router.md) | How the real request path came under the simulator, and what that cost. |
| [simulator](decisions/simulator.md), [model-check](decisions/model-check.md), [chaos](decisions/chaos.md), [fuzzing](decisions/fuzzing.md) | How each of those was made able to fail. |
| [assertions](decisions/assertions.md) | Invariants and overflow checks in release builds, and their cost. |
| [checker](decisions/checker.md) | Checking a history with none of the ledger's code. |
| [load-tool](decisions/load-tool.md), [many-machines-load](decisions/many-machines-load.md), [benchmark-tool](decisions/benchmark-tool.md) | Load that does not flatter the cluster. |
| [billion-accounts](runs/billion-accounts.md) | Can three sites carry a billion accounts through an upgrade, a doubling and the loss of a site? |
| [thousand-machines](runs/thousand-machines.md) | Does Clockwork work on 1,000 small machines? |
| [thousand-processes](runs/thousand-processes.md) | A thousand processes on one machine |
| [remaining-stalls-of-0.3](runs/remaining-stalls-of-0.3.md) | What became of the smaller stalls of release 0.3? |
| [first-design](runs/first-design.md) | Performance of the first design |
| [first-design-machines](runs/first-design-machines.md) | The first design on separate machines |
| [peak-of-release-0.3](runs/peak-of-release-0.3.md) | What does release 0.3 do at the peak? |
| [rejoin-under-load](runs/rejoin-under-load.md) | A blank replica set rejoins while the load goes on |

## Release 0.5

| | |
| --- | --- |
| [doubtful-files](decisions/doubtful-files.md) | Files whose rows are well formed, and yet in doubt |
| [one-previous-release](decisions/one-previous-release.md) | Serving beside one release, and opening all |
| [one-reference-is-posted-once](decisions/one-reference-is-posted-once.md) | One reference is posted once |
| [transfers-after-a-loss](decisions/transfers-after-a-loss.md) | What a transfer's retry does after an accepted loss |
| [a-moved-row-still-counts](decisions/a-moved-row-still-counts.md) | A row that a person moves still counts in its own purchase |
| [floor-by-evidence](decisions/floor-by-evidence.md) | When a shard may refuse old purchases for fear of a lost choice |
| [pause-points](decisions/pause-points.md) | Pause points in the test build |
| [quick-ci](decisions/quick-ci.md) | A quicker gate that drops no check |
| [calendar](decisions/calendar.md) | What must the ledger and the archive do when ledger time is not the wall clocks'? |
| [gaps-of-each-shard](decisions/gaps-of-each-shard.md) | Whose gap dates a record, and what does a restore do to it? |
| [continuous-backup](decisions/continuous-backup.md) | How does a backup keep up with the cluster, and restore any moment? |
| [backup-checks](decisions/backup-checks.md) | When may the follower remove a file, and what may it report? |
| [packages](decisions/packages.md) | What does a user install? |
| [simulator-without-luck](decisions/simulator-without-luck.md) | The simulator's tests without luck |
| [tests-without-luck](decisions/tests-without-luck.md) | Tests on real processes without luck |
| [slots-and-the-calendar](decisions/slots-and-the-calendar.md) | How can a shard be safe against wrong wall clocks without stopping for them? |
| [slot-mark](decisions/slot-mark.md) | How does a cold start know how far the other shards' slots have come? |
| [eras](decisions/eras.md) | What one rule keeps the order across shards through any pause? |
| [replacing-before-the-witness-fills](decisions/replacing-before-the-witness-fills.md) | When is a replica replaced, if its witness would fill first? |
| [one-process-for-a-machine](decisions/one-process-for-a-machine.md) | Should a machine's shards run in one process? |
| [transfers](decisions/transfers.md) | How does money move between two shards that never wait for each other? |
| [transfer-speed](decisions/transfer-speed.md) | What limits transfers between two shards? |
| [reconcile](decisions/reconcile.md) | How does an auditor see that the books balance, and an operator which transfers a loss has cut in half? |
| [history](decisions/history.md) | How does a cardholder see the payment just made, and support find one by its ID? |
| [witness-pace](decisions/witness-pace.md) | How can one spare be the witness of many shards after a site is lost? |
| [load-while-copying](decisions/load-while-copying.md) | How can a blank replica come back sooner? |
| [where-a-fault-costs-time](runs/where-a-fault-costs-time.md) | Where does the death of a replica or a router cost its time? |
| [questions-by-datagram](decisions/questions-by-datagram.md) | How should a gateway ask a silent router whether it is alive? |
| [joiners-ledger](decisions/joiners-ledger.md) | What limits a large rejoin, once the joiner has a disk of its own? |
| [rejoin-and-overload-traced](runs/rejoin-and-overload-traced.md) | Why is a large rejoin slow, and what follows an overload? |
| [peak-of-release-0-5](runs/peak-of-release-0-5.md) | Does release 0.5 hold the peak for ten minutes? |
| [interfaces-and-peers-0-5](runs/interfaces-and-peers-0-5.md) | How fast are the interfaces of release 0.5, and how do the peers compare? |
| [where-the-time-goes-on-one-machine](runs/where-the-time-goes-on-one-machine.md) | Where does the time go at full size, on one machine? |
| [where-the-time-goes](runs/where-the-time-goes.md) | Where does the time go at full size, on separate machines? |
| [billion-accounts-again](runs/billion-accounts-again.md) | Does a billion-account cluster now get through an upgrade, a doubling and the loss of a site? |
| [ranking-paths](decisions/ranking-paths.md) | How should a node choose a witness or a source when some paths are bad? |
| [check-of-time](runs/check-of-time.md) | An independent test of slots and the calendar |
| [peak-after-the-rules-of-0.5](runs/peak-after-the-rules-of-0.5.md) | What did the new rules of time and money cost at the peak? |
| [peak-with-the-faster-path](runs/peak-with-the-faster-path.md) | What do pledges, shared processes, runs and the cheap steps gain together? |
| [check-of-the-continuous-backup](runs/check-of-the-continuous-backup.md) | An independent test of the continuous backup and of the migration |
| [check-of-joined-files-and-restores](runs/check-of-joined-files-and-restores.md) | An independent test of joined files, of restores in any order, and of the archive's columns |
| [check-of-transfers](runs/check-of-transfers.md) | An independent test of transfers, restores and saved files |
| [check-of-pledges](runs/check-of-pledges.md) | An independent test of pledges, and of the fault tests that changed beside them |
| [check-after-the-last-fixes](runs/check-after-the-last-fixes.md) | The check after the last fixes |
| [check-of-the-faster-path](runs/check-of-the-faster-path.md) | An independent audit of shared processes, runs and pledges under faults |
| [check-of-cold-starts-routers-and-java](runs/check-of-cold-starts-routers-and-java.md) | An independent test of cold starts, routers, failing feeds, transfers and the Java client |
| [check-of-history](runs/check-of-history.md) | An independent test of lists, names and searches by ID, and a second reading of cuts to the manual and of changed tests |
| [check-of-the-mark-and-standbys](runs/check-of-the-mark-and-standbys.md) | An independent test of the voters' mark, of many spares and of a starved replica |
| [check-before-release-0.5](runs/check-before-release-0.5.md) | The last independent check before release 0.5 |
| [campaigns-before-release-0.5](runs/campaigns-before-release-0.5.md) | Fresh seeds, the models and the skipped scripts before release 0.5 |
| [review-of-the-scenarios-after-version-16](runs/review-of-the-scenarios-after-version-16.md) | Which planted bugs have a scenario again since version 16 was retired |

## Old words and paths

Entries keep the words and paths of their day. Those of the first design (release 0.1) also assume one epoch for the whole cluster, and every node on every
request's path. [ARCHITECTURE.md](../ARCHITECTURE.md#glossary) defines today's words.

| An old entry says | Today |
| --- | --- |
| copy; sibling; replica | replica; peer; replica set |
| lane | sequencer |
| door; keeper; seat; lobby | router, or a listener at the edge; I/O thread; connection; handshake queue |
| room; ration; turn; gathering | in-flight limit; quota; send window, or an iteration of a loop; response batching |
| shortcut; courier; pilot; parcel (of a datagram) | datagram transport; reliable channel; path monitor; payload |
| head; news; repair (of a datagram) | heartbeat; urgent message; retransmission |
| a copy holds an entry; a sealed datagram | the entry is durable; an encrypted datagram |
| apply ahead, or on arrival; withheld | speculative execution; pending results |
| the record; watch; succession; liaison | configuration; failure detector; reconfiguration; arbiter client |
| unfit; deaf; bare; believable | unhealthy; partitioned one way; empty; trusted |
| remembered requests; memo | idempotency table; stored response |
| rot; mend; lender; loan | corruption; repair; backup source; backup read |
| story; blow; dice; judge | scenario; fault; random source; checker |
| wait (as a measure); patience; stranger | latency; timeout; unauthenticated caller |

| Old crate or folder | Today |
| --- | --- |
| `wire`, `layers` | `crates/types`, and its `fault_injection` |
| `trust`, `shortcut`, `door`, `node` | `crates/tls`, `crates/datagram`, `crates/router`, `crates/server` |
| `host`, `meter` | `host` and `metrics` in `crates/net` |
| `backup`, `import`, `doctor` | The modules of `crates/admin` |
| `local`, `chaos`, `bench` | `testing/harness` |
| `sim`, `model` | `testing/sim`, and its `src/bin/model` |
| `check`, `load`, `fuzzing`, `fuzz/` | `testing/check`, `testing/load`, `testing/fuzz`, and its `libfuzzer` |
| `audit/`, `bench/peers`, `tests/doors` | `testing/audit`, `testing/baselines`, `testing/end_to_end` |

[CHANGELOG.md](../CHANGELOG.md) lists the settings, commands, metrics and alerts that were renamed.
