# An event or a capture with a young ID was `too_old`

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent audit of recorded requests.

**How it showed.** Ten seconds after its ID's time, the retry of an approved event got `too_old`. Its purchase had a posting whose ID was 117 s older. Fresh captures got `too_old` as well. No money was wrong.

**Cause.** A note under the hold's ID only pointed to the posting, and the ledger forgets by the time in an ID. So the record was lost with its oldest part. And a capture asked for the record even where that could not change its answer.

**Fix.** Under rules 9, a request with an older ID than its hold's leaves a second note, with what it has posted. If there is no room for that, the first note stays the last, and the record needs an archive as before. A retry then still
finds its own answer. A capture, a posting or a reversal goes on without the record unless a row or a message may have posted money for the hold. So does the capture of a hold that is no longer open.

**Rejected.** Only looking up the retry's own answer would leave new rows refused for up to two minutes. Holding the horizon back would let one gateway fill the memory for IDs.

**What cannot be mended.** Once a row or a message has posted money, only the record tells whether a capture is that same payment. If the ledger has forgotten the ID and had no memory for the hold's copy, the capture needs the archive, as a posting does.

**Cost.** One or two more entries of `id_memory` for each such request.

**Test.** `a_young_purchase_keeps_its_record_when_its_older_posting_is_forgotten` and `a_fresh_capture_needs_no_archive_unless_a_row_or_a_message_may_have_posted_it` in `crates/ledger/tests/ledger/mended_rules.rs`.
On real processes: `testing/regressions/audit/retry_of_a_young_event_is_too_old.py`.
