# The load tool

Every figure that we publish passes through `clockwork load`, so it must not flatter the cluster, and must not be
what is measured. It has to offer 4 to 8 million requests a second from 2,000 gateways while sharing a machine with
the nodes. All numbers below are from short runs on a 32-core machine that others were compiling on (load average 4
to 18), so the tails are noisy. "Echo" is two real doors in front of a core that approves everything at once.

## One feed, many senders, one recorder

A generator in each sender would scale further, but the traffic would depend on the number of threads, a retry
through another gateway would have to cross threads, and traces would need a second path. I only reasoned about
that, because one thread proved enough. Costs of a request, three runs of 12 million over 80 million accounts:

| Generate | Parse a trace | Figures | Audit |
| --- | --- | --- | --- |
| 49-53 ns | 9-10 ns | 15-16 ns | 37-42 ns |

So the feed ends near 20 million a second, and the recorder with an audit somewhat below that. Against the echo, with
2,000 gateways on 12 senders, 4 million a second took about 10 cores, over half of it in the kernel. Asked for 8
million it decided 7.6, 7.9 and 8.0 million, and ran up to 182, 63 and 51 ms late. That is about its ceiling: good
enough to overload a cluster, not to measure waits.

## The first second was slow, and the tool was to blame

At 4 million a second the first second's p99 was 27 to 58 ms in every run, against 5 to 13 ms in most later ones.

- I guessed page faults. Huge pages and a padded heap changed nothing (37 and 81 ms, against 50 and 34).
- A profile of a 0.1 s run showed 12% of the samples in the allocator's lock. The main thread had made and connected
  all gateways, so every sender grew their buffers in that one thread's arena. Now each sender makes its own. The first
  second's p99 was then 6 to 16 ms in five runs of six, and 133 ms in the other.
- I also guessed that the door chose its turns too slowly after a sudden start. Letting a flood end its window early
  gave 10 to 12 ms in four runs of six, and 46 and 102 in the others: no gain, so it was dropped.

## Waking less often: tried and dropped

Much of a sender's time goes to waking up. Making each round last at least 100 or 200 µs cut its CPU at 4 million a
second from 40 core-seconds to 37 or 34 (4 s runs, two each). But at lower rates it added 0.1 to 0.3 ms to the
median, which would be charged to the cluster. It came back in `fff2825`, for busy senders only.

## Writing the history

A stand-in log synced 128 KiB about every millisecond while 288 MB/s of history went to the same disk, for 8 s, twice:

| History | Sync p99 | p99.9 | Worst |
| --- | --- | --- | --- |
| None | 0.4, 0.8 ms | 53, 4.0 ms | 123, 8.5 ms |
| Through the page cache, synced at the end | 0.6, 0.3 ms | 5.2, 2.5 ms | 404, 311 ms |
| Direct, in 768 KiB blocks | 1.1, 1.5 ms | 1.8, 2.8 ms | 3.4, 8.8 ms |

The first row shows how noisy the disk was. Still, the page cache saves the work up and then stalls syncs for a third
of a second, while direct writes cost them about a millisecond at p99. We write directly.

## Opening accounts

The closed loop first ran on one thread, which kept its window simple. On two real replicas, with the machine overloaded
(load average 30 to 60), it opened 11.6 million accounts in 8.2 s and 10 million in 8.4 s, and 1.5 million with 700-byte
profiles in 5.9 s. A run that found 20 million already open took 0.4 s in all. The tool spent about 0.4 µs on each
opening, with no one hot spot, so it cannot pass some 2.5 million a second there. That is 32 s for the peak's accounts.

Now up to eight threads open the accounts, and make the final reads. Each takes every eighth account, and stays within
an eighth of the window of the slowest, so an interrupted opening resumes as before. Giving each thread a range of its
own would have been simpler, but leaves eight gaps whose places depend on the number of accounts.

We expected several times the rate, and could not show it. On 2x4 nodes, with a load average of 37 to 63, 16 million
accounts took 6.7, 7.8, 8.0 and (under `perf`) 17.3 s, and 2.5 million with 700-byte profiles 6.1 s. Each of the tool's
threads was a fifth busy, so the tool is no longer the limit. The bare accounts waited for nodes that had to share their
cores; the profiles for logs of 256 MiB that were 83% full and throttled. A window four times as large gave 5.8 and
14.7 s, which is noise, so it stays as it was. None of this was measured on a quiet machine.

## Reasoned, not measured

- **The audit goes by ID, not by position.** A bit for each position would be the cheapest way to count a retry once,
  but a retry applied twice has two positions, and would pass. Remembering every ID for 120 s would take gigabytes.
  So a generated ID says in its two lowest bits how often it will be sent, and only the 3% that come again are kept,
  until their last answer.
- **The hottest account is always among the first 64.** A partial history must hold all of an account's requests or
  none, across runs, so it cannot follow a hot set that moves.
- **"Already open" is found by probing.** The last account alone says nothing after an interrupted opening, because
  answers come in any order. An opening never runs more than a window ahead of its oldest gap, so reading 1,024 evenly
  spaced accounts and the last window shows where to resume.
- **Openings carry IDs that are almost too old.** The ledger remembers them like payments: 80 million would take
  3.5 GB for two minutes, and have the load refused. Repeating one is harmless, so they may be forgotten after 3 s.
- **`load started` comes before the first record is read**, since the writer of a pipe may be waiting for it.
