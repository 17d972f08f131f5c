# `status` took an election in etcd for a split

Severity: false report. Status: fixed.

Once, under load, `status` exited with 1 although every shard served. etcd was electing a leader. The cause was found by reading, and 23 staged elections did not show it again.

**Cause.** The new check for a split etcd counted two leaders, although the members answer at different moments.

**Fix.** If it finds two leaders, `status` asks again after a second.

**Test.** `two_leaders_are_shown_only_if_they_outlast_an_election`.

**Cost.** `status` takes a second longer on a split etcd.
