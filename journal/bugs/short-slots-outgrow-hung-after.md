# A cluster file with short slots and its own `hung_after` was refused

Severity: a cluster would not start. Status: fixed on 2027-01-08, before any release. It was found by reading.

The default of `crash_after` now lasts 50 ms however short the slots are. With `slot_micros = 100` that is 500 slots, so a file of the previous release with `hung_after = 400` was refused for a key that it did not set.
The default now grows only as far as `hung_after`. The test is `a_file_that_sets_only_crash_after_waits_out_every_shorter_pause`.
