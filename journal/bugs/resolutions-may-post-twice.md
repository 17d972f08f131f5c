# A row that a person has resolved may be posted twice in two rare cases

Severity: wrong money. Status: open.

Both cases were found by reading on 2027-01-08. Neither has been staged, so either may turn out not to happen.

- **`resolve --new` marks no hold.** If the row was in fact a hold's, and a gateway later sends a plain `post` that names that hold, nothing tells the ledger that the purchase has been paid.
- **`recover accept-loss` takes a resolution, and not its posting.** The two may be on different shards. If a person then resolves the exception again in another way, the row is posted a second time.

The same reading found that with the shards' clocks far apart, `clear` may report a fresh row as `done_before`, and so leave it out of its check for a loss.

**Meanwhile.** Use `--purchase` where a row belongs to a hold. After an accepted loss, make the same choice as before.

**Test.** None yet.
