"""One holder's batches take gigabytes of a TLS edge's memory, where 256 MiB are promised for all holders, and the edge aborts.

Steps: the edge may have 2 GiB of data (RLIMIT_DATA). An account has 100 holds. An issuer opens 200 connections, begins a batch of 1,000 `list_holds` (34 KB) on each,
ends the calls one after another, and reads only the start of each response. With --profiles it is 400 batches of `read_profile`. A gateway then pays.
Expected (LIM-5; http.md "Limits"): calls and responses take about 256 MiB at most, and the edge serves on.
Came: each response stays in memory whole, and the edge ends with "memory allocation failed".
--control: the issuer reads each response.
"""

import http.client
import json
import re
import resource
import socket
import ssl
import struct
import sys
import time

from _common import *
from lib import Wire, give_up, key, new_id

kind, calls = ("read_profile", 400) if "--profiles" in sys.argv else ("list_holds", 200)
c = Ledger(**CALM)
c.cli("certificate", "issue", "edge-1", "--role", "issuer", "--host", "localhost", check=True)
c.up(edge_options=["--tls", "--identity", c.dir + "/certificates/holders/edge-1.pem"])
edge = c.procs["edge0"]
resource.prlimit(edge.pid, resource.RLIMIT_DATA, (2 << 30, 2 << 30))
resource.prlimit(edge.pid, resource.RLIMIT_CORE, (0, 0))
c.ask(16, new_id(), 1, 10**6, bytes(8 + 4096))
if any(it[0] != 1 for it in Wire(c, "r0s0").many([(6, new_id(), 1, 1, struct.pack("<I", 3_600_000)) for _ in range(100)])):
    give_up("no holds")


contexts = {}


def connect(holder):
    if holder not in contexts:
        contexts[holder] = ssl.create_default_context(cafile=c.dir + "/certificates/authorities.pem")
        contexts[holder].load_cert_chain(f"{c.dir}/certificates/holders/{holder}.pem")
    raw = socket.create_connection(("127.0.0.1", c.http()), 12)
    raw.setsockopt(6, socket.TCP_NODELAY, 1)
    return contexts[holder].wrap_socket(raw, server_hostname="localhost")


def call(path, body):
    return f"POST {path} HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nIdempotency-Key: {key()}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()


def pay():
    try:
        s = connect("gateway")
        s.sendall(call("/v1/accounts/1/authorizations", '{"amount":1}'))
        return b'"outcome":"ok"' in s.recv(4096)
    except OSError:
        return False


if not pay():
    give_up("the edge does not serve")

batch = call("/v1/batch", json.dumps({"requests": [{"kind": kind, "account": 1}] * 1000}, separators=",:"))
callers, answered, before = [connect("issuer") for _ in range(calls)], 0, c.rss("edge0")
most = before
try:
    for s in callers:
        s.sendall(batch[:-1])
    for first in range(0, calls, 4):
        for s in callers[first : first + 4]:
            s.sendall(batch[-1:])
        for s in callers[first : first + 4]:
            response = http.client.HTTPResponse(s)
            response.begin()
            answered += response.status == 200
            most = max(most, c.rss("edge0"))
            if CONTROL:
                response.read()
except (OSError, TypeError, http.client.HTTPException):
    pass
is_paid = pay()
time.sleep(1)
ending = "still runs" if edge.poll() is None else f"ended with {edge.poll()}: {re.findall('memory allocation.*', c.log('edge0'))[:1]}"
verdict(
    edge.poll() is None and most < 1024,
    f"after {answered} batches the edge had grown from {before} to {most} MiB, and {ending}; a payment was {'approved' if is_paid else 'not answered'}",
)
