"""A payment that is made while every wall clock is wrongly in the next day is settled by its ledger time.

Steps: 10 are paid just before midnight. Every clock leaps by an hour, and 200 are paid. Ledger time passes midnight, and the clocks come back.
Expected: the guide's query refuses the first day while the gap is open, and then gives 210 and nothing. Needs libfaketime.
"""

from _midnight import settle_across

settle_across(is_outage=False, expected=[210, 0])
