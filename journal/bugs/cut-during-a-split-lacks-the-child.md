# A cut during a split lacked the new shard

Severity: a wrong answer. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of [the continuous backup](../decisions/continuous-backup.md), on real processes.

**How it showed.** A shard split while `backup --cut` listed the place. The cut exited with 0 and could not be restored. A drill at that time called the sound backup damaged.

**Cause.** The index was listed before the log, so the reader saw segments from after a split that it did not know.

**Fix.** The splits are listed again after the log. The entry that ends a moment also names its shard's splits, so a cut or a restore now fails, naming the file, if the index lacks one.

**Test.** `backup/cut_during_a_split_lacks_the_new_shard.py`, and `a_split_leaves_no_gap_although_the_child_has_no_base` in `admin/src/backup/continuous/simulation`.

**Cost.** A reader lists the index four times instead of twice.
