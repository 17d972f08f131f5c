# Masking losses: repair on request, or repeats ahead of need

## The problem

With 1% of datagrams lost, p99 must stay within 10 ms. On 2x2 a slot's answers depend on about ten datagrams, so one slot
in ten meets a loss, and it holds up the slots behind it. Loss therefore sets p99, not only the far tail.

## The options

- **Repair.** The next datagram on the link reveals the gap. The receiver asks at once, and the sender repairs at once.
- **Repeats.** Each datagram goes two or four times in a row; four masks K = 3 losses. `648ea88` has it, as `repeats`.
- **Parity** was only reasoned about. A busy frame is one datagram, so parity would have to span slots, and would arrive
  later than a repair does.

2x2 on one 32-core machine, 3M/s, 2,000 gateways, 30 million accounts, 8 s, every run checked. Waits are in ms, and with
loss they are of the time during which it lasted.

| | Loss | p99 | p99.9 | Bytes between nodes for each | Cores |
| --- | --- | --- | --- | --- | --- |
| Repair | none (20 million accounts) | 8.2 | 10.5 | 59 | 7.1 |
| Twice | none | 8.7 | 10.5 | 119 | 7.4 |
| Repair | 1% | 8.9; 69 | 15.6; 103 | 59 | 7.1; 13.4 |
| Twice | 1% | 8.8; 8.7 | 10.6; 10.9 | 118 | 7.6; 7.8 |
| Four times | 1% | 8.9 | 12.6 | 236 | 7.1 |

The second run of repair is spoilt: its nodes were still touching their memory, which took six cores, and one sync took
74 ms. An earlier pair with 100 gateways, on a quiet machine of another kind, gave p99 7.8 and p99.9 10.6 for repair,
against 8.4 and 11.0 for twice.

## The choice

Repair. Repeats do mask the loss (13 repairs in place of 1,347), and may help p99.9, but p99 is the same. They double the
bytes all day for a fault that is rare, and on separate machines the network is what runs out first. Where loss comes from
a full queue they would also add to it. `3012284` took them out. One part stays, as it did
before: a repair that is itself lost goes K+1 times.

## A wrong guess

We expected repair to cost a slot and a round trip, and to miss the target. Under load a link carries three datagrams a
slot, so a gap shows within a third of one.
