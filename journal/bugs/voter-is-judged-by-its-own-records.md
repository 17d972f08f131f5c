# A voter that was dropped, shut out or without a disk counted as serving

Severity: operating. Status: fixed. Date: 2027-01-09.

**Who found it.** Independent tests of membership and of the manual, and a review of the design, on real processes.

**How it showed.** The scripts are in `testing/regressions`. In each, the quorum ended after an all-clear.

| Script | What happened |
| --- | --- |
| `membership/wait_passes_a_voter_that_was_dropped.py` | `wait` ended while no record listed one voter. |
| `membership/voter_replace_ends_the_quorum.py` | `voter replace` counted on a dropped voter, and stopped a needed one. |
| `manual/shut_out_voter_is_ready_and_raises_no_alert.py` | A voter that nobody heard was ready, and no alert was pending. |
| `review/voter_with_a_dead_disk_counts_as_serving.py` | `restart voters` restarted a sound voter beside one whose disk had died. |

**Cause.** A voter was judged by its own latest records, however old, and an idle one never used its disk.

**Fix.** A voter is judged as its peers see it.

- Commands compare the voters' ranks, fetch each record on which they differ, and count a voter only if the newest record names it. `status` counts only such voters toward a site's quorum.
- A voter that another has missed for three surveys is `cut off`, which is not `serving`.
- Such a voter is not ready, and neither is one that does not reach itself or most others. Its `voter_chains_named` is 0, so ClockworkVoterNotNamed fires.
- A voter appends an empty frame to its log every 3 s. It exits if that fails, and answers nothing once a write has taken 3 s.

**Options that were not taken.** Demanding equal ranks would fail a sound voter at every change of epoch, as one always hears of a record last. A sync for each status call would leave a dead disk unseen until somebody asked, so the voter would never be dropped.

**Cost.** A sync of 4 KiB every 3 s, behind which a swap may have to wait. Reads do not. Older releases read the empty frames. `wait` and `restart voters` do not pass while a link between voters is cut. A disk that hangs can go unseen for 6 s.

**Tests.** Those scripts, `an_idle_voter_finds_that_its_disk_has_died` and `a_voter_that_another_does_not_reach_keeps_its_seat_but_is_not_relied_on`.
