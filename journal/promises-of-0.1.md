# What Clockwork promises at commit e3b3163

This list is frozen, and later versions are checked against it. It has everything that the project's requirements (the *brief*) and the public documents promise and that
an outsider can check. It was written from those texts alone. **A broken promise is a bug, even where a document lists it as a known issue.**

"The record" is what clients sent and got back, with the times at which they did, together with the feed, the archive, the commands' output and their exit codes.
*Decided*, *refused* and *unknown* are the three kinds of reply of docs/gateways/gateways.md. f is the number of replicas less one, and counts for each shard alone.

**Assumed by every row** (docs/concepts/guarantees.md, "Always assumed"): processes stop, pause, restart or are cut off, but do not lie; a disk keeps what it has synced or shows that it has not;
at most f of a shard's machines lose their disks; and the arbiter is a true compare-and-swap that is never rolled back. No row assumes anything of clocks, delays, losses or pauses unless it says so.

**[LESS]** marks a row in which the documents promise less than the brief does. The last section gathers those.

## A. Order and safety

| No. | Promise | Source | Conditions | A breach would show as |
| --- | --- | --- | --- | --- |
| P1 | An acknowledged command has the same position in one total order on every replica that rejoins. **[LESS: L1]** | Brief; README "The promises"; guarantees "The promises" | | A retry, a feed record or a replica's `inspect --commands` gives another position or outcome than the first answer. |
| P2 | No two different commands are ever acknowledged at one position, and divergent results are never acknowledged. | Brief; README "The promises" | The arbiter is not rolled back, and `accept-loss` is not given for a running replica. **[LESS: L5]** | Two answers with one (slot, place), or answers that no single replay explains. |
| P3 | The ledger is linearizable: a read, or any request, that is sent after an acknowledgment reflects it. | Brief; guarantees "The promises" | | A balance or statement that differs from the replay at its position. |
| P4 | Within a shard, positions follow real time whatever the clocks do. | guarantees; protocol Rule 14 | | A request that was first sent after an answer arrived has an earlier position on that shard. |
| P5 | Across shards, positions form one total order that follows real time. **[LESS: L1]** | guarantees "The promise that needs clocks" | Slot clocks are within the skew bound, and none has just been set back. | The same on two shards, with no clock fault and no partition. |
| P6 | No available balance ever goes below its limit. **[LESS: L2]** | Brief; README; guarantees | | An answer or a feed record with a balance below the account's limit. |
| P7 | When timing breaks (skew, losses, pauses of any length), requests are only delayed or refused. | Brief; README; guarantees | | Any breach of P1 to P6 or P9 to P13 during or after such a fault. |
| P8 | A restarted replica serves nothing until it has caught up. | Brief; guarantees; protocol Rule 8 | | A restarted node gives a stale read, or decides an old ID afresh. |
| P9 | A refusal means that this attempt had no effect. | guarantees; gateways "Three kinds of reply" | | A request that was only ever refused is in the feed, or moves a balance. |
| P10 | Nothing is applied that nobody sent, and what is applied has the kind, amount and account that were sent. | Brief; feed "A record" | | A feed record that matches no request in the record. |

## B. At most once

| No. | Promise | Source | Conditions | A breach would show as |
| --- | --- | --- | --- | --- |
| P11 | A request ID is applied at most once for its account, for ever, through any gateway, router or edge. | Brief; README; gateways "IDs" | | Two feed records, or two positions, for one account and ID. |
| P12 | A retry gets the first answer (outcome, position, balance, amount) for at least the retry window from the time in its ID. | README; guarantees; gateways "IDs" | Most wall clocks are about right. | Two decided answers to one request differ, or `too_old` comes within the window. |
| P13 | An ID that is used again for another kind, amount, hold or lifetime is refused as `id_conflict`, and changes nothing. | gateways "Three kinds of reply" | Within the window. A late retry is not compared by lifetime or profile. | The second request is applied, or gets the first one's answer. |
| P14 | A forgotten ID is refused as `too_old`, and an ID over 60 s ahead as `invalid`. Neither is applied again. | gateways; protocol Rule 12 | | An old ID gets a new position. |
| P15 | Each request on a connection gets exactly one answer with its tag, unless the connection ends first. | wire "Requests and answers" | | A tag that is never answered on a live connection, or is answered twice. |

