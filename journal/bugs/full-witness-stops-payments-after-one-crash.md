# One crash stops a shard once its witness is full

Severity: stall. Status: open. Date: 2027-01-09.

**Who found it.** The manual stated it as a limit. An independent review saw that it takes only one failure, and so breaks FAULT-3.

**How it showed.** A replica was killed, and the only spare had no room to replace it. Once that spare's log of 8 MiB was full, no payment was decided. Nothing was lost.

**Cause.** The absent replica's disk and the witness's log together are the second copy, so the witness may drop nothing.

**Fix.** No fix can keep every promise. Without room for a second state, the shard must either refuse, or leave answers on one disk, which SPARE-3 forbids. It refuses, and `recover give-up` lets a person choose otherwise.

**Tests.** `known/full_witness_stops_payments_after_one_crash.py` is expected to fail. It holds if the operator gives the disk up.
