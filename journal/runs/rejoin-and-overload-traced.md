# Why is a large rejoin slow, and what follows an overload?

**A rejoin on one machine probably measures the one disk that all its processes share.** With its folder elsewhere, and a higher least rate, a blank replica set was back in 32 s instead of 61. **The target of 30 s is missed.** [A later trace](../decisions/joiners-ledger.md) found that the copy's pace limits it even without that disk.
After an overload, the long latencies end within 1.0 s. Date: 2027-01-10.

The machine, the build and [the results](../data/questions-by-datagram/runs.txt) are those of [questions-by-datagram.md](../decisions/questions-by-datagram.md). Each case ran once, and every check was clean.

## The rejoin

    clockwork bench --scenario wipe --accounts 20M --profile-bytes 750 --rate 1M --warm-seconds 15 --seconds 6 --history-share 0.002

| | Back in, s | Copying 13 GB, s | Catching up, s | p99 while copying, ms | Slowest, ms | Refused | Stolen, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| As it is | 60.7 | 30.1 | 30.3 | 90 | 232 | 0 | 107 |
| The joiner's folder in memory, the old one only renamed, and a copy in at most 20 s | 31.8 | 15.5 | 14.7 | 26 | 114 | 0 | 4.6 |

The runs differ in three ways at once, and the host took far more from the first. An earlier run like the first took 56 s with only 1.3 s stolen.

### The refusals

An earlier run had refused 20,221 requests, with a slowest answer of 688 ms, in none of the spans that `bench` reports. They did not come again, so their cause is inferred.

`bench` wipes a replica by deleting its folders, on the disk that has the survivor's and the witness's logs. That took 5.5 s, and all but its first 0.5 s lie between two reported spans.
Meanwhile the syncs of the survivor and of the spare rose together, from 1.5 ms to between 40 and 115. The earlier run's 346 ms *at the kill* fit that too, as a kill alone costs 39 ms at this rate.
When the folders were renamed instead, no sync of the first two seconds took over 12 ms. A disk that keeps a queue standing for half a second gets a quota, which refuses, as it is meant to.

`bench` still deletes. Keeping the old folders beside the new ones needs 20 GB more, and our one try at that ended with no output, most likely from a full disk.

### The time

- **The copy gives way to the shared disk.** It began at 770 MB/s. A sync of 146 ms then dropped it to its least rate of 215 MB/s, where it stayed for ten seconds, as syncs of 20 to 30 ms kept coming. In memory it rose to 1,090 MB/s, and the loader was busy for a third of the time.
- **Catching up is as long as the copy.** The source's checkpoint was from before the last accounts were opened, so there were 4.6 to 5.7 GB of log to fetch. In memory its first 7 s went at about the pace of `copy_bytes_per_s`, with the ledger mostly idle.
- **In its other 8 s the joiner had 400 entries to apply, and yet each ledger's thread was busy only 55 to 65% of the time.** By the code, the next loan waits until the core thread has dealt with the results, the feed and the checkpoint.

## The overload

With 9 million requests a second offered for 4 s between two spans of 3 million, `bench` again said that latency was never normal afterward. That has two parts.

**For 1.0 s the overload is not over.** Answers were 700 ms late at its end. The ledger's backlog was only 80 to 300 entries, so the rest most likely waited in the load's own threads, whose rounds took up to 70 ms. They go on sending at full speed until they are level.
The ledgers' threads were again busy for only 60% of the time, with that backlog, and the shards decided 6.8 million a second. The first refusal came a whole second after the onset.

**Then p99 is 9 to 24 ms in each 100 ms, where it was 7 to 14 before,** and *normal* means ten of those in a row within 10 ms. No quota refuses by then, and the ledger is level.
The longest round of the load's threads is 5 to 11 ms, against 2 before, and the longest sync is 2 to 9 ms, against 3. We suspect the gateways' tables of requests, which never shrink and are walked whole every 2 s (`make_timers_afresh`), and the checkpoint of the overload's requests. Neither was tested.

## What to do next

1. Lend the ledger again before its results are dealt with. That should shorten catching up, and raise the rate under overload, by up to 1.6 times.
2. Fetch the log while the checkpoint is copied, or pace it by the source's commits as the copy is.
3. Give `bench` a second disk for the joiner.