## C. Durability

| No. | Promise | Source | Conditions | A breach would show as |
| --- | --- | --- | --- | --- |
| P16 | An acknowledged command survives any f crashes and restarts, and a restart of everything. | Brief; README; guarantees | | An answered request is missing from later balances, retries or the feed. |
| P17 | With spares, any f machines may be destroyed after any number of false evictions, and nothing acknowledged is lost. **[LESS: L3, L4]** | README; guarantees; spares | A replica that is silent for `replace_after_millis` counts as destroyed. | As P16, after at most f disks are gone. |
| P18 | Every answer is synced on `min_copies` different machines before it is given, or else the request is refused. | operating "The cluster file"; protocol Rule 16 | | A decided answer while fewer than `min_copies` members run. |
| P19 | A node with an empty, damaged or old disk is never taken for the truth: it copies or fetches, and rejoins. | guarantees "Beyond f failures"; storage "What a starting node makes of it"; protocol Rule 10 | Not all members' disks, nor the last member's, are rolled back within one epoch. **[LESS: L5]** | Answers vanish, or that node never serves again. |
| P20 | Holds, caps, freezes, limits, arrears, profiles, cards and raised budgets survive as balances do. | guarantees; changing "More memory" | | A statement after a failover, a copy or a restore differs from the replay. |
| P21 | A failed sync or a full disk stops that process, and loses nothing. | protocol Rule 11; storage; runbook "A disk is full" | | An answer is lost after `fault disk`. |

## D. Progress and recovery

| No. | Promise | Source | Conditions | A breach would show as |
| --- | --- | --- | --- | --- |
| P22 | Two replicas keep serving through one crash, and three through two. **[LESS: L4, L6]** | Brief; README; guarantees "Progress" | The arbiter can be reached, and there are `min_copies` replicas and spares. | A shard decides nothing while at most f of its machines are down. |
| P23 | With spares, service resumes by itself after any f machines are destroyed. **[LESS: L6]** | guarantees; spares | f+1 machines with a replica among them, the arbiter, and one member that kept running. | A shard stays stopped until an operator acts. |
| P24 | Once faults end, every shard serves and every node comes back by itself. | guarantees "Progress" | | After healing, `status` fails, or a process stays `joining`, `stalled` or a witness. |
| P25 | Faults within the bounds (`loss_bound` losses in a row, skew within its bound, pauses under `crash_after`, such as 40 ms) cause no refusal and no eviction. **[LESS: L7]** | Brief; guarantees "Progress"; operating `crash_after` | They do not add up to a slow replica. | A refusal, an `unknown` or a new epoch under such faults alone. |
| P26 | A restarted replica copies and catches up while the load goes on, from an intact, old, damaged or empty disk. | Brief; protocol "Coming back" | With spares: a log that outlasts the copy. | It is still joining long after, or its shard stops meanwhile. |
| P27 | After every replica of a shard has crashed, the shard resumes by itself once all of its last members are back, with nothing lost. **[LESS: L6]** | guarantees "Beyond f failures"; runbook "All replicas restarted" | A blank machine may stand for a destroyed one. | All run again, and the shard still refuses. |
| P28 | A replica that stays away is replaced by a spare, and its machine returns as a spare. Gateways, routers, backups and readers find the new replica by themselves. | README; guarantees; spares | A spare with room. | No recruit after `replace_after_millis`, or a tool cannot find the shard. |
| P29 | A failure of one shard delays or stops only its own accounts, and the gateways that use its node's router. | README; guarantees; CHANGELOG "Independent shards" | | Another shard's requests go undecided through a healthy router. |
| P30 | Any number of routers and edges may fail at any time. That loses nothing and ends no epoch. | guarantees; operating "Routers"; http | Another is left, for service. | A lost answer, or an epoch that a router's death began. |
| P31 | While the arbiter is down, payments go on if the members stay. If one also dies, its shard waits, loses nothing, and resumes when the arbiter returns. **[LESS: L4]** | guarantees "Beyond f failures"; runbook "ClockworkArbiterDown" | A lone replica stops within 5 s. | Refusals with only the arbiter down, or no service after its return. |
| P32 | With etcd as the arbiter, three replicas outlive any two machines. | README "What it does not do"; operating "etcd" | Two of etcd's three members are left. | As P22 or P17. |
| P33 | A spare that dies, hangs, fills or comes back empty loses no answer. Another stands in, or the shard refuses until a replica or a spare is back. | spares "When a spare is in trouble" | | A lost answer, or refusals although a healthy spare stands by. |
| P34 | In a partition, a shard serves on the side that has the arbiter, a replica, and a second replica or a spare. Nothing is lost on either side. **[LESS: L6]** | README "What it does not do"; guarantees | The partition does not spread slowly. | Both sides decide, or the side that has all three does not. |
| P35 | No process ends by itself, hangs or raises the alarm that replicas disagree, whatever clients send and whatever the faults above. | chaos; ARCHITECTURE "Habits"; operating ("may be killed at any time") | No failed or full disk. | An exit, a panic, `/healthz` failing, or the state `diverged`. |
| P36 | Overload ends in a prompt refusal, and a flooder gets no other gateway refused. | ARCHITECTURE "Habits"; SECURITY "Links"; CHANGELOG 0.1.0 | | Memory grows without bound, or a modest gateway gets `overloaded`. |
| P37 | Ledger time never runs backward, and one machine's clocks cannot carry it over 5 s ahead. | guarantees; protocol Rule 5 | The replicas and the arbiter are on different machines. | A feed time that falls, or is over 5 s ahead of the reader's clock; holds that expire early. |

