# How do we tell the host's noise from our own, and can the load tool offer 8 million a second?

**Answer.** A bare program, `testing/floor`, runs before and after each benchmark. The load tool needed its generator on several threads.
**Date:** 2027-01-08. **Status:** stands.

## The problem

Six equal runs of one build had a p99 of 7.9 to 18.9 ms. A figure from one host and minute therefore says little, unless the least possible figure of that host and minute stands beside it.
Our first floor was a dense C program outside the project, which nobody else could read or repeat.

## The floor

We wrote it again in safe Rust, on the load tool's own traffic. It keeps the packets, the cipher, the slots, the syncs, the accounts and the comparison of results, and leaves out all else.
These runs had 32 virtual cores to themselves, 80 million accounts and 2,000 gateways, and lasted 5 s. Steal was at most 0.12 s. The commit is `356dae5c` but for the product's code, and the command `floor --rate R --seconds 5 --load-threads 6`.

| Million a second | p50 in ms | p99 in ms | Servers' cores | The gateways' cores |
| --- | --- | --- | --- | --- |
| 3 | 3.9, 4.0, 3.8 | 6.3, 6.5, 6.0 | 5.0, 5.1, 4.7 | 4.9, 4.9, 4.6 |
| 8 | 39, 37, 8.9 | missed, 132, 146 | 6.1, 6.1, 5.9 | 5.6, 5.6, 5.5 |

The C program took 4.0 to 4.5 cores on another day, and we have not run the two in turn. **On this host, the floor alone takes the 5 cores that are our target for the whole product.**

The second row is no floor, because its six gateway threads and six workers were all saturated. The default is now twelve gateway threads, and `beside-floor` gives each replica a fourth worker above 4 million.

## The load tool

At 3 million a second it takes about 10 cores, twice what the floor's gateways do, and sends 0.4 to 0.7 ms late at p99. In one profile, 57% of its time was the kernel's, and no function of ours had over 4%.
It runs the real client, with sockets of its own for each gateway. Sharing sockets would halve its cost, but would also make the servers' sends look cheaper than they are, so we left that.

At 8 million, two of three runs sent 0.6 and 1.3 s late. The one thread that generated traffic was 85% busy, and the one that audits balances 72 to 86%, so neither could follow a burst.
Traffic now comes from a thread for each 3 million a second, and the audit fetches its sums ahead. We had guessed that the senders would be the limit, but their 14 threads were about 75% busy.
