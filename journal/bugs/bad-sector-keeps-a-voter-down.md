# A bad sector keeps a voter down for good

Severity: other, a lost voter. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test on real processes, with `bad_sector_keeps_a_voter_down.py` and a file system that fails one sector.

**How it showed.** One sector of `log-0` gave `EIO`. The voter ended at every start. With a wrong bit in the same sector it began blank, as promised.

**Cause.** Only bytes that were read could count as damaged.

**Fix.** A read error of the medium is damage if it comes five times in 2 s, while the voter's other file is read from the disk each time (`voter/log/reading.rs`). The files are then kept as `*.damaged`. After any other error the voter still exits, and now names the file.
The caution matters, since two voters that began blank for a fault that passes would end the quorum.

**Tests.** `a_read_error_is_damage_only_if_it_lasts_while_the_other_file_reads`.

**Cost.** Such a start takes 2 s longer.
