# Commands call a disk safe to erase without having checked the feed

Severity: lost data. Status: fixed. Date: 2027-01-10.

**Who found it.** A reading of the code for the list of known bugs.

**How it showed.** On a host without `holders/settlement.pem`, `clockwork wait` warned and exited with 0, after which the manual says to erase the old disk. `move` and `replica remove` only warned of a leaving node that did not say what feed it has.

**Cause.** Both fell back to the nodes' status, which knows only of damage that has been read.

**Fix.** `wait` fails without the certificate. A silent node is given up only if the members have compared their feeds with its own, as before, and one that stays has now read its whole feed and found no gap. `--lose-older-feed` waives both.

**Test.** `operator/wait_ends_without_a_look_at_the_feed.py`. The refusal for a silent node has no test of its own.
