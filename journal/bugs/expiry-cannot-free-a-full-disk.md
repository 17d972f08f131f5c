# An expiry cannot free a full disk

Severity: stall. Status: open. Date: 2027-01-10.

**Who found it.** An independent test on real processes.

**How it showed.** With no byte free on the archive's disk, `archive expire` fails for lack of space.

**Cause.** It must commit the new horizon before it removes a file, and it writes the files of the horizon's day again before their old copies go.

**What is left to try.** The archiver could keep a file in reserve, which an expiry removes first. That must hold a manifest, and the expiry must then remove the old days before it writes anything else.

**Test.** `archive/expiry_cannot_free_a_full_disk.py`, which is expected to fail.
