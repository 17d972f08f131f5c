# Bugs

Every real bug that a test, the simulator, a fuzzer or an audit found: what it was, how it was found, and the fix. The bugs since e3b3163 have [a file each](README.md).

## What pins each bug

These tables cover the bugs up to `54921b7` that lost data, gave a wrong answer or stopped progress. Later entries name their own tests.
[scripted-scenarios.md](../decisions/scripted-scenarios.md) says why and how they were made.

**In the simulator.** Every run of the tests plays each [scenario](../../testing/sim/scenarios/README.md) with and without its fix.
† marks a fix whose code has since been replaced; there the same mistake is planted in the code that replaced it.

| Bug | Scenario | With the fix reverted |
| --- | --- | --- |
| A disk that was too old could still pass for good | [rolled-back-disk-meets-stale-replica](../../testing/sim/scenarios/rolled-back-disk-meets-stale-replica.txt) | An epoch is cut below an answered slot. |
| Disks that were too old could catch up to the cut | [rolled-back-disks-catch-up-to-the-cut](../../testing/sim/scenarios/rolled-back-disks-catch-up-to-the-cut.txt) | The same. |
| A damaged folder could rebuild itself empty | [damaged-folder-rebuilds-itself-empty](../../testing/sim/scenarios/damaged-folder-rebuilds-itself-empty.txt) | The same. |
| A forgotten cut could drop answered entries | [forgotten-cut](../../testing/sim/scenarios/forgotten-cut.txt) | The replica never serves again. |
| A node wiped a good disk on the word of a rotten one | [good-disk-wiped-for-a-corrupt-one](../../testing/sim/scenarios/good-disk-wiped-for-a-corrupt-one.txt) | The shard never decides again. |
| A checkpoint from a later epoch | [checkpoint-from-a-later-epoch](../../testing/sim/scenarios/checkpoint-from-a-later-epoch.txt) | The joiner installs it. |
| A new cluster began with whichever node was first | [new-cluster-on-one-disk](../../testing/sim/scenarios/new-cluster-on-one-disk.txt) | The first epoch has one replica. |
| One machine's clock could carry ledger time days ahead | [lone-survivors-clocks-jump](../../testing/sim/scenarios/lone-survivors-clocks-jump.txt) | A slot is closed days ahead of what two machines have said. |
| An epoch could begin a whole outage behind † | [epoch-begins-an-outage-behind](../../testing/sim/scenarios/epoch-begins-an-outage-behind.txt), [machine-wakes-an-outage-behind](../../testing/sim/scenarios/machine-wakes-an-outage-behind.txt) | New IDs are refused as invalid. |
| Three slot clocks could leapfrog for ever † | [slot-clocks-leapfrog](../../testing/sim/scenarios/slot-clocks-leapfrog.txt) | Ledger time runs ahead of the wall clocks. |
| A joiner's clock could stay skewed for good † | [joiner-clock-stays-ahead](../../testing/sim/scenarios/joiner-clock-stays-ahead.txt) | The joiner is not admitted. |
| An overloaded link looked like a skewed clock | [queue-looks-like-skew](../../testing/sim/scenarios/queue-looks-like-skew.txt) | A healthy node declares itself unhealthy. |
| A starved node made its healthy sibling look skewed | [starved-node-blames-its-peer](../../testing/sim/scenarios/starved-node-blames-its-peer.txt) | The same. |
| A hung disk made its healthy sibling unfit too | [hung-disk-blames-its-peer](../../testing/sim/scenarios/hung-disk-blames-its-peer.txt) | The hung replica is never evicted. |
| A node that went deaf had the healthy ones evicted | [deaf-node-evicts-a-healthy-one](../../testing/sim/scenarios/deaf-node-evicts-a-healthy-one.txt) | A healthy node is evicted. |
| A path that dropped only long datagrams | [path-drops-only-long-datagrams](../../testing/sim/scenarios/path-drops-only-long-datagrams.txt) | The node behind it is never evicted. |
| A link that had hung kept the cluster sealed † | [broken-path-is-never-tried-again](../../testing/sim/scenarios/broken-path-is-never-tried-again.txt) | Nothing is decided after the path is mended. |
| K losses in a row could starve a link | [losses-in-step-with-retransmissions](../../testing/sim/scenarios/losses-in-step-with-retransmissions.txt) | Answers do not come within 12 slots. |
| A repair could be too large for the receiver's buffer | [retransmission-too-large-for-the-buffer](../../testing/sim/scenarios/retransmission-too-large-for-the-buffer.txt) | Answers never come. |
| A lane with small frames could queue half a minute of work | [queue-outlasts-every-deadline](../../testing/sim/scenarios/queue-outlasts-every-deadline.txt) | A new payment is not decided within 5 s. |
| A backlog could change epochs for ever | [backlog-changes-epochs-for-ever](../../testing/sim/scenarios/backlog-changes-epochs-for-ever.txt) | Nothing is decided. |
| Bad nodes took turns | [bad-nodes-take-turns](../../testing/sim/scenarios/bad-nodes-take-turns.txt) | More than 30 epochs in 4 s. |
| The first fix for that | [members-disagree-about-a-back-off](../../testing/sim/scenarios/members-disagree-about-a-back-off.txt) | An epoch leaves out the joiner that it was sealed for. |
| Returning replicas stalled the cluster | [an-epoch-for-each-joiner](../../testing/sim/scenarios/an-epoch-for-each-joiner.txt) | Nothing to revert, since shards change epochs alone. It demands one epoch for each. |
| A drained node could not come back | [drained-node-cannot-return](../../testing/sim/scenarios/drained-node-cannot-return.txt) | It is not admitted within 10 s. |
| A joiner on a slow machine could be kept out for ever | [slow-joiner-is-never-waited-for](../../testing/sim/scenarios/slow-joiner-is-never-waited-for.txt), [joiner-discards-its-calls-at-each-epoch](../../testing/sim/scenarios/joiner-discards-its-calls-at-each-epoch.txt) | It is never admitted; it never catches up. |
| A busy joiner was not waited for | [busy-joiner-is-not-waited-for](../../testing/sim/scenarios/busy-joiner-is-not-waited-for.txt) | It says "not ready". The missed admission itself is not reproduced. |
| A joiner could win and lose the same ground for ever | [joiner-wins-and-loses-the-same-ground](../../testing/sim/scenarios/joiner-wins-and-loses-the-same-ground.txt) | It is not admitted within 30 s. |
| A copy that outlasted its source's log | [copy-outlasts-its-sources-log](../../testing/sim/scenarios/copy-outlasts-its-sources-log.txt) | It is not admitted within 60 s. |
| Small checkpoint parts slowed a joiner, twice | [joiner-fetches-less-than-a-frame](../../testing/sim/scenarios/joiner-fetches-less-than-a-frame.txt), [small-parts-slow-a-joiner](../../testing/sim/scenarios/small-parts-slow-a-joiner.txt) | The joiner has to slow the shard. |
| One joiner kept all of its source's garbage | [joiner-keeps-all-garbage](../../testing/sim/scenarios/joiner-keeps-all-garbage.txt) | The folder outgrows four checkpoints. |
| Checkpoints without a gap were never cleared up | [checkpoints-without-a-gap](../../testing/sim/scenarios/checkpoints-without-a-gap.txt) | The same. |

**Outside it.** Each fix was reverted once, by hand, at `54921b7`, and its test passed with it and failed without. Nothing repeats that check.
‡ marks a test that had to be written or extended, because the old one passed without the fix. A name may be shortened, and works as a filter.

