# A retired replica kept asking a replica whose disk was hung

Severity: stall. Status: fixed.

**How it showed.** The simulator's seed 932000050 of `lasting-faults` at 65147b3b, and a script at 422b011c. The only member replica had had several witnesses when its disk hung for good. That is one failure, but the retired replica never reached the cut.

**Cause.** The member witness's stretch began after that replica's end, so the hung replica was the only member whose log reached back. A joiner turned to retired witnesses only if none did.

**Fix.** It also turns to them if every such member says that its disk is hung.

**Test.** The scenario `hung-replica-hides-a-retired-witness`.

**Cost.** None is known.
