# An edge passed over its corrected key file

Severity: wrong refusal. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the edge.

**How it showed.** While the shard with the key's fingerprint was down, an edge with a wrong key became unready. Its file was corrected 11 s later. It was then ready with the wrong key, and refused cards.

**Cause.** The edge took up a file that it could not compare only while it remembered 16 misses. [An earlier fix](edge-is-not-ready-while-a-shard-is-down.md) had it forget those after 10 s.

**Fix.** A key that was never compared and has never found a card gives way to its file, as it would in a restart. So the file may also be corrected before any card is missed.

**Tests.** `cards/edge_passes_over_its_corrected_key_file.py`.

**Cost.** Such an edge also takes up a wrong file in place of a right one, until that is corrected.
