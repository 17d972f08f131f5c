"""After an outage of every machine, a payment is settled by the wall clocks, although its ledger time is of the day before.

Steps: 10 are paid just before midnight. Every machine is down for an hour, and 200 are paid. Ledger time passes midnight, and the operator accepts the time.
Expected: the guide's query refuses the first day while the gap is open, and then gives 10 and 200. Needs libfaketime.
"""

from _midnight import settle_across

settle_across(is_outage=True, expected=[10, 200])
