# Keyed hashes

One gateway could stop the cluster for minutes with 100,000 request IDs that collide under unkeyed XXH3. Every hash that
places a caller's input in a table or a shard, or that compares two requests, is now SipHash-1-3 under a secret of the cluster. The secret is in
the arbiter's record, and costs the ledger about 20 ns for each payment.

## The problem

An outside audit of `54921b7` found that one word of XXH3's public constants, used as an ID's low half, makes the rest of the ID drop out of
the hash. All such IDs landed in one segment of the idempotency table, and each further one was compared with all of those before it.
Looking for the rest of the class, we found:

| Hash | What a caller could do | Now |
| --- | --- | --- |
| The idempotency table | Stop the cluster. | Keyed. |
| The index of accounts | An issuer could have openings refused in a nearly empty ledger. | Keyed. |
| From account to shard | Work out, offline, any number of accounts of one shard. | Keyed, through 16,384 buckets (`wire::ShardMap`). |
| A request's amount and payload, which a retry must repeat | Have another capture with the same ID answered as a retry, and not `id_conflict`. | Keyed. |
| Holds, and IDs from sparse stretches of time | Nothing: they are in B-trees. | Unchanged. |
| `import`'s table of repeated accounts | Nothing: the standard library keys it at random. | Unchanged. |
| The ID of an ISO 8583 message | Nothing new: a caller can name any message already. | Unchanged. It is documented, and an edge has no secret. |
| Checksums, digests and the names of checkpoint files | They place nothing in a table, and are meant to find faults and not forgery. | Unchanged. |

## Options for the function

`ledger_speed 10000000 0 2`, in a release build, gave these millions of payments a second of one thread's processor time. The runs alternated, on a
32-core machine with a load average of 60 to 80, so they are noisy.

| Function | Three runs | Against a caller who lacks the key |
| --- | --- | --- |
| XXH3, as before | 11.7, 12.4, 15.1 | None. With a seed it still has collisions that hold for every seed. |
| Multiply-shift with 128-bit keys, then a fixed mixer | 13.1, 13.4, 12.5 | Proven only for inputs that are chosen without seeing any result. |
| AES-128 as a CBC-MAC, by processor instructions | 12.4, 12.1, 13.8 | A pseudorandom function. It was measured with `unsafe` code for one kind of processor. |
| SipHash-1-3, from the `siphasher` crate | 10.0, 9.4, 10.4 | Designed as a pseudorandom function, and what Rust's own hash maps use. |

We chose SipHash-1-3, the slowest. Callers do see results: a position names its shard, and latency may betray a collision. So we wanted a function
that stays unpredictable after some of its values are known, from a library, and alike on every processor. A payment takes 100 ns where it
took 81. At Kestrel's peak on eight shards, that is 0.7% of one core on each node. If the ledger's thread ever becomes the limit, AES is the next step,
and needs a new format.

## Options for the key

| Where | Why not |
| --- | --- |
| The cluster file | Gateways read it. |
| Each process draws its own | The hashes decide when a table splits, and so when the horizon moves. Replicas would disagree. |
| A file beside the certificates | One more thing to hand to every node and to lose. |
| **The record** | Chosen. Only nodes and operators can read it, and every data folder has a copy. |

A backup asks a member for the key, and keeps it in its manifest, because replaying the log needs it. A restored cluster keeps the key, so
that a new shard still reads only the old shards that overlap it. A backup of format 1 is replayed with the unkeyed hashes, and the restored cluster's
key is derived from the manifest, so that separate machines agree on it.

## The result

One gateway sent 100,000 colliding IDs to a 2x2 cluster, once to each build, while another paid every 2 ms for 40 s.

| | Approvals | Time in gaps of over 100 ms | Changes of epoch |
| --- | --- | --- | --- |
| `54921b7` | 119 | All of it | 86 |
| Keyed | 9,044 | None | 0 |

## What remains

- A caller can still learn an account's shard by reading it, and then send all its traffic there. So can one with a single hot account. Admission deals with both.
- The key cannot be changed, not even by a restore.
- An issuer who crafts profiles against XXH3 might give two checkpoint files one name. We have not tried it.

## Prior work

Crosby and Wallach, "Denial of Service via Algorithmic Complexity Attacks" (2003). Aumasson and Bernstein, "SipHash: a fast short-input PRF" (2012).
Dietzfelbinger's multiply-shift (1996). Redis Cluster also has 16,384 buckets.
