"""An edge carries out payments that http.md says it refuses.

Steps: send authorizations whose amount is a JSON number with a fraction that a double cannot hold, and others with a conditional header or a second Content-Encoding.
Expected (HTTP-3: "amounts are never rounded"; HTTP-2: conditional headers and Content-Encoding are refused): each is refused.
Came: 449.99999999999999999 debits 450, and 4503599627370497.5 debits 4503599627370498. The headers are passed over.
Control: 449.5, If-Match and a single Content-Encoding, which are refused.
"""

import sys

from lib import *

c = Cluster(sys.argv[1], 21000).up()
c.call("PUT", "1", {"balance": str(2**62)})
cases = (
    [("449.5", []), ("1", [("If-Match", '"x"')]), ("1", [("Content-Encoding", "gzip")])]
    if "--control" in sys.argv
    else [
        ("449.99999999999999999", []),
        ("4503599627370497.5", []),
        ("1", [("If-Modified-Since", "Fri, 01 Jan 2100 00:00:00 GMT")]),
        ("1", [("If-Range", '"x"')]),
        ("1", [("Content-Encoding", "identity"), ("Content-Encoding", "gzip")]),
    ]
)
taken = []
for amount, headers in cases:
    h, body = http.client.HTTPConnection("127.0.0.1", c.http(), timeout=5), b'{"partial":true,"amount":%s}' % amount.encode()
    h.putrequest("POST", "/v1/accounts/1/authorizations")
    for header in [("Content-Type", "application/json"), ("Idempotency-Key", key()), ("Content-Length", len(body)), *headers]:
        h.putheader(*header)
    h.endheaders(body)
    answer = json.loads(h.getresponse().read())
    if answer["class"] != "refused":
        taken.append(f"{headers[-1][0] if headers else amount} debited {answer.get('amount')}")
print("; ".join(taken) or "all were refused")
sys.exit(1 if taken else 0)
