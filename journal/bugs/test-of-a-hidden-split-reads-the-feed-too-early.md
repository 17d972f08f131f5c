# A test compared an archive with what the feed had before

Severity: a test that fails now and then. Status: fixed. Date: 2027-01-09.

**Who found it.** CI, at 17a98d28.

**How it showed.** `a_gap_that_hides_a_split_is_a_gap_in_the_child_too_and_the_child_is_archived_from_there` found that the archive did not end with all that the feed had kept. It had passed an hour before, and passed 18 more runs unchanged.

**Cause.** We did not reproduce it, and its message showed no positions. By reading, the test took the feed's contents first and archived afterward, while a full feed may drop its oldest file in between.

**Fix.** It reads the feed after each archiver's run, and makes the same demand. An archiver that skips what the feed still has fails it as before. The message now shows both ranges. Nobody else has checked this change.

**Cost.** None.
