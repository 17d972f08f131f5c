# A member of etcd with an old folder does not catch up

Severity: stall. Status: open.

**How it shows.** The member ends as it starts, with `tocommit(45) is out of range`, and `status` shows it as down. The other two go on, but one more failure then stops every change of epoch. With its folder emptied, it rejoins by itself.

**Cause.** etcd's leader remembers what that member had confirmed, and the member takes the difference for damage.

**A fix** would have `clockwork arbiter` see that, put the folder aside and rejoin as an empty member does. It was not tried.

**Test.** `testing/regressions/known/etcd_member_with_an_old_folder_never_rejoins.py`, which is expected to fail.
