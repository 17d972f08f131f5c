# The main job and the target

**The main job** is authorizing a payment: debit one account if its balance stays at or above its limit, durably, once.

**The number that matters** is correct, durable authorizations a second while p99 stays within 10 ms. We design for Kestrel Pay, a made-up
card network. Its *peak* is 3 million a second, from 2,000 gateways, over 80 million accounts. After that come the slowest request when a
machine dies at peak, and the cores used.

Each word of that was chosen to rule out a way of fooling ourselves.

| Word | What it rules out |
| --- | --- |
| correct | A run counts only if `clockwork check` accepts its history. The checker shares no code with the ledger. |
| durable | Every copy has synced the command before the answer leaves. There is no setting that turns this off. |
| p99 | A wait runs from when the request was *due*, so a stalled system cannot hide by slowing the sender. A refusal or an unknown is a miss. |
| 10 ms | Throughput bought with large batches and long queues. |

## What we considered measuring instead

- **Throughput at saturation.** It is what most peers publish, and it is reached at p99s of 20 to 300 ms. A card
  network that also has to cross the internet twice cannot spend that in its ledger.
- **Latency at a fixed 3 million a second.** It gives no figure at all until the system is already good enough.

## What we expected to be hard

Before any code existed, short probes on the test machines showed one core doing 29 million random account updates
a second, but only about 200,000 TCP messages. So we expected packets from gateways to be the limit, then the tail
of syncs, and the ledger itself hardly to show. That is why the first version already has gateway turns, one write
for all of a connection's answers, and one sync for a whole slot.
