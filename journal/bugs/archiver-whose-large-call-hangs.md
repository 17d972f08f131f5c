# An archiver whose listing or large call hung kept its shards for minutes or hours

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** It was a stated cost of [the fix for small calls](archiver-hangs-within-a-term.md).

**How it showed.** On a disk whose syncs take 0.1 s, one listing hung, or one write of 1 MB. The other archiver had not taken over after 40 s.

**Cause.** A call was judged whole, and a listing counted as 64 MiB. The pace came from the heartbeats, whose time is nearly all latency, so it was far too low.

**Fix.** A call now goes in steps, and each is judged alone: a name of a listing, a piece of a file, or a piece of a bucket's reply. An upload to a bucket has no steps that can be seen.
So when a large step has lasted 1.5 s, the archiver writes and removes probes in `_lookup/`, each of which takes about a second at most. They grow for as long as that doubles the pace, up to an eighth of the step.
The pace is that of the best write, since a mean would let the heartbeats dilute the probes.

**Rejected.** Probes alone would take a long listing for a hung one, as its time is latency too. An assumed pace for the first large upload would cost an archiver on a slow link its shards.

**Tests.** `archive/archiver_whose_listing_hangs_keeps_its_shards.py` and `archive/archiver_whose_upload_hangs_keeps_its_shards.py` failed before. There are three more tests in `place/src/calls.rs`, and one in `transport.rs`.
No test hangs a real bucket. `archive/long_upload_costs_no_archiver_its_shards.py` still holds.

**Cost.** A slow upload is followed by a few probes. A large call still gets eight times what it needs at the probes' pace, which is at least 64 times the store's latency. So its takeover can take more than 10 s.
A folder is read in pieces of 1 MiB, and each step takes a lock.
