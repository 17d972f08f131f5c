# What others have built, and what we took from it

**Question.** The brief asks for replication in the style of Watchmaker. What is known of that design, and what do its relatives do about the failures that the brief names?

**Answer.** We kept its order by time slot and its f+1 replicas. We did not keep its assumption that timing holds. Safety comes from an older family of designs, in which every member confirms each entry and a small outside quorum changes the members.

**Date and status.** The reading was done before the first design, and written up on 2027-01-08. It stands.

For most papers we could read only the abstract, and for some only another's summary. The last column of each table says which. Nothing here was measured by us.

## Watchmaker

The paper is *Running Distributed Systems like Clockwork*, by Newatia, Gifford, Lu, Haeberlen and Phan ([NINeS 2026](https://drops.dagstuhl.de/entities/document/10.4230/OASIcs.NINeS.2026.26)). We found its abstract, and a licensing page that appears to describe the same work. We found no body, code or talk.

The abstract argues that a data centre with one tenant need not be treated as asynchronous. If some worst cases are ruled out, it claims a hundred times the throughput of current protocols, with half as many replicas. It does not say which cases those are.
The licensing page adds the model: clocks within a known bound, transmissions in planned slots, and a limit on consecutive losses, so that a missing transmission shows a failure.

We do not know its slot layout, how it masks losses, how survivors agree on a dead node's last messages, whether it writes to disk, or how a node recovers. So no detail of Clockwork should be attributed to it.

## Why we could not simply assume timing

The textbook synchronous protocol sends each item k+1 times, and declares a crash after k+1 silent slots. It is right only while its bounds hold, and the brief says that they will not.

- With 1% of packets lost at random, four in a row have a chance of one in 100 million. A thousand links of 10,000 packets a second meet that every ten seconds.
- To one of two replicas, a dead peer, a paused peer and a cut cable look alike. Both could carry on alone.

So silence in Clockwork never decides what a slot contained. It only starts a change of members, which a third party decides. See [slot-schedule](slot-schedule.md), [loss-handling](loss-handling.md) and [arbiter](arbiter.md).

## Order by time

| Design | Its idea | What we made of it | We read |
| --- | --- | --- | --- |
| Lamport, 1984 | With synchronized clocks, sending nothing is a message. | We send an empty frame instead, since our clocks may be wrong. | The author's note |
| TTP/C | Nodes send on a fixed schedule, and frames carry their view of the members. | The fixed schedule. Its rule against cliques does not settle a clean cut between two nodes. | Slides, and a paper on cliques |
| Mencius, Derecho | Each replica owns positions in turn, and skips those that it does not need. | A sequencer in every replica, and no leader. One slow member delays its shard. | Abstracts; the details are from memory |
| Clock-RSM | A command waits until every replica has been heard past its timestamp. | A slow clock costs only time. | A summary |
| Calvin | Requests are batched by interval, replicated and run deterministically. | The same, with 1 ms in place of 10. | Summaries |
| Nezha, Tiga | Clocks propose the order, and replies carry a hash of the log. | The running digest in each confirmation. | Abstracts and summaries |
| Chora | All replicas propose in rounds of microseconds, and fall back when synchrony fails. | Nothing directly. It keeps 2f+1 full replicas, and bypasses the kernel. | The abstract and summaries |

## Few copies, and an outside authority

| Design | Its idea | What we made of it | We read |
| --- | --- | --- | --- |
| Vertical Paxos, PacificA | Every member has each write, and another service keeps the configuration. | The arbiter. | An abstract and summaries |
| Cheap Paxos | f+1 main processors, and f small ones that act only at a failure. | There must be 2f+1 [voters](voters.md), but only f+1 ledgers. | The abstract |
| Delos | Seal the log, find its end, and swap a versioned register. | Our change of epoch has these three steps. | Summaries |
| FoundationDB | A new generation begins at the least durable version of the locked logs. | The cut. | Its design notes |
| Hermes | A replica needs a membership lease to answer. | [Leases](leases.md), but only while a replica is away. | The project's pages |
| FiDe, uKharon | Reserved cores and networks, or RDMA, detect a crash in microseconds. | We have no such hardware. Even uKharon decides its members by consensus. | A summary; the abstract |

## Failures that became our tests

- **Kafka** lost acknowledged writes when its in-sync set shrank to one replica, and later when that last replica lost unflushed data (KIP-966). A lone survivor therefore needs [a witness](witnesses.md).
- **Kafka** also admitted a restarted replica on a message from its former life (KIP-903). Our configurations name incarnations.
- **Aerospike,** in Jepsen's test of 2018, reported failure for writes that had succeeded. We report a refusal only if every attempt was refused.
- **TigerBeetle's** manual warns that a freshly formatted replica has forgotten its promises, and Michael and others (DISC 2017) show how a quorum can forget. Our first arbiter [had that fault](voters.md) all the same.
- **PostgreSQL** learned in 2018 that a sync which is retried can succeed after the data is gone. A failed sync stops our process.

## What is left of the original idea

Time gives the order with no round of voting, and its silence finds a crash quickly. The price of surviving broken timing is one confirmation from every member before each answer, and the voters. [The peers](../runs/peers.md) measure what the slots gain against Raft around the same ledger.
