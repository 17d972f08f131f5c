# A long fetch of the older feed ended early, without any fault

Severity: lost data. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the fix for the older feed](second-loss-takes-the-older-feed.md).

**How it showed.** A blank replica was admitted after a minute, with 14 of 22 MB. The next lost disk took the oldest payments.

**Cause.** By reading, a joiner did without its source after five broken rounds in all, however much each had fetched. A change of epoch can break a round, and
[another bug](recruit-is-given-up-while-it-fetches-the-feed.md) kept changing the epoch.

**Fix.** Only rounds in a row that gain nothing count. A replica that is admitted early [goes on recovering](restart-during-the-fetch-frees-the-witness.md) in any case.

**Tests.** `a_joiner_goes_on_for_as_long_as_its_broken_rounds_gain_something`, and `membership/long_fetch_frees_the_witness_without_any_fault.py`.

**Cost.** None.
