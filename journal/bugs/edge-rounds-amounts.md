# An edge rounded some amounts, and passed over some conditions

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Found by** an independent test of clients.

**How it showed.** The JSON number 449.99999999999999999 debited 450. Calls with `If-Modified-Since`, `If-Range` or a second `Content-Encoding` were carried out.

**Cause.** The check for a fraction saw only the nearest double. The list of conditional headers lacked two of the five in the standard, and only the first coding was read.

**Fix.** No field takes a fraction, so a body is refused if any number in it has one as it is written. The list is complete, and every coding is read.

**Rejected.** Refusing every number with a point would break callers that send `450.0`, which the OpenAPI document allows. The parser's `arbitrary_precision` would change every crate that reads JSON, and its raw values do not work inside a batch's tagged requests.

**Test.** `a_fraction_is_refused_however_small_it_is`, `every_condition_and_every_coding_is_refused`, and `testing/regressions/clients/edge_rounds_amounts_and_passes_over_conditions.py`.

**Cost.** One more pass over each body, which we did not measure.
