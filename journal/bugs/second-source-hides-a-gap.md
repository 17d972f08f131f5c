# A replica gave up its old state with a gap in its own feed

Severity: lost data. Status: fixed.

**How it showed.** It was found by reading, and staged in the simulator with three replicas. A retired one fetched the feed from a member that had lost its older part, and went on with another member when the first fell silent.
That one lost its feed just after the copy. Two disks were harmed, and a part of the feed was gone for good.

**Cause.** A replica kept [its old state](witness-is-called-while-the-copier-is-down.md) only if its last source had a gap. It fetches on from the end of its files, so it never asked the second source for what the first had skipped.

**Fix.** It also keeps that state if its own files have a gap after what it has made itself, unless the source has dropped that part for lack of space.

**Test.** The scenario `second-source-hides-a-gap`.

**Cost.** The disk of that state, until the gap has been fetched.
