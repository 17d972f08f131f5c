# The edge

> Its threads were replaced on 2027-01-08: see [edge-speed.md](edge-speed.md).

> The naming of ISO 8583 messages by their own fields was replaced on 2027-01-08 by [the life-cycle ID](purchases.md).

A payments team has HTTP clients and an ISO 8583 switch, not our Rust client. The edge translates, and keeps nothing. The target was
50,000 single authorizations a second on 4 cores, through either door.

## Speed

At `e2b1a1d`, `clockwork bench-edge` with its defaults (10 s, mutual TLS, two replicas, every answer checked), on a 32-core machine that ran nothing
else. The doors took turns. Nothing was refused or unknown, and every check was clean.

| Door | Decided a second | p50 ms | p99 ms | Longest ms | Cores of the edge |
| --- | --- | --- | --- | --- | --- |
| HTTP, 2,000 connections | 49,985, 49,983, 49,984 | 2.8, 3.0, 2.9 | 3.6, 4.4, 4.3 | 7.9, 8.5, 6.9 | 1.38, 1.41, 1.49 |
| ISO 8583, 16 connections | 49,985, 49,987, 49,987 | 2.2, 2.2, 2.3 | 3.9, 3.6, 3.4 | 5.3, 4.6, 17.5 | 0.91, 0.88, 0.93 |

The rate counts the wait for the last answer, so it is just under 50,000. The highest rate was not looked for.

**The very first HTTP run decided only 18,817 a second,** with p99 at 8 s, and the edge used 0.73 cores. The machine was busy (a load average
of 27), and the same binary gave 49,942 a second at p99 7.4 ms when that was 11. Other work on the edge's four cores is the likely cause,
which was not established. `taskset` keeps the edge in, and nobody else out. ISO 8583 kept its rate on the busy machine, at p99 22 ms.

The first, plainest design met the target, so nothing was tuned: axum on tokio, one `Client`, and a map of owned fields for each message.
A client for each core, and messages that borrow their bytes, were only thought about.

## Choices

All of these were reasoned about, not measured. [card-networks.md](card-networks.md) later reversed those about the 0100, partial reversals, fees and currencies.

**What names an ISO 8583 message.** A reversal has only field 90 to go by, so the retrieval reference (37) cannot be in the ID: some senders
give the reversal a new one. The terminal (41) is not in field 90 either, and was the hard case. Without it, two terminals that reach the same
trace number on one card in one second would be taken for a repeat, and a debit silently lost. With it, a reversal that leaves field 41 out
gets `25`, which is loud and shows on the first day. So it is in. The amount is not, so that a changed amount is `94` and not a second payment.

**A plain 0100 debits, and does not hold.** Holding is nearer to what card networks mean. But an account has 100 holds at most, and a hold
that nobody completes gives the money back, so a switch that sends only 0100, 0200 and reversals would lose it. Field 25 = `06` asks for a hold.

**No partial reversal of a debit.** The ledger has none. A reversal and then a smaller authorization could be declined in between, and a credit
needs an issuer and checks no original. So field 95 works on holds, and is otherwise refused.

**A late reversal of a hold.** `reverse` handles overtaking but needs the ID to be remembered, and `close_hold` is the other way round. Trying one
and then the other takes two round trips. The edge chooses by the two times in the message, so a repeat chooses the same.

**A decline is 200.** With 402 or 404, "decided" would be spread over statuses that proxies also produce, and retrying libraries would
treat a final answer as an error. The price is that callers must read `outcome`, which the guide says in bold.

**The key is required.** An edge could make one up, but a caller whose connection breaks would never learn it, and could not retry safely.

**TLS is `trust::Session` behind `net::Lobby`,** with a small adapter, and not tokio-rustls. That brings the cluster's limits on strangers
and the end of open sessions on revocation, with no second copy of either. Bearer tokens would have been a second kind of credential to
issue and revoke. Certificates needed host names, for curl's sake: hence `certificate issue --host`.

## What the outside clients found

schemathesis found two places where the door and its document disagreed, before either was released:

- We refused `719.0`, thinking that a decimal point betrays major units. To JSON Schema that is an integer, and JavaScript would have sent
  `719` anyway. It is accepted now, with serde_json's exact parsing of floats turned on.
- utoipa drops `deny_unknown_fields` from an enum's variants, so the document allowed fields in a batch that the door refused.

pyiso8583 found nothing, with all 127 fields present in either of its encodings. Nor did 45 s of fuzzing for each decoder (1.2 million inputs
for ISO 8583 and 1.9 million for HTTP), which is a short run.

## With metrics

Counting each request costs a few atomic additions and two readings of the clock. One quiet run of 4 s for each door at 50,000 a second gave
p99 4.5 ms on 1.79 cores for HTTP, and 3.8 ms on 1.04 cores for ISO 8583. The code before it was not run beside it.

## Allowing only what is understood

The ISO 8583 listener first ignored every field that it had no use for, and an outside audit showed three messages that then moved the wrong money.
Declining just those three would have left fees, cash back, account verifications, advices of declined payments and adjustments, which we found by reading the
standard's fields. So the edge now allows listed message types, processing codes, condition codes and fields, and declines everything else.

The price is that a switch must strip its private fields (48 and 61, for example), since each network gives them a meaning of its own, sometimes an amount. We also decline
the reversal of a refund, which used to get `25` as if the refund had never been made. Two mistakes still cannot be seen from one message: a foreign amount that
has only field 49, because an account has no currency; and a 0200 that follows its 0100 without quoting it.
