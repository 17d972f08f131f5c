# One member of etcd with an old folder split etcd unseen, and the shard forked later

Severity: lost data. Status: fixed.

**How it showed.** A tester of the core found it on real processes at d9d9461a, in three runs of three. Two members elected a leader while the third was down. One of the two came back with its folder from before that election,
and elected a second leader of the same term with the third. When the first member returned, it kept an old configuration for good, and `status` exited with 0. Later a replica that reached only that member won an epoch
that the others had already given away, and the same 1,000 was paid twice.

**Cause.** Raft took that member's entries for the new leader's, as they had its term, so it never applied the swaps in their places. Each member judges a compare-and-swap by its own value, and a caller believed the first reply.

**Fix.** A reply counts only once most members show the same value (`etcd/agreement.rs`). `status` fails, and names the member, if one has a revision that the others cannot have had.

**Tests.** `a_value_counts_only_if_most_members_show_it` and `a_member_with_other_contents_is_found`, and on real processes `two_etcd_leaders_of_one_term_fork_the_shard.py`.

**Cost.** Each call to three members takes a second round trip, which is a read. With a round trip of 60 to 80 ms a failover took 0.2 to 0.3 s longer, and with 110 ms `status` could not reach etcd within its timeout. A node must now reach most members itself, where one that reached the leader was enough. The member that has strayed does not mend itself:
until an operator empties its folder, etcd needs both of the others.
