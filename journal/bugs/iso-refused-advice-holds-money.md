# An 0120 that got `12` or `94` had placed a hold

Severity: wrong answer. Status: fixed.

**How it showed.** An 0120 quoted a lost 0100. Its own field 7 was 90 s ahead, or its own name had been used for a verification. It was refused, and yet its amount was held, or its refund was pending.
A tester of the clients found it on real processes.

**Cause.** The hold is placed under the quoted name first. If the next request, under the advice's own name, was refused for good, that refusal became the response.

**Fix.** The edge first tries the advice's own name with a request that moves nothing, and a refusal of its time ends it there. So does a used name, for a refund.
An advice of a hold may have the name of its increment, so that one goes on. If its hold is then placed and its own name is refused, it gets `00`, which is true.

**Test.** `an_advice_that_quotes_a_lost_request_and_is_refused_has_no_effect`.

**Cost.** An approving 0120 that quotes takes one more request.
