# Serving beside one release, and opening all

**Question.** How does a release that serves only beside 0.4 open a cluster of version 14 or 15, and how is that tested without old programs?
**Answer.** Nodes read those folders as they are. `migrate` raises the version in the stopped voters' records, and nothing else. Scripts about stored data run on committed fixtures.
**Date.** 2027-01-10. **Status.** It stands. It narrows [rolling upgrades](rolling-upgrades.md), under which a release spoke three versions.

## The problem

Release 0.4 spoke versions 14 to 16. A review counted 13 gates on the older two, and each new feature would have had to work under all of them. Two of its open bugs existed only under version 14.
CI built three old releases, and about 35 scripts ran them. But a cluster of 0.4 that was never finalized still uses version 14 or 15, and what users have stored must open with no old program.

## Opening the old folders

Versions 14 to 16 have the same layout on disk. They differ in the rules of their entries, which backups need anyway, and in what peers expect of each other. So only *serving* under an old version costs code.

| Option | Result |
| --- | --- |
| Do nothing: keep the gates. | Every rule of the protocol keeps a second form, with six scenarios of its own in the simulator. |
| Convert each folder, as for 0.1. | The review estimated 300 lines. It needs all folders on one machine, or a second way to settle a shard's last answers. Not built. |
| Have a voter raise an old record as it starts. | No command at all. But an operator who begins a rolling upgrade without having finalized would finalize by accident, and stop every old process. Not built. |
| Have `migrate` raise the record to 16. | Release 0.4 would then run migrated and unmigrated voters side by side, with two values under one ballot. Not built. |
| **Have `migrate` raise the record to 17.** | About 110 lines. No program runs both kinds of voter, so each host is migrated by itself, in any order, with one write for each voter. |

The cluster then starts as after a finalizing that a blackout has cut short, which the upgrade tests already covered. A restarted node is never a member, so no epoch ever serves under the old version.
One gate stays, because it is about stored data: a log without records of results must not leave digests waiting for them.

`migrate` refuses while a process runs. A voter that missed the last swap of an earlier finalizing also has an old record, and raising only that one would finalize a running cluster.

**A wrong guess.** We took the voters' record for the only source of the version in use. A node also takes it from its shard's configuration while the record is missing, so rebuilding lost voters stopped every node. The first run of `cluster_that_0_4_never_finalized_has_a_way_forward.py` showed that.

`stopped_cluster_of_0_2_or_0_3_goes_on_whole.py` kills `migrate` at each of its 36 or 37 writes and syncs, on clusters that were killed under load with a witness standing in.

## Testing without the old programs

| Option | Result |
| --- | --- |
| Keep building them. | Three builds in each CI run without a cache, and the test would not show that no old program is needed. |
| Rewrite each story as a test of the ledger. | It loses the commands, the folders and the archive, where most of these bugs were. |
| **Commit what each script's old half leaves.** | 22 fixtures of 4 to 56 KB. The recipe stays in its script, and `--remake` runs it. |

Certificates are made afresh, except where they are the subject. Stored times age, which is harmless for remembered answers, since a ledger forgets only when it needs the memory. The four stories with an open hold or old certificates set the wall clock back with libfaketime.
With release 0.4 as the program under test, each of the 18 converted scripts gave the result that it had given with the old programs: 16 held, and the two open bugs showed.

Fixtures also removed a race. `run_of_0_3_is_not_mended_without_its_neighbour.py` needed two archivers to overlap by chance, and can now run in CI.

## A router's refusal

A router that has missed a finalizing must not call a request of the new version `invalid`, as that is final, and the request may be a retry of an approved payment.

| Option | Result |
| --- | --- |
| Doubt the version after 4 s without a greeting, and have finalizing wait that long (0.4). | It rests on time. Of 12 routers that were stopped between reading the clock and reading their sockets, 11 said `invalid`. Of 6 that were stopped while idle, none did. |
| Forward everything, and let the shard refuse. | Replicas of two releases could decide one entry differently. |
| **Say `invalid` only if no later version would take the request.** | It needs no clock. A request that awaits finalizing is `unavailable`, so its sender retries until its deadline. |

Tools had used `invalid` to learn that an upgrade was not finalized. They now ask the shard, by a read of a card with the amount 2. Every version takes that read, and only the new rules give it a balance.
A new kind of request could not have done this, as it would be `unavailable` under the old version, just like an outage.
