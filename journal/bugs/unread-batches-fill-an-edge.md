# One holder's unread batches stopped an edge for everybody, or ended it

Severity: security. Status: fixed. Date: 2027-01-09.

**Found by** an independent test of clients, and one that followed up its lead.

**How it showed.** With 1,100 unread batches, another holder's payment waited 40 s, and was carried out after its caller had left. 52 batches of `list_holds` aborted an edge under a cap of 2 GiB.

**Cause.** A call reserved memory by the length of its body, and its response, which can be 600 times as long, was counted only once it existed. A call waited for space without limit.

**Fix.** A batch reserves space for its longest possible answers before any of it is sent, and gives back what it does not use. Any other long response belongs to a call without an effect, and is refused if it does not fit.
A reservation must leave as much as it takes. A call waits a second for one, and is then refused as `overloaded`. An ISO 8583 connection is closed instead, with its message unread.

**Rejected.** Sending a batch in parts as its response is read would carry out payments long after they came.

**Test.** `test_a_batch_whose_answers_have_no_space_is_refused_whole`, `a_holder_that_takes_no_responses_is_refused_after_a_second_and_the_others_do_not_wait`, `testing/regressions/leads/unread_batches_exhaust_an_edges_memory.py` and
`testing/regressions/clients/unread_batches_stop_an_edge_for_every_holder.py`. The last needed 800 batches to be answered with 200 to set its stage, which is more than the limit allows. It now goes on until the edge refuses.

**Cost.** A holder can have only about four of the largest batches under way at once.
