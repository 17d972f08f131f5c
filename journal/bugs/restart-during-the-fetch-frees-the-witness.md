# One restart lets a blank replica in before it has the older feed

Severity: lost data. Status: open. Date: 2027-01-09.

**Who found it.** An independent test of [the fix for the older feed](second-loss-takes-the-older-feed.md).

**How it showed.** The witness was restarted while a blank replica fetched the older feed. That replica was admitted at once, and the loss of the other disk
then left 367,400 of 800,000 payments in the feed. `status` had said to erase no disk, but exited with 0.

**Cause.** The joiner stops waiting as soon as a member is silent, so that payments go on. Its admission is not taken back when the witness returns.

**Fix.** None has been tried. Three scenarios and one command-line test set their stage by such a restart, so a fix must restage them.

**Tests.** `found/restart_during_the_fetch_frees_the_witness_early.py` is expected to fail.

**Cost.** None.
