# A stranger could make a sound member of etcd leave

Severity: security. Status: fixed.

**How it showed.** One member was frozen, and another restarted with a sound folder. Somebody with no certificate called its port for peers, and gave "has been permanently removed" as the server's name. The member
stopped its etcd and waited for a new place, which the last member could not grant alone. etcd had no majority until the frozen one came back.

**Cause.** A member's trial looked for those words anywhere in etcd's log, which quotes the name in a rejected call.

**Fix.** The words count only if etcd then ends by itself.

**Test.** `a_sign_of_age_in_the_log_counts_only_if_the_trial_ends_by_itself`, and `dependencies/stranger_makes_an_etcd_member_leave.py`.

**Cost.** None.
