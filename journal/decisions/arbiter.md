# Why there is an arbiter

**Replaced in part** on 2027-01-08: the arbiter is now a few [voters](voters.md). The reasons for having one still hold.

## The problem

Two replicas must survive one crash. When one stops hearing the other, the other may be dead, paused for 40 ms, or
alive behind a cut cable, and the three look the same. If both go on alone, two answers can spend the same money. If
neither does, the second replica bought nothing. The timing assumptions may also break, so whatever
breaks the tie cannot rest on them.

## Options

Only the last was built; the rest were reasoned about.

| Option | Why not |
| --- | --- |
| Trust the schedule: K + 1 missed frames mean dead | Sound only if pauses and partitions are ruled out, and they must be survived. |
| Leases, or fencing by clock | A node checks its lease, is paused, and answers afterwards. Safety would rest on bounded drift and pauses, and a failover would wait out the lease as well. |
| A fixed favourite wins every tie | Safe, but the favourite's own death stops the cluster, which is half of all crashes. |
| Cut the suspect's power | Needs hardware that we lack, and two nodes can shoot each other. |
| A third voter on every slot | This is 2f + 1 again. Even a witness with no balances adds a frame to every slot, and its pauses to every tail. |
| **One record outside, swapped only when the members change** | Chosen. |

The arbiter does not fence anyone. A commit needs every copy's confirmation and a sealed copy gives none, so the
loser is fenced by the winner's silence, whatever its clock says. The arbiter only picks the winner. It is a third
machine, but one that holds a few kilobytes and that no request waits for. The price is that no failover can happen
while it is down, so its failure counts toward f.

## What a swap costs

A swap is on the path of every failover. Measured through the real client and server on loopback, 1,000 calls a run, two
runs, with a full record of 32 ended epochs. The machine was busy (load average 19, builds and tests on the same disk).

| | p50 | p99 | worst |
| --- | --- | --- | --- |
| Read, kept connection, 2 nodes | 0.11, 0.13 ms | 0.3, 0.5 ms | 4.4, 1.6 ms |
| Read, new connection | 0.38, 0.43 ms | 2.2, 1.9 ms | 6.0, 3.2 ms |
| Swap, 2 nodes | 1.3, 1.6 ms | 11, 10 ms | 231, 13 ms |
| Swap, 64 nodes | 2.2, 3.2 ms | 42, 55 ms | 54, 74 ms |

The median is small beside the 50 ms of detection. The tail is not, and my guess was that it came from the file system's
journal, since the record is replaced by write, sync, rename, sync. So I timed that against overwriting two copies in
place, one after the other, which touches no metadata. A script alternated the two, with the system calls alone:

| Record, and what else used the disk | Rename: p50, p99, worst | In place: p50, p99, worst |
| --- | --- | --- |
| 3 KB, little | 0.7, 1.9, 8 ms | 0.4, 1.2, 3 ms |
| 8 KB, builds | 1.3, 48, 127 ms | 0.8, 16, 73 ms |
| 120 KB, builds | 1.7, 51, 57 ms | 1.0, 36, 41 ms |
| 8 KB, builds and up to 800 MB/s of synced files | 1.4, 5.2, 6 ms | 0.7, 3.4, 10 ms |
| 120 KB, the same | 1.5, 8.8, 104 ms | 0.8, 5.6, 87 ms |

The guess was mostly wrong. Writing in place saves half a millisecond and trims the tail, but stalls of tens of
milliseconds remain, so they come from the shared device. The rename stays, because with it a bad checksum always means
damage and never a torn write. The cure for the tail is a disk of the arbiter's own.

## Smaller choices

- **No older copy of the record is kept.** Falling back to one would forget a swap and let one epoch have two records.
  A damaged record is reported as missing, and an operator rebuilds it from the nodes.
- **A kept connection that turns out stale is dialled again within the same call.** Otherwise the first failover after
  an arbiter's restart would see "unreachable" and wait for a retry. Repeating a swap is harmless.
- **A full server hangs up on its oldest idle socket, not on the newcomer.** Otherwise idle sockets could prevent a failover.
- **Rebuilding needs the word of every node, and an empty disk has none to give.** It might have been the lone member of
  a later epoch, and a record rebuilt without it would let a stale copy start cold with no warning of the loss.
