# How do the others leave a site that is sick, but not dead?

**Answer.** Losses, silences and a slow disk are all strikes against a path. A replica does without those to which its paths are poor, if its paths to enough others are good.
**Date:** 2027-01-08. **Status:** stands. [docs/operating/sites.md](../../docs/operating/sites.md#a-sick-site) has the rule, and [the raw results](../data/sites.md) the commands. The machine was shared and very busy.

## The problem

Each kind of sickness met another mechanism. Losses were excused without limit. A link that flapped was readmitted after at most 3.2 s, so most flaps cost a failover. A slow disk was evicted, and then tried again on live traffic.
And when every disk was slow, replicas were evicted for witnesses that were no better.

## The options

| Option | Why or why not |
| --- | --- |
| Do nothing. | See the table below. |
| Evict whoever one hears badly. | Both ends of a bad link see the same, so the sick side would win half of the races. |
| Longer back-offs. | A replica that was evicted for one pause would stay out too, and every trial still costs a failover. |
| **Judge paths, and let a third site decide.** | Chosen. A standby that is called exchanges a frame in every slot with both sides, so the evidence costs one byte in a heartbeat. |

Only the chosen one was built. It is like the damping of flapping routes in BGP, with a third party's evidence as in Lifeguard.

## What it gains alone

The simulator ran with sites 2 ms apart and one seed. The figures are for the 7 or 8 s that follow the first two or three seconds of the trouble.

| Sickness | Without: p99 and slowest in ms, epochs | With |
| --- | --- | --- |
| The link fails for 200 ms of each second | 154, 186, 9 | 5, 5, 0 |
| Syncs take 20 ms | 5, 48, 1 | 5, 5, 0 |
| 5% of what leaves is lost | 6, 10, 0 | 5, 7, 0 |

Frames mend a loss in one round trip, so the shard itself hardly suffers from one. The harm is to gateways, whose links the simulator does not make lossy. With real packets dropped between namespaces, the slowest
request of each second took about 190 ms until the site was left, and 18 to 62 ms afterward, about as before the fault.

| Real processes in namespaces | The healthy side served alone after |
| --- | --- |
| 5% loss both ways | 2.1 s |
| Nothing comes in | 0.2 s |
| Nothing goes out | 0.2 s |
| The link flaps | 1.5 s, at the second failure |
| Syncs take 30 ms | 0.6 s |

None of those runs had a refusal or a broken promise, and the sick site stayed out for as long as it was sick.

## Wrong guesses

- **That a path with no strike is good.** The sick side has none against a standby that it has just called. So a path must be clean for a second first.
- **That a poor path and a good one are proof enough.** After trouble everywhere, the replicas' path stays poor while a standby's becomes good. So the poor one must still be failing, for half a second.
- **That the standby is ready meanwhile.** It fetched the log over TCP from the lossy site, and was ready only now and then, so nobody was evicted. Joiners now avoid sources with a poor path.
- **That losses should evict in every cluster.** Without sites we promise that losses within the bound evict nobody, and they cost little there. Only the disk counts in such a cluster: a stand-in must have had 250 ms without a strike.
  That ends evictions while every disk is slow, and delays a needed one by up to 250 ms.

## Routers

A router cannot tell whether it or the other end is sick, and if all withdrew, 5% loss would become an outage. So the replicas tell it. It withdraws only if every shard has left its site, which cannot hold for two sites, and only
while those replicas hear a router of their own site. A router in a site without replicas is therefore never told.
