# Checking a history

**The problem.** A minute at peak is 180 million answers, and each should be checked, by something that cannot share a
mistake with the ledger. The checker was written from the description of the outcomes alone, by someone who had not read
the ledger, and depends on no other crate of the workspace.

## Verify the claimed order, or search for one

| Option | Result |
| --- | --- |
| Search for a linearization (porcupine) | Exponential at worst, and a hot account has millions of overlapping requests. Not tried at size. Kept as a second opinion for accounts of up to 2,000 records, because it trusts no position. |
| Replay by position, then test the positions against real time | Two sorts and two scans. **Chosen.** It also checks more: real time *across* accounts, which a search per account cannot see. |

Measured once each on 32 cores that others were compiling on, with synthetic histories of 180 million approvals (17 GB,
in the page cache) over 40 million accounts:

| Traffic | Time | Peak resident, the mapped file included |
| --- | --- | --- |
| Even | 10.1 s | 27.6 GB |
| Half on one account | 44.7 s | 34.7 GB |

The hot account is slow because its attempts are gathered, and its answers replayed, on one thread. Only its sorts are
parallel.

## Requests that stay unknown

Such a request may have landed anywhere, or nowhere. These options were reasoned about, not measured.

- *Skip the account.* One lost answer on the hottest account would hide much of the history.
- *Try every subset.* Exact, but exponential, and an outage leaves hundreds.
- *An allowance.* **Chosen.** Each answer tells the balance that it found. A gap between two answers is paid from the sum
  of the account's unsettled debits, or credits, and what is spent is gone. This raises no false alarm and catches a request
  that lands twice, but misses an error smaller than the allowance. The report counts those accounts.

## What it cannot see

- A refusal that had an effect after the account's last answer. The final reads close that gap, so the report counts
  the accounts that lack one.
- `too_old` or `invalid` given up to 5 s early (`--ledger-time-error-ms`), as ledger time is not the load tool's clock.
- An authorization that would take the balance below the range of an `i64` is also below the limit. Either decline passes.
