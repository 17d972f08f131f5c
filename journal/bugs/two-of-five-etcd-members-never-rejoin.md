# Two of five members of etcd with old folders never rejoined

Severity: stall. Status: fixed.

**How it showed.** Both found their folders too old, and waited for good. The other three served, with no failure to spare.

**Cause.** The first had itself removed, but etcd adds nobody while a member is down. The second would not have itself removed from an etcd that lacked another member. Empty folders take the same steps.

**Fix.** A member deals with any etcd that has a majority of the cluster file's members besides itself, and starts with the members that this lists. They add themselves in the file's order: without that,
two were added at once, and one then failed to start. Nothing changes for three members.

**Test.** `dependencies/two_of_five_etcd_members_never_rejoin.py`.

**Cost.** None. As before, a member cannot rejoin while another is down or has been removed and stays away.
