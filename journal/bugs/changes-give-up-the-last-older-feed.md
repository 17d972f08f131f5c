# `move` and `restart` gave up the last copy of the older feed, and `wait` then succeeded

Severity: lost data. Status: fixed.

**How it showed.** A tester of the operator's tools found it on real processes, in two ways. Each lost all 353,000 earlier changes, and no balance.

- r1s0 came back on a new disk, and was fetching the older feed. `drain r0s0` succeeded, and a spare took its place. `move r0s0` succeeded with no warning. The new host started blank, `wait` ended with 0,
  and the runbook then erases the old disk.
- With no fault, each node got a new `data_dir` in the cluster file. `restart` and `wait` ended with 0.

The tester also saw that `feed_bytes = 0` was accepted beside `archiver`. The changes of that time were in no feed and no archive.

**Cause.** `move` and `replica remove` compared only the processes that answered. The members knew that they were short of the feed, but were not asked, and they forget that once the absent process runs on a blank disk.
`drain` and `restart` never looked at the feed. And a node agreed to restart into another folder, which for its shard is the loss of a disk.

**Fix.**

- `move` and `replica remove` ask the members of every shard whose feed may be on the disk that goes. They refuse if one is short, or if none has the feed without a gap. They ask again after the drain, before they revoke anything.
  For a dead member that its shard waits for, `move` refuses only if a member is short, since none may be able to answer.
- `drain` refuses, and `restart` waits, while every replica that stays is short. `drain --hand-over` needs no check, as its successor fetches the feed first.
- A node or a spare refuses `restart` if its `data_dir` would be another folder.
- A cluster file with `archiver` and no feed is refused.

**Tests.** `a_node_that_is_down_is_not_moved_while_the_members_lack_its_feed`, `the_only_source_of_the_older_feed_is_not_drained_or_restarted`, `a_node_refuses_a_restart_that_would_leave_its_folder_behind`,
and a case of `each_mistake_is_named_with_what_to_do`.

**Cost.** A dead machine is moved only once its replacement has fetched the feed, or with `--lose-older-feed`. So is a spare, while any shard that it stands by for is short. `restart` may take longer by a fetch.

**What is left.** SIGTERM cannot refuse, but it leaves the disk as it is. A node that is started by hand on an empty folder cannot be told from one that has lost its disk.
