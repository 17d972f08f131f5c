# Taking out a loss struck a missing file from the archive

Severity: wrong money. Status: fixed.

**How it showed.** A published file had been taken away. After a restore the archive said that it was whole without it, and a late retry was debited again.

**Cause.** The repair read a missing file as an empty one.

**Fix.** The entry stays, and names the loss, so lookups are refused while the file is away and leave the loss out once it is back. A copy from before a repair is refused by its number of changes.

**Test.** `a_file_that_is_away_while_a_loss_is_taken_out_is_still_missed_and_brings_nothing_lost_back`, and `a_copy_of_a_file_from_before_its_repair_is_refused`.

**Cost.** One more write of the manifest in a repair.
