# A few hundred chunked calls had an edge hang up on ISO 8583

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of this round's guards.

**How it showed.** While 300 chunked payments of 12 bytes waited for the cluster, the edge closed a healthy ISO 8583 link.

**Cause.** Since [an earlier fix](unread-batches-fill-an-edge.md), whoever finds no space within a second is refused. A body of unknown length counted as 512
KiB until its answer.

**Fix.** Such a body counts part by part as it comes. Giving the surplus back after the last part would still have let slow uploads take it all.

**Tests.** `test_a_chunked_body_takes_only_the_space_of_what_has_come`, and `edge/waiting_http_calls_have_an_edge_hang_up_iso8583.py`.

**Cost.** An HTTP call takes a few more small allocations and one copy of its body. That was not measured.
