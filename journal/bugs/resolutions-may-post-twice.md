# A row that a person had resolved could be posted twice

Severity: wrong money. Status: fixed.

A review on 2027-01-08 suspected three faults. We then staged them on real processes.

**`resolve --new` left no trace in the row's hold.** A hold of 10.00 had a capture of 4.20, so its row of 5.00 was an exception. A person posted the row with `--new`, and the gateway's capture of 5.00 came afterwards. The cardholder paid 14.20 and not 9.20.
The missing rule is that a row must be posted where a later capture can see it. `--new` is now refused for a plain hold without a final row, and says how to post the row in that hold. A hold from before the upgrade has no record, so there `--new` posts against the hold and marks it.
We considered a final row of 0 as a mark. It would have ended the hold of a partial shipment early.

**A loss could take a resolution and leave its posting,** since the first is on the shard of the exception's key and the second on that of the account. Another choice would then post again.
The choice is now copied to the account's shard before any money moves. A loss takes the end of a log, so it cannot leave the posting without the copy, and the first copy outranks any other choice.
We did not see this double posting itself, because its scenario first [stopped the archiver](exception-that-the-archive-cannot-read.md).

**`clear` compared positions across shards.** With one shard's clock 0.9 s ahead, it reported 17 of 32 fresh rows as `done_before`, and left them out of its check for a loss. It now reads a position on every shard before each batch.

**Tests.** `test_a_row_of_a_plain_hold_is_not_posted_where_its_capture_cannot_see_it`, `a_row_that_a_person_vouches_for_is_posted_beside_a_capture_or_without_its_hold_and_only_once`, `resolved_rows_are_posted_once_after_one_shard_has_lost_its_part_of_them` and `fresh_rows_are_not_called_done_before_when_the_shards_clocks_are_apart`.