## E. The ledger's rules

| No. | Promise | Source | Conditions | A breach would show as |
| --- | --- | --- | --- | --- |
| P38 | Every request is decided as gateways.md says, with declines in the documented order, partial approvals as large as funds and caps allow, and `overflow` in place of wrapping. | gateways "Three kinds of reply", "Partial approval", "An issuer's controls" | | An outcome, balance or amount that differs from a replay of the rules. |
| P39 | A reversal gives back at most once. After one that is `ok`, `nothing_to_reverse` or `unknown_account`, the payment costs nothing, even if it arrives later. | gateways "Reversals" | Within the window, or through an archive. | Money given back twice, or an original approved after its reversal. |
| P40 | A partial reversal leaves exactly what is to stand, is harmless to repeat, and a full one then gives back only the rest. | gateways "Reversals" | Four for each ID, each after its original's answer. | More given back than was taken. |
| P41 | A capture never exceeds its hold, and `available - arrears + held = posted` always. | guarantees; gateways "Holds" | | A statement that does not add up, or captures beyond the hold. |
| P42 | A hold or pending refund expires once, its lifetime after the time in its ID, and no later request sees it. | gateways "Holds"; feed "The order" | Ledger time may lag by 5 s. | An expiry that is early, missing or doubled. |
| P43 | A posting or forced hold is never declined for funds or controls. What does not fit becomes arrears, which block approvals and are repaid first. **[LESS: L2]** | guarantees; gateways "Postings and arrears" | | Such a decline, an approval in arrears, or a credit that skips them. |
| P44 | A pending refund cannot be spent, and a posted refund credits once and cannot be reversed. | guarantees; gateways "Refunds" | | A balance that rises before `post_refund`, or twice. |
| P45 | Freezes, closings, caps, limits and currencies bind every later request as documented. | gateways "An issuer's controls", "Currencies" | | An approval beyond a cap, on a frozen or closed account, or in another currency. |

## F. The feed

