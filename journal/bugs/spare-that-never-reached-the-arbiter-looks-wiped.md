# An empty arbiter waits for an operator beside a spare that has never reached it

Severity: stall. Status: closed on 2027-01-08.

**Closed by [the replicated arbiter](../decisions/leases.md).** Spares have no say in what the arbiter remembers. The rest of this entry describes the old arbiter.

**How it shows.** A campaign of the simulator found it, with seed 960000556 of `old-arbiter` at d9d9461a, and a developer traced it. A spare on the arbiter's machine had a place, and that machine came back blank. Another spare had been cut off since
the cluster's first 80 ms, and had never been shown a configuration. The shard stayed stopped although every process ran, and it had lost one machine and no answer.
The same follows if a spare is first started while that machine is away. The way out is `recover rebuild-configuration`.

**Cause.** Both spares have no configuration, so [they could have answered alone](empty-arbiter-and-a-blank-last-member.md) in an epoch that the arbiter has lost too (Rule 21).

**Why no fix is safe for a spare that starts late.** Take two runs. In the first, the machine is lost, and a new spare starts. In the second, that spare was there but unheard by the other replica, which is then cut off. The two spares go on and answer,
and both lose their disks together with the arbiter. From then on every process that is left has the same disk and hears the same in both runs. To serve in the first is to drop answers without a word in the second.
The second is beyond f, and no disk has those answers any more, so the choice is between a stall and a loss that nobody is told of.

**What was not built.** In the seed, the other replica had heard the very same incarnation of that spare before its own last commit, which rules the second run out. Using that would relax Rule 21
for a spare that has run for all that time without the arbiter, and only while that replica has not restarted.

**Test.** The scenario `rule-21-empty-arbiter-and-a-spare-that-never-reached-it`, which is expected to fail. Random runs excuse the case, unless `min_copies` has fallen, as it had in that seed.
