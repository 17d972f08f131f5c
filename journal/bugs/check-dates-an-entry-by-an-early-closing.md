# The simulator dated an entry by a replica that had closed its slot early

Severity: a wrong check. Status: fixed. Date: 2027-01-10.

**Who found it.** The simulator, with seed 200550 on a branch. That run could not be repeated, even at 04778931, so the cause was read from its trace and then staged.

**How it showed.** Ledger time was said to be 273 ms ahead, with no wall clock wrong.

**Cause.** The check holds an entry's time to the moment at which its slot was last closed. But it noted only the last slot of each closing. A replica whose slot clock was 268 ms ahead had closed some slots one by one, and had then left.
The next epoch closed several of them at once, and its entry in one of the earlier ones was held to the first closing. Ledger time was right.

**Fix.** A closing counts for every slot that it covers. The bounds are unchanged.

**Test.** The scenario `slots-closed-early-are-closed-again`. With the old check, its seed 1 fails with 311 ms.
