# After a split, a flooder displaced modest senders from the child's memory for IDs

Severity: security. Status: fixed. Date: 2027-01-09.

**Who found it.** A review of the limits that the journal names, and then the router's model of that memory. It was not staged on real processes.

**How it showed.** With a split ten seconds into a flood, a holder that needs a tenth of the memory had 3,020 of 58,100 requests refused. We had guessed that
the flooder would be known again at once, and that no harm would follow.

**Cause.** A child begins with all of its parent's IDs, but the routers' counts for it began at zero. The flooder then seemed to have less there than the
others.

**Fix.** A router copies the parent's counts, of holders and of an edge's callers, before it sends anything to the child.

**Tests.** `nor_does_it_in_the_child_of_a_split`, and `a_router_gives_a_child_its_parents_counts_when_it_hears_of_the_split`.

**Cost.** None on a request's path.
