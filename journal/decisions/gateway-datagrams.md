# Gateways' batches by datagram

> The number of the routers' threads, their rests and the verdict on prefetching were replaced on 2027-01-08 by [io-threads.md](io-threads.md).

## The problem

With 2,000 gateways at 3M/s on 2x2 nodes, the doors took 7.4 to 9 of the 10 cores that all nodes may use, three quarters
of it in the kernel, and p99 was 13 to 25 ms. The cost follows messages, of which there are about 500,000 a second.
On separate machines packets are scarce too, and TCP adds acknowledgments and a 200 ms timer.

A bare C echo over 2,000 loopback sockets (256 B, 500,000/s, rounds of 250 µs, quiet machine, two runs each) showed
what could be had:

| Server | µs for a message and its answer |
| --- | --- |
| TCP, 8 threads | 11.1, 10.7 |
| TCP, 16 threads | 13.1, 13.3 |
| UDP with `recvmmsg` and `sendmmsg`, 8 threads | 6.6, 6.6 |
| The same, 4 threads | 5.1, 5.7 |

So: datagrams, and few busy threads.

## The design

[docs/reference/wire.md](../../docs/reference/wire.md#the-datagram-transport) has the rules. These choices were reasoned about, not measured.

| Choice | Instead of | Why |
| --- | --- | --- |
| A transport below `Gateway` and `Connection` | Repeating lost requests by their IDs | Tags, refusals and the simulator stay as they are. |
| Our own numbered parcels beside TLS | QUIC | It sends acknowledgments of its own, and we would still need TCP where UDP is blocked. |
| Repair once, on the stream | Sending the datagram again | The node needs no timer, and loss moves traffic to where there is congestion control. The price: a repair that is lost too can wait for TCP's timer. |
| After a silence, ask what is missing | Repeating what is unacknowledged | Most silences are stalls. A paused node wakes to two questions from each gateway. |
| Fall back after three proven losses | Falling back after a silence | A 40 ms pause would send every gateway to TCP just when the node is behind. |
| Pings, `serving` and turns on the stream | Everything by datagram | Signs of life and their order are unchanged. |
| A socket for the standby too | Opening it at the first request | A failover is the worst time for thousands of new sockets and keys. It costs a descriptor. |
| Datagrams only from the stream's host | Challenging each new address | It rules out reflection with one comparison. A gateway whose UDP leaves by another address stays on TCP. |

Answers now also wait, for at most two slots, until a message is wholly answered. Before, each shard's answers could
take a write of their own. This landed together with the datagrams, so the figures do not tell the two apart.

## Results

`clockwork bench --accounts 4M --seconds 5 --warm-seconds 1 --shards 2` on 32 cores, with every answer checked. Nothing
else ran, but the host and its disk were noisy: **p99 varies more between equal runs than between most settings**, so
trust the cores and p50. The later build also has changes to the protocol, which lower its waits but not the doors' cost.

| Build, alternating | p50 ms | p99 ms | Doors' cores, user + system | Nodes | Load tool |
| --- | --- | --- | --- | --- | --- |
| Before (`f224183`): 4 threads, 4 ms turns | 8.1, 7.6 | 14.9, 13.0 | 2.1 + 6.1, 2.4 + 5.0 | 11.7, 11.0 | 9.5, 8.9 |
| After: 2 threads, a budget of 170,000/s | 4.7, 4.9 | 8.3, 8.9 | 1.0 + 2.6, 1.1 + 2.4 | 7.2, 6.9 | 6.4, 6.4 |

Other settings of the later build, one run each unless two are shown:

| Door threads, budget | Other change | p50 ms | p99 ms | Doors' cores | Load tool |
| --- | --- | --- | --- | --- | --- |
| 4, 50,000 (4 ms turns) | | 6.0 | 11.6 | 5.2 | 7.8 |
| 2, 50,000 | | 5.3 | 9.4 | 3.2 | 6.0 |
| 2, 50,000 | 8 senders, not 12 | 5.5, 5.5 | 10.4, 10.9 | 3.3, 3.4 | 5.5, 5.7 |
| 2, 50,000 | 8 senders, and `malloc` on huge pages | 5.3 | 9.4 | 3.2 | 5.5 |
| 2, 170,000 | Seats prefetched for each batch of datagrams | 5.1, 5.1 | 10.3, 10.7 | 3.5, 3.4 | 6.6, 6.4 |
| 2, 170,000 | Senders' rounds 100 µs, not 200 | 5.0, 4.9 | 13.6, 10.7 | 3.7, 3.7 | 7.4, 7.2 |
| 2, 200,000 | | 5.2 | 17.2 | 4.3 | 8.5 |
| 2, 200,000 | Seats prefetched | 5.1 | 13.0 | 4.3 | 8.1 |
| 2, 200,000 | Doors' rounds 125 µs, not 250 | 4.7 | 19.3 | 4.8 | 7.8 |
| 2, 200,000 | Doors' rounds 400 µs | 5.1 | 11.1 | 3.9 | 7.7 |
| 2, 200,000 | Senders' rounds 100 µs | 4.4 | 8.1 | 3.9 | 7.5 |
| 2, 200,000 | 8 senders | 4.9 | 18.1 | 3.8 | 6.5 |

Halving the threads was the one clear gain. A local cluster therefore gives a replica one door thread for each eight
cores, and shares a budget of messages among its nodes. It sets a budget and not a shorter cap, so that a survivor with
twice the gateways goes back to 4 ms by itself. With a replica killed, two threads did no worse than three (p99.9 159
and 170 ms; 172 ms before). The rests and the number of senders stay as they were. On separate machines the budget stays
50,000/s, under the 75,000 packets a second that one was seen to take cleanly; it was not tuned there.

## Wrong guesses

- **That cold cache lines in the door could be prefetched away.** Neither prefetching seats nor huge pages showed above
  the noise, and both were dropped, the prefetching before it was ever committed. The door's user time is about 2 µs a message, of which the cipher is about a third.
- **That a repair should carry the newest head, like any note.** A repair that overtook a datagram made that one seem
  lost, whose repair overtook the next. The seeded test, whose stream is the faster way, showed 1% of loss keeping the
  shortcut closed nine tenths of the time. A repair now says nothing of later parcels.

## What is left

Seven tenths of the doors' time is still the kernel's. On loopback that includes delivering each answer to the gateway's
socket and poll, which a real network would charge to the gateway. In the load tool the largest item of our own is the
client's table of requests.
