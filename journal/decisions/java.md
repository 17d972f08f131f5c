# How does a Java gateway get the Rust client's retries and failover?

**Answer.** Through JNI, with arguments and replies as bytes. Each request returns a `CompletableFuture`, which one thread of the client completes. The gateway's own thread never enters the JVM.
Decided on 2027-01-10. It stands, and follows [the Python package](python.md).

## The problem

Most card gateways are written in Java. They could use HTTP, which costs a hop, or write a client from [the wire protocol](../../docs/reference/wire.md). Such a client must get failover right, and must never report a refusal
while an attempt may have landed. The aim was a million authorizations a second from one process.

## The options

Only the chosen ones were built, except where there are figures.

| Question | Option | Result |
| --- | --- | --- |
| Where is the logic? | A client in pure Java. | It needs no native library. But failover, send windows, datagrams and revocation would exist twice, and the simulator would run only one copy. |
| | The foreign function API. | It is final only from Java 22, and many gateways run 17. |
| | **JNI.** | Seven native methods. The jar is for one platform. |
| Who completes a future? | The gateway's thread. | It would wait for garbage collections and for callers' code, while its patience with a node is 60 ms. |
| | An executor, with a task for each reply. | Any callback may block. It costs a hand-over for each request, which a caller can still ask for with an `Async` method. |
| | **One Java thread, which takes up to 1,024 replies in one call.** | A slow callback delays the others. One that waits for a reply would hang for ever, so `join` and `get` throw there. |
| How does Java name a gateway? | By a pointer. | A call that races with `close` uses freed memory. |
| | **By a number in a table.** | A read lock for each call, and no unsafe code but the exported names. |
| How do cards' numbers work? | Rounds in Java, as Python has them. | A third copy of the rules for keys. |
| | **The Rust client's futures, polled by whichever thread wakes them.** | The rule for trusting a key is now `KeyFit::vouch_for`, which the command line uses too. |

A decline completes its future, since it is an answer. A refusal and a doubt fail it, with two exceptions of a sealed family. The doubt is no `TimeoutException`, whose handlers tend to assume that nothing happened.
`Outcome` is an enum, so that callers can switch on it, and a newer cluster's code is `UNRECOGNIZED`.

The Rust client's `max_outstanding` does not count replies that wait behind a slow callback, so they could have filled the memory. Java counts a call until its future is completed.

## What a call costs

    java -cp target/java/clockwork.jar clients/java/examples/Speed.java ledger/cluster.toml 1 8000 3

At first every request went through a future and a task, as in Python. In a profile, a fifth of the process was in `malloc` and `free`, as the caller's thread made four allocations that the gateway's thread freed.
An authorization now gives `Client::submit` a callback, which is one. These runs alternated in the dev profile, against a `dev` cluster of one shard, on 32 cores with a load of over 500. Every balance was checked.

| | Authorizations a second | CPU of the JVM's process for each, µs |
| --- | --- | --- |
| With a task | 321,000, 277,000, 239,000 | 3.35, 3.90, 4.17 |
| **With a callback** | 422,000, 390,000, 434,000 | 2.21, 2.21, 2.27 |

The commit "Send an authorization from Java without a task" has the change.

The release build of 2f7d9158 then ran on an otherwise idle virtual machine of 32 cores, beside `dev --shards 4 --no-archive --set feed_bytes=0`. Each run counted 4 s, and the three rows alternated.

| Clients in the one process, and calls in flight | Authorizations a second | CPU for each, µs |
| --- | --- | --- |
| 1 × 8,000 | 821,000, 950,000, 931,000 | 2.3, 2.0, 2.0 |
| 2 × 8,000 | 1,665,000, 1,489,000, 1,747,000 | 2.2, 2.2, 2.0 |
| 4 × 4,000 | 2,594,000, 2,093,000, 1,141,000 | 2.2, 2.3, 2.8 |

**One process passes a million a second with two clients, and one client falls just short.** Each client here has one calling thread, which was the busiest in the first profile. We did not try several callers on one client.
These are closed loops, and say nothing of latency.

## Tests

`testing/end_to_end/test_clients.py` runs once for each language. For Java, a small program calls the public methods by reflection, and Python turns its results into the package's own types. So both clients must give equal decisions,
also through a killed replica. `test_java.py` has what only Java's callers see: callbacks that wait, cancelling, and a `close` that races with calls.

The client has no lookups in the archive, which would put Parquet and an S3 client into the jar. There is no POM, and nothing is published to a registry.