| Bug | Test | With the fix reverted |
| --- | --- | --- |
| A log file of all zeros passed for an empty log | storage: `a_log_that_is_all_zeros_is_damage` | The folder is called intact. |
| A power cut could leave a hole in the feed; a stale segment stopped its budget | storage: `a_power_cut_at_any_step_leaves_the_feed_whole` | The hole; the budget is overrun. |
| The smallest budgets for IDs were overrun ‡ | ledger: `a_trickle_is_never_refused` | The budget is overrun; a third of a trickle is refused. |
| One ID from the future made a shard refuse nearly everything | ledger: `one_id_from_the_future_keeps_no_others` | Timely requests are refused. |
| A record's numbers were believed ‡ | protocol: `a_record_whose_first_slot_no_cluster_reaches` | The node takes the record. |
| A report that held slot 2^64 - 1 ‡ | protocol: `a_report_of_a_slot_that_no_cluster_reaches` | The node takes the report. |
| A source's checkpoint could stop its joiner; a report that named no node | fuzzing: `every_input_that_once_failed_now_passes` | A panic, for each. |
| An overloaded lane kept every request waiting for seconds | door: `a_lane_that_cannot_keep_up_soon_queues` | 374,800 requests wait, instead of at most 50,000. |
| An overloaded door served whoever came first | door: `hundreds_of_gateways_share_an_overloaded_lane` | A gateway gets more than its share. |
| Lanes kept unequal rations | door: `the_greedy_gateways_of_different_lanes` | Shares from 7,052 to 12,230. |
| One long stall could shrink a lane's room ‡ | door: `a_stall_that_fills_one_window` | Requests are refused. |
| One slow shard got requests for the others refused | door: `a_shard_that_does_not_answer_gets_no_request` | They are refused as overloaded. |
| Redials made a failover take 255 ms | client: `a_busy_gateway_dials_at_leisure` | It dials at once. |
| Gateways kept the wrong standby | client: `a_gateway_gives_up_a_makeshift_standby` | It keeps the makeshift one. |
| Three faults of the feed's reader | client, net: `a_read_that_does_not_wait`, `a_reader_that_has_failed`, `a_name_with_addresses_of_both_kinds` | Nothing is returned; it goes on; the connection is refused. |
| Hedged calls kept etcd from catching up; two dozen nodes swamped it | arbiter: `hedges_are_close_through_an_election`, `a_wide_grid_hedges_no_more_often` | Too many hedges, for each. |
| A new arbiter found its own folder locked | arbiter: `a_copy_of_its_descriptor_does_not_keep` | The folder is in use. |
| A stranger could hold up a node's health check | net: `others_are_answered_while_one_is_slow_to_read` | The test hangs. |
| Those who may only read could crowd a node | node: `backups_cannot_leave_a_joiner_without_room` | A joiner gets no call. Only this limit of the three was reverted. |
| An advice could repeat a capture or a partial reversal | edge: `a_request_that_comes_again_as_an_advice` | The advice gets another ID. |
| A late ISO 8583 reversal left its hold standing | testing/end_to_end: `a_reversal_that_overtakes_a_hold_of_any_age` | The hold is approved. |
| A web page could read accounts | testing/end_to_end: `no_web_page_reads_an_account` | It gets the balance. |
| An unread log could stop the arbiter and a failover | clockwork: `a_log_that_nobody_reads` | The cluster never serves. |
| A cluster of wiped nodes waited without saying why; `accept-loss` reported a success that never came | clockwork: `a_shard_with_no_disk_left` | No reason is given; the command does not refuse. |
| `accept-loss` forked a shard that was serving | clockwork: `a_copy_that_runs_is_not_given_up` | The command does not refuse. |
| A restart over a damaged certificate | clockwork: `refuses_a_restart_while_its_certificate_is_damaged` | The test hangs. |
| A restored cluster's feed went on from a position of the old one | clockwork: `a_restored_feed_refuses_a_position` | The position is not refused. |
| Of two moves at once, one was lost | clockwork: `of_two_moves_at_once` | What a command reports and the file disagree. |
| A repeated import called an account a conflict | clockwork: `an_account_without_a_profile_is_no_conflict` | The import fails. |
| The load tool's retries fed on themselves | load: `only_a_settled_request_makes_room` | All are retried at once. |
| A part that came early for the next load hung the others | load: `a_second_process_for_a_part` | It is refused. |

**Not pinned.**

| Bug | Why |
| --- | --- |
| Losses within the bound could make a clock look skewed | [losses-look-like-skew](../../testing/sim/scenarios/losses-look-like-skew.txt) holds the promise, but the allowance that failed is gone, so no revert shows that it would catch the bug. |
| A gateway looked for a new standby at the node that had just failed | The client's tests of connections pass without the fix. The bug cost a few milliseconds without a standby. |
| A copy delayed every answer; opening accounts outran the checkpoint; thousands of handshakes on one thread | They are matters of real processor and disk time, and only benchmarks show them. |
| A command printed its answer, and then aborted | It needs a preloaded library that slows `exit`. |
| A peer whose name resolved late | It needs a resolver that changes its answer. |

The other entries are mistakes in messages, warnings, alerts, `init`, the test tools or the simulator's own checks. Their fixes were not reverted.

## A gateway looked for a new standby at the node that had just failed

With three replicas, a gateway whose standby froze began its search with that same node, and so went a few more
milliseconds without one. A scripted test of an idle gateway found it. The search now starts behind the lost node.

## A log file of all zeros passed for an empty log

Recovery would have reported an intact folder that held only its checkpoint, where it should report damage. Rereading
the recovery code found it. The log's file now ends in a page that ties it to its manifest, and a test zeroes the file.

## The smallest budgets for IDs were overrun

Below about 7 KiB of `id_memory`, the least size of the tables was added to the ring's share instead of being taken out of it.
With few segments, buckets were also rounded too narrow to span the retry window, so a trickle was refused as `overloaded`.
The ledger's model test and a test of a trickle found them. The ring now gets what the tables leave, and widths round up.

## `fault partition` could let the side without the arbiter win

The command told every node at once, but on a busy machine one heard 118 ms late. Its peer had already cut the link, so
it sealed and reached the arbiter that it was about to lose, and the cluster waited for the wrong side. Safe, but not the
fault that was asked for. Found by a command-line test, once in six runs on two cores. The arbiter is now cut first, and
the links after that.

## `recover accept-loss` reported a success that never came

With every copy of a shard wiped, the nodes took the consent and, rightly, still would not start from nothing. The command
said that the shard was going on. Found by hand. It now refuses that case, and otherwise waits until the shard no longer does.

## A cluster of wiped nodes waited without saying why

Only nodes that had a log worked out the next epoch, so with every disk gone nobody noted the obstacle, and neither `status`
nor the logs gave a reason. A command-line test found it. A node with no log now works it out too, but proposes nothing.

## A new local cluster's arbiter found its own folder locked

The record is created under the folder's lock, which was let go by closing it. A child that another thread had just forked, for
another cluster, still had a copy of the descriptor. One chaos scenario of 63 failed to start. The lock is now released
explicitly, and the probes for free ports, which could linger in the same way, no longer stand in a node's way.

## An unread log could stop the arbiter, and a node's failover

The arbiter, and the node's thread that calls it, wrote to standard error themselves, so a full pipe blocked
them. Found by listing which threads log, and shown by starting the arbiter on a full pipe: it never answered.
Every line now goes through one bounded queue that drops lines when full.

## Ctrl-C could take 30 s to end the demo

The signal also ends the nodes, and the demo then waited out the deadline of a payment that nobody would answer. Found by
signalling its process group at several moments. It now watches for the signal while it waits.

## A source's checkpoint could stop its joiner

A checkpoint lists its parts twice, by key and by file. A manifest was checked for lists of equal length, but a reply to
a joiner was not, and failed an assertion after the joiner had cleared its disk. Seen by reading, then found by the
`transfer` fuzz target. The joiner now refuses such a reply before it touches its disk.

## One ID from the future made a shard refuse nearly everything

An ID may be a minute ahead. It kept its page of the ring, and every later page, until it was a retry window old itself. A chaos
run found it: one ID 30 s ahead, and the shard refused 90% of its load for 30 s. Such IDs now have pages of their own, and open
no table by themselves. See [ids-from-the-future.md](../decisions/ids-from-the-future.md).

## Checkpoints that followed without a gap were never cleared up

Old parts were removed only by a tick that found no checkpoint under way. If the next one always fell due first, the folder
grew for as long as that lasted. The simulator's bound on disk use found it, with a checkpoint in every second slot. A new
checkpoint now waits for a tick, which removes the garbage before the first part is written.

## An overloaded lane kept every request waiting for seconds

A lane's room was bounded in requests, at a size fit for a failover at the peak. On a machine that managed a fraction of
that, a full room was seconds of work, so every answer came after its gateway had given up. A random chaos run at
500,000 requests a second found it. The room now shrinks to a quarter of a second's answers while a queue stands.

## A joiner on a slow machine could be kept out for ever

Two causes, found by a random chaos run on an overloaded host. A joiner threw away its call in flight at each new epoch,
and epochs changed faster than its calls returned; it now keeps what was committed. And members waited 20 slots for its
last sync, which took longer; that wait now doubles with each miss.

## The load tool's retries fed on themselves

Found by the random chaos mix (seed 5003, 500,000 requests a second). After a stall the tool retried every unknown at once,
millions of them, each with a short deadline. They waited past it in the nodes' queues, and were retried again. The cluster
stayed about 900 slots behind for the rest of the run, and the history reached 52 GB and filled the disk. Each thread now
settles 8,192 at a time, and waits 2 s longer for each. That a node queues more than it can answer in time is not fixed by this.

