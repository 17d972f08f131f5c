# Load from many machines, and a check that stays there

Ten minutes at the peak are 1.8 billion answers, or 173 GB of history, made on 16 to 200 small machines whose clocks
differ. Only some megabytes can be brought to one place. All figures below are from single runs over loopback, on one
32-core machine that was busy with builds.

## The check

| Option | |
| --- | --- |
| Multiset hashes of each account's balance chain, and the exact checker on a sample | Reasoned about only. It needs no disk. But an answer does not name the one before it, so the hash shows only that the steps form *some* path from the first balance to the last. A read or a decline is a step from a balance to itself, and cancels out whatever balance it names: a stale read, or a decline at a false balance, passes on every account outside the sample. It is also a second checker. |
| Stream each answer to its account's owner during the load | Reasoned about only. Exact, with no disk. But it adds traffic and work among the load machines while they measure, and needs watermarks that hold through stalls, with memory for all that a stall keeps open. |
| **Keep each history where it is made, and exchange buckets of accounts afterwards** | Chosen. It is the existing checker on every answer, and the parts only exchange a pulse every 5 s while they measure. It costs disk: 12 GB on each of 16 machines. |

The history is written in runs of 1,024 records of one bucket, so a bucket can be read back at the disk's speed, and the
file is still an ordinary history. The first runs differ in length, or all buckets would fill, and be written, together.

Buckets leave one thing open: the order *across* them. For each millisecond we keep the last position answered and the first
sent. If any request overtook another, these did, so nothing is lost but 2 ms of precision. That two buckets share no
position has no such summary, as places are not dense. It is tested in one slot of 251.

With 4 parts, 4M accounts and 1M/s for 20 s, opening and connecting took 1.9 s. The final reads, the exchange and the check of
24M records took about 3 s. With 48 parts, each pinned to one core, 2M records were checked, and the clocks were known to
within 0.7 ms on the 13 parts that we looked at. A part's report took 35 kB for 20 s, and 72 kB when the waits were long.
Nothing here was measured on separate machines, where the exchange moves each history across the network once.

A second run cannot know the balances from the opening. It reads every account first, and a hash of those readings lets one
run be held against the end of the one before.

## The traffic

Filtering one stream would cost every part the whole generator: 0.29 cores at 2M/s. A Poisson process splits exactly, so a part
draws only its own. The bursts and the ranking of accounts come from random streams of their own, which all parts share. This
changed which requests a given seed makes, but not their distribution.

A generated retry stays within its part. To cross parts, each would have to draw the others' families too, and a node cannot tell
two gateways on one machine from two on different ones. A trace's retries may cross, and are tested so.

Dealing the gateways in turn leaves part 0 the busiest: by 3% over the mean with 4 parts, and 29% with 48.

## Meeting

Part 0 keeps the rounds, on the same mutual TLS as everything else. The issuer's certificate had to become fit for a server. A caller
names the very holder that it wants, so that lets it pass for nobody else. Every step that can fail is brought to a round as its result,
so all parts fail at the same point with the same reason. When one of three was killed, the others ended after 86 s with their figures.

## One account that takes half

Its 900M records would be 86 GB, so `bench` refused the run. Checking it during the load would again need watermarks. Instead a request
that was sent once and decided at once, which is 96% of them, is kept without its ID in 24 bytes, filed by slot. The ordinary replay
then takes them a window at a time, together with the account's other requests. By arithmetic the ten minutes need 21 GB for that, and
leave room for about a third of the other accounts. The largest run that we made had 25M checked answers.

At 2M/s with packing the recorder took 0.31 cores, and the tool sent 0.9 ms late at p99. Three earlier runs, at a load average of 43 to 58,
were 0.7 to 8.7 s late. We suspected the packing's fresh memory, but a run without it was 1.1 s late too.

A load in parts does not pack, so there one account must fit in one machine's memory.

## Seen on the way

The benchmark sends no credits, so a hot account runs dry within some hundred requests and stays so. At 2M/s on 8M accounts, 37% of the
answers were declines, and 66% with one account taking half. The hottest accounts' balances therefore hardly move, and say less about the
order than under the default mix of `load`, where credits keep them crossing their limit.
