# The test was wrong

**Cause.** A test set its stage by a race, or a checker excused too much or demanded what is not promised.

**What holds now.** A test waits for states, or holds a process at a pause point. One that is wrong is replaced by one as strict, which somebody else checks.

## The bugs

- [A test compared an archive with what the feed had before](../bugs/test-of-a-hidden-split-reads-the-feed-too-early.md)
- [A test of the older feed sets its stage by a race](../bugs/early-admission-test-fails-now-and-then.md)
- [CI ignored the regression scripts](../bugs/ci-ignored-the-regression-scripts.md)
- [Tests that had become weaker than at c86cc828](../bugs/weakened-tests.md)
- [The scenario of a rejoin under a backlog sometimes had no backlog](../bugs/backlog-scenario-loses-its-backlog.md)
- [The simulator blamed an old release for uncommitted entries](../bugs/check-blames-an-old-release-for-uncommitted-entries.md)
- [The simulator demanded a decision for IDs that had outlived the retry window](../bugs/simulator-demands-a-decision-after-the-retry-window.md)
- [The simulator excused every shard for the trouble of one](../bugs/simulator-excused-every-shard.md)
- [The simulator forbade the wait for a joiner](../bugs/check-forbids-the-wait-for-a-joiner.md)
- [The simulator stopped waiting for a feed, and then blamed it for its hole](../bugs/simulator-stops-waiting-for-a-feed.md)
- [The simulator's campaign dropped a voter only by luck](../bugs/campaign-drops-a-voter-only-by-luck.md)
- [The simulator's operator gave up a member that was only restarting](../bugs/simulated-operator-gives-up-a-restarting-member.md)
- [The test of a black hole for datagrams fails now and then](../bugs/black-hole-test-fails-now-and-then.md)
- [Three tests failed by their own fault](../bugs/three-tests-at-fault.md)
- [`load` dated answers before they came, so a position seemed out of real-time order](../bugs/load-dates-answers-too-early.md)
