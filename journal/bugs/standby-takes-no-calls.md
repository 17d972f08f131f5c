# A standby that takes no calls counts as ready

Severity: false all-clear, then a stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the trials of idle paths](idle-paths-count-untried.md). Release 0.3 has it too.

**How it showed.** A spare's firewall let its own calls out, and none in to its `transfer` port. `wait` exited 0. After a false eviction and a crash, the remaining replica could not fetch the witness's log, and the shard stopped. Nothing was lost.

**Cause.** Only the standby makes a trial call.

**What failed first.** We had each replica call its standbys too, in `follow_path`, and demanded that in `has_working_path_to`. The script then held. But the calls shift every simulated run that has a spare, and four of the first 403 scenarios failed:
`backlog-looks-slow`, `failover-takes-a-few-slots`, `sites-2-ms-apart-fail-in-turn` and `restarted-member-forgets-who-has-the-feed` (seed 3: a spare says that it lacks no feed). We did not find out whether they had only lost their stages, and took the change out.

**Fix.** Both ends of an idle path now make the trial call, and a standby counts only once both have passed. [The decision](../decisions/ranking-paths.md) says what became of the scenarios.

**Tests.** `operating/standby_with_a_closed_transfer_port_counts_as_ready.py`.
