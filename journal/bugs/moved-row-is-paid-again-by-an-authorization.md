# A row that was posted with `--new` is paid again by a plain authorization

Severity: wrong money. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of that day's fixes, on real processes. Release 0.5 has it too.

**How it showed.** A person posted a `no_such_hold` row with `--new`. A plain authorization under the row's ID was then approved, so 700 cost 1,400, and `clear` exited with 0.

**Cause.** [Rule 14](../decisions/a-moved-row-still-counts.md) asked only about requests that open a hold or capture one. And an authorization with a fresh ID takes the short way or a run, which read no resolutions.

**Fix.** Under rules 11 such an authorization is an `id_conflict`. Moving a row files an empty note under its own ID, so the quick ways leave that ID to the general one. A lookup in the table of resolutions would have slowed every payment.

**Tests.** `clearing/row_resolved_as_new_is_paid_again_by_a_plain_authorization.py` and `an_authorization_under_the_id_of_a_moved_row_pays_nothing_by_any_way`.

**Cost.** A moved row takes one more entry of `id_memory`. An authorization that goes the general way searches the table of resolutions, which was not timed.
