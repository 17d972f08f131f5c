# `migrate` gave every replica the state of a faulty one

Severity: wrong balance, and the sound copy lost. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of migration.

**How it showed.** Under release 0.1 one bit of a balance flipped in the first replica's memory, and its next checkpoint kept it. `migrate` exited with 0, gave both replicas the wrong balance, and overwrote the only sound copy.

**Cause.** The replay was compared with other checkpoints after each entry, but not where it began. Replicas' checkpoints are usually of the same slot, so they were never compared with each other.

**Fix.** They are compared there too. `migrate` refuses, names both folders, and changes nothing.

**Tests.** `upgrading/migrate_spreads_the_wrong_replicas_balance.py`.

**Cost.** None.
