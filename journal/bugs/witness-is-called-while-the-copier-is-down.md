# A witness gave up what a replica that was down needed for the feed

Severity: lost data. Status: fixed.

**How it showed.** A retired replica copied a checkpoint while its witness was away, and its source had lost a part of the feed. It kept its old state, to make that part again from the witness's stretch.
It then went down before the witness was back. Its peer called the witness, which skipped ahead. That part of the feed was gone, although only one disk was harmed. There were four more ways to the same loss:
- A second such copy replaced the first one's old state.
- A replica that stayed away until it was replaced erased the only state from before the gap.
- A replica that was no longer listed cleared that state, to copy a checkpoint. Seed 477 of the profile `lost-feed` then showed that it must keep it while the shard is short, too, as a lone member may not have noticed its loss.
- Of two witnesses in turn, the second gave up its stretch while the replica still waited for the first's.

**Cause.** A witness had one stretch, and kept it only for a replica that it heard asking for the very next entry.

**Fix.** The witness no longer waits to be asked (Rule 18). Each replica reports where the newest gap in its feed ends. Before a witness's log lets go of a committed entry, either `min_copies` replicas have no gap from
there on, or the witness saves the entry in a file (`feed/saver.rs`). Replicas ask all witnesses for such entries. A replica keeps a state for each gap, and one that is displaced or not listed uses its own before it gives it up.

**Tests.** The scenarios `witness-is-called-while-the-replica-with-the-gap-is-down`, `replaced-replica-could-have-made-the-lost-feed`, `saved-entries-outlast-a-power-cut`, `second-copy-drops-the-first-old-state`,
`unlisted-replica-could-have-made-the-lost-feed`, `unlisted-replica-meets-an-unnoticed-loss` and `member-witness-drops-the-later-part-of-a-gap`, each with a planted bug. `saved_entries_are_whole_or_absent_after_a_power_cut` tests the files.

**Cost.** Up to `witness_bytes` more disk for a witness, which [`init` sets aside](no-disk-for-saved-entries.md). A witness that is called with such entries, and that no log reaches back to, copies them before it stands in. While a member
has a gap after its end, a displaced replica keeps its folder for as long as any process that may have stood in is silent. The formats of folders, calls and frames have changed.

**Limits.** Saved files are not scrubbed, as nothing could repair them.

**What failed.** Keeping the old stretch in the ring needs no more disk, but the ring could then never come round. It was not built. The model has no feed, and does not check this rule.
