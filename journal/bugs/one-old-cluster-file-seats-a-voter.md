# One old cluster file gave a removed or replaced voter a seat

Severity: false all-clear, then a stall. Status: fixed. Date: 2027-01-09.

An independent test of the operator's commands found two cases, which 0.3 has too.

- A removed voter's host rebooted before the new cluster file was copied. The voter got its seat back for good, while `status` showed 3 of 3. Once that host was off, one more failure stopped payments.
- A replaced voter returned beside another that had the old file. It and its successor took the seat from each other every second.

**Cause.** A survey by one seated voter was enough for a seat, and only silence could take a seat away.

**Fix.** Seats follow what most cluster files say (Rule V8). A voter's reply to a survey names the voters of its file. A new seat takes more than half of the other seated voters, and a seat is dropped when more than half of their files lack it. The two cannot both hold, so nothing takes turns.
A voter that has moved with its folder still needs only one.

**Rejected.** A list of removed voters in each record. Older releases would drop it when they propose, and `voter add` may use a number again.

**Tests.** `a_removed_voter_that_returns_before_the_new_file_loses_its_seat_again` and `a_replaced_voter_stays_out_beside_one_with_the_old_file`. In `testing/regressions` are `removed_voter_comes_back_unseen.py` and `replaced_voter_returns_beside_one_with_the_old_file.py`.
The change only decides when a voter asks for a change of seats. The changes themselves are those that the model already has.

**Cost.** None on a request's path. An added voter joins only once most of the others have the new file.

**The hidden seat.** Until most voters have the new file, a removed voter that starts again has a seat. `status` and `wait` looked only at the voters of the operator's file, and found nothing wrong.
Each voter now says who has a seat, and who is in its file. `status` names a voter that has a seat or would get one, `wait` does not end meanwhile, and the commands that stop a voter count it.
The tests are `a_removal_has_not_ended_until_the_voters_have_the_new_file` and `membership/removed_voter_has_a_seat_that_status_hides.py`.
