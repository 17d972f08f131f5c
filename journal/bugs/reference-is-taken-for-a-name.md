# A sound reference is taken for a name, and cannot be posted

Severity: wrong refusal. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of 7e280f46 on real processes.

**How it showed.** A second shipment with the reference 74000007005123454316645 was an `id_conflict`, and `resolve` said that it had no reference.

**Cause.** Release 0.4 named rows without a step by 24 marked bits in their digests. One reference in eight million has those bits by chance, and nothing else was asked.

**Fix.** No sender makes names any more, so under rules 11 a new row with a step has a reference. If its digest has a mark, the ledger stores that digest as its former one too, which says so in a field. We did not move such digests out of the marks, since the repeat of a row that 0.5 has stored would then no longer match.

An exception has only its event. It counts as named only if its step could have stood in for none, which is a final `P01`. Such an exception is closed by sending it again, or is resolved once it has been sent under another step. A marked row that 0.5 has stored still sends its purchase's later rows to a person, who can post them.

**Tests.** `clearing/sound_reference_is_taken_for_a_name_and_cannot_be_posted.py` and `a_reference_that_looks_like_a_name_is_posted_and_resolved_like_any_other`.

**Cost.** None.
