# `load` dated answers before they came, so a position seemed out of real-time order

Severity: operating. Status: fixed. Date: 2027-01-09.

One checked run at the peak, on a busy host, reported a payment that was placed before one which had been answered before it was sent. Its record was not kept. An independent test under starved cores then reproduced that verdict, on one shard and on two.
The answers in question were dated up to 10 ms before their own slots began. A client that read the clock after each socket saw no such pair in about 260,000 reads.

**Cause.** A gateway's answers of one round shared one look at the clock. But the driver reads that gateway's sockets in turn, and if the thread loses its core between two, later answers get the earlier time. The ledger's order was right, and the history was wrong.
That this was also the first run's cause is likely, and cannot be shown without its record.

**Fix.** `load` reads the clock for each answer. No checker has a new excuse.

**Wrong guess.** A read had been seen in a slot that had ended 0.75 ms earlier by the wall clock, which suggested that load parts the slot clocks. They were all behind the wall clock together, by the delay of their first reading, which orders nothing wrongly.

**Rejected.** Having the driver pass a time with each answer, which every gateway would pay for.

**Test.** `testing/regressions/clients/load_dates_answers_before_they_came.py`.

**Cost.** One more reading of the clock for each answer, in the load generator only.
