# An edge passed over a newer key file that was not the newest

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of this round's guards.

**How it showed.** After two changes of the key, an edge with the file of the first refused that key's cards as `wrong_card_key`.

**Cause.** So as not to take up a copy that was cut short, an edge took up no outdated file at all. That came with a fix of this round.

**Fix.** It takes up a file that has every key of the ledger's that it has now.

**Tests.** `test_an_edge_takes_up_a_newer_file_that_is_not_the_newest`, and `cards/edge_passes_over_a_newer_key_file.py`.

**Cost.** None.
