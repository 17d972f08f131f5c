# `upgrade --cancel` said that any process could go back before that was true

Severity: false report. Status: fixed.

We found both causes on 2027-01-08, by reading, and staged them by pausing `upgrade --finalize` between its two swaps.

- The command ended once its swap was chosen, when the voters had not yet heard so. A process went by the first voter to reply. An old spare that started right after the command exited with "is being raised" in 7 runs of 8.
  The fault scenario had hidden this, as it waited for the voters itself. The command now waits for every voter that answers, and a process that is refused for a reason that can pass asks all voters and goes by the latest.
- A `--finalize` that was still running lost its second swap to the cancel, began again, and raised the version for good. It now fails.

`upgrade --check` also said nothing of a version that was being raised.

**Tests.** `the_old_release_starts_as_soon_as_a_cancel_has_said_that_it_can` and `a_cancel_makes_a_finalizing_that_still_runs_fail`.
