# One unreadable sector cost the whole newest file of the feed

Severity: lost data. Status: fixed.

**How it showed.** One read failed at a start, in the unused end of the newest file. With one bad block on the other replica, a reader got 1 of 5,001 changes.

**Cause.** The start removed a file that it could not read whole. The scrub gave up 256 KiB for one sector.

**Fix.** A failed read is repeated page by page, and the sound blocks are kept. Such a file takes no further blocks.

**Test.** `an_unreadable_sector_costs_only_the_blocks_in_its_page`.

**Cost.** None on a sound disk.
