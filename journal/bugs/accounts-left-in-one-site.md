# A shard's accounts could be left in one site, and nothing said so

Severity: lost data, if that site was then destroyed. Status: fixed on 2027-01-08, before any release. It was found by reading, and staged on real processes.

**What happened.** Three sites have a replica each. The second stays away, and a spare of the first site replaces it. `replica remove` then drained the third replica and revoked its certificates.
It judged the layout by the cluster file, which still showed two sites, and counted the two replicas that stayed without asking where they were.
Rule 22 still put every new answer in a second site, but on a witness, which has no accounts.

`status`, `site_vital` and its alert made the same mistake. They took any member outside a site as proof that no answer would be lost with it, even a witness whose log continued no replica's disk.
So after `recover give-up`, `loss_loses_answers` was false for the site that had the only copy.

**The fix.** A site's loss is said to lose answers if it has every member, or every disk that counts as a copy of the accounts. `replica remove` asks that of the replicas that would stay, and `clockwork wait` does not end while it is so.

**Tests.** `the_last_replica_outside_a_site_is_not_removed_after_a_replacement` and `a_site_with_the_only_copy_of_the_accounts_is_said_to_lose_answers`, in `command_line/sites.rs`. Both failed first.

**What is left.** Only a replica that serves reports its shard's risks, so a shard that has stopped reports none.
