# The edge's responses did not say that they must not be cached, or that the connection ends

Severity: wrong answer. Status: fixed on 2027-01-10.

**How it showed.** A caching proxy may keep a read that has no `Cache-Control`, and then serves a balance from before an answered payment. And a caller whose body arrived after the edge had refused its headers lost its next call on that connection.

**Cause.** No response had the header. hyper closes a connection whose body is left unread, and does not say so.

**Fix.** Every response has `Cache-Control: no-store`. The rest of an unread body is skipped, for up to a second and 512 KiB, and otherwise the response says `Connection: close`. Always closing would be simpler, but a caller that is still sending would then meet a reset.

**Test.** `edge/caching_proxy_may_serve_an_old_balance.py`, and a unit test in `edge/src/http/mod.rs`.

**Cost.** One header, and one small allocation for a call with a body. It was not measured.
