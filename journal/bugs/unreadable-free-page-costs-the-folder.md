# A bad sector that held nothing cost the whole folder

Severity: lost data. Status: fixed. Date: 2027-01-09.

**Who found it.** A reading of an earlier fix named it, and an independent test of the known limits staged it.

**How it showed.** One sector of the log, 24 MiB past its end, could not be read. `wait` passed. After a power cut in which the other replica lost its disk, the start
called the folder damaged, and the shard had nothing to go on from.

**Cause.** A start reads far past the end of the log, to tell a true end from a lost batch. It ignored a garbled sector there, but any failed read was damage to the whole
folder. The scrub stops where the first lap has stamped, so it never saw that sector.

**Fix.** The reader of the log now gives an unreadable page as a garbled one, and finds that page by halving the failed read. So one set of rules judges both. A bad page
in a batch, or the first page after the end, is still damage, as it may hide a batch. The scrub had the same halving for itself, and has lost it.

**Rejected.** The scrub could have read every page that a start reads. That leaves the same loss for a sector that fails after the last scrub, or in the power cut itself.
It also reads up to 8 GiB that hold nothing. A page is stamped, and so written, before the log depends on it, and the scrub covers it from then on.

**Tests.** `a_bad_sector_beyond_the_end_of_the_log_costs_nothing`, and `known/unseen_bad_sector_costs_the_last_folder.py`.

**Cost.** The message for an unreadable batch now speaks of a corrupt sector or page, and no longer gives the error of the read.
