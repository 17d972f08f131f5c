# A router that woke from a pause could stay deaf for as long again

Severity: stall. Status: fixed on 2027-01-08, in release 0.3. Release 0.2 has the bug.

The scenario `freeze_each_router` failed twice in one day. We put the first failure down to an overloaded machine, which was wrong. In the history of the second, a router that had been frozen for 5.8 s
answered a few requests, and then none for 5.8 s more.

After a long read, an I/O thread leaves as much time for the answers before it reads again, so that a flood cannot starve them. A freeze that fell within a read counted as a read of that length.
The wait now lasts at most 16 slots. The test is `a_pause_in_the_middle_of_a_read_is_not_followed_by_another`.

A shorter pause within a read is still doubled. That may add to the tail on busy hosts, and we have not measured it.
