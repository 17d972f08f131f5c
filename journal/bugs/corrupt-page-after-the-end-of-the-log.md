# A repair left a corrupt page after the log's end

Severity: lost data. Status: fixed. The last release has it.

**How it showed.** An idle node's log was zeroed to beyond its head. The node reported a repair, and `wait` passed. Its next start called the folder damaged:
"a corrupt page at position ...". If the other replica had lost its disk meanwhile, the shard had no usable folder.

**Cause.** A start reads what follows the log's end, to tell a true end from a lost batch. The scrub read only the live batches, and the repairing checkpoint only left those behind.
Damage further ahead did the same harm once the log came to end there.

**Fix.** The scrub and the repair cover the ring's free pages too. Each step of the log's scrub also reads the page after the end, and the next range of the other free pages.
The repair makes every free page blank that is garbled or unreadable, in place, and syncs it before the checkpoint begins. It looks again and writes while no batch is being written,
and spares a batch that has overtaken the one before it. A live page is never made blank, as a lost batch would then look torn.

**Tests.** The scenario `corrupt-page-after-the-end-of-the-log`, and the last three tests in storage's `mending.rs`. All four failed first.
A test in `damage.rs` demanded that the scrub overlook a flipped bit in a free page. It now demands the opposite, since a batch that is torn over that bit makes the folder damaged.

**Cost.** A step of the log's scrub reads up to one more range, which its pace does not count. A repair reads all stamped free pages once, and batches wait while each damaged piece is written. Neither was measured.

**[Fixed later](unreadable-free-page-costs-the-folder.md).** A start also reads pages that the first lap has not stamped yet. Their contents do not matter, but a read error there counts as damage, and the scrub does not look for it.
