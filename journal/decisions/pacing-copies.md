# How fast should a joiner copy a checkpoint?

Where over eight processes share a machine, they now share the least rate too: see [thousand-processes.md](../runs/thousand-processes.md).

**As fast as its source's commits stay prompt.** The target, 15 GB within 30 s under a million requests a second, was not measured. 2027-01-08; this stands.

## The problem

The rate was fixed: 480 MiB/s divided among a machine's shards, or what `init` had worked out for two minutes. So 15 GB took over 30 s before loading began, on a disk that writes 2 GB/s.

## The options

| Option | Verdict |
| --- | --- |
| A higher fixed rate | It floods a gigabit link, and late frames evict healthy nodes. |
| No rate, and low priority | Priority helps neither on a link nor in a virtual disk. |
| The joiner watches its own calls | It cannot see what payments suffer. |
| **The source watches how long its oldest entry has waited for its commit** | Chosen, and the only one built. A slow disk, a full link and a lack of cores all show there, and no message changes. |

The rate rises by 0.2% in each prompt slot, and falls by a fifth in each that is 3 ms later than was usual before the copy. That settles where 0.8% of slots are late, just within a p99.
Comparing with the usual wait makes it work between distant sites. Where slots were often late before the copy, the fall is smaller. A copy never takes much over a minute, nor goes under 64 MiB/s.
An operator's `copy_bytes_per_s` still fixes the rate.

## Measurements

There was [one run](../data/ids-once/copy.txt), on a shared machine with a load of 110 on 32 cores:

    journal/data/ids-once/measure.sh copy --shards 1 --accounts 2.5M --gateways 500 --rate 500k --set id_memory=1GiB --set log_bytes=512MiB

Its answers were clean, but it copied 1.85 GB at only 126 MB/s, which is less than the old fixed rate. p99 was about 70 ms during the copy, and 89 ms over the whole run. The run with a fixed rate did not finish in its time.
We had guessed that a least rate was enough for a noisy host. The allowance for slots that were late before came from this run, and only a unit test covers it.
In those tests the rate settles above 80% of what a model of the host can spare.

## What is left

The joiner now [loads parts as they arrive](load-while-copying.md). On a link that cannot carry a checkpoint in a minute, the operator must still set a rate.
