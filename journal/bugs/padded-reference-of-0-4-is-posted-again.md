# A padded reference that release 0.4 stored is posted again

Severity: wrong money. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of 7e280f46 on real processes.

**How it showed.** Release 0.4 had taken a row over HTTP with spaces behind its reference. After the upgrade its exact repeat was an `id_conflict`, and the same reference under a corrected step was paid again.

**Cause.** Release 0.5 began to trim a reference before it is digested. Stored rows keep the digest of the untrimmed text, and the ledger never sees a text.

**Fix.** The sender of a padded reference gives both digests: the edge, the command line, and the Python and Java clients. If the purchase knows the padded one, rules 11 decide the row as release 0.4 would have sent it (`rules/padded.rs`). Its exception then has the stored digest too, so that no person can overrule the reference. Nothing new is stored under a padded digest.

| Rejected | Why |
| --- | --- |
| Stop trimming | The rows of 0.5 would be posted again instead. |
| Send the row as a former digest | Rules 10 take that only for a final `P01`, and call the row vague. |
| Have the edge ask the archive which digest to use | It fails without an archive, and helps no other sender. |
| Refuse such a row until the cluster is finalized | We built that first. But a rolling upgrade refuses nothing, and 0.5 takes these rows. |

A row that comes with other padding than 0.4 had, or with none, is still another reference beside the stored one, as it was in 0.4. Only its step guards it.

**Tests.** `clearing/reference_from_0_4_with_spaces_is_posted_again.py`, which goes through `migrate`, and `a_padded_reference_that_release_0_4_has_stored_is_repeated_and_never_posted_again`.

**Cost.** A row with a padded reference is 16 bytes longer, and its record is read twice. Until version 18 is in use, a router drops the second digest, so the row is decided as in 0.5, with this bug. Our first version also dropped it while a router had yet to learn the version, which reading showed; the row is now `unavailable` for that moment. `migrate` raises a cluster of 0.4 straight to version 18. A router of 0.5 calls such a row `invalid`, so clients are upgraded after the routers, as edges are. So does a shard in the moment before it changes its rules, and that exception closes when the row is posted.
