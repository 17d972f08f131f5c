# Reads were refused along with payments while the feed was full

Severity: stall. Status: fixed.

**How it showed.** A tester of the core found it on real processes at d9d9461a. While the nodes kept a full feed for the archiver and other gateways tried to pay, 282 of 300 reads got `overloaded`. The documents promise that reads go on.

**Cause.** A replica takes or refuses a router's batch as a whole, and a batch has the requests of all gateways.

**Fix.** When a batch is refused as `overloaded`, the router sends its reads once more, by themselves.

**Tests.** `reads_are_sent_again_by_themselves_if_a_replica_takes_no_payments`, and on real processes `full_feed_refuses_reads.py`.

**Cost.** Such a read takes a second round trip. The retry of a payment that was decided earlier is still refused in that time.
