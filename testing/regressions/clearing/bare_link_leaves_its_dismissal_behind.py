"""A row that was dismissed while its card was unknown is posted by its account, just after a bare request has linked the card (CLEAR-9).

Expected: nothing moves, and it is listed as `id_conflict`.
Came: `ok`, and 700 are debited.
--control: the file is run again first.
"""

import runpy
import sys

sys.argv.append("--bare")
runpy.run_module("account_takes_a_row_that_was_dismissed_with_its_card")
