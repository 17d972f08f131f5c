# A cut takes a leap of the wall clocks for ledger time

Severity: wrong answer. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of [the continuous backup](../decisions/continuous-backup.md), on real processes.

**How it showed.** Every wall clock leapt three days ahead for some seconds. A moment from then was restored with `--at-slot`, and was exact. The same moment through `backup --cut` gave a cluster whose
ledger time was three days ahead for good, and the holds of all 60 accounts had expired. Both restores told the operator that the machine's clock was three days behind, and should be set.

**Cause.** A moment is dated by the wall clocks, and a full backup by ledger time, which a restore takes as its floor. A cut wrote the first into the place of the second.

**Fix.** A cut works out each shard's ledger time from the log as it copies that. The restore reports the jump from the ledger time of what it has rebuilt.

**Test.** `backup/cut_during_a_leap_expires_every_hold.py`.
