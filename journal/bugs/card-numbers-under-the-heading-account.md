# Card numbers in a column of accounts reached the log and the feed

Severity: security. Status: fixed on 2027-01-10.

**How it showed.** A script headed a clearing file's card numbers `Account`. Each became a `no_account` exception with the number in the clear. Swapped columns did the same to the log in `card import`, and `import` opened such accounts.

**Cause.** Any number of 64 bits can be an account's, and even a read writes it to the log.

**Fix.** Before any account is sent, the file's long numbers are compared with the linked cards by their keyed hashes, and judged by their check digits. [The decision](../decisions/doubtful-files.md) has the rule.

**Test.** `files/card_numbers_in_the_wrong_column_reach_the_disks.py`.

**Cost.** Accounts that are numbered like cards need `--accounts-are-not-cards`. A stray unlinked card among mostly long accounts is not noticed, and single requests are not checked.
