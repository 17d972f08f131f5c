# How does a cardholder see the payment just made?

**Answer.** A list takes the slot that it must include, and waits for the archive to reach it. The edge, the clients and `clear` name the card and the merchant in the annotations. An ID alone is found by reading one millisecond of the index.
No rule of the ledger changed. Decided on 2027-01-10.

## The problem

Tried as an issuer's app would, the latest payment was missing from its account's list in 15 tries of 15, as the archive is a second or two behind. A record had the merchant's ID but no name, and did not say which of an account's cards had paid.
Support could find a payment only with its account.

## The latest payment

| Option | Why not, or why |
| --- | --- |
| Every list waits | A page would take a second or two instead of milliseconds, also for those who page through last year. |
| The edge adds the newest changes from the feed | The feed is in slot order, so one account's last two seconds are among six million other changes at the peak. |
| The ledger keeps each account's last changes | Memory for each account must not grow. |
| **The caller names a slot** | It waits only when somebody needs it to, and fails rather than leave the payment out. |

An app often has no slot, since a gateway made the payment. So the edge also takes `now`, and reads the account to learn a slot that follows every answer. It lowers any other slot to that one too, so a wrong slot cannot cause a wait in vain.
The command line and Python may have no cluster to ask, and take only a slot.

## The card and the name

Release 0.4 could already carry both in a request and in the feed, but nothing set them, and the Parquet files dropped them. They are two more columns of format 7. An archive keeps the older format until the upgrade is finalized, so that 0.4 can read it,
and a list lacks both for the changes of that time. A lookup by ID has them, as the index keeps annotations whole.

No payment is refused over a name's length or characters. One function drops control characters, joins the words with single spaces, and cuts at a character's boundary. Field 43 is read as UTF-8, and a byte that is not becomes U+FFFD. We guess no other encoding.
[An independent test](../runs/check-of-history.md) found that HTTP refuses a name with half of a surrogate pair. We left that at first, and [have since mended it](../bugs/broken-character-in-a-name-refuses-a-payment.md).
The field's name, city and country are not parted, since networks divide its 40 bytes differently.

## An ID alone

An ID counts only within its account, so the answer is a list. The index is sorted by an ID's millisecond and then by a hash that includes the account. A second index would have doubled its cost, while a millisecond at the peak has only 3,000 rows, so those are all read.
Each account that is found is then looked up as usual, so its shard confirms the history. An ID that over 100 accounts share is refused.

## A page's time

The aim is a p99 of 20 ms on 300 million changes. A quiet account's page reads up to 256 runs, and most have nothing of it.

    cargo run --release --example archive_speed -- /dev/shm/a100 100000000

These are test builds on 32 busy cores, with 100 million changes in 100 runs, in memory. The variants ran in turn, twice, for 2,000 accounts each.

| Each step adds to the one before | Median in ms | p99 in ms |
| --- | --- | --- |
| As it was | 14.2, 13.7 | 28.1, 24.9 |
| Only the account column's index and page are parsed, until they show that the run has the account | 7.3, 7.5 | 16.4, 17.4 |
| Runs are read in waves of 16, 16, 32, 64 and 128, instead of 16 each time | 6.3, 6.0 | 14.8, 13.4 |

With ten runs the first step gained little, and a profile showed mostly the waking of threads. That led to the second. An ID alone took 0.4 ms, and 5.7 at p99.

**On 300 million changes a page took 6.1 ms, and 7.8 at p99.** The slowest of 2,000 took 14.3. An ID alone took 0.6 ms, and 1.6 at p99. That is one run of a release build on 32 cores of its own, from which 223 s were stolen. Writing the archive took 433 s.
The archive was in memory and had 300 runs, of which a page reads 256. The figures leave out HTTP and the shard's confirmation, and no disk or bucket was timed. An earlier try shared its host with three builds, and was stopped before it had written the archive.

A busy account's rows are now read from the newest page backward, in doubling steps. Before, a page of 100 decoded the keys of a whole group of 131,072 rows. That was not timed.
A run that has the account costs a bucket one more round trip than before.
