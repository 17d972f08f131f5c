# How do routers and spares keep from drowning a small machine?

**Every process has a budget of datagrams that follows its cores, questions back off, and standbys answer calls in turn.** The price is latency where routers are many and small. 2027-01-08; this stands.

## The problem

Release 0.2 collapsed at 30,000 requests a second on 99 virtual machines of one core, with 26 shards and 36 routers. One replica received 14 million datagrams to apply 48,000 commands, and made 3,897 handshakes.
A datagram costs such a machine about 50 µs, so it can do some 12,000 a second, in and out together.

Everything that a router did about a late replica made it later. After a few slots it *insisted*, with four datagrams in every slot, each slot's answered by four. After 250 ms it asked for new keys. And in good times
a batch took up to two datagrams each way, because both ends sent receipts at once.

Spares had the same fault. All standbys answered every call, and then exchanged frames with each other. When a zone was lost, each spare followed all its 16 shards, to be named for four.

## What we changed, and what each part gains alone

The simulator now charges for each datagram (`--datagram-takes`), and `run-quietly` counts them. These are the datagrams a second of the busiest process, with seed 0. [A patch](../data/thousand-processes/without.patch) takes out one part at a time.
Anything near 20,000 is a machine that does nothing else.

| 12 shards, 36 routers, 20,000 a second | Calm | A replica pauses for 60 ms | Then another crashes |
| --- | --- | --- | --- |
| All parts | 6,020 | 6,775 | 7,325 |
| Without `backoff`: a router asks again only when its wait has doubled | 6,180 | 15,120 | 30,747 |
| Without `receipts`: they wait for the reply or the next batch | 8,000 | 8,275 | 10,527 |
| Without `share`: a replica's routers share its budget | 6,120 | 6,750 | 7,910 |
| Without all three | 7,780 | 15,700 | 37,240 |

In the last column without the back-off, the busiest is still the replica that paused: it never recovers. The share matters only with more routers. With [380](../data/thousand-processes/380-routers.txt), a calm replica has 9,570 with it and 15,995 without.
When [a whole shard pauses](../data/thousand-processes/paused-shard.txt), it finds 47,450 a second without the back-off, and no process has over 6,075 with it.

When 16 shards lose a replica together, the busiest of four spares has 7,430 with `turns`, and 19,354 without. All 16 had a witness 26 ms after the crash.

Four smaller parts were not measured alone. A router asks about two silent replicas in a slot, however many there are. A replica tells its news to 16 routers at a time. The more routers there are, the longer each waits
before it blames its keys. And nodes that only look for news at the voters do so once a second in a large cluster, and not ten times.

    git apply journal/data/thousand-processes/without.patch
    WITHOUT=backoff SCENARIO_TRACE=0 cargo test -p clockwork-sim --test scenarios slow-replica-behind
    WITHOUT=turns SCENARIO_TRACE=0 cargo test -p clockwork-sim --test scenarios zone-of-a-large

The scenarios stop at the first count that is too high. We raised their limits to fill the table.

## The other options

| Option | Verdict |
| --- | --- |
| One batch in flight for each session, as Nagle has it | Not built. It adds a round trip to every request of a healthy cluster, and leaves the replica just saturated. |
| A pace that follows the time to an answer | Not built. A slow sync would look like overload, and delay the next requests several times over. |
| Relays, each for a group of shards | Not built. With 400 shards, 100 routers and 3 million a second, a router would send 16 datagrams in a slot in place of 56, but every node 17 in place of 7, over two more hops. |
| Gateways that know the shards | The map is a secret, and their protocol is fixed. |

## Wrong guesses

- We first capped a router at 16 turns on any machine. On loopback that [doubled the latency at 64 shards](../runs/thousand-processes.md) to save a sixth of the router's time, so the cap now follows the cores.
- We took a standby's turn from whom its caller hears. A report leaves resting standbys out, so each thought itself first.
- Nobody tells a resting standby that a call is over. Those that had waited their turn all woke 100 ms later, for nothing.

## Where this ends

A router's requests for one shard grow fewer as both numbers grow, so in the end each has a datagram of its own. A budget can only make them wait for each other. With 380 routers and 256 shards on machines of one core, a route sends every 63 to 85 ms.
Fewer and larger routers are better in every way but the share of gateways that one failure touches.

Where a replica could not hear all its routers insist, none does. Losses within the bound may then cost a resend, though never an answer.
