# A partial reversal in an increment's step took the whole increment off the hold

Severity: wrong hold. Status: fixed on 2027-01-08.

**How it showed.** A hold of 3,000 had an increment of 5,000 as `A02`. An 0420 with the same step was to leave 4,000 of that. It got `00`, and 2,000 was held where 7,000 was due.

**Cause.** A hold's partial reversal is an advice below 0, which must have a step of its own. Every other reversal carries its original's step, so the mistake is an easy one, and only `A01` was refused.
In the increment's step the advice outranked the request, and the step stood at -1,000. The model's network never makes this mistake.

**Fix.** A request and an advice below 0 in one step are a conflict, whichever comes second. It gets `94`, and a person sees it.
To read the message as a partial reversal of that step instead would be a guess whenever it arrives first.

**Test.** `test_a_partial_reversal_that_has_the_step_of_an_increment_is_a_conflict`.
