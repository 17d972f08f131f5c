# Standbys whose disks hang keep their places on the call list

Severity: stall. Status: fixed. Date: 2027-01-10.

**Who found it.** [An independent test](../runs/check-of-the-mark-and-standbys.md) of [the call list](standbys-swamp-their-caller.md), which caused it. No release had it.

**How it showed.** With 24 spares in one zone, of which 8 to 20 had hung disks, a failover took up to 5.8 s, and a third of the run's requests were refused. Before the list it took at most 0.37 s.

**Cause.** A standby kept its place as soon as it answered, and an answer needs no disk. One that is woken first writes down a skip to the last commit, and calls its disk hung only when that job has taken 5 s.
Meanwhile one place changed hands every 100 ms, and only in the first second of the trouble. Earlier calls could have used up that second.

**Fix.** A standby that its own disk holds up takes no place, so another is called as well (`membership/call_list.rs`). The caller sees that in the reports that it gets anyway, so no format changes.
The standby's disk lacks entries that the caller has, and has made no progress for `suspect_after`, a round trip and:

- 20 slots, if it has not begun to fetch. The skip needs nothing but its disk.
- 50 slots by default, if it says that it is ready. It has then had its source's last entry within that time.

One that fetches and is not ready keeps its place. It may be waiting behind full links, where calling more is what caused the collapse.

**What was tried first.** The first version had only the first case. It did as well in all rows below but the last two: standbys that hung in the middle of a call still held up the failover for 1.1 s.

Two other rules were thought through and not built. To widen the call whenever the shard cannot answer would also widen it behind full links, as the simulated collapse changes epochs.
To pass places on quickly for as long as the shard waits would give no standby long enough if all were slow.

**Measured** in the simulator with 24 spares, in milliseconds from the crash until the replica is retired. Each is the worse of two seeds.

| The spares | Before | After |
| --- | --- | --- |
| Every disk takes 30 ms longer for each job | 68 | 68 |
| The first 8 hang | 514 | 66 |
| The first 12 | 919 | 95 |
| The first 20 | 5,597 | 138 |
| The first 23 | 5,597 | 153 |
| The first 20, after 1.5 s of short calls | 5,097 | 143 |
| The first 20, while four of them follow the log | 5,567 | 201 |
| The same at 50,000 requests a second | 5,557 | 184 |

On real processes, the tester's `crowd.py PROGRAM PORT 5 45 disks first usual` ran once, on a host with 32 cores and a load of about 140. Its 17 failovers took 0.06 to 0.36 s. None of 134,421 requests was refused, and every check held.

The collapse is no nearer. These are variants of `crowd-of-standbys-fills-the-replicas-links`, with ten seeds each and 20,000 requests a second:

| Each replica's link, and the spares' disks | Seeds with an answer over 200 ms, before and after | Fewest decisions in the second that begins 1 s after the pause, before and after |
| --- | --- | --- |
| 6 MB/s | 1 and 1 | 17,792 and 17,792 |
| 6 MB/s, 10 ms slower | 1 and 1 | 18,567 and 18,567 |
| 6 MB/s, 40 ms slower | 4 and 4 | 8,117 and 8,117 |
| 4 MB/s | 6 and 6 | 1,477 and 1,477 |

Only two of those 40 runs differ, both with the slowest disks. They fell from 18,401 to 17,555 and from 8,809 to 8,719. The last two rows also show that four standbys can fill so narrow a link, with or without this change.

**Cost.** Every four hung standbys add about 30 ms, and more with a longer `suspect_after`. Where all disks need over 20 slots for the skip, more standbys wake for a moment.
A standby that hangs while it is still far from its source's end gives way only in its turn, or when it calls its disk hung after 1 s.

**Tests.** The scenarios `hung-standbys-hold-up-no-call` and `standbys-hang-while-they-follow-the-log`.
