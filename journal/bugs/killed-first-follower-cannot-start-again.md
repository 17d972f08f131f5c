# A follower that is killed in its first write cannot start again

Severity: stall. Status: fixed. Date: 2027-01-10.

**Who found it.** Power cuts of the follower, at each disk call of its first start.

**How it showed.** The next start said that the folder "is not empty", and so did every later one. The manual says that the follower may be killed at any time.

**Cause.** A file in a folder is written under a temporary name. The follower took that file for somebody else's backup.

**Fix.** A folder that has only unfinished files is empty. Two writers are still kept apart by the first file that each creates.

**Test.** `power/cuts_of_the_follower_lose_nothing.py`.
