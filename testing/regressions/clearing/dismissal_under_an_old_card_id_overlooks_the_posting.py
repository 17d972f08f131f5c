"""`resolve --dismiss` exits with 0 for a posted advice, if an edge has linked its card after a change of the card key (CLEAR-9).

Expected: it exits with 1, as the event has been applied since.
Came: "dismissed, and has moved no money".
--control: the key stays.
"""

import runpy
import sys

sys.argv.append("--exit-code")
runpy.run_module("resolve_dismisses_an_advice_that_was_posted")
