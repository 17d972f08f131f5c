# The archiver's unit keeps a group's readers out of the archive

Severity: needless refusals. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of the package and its host, on real processes.

**How it showed.** The archive's folder had mode 2750, for a group of readers. Under the unit's `RestrictSUIDSGID`, the group could not read what the archiver wrote, and nothing warned.

**Cause.** A new folder is given its parent's mode afterwards. The unit forbids a mode with the set-group-ID bit, and `crates/place/src/folder.rs` ignores that refusal.

**Proposed fix, untried.** Create each folder with its final permissions, and let it inherit that bit.

**Tests.** `package/unit_keeps_a_groups_readers_out_of_the_archive.py` is expected to fail.
