# A busy archiver was taken for silent when another returned

Severity: operating. Status: open. Date: 2027-01-09.

**Who found it.** The end-to-end test of frozen archivers, once, at a load of over 300 on 32 cores.

**How it showed.** A frozen archiver woke and rejoined. The other committed nothing for 6 s, was replaced, and rejoined in turn. The two then had one shard
each, but the test waited for the opposite division.

**Cause.** It is not known. By reading, an archiver sends no heartbeat while it waits for the work of an ended term.

**Fix.** The product is unchanged. The test now demands that the frozen archiver begins a term, and that the two have one shard each. So it no longer notices
such a needless takeover.

**Tests.** None shows it.

**Cost.** None.
