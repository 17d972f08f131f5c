# `voter replace` stopped a voter, and then could not write the cluster file

Severity: operating. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of this round's fixes to the operator's tools.

**How it showed.** The file belonged to root and the operators' group. An operator's command stopped the voter, and then refused, as the file would have lost
its owner.

**Cause.** Since [files keep their owners](replaced-files-lose-their-readers.md), a replacement can be refused. Every command writes the file last, so `move`
and the removals had the same fault.

**Fix.** Each command that will change the cluster file first makes sure that it could, as it takes the file's lock.

**Tests.** `membership/voter_is_stopped_before_its_file_is_refused.py`, which needs two users.

**Cost.** None.
