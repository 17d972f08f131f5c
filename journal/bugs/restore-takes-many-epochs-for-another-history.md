# A restore takes sixteen epochs for another history, and leaves the archive a gap

Severity: lost data. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test on real processes.

**How it showed.** The archiver was down while a replica failed and returned nine times. The restore then called the backup one of another history, and the archive got a gap, although the backup had the whole log.

**Cause.** Filling compared the archive's lineage with that at the end of the replay, which keeps only the last 16 branches.

**Fix.** The replay begins with the archive's last entry, and that entry's branch shows whose history it is, as it does when an archiver resumes. The lineages are still compared if the backup's base is at that very entry.

**Test.** `archive/restore_takes_sixteen_epochs_for_another_history_and_leaves_a_gap.py`.
