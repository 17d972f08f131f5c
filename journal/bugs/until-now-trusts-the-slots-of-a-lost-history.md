# `archive --until-now` succeeds without having checked a shard's history

Severity: false report, and lost payments stay in the files. Status: fixed on 2027-01-08, before any release.

**Cause.** It ended as soon as every track had reached the barrier's slot. If the lost history had used later slots than the shard has now, that was true at the start, before any reader had compared the branches.

**Fix.** Each shard must also have confirmed its track in the present term. The archiver checks the other archivers' shards too. If the archive is ahead of a shard's clock, the command waits for that.

**Test.** `until_now_checks_the_history_although_the_archive_is_past_the_shards_present_slots`. It moves the tracks ahead instead of the clocks.