## A record's numbers were believed

A record whose first slot was near the largest number overflowed the schedule's arithmetic. Found by the `calls` fuzz
target. A node now stops with a message on any record whose slots or epoch no cluster could reach.

## A disk that was too old could still pass for good

Beyond the tolerated failures, answers were lost silently where Rule 10 promises a refusal. A lone survivor came back with
a rolled-back disk, and before it had read the arbiter's record, fetched from a stale sibling under the old one. That
brought it up to the last cut. Half catching up from a member that then lost its disk would do the same. The model found the
first, and reasoning from it the second. Now no node fetches before it has read the record, nor does a member's disk that is
short of the cut. This replaces the narrower fix that the simulator had prompted.

## A forgotten cut could drop answered entries

A lone member whose commit mark lagged, and which was named in 32 epochs in a row without ever finishing a write, would
have trimmed its last entries as too old to judge, and then been short of the cut for good. Found by the model, with a
record that keeps one cut. A log that contains the last cut is now committed up to it.

## A checkpoint from a later epoch made an honest sibling look forked

With three replicas, a joiner could install the checkpoint of a source that had moved to a new epoch, then fetch from a
member still in the old one, and stop as `Forked`. Found by the model. A joiner now refuses a checkpoint of an epoch
that it does not know yet.

## A damaged folder could rebuild itself empty, and pass for the truth

A node whose log was gone took the record from its manifest. If that was still epoch 0, it cleared its folder, installed
an empty ledger "born" before every epoch, and a cold start believed it: answers were lost. The simulator's disaster
story found it. A node with no log now does nothing until it has read the arbiter's record.

## Disks that were too old could catch up to the cut and be believed

Both members of the last epoch were rolled back behind its cut, fetched up to the cut from an evicted copy, and then
passed Rule 10. The disaster story found it. The first fix barred only sources outside the last epoch; the model
found more ways round, and now such a disk fetches nothing until the next epoch.

## A hung disk made its healthy sibling unfit too

The sibling's log filled with entries that could not commit, so it also reported a hung disk, and with no fit copy
neither was evicted. The failover story found it. Waiting for room now counts only while a checkpoint is under way.

## Three slot clocks could leapfrog for ever

Each follows the others with half the round trip added. On paths that differ by direction, the guesses round a ring add up
to more than the truth: ledger time gained 250 ms in 30 s, with no limit. The simulator's check of Rule 5 found it. A
clock that leads the wall clocks by 20 ms now adds nothing for the way.

## K losses in a row could starve a link

When bursts of K came in step with the requests for repair, every repair was lost, though heads got through. The calm
story found it. A repair that was lost is now sent K+1 times in a row.

## A joiner could win and lose the same ground for ever

It compared its gain, in bytes of the source's ring, with bytes of commands, and let the throttle go after any gain.
Storms with small entries never ended with all nodes serving. It now counts both in ring bytes, and eases off only if it
would still gain on twice the traffic.

## One joiner kept all of its source's garbage

While a joiner copied an older checkpoint, the source removed no parts at all, not even those of checkpoints in between.
The simulator's bound on disk use found it. Only the parts of the pinned checkpoint are now spared.

## A link that had hung kept the cluster sealed for good

A sealed node went on reporting the link as dead. If no epoch could do without either end, none was ever proposed, even
after the network healed. A fault that loses only large datagrams found it. The verdict now lapses, and the link is tried.

## Bad nodes took turns, and the back-off never applied

It held back only a seal *for* a joiner. An epoch that evicted one bad node admitted the other: 168 epochs in 30 s. The
failover story found it. An epoch that evicts now admits nobody who is still waiting. The first fix applied the back-off
to every plan, and the simulator showed one member sealing for a joiner that another then left out, over and over.

## Small checkpoint parts slowed a joiner's catching up

Found by the random chaos mix (seeds 5007 and 5009, 500,000 requests a second, `part_bytes` 16 KiB). A joiner fetched one
part's worth of log in each round trip, which is less than one slot at that rate, and rejoining took 25 to 50 s. A stretch
now holds at least a whole frame's worth. Both seeds then passed, in 38 and 23 s for the whole run, on a very busy machine.

## A path that dropped only long datagrams got healthy nodes evicted

A link that made no progress was blamed on its receiver. With a whole replica behind a wrong MTU, the simulator showed the
healthy nodes evicted in turn and a shard that never decided, in 2 of about 2,300 failover runs. The fault was first taken
out of that story; it is back. A sender whose repairs keep being lost now pads its heads, which turns the fault into plain
silence from the end that has it. That also removed the notion of a hung link from the change of epoch.

## A new cluster began with whichever node was first

A node that was still making its empty log counted as "back, with nothing", so the first epoch could start on one disk.
Seen in `status` as a cluster born in epoch 2. A new cluster now waits for every node's log.

## A copy that outlasted its source's log began again for ever

The source let go of its checkpoint whenever its log filled, and only a joiner that followed the log pushed back. Two
storms in 30,000 seeds found it, with slow copies and small logs. Each lost copy after the first now halves the frames.

## Losses within the bound could make a clock look skewed

A member may follow another's clock by 2% of each slot, but lost that allowance with every lost frame. With five frames in
six lost it could not keep up with a member that slewed the other way, and was evicted. One calm run in 30,000 seeds found
it. The allowance is now saved up for 16 slots.

## A node that went deaf had the healthy ones evicted

It missed its two siblings a slot apart, and sealed in between. The others planned on that first report, saw one broken
link, and evicted its healthy end; the deaf node then won the next tie too. The failover story found it. A plan that
evicts a node which is still heard now waits K+2 slots for the reports to settle.

## At the strictest `crash_after`, a backlog could change epochs for ever

With `crash_after = 4`, at 500,000 requests a second on an overloaded host, taking up an epoch's backlog made nodes miss four
frames. That ended the epoch before any result left, and the next began with the same backlog: 3,100 epochs in 145 s. A random
chaos run found it (seed 5010). While epochs keep being short, the silence that marks a crash now doubles.

## Thousands of handshakes on one thread outlasted the gateways' patience

With TLS, `load --gateways 2000` took 14 to 19 s to start: gateways hung up after 2 s on handshakes that their own thread
had not yet come to, and dialled again. Found by timing the start. The tool now connects 100 at a time, and keys are P-256
as was intended. See [encryption.md](../decisions/encryption.md).

## A copy delayed every answer, and opening accounts outran the checkpoint

Found by `clockwork bench --scenario wipe`. A joiner kept so much in flight at the disk that p99 was 62 ms; a node now
moves one part at a time. After accounts were opened in bulk the log stayed full enough to refuse requests; a checkpoint
now hurries while the log is over half full. See [coming-back.md](../decisions/coming-back.md).

## A node wiped a good disk on the word of a rotten one

A restarted node asked its sibling for the end of the log. That end had rotted, the sibling said "gone", and the node took it
to mean that it was too far behind and cleared its disk, which the epoch still counted on. Then the sibling lost power. One
flipped bit and restarts had **lost the shard**; the cluster refused rather than answer wrongly. The first campaign of 100,000
seeds found it, at seed 17987. A node now keeps its disk while the record lists it, and gives it up only for a checkpoint that
is ahead of it.

## Three more from the second campaign, and one from the fuzzer

- **A joiner's clock could stay skewed for good** (seed 67223). It ran slow by as much as members that were slewing back toward
  their wall clocks, so it never came down to them. It now runs four times as slow.
- **A joiner with small parts kept its shard throttled** (seed 75749). Each tiny entry takes a block of the log, so it fetched two
  in a round trip. A stretch is now at least sixteen blocks.
- **The simulator misjudged its own assumption** (seed 26261). A swap on its way left a node with a damaged disk as its shard's
  only member, which is beyond f. A second harm to that disk hid the first, so the node was thought to have its log in memory. The
  cluster had rightly refused. The simulator now goes by the first harm.
- **A report that held slot 2^64 - 1 overflowed the next record.** Only a node's own key can send one. The `frames` fuzz target
  found it after seven minutes. Such a datagram is now malformed.

## One long stall could shrink a lane's room

A stall that filled nearly all of one window looked like a lane that had become very slow, and the room then took over a second to
grow back. A benchmark with a stall of 332 ms refused 103,000 requests; the unit test had tried only stalls of 150 ms. The room now
shrinks after two such windows in a row, and returns at once.

## A repair could be too large for the receiver's buffer

