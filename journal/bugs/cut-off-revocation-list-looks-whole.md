# A `revoked.pem` that was cut off between two lists looked whole

Severity: security. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of this round's guards, by reading. It was not staged on real processes.

**How it showed.** A process that started with such a copy would let in whomever the later lists revoke.

**Cause.** PEM has no end of file.

**Fix.** The built-in authority puts several lists between two comment lines, and a file with only the first is refused. Its revocations still count in a
running process. Asking for a list of each authority would not do, as a new authority is handed out before its list.

**Tests.** `no_process_starts_with_a_part_of_the_lists` tries every length.

**Cost.** None.
