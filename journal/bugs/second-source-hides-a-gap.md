# A replica gave up its old state with a gap in its own feed

Severity: lost data. Status: fixed.

**How it showed.** It was found by reading, and staged in the simulator with three replicas. A retired one fetched the feed from a member that had lost its older part, and went on with another member when the first fell silent.
That one lost its feed just after the copy. Two disks were harmed, and a part of the feed was gone for good.

**Cause.** A replica kept [its old state](witness-is-called-while-the-copier-is-down.md) only if its last source had a gap. It fetches on from the end of its files, so it never asked the second source for what the first had skipped.

**Fix.** It also keeps that state if its own files have a gap after what it has made itself, unless the source has dropped that part for lack of space.

**Test.** The scenario `second-source-hides-a-gap`.

**Cost.** The disk of that state, until the gap has been fetched.

**Later (2027-01-08).** The scenario missed its 4 s with 3 seeds of about 60. In the one that we traced, a member lost five slots that were too new for the others' files when it asked them,
and it rested for a second before it asked again. A round that fills a part of the gaps is now followed by the next at once, and those three seeds take 3.65 to 3.83 s.
The others took 3.41 to 3.95 s, of which about 3 s are the pace of repairs, so the margin stays thin. `SCENARIO_SEEDS=60` repeats this.