Where the MTU was larger than the socket's buffer, a repair of a whole window was one datagram that never fitted, and the link
stood still for good. The third campaign found it (seed 45909). A piece is now at most half a window.

## A lane with small frames could queue half a minute of work

With one command in a frame, a surge left a queue that outlasted every retry's deadline, so the lane worked flat out and no answer
came in time. The fourth campaign found it (seed 58055). A lane now takes no more for a shard than it can frame in a second.

## A peer whose name resolved late got small datagrams for good

The size of a link's datagrams was worked out once, at the start, and was Ethernet's for a peer with no address yet. It was found
by reading the code. The size now comes with the address, each time that either changes. A node whose own name did not resolve yet
refused to start, and now listens on every interface.

## Hedged calls kept a slow etcd from ever catching up

A call was sent again every 10 ms, mostly on a new stream, so six nodes made 600 handshakes a second of an etcd that was already
short of processor time. `etcd_and_two_of_three_killed` found it, pinned to two busy cores. Hedges now back off (etcd.md).

## Redials made a failover at the peak take 255 ms

Thousands of gateways redialled a dead replica within 10 ms, over and over, while their backlog waited. The first `bench --scenario kill`
with 2,000 gateways found it. A busy gateway that is still served now dials at leisure (peak-faults.md).

## An overloaded door served whoever came first

With hundreds of connections the limit of three times the free room swung with each slot's answers, and the busiest gateways got
two or three fair shares. `bench --scenario overload` found it. An overloaded lane now has a ration (peak-faults.md).

## The simulator underrated how far ledger time can lag

Three of the first 10,800 seeds with holds in the workload failed. In 8202671 a lone survivor learned 1.2 s late that its swap had won,
and served for 2 ms with the time of that swap, between two of the judge's readings. In 8304571 and 8304993 a late lane put new
requests into slots up to 40 ms old. Rule 5 allows both, but nothing had depended on ledger time that finely. Expiries and midnights
are now allowed the lag measured as each epoch begins, and eight slots. The other checks keep the error that they had.

## The simulator compared two states at different entries

Seed 799311671263 said that copies with the same log differed in state. Both had committed slot 4,142, but only one had slot 4,143
applied ahead at that instant. A slot later both had that one's digest, so the ledger was right. The last comparison now waits until
the copies are equally far ahead as well.

## `init` let a member of etcd share a replica's machine without a word

For two replicas it warned of nothing, as losing that machine stops neither. But Rule 5 counts the replying member's clock as a witness
apart from the replicas. One stepped clock would then be two of three, and could carry ledger time ahead for good, expiring holds and
shortening the retry window. Found by reading, and not reproduced with real clocks. `init` now warns. Ignoring such a member's clock
was only reasoned about: a lone survivor would then have no witness for the jump that it needs after an outage.

## An advice could repeat a capture or a partial reversal

The whole message type was part of an ISO 8583 message's name. So a completion sent as 0200 and again as 0220 captured twice, and a partial
reversal sent as 0400 and again as 0420 released twice. Reading the code found it. An advice now has its request's name.

## Gateways kept the wrong standby after a replica had come back

Found on separate machines, by losing one replica 18 s after the other had been cut off and had rejoined. A gateway returned to its
home, but kept whichever standby it had found first, and a replica comes back a node at a time. At the next failure one survivor got
790,000 requests a second and another 190,000; waits reached 2 s and 4,188 requests ended as unknown. No answer was wrong.
A gateway now keeps dialling its proper standby too. The same faults then cost 177 ms.

## Two dozen nodes swamped etcd at every change of epoch

Found on separate machines, with 3 × 8 nodes and one core for each member. All nodes call at once, so replies take longer than the
10 ms after which each hedged. The hedges made the leader miss heartbeats, and a false eviction stopped payments for 2 s. The first gap
is now 2 ms for each node of the grid.

## A part that came early for the next load hung the others

It reached the old part 0, was refused as a second process for its part, and left the rest waiting. Found by running loads back to
back on one port. If the first process has left, the second is now told to keep asking.

## The simulator judged ledger time by the arbiter's clock as it is, not as it was heard

Seed 91200626 failed `LedgerTime`. The arbiter's clock was an hour ahead when the proposer read it, and was stepped back
0.2 ms before a node's clock was stepped 25 s ahead. The proposer so had two witnesses for 25 s, while the judge counted only
clocks that were ahead at the same instant. No protocol can know a remote clock's present reading, so the judge was wrong. For a
swap that wins, it now also counts the one reading that the arbiter last gave that proposer. `TrustOneClock` is still caught.

## One slow shard got requests for the others refused

The door's room and ration were by connection, over all shards. Found by reading, and shown by a test with one shard that does not
answer. Each shard now has its own ([rations.md](../decisions/rations.md)).

## Lanes kept unequal rations, and under a large overload never settled

The rationer was tested with one lane. A model of four on one queue gave equally greedy gateways shares that differed up to sixfold.
Rations now converge ([rations.md](../decisions/rations.md)).

## An overloaded link looked like a skewed clock

Found on separate machines, where a lone shard that was offered too much fell to half its rate or less. A queue in one direction made a
healthy node declare its clock unfit, and its return throttled the lanes. See [overloaded-links.md](../decisions/overloaded-links.md).

## A busy joiner was not waited for

Found in the same runs: seven changes of epoch in six seconds, none of which admitted the joiner. It said "not ready" while it applied
each stretch, which ended the members' wait. See [catching-up.md](../decisions/catching-up.md).
**A drained node could not come back until `crash_after` had passed.** Its peers went on counting the old process as alive,
and a live incarnation shuts out the next. The `drain` story, whose `crash_after` is 100 s so that only a handover can pass
it, found this. Peers now give up a node that has drained after 50 to 200 slots.

## A drained node could not come back until `crash_after` had passed

Its peers went on counting the old process as alive, and a live incarnation shuts out the next. Found by the `drain` story, whose
`crash_after` is 100 s so that only a handover can pass it. Peers now give up a node that has drained after 50 to 200 slots.

## A power cut could leave a hole in a copy's feed

Found by a storage test that cuts the power at each step of an append; 8,800 simulated runs, a third with the feed, had not. Of
three segments made since the last checkpoint, the middle one's name was lost and the newest kept, so recovery took the feed to be
whole. The directory is now synced for each new segment.

## A stale open segment stopped the feed's budget

Found by reading, and then shown by the same test. If a power cut lost the rename that closed a segment, that one passed for the
growing one whenever the real one was being replaced, and once it was the oldest nothing was removed again. The growing segment is
now named by whoever holds it.

## A late ISO 8583 reversal that overtook its hold left the hold standing

A full reversal dated over 60 s after its hold only closed the hold. If it came first it got `25`, which says not to repeat it, and the
hold was then approved for a week. Found by the outside audit. When there is no hold to close, the edge now also sends the ledger's
`reverse` before it responds, so the hold is declined if it still comes.

## `bench` reported no new epoch after a freeze

Seen in its summaries, and then in one of four 6 s runs of 3x2 that froze two replicas. The sampler saw in `/proc` that a node ran,
and asked it a moment later, when it was frozen. The freeze is due at a whole number of sampling periods, so this was no rare race.
Each frozen node then cost a second's timeout, and that run's samples covered 1.9 s of the 6, all before the fault. Its cores, bytes
and timings were of that part too; its waits and its check, which come from the load, were right. The sampler is now told before the freeze.

## Returning replicas stalled the cluster for longer than their loss

