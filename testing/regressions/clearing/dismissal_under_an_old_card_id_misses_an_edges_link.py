"""An HTTP edge lists a row again that was dismissed under its card's old ID, after an edge had linked the card under a new key (CLEAR-9).

Expected: it is listed as dismissed before, and nothing moves. Only the card's number leads from one ID to the other, and `resolve` has none.
Came: `id_conflict`, with nothing to tell a person that it had been dismissed.
--control: the key stays.
"""

import runpy
import sys

sys.argv.append("--late")
runpy.run_module("edge_posts_a_row_that_was_dismissed_with_its_card")
