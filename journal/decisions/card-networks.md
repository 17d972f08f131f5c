# ISO 8583 as card networks use it

> Its matching of messages was replaced on 2027-01-08 by [the life-cycle ID](purchases.md).

The edge took a 0100 for a debit and declined every advice, so no real network could stand in front of it. Now a 0100 holds, and advices post whatever the funds. The edge still keeps nothing:
every request that a message becomes has an ID made from that message, so a repeat takes the same way at any edge.

## The problem

A payments engineer's first dual-message purchase, a 0100 and then its 0220, was debited at the 0100 and declined at the 0220. A tip, an offline sale, a stand-in approval, a foreign purchase and
a cash machine's fee were all declined too. [edge.md](edge.md) had chosen that because the ledger could not record money that had already moved. [postings.md](postings.md) removed the reason.

## Choices

These were reasoned about, and only the last was measured.

**What a plain 0100 means.** A setting could have kept the old meaning. But two edges with different settings would make different requests of one message, and its repeat would get `94`. So the meaning changed for
everybody, and the changelog says so. A switch that sent only 0100 must now send 0200, or its holds give the money back after a week.

**An advice of a request that did arrive.** The network missed our response, and tells us what it decided.

| Option | |
| --- | --- |
| Give the advice an ID of its own. | One request. It debits twice whenever we had approved. |
| Reverse the request, and then post the advice. | The money is free between the two, and stays so if the edge dies and the advice is not repeated. |
| Look the request up first. | The lookup races with a request that is still in flight. |
| **Give the advice its request's ID.** | The ledger lets only one of the two have it. A 0220 that meets `id_conflict` repeats the 0200, which can then only fetch its answer, and posts under a second ID if that was a decline. |

An 0120 cannot use a second ID, since its completion would look for the hold under the first. So at first nothing was held if we had declined the 0100. The ledger now lets a forced hold take a declined hold's ID.
Our wrong guess was that an advice for less should lower the hold. Advices come late, and [that lost increments](../bugs/early-bugs.md#a-stand-in-advice-could-take-money-out-of-a-hold).

**Field 95 is a new total.** It used to release field 4 less field 95. But some switches give each attempt at a reversal a new trace number, and each attempt would have released the difference again. A total can be set any number of times.

**Fees and currencies.** The network converts, so the edge takes the billing amount and keeps no rates. The ledger checks the currency, and not the edge, which would need a read before each payment.
An advice in the wrong currency is declined although advices otherwise are not: booking yen as euros is worse than an exception for the back office.

**A task for each message.** A message may now take several requests, and the plainest code starts an asynchronous task for each message (`c46fdc9`). These are the edge's cores at 20,000 messages
a second, from `bench-edge --listener iso8583` for 5 s. The builds took turns, in the tests' profile, on a busy machine, so only the differences mean anything. Every check was clean.

| Build | First session | Second session | Second session's p99, ms |
| --- | --- | --- | --- |
| Before this work (`93faf8d`) | 0.53, 0.71, 0.62 | 0.80, 0.56, 0.64, 0.69 | 3.1, 3.9, 3.6, 3.9 |
| A task for each message | 0.74, 0.87, 0.71 | 0.88, 0.77, 0.79, 0.82 | 3.9, 3.8, 3.9, 4.0 |
| **A callback where one request will do** | | 0.64, 0.83, 0.69, 0.68 | 4.0, 3.3, 3.9, 3.9 |

The task cost about a fifth more, so it is now kept only for cards and for messages that may take a second request. The means are now 0.71 against 0.67, which these runs cannot tell apart.
HTTP took 0.95, 0.92 and 0.96 cores before, and 0.94, 0.95 and 0.98 after. The ledger's own cost is in [postings.md](postings.md).

## What is left

- An 0120 that comes after its 0220 holds the money again, for up to a week.
- The decline of an increment that never reached us, in an advice that still quotes the hold, ends the whole hold. One message cannot tell that from the decline of the hold itself.
- Real networks link an increment or a clearing row to its authorization by an ID in a private field. We use field 90, so a switch must translate. No real network's test suite was run.
