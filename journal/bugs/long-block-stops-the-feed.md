# One slot of many expiries stopped the feed for good

Severity: stall. Status: fixed.

**How it showed.** 14,000 reads in one slot gave back 100 holds each. The block had over 64 MiB, and every replica hung up on every reader that reached it.

**Cause.** An entry has one block, and a block had to fit one message.

**Fix.** A block of over 16 MiB is sent in pieces, to readers and to other replicas. Whoever asked joins them, and checks the checksum.

**Tests.** `a_block_that_is_too_long_for_a_message_is_served_in_pieces`, and `a_long_block_is_asked_for_piece_by_piece`.

**Cost.** The node does not check such a block as it serves it, so only its scrub finds damage there.
