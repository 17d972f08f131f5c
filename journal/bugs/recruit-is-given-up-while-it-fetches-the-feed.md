# A sound recruit was given up while it fetched the older feed

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the fix for the older feed](second-loss-takes-the-older-feed.md), which had brought this bug.

**How it showed.** A recruit caught up with the log, and was dropped as away for too long while it fetched the feed. Another spare copied from the start, and the two took turns.

**Cause.** A joiner that was not ready made progress only while its lag in the log fell. One that is level has a lag of a few slots, which fails to fall in about half of all seconds.

**Fix.** Fetching the feed is progress too. A joiner's report already says where its newest gap ends. It is gaining while that has moved back within twice the time that a file takes.

**Tests.** The scenario `recruit-is-given-up-while-it-fetches-the-feed`, which fails with the fix taken out, and `membership/recruit_is_given_up_while_it_fetches_the_feed.py`.

**Cost.** A joiner that is really stuck is replaced up to 3 s later, at the default rate of copying.