| No. | Promise | Source | Conditions | A breach would show as |
| --- | --- | --- | --- | --- |
| P46 | The feed has every decided change once, in the order of positions, with no gap and no repeat, from whichever replica. | guarantees; feed "What is promised" | The reader is within `feed_bytes`. | An answer with no record or another one; two readers that differ. |
| P47 | The feed has only what is committed: no failover takes a record back. | feed "What is promised" | No `accept-loss`, and replicas agree. | A live reader has a record that a later reader lacks. |
| P48 | An account's changes sum to its available balance, posted balance and arrears. | guarantees; feed "A record" | From its `open`. | Sums that differ from a statement. |
| P49 | `--until-now` has all that was answered before it began, or ends with an error. `--from now` has all that is sent after it says that it reads. | feed "What is promised" | Whatever the clocks do. | Exit code 0 without such an answer. |
| P50 | A reader can stop anywhere and go on with `--after`. One that is too far behind, or has a position of another cluster or the future, gets an error and never a gap. | feed | | A resumed read with a hole or a repeat, and exit code 0. |
| P51 | Restarts and false evictions leave no hole in the feed, and leave it on `min_copies` machines. **[LESS: L8]** | feed "What is promised"; spares | `clockwork wait` ends before a second disk is destroyed. | `feed --from start` or `wait` fails for good after at most f real losses. |
| P52 | Damage to the feed's files is found and repaired from another replica, and a damaged feed is never called whole. | feed "Corruption" | Some replica has the block. | A wrong record, or `wait` and `--reach` pass over a gap. |
| P53 | A reader moves to another replica by itself, and delays no payment. | feed "What is promised" | It waits `--patience-seconds`. | A reader that hangs or ends while its shards serve. |

## G. The archive

| No. | Promise | Source | Conditions | A breach would show as |
| --- | --- | --- | --- | --- |
| P54 | At any moment the archive's files are a prefix of the feed, with no gap and no repeat, and after any kill the same command resumes it. | archive "Queries", "Running it" | One archiver; it is within `feed_bytes`. | Parquet rows that differ from the feed. |
| P55 | Through an edge with an archive, a retry of any age gets its first answer, and another request under that ID gets `id_conflict`. | README; guarantees; archive "Late retries and reversals" | The archive began before the request, and has no gap. | A late retry with a new position, another answer or a final `too_old`. |
| P56 | A late reversal gives the money back once, however many edges send it at once. A late payment is applied once, and is declined if its reversal came first. | archive; gateways "Late requests" | The same. | Two records under an old ID, or a wrong amount given back. |
| P57 | An archive that is behind or unreadable gives `archive_behind`, with no effect, and the same request is settled once it has caught up. | archive; http "Answers" | | An effect after that refusal, or that refusal for ever. |
| P58 | A lookup by ID gives the first decision and its reversals, and an account's transactions come newest first with none missing. | archive "Lookups" | Up to where the answer says that it is complete. | A lookup that differs from the answer; 404 for an answered key. |
| P59 | After `accept-loss` or a restore, what was lost moves to `lost/`, and edges do not settle from it. A damaged file fails a lookup. | archive "Running it" | The archiver runs. | Money given back for a payment that the ledger has lost. |

## H. Backups

| No. | Promise | Source | Conditions | A breach would show as |
| --- | --- | --- | --- | --- |
| P60 | A backup is the whole ledger at one slot, and has all that was answered before it began, whatever the clocks do. | guarantees; backup "Taking one" | Every shard serves. | A restored account that differs from the replay at that slot. |
| P61 | `backup` outlives the death of its source, and exits with 0 only if the backup is whole. `--verify` finds any damage. | backup; runbook "Taking a backup" | The rate outruns the log. | Exit code 0, and then `--verify` or `restore` fails. |
| P62 | A restore, to any number of shards and replicas, has the balances, limits, holds, controls and profiles of that slot. | backup "Restoring" | The budgets fit. | As P60. |
| P63 | After a restore, a retry of a request in the backup gets its first answer and position, or `too_old`, and is never applied again. | guarantees; backup "Restoring" | | Such a retry gets a new position. |
| P64 | A restored cluster is a new one: old processes cannot reach it, its positions lie beyond all old ones, and its time never runs backward. | backup "Restoring"; feed | | An old certificate or feed position is accepted. |
| P65 | Backups of every earlier format, those of release 0.1 too, can be restored. | backup "From release 0.1"; CHANGELOG | | A sample backup fails, or restores otherwise. |

## I. Clearing, import and cards

