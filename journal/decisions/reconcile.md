# How does an auditor see that the books balance, and an operator which transfers a loss has cut in half?

**Answer.** `clockwork reconcile` sums the archive up to one slot. It pairs the steps of each transfer, and with `--backup` it compares every account with that backup and prints a trial balance for each currency.
Decided on 2027-01-10, and it stands.

## The problem, and how we knew

A trial as an issuer's platform team found nothing to show an auditor. And [transfers](transfers.md) brought a way to make or lose money: an accepted loss can take a debit or a credit whose other side stands.
No ledger can notice that, as the side that stands is complete and soon forgotten. The first runbook told the operator to search the archive by hand.

## The options

Only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where does a lost side show? | In the archive, which has both shards' records and takes the lost ones out. | `recover accept-loss` cannot list them, as the lost log is the one that it lacks. A query for DuckDB would need all the guards of the settlement query again, and Parquet lacks the slot of the debit. |
| What is one-sided? | One rule: the steps' posted changes do not sum to zero, and it is not a debit that awaits its end. | A list of the missing records would name transfers in which no money is in doubt, such as a returned one whose decline was lost. |
| Where is the cut? | At a slot, which is consistent by Rule 25. `--from` is turned into the first slot of the files that reach that time. | Each shard has its own ledger time, so a cut in time shows credits without their debits. |
| Where does a payment's other side go? | Its kind implies it: the issuer for `open` and `credit`, and otherwise the network. | A second record would double the archive, and a clearing account in the ledger would be on every payment's path. |
| Who says what is in transit? | The backup, by its debts without a crediting receipt. | If the archive said so, that column would agree with the others by construction. |
| How are the accounts kept? | In a sorted array, with two atomic sums beside each: 48 bytes. Each file is sorted by account too, and 16 are read at once. | A hash map takes more memory, and needs locks or a second pass. |

An earlier backup as `--opening` gives the first balances, and also its debts. Without those, a transfer that was in transit at the opening would look one-sided, or one that a later loss has cut would be passed over.

## How it was checked

A unit test gives twelve sets of steps to the pairing, in several orders. A test on real processes has an accepted loss take one debit and one credit. It expects both in the list, the trial balance with and without an opening, and the one account in which a backup of the lost history differs.

## Speed

One run compared 10 million accounts on two shards with 14.6 million changes in 6.6 s, with 27 s of CPU, and found no difference. That was a release build of eaf95700 on 32 cores, with a backup of 661 MiB in a local folder.
The cluster was `clockwork dev --shards 2`, after `clockwork load --accounts 10000000 --rate 500000 --seconds 10`.

One run of 3774bc1d compared 80 million accounts with 82.3 million changes in 25 s, with 110 s of CPU, and found no difference. Its backup had 3.7 GiB and its archive 6.0 GiB, both just written to a local folder.

## What is not done

- Nothing records that a person has corrected a transfer. It stays in the list until `--from` or `--opening` leaves it out.
- No alert fires for a one-sided transfer. `recover accept-loss` and the runbook say to run the command.
- Arrears, holds and limits are compared only through the available balance.
