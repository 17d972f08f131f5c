# Commands took files away from the processes that read them

Severity: security. Status: fixed. Date: 2027-01-09.

**Found by** independent tests of power cuts and of failures that other systems have reported.

**How it showed.** Run as root, `certificate revoke` left a list that the nodes could not read, so the revoked gateway went on paying. `spares add` and `certificate renew` kept a node from starting.
A symbolic link was replaced, and not its file. A power cut just after `card change-key` gave the key to root.

**Cause.** `durable::replace` made a new file with its own owner and mode. Only the card key made up for that, and only after its syncs.

**Fix.** `durable::replace`, which all these commands use, follows links, and gives the new file the old one's owner, mode and access list before it syncs. If it cannot keep the owner or the group, it refuses, unless everybody can read the file.

**Rejected.** Writing in place would keep all that, but a reader or a crash could find half a file.

**Test.** Those in `durable/src/files.rs`, and in `testing/regressions/`: `outside/commands_replace_the_files_that_nodes_read.py` and `power/cut_after_change_key_gives_the_key_to_root.py`.

**Cost.** A user other than root can no longer rewrite another's private file just by being able to write its folder.