| No. | Promise | Source | Conditions | A breach would show as |
| --- | --- | --- | --- | --- |
| P66 | No row of a clearing file is posted twice: not after a kill or a failover, from another machine, under another name, or by two runs at once. | guarantees; clearing "Once, however often it is run" | The file is not both edited and renamed. | More postings in the feed than rows. |
| P67 | Run again until it succeeds, `clear` posts every sound row, and its report and sums tell what happened to each. A malformed file, a wrong `--total` or `--dry-run` posts nothing. | clearing | After the window it needs `--archive`. | A row that is missing after exit code 0, or a report that differs from the feed. |
| P68 | `import` opens every row once, never changes an account that exists, opens nothing if a line is wrong, and can be run again after any kill. | import "Errors", "Interruptions" | One conflict in the interrupted batch may go unreported. | A missing or altered account after exit code 0. |
| P69 | A card's link is for good. A block stops every payment by that card that arrives after its answer, and stops no retry, reversal, advice or clearing. | cards | | An approval after the block, or a retry with another answer. |
| P70 | With a card key, no card number is in a log, checkpoint, backup, feed, archive or URL. | guarantees; cards; SECURITY | Every edge has the key. | The number is found in such a file. |

## J. HTTP, ISO 8583 and the clients

| No. | Promise | Source | Conditions | A breach would show as |
| --- | --- | --- | --- | --- |
| P71 | Over HTTP, 200 means decided, class `refused` means that this call had no effect, and all else is unknown. An edge keeps nothing, so a retry may go through any. | http "Answers" | | A refused call in the feed, or two edges that answer one key differently. |
| P72 | If one request of a batch is malformed, none is sent. Otherwise the answers come in the order of the requests. Amounts are never rounded, and an unknown field is an error. | http "Paths", "Batches" | | An effect of a rejected batch, or an answer in the wrong place. |
| P73 | On SIGTERM an edge answers every call that it has begun to read, and exits with 0 within 15 s. | http "Running an edge" | | A broken call, or a later exit. |
| P74 | ISO 8583 messages with one name are applied once, through any edge, and all get the first one's answer. | iso8583 "Repeats and reversals" | Within the window, or half a year with an archive. | Two positions for one name. |
| P75 | Each ISO 8583 message moves exactly the money that iso8583.md says: holds, increments, completions, advices, refunds, fees, billing amounts and partial reversals. | iso8583 "Messages", "Amounts and currencies" | | A feed record with another kind or amount. |
| P76 | After an ISO 8583 full reversal gets `00` or `25`, the payment costs nothing, even if its original comes later. | iso8583 "Repeats and reversals" | | The original stands. |
| P77 | An ISO 8583 message that is not fully understood is declined with a reason and no effect. `91`, `12`, `30`, `58` and `94` have no effect, and `68` is unknown. | iso8583 "Response codes" | | A refused message in the feed. |
| P78 | The Rust and Python clients fail over and retry by themselves, end each call by its deadline, and never report a refusal if any attempt may have landed. | gateways "What the client does for you"; python "How a call ends" | | `Refused` for a request that was applied, or a call that never ends. |
| P79 | The datagram transport delivers each message once, and falls back to TCP. | wire "The datagram transport" | | A doubled or missing answer under UDP loss. |

## K. Operators' commands

| No. | Promise | Source | Conditions | A breach would show as |
| --- | --- | --- | --- | --- |
| P80 | A drain, by command or SIGTERM, ends no request as refused or unknown, and exits with 0. It never leaves a shard with fewer than `min_copies`: a node that cannot go stays and serves. | guarantees; changing "Draining" | No second signal. | A shard stops after drains alone, or a client of the library sees a miss. |
| P81 | `restart`, `move`, `replica add` and `remove`, `routers add` and `remove`, and `raise-memory` lose nothing and do not interrupt payments. A removed replica never counts again. | guarantees; changing; runbook "Changes" | | A lost answer, an outage, or a hole in the feed. |
| P82 | `status` exits with 1 unless every shard and some router serves. `wait` ends only when all serve, spares stand by and the feed is whole. `/readyz` is 200 only while the process takes requests. | operating "Commands"; changing; monitoring | | Success while a shard refuses, or while a feed has a gap. |
| P83 | One-request commands exit with 0 for `ok`, 3 declined, 4 refused and 5 unknown, and can be retried with the ID that they print. | operating "Commands" | | A code that differs from the feed. |
| P84 | `recover accept-loss` changes nothing without its flag, loses no more than it announced, and refuses if the awaited replica answers. If another member has a good disk, nothing is lost. **[LESS: L5]** | guarantees "Beyond f failures"; protocol "After a disaster" | The missing machine is off. | A lost answer before the announced slot. |
| P85 | `recover rebuild-configuration` gives an empty arbiter the newest configurations, and loses nothing. Nodes refuse a rolled-back configuration, and `init --configuration` refuses a cluster that has run. **[LESS: L5]** | guarantees; runbook "The arbiter is lost" | The old arbiter is off; some node saw the newer one. | A fork, or a second, empty ledger. |
| P86 | A process refuses, and leaves as it is, a folder or configuration of another node, cluster, format or settings. Replicas that disagree stop answering, and the runbook leads back with no answer lost. | storage; changing "Versions"; protocol Rule 4 | | It serves from that folder, or erases it. |

