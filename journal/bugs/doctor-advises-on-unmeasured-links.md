# The doctor advised on links that it had not measured

Severity: operating. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test that followed the operator's manual.

**How it showed.** A doctor that heard no peer advised cutting `skew_bound_micros` to a third.

**Cause.** A link without a measurement counted as one that needs nothing.

**Fix.** It advises a lower bound only if every link between slot clocks was measured.

**Tests.** `a_link_that_was_not_measured_leaves_a_wide_skew_bound_alone`, and `manual/doctor_advises_on_links_that_it_did_not_measure.py`.

**Cost.** None.
