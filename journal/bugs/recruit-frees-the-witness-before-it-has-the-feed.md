# A recruit freed the witness before it had that part of the feed

Severity: lost data. Status: fixed.

**How it showed.** In a scenario: a replica was paused until it was replaced, and the other was destroyed just afterward. The changes between the eviction and the recruit's checkpoint were in no feed.

**Cause.** The recruit's admission released the retired replica and the witness, which together could have made those changes again. Only the survivor had their blocks.

**Fix.** While a replica is retired, a joiner fetches the feed that follows that replica's, at the whole of `copy_bytes_per_s`, before it says that it is ready. It asks each source once, so a gap there does not keep it out.
The older feed still comes after its admission, as the replaced replica keeps that.

At first one broken call counted as having asked. A joiner now tries again, in up to five rounds.

**Tests.** The scenario `recruit-frees-the-witness-before-it-has-the-feed`, and `a_joiner_asks_again_after_a_broken_call_but_not_for_ever`.

**Cost.** A replacement takes longer by that fetch, which is less than the witness's stretch in size.
