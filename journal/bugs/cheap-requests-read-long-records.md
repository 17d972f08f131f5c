# One gateway stalled a shard with cheap requests under a long purchase's ID

Severity: security. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of clients.

**How it showed.** 300,000 plain authorizations under the ID of a purchase with 64 events held a shard for 14 s. Four fifths of another holder's payments ended
as unknown.

**Cause.** A router admits a request by the cost of its kind. It cannot know that the ledger will read a whole record for it, which takes about 50 µs.
Reversals, captures and events can do the same.

**Fix.** Under rules 9 such reads come out of a token bucket that fills by the log's slots. One search tells whether a record is long. A request that finds the
bucket empty is `overloaded`, and requests that need no record never are. The bucket is part of the state, so it is undone, saved and digested with the rest. A
router reports such a refusal as unknown if the request had been framed before.

The first attempt gave each entry a fixed allowance, which needs no state. That had to fit all 64 events of one purchase, or about three slots' worth of work. A
flooder that sent just so many in every slot still left 83 of 400 payments unknown.

**Tests.** `a_shard_reads_records_only_so_fast_and_still_decides_the_requests_that_need_none`, `clients/cheap_requests_under_a_long_purchase_stall_a_shard.py`
and `clients/paced_events_of_a_long_purchase_stall_a_shard.py`.

**Cost.** An event, a capture or a reversal takes up to two more searches of the ID table, which was not measured. A new plain authorization takes none. A
checkpoint has one more number. The bucket is not divided among holders, so during such a flood others' requests about long purchases are refused too, as are
their plain reversals of purchases with events or captures.
