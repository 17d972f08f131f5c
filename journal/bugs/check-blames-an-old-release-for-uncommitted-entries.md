# The simulator blamed an old release for uncommitted entries

Severity: a wrong check. Status: fixed. Date: 2027-01-09.

**Who found it.** The simulator, with seed 9100666 at 15e03a38.

**How it showed.** A replica that had gone back to the old release was said to have "entries that its release cannot decide".

**Cause.** It had been cut off as its shard took up the new version, and had logged entries past the cut. The check took every entry past that cut for one of the new version.
These were of the old epoch, under the old rules, and were never committed. The product did nothing wrong.

**Fix.** `check_old_releases` reads the process's disk, and passes over the entries that their own epoch's cut has dropped. It still objects to any entry past the cut once the process has adopted an epoch of the new version.
A first version went by the adopted epoch alone, and so trusted the code that it checks.

**Tests.** With this change, the seed passes at 15e03a38. Scripts cannot stage an upgrade, so there is no scenario.

**Cost.** None.
