# Does Clockwork work on 1,000 small machines?

2027-01-08; open.

## The questions, written before the machines were taken

One machine cannot answer these. Its processes share cores, a clock and a loopback, so [a run there](scaling.md) shows what they cost each other, and not what each costs alone.

1. At a tenth of the brief's size, on 100 machines of one core: what does each kind of process spend, idle and under load, and what breaks when machines are paused, cut off and destroyed?
2. Do a process's cost and the p99 stay flat from 16 to 64 shards, at the same rate for each shard?
3. At the brief's size: does the cluster carry 3 million a second through a fault every few seconds and the loss of a zone, and what share of the requests does each fault touch?
