# A large file had the completions of unrelated holds refused

Severity: stall. Status: fixed.

**How it showed.** A file with 220 rows for each of 100 cards made the shard forget 12,000 rows and drop names. The rows were of sales two hours old. An edge without an archive then answered `94` to all 200 completions
of those cards' open, untouched holds. A tester of `clear` found it on real processes, with no fault.

**Cause.** It came with [the fix for a row with its completion's own name](completion-after-a-row-with-its-own-name.md). Once names were dropped, any row that the card had lately forgotten counted as possibly the completion's.

**Fix.** A card network's hold has a flag which says that no forgotten row can be of its purchase (`ledger/src/live_account/rows_of_open_holds.rs`). It loses the flag when a row is forgotten that has one of its names, or that found
no hold and names a time from a minute before the hold's on. A completion whose hold has the flag needs no history. Holds that lack it are treated as before, among them those from before an upgrade, and those
with a time up to a minute after a row that was forgotten before they came.

**Test.** `a_large_file_refuses_only_the_completions_that_may_be_among_its_rows`, in `crates/edge/src/iso8583/purchase_tests/forgotten_rows.rs`. It checks too that completions which a forgotten row did name are still refused.

**Cost.** One bit that was unused in a stored hold, under the sixth rules, and a pass over the card's holds for each row that it forgets. A hold takes no more memory.
