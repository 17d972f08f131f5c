# After an accepted loss the archive lacked a payment, and its late retry was applied again

Severity: wrong money. Status: fixed.

**How it showed.** A payment was only in the log of a replica that died. The archive passed its slot. With a rebuilt configuration, `accept-loss` then committed it.

**Cause.** A reader that resumed compared only slots, and the archive never went back.

**Fix.** A reader resumes only in the branch where it stopped, and the two lineages say where the histories part. If the shard has entries between there and the archive's end, the archive moves all later changes to `reread/` and reads them again. `feed --after` refuses a position at which its shard has no entry.

**Test.** `a_change_that_another_history_has_in_slots_that_the_archive_has_passed_is_read_after_all`.

**Cost.** Files that are read again have new names, so whoever has taken the earlier ones away gets those changes twice. If the histories have no branch in common any more, it takes `--accept-gap`, and all earlier requests are `too_old`.

**What remains.** `feed --after` has one position, and so cannot see a loss in another shard than that position's.
