# How does a cluster survive the loss of a site?

**Answer.** The cluster file names the sites, and is refused if one of them is indispensable. No site may have all the copies of an answer (Rule 22). Each wait for a reply grows by the measured round trip.
**Date:** 2027-01-08. **Status:** stands. [sick-sites.md](sick-sites.md) is about sites that do not quite die.

All figures are from one shared and very busy machine. [The raw results](../data/sites.md) have the commands.

## The problem

A `zone` was only a preference. A witness could be named beside the surviving replica, after which losing that zone lost answers. And every timeout assumed that a reply takes less than a slot.

## What a site is

| Option | Why or why not |
| --- | --- |
| Make `zone` strict. | Files and commands of the last release that name zones would be refused. |
| **A new key `site`, which is a zone with a promise.** | Chosen. The check is in the reader of the file, so `init`, every change and an editor all meet the same one. |
| Prefer a witness elsewhere, and fall back on one's own site. | A replica that is being cut off could go on with its own spare, and then be lost with the answers. It remains as `min_sites = 1`, for those who have only a voter in the third site. |
| **Count one site's machines as at most `min_copies` − 1 copies.** | Chosen. One function changed, and witnesses, recruits, short epochs and crowded replicas all follow from it. |

The model ran with a replica and a spare in one site, which may lose both disks: every run of 3 epochs (766,573 states), and 3,000 walks of 30 epochs each for two and for three replicas. All were safe, and it finds the planted bug `CopiesShareSite`.

## Timeouts

| Option | Why or why not |
| --- | --- |
| Do nothing. | See the table below. |
| A setting for the round trip. | An operator would have to know it, and routes change. |
| Scale every timeout. | A silence means the same at any distance, so crashes would be noticed late for nothing. |
| **Add to each wait for a reply the round trips that it takes.** | Chosen. A node goes by its farthest peer, or by the quickest of its last four calls to the voters if that is longer. |

These are from the simulator, with one seed, `crash_after` 50 and gateways that wait 100 ms. Each cell has the slowest request in milliseconds, for the worse of two sites.

| Round trip | Site lost, fixed timeouts | With the round trip | Site returns, fixed timeouts | With the round trip |
| --- | --- | --- | --- | --- |
| 2 ms | 105 | 106 | 21 | 22 |
| 10 ms | 124 | 122 | 99 | 93 |
| 30 ms | 308, and routers gave up on requests | 300 | 483, in 5 epochs for 2 shards | 275, in 2 |
| 70 ms | Nothing was answered | 657 | Not reached | 705 |

The median is the round trip and about 1 ms. The lease did not change: safety rests on its length, and it is renewed with 2.5 s to spare.

## Under load

With sites 2 ms apart and 1.5 million requests a second on one shard and 12 cores, no run refused or lost anything. We did not run the full peak.

| Event | Target | Slowest request of each run, in ms |
| --- | --- | --- |
| A site is lost with its voter | 100 | 79, 90 |
| Only its replica is | 100 | 69, 73, 74, 99 |
| That replica is admitted again | 50 | 60, 65, 77, 82 |

**The return misses its target,** and so it did at a third of the rate (59 ms). In two logs, the change of epoch took 22 ms of it. The survivor was already slow while the joiner caught up, with a p99 of 49 to 112 ms.
The joiner and the load share its cores here, which may be the cause, but we have not shown that.

## What we got wrong

We thought that the table of timeouts was all. Scripts at 70 ms passed, and so did real processes. Random seeds then found three more faults, none of which loses anything.

| Fault | Cause | Fix |
| --- | --- | --- |
| Three replicas and four spares chose no first epoch in 20 s. | A proposer gave way to a rival for at most 150 ms, about one round. Readers join in when they see a pending round. | It waits about four measured round trips more. |
| A joiner never caught up. | It fetched one fixed range for each round trip. The simulator's ranges are small, but a real one of 2 MiB gives only 30 MB/s a stream at 70 ms. | The range grows with the round trip, up to 8 MiB. |
| A replica was evicted as slow just after it was admitted. | It is late until it has read its epoch, which was over a quarter of the window. | The window grows by 16 round trips. |

The doctor advised the longest round trip as the skew bound, a distant spare's too. No slot clock follows a spare's, so those links no longer count.

## Gateways

A gateway could choose its home by timing pings. On a busy machine that would move thousands of them on noise, so it is told its site, or takes that of its host. We did not build the other. Routers first went by the measured
distance, and now go by name too, since they need the names to leave a sick site.

## Playing sites on one machine

This kernel has no `netem`, and tests should not need root. So with `site_round_trip_micros` each process delays its own datagrams, its calls for copies and its calls to the voters, and waits three round trips for a new connection.
That leaves out gateways' links, the handshakes for datagrams' keys, and TCP's slow start. The simulator delays gateways too. Nothing was run between real sites.

## What is left

A change of epoch takes about nine round trips, and a site's return costs as much as its loss. Promises that are collected during the read, and a configuration that travels in the frames, would each save one.
