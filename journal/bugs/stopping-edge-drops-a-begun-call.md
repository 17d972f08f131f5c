# A stopping edge hung up on a call that it had begun to read

Severity: stall. Status: fixed. Date: 2027-01-09.

**Found by** an independent test of clients.

**How it showed.** On SIGTERM, a kept-alive connection whose next headers were half read was closed with no answer.

**Cause.** hyper's graceful shutdown takes a connection for idle until its headers have ended.

**Fix.** The edge notes whether anything has arrived since the last response. If so, it gives that call 10 s before the graceful shutdown, and answers it with `Connection: close`.

**Test.** `a_closing_edge_answers_a_later_call_of_a_connection_whose_headers_have_begun`, and `testing/regressions/clients/stopping_edge_drops_a_call_that_it_began_to_read.py`.

**Cost.** A caller that stops in its headers delays the exit by 10 s, within the promised 15.
