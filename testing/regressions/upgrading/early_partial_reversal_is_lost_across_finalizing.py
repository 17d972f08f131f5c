"""A partial reversal that overtook its account's opening before finalizing does not bind a payment that comes after finalizing (CORE-11).

Steps: a cluster of release 0.3 (CLOCKWORK_0_3) is restarted with this release. `reverse_part` leaving 300 is decided as `unknown_account`.
The upgrade is finalized, the account is opened, the reversal is repeated, its payment of 1,000 comes, and the reversal is repeated again.
Expected: 300 stand.
Came: 1,000 stand, and every repeat gets `unknown_account`, which gateways.md says counts.
Cause: `counts_as_reversal` (crates/types/src/kind.rs) counts only one that rules 9 have stored.
Release 0.3 loses every such reversal.
--control: the reversal is first sent after finalizing.
"""

import os
import sys

from _operating import CONTROL, Ledger, opening, verdict
from lib import OUT, give_up, new_id

c = Ledger(os.environ.get("CLOCKWORK_0_3") or give_up("CLOCKWORK_0_3 is not set")).up(0).whole()
c.bin = os.path.abspath(sys.argv[1])
for name in c.voters + c.nodes + c.spares:
    c.kill(name)
    c.start(name)
    c.whole()
reversal = (15, payment := new_id(), 7, 300)
answers = [] if CONTROL else [c.ask(*reversal)]
c.cli("upgrade", "--finalize", check=True)
answers += [c.ask(*it) for it in (reversal, opening(7, 5000), reversal, (1, payment, 7, 1000), reversal)]
cost = 5000 - c.ask(3, 0, 7)[2]
verdict(cost == 300, f"{cost} stand after {[OUT[it[0]] for it in answers]}")
