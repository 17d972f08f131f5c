"""A reader of the feed whose link cannot carry a mebibyte for each shard in 2 s gets nothing of a backlog, ever (FEED-5, FEED-7, FEED-8).

The reader reaches the nodes through a proxy that carries 400 kB a second. The backlog of 70,000 payments is about 1.5 MB, or four seconds of that.

Expected: it reads them all.
Came: each page is cut off after 2 s and asked for again. It writes no record, and ends saying that no replica serves.
--control: the proxy carries 800 kB a second.
"""

import contextlib
import socket
import sys
import threading
import time
from pathlib import Path

from lib import Cluster, PatientWire, give_up, new_id

CONTROL = "--control" in sys.argv[2:]
c = Cluster(sys.argv[1], 21000)
c.up()


def ok(*call):
    answer = c.call(*call)
    if answer.get("outcome") != "ok":
        give_up(f"{call}: {answer}")
    return answer


def carry(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(16_384):
            sink.sendall(data)
            time.sleep(len(data) / (800_000 if CONTROL else 400_000))
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def proxy(listener, address):
    while True:
        ends = listener.accept()[0], socket.create_connection(address)
        for way in ends, ends[::-1]:
            threading.Thread(target=carry, args=way, daemon=True).start()


wrong, text, wire = [], c.text, PatientWire(c, "r0s0")
ok("PUT", "1", {"balance": "1000000"})
for _ in range(70):
    if any(answer[0] != 1 for answer in wire.many([(1, new_id(), 1, 1) for _ in range(1000)])):
        give_up("the payments")
for node in c.nodes:
    listener, (host, port) = socket.create_server(("127.0.0.1", 0)), c.address(node, "admin")
    threading.Thread(target=proxy, args=(listener, (host, port)), daemon=True).start()
    text = text.replace(f'"{host}:{port}"', f'"127.0.0.1:{listener.getsockname()[1]}"')
file = Path(c.dir, "reader.toml")
file.write_text(text)

run = c.cli("feed", "--cluster", file, "--from", "start", "--until-now", "--patience-seconds", 20)
count = len(run.stdout.splitlines())
if run.returncode or count != 70_001:
    wrong.append(f"the reader wrote {count} of 70001 records, and ended with: {run.stderr.strip().splitlines()[-1]}")
print("BUG: " + "; ".join(wrong) if wrong else "held")
sys.exit(bool(wrong))
