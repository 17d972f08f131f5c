# A plain posting repeated what a 0200 or a 0220 had posted

Severity: wrong money. Status: fixed on 2027-01-08.

**How it showed.** A 0220 posted 42 and ended its hold. A plain `post` of 42 that named that hold posted 42 more, until the row came. While the hold was open, the same posting was declined.

**Cause.** A posting fetched the record of a closed hold only if the account had had a row of that purchase or a later one.

**Fix.** A message that posts money moves that time on, as a row does. The posting is then declined as `posted_otherwise`.

**Cost.** On an account that has had such a message, a posting that names an earlier, closed and forgotten hold now needs the archive. That was so from the account's next row on in any case.

**Test.** `a_posting_does_not_repeat_what_a_message_has_posted_however_late_it_is`.