## L. Security

| No. | Promise | Source | Conditions | A breach would show as |
| --- | --- | --- | --- | --- |
| P87 | Every link is authenticated at both ends and encrypted. Somebody on the network cannot read, change or replay a request, frame or checkpoint, or pass for anybody. | SECURITY "Threat model", "Links" | Not the metrics, the doctor, or an edge or etcd on loopback. | A caller with no certificate, or another cluster's, is served; a replay has an effect. |
| P88 | Each role can do only what SECURITY.md's table allows. A request beyond it is `forbidden` before it is ordered, at an edge with TLS too, and the feed's `author` cannot be chosen. | SECURITY "Threat model"; wire; http "TLS and roles" | | A gateway opens, credits or sends a late request; a forged author. |
| P89 | A certificate that has expired or been revoked loses its open sessions within a second, and a renewal needs no restart. | SECURITY "Certificates"; http | Not at etcd. | A revoked holder is still answered. |
| P90 | Strangers and idle connections lock nobody out, no role can lock out another, and no web page can use an edge. | SECURITY "Unauthenticated callers"; http "Limits" | No flood that fills a link. | A gateway cannot connect; a call with `Origin` is served. |
| P91 | Logs and metrics have no keys, profiles or account numbers, and the hash key reaches no gateway, issuer, edge or reader. Private keys and backups are readable only by their owner. | SECURITY "Logs", "The hash key", "Left to the operator" | | Such a value in a log or a metric; a mode wider than 600 or 700. |
| P92 | Faults can be injected only by an operator, and only with `allow_faults`. | SECURITY "Threat model"; operating | | `fault` takes effect without either. |

## M. The README's commands

| No. | Promise | Source | Conditions | A breach would show as |
| --- | --- | --- | --- | --- |
| P93 | `cargo run --release -- demo` pays, kills a replica under load, brings it back and finds every promise kept, in about five seconds, on two cores too. | README | Linux, Rust 1.95 and a C compiler. | It fails or hangs. |
| P94 | `cargo xtask test` sets up and runs every test, and they pass. | README | `apt-get` and `pip` work. | A test fails, or needs a step that is not written. |
| P95 | `dev` starts a serving cluster with an edge, and resumes its folder. The examples in the README and the guides print what they show. | README "A cluster of your own"; operating; the guides | | An example fails, or a resumed folder has lost an answer. |

## Sites, migration, upgrades and splits

These came after that commit. [The list for release 0.3](promises-of-0.3.md) is frozen too, and has them in full. The regression scripts cite its numbers, such as SPLIT-6.

| No. | Promise | Source | Condition | Broken by |
| --- | --- | --- | --- | --- |
| P96 | Two sites have synced every answer, and the loss of any one site stops no payments. | sites | Three sites, at most 100 ms apart, in a layout that needs no exception. | An answer that is lost with one site, or a shard that then waits for an operator. |
| P97 | `migrate` keeps every account, card, hold, first answer and bookmark, and can be repeated after any interruption. | migrating | The cluster is stopped, and all its folders are there. | A difference after it, or a repeat that fails. |
| P98 | An upgrade refuses no request, and every process can go back until it is finalized. Finalizing can be repeated after any interruption. | upgrading | A spare, and a second router and edge where there are any. | A refusal, or an answer that changes in either direction. |
| P99 | A split loses and repeats nothing, in the ledger or the feed, and gateways notice nothing. A repeated command goes on with the same split, and `--cancel` ends one that has not happened. | splitting | The spares that it asks for. | A retry with another answer, a gap in the feed, or a split that nobody ordered. |

