# The peak on one machine

The target is 3 million authorizations a second from 2,000 gateways at p99 10 ms, on at most 10 cores. This follows the
bottleneck as it moved. Unless a row says otherwise it is 2x2 on a 32-core virtual machine, one short run, checked.

| Step | How we knew | p50/p99 ms | Nodes' cores |
| --- | --- | --- | --- |
| The start (`f224183`), 80 million accounts | | 11.8/25.2 | 13.2 |
| [Confirmations and results at once](../decisions/news-at-once.md) | p50 was 3.4 ms with no load | 1.1 ms less | the same |
| [Gateways' batches by datagram](../decisions/gateway-datagrams.md), half the door threads; 20 million accounts | The doors had 9 of the 13 cores | 6.1/12.2 | 7.6 |
| [Turns of 3 ms](../decisions/slot-length.md), and [checkpoints' writes just after a sync](../decisions/disk-tails.md) | A disk of memory took p99 from 13.6 to 7.9 | 4.9/8.4 | 7.9 |
| [A third fewer bytes to disk](../decisions/disk-tails.md); 80 million accounts, 70 s | Spells of slow syncs every 40 s | 5.9/**134** | 7.9 |
| Busy threads kept off the disk's core; checkpoints in spare time | Below | See the final runs | |

## One thread at a time was slow

The run of 70 s was far worse than the short ones, and its syncs were fast. So we sampled every thread's running and waiting
time ten times a second, and looked at the worst moments. In each, one thread was 95 to 98% busy while its twins, with the
same work, were 60 to 70% busy. It was now a node's core thread and now one of the load's senders, and it lasted for seconds.

We first blamed an uneven share of gateways. But the disk has one queue, and core 31 had taken all 36 million of its
completions. A core thread that we moved by hand was 64% and 56% busy on other cores. On core 31 it was 97% busy in one
try, with p99 up from 9 to 39 ms, and 58% in another; we take it that a checkpoint ran only in the first. A saturated thread
never sleeps, so the scheduler never places it again. Nodes and the load tool now keep their busy threads off that core
(`net/src/host/interrupts.rs`).

The same samples showed all core threads at 80 to 85% for stretches, against 60% otherwise. A checkpoint may take four tenths
of each slot, and took them even while a burst was waiting. It now gets only spare time, until the log is half full. The two
changes landed together (`21711c0`), so the figures do not tell them apart.

## The load tool was part of the tail

With `dev` and `load --history`, as a user would run them, 40 s at 3M/s gave 5.6/43 ms, nearly all from a spell that began at
33 s. The history's 288 MB/s went to the nodes' disk, straight after the 16 GB that opening the accounts writes. `load` now
keeps the history in memory while there is room, and rests after opening many accounts. Neither makes the ledger faster. They
keep the tool out of the measurement. At 500,000/s it also had too few senders, and was itself 3 to 4 ms late.

## What did not help

| Tried | Result |
| --- | --- |
| Pinning each busy thread to a core of its own | 6.4/14.6 against 6.1/12.2. |
| Three shards | 5.2/15.5 on 10.0 cores against 4.9/8.4 on 7.9; at full size 5.8/12.1 on 10.3. Each core thread was as busy as before: what it saves in commands it spends on waking for more peers. |
| Four shards, 100 gateways | 5.8/13.2 on 13.0 cores against 4.7/10.8 on 8.2. |
| [Applying on arrival](../decisions/when-to-apply.md), [shorter slots](../decisions/slot-length.md), [a faster ledger](../decisions/apply-speed.md) | No gain at this rate. |

We had expected the bursts in the traffic to be what sets p99 at 3M/s. Without them it was the same: 5.8 against 5.7 ms on a
disk of memory, and 8.7 against 8.4 on the real one.

## The final runs

Commit `c902f00`, with only the report of `bench` extended to give the warming and each 10 s. The commands are in
[the report](first-design.md), and the windows and time lines in its tables. 80M accounts, 2,000 gateways, two shards. These are all
the runs, in their order, on two 32-core VMs. *Host* is the seconds that the cores waited for the host's, of a run of so many.
Waits are p50, p99, p99.9 and the longest decided, in ms; a dash is a percentile that fell among the undecided. Every check was clean.

| Run | Seed | Host | Decided | Waits | Worst 10 s | Waits in the warming | Sync p99, longest | Tool late, p99 | Cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3M/s, 600 s | 573476636 | 9 of 740 | 3.00M | 5.4, 13.5, 27, 73 | 41 | 6.5, 38, 118, 145 | 1.3, 53 | 0.4 | 9.55 |
| Kill | 1326398939 | 1 of 114 | 3.00M | 7.8, 46, 80, 147 | 57 | 8.7, 30, 35, 70 | 10, 57 | 0.4 | 6.4 |
| Freeze | 2404701738 | 1 of 114 | 3.00M | 11.2, 40, 94, 153 | 50 | 6.9, 31, 40, 80 | 11, 37 | 0.4 | 6.3 |
| Pause | 1405242195 | 1 of 115 | 3.00M | 6.5, 41, 57, 97 | 45 | 6.7, 33, 49, 76 | 11, 45 | 0.5 | 9.5 |
| Loss | 638456460 | 1 of 115 | 3.00M | 15.1, 45, 143, 157 | 98 | 6.7, 31, 37, 46 | 12, 123 | 0.4 | 8.9 |
| Hot account | 1413717625 | 1 of 130 | 3.00M | 5.9, 11.5, 14, 19 | 12.2 | 6.2, 20, 37, 54 | 1.5, 5 | 0.4 | 9.7 |
| 10k/s | 3455346628 | 0 of 48 | 10k | 1.9, 3.1, 4.3, 7.2 | 3.1 | 2.0, 3.8, 4.7, 6.3 | 0.9, 4 | 0.4 | 2.45 |
| Idle | 2790613553 | 0 of 39 | | | | | | | 0.125 a node |
| *The second VM:* the baseline and the staircase, below | | | | | | | | | |
| 4M/s, 60 s | 2019205187 | **56** of 191 | 4.00M | 11.3, 51, 75, 181 | 66 | 17, 71, 107, 188 | 2.8, 61 | 10.5 | 10.4 |
| Overload: 3M/s before | 3941088240 | 16 of 194 | 3.00M | 24, 46, 60, 71 | 51 | 9.8, 39, 88, 120 | 18, 41 | 0.6 | 9.7 |
| 8M/s | | | 6.47M | 3,389, -, -, 6,396 | - | | 2.6, 7 | **5,838** | 8.6 |
| 3M/s after | | | 2.68M | 1,703, -, -, 6,388 | - | | 2.1, 7 | **5,805** | 8.5 |
| Three replicas, kill | 1947881572 | **483** of 138 | 2.27M | 164, -, -, 1,303 | - | 33, -, -, 572 | 37, 197 | 208 | 7.6 |
| Three replicas, 600 s | 2939226465 | **1,099** of 741 | 2.92M | 19.7, -, -, 2,440 | - | 85, -, -, 1,128 | 15, 213 | 78 | 12.4 |

- **Ten minutes.** The worst 10 s is of any ten consecutive seconds, and so exceeds the worst fixed window, 37.5 ms. Two spells, from 250 to
  270 s and from 330 to 370 s, look like the disk's, but syncs were not recorded by the window. Memory stayed at 56.3 GB and the folders at 50 GB,
  through 116 checkpoints. Doors took 5.77 cores, core threads 2.94, the log 0.67 and bulk writes 0.15.
- **A wrong guess: 45 s of warming would outlast the opening's slow spell.** It did not, and the four faults came within it or at its end. So these
  runs cannot tell what 1% loss costs: 0.95% was lost, with 2,523 repairs and a p99 of 76 ms meanwhile.
- **Freeze.** From the first seal to the last survivor serving took 6.4 ms, so little of the 153 ms is the change of epoch.
- **Idle** was measured 5 to 15 s after a short load. Checkpoints of the opening were being written during that load, and may have run on.
- **Overload.** Of the requests due in it, 6.47M/s were decided sooner or later, but answers arrived at 5.0M/s. The tool fell 6 s behind and sent
  its backlog afterwards, so 30.7M were refused of the overload and 6.5M of the time after it. The 17 s to become normal include that.
- **Three replicas** fit, in 74 GB of memory and 69 GB of disk. The long run refused 46.6M requests, left 2.3M unknown and began 20 epochs
  with no fault brought about; all six nodes served at its end. The kill refused 14.7M, and 1.7M in its warming. They do not tell the starved
  host from the disk, which 430 MB/s overfills, or from too few cores.

The staircase (seed 2248579937) had 2 s of warming and 10 s at each rate. **The host: 520 of 221.** At 5M/s it decided 4.53M/s and refused the rest.

| Offered, M/s | Waits | Tool late, p99 | Cores | Sync p99 |
| --- | --- | --- | --- | --- |
| 0.5 | 8.13, 21.6, 28.6, 45 | 1.7 | 7.5 | 5.6 |
| 1 | 9.44, 18.2, 22.2, 32 | 1.6 | 8.1 | 4.6 |
| 1.5 | 12.4, 35.9, 42.2, 53 | 2.3 | 9.0 | 10.2 |
| 2 | 39.8, 86, 138, 158 | 3.7 | 8.7 | 28.7 |
| 2.5 | 18.1, 37, 44.3, 62 | 2.4 | 9.4 | 11.3 |
| 3 | 26.6, 69.7, 85.5, 108 | 4.2 | 9.9 | 20.5 |
| 3.5 | 24.2, 66.1, 90.7, 132 | 5.4 | 10.0 | 10.2 |
| 4 | 23.9, 59.5, 78.1, 131 | 4.3 | 10.6 | 9.2 |
| 4.5 | 23.9, 64.2, 79.2, 121 | 4.5 | 10.6 | 7.7 |
| 5 | 83.9, -, -, 225 | 7.4 | 10.3 | 9.2 |

`testing/harness/scripts/staircase` ran before it, about 48 s a run. Each cell has the waits, and then the cores.

| | Host | 0.5M/s | 1M/s | 2M/s | 3M/s |
| --- | --- | --- | --- | --- | --- |
| Baseline | 0.5 | 6.3, 14.5, 33.4, 46; 5.0 | 6.9, 12.5, 26.7, 48; 6.6 | 9.3, 18.2, 23.3, 45; 8.0 | 14.6, 33.2, 43.8, 65; 8.4 |
| This version | 5.0 | 4.0, 13.0, 24.5, 43; 6.8 | 4.6, 10.9, 22.5, 41; 8.4 | 6.3, 15.0, 27.3, 51; 9.6 | 8.9, 20.7, 43.5, 64; 10.5 |
| Baseline | 1.6 | 6.6, 13.6, 21.6, 33; 5.1 | 7.4, 14.3, 22.8, 44; 7.1 | 10.9, 26.2, 36.4, 57; 8.2 | 14.7, 34.6, 43.3, 79; 8.4 |
| This version | 2.0 | 4.7, 14.7, 25.8, 35; 6.7 | 4.6, 13.0, 29.2, 48; 8.2 | 5.9, 12.4, 25.8, 58; 9.5 | 7.5, 20.7, 45.4, 68; 10.4 |
| Baseline | 0.4 | 6.5, 13.4, 20.7, 40; 5.0 | 6.8, 11.1, 17.8, 29; 6.3 | 8.7, 17.6, 34.9, 65; 7.6 | 13.2, 33.2, 46.7, 62; 8.2 |
| This version | 0.5 | 3.7, 11.6, 23.9, 41; 6.4 | 4.5, 8.9, 17.8, 33; 7.9 | 5.6, 13.4, 36.7, 59; 9.1 | 6.5, 16.0, 39.8, 60; 9.8 |

## Later runs, on another machine

These are from a VM of 32 Intel cores, on which nothing else ran, with 80 million accounts and 2,000 gateways at 3M/s. They have the rest
after the opening, and no warming beyond 2 s. Each is one run, and every check was clean.

| Run | Commit | p50/p99/p99.9/longest, ms | |
| --- | --- | --- | --- |
| 75 s | (a) | 4.6/7.6/9.8/22 | The worst 10 s had 8.1. 7.1 cores. |
| 600 s | `3ed2e10` | 4.5/**21**/87/196 | The worst 10 s had 160. 7.0 cores, 56 GB of memory, 48 GB of disk, no eviction. |
| Freeze, 15 s | `3ed2e10` | 4.8/8.7/69/101 | Afterwards 3.0M/s at p99 7.9. |
| Kill, 15 s | `3ed2e10` | 4.9/8.7/73/104 | Afterwards 3.0M/s at p99 7.9. |
| 1% loss, 15 s | `3ed2e10` | 5.0/8.7/10.4/13 | 9.0 while it lasted. |
| One account takes half, 15 s | `3ed2e10` | 5.9/**17**/24/28 | Syncs were fast. With 4 million accounts it had been 8.3 and 9.0. |
| Idle, 1 million accounts | (a) | | 0.072 cores a node. |
| 4M/s, 40 million accounts, three shards, 15 s | the same | 5.8/**10.6**/13/20 | 9.6 cores. |
| The same, two shards | the same | 6.1/**388**/415/437 | The load tool was 357 ms late. Its other threads were then kept off the disk's core too, untested. |
| `dev` and `load --history`, 40 s | the same | 5.4/**27**/56/84 | 7 to 11 in each of the first 24 s, then a spell whose cause was not found. |
| The same cluster next: 500,000/s, 6 s | | 2.2/**66**/83/87 | All in the first second, just after a history of about 15 GB was written and deleted. |
| And then a kill at 3M/s, 12 s | | 4.6/8.5/73/101 | |

(a) The changes of `0c55735`, before they were merged with holds and the edge.

In the ten minutes, the first 70 s were a spell of slow syncs, of up to 115 ms. We had deleted some gigabytes from that disk just as the
accounts were opened, which may have lengthened it. After it, 95% of all tenths of a second had a p99 within 10 ms. That build gave no
figure for each window; from the tenths, 31 of 60 surely held 10 ms and 7 surely did not.

So on a calm disk the peak is held with about 2 ms to spare, through a failover too. We have not had ten calm minutes.

## The rows that had no usable figure, again

Commit `22a2ae6`, on a third AMD VM, with the rest after the opening. These are all the runs, in their order, with the columns of the final
runs. Every check was clean. The host was short of cores in five of the six, though less than before, and the load tool kept up in all.

| Run | Seed | Host | Decided | Waits | Worst 10 s | Sync p99, longest | Tool late, p99 | Cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3M/s, 600 s | 3762087524 | **557** of 753 | 3.00M | 7.1, 29, 54, 158 | 71 | 3.1, 61 | 1.6 | 10.2 |
| 1M to 5M/s, 10 s each | 970978138 | **114** of 218 | All | p99 10.3, 16, 15, 16, 19, 23, 20, 21, 105 | | 2.3 to 4.6, 21 | 0.8 to 1.6 | 8.4 to 11 |
| Overload: 3M/s before | 3281186406 | **111** of 165 | 3.00M | 15, 57, 75, 95 | 65 | 9.2, 37 | 2.9 | 9.9 |
| 6M/s | | | 5.92M | 124, -, -, 318 | - | 27, 66 | 3.5 | 10.7 |
| 3M/s after | | | 3.00M | 13, 42, 71, 84 | 48 | 13, 29 | 1.4 | 9.9 |
| 4M/s, 60 s | 2063164176 | **82** of 160 | 4.00M | 11.6, 34, 43, 72 | 40 | 5.6, 15 | 2.7 | 10.3 |
| Three replicas, kill | 3501055731 | 1 of 93 | 3.00M | 7.9, 24, 90, 134 | 42 | 2.3, 12 | 3.0 | 10.7 |
| Three replicas, 600 s | 3961663340 | **2,041** of 739 | 2.995M | 26, 127, -, 393 | - | 23, 123 | 11 | 11.7 |

- No window of either long run held 10 ms: the best had 10.5 with two replicas and 21 with three. Neither evicted a node. Three replicas
  refused 0.16%, where they had refused 2.6% and evicted seven times.
- In the overload 1.3% was refused, at a p99 of 12 ms, and memory stayed at 56.3 GB. It was normal again after 0.1 s, and 661 more were
  refused in that time. Gateways had 91 to 145% of a fair share, by the measure and the door that [rations.md](../decisions/rations.md) then replaced.
- After one of three replicas was killed, the other two carried 3.0M/s at p99 12.4 ms.

## After the operator's tools

Monitoring, backups, the feed and drains went in, with a room for each shard in the door and several changes to failover. First we asked whether
the main job had paid. `22a2ae6` and `4b7176f` ran alternately on a quiet AMD machine, with 4 million accounts, the feed off, and clean checks:

| | Before | After |
| --- | --- | --- |
| p99 at 1M/s, ms | 35.9 (the load tool was late), 6.2, 6.8, 6.2 | 7.5, 6.0, 6.3, 6.0 |
| p99 at 3M/s, after that | 10.9, 9.8, 10.7, 10.2 | 12.2, 10.6, 12.2, 10.2 |
| p99 at 3M/s, on a new cluster | 10.6, 9.6, 10.5, 10.2 | 10.4, 10.3, 10.2, 9.6 |
| Its cores | 10.0, 9.8, 9.9, 9.8 | 10.0, 9.9, 9.9, 9.8 |
| Decided of 8M/s | 6.88, 6.97, 6.79, 6.86 | 7.16, 6.94, 7.10, 6.97 |
| p99 of the 8 s after the overload | 35, 17, 16, 40 | 14, 12, 34, 13 |
| "Normal again" | Never, never, 1.5 s, never | Never, 0.1 s, never, never |

The second row leans against the new code and the third does not; over all eight runs the median is 10.35 ms for both. "Normal" demands ten tenths of a
second in a row at or under the earlier p99, which is itself about 10 ms here, so we suspect the measure. In one run on the Intel machine, refusals
ended within 0.1 s of the overload and p99 was 8 ms from then on. We left the measure as it is.

Then `9a3e172`, at full size. Every check was clean.

| Run | Machine | Seed | Host | Waits | Cores | |
| --- | --- | --- | --- | --- | --- | --- |
| 3M/s, 600 s | Intel | 1646085588 | | 4.5, 17, 36, 120 | 7.1 | 55 of 60 windows |
| Kill, 18 s | AMD | 1584715394 | **29** of 96 | 13, 57, 104, **167** | 7.2 | p99 40 ms in the warming |
| Freeze | AMD | 3821970702 | **19** of 86 | 12, 98, 175, **254** | 7.2 | p99 36 ms in the warming |
| Pause | AMD | 1227259441 | 12 of 86 | 8.5, 18, 59, 90 | 10.6 | |
| 1% loss | AMD | 2238416220 | 4 of 85 | 7.9, 14, 17, 34 | 10.7 | |
| Hot account | AMD | 1027090696 | 7 of 91 | 8.0, 15, 19, 30 | 10.6 | |
| 1, 2, 2.5, 3, 4M/s, 10 s each | AMD | 4064626567 | 3 of 139 | p99 8.0, 9.3, 31, 21, 16 | 7.9 to 9.8 | Sync p99 1.4, 1.4, 12, 5.6, 1.7 |

- **The ten minutes** had one spell, from 60 to 100 s, with p99 up to 66 ms, and one window of 19 ms. The machine was not wholly idle: an audit's records were being judged
  on two cores until about when the spell began, and a build folder of some gigabytes was deleted then. We do not know whether that was the cause.
- **Had failover become slower?** 254 ms looked so. With 4 million accounts on a quiet host, alternately, the longest waits at a freeze were 203, 185 and 137 ms
  at `22a2ae6`, and 119, 139 and 135 at `9a3e172`. At a kill they were 126, 125 and 127, and then **141, 165 and 137**. So a freeze is no slower, but a kill
  seems to cost 10 to 40 ms more. The cause has not been sought.

The earlier comparison with the baseline is under [the final runs](#the-final-runs); the report now has that of `9a3e172`.
