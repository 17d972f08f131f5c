# One valid request of 4,326 bytes stopped each node that got it

Severity: crash. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the gateway protocol.

**How it showed.** A late opening with a full profile, a reference and a `leaving` aborted the node. Its sender repeated it on the other node, as the protocol says to, and that one aborted too.

**Cause.** The limit of 4,332 bytes was checked as a request was read. The router then added the author, or the mark of a retry, and the encoder asserted the same limit.

**Fix.** A router admits the request as it will be logged. One that is too long with its author, and with room for that mark, is `invalid`.

**Rejected.** Raising the limit would lose data: an older replica takes a longer request for the end of its frame, and drops the requests after it.

**Cost.** None.

**Test.** `whatever_is_admitted_can_be_encoded_with_its_author_and_for_a_retry_only` tries each length around the limit, and the fuzzer now encodes whatever is admitted.
On real processes: `testing/regressions/clients/longest_request_stops_every_node.py`.