## Where the documents promise less than the brief

| No. | The brief says | The documents say | Rows |
| --- | --- | --- | --- |
| L1 | One total order, on every replica. | Each replica has only its shard. Positions on different shards follow real time only within the skew bound; release 0.1 promised that always (guarantees "The promise that needs clocks"). | P1, P5 |
| L2 | No balance ever goes below its limit. | Only the *available* balance. Postings and forced holds, which a gateway may send, take the *posted* balance below it as arrears. | P6, P43 |
| L3 | An effect survives any f crashes, with f+1 replicas. | That takes a spare besides. With none, a cluster either refuses while a replica is away, or answers from one disk and can lose those answers. With three replicas and spares on their machines, a replacement can leave older state on one machine too few (open bug). A long pause counts as a destroyed machine. | P17 |
| L4 | Two replicas survive one crash, and three survive two. | There must also be an arbiter, whose failure counts as one of the f. Three replicas outlive two machines only with etcd. | P17, P22, P31, P32 |
| L5 | It never acknowledges divergent results. | Answers can fork or be lost if the arbiter's folder is rolled back, if `accept-loss` is given for a replica that is only frozen, or if the last member's disk, or every member's, is rolled back within an epoch. | P2, P19, P84, P85 |
| L6 | It survives any f crashes and restarts. | After all members restart, a shard waits for every one of them, even if only one is gone for good. One partition that spreads slowly can stop a shard until it heals. | P22, P23, P27, P34 |
| L7 | Only faults beyond the assumed bounds delay or refuse. | Short pauses may add up to an eviction, and one simulated run ends a request as `unknown` under losses within the bound (open bug). | P25 |
| L8 | An acknowledged authorization survives any f failures. | Its record in the feed need not: after a real loss the new replica must fetch the older feed, and a second loss in that time takes it for good. The archive has one copy. | P51 |
| L9 | 3 million authorizations a second, on up to 1,000 machines. | The rate is met in short runs, and the project's own goal for p99 is not (README "Measured"). Speed is outside this list, so it has no row. | |

## What has changed since

The rows above keep their wording. These notes say where the system now differs from it.

| No. | Change |
| --- | --- |
| P13 | It now also holds for a late retry through an archive, which is compared by lifetime and profile too. |
| P44 | A gateway's `reverse` still cannot take back a posted refund. A card network's reversal or declined advice over ISO 8583 now does, once, since the refund otherwise [stayed credited](bugs/iso-refund-stays-credited.md) against the network's books. |
| P25 | Narrowed by [the quick failover](decisions/fast-failover.md) of 0.2. Such faults still cause no refusal, but a silence over `suspect_after` may evict. `crash_after` alone keeps the old promise. |
| P54 | Since 0.2 the archive goes on [shard by shard](decisions/several-archivers.md), with any number of archivers. Its files are a prefix of each shard's feed. |
| P66, P67, P74 | Since 0.2 a purchase is known by [the network's life-cycle ID and step](decisions/purchases.md), and a message by those and its class. `clear` needs a running archive, and repeats are known as far back as that reaches. |
| P77 | Since 0.2 a refused advice moves no money, but is in the feed as an exception for a person. Unknown fields are passed over. |
| P27 | Narrowed. A blank machine stands for a destroyed one only after `recover accept-loss`, since [an unmounted disk looks the same](bugs/empty-folder-lets-a-cold-start-go-on.md). The README lists that wait as an open bug. |
| P31 | Narrowed. Payments go on without a quorum of the voters only in a shard that has all its replicas. One with a replica away or being replaced [stops within 5 s](../internals/protocol.md#leases), and loses nothing. |
| P32 | etcd is gone. Three replicas outlive any two machines with five [voters](../operating/voters.md) on different machines. That holds for L4 too. |
| P84 | It needs `--shard`, and the missing machine may still run if one of its clocks keeps time. It refuses the folder of a replica that was replaced, if the shard has since been whole and none of its members is known to have stopped. |
| P85 | Up to f voters that come back old or empty catch up by themselves, which lifts that part of L5. `recover rebuild-configuration` is for a quorum that is gone for good. On a cluster that has run, `init --configuration` still writes nothing. |
