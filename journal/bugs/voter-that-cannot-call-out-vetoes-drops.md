# A voter that could not call out vetoed every drop

Severity: stall, after further faults. Status: fixed. Date: 2027-01-09.

**Who found it.** It was a lead about the changed Rule V8, which a seeded run of the voters then showed. No release has it.

**How it showed.** Of five voters one was dead, and another answered calls but could make none. The dead one kept its seat for good.

**Cause.** A drop took the agreement of every voter that replied. A steward that hears few voters counts no misses, and the word of one that does not reach its own voter was discarded. Both looked as if they reached everybody.

**Fix.** Such a voter abstains. A drop takes most of the seats' agreement, and that no voter which replies has reached the silent one for as long. The steward that proposes counts that time for those that abstain.
With three voters nothing changes: one suspicion is all that is left there, and that [must not decide](one-voters-suspicion-changes-the-quorum.md).

**Tests.** `a_dead_voter_is_dropped_beside_one_that_cannot_call_out`. The rule also has a model now, of the shipped `Attendance` and `Voter`: `cargo xtask model --only "Rule V8"`. It tries one-way cuts, pauses, and voters that cannot call or be called,
beginning and ending between any two surveys. It demands that most have long missed a dropped voter, that none which replies has lately reached it, and that a lost one is dropped in the end. It leaves out restarts, cluster files and stewards
that survey at different rates, of which the seeded runs have the first two. Its four searches hold in 28,655,688 states.

**Cost.** None.
