# The node's threads

A lane that closes a slot late delays every shard, and one that is silent for 50 slots is evicted. So the
thread that keeps the schedule may never wait for anything but its next deadline.

All figures are from the 32-core machine while builds and other tests ran on it (load average 20 to 100).
The tails are therefore worse than on a quiet machine, and small differences mean nothing. Percentiles of
lateness come from the node's own histogram, whose buckets double: "256" means "at most 256".

## The layout

| Threads | Niceness | Work |
| --- | --- | --- |
| core (the main thread) | -10 | The protocol, the ledger and the UDP socket |
| `door-N`, 1 to 4 | -10 | Gateways' connections |
| `disk-log` | -10 | Appends and their syncs |
| `arbiter-call` | -10 | One request at a time; a failover waits for it |
| `transfer-call`, 6 for each other copy; `transfer`, one for each stream served | 0 | Copying. A frozen source holds only its own six |
| `warmer`, 1 to 4 | 0 | Touching the ledger's memory ahead of its growth |
| `admin`, `monitor`, `addresses`, `log` | 0 | Operators, HTTP, name look-ups, standard error |
| `disk-bulk`, 8 | +5 | Checkpoints, recovery, reads for joiners, freeing a ledger |

An async runtime was only reasoned about: its timers count in milliseconds, which is a whole slot, and the
disk would need threads anyway. A core that spins would wake soonest, but a test of 16 nodes must run on two
cores. So the core sleeps in `ppoll`.

One ordering matters. The time given to `advance` is read *before* the socket is found empty. Read after, a
pause between the two would show the protocol a late clock and no frames. It costs one empty `recvmmsg` a turn.

## Waking on time

With niceness -10 alone, an idle node on the busy machine woke up to 8 ms late at p99.9. We had expected a
priority to put a waking thread first. It only gives it a larger share. To compare the options, a small program
woke every millisecond and worked for 0.2 ms, on two cores that it shared with four spinning processes.
Lateness in microseconds, two runs of 3 s each:

| Scheduling | p99 | p99.9 |
| --- | --- | --- |
| Default | 16,030; 14,756 | 23,178; 20,912 |
| Time slice 0.3 ms | 7,261; 3,096 | 10,627; 10,466 |
| Niceness -10 | 3,412; 2,531 | 7,998; 7,722 |
| Niceness -10, slice 0.3 ms | 3,869; 1,051 | 9,143; 6,087 |
| **Niceness -10, slice 0.1 ms** | 2,285; 1,703 | 6,188; 3,840 |
| Real time (`SCHED_FIFO`) | 363; 80 | 452; 340 |

The short slice needs no privilege, so an ordinary user gets some of the gain. Real time is by far the best,
and was not taken, for two reasons that we did not measure: a core that replays a log runs for seconds and would
shut out the disk threads of a small machine, and the channels spin briefly on a sender that it might have
preempted. It is the first thing to try if lateness, and not the disk, limits the tail.

## An idle node

| Grid | Of one core | Lateness p50 | p99 | p99.9 |
| --- | --- | --- | --- | --- |
| 2x1, before the short slice | 7.1% | 64 µs | 256 µs | 8,192 µs |
| 2x1 | 5.8% | 32 µs | 512 µs | 4,096 µs |
| 3x1 | 8.6% | 64 µs | 256 µs | 1,024 µs |
| 2x2 | 8.3% | 64 µs | 256 µs | 1,024 µs |
| 2x8 | **20.6%** | 64 µs | 256 µs | 512 µs |

One run of 3 to 5 s each. The aim is a tenth of a core, and 2x8 misses it: each further peer costs about 1%,
for a frame out and a frame in every millisecond. One `sendmmsg` for all peers is untried. Fewer frames when
idle would be a change to the protocol.

## Datagrams at an MTU of 1,500

Two replicas at 1 million requests/s send 13,600 datagrams a second each, against 1,000 on plain loopback. The
core thread's share of a core:

| | Runs |
| --- | --- |
| Loopback's own MTU | 36.1%, 38.5%, 38.8%, 38.4% |
| 1,500, a run of datagrams in one call (GSO) | 36.8%, 35.4%, 40.4%, 38.2% |
| 1,500, one call for each datagram | 45.1%, 42.5% |

On loopback the kernel never has to cut a run up, so a real network card may gain less.

## Keeping freed memory

First touch costs 2 ms a megabyte here, so we expected glibc's habit of returning large buffers to hurt all the
time. It does so only now and then. Page faults a second on the core thread at 1 million requests/s were 0 and
2,197 with glibc's defaults, and 131, 0, 0 and 0 with the three `mallopt` settings. The waits could not be told
apart in the noise. We kept the settings because they are a few lines. mimalloc was not tried.

## Copying

A wiped node copied 1.1 GB in parts of 2 MiB on four streams, with the pacing lifted, counted from the start of
its process: 603, 535 and 603 MB/s to the shared disk, and 1,238, 717 and 952 MB/s to tmpfs. So the disk is the
nearer limit. Each end copies a part once more than it must, to and from the message's encoding. Meanwhile the
joiner's metrics, which go through the core thread, answered within 22 ms.

## Logging

The first version gave only the protocol's events a queue. Other threads wrote to standard error themselves,
among them the one that calls the arbiter, and the arbiter's own. A full pipe would have stopped a failover.
Now every line of every process goes through one bounded queue, which drops lines when it is full.

## Waits that we could not explain

In 6 to 8 s runs at 1 million requests/s, p99 ranged from 8 ms to 237 ms. Some of the long waits matched a slow
sync on the shared disk (up to 131 ms). In one run waits reached 193 ms while no sync, turn or wake-up of either
node passed 16 ms. A starved load tool is our guess, as the load average was 64. It needs a quiet machine.
