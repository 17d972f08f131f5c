# `feed --reach` failed during a change of epoch

Severity: false report. Status: fixed. Date: 2027-01-10.

**Who found it.** A run of CI on a busy machine.

**How it showed.** The command said that neither replica of a sound shard was serving, and exited with 1. Their logs show a change of epoch of 25 ms at that moment.

**Cause.** It asked each replica once, and none serves the feed between two epochs.

**Fix.** While a replica says that it is not serving, the survey is repeated, up to three times and 100 ms apart.

**Test.** None stages it. `split_readers::the_feed_and_its_bookmarks_go_on_through_splits…` is the test that met it.