Found on separate machines, with 3 × 8 nodes: an epoch for each joiner, up to 781 ms with no answer, and no back-off for one that kept missing
its admission. See [catching-up.md](../decisions/catching-up.md#sixteen-joiners-at-once).

## A stranger who did not read could hold up a node's health check

Found by reading. The one thread of the `metrics` port wrote each page with a blocking call. Behind 40 callers with tiny windows who asked
for `/metrics` and read nothing, `/healthz` took 2.0 s (0.4 s behind 8). Writes now wait in the same poll as reads: 0.03 s. One run each, on
a busy machine.

## Those who may only read could crowd a node

Found by reading, and never seen in a run. On the transfer port a backup shared both the seats, where a newcomer pushes out the oldest, and
the 256 open calls with joiners. And a backup or a reader of the feed could send a request of 64 MiB in every seat, which the node would
buffer: 16 GiB for a backup. Now each role has its own seats, backups leave half of the open calls, and those requests may have 4 KiB.

## Three faults of the feed's reader

Found by reading. `read` with a wait of zero looked at the time before it took anything, so it never returned a change. After a block that
could not be decoded, the next `read` went on without that slot, instead of failing too. And it dialled the first address of a name, which
may be IPv6, although a node whose name has both kinds listens on IPv4. Gateways already chose rightly, and both now use `net::look_up`.

## A restart could take a node down for good over a damaged certificate

Found by reading. A running node ignores a damaged certificate file, and one that starts cannot. Before a restart a node checked its cluster
file for that reason, but not its certificates. It now checks both.

## A restored cluster's feed went on from a position of the old one

Found by the outside audit. A position from after the backup lies among the slots that a restore skips, so the reader went on without a word,
and settlement kept changes that the ledger had lost. The reader now fails if its first block leaps those slots and its position is among them.

## A repeated import called an account without a profile a conflict

An account that has no profile reads zeros once another in its shard has one. `import` compared those with the row's empty profile, so
without its bookmark it reported the line as wrong and opened nothing. Found by reading, and shown with two lines. Zeros
now match an empty profile.

## A web page could read accounts through an edge without TLS

The edge refused calls with an `Origin`, but a browser sends none when a page reads from its own site, and a site can point its name
at 127.0.0.1. A page shown on the edge's machine could so read balances, holds and profiles, though change nothing. Found by reading,
and shown with curl's `Host` header, not with a browser. Without TLS a `Host` that is a domain name with a dot is now refused.

## `init` gave the feed's part of the disk away

With `--set feed_bytes`, the disk budget still took four fifths of the disk, so the two together could fill it. The guide told the
operator to subtract it by hand. It is now counted, also when `init` only says how many machines it takes.

## An epoch could begin a whole outage behind

A survivor's swap won, but the reply came 10 s or 65 s later. The node set its slot clock to the record's first time and served for some 200 ms
before it sealed for the lag: expired holds still counted, and after a minute new IDs were refused as `invalid`. Found by the outside audit on
separate machines. The simulator had seen the lag, and its judge had been taught to excuse it, but none of its outages was long enough to
make an answer plainly wrong. The new story `long-outage` failed in 40 of 60 seeds. The fix is in [ledger-time.md](../decisions/ledger-time.md).

## A starved node made its healthy sibling look skewed

With `crash_after` at 352, one of two nodes ran only now and then. The other declared its own clock outside the bound, and was left out three
times in 15 s. Found while trying the doctor's advice. A window's best reading is good only if there are many, a starved node cannot steer its own
clock, and between two nodes the blame goes by wall clocks, which is a toss of a coin. The new story `starvation` failed in 9 of 200 seeds. A node
that ran in under an eighth of a window's slots is now no witness, and 600 seeds pass. The real run was not repeated.

## A cold start waited for "nobody"

If the missing copy's replica was gone from the cluster file, the node rightly waited for it, but its message left out every name outside its own
grid. Found by reading.

## `accept-loss` forked a shard that was serving

Found by [following the runbook](../runs/runbook.md). A restarted node that cannot hear its sibling says that the shard "waits for" it, and sets off
`ClockworkEpochStuck`, while the sibling serves. `recover accept-loss` then named the *serving* copy's slot as the bound of the loss, and let the
stale copy begin an epoch: both served, and the check found 3,519 breaches of "an acknowledged request keeps its effect". It now refuses while
the awaited copy answers the operator. One that the operator cannot reach either must still be made sure of by hand.

## `init --etcd` ignored `--data-dir` for etcd

Found by following the runbook: etcd's members kept their data beside the cluster file, which is `/etc/clockwork` on a deployed host.
Choosing etcd replaced the whole `[arbiter]` table, after the folder had been put in it. The order is now the other way round.

## Of two moves at once, one was lost

Found by the audit. Each read the cluster file, drained its node, and wrote the file back, so both said that they had moved and the file had one
of them. `move` and `replica` now lock the file, and read it again after the drain, which also keeps an edit by hand.

## Two alerts stayed silent

Found by [following the runbook](../runs/runbook.md#the-second-pass). `ClockworkIdMemoryShort` looked only at the retention, which keeps growing while a full
memory has nothing old enough to forget and refuses requests. It now fires for that too. `faults_injected` left out the disk's fault, and now has it.

## A command printed its answer, and then aborted

In the run of all tests on two busy cores, `clockwork balance` was ended by a signal after it had printed a right answer. A script would
have taken an approved payment for a failure. 7,000 repeats did not show it again, so we read what runs at exit. AWS-LC wipes its
random state there, and aborts if a thread then asks for random bytes *for the first time*. The client made its first handshake on the
caller's thread, so the gateway's own thread first needed them when it dialled a dead node again.

With one node dead, and a preloaded library that makes `exit` last 400 ms, a program that connects and exits aborted 20 times of 20.
The gateway's thread now makes the first handshake itself, and it aborted in none of 20. No test holds this. A node or an edge could
in principle end the same way, if one of its threads shook hands for the first time just as it stopped; that has not been seen, and is [now prevented](abort-at-exit.md).

## A test needed a package that nothing had fetched yet

`only_tests_turn_the_planted_bugs_on` ran `cargo tree --offline` over the whole workspace, which fails with an empty cargo home, as
the Python package is built later. It may now fetch.

## A report that named no node stopped its reader

A report says which member sealed first. If a sender with a valid key put a number of 64 or more there, the node that proposed the next epoch
panicked as it wrote the reason down. The `frames` target found it in a minute and a half. Such a cause is now ignored.

## The doctor could report a loss of over 100%

By rounding, after a forged probe with a huge number. The `probes` target found it. It now divides before it multiplies.

## `feed --until-now` took its end from an evicted replica

Found by an outside audit. The reader asked the first replica that called itself a member where its log ended. One that had been cut off or paused
did so for a while after its eviction, so the reader left out acknowledged payments and exited with 0. `--from now` had the same flaw. Both now take
their slot from a read that goes through the shard's log ([feed-integrity.md](../decisions/feed-integrity.md)).

## Clusters restored from one backup accepted each other's feed positions

Found by an outside audit. Each began exactly 2^40 slots after the backup, so they used the same slots, and a reader of one went on in the other
without a word. The cluster's ID now chooses the first slot, and a reader refuses a position among the skipped slots or beyond the end of the log.

## Chosen request IDs stopped the cluster

The ledger's tables used XXH3 without a key, so one gateway could send 100,000 IDs with one hash, and applying them took so long that the nodes evicted
each other. An outside audit found it. [Every such hash now has a secret key](../decisions/keyed-hashes.md). `ledger/tests/ledger/collisions.rs` sends colliding IDs,
account numbers and payloads, and shows each attack working without the key.

## Corruption in the feed went unnoticed until the last good copy was gone

Found by an outside audit. A closed file was checked only when a reader asked for it, and `wait` and `--reach` judged the feed by the files' names. So they
let an operator replace the only disk with a sound copy. A node that did meet a bad block also dropped the rest of that file. The files are now scrubbed, their sound
blocks are kept, and both commands have them read first ([feed-integrity.md](../decisions/feed-integrity.md)).

## ISO 8583 moved the wrong money

The edge ignored every field that it did not need. So a 0200 that quoted its 0100 debited a second time, a foreign amount was debited at face value, and a
refund with field 25 = `06` captured a hold. An outside audit found them. The edge now has [lists of what it allows](../decisions/edge.md#allowing-only-what-is-understood), and declines the
rest. The tests in `edge/src/iso8583/allowed.rs` hold each case, and try every field.

## Other roles could take every connection from gateways

A TLS edge limited each certificate to three quarters of its connections, so two certificates could fill it, even of roles that may send no request. An outside audit
found it, and a node's port for gateways had the same flaw with issuers and backups. Both now have a quota for each role (`net::RoleQuotas`), and a test that fills them.

## One burst made live nodes look dead, and resending repeated it

Found by an outside audit. An entry was applied whole, however long that took, and a frame of short reads could ask for 61 MB of profiles. The epoch that the
silence ended was followed by one that logged the same commands again. Work now stops after half a slot, frames count their answers, and repeated resending
backs off ([bursts.md](../decisions/bursts.md)). The scenario `slow-entry-looks-like-a-crash`, the tests in `protocol/src/ordering/sequencer.rs` and the chaos scenario `flood_of_long_answers` hold this.

## A flooder got other gateways refused

Found by the same audit. Admission shared out a count of requests, while the sequencer filled by bytes and refused whoever came next. Both now count
[one cost](../decisions/bursts.md), and invalid requests are refused before they take any. `router/tests/loopback/bad_gateways.rs` and the chaos scenario `flood_of_long_requests` hold this.

## One machine's clock could carry ledger time days ahead

Found by an outside audit. Rule 5 checked wall clocks only as an epoch began, and trusted the monotonic clock from then on. A jump of that clock was
followed by a lone survivor, and by everybody in an epoch's first second. Fresh holds then expired, and the held money was spent. The simulator never made a
monotonic clock jump. Every slot now needs the word of two wall clocks ([ledger-time.md](../decisions/ledger-time.md)), and the scenario is `lone-survivors-clocks-jump`.

## `rebuild-record` rested on a sleep, and believed a damaged folder

Found by reading, and confirmed by [the model](../decisions/recover.md). The command slept for a second so that the old arbiter's last replies would have arrived, but a
paused node could take one later. It also accepted the record that a node had salvaged from a damaged folder, although a newer one could have been in the
damaged part. Either way two records could claim one epoch. A node now discards the reply that it awaits when it testifies, and a damaged folder vouches for nothing.

## `accept-loss` could lose more than it announced

Found by reading, and confirmed by [the model](../decisions/recover.md). The command named the end of the longest log as the bound of the loss, but a node that did not hear
that replica went on from its own shorter log. The consent now carries the bound.

## A joiner could take entries that an accepted loss had given up

Found by the model. A joiner keeps fetched entries across a change of epoch if their source called them committed, and an accepted loss makes that untrue.
A member that later fetched from that joiner stopped as forked. Such entries must now lie within the record's cuts.

## The second design's first runs

The simulator found these when it first ran independent shards and routers, before any release had them. Each scenario failed without its fix.

| Bug | Fix | Scenario |
| --- | --- | --- |
| Shards began tens of milliseconds apart, each by its own wall clocks, and were then pulled apart by 1 ms between two readings of each other. | A new process listens before it joins, and the pull is gentle near the wall clocks. | [shards-keep-their-own-time](../../testing/sim/scenarios/shards-keep-their-own-time.txt), [shards-catch-up-with-their-wall-clocks](../../testing/sim/scenarios/shards-catch-up-with-their-wall-clocks.txt) |
| Members that did not serve had no vote in other shards, so stalled shards drifted apart. | Every member votes. | [stalled-shards-drift-apart](../../testing/sim/scenarios/stalled-shards-drift-apart.txt) |
| One of two shards, with a clock that was behind, set the other's clocks back and stalled it. | In a tie a shard slows down instead of stepping back. | [one-shard-sets-back-another](../../testing/sim/scenarios/one-shard-sets-back-another.txt) |
| A request that arrived while a slot clock was days ahead waited for that time, and so did all behind it. | Any reading after its arrival satisfies Rule 14, so it takes the earliest. | [request-waits-for-a-clock-that-jumped](../../testing/sim/scenarios/request-waits-for-a-clock-that-jumped.txt) |
| A member that ended each epoch and was back in time for the next never met its back-off, so nothing was decided. The argument for removing the doubling failure timeout had missed it. | One that is blamed twice running is left out. | [backlog-changes-epochs-for-ever](../../testing/sim/scenarios/backlog-changes-epochs-for-ever.txt) |
| A replica that was cut off from its peer and from all routers could win the swap, and its shard then served nobody. | Members ask their routers as an epoch ends. One that none answers waits before it proposes, and loses a tie. | [unreachable-replica-wins-the-swap](../../testing/sim/scenarios/unreachable-replica-wins-the-swap.txt), [replica-that-hears-nobody-stays](../../testing/sim/scenarios/replica-that-hears-nobody-stays.txt), [unreachable-replica-outwaits-a-hung-disk](../../testing/sim/scenarios/unreachable-replica-outwaits-a-hung-disk.txt) |
| A minority waited exactly as long as the majority that was leaving it out, so a node that heard nobody could evict both healthy ones. | The two waits differ again. | [deaf-node-evicts-a-healthy-one](../../testing/sim/scenarios/deaf-node-evicts-a-healthy-one.txt) |
| With K losses in a row in both directions, a router heard one reply in (K+1)² slots, and refused requests. | Question and reply are repeated K+1 times before it gives up. | [losses-both-ways-silence-a-replica](../../testing/sim/scenarios/losses-both-ways-silence-a-replica.txt) |
| A router's pings shared the path between two replicas, so K losses in a row could take 2K frames and end the epoch. | A node's router does not ping its own shard while its replica serves. | [pings-crowd-out-frames](../../testing/sim/scenarios/pings-crowd-out-frames.txt) |
| A replica asked a dead router in every slot, for ever, whether it had its replies. Found by reading. | It closes a session that is hung. | [dead-router-is-asked-for-ever](../../testing/sim/scenarios/dead-router-is-asked-for-ever.txt) |
| A router that missed the news of an epoch refused requests until its next ping. Found by reading. | With no serving replica it asks every 10 slots. | [news-of-an-epoch-is-lost](../../testing/sim/scenarios/news-of-an-epoch-is-lost.txt) |
| An epoch whose log was an hour ahead of the clocks said that it served, and queued requests. | It says that it is stalled. | [clocks-set-back-during-a-sync](../../testing/sim/scenarios/clocks-set-back-during-a-sync.txt) |

## A restored cluster said that it served while it waited for its clocks

Found by `a_restored_cluster_waits_for_the_clocks_rather_than_take_ledger_time_back`. An epoch began as serving and counted as stalled only 200 ms later, even
if its first slot was 20 s away. No answer was wrong. Such an epoch now begins as stalled.

## A router stayed with a replica that no longer heard it

Found by the chaos scenario `router_cut_off_from_one_replica`. A router took any datagram as a sign of life. But a replica that no longer hears its
router keeps sending, because its last replies are never acknowledged. So a cut in one direction held that router's requests until the replica closed
the session, after `hung_after` and not `crash_after`. Only a datagram that acknowledges a newer heartbeat counts now, and the scenario is
`deaf-replica-keeps-its-router`.

## A flooder that sent in bursts got modest gateways refused

Found by the chaos scenario `flood_of_long_requests`, in which 126 of the load's requests were refused. The quota is scaled from what the greediest
connection has in flight, and that was sampled only from those that had sent in the last 16 ms. Between two bursts a modest gateway looked like the
greediest, and the quota fell below what it needed. The last peak now counts until enough has been answered to account for it.

## A node that had drained or rejoined slowed its shard down

Found by the audit's `upkeep_drains_at_once_2x1`, in which a survivor stalled for 1.7 s and refused 12,649 requests. A drained node is a joiner for its last
50 ms, so its source kept the log for it, and went on doing so for half of `hung_after`. A small log passed 70% in that time, and the shard throttled itself
so hard that the log never filled, which would have ended the wait. `upkeep_every_node_moves_2x2` then showed the same after a joiner's admission. A source now keeps
nothing for either. The scenarios are [drained-node-pins-the-log](../../testing/sim/scenarios/drained-node-pins-the-log.txt) and
[admitted-joiner-pins-the-log](../../testing/sim/scenarios/admitted-joiner-pins-the-log.txt).

## Drains on two shards took a gateway's home and its standby together

Found by the audit's `upkeep_drains_at_once_2x2` ([finding 36](../runs/audit.md)). A gateway's home and standby are of different shards, and shards drain independently, so
both could leave at once. The gateway's requests then waited for a new TLS handshake, which a node does at a lower priority than its requests. On a starved host that
outlasted their deadline. A gateway now keeps one more connection, so that it has every replica of its standby's shard, whose last replica never drains. Raising the
handshakes' priority would have given it to strangers too. The client's test is `drains_that_leave_one_replica_of_each_shard_cost_no_gateway_a_handshake`.

## A node that was setting its clock said that it was still reading its disk

Found by the test `each_shards_configuration_is_rebuilt_alone_and_one_that_the_arbiter_has_is_left`. A new process tells its peers nothing of its log until it has heard the other shards' clocks.
It told `recover rebuild-configuration` the same, which then refused, and suggested going on without that node. What a node tells an operator no longer depends on its clock.
We first blamed the test's wait and made it longer, which changed nothing; the test is as it was.

## 66 nodes did not start on two cores

The chaos scenario `sixty_six_nodes` passed on 32 cores, but on two its nodes did not all serve within 282 s. Even with slots of 20 ms, an idle node of that cluster woke 230 times a second and took 3% of a core,
so the 66 filled both cores, and their other threads starved. We first suspected only the pings that every built-in router sent to every node. Spacing those 20 times further apart
did not let the scenario finish within 75 s in three runs, so that change was dropped.

Every process also agreed on keys with every other as it started, and visited every shard's route in every slot. Since `f3db976` it does both only for those that it has something to send to
([scaling.md](../runs/scaling.md)). The scenario then passed on two cores in five runs of five, in 41 to 47 s each.

That was not the end of it. Under its load the nodes still ask for about 3% of a core each, which is all that there is, and once the rest of the machine was busy it failed twice in four runs. No answer was wrong.

- `status` said that shards did not serve, although they did. Its 68 calls each had 1 s for a handshake. (That run kept no output; the same cluster and cores showed it in one call of 18.) It now gives the silent ones a second call of
  5 s, if many were silent or any answer was slow.
- The harness waited in vain until every node served, although its last look found them serving. The core threads, at a raised priority, left too little for any other thread. On a host with over eight processes
  for each core, a node now leaves all its threads at one priority.

The scenario is unchanged. After both fixes it passed in six runs of six on two cores of a busy machine, in 74 to 149 s, and with witnesses (`dda1546`) in three of three, in 40 to 63 s. It has little to spare there.

## Three errors misled

Found by trying the product as a payments engineer would. An amount of `"0"` got "invalid value: string", which reads as a wrong type. An account with a positive
limit, the usual way to write a credit line elsewhere, got only `invalid`. And a hold that was placed with 32 hexadecimal digits was listed as a ULID, which the command
line did not take, and shown by DuckDB as a UUID, which HTTP did not take. Errors now name the bound that was passed, `invalid` is explained from the request, and IDs are
written in one way and read in all three.

## A late request that had been applied could be reported as refused

Found by reading every use of `too_old` after late requests had been added, and before any release had them. When an epoch ends, a sequencer frames its unanswered
commands again. If the first frame counted and the ledger has forgotten the ID since, the second is refused, so the router reports `unknown` in place of that
`too_old`. It did not do so for `archive_behind`, which a late request gets for the same reason. No money could move twice, but a refusal would have had an effect.
The simulator had not met it in 1,000 seeds, but a campaign of 6,000 that was running meanwhile, without the fix, met it twice. The test is `a_ledger_that_has_forgotten_cannot_refuse_a_request_that_was_framed_before`.

## A stand-in advice could take money out of a hold

Found by reading, before any release had advices. When an 0120 met the hold of its own 0100, the edge reduced that hold to the advice's amount, in case the network had approved less.
But networks store advices and forward them later, so the hold may have grown since: in the test, a hold of 6,000 fell to 1,000. And the advice of a refund was matched to whatever it quoted,
which may be the purchase, so it was refused, or, if it told of a decline, reversed that purchase's hold. An approving advice now never lowers a hold, and a refund goes only by its own name.
The tests are `a_delayed_advice_takes_nothing_from_a_hold_that_has_grown_since` and `the_advice_of_a_refund_leaves_the_purchase_that_it_quotes_alone`.

## An import left two entries in the idempotency table for each account

Found by reading, before any release had it. An import dated its IDs back by 105 s, so that they would soon be forgotten. Late requests made the ledger keep a further entry, for a whole retry window,
about any ID that is over half a window old. Nothing failed, since no test counted the entries. [import.md](../decisions/import.md) has the fix, and the test is
`an_import_leaves_no_more_than_one_remembered_request_for_each_account`.

## A witness's log filled before its replica was given up

Found by `one_crash_never_stops_a_shard` on real processes, before any release had witnesses. We had sized a witness's log by its commands, at 21 bytes each. But every
write to a log fills whole pages, so with a write in each slot it takes about 4 MB a second at any load: a ring of 4 MiB was full after 0.9 s at 10,000 requests a second.
The default of 256 MiB would have been full after about 57 s, and a replica is given up after 60. One crash would then have stopped its shard for some seconds. No answer was at
risk. The default and `init` now add 6 KiB for each slot of `replace_after_millis`, and `crates/config/tests/cluster_file.rs` checks that.

The same scenario showed that the alarm "no spare has room" was never raised if the replica was given up during a change of epoch.

## Every witness took its log for full

Found by the first run of `survivor_destroyed_after_a_false_eviction` on real processes. A witness asked whether its log was out of space just before it started a write, and
entries that had yet to be handed to the disk looked like entries that had found no space. It then asked to be replaced, and with no other spare its shard
refused requests until the absent replica was given up. A log now remembers whether its last write left anything behind.

## A bulk load silenced the link between two replicas

Found on separate machines, where opening 80 million accounts evicted live replicas. A sequencer sent whatever its frames held, and the excess queued in the network. A link now keeps in flight only what its path delivers.
The scenario is `bulk-load-floods-a-link`, and [congestion.md](../decisions/congestion.md) says which evictions this does not explain.

## False evictions and one destroyed disk left a hole in the feed

Found by [the audit](../runs/audit.md), in `spares_keep_the_feed_of_a_copier`. A retired replica whose witness was paused copied a checkpoint and rejoined, which freed the witness. Only then did it fetch the feed that it
had skipped, and the other replica was destroyed first. Rule 18 had been thought through for the accounts alone: the old log also stands for changes that no checkpoint has.
The replica now fetches those before it changes over. The simulator had missed this because it excused a hole after any harm to a disk; where answers are on two machines it now asks for two.

The blocks are fetched oldest first and put on the end of the replica's own feed. We considered the existing repair, which goes from the newest backward and stores separate files. But a replica that then went back to its own
files would have had a gap for a while, and the same blocks twice within its budget. We also considered not copying until the replica is released, which stops the shard for `replace_after` whenever a witness dies.
The price of the fix is that such a copy takes longer, by the missed feed at `copy_bytes_per_s`, and the shard may be refusing requests meanwhile. A recruit or a wiped replica still fetches its feed afterward, as it has no copy to give up.
The scenarios are `copier-leaves-a-hole-in-the-feed` and `copier-goes-back-with-part-of-the-feed`.

## What the simulator found in witnesses

All but one of these were found by its first campaigns with spares, before any release had witnesses. Each scenario fails with its fix reverted. The first two broke the promise of
f+1 copies, and were seen only by the check that reads the members' disks: in neither run was an answer lost, since no further machine happened to fail.

| Bug | Fix | Scenario |
| --- | --- | --- |
| **An epoch answered from too few machines.** With three replicas, a spare was recruited while the replica on its own machine was away. When that came back the epoch had three members on two machines, and members count only each other. | A plan that is short of machines names one member on each. No spare is recruited beside a replica, or while one is unheard and not yet lost. | [two-replicas-on-one-machine](../../testing/sim/scenarios/two-replicas-on-one-machine.txt), [recruit-shares-a-machine](../../testing/sim/scenarios/recruit-shares-a-machine.txt) |
| **A serving replica was released as lost.** Its peer had been cut off, but heard a standby, and so counted the others as away. It came back during a pause of the first, and gave that one's disk up at once. | Absence counts only while in touch with the members of the latest epoch, and starts afresh for whoever an epoch names. | [cut-off-replica-gives-up-its-peer](../../testing/sim/scenarios/cut-off-replica-gives-up-its-peer.txt) |
| A retired replica whose witness was destroyed could neither fetch nor clear its disk, so the shard stopped for `replace_after`. | It copies a checkpoint beside its own files. | [retired-replica-outlives-its-witness](../../testing/sim/scenarios/retired-replica-outlives-its-witness.txt), [retired-replica-loses-its-source](../../testing/sim/scenarios/retired-replica-loses-its-source.txt) |
| With three replicas and two machines destroyed, the last spare could be a retired witness that no log reached back to. It could not give up its stretch before an epoch had freed it, so the shard stopped for `replace_after`. | It skips to an entry that every retired replica reports, and tells proposers of that entry. | [only-spare-left-is-a-retired-witness](../../testing/sim/scenarios/only-spare-left-is-a-retired-witness.txt) |
| In the same case a retired replica found nobody to copy from, as the only members left were witnesses. The outside audit found this one on real processes, after some thousands of seeds had not. | It may copy another retired replica's checkpoint. | [only-a-retired-replica-has-a-checkpoint](../../testing/sim/scenarios/only-a-retired-replica-has-a-checkpoint.txt) |
| Nobody fetched from a witness that had restarted, as it was neither a member in good standing nor retired. | Any listed node may be a source. | [only-a-restarted-witness-has-the-stretch](../../testing/sim/scenarios/only-a-restarted-witness-has-the-stretch.txt) |
| A joiner stayed with a witness whose log ended before the cut. | It prefers a sealed log that is longer than its own. | [joiner-follows-the-shortest-log](../../testing/sim/scenarios/joiner-follows-the-shortest-log.txt) |
| A replica that heard nobody crowded a retired replica and its witness out of the plan, for ever. | While copies are too few, the plan forgets the reports of members that hear the fewest. | [deaf-replica-blocks-its-witness](../../testing/sim/scenarios/deaf-replica-blocks-its-witness.txt) |
| Such a replica went on saying for 500 ms that it heard a resting spare, so its healthy peer was evicted. | Reports leave out resting spares. | [deaf-replica-seems-to-hear-a-spare](../../testing/sim/scenarios/deaf-replica-seems-to-hear-a-spare.txt) |
| Three members could not reach the cut before an epoch had begun, and Rule 16 allowed no epoch without them: a full witness whose retired replica had failed, a restarted replica whose log was full of uncommitted entries, and one whose disk had been refilled before a cold start. The last two need no spare, only `min_copies` above 1. | Each counts as a real failure, so an epoch that answers nothing may do without it. | [full-witness-outlasts-its-retired-replica](../../testing/sim/scenarios/full-witness-outlasts-its-retired-replica.txt), [log-full-of-uncommitted-entries](../../testing/sim/scenarios/log-full-of-uncommitted-entries.txt), [refilled-disk-in-a-cold-start](../../testing/sim/scenarios/refilled-disk-in-a-cold-start.txt) |
| After an accepted loss a witness turned up, and the last replica applied its entries but proposed a cut at the end of what it had synced. It then stopped as forked, and an operator who wiped it as told lost the shard. | It proposes only once it has synced what is committed, and fetches nothing after that. | [loss-accepted-below-what-was-fetched](../../testing/sim/scenarios/loss-accepted-below-what-was-fetched.txt) |
| An epoch that was short of copies stopped calling the standbys when it sealed to admit one. If the seal took over 50 ms to sync, that witness was resting again, epoch after epoch. | The call lasts while copies are short. | The same script, which found it |
| Losses within the bound got a replica evicted as slow. | While datagrams are being lost, a member is late only after the time that K losses can cost. | [losses-look-slow](../../testing/sim/scenarios/losses-look-slow.txt) |
| A replica that had been slow was kept out for twice its last wait after a restart. | A restart ends that wait. | [restarted-replica-is-still-thought-slow](../../testing/sim/scenarios/restarted-replica-is-still-thought-slow.txt) |
| A router whose long datagrams were lost kept its gateways, if the shard had no other replica to try. This needs no spare. | It says that it does not serve. | [router-behind-a-black-hole-keeps-its-gateways](../../testing/sim/scenarios/router-behind-a-black-hole-keeps-its-gateways.txt) |
| A resting spare called its disk hung if `hung_after` was under 100 ms. | Only a log that waits for its disk can be hung. | [resting-witness-looks-hung](../../testing/sim/scenarios/resting-witness-looks-hung.txt) |
| When the replica set of a spare's place was removed, its replica drained and its witnesses did not, so the process never ended. | The whole process drains. | [replaced-replica-set-is-removed](../../testing/sim/scenarios/replaced-replica-set-is-removed.txt) |

Most of the stalls have one cause. Without witnesses, any replica in trouble could be evicted and put right afterward. Rule 16 takes that way out away, so each state that
only a new epoch could mend became a deadlock. More may be left.

## Nine bugs that a review of witnesses found

All were found by reading, before any release had witnesses, and each was then confirmed by a test that failed.

- **A cold start waited for ever for a replica that had caught up.** A retired replica had copied a checkpoint during the epoch, so it counted in a cold start only while it was ready.
  Readiness lasts 50 ms beyond the last fetch, and a joiner that has everything has nobody left to fetch from. One destroyed machine, a pause and a restart thus stopped the shard until an
  operator came. Any joiner whose log reaches the cut now counts. The scenario is `cold-start-needs-a-replica-that-copied`.
- **`accept-loss` threw away answers that a witness had.** While a retired replica fetches a witness's stretch, its shard says that it has no replica, and the command took that for a
  loss. Given the operator's consent, the replica went on from wherever it had got to, after a single real failure. The command is now refused until the fetch is over. The scenario is
  `loss-accepted-while-a-witness-has-it-all`.
- **A replaced node erased the last copy of its shard.** It erased its folder on reading a configuration with enough replicas, even if those had all been destroyed since. And `accept-loss`
  advised the operator to start that very node. It now waits to hear a replica that is a member. The scenario is `replaced-replica-has-the-last-copy`.
- **A node that lost its disk came to have a place in two shards.** It had replaced a replica of another shard, but started as a blank replica of its home shard, which kept that folder while it
  was short of a replica, and then recruited it. The other shard's cold start waited for it for ever. An empty folder with no place now goes at once, and a shard that awaits the process as a
  member comes before one that recruits it. The scenario is `blank-node-has-a-place-in-another-shard`.
- **`init --configuration` took a shard that had run for a new one.** It asked only the replicas on the shard's home nodes, and a node that has become a spare has none. With an empty arbiter, blank
  nodes could then have started a second ledger. It now asks every replica and witness, and so does `restore --configuration`. The test is
  `a_node_that_has_become_a_spare_still_shows_that_the_cluster_is_not_new`.
- **A node that lost its disk forgot that it was a witness.** It had been replaced, had got its place back, and was still a witness of another shard. Only its folders said so, and that shard's cold
  start waited for it for ever. A process now starts the witness that a frame is addressed to. The scenario is `blank-node-is-a-witness-of-another-shard`.
- **`rebuild-configuration` went back behind a witness that nobody had excused.** With the survivor of an eviction excused, the evicted replica's configuration was the newest, and did not name the
  witness. If that was down, the old epoch was stored without a word, although the witness had every later answer. Once an involved node is excused, every spare must now vouch or be excused too. Our
  first fix counted only spares that were silent, and the test then failed with one that was still reading its disk. It is `a_configuration_is_not_rebuilt_behind_the_back_of_a_witness_that_is_down`.
- **A witness could not be drained, although another spare stood by.** It counted the standbys itself, and hears none until they are called. The test is `a_witness_can_be_drained_if_another_spare_stands_by`.
- **Two hosts could count as one machine.** A machine's number was 16 bits of a hash of its name, and 1,000 addresses gave 994 numbers. A shard on two such hosts would have needed a witness for
  good, and with no spare would have refused every request. It now has 32 bits. The test is `hosts_of_a_large_cluster_count_as_different_machines`.

## A busy replica was evicted as slow

At the peak, with a spare, a healthy replica was evicted in four runs of four, and p99 was up to 113 ms. No answer was wrong. Its results were late because the shard was near its capacity, and late results counted as slowness.
A benchmark found it, by differing from the same run with `--spares 0` ([speed.md](../decisions/speed.md#a-busy-replica-was-taken-for-a-slow-one)). The scenario is [backlog-looks-slow](../../testing/sim/scenarios/backlog-looks-slow.txt).

## A witness stayed full after its base had moved

The only witness filled while a replica was paused, and the survivor was destroyed. The paused replica caught up and took over, but the witness called its log full again at once, and the shard stopped for good. No answer was lost.
The witness judged its ring before the log had been told of the new base, and that verdict stands until the next move. The outside audit found it in one run of five. The scenario is
[witness-stays-full-after-its-base-moves](../../testing/sim/scenarios/witness-stays-full-after-its-base-moves.txt).

## A router sent a batch again under losses within the bound

`cargo xtask sim --seed 11003067 --spares false` fails. Five of every six datagrams are lost, which is just within that run's bound. A router sends a batch again after about 270 ms, and one request in it
then ends as `unknown`, which the calm profile forbids. We think that the request was refused at the second attempt, and Rule 13 does not let a router pass that on. No answer is wrong. [The cause and the fix](losses-and-a-pause-add-up.md) came later.

## A restart with etcd set slot clocks back

A node that started alone took the earlier of its own wall clock and etcd's, which is rounded down to a second. So after a restart of everything, two shards went on 0.76 s behind, and placed requests before an answer that the other had
given. No answer was wrong. We had documented that as a limit, and the outside audit would not accept it. A node now takes its own clock if that fits the rounded reading. The test is
`a_lone_node_sets_its_slot_clock_by_its_own_wall_clock_if_a_rounded_reading_of_the_arbiters_allows`.

## A replacement could put two replicas on one machine

This has since been [fixed](two-replicas-on-one-machine.md).

`cargo xtask sim --seed 1591899201 --profile storm` fails ([finding 44](../runs/audit.md)). Two of three replicas count as lost. A spare on the machine of one is recruited for the other's place, since a plan knows only the machines of those that it
hears. The first then returns, and the shard has three replicas on two machines. A witness keeps new answers on three, but the older state is on two, so destroying those would lose it. Nothing was lost in that run.
The configuration probably has to record the machine of each place's holder.
