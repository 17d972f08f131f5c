# Ledger time leapt before the one right clock had been heard

Severity: wrong money. Status: fixed.

**How it showed.** Both replicas shared machines with members of etcd, and restarted with clocks eight days ahead. The third member's clock was right, but its replies took 300 ms.
Held money was spent in that time.

**Cause.** A reply of etcd has the clocks of the members that have been heard, and a new process had heard only the nearest. That counted as the arbiter's word.

**Fix.** A process asks every member once, all at the same time, before its first call. It asks again at least every 2 s. A cluster of over 375 nodes used to ask so seldom that a clock could go
unheard for over 3 s, and so be forgotten.

**Test.** `the_first_reply_has_the_clock_of_a_member_that_is_far_away`, `in_a_cluster_of_any_size_a_members_clock_is_heard_again_before_it_is_too_old`, and `dependencies/cold_start_leaps_before_a_far_etcd_member_is_heard.py`.

**Cost.** While a member of etcd is silent, a node starts half a second later. Beyond 250 nodes, each adds one idle call in 2 s to every member.

A pause does no such harm, since a node forgets a clock only
after it has itself run for 3 s. The script's argument `pause` stages that.
