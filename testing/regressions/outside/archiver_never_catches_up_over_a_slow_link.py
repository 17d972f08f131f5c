"""An archiver must catch up after an outage, over any link that carries more than the load (FAULT-6, FEED-8, ARCH-3).

Steps: 250,000 payments are made while no archiver runs, and then none. The link to the bucket uploads 330 kB a second, which is
about 3,000 changes. `archive --until-now` is started, and started again whenever it fails.
Expected: it ends within 170 s, over twice what the link needs.
Came: it puts the whole backlog in one batch, each upload is cut off after 30 s and begun again, and nothing is ever archived.
The control has the same link and backlog, and sets the library's AWS_TIMEOUT, which no document mentions.
"""

import socket
import threading
import time

from _common import *

AUTHORIZE, PAYMENTS, BYTES_PER_S, PATIENCE = 1, 250_000, 330_000, 170
start_bucket()
link, uploaded = threading.Lock(), [0]


def pump(source, sink, is_slow):
    try:
        while data := source.recv(8192):
            if is_slow:
                with link:
                    pump.free_at = due = max(pump.free_at, time.time() - 0.05) + len(data) / BYTES_PER_S
                    uploaded[0] += len(data)
                time.sleep(max(0, due - time.time()))
            sink.sendall(data)
    except OSError:
        pass
    for end in source, sink:
        try:
            end.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            end.shutdown(socket.SHUT_RD)
            end.close()
        except OSError:
            pass


pump.free_at = 0
listener = socket.socket()
listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
listener.bind(("127.0.0.1", 9001))
listener.listen()


def relay():
    while near := listener.accept()[0]:
        far = socket.create_connection(("127.0.0.1", 9000))
        for ends in (near, far, True), (far, near, False):
            threading.Thread(target=pump, args=ends, daemon=True).start()


threading.Thread(target=relay, daemon=True).start()

c = Cluster(BINARY, 7400, **SMALL).up()
for account in range(1, 51):
    c.call("PUT", str(account), {"balance": str(10**12)})
wire, paid = Wire(c, "r0s0", timeout=20), 0
for _ in range(2000):
    if paid >= PAYMENTS:
        break
    paid += sum(answer[0] == 1 for answer in wire.many([(AUTHORIZE, new_id(), 1 + n % 50, 1 + n) for n in range(1000)]))
paid >= PAYMENTS or give_up("too few payments were approved")
c.env["archive"] = {"AWS_ENDPOINT": "http://127.0.0.1:9001", **({"AWS_TIMEOUT": "10m"} if CONTROL else {})}
start = lambda: c.start("archive", "--to", "s3://bank/ledger", "--until-now")


def is_done():
    if code := c.procs["archive"].poll():
        start()
    return code == 0


began = time.time()
start()
done = until(is_done, PATIENCE)
files = page(9000, "/bank?list-type=2&prefix=ledger/changes/").count("<Key>")
print(c.log("archive")[-600:])
verdict(
    done,
    f"{'archived' if done else 'not archived'} after {time.time() - began:.0f} s: {uploaded[0] / 1e6:.0f} MB were uploaded, and {files} files published",
)
