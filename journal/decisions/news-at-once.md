# What waits for a slot boundary

## The problem

At first everything rode in the next slot's frame. A request then waited for three boundaries: one for its command, one
for the confirmation and one for the result. With nothing else to wait for, p50 was 3.4 ms at 10,000 a second, against a
target of 3. Only the first of those waits gives the request its place in the order.

## The options

Commit `648ea88` has both, behind a setting. *At once*, a confirmation, a result, a new gap or a repair gets a frame of
its own. The same commit made a node send before it applies, so that two copies apply side by side and not in turn.

One 32-core machine, 20 million accounts, 100 gateways, 8 s, one run each. Its host was busy during the runs at 3M/s.

| | In the next frame: p50/p99 ms, cores | At once |
| --- | --- | --- |
| 2x2, 10,000/s | 3.39/5.14, 2.1 | 2.21/4.62, 2.5 |
| 2x2, 3M/s | 5.80/198 (one sync took over 65 ms), 8.8 | 4.69/10.8, 8.2 |
| 2x4, 3M/s | 6.68/12.3, 12.6 | 5.80/13.2, 13.0 |

On separate machines at 2x8 it lost in three pairs of four and tied in the other, by up to 2 ms of p50, with 12% more
packets ([separate-machines.md](../runs/separate-machines.md)). There each further moment at which a node writes to a peer is dear.

## The choice

At once in a grid of up to 8 nodes, and otherwise in the next frame. `1292864` removed the setting.

## A wrong guess

We expected to save two whole slots, and saved little more than one. A sync ends on average half way through a slot, so
the confirmation had only the other half to wait.
