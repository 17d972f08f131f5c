# Where does the time go at full size, on separate machines?

**Not measured yet.** 2027-01-10.

## The questions, written before the machines were taken

One machine cannot hold a billion accounts twice, and its processes share cores, a disk and a loopback. So it cannot say what a request waits for between machines.

1. On eleven machines, with one shard as large and as busy as at full size: do the scripts work, and does the shard fit its memory and disk?
2. At 3 million requests a second over a billion accounts, on 64 machines in three sites: how long do the opening, each stage of a request, a checkpoint and a recovery take, beside the hardware's limit and the floor? What do the machines do meanwhile, and why are the last ones last?
3. What breaks first under more load, a hot account, and one machine's slow disk or link?
