"""A partial reversal that overtook its account's opening before finalizing does not bind a payment that comes after finalizing (CORE-11).

Steps: under release 0.3, `reverse_part` leaving 300 is decided as `unknown_account`.
The cluster is migrated and finalized, the account is opened, the reversal is repeated, its payment of 1,000 comes, and the reversal is repeated again.
Expected: the payment is declined as `already_reversed`, since it cannot be told to cost only 300.
Came: 1,000 stand, and every repeat gets `unknown_account`, which gateways.md says counts.
"""

from _operating import Ledger, opening, verdict
from lib import OUT, new_id
from stored import migrate, stored


def recipe(old):
    reversal = 15, new_id(), 7, 300
    return reversal, old.up(0).whole().ask(*reversal)


c, (reversal, first) = stored("0.3", recipe, Ledger)
payment, answers = reversal[1], [first]
migrate(c).up(0).whole()
c.cli("upgrade", "--finalize", check=True)
answers += [c.ask(*it) for it in (reversal, opening(7, 5000), reversal, (1, payment, 7, 1000), reversal)]
cost = 5000 - c.ask(3, 0, 7)[2]
verdict((OUT[answers[4][0]], cost) == ("already_reversed", 0), f"{cost} stand after {[OUT[it[0]] for it in answers]}")
