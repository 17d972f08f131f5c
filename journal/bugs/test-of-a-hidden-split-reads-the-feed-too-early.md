# A test compared an archive with what the feed had before

Severity: a test that fails now and then. Status: fixed. Date: 2027-01-09.

**Who found it.** CI, at 17a98d28.

**How it showed.** `a_gap_that_hides_a_split_is_a_gap_in_the_child_too_and_the_child_is_archived_from_there` found that the archive did not end with all that the feed had kept. It had passed an hour before, and passed 18 more runs unchanged.

**Cause.** We did not reproduce it, and its message showed no positions. By reading, the test took the feed's contents first and archived afterward, while a full feed may drop its oldest file in between.

**Fix.** The first fix read the feed after each archiver's run. A review found that weaker: an archiver that skips a file which the feed then drops would pass, and so would an empty feed.
Now the nodes restart with a larger `feed_bytes` once the gap exists, so nothing more is dropped. The test reads the feed first, as it used to, and demands changes of both shards in it.
If it fails again, the explanation above was wrong, and the message shows both ranges.

**Cost.** None.
