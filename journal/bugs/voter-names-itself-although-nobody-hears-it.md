# A voter that nobody could hear kept naming itself

Severity: stall. Status: fixed on 2027-01-08.

**How it showed.** There were two ways, both on real processes.

- One of three voters had a hung disk. It was dropped, and added itself again 0.75 s later, over and over. A restart of another voter then left no quorum.
- A voter was frozen, replaced with `voter replace`, and woke. It and its successor took the seat in turns, with 12 records in 6 s. Half of those made the successor count as blank.

**Cause.** A steward needs only the other voters to choose a record, and never asked whether its own voter was of any use.

**Fix.** A steward tends nothing once its own voter has missed three surveys. It takes its seat from another address only while another steward surveys its voter, since a replaced voter may have an old cluster file.
After the fix the hung voter stayed dropped. The woken one took the seat once, as a survey had waited in its socket, and then stayed out.

**An option that was not taken.** Voters could refuse a record whose addresses differ from their files. Such a record may already be accepted somewhere, and must then be finished, so the chain would stall.

**What remains.** A voter that reaches itself and the others, but which they cannot reach, still adds itself after each drop. This was read in the code, and not staged. It was [fixed later](one-voters-suspicion-changes-the-quorum.md).

**Tests.** `a_voter_that_answers_nothing_stays_dropped_although_its_steward_runs` and `a_replaced_voter_that_starts_again_takes_no_seat_from_its_successor`.
