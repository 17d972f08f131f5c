# Later bases inherited a flipped bit, and the sound base expired

Severity: lost data. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of [the continuous backup](../decisions/continuous-backup.md), on real processes.

**How it showed.** One bit flipped in a part that never changes. The drill passed by way of an older base. Every later base shared the bad part, and after `--keep` no moment could be restored.

**Cause.** A part was shared if its name was listed, and a base expired as soon as a later one had a name.

**Fix.** A part is read before it is shared. A damaged one is fetched from the cluster and written over the bad file, which mends the earlier bases too. Before anything expires, the base that takes over is read in full.

**Test.** `a_damaged_part_is_not_inherited_and_the_next_base_mends_it` and the seeded test in `admin/src/backup/continuous/simulation`. They replace `later_bases_inherit_a_flipped_bit_and_the_sound_one_expires.py`.

**Cost.** Each base is read twice in full, once as it is made and once as it takes over.
