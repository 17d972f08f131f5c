# How long may the archive be away?

**Answer.** Thirty minutes at the peak, unless the operator gives `--archive-outage`. `init` sizes the feed for that, prints the time, and writes
nothing until the operator has chosen `--archive` or `--no-archive`. **Date:** 2027-01-08. **Status:** stands.

## The problem

Nodes refuse payments once seven eighths of their feed has yet to be archived. `init` gave the feed one minute of the peak and half of any spare
disk, so how long a bucket could be away was an accident of the disk's size. Without `--archive`, history was lost, and only a line of output
said so. And when no number of shards fitted the disk, `init` said only "take larger machines".

## Options

The figures are for 80 million accounts at 3 million requests a second, on machines of 8 cores and 32 GiB. They are computed, not measured.

| Least feed | Feed on each of 8 shards | Outcome |
| --- | --- | --- |
| 1 minute, as before | 0.9 GB | The alert fires at a quarter of the feed and a minute later, which is after payments have stopped. |
| 15 minutes | 13 GB | It leaves a person ten minutes. |
| **30 minutes** | 26 GB | Disks of 160 GiB instead of 128 GiB keep 8 shards. With 128 GiB it takes 29. |
| 1 hour | 52 GB | It would double the smaller examples' disks. Whoever wants it can ask. |

    clockwork init --accounts 80000000 --profile-bytes 750 --rate 3000000 --cores 8 --memory 32GiB --disk 128GiB

Warning instead of sizing would have kept the old machine counts. But the default is what gets deployed, and disk is the cheapest part of a node.

Without `--rate` nothing is known of the load. `init` then takes 10,000 requests a second for each shard and says so. The usual 1 GiB lasts 50
minutes at that rate.

## Why the disk was not named

The search for a better disk compared its number of shards with that of the given disk as `Option`s, and `None` sorts first. So the advice was
dropped in just the case in which the given disk fitted no grid. It was also reached only after the error had been returned. More shards do not
help there, as each spare must keep a witness's log for every shard that it serves.

## The alerts

`ClockworkNotServing` took every job whose name begins with `clockwork` for a cluster, and so fired for a healthy job of edges. Leaving out jobs
by name is a trap, as `clockwork-ledger` contains `edge`. The rule now leaves out a job that has exported only voters', edges' or archivers'
metrics in the last day. A job of edges that has never been reached still fires it, but those edges are down.
