# A replica with a hung disk was never replaced while the member was in a crash loop

Severity: stall. Status: fixed.

Of three replicas, one had a hung disk, and both witnesses filled with the log that it lacked. The only member replica was in a crash loop. The third was sound, but the shard stayed stopped, as nobody named a recruit.
The simulator's profile `lasting-faults` showed it.

**Cause.** A replica that is no member counts time only against nodes that the members do not hear, or that it hears to be sound and of no use. The hung one was neither, and the member never ran for `replace_after`.

**Fix.** A node's own word that its disk is hung counts against it.

**Test.** The scenario `hung-replica-and-a-crash-loop`.

**Cost.** None.
