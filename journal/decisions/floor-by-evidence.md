# When may a shard refuse old purchases for fear of a lost choice?

Only when the ledger has more choices by key than the archive can name. Decided on 2027-01-10, and it stands. It amends [the fence](one-reference-is-posted-once.md#the-fence).

## The problem

Release 0.5 set the fence's floor on every upgraded shard, and [stranded open holds](../bugs/finalizing-strands-open-holds.md) of clusters that had never had a choice.
It also [lifted the fence without proof](../bugs/finalizing-drops-dismissals-without-an-archive.md) when the cluster file named no archive. Both guess at a fact that the ledger has.

## The options

None was measured, as none is on a payment's path. They were weighed by reading the code.

| Option | Verdict |
| --- | --- |
| Do nothing, and document it | Money stays held after a routine expiry. |
| Set the floor only on shards that have run under 0.3 | The configuration notes that only for a migration in place. A cluster that went from 0.3 to 0.4 while serving has no such note, and would lose a floor that it needs. |
| Count the open purchases that would be stranded, and ask | The operator knows no more than the program, and finalized clusters get no way out. |
| Ask for the operator's word that there was no archive | A wrong word debits a dismissed advice. |
| Scan the accounts for the rows of choices | One command would read millions of rows on the ledger's thread. |
| **Count those rows as they are opened or loaded** | Chosen. The count is kept for each bucket, as that of cards is, so a split knows each half's. It is derived, and no checkpoint changes. |

## Why the count is enough

Every choice by key leaves a row that is never removed. The command first counts the archive's choices whose digest the ledger confirms, then binds, and reads the ledger's count last.
A choice that is made meanwhile can thus only make the ledger's count the larger, which keeps the floor. Release 0.4 and later keep unknown cards' dismissals in such rows too, so one of those that has expired also keeps it. That errs on the side of an exception for a person.
